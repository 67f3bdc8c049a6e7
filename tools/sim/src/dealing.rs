//! Credentials that today's client does not deal: without a commitment, or with chosen shares.

use rand::{CryptoRng, RngExt as _};
use splitpass_client_core::{Registration, build_registration};
use splitpass_crypto::{Dealer, SealedShare, Share, seal_shares, stretch, wrap_device_key};
use splitpass_protocol::account::{CredentialHeader, WriteValue};
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::context::build_share_context;
use splitpass_protocol::{AccountId, OPERATOR_COUNT, OperatorIndex};

/// Deals as the clients of earlier releases do, with a random envelope nonce.
pub fn build_uncommitted_registration(
    cluster: &Cluster,
    username: &str,
    password: &str,
    rng: &mut impl CryptoRng,
) -> Registration {
    let mut registration =
        build_registration(cluster, username, password, rng).expect("the inputs are valid");
    let Registration { account, value, device_key, username, password, .. } = &mut registration;
    let WriteValue::Register { credential, .. } = value else {
        unreachable!("it is a registration")
    };
    let dealer = Dealer::new(&password.build_oprf_input(cluster.get_id(), username), rng);
    let dealer = dealer.expect("the input is short").with_envelope_nonce(rng.random());
    let header = &mut credential.header;
    let profile = &cluster.get_settings().argon2_profiles[usize::from(header.argon2_profile)];
    let stretched = stretch(dealer.get_oprf_output(), profile).expect("the profile is valid");
    let dealt = dealer.finish(&stretched, &cluster.get_id().0);
    header.record = dealt.record;
    header.wrapped_device_key = wrap_device_key(&dealt.export_key, device_key);
    credential.sealed_shares = seal_for_header(cluster, account, header, &dealt.shares, rng);
    registration
}

/// Seals `shares` so that each opens at its operator in a credential with `header`.
pub fn seal_for_header(
    cluster: &Cluster,
    account: &AccountId,
    header: &CredentialHeader,
    shares: &[Share; OPERATOR_COUNT],
    rng: &mut impl CryptoRng,
) -> [SealedShare; OPERATOR_COUNT] {
    let digest = header.compute_digest();
    let recipients =
        OperatorIndex::ALL.map(|it| cluster.get_operator(it).get_current_keys().sealing_key);
    let contexts =
        OperatorIndex::ALL.map(|it| build_share_context(cluster.get_id(), account, it, &digest));
    seal_shares(shares, &recipients, &contexts, rng).expect("the keys are valid")
}
