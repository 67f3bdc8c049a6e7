//! Dealing a credential. No operator takes part, so none can substitute an OPRF key that it knows.

use std::sync::Arc;

use rand_core::CryptoRng;
use splitpass_crypto::{
    Argon2Profile, CryptoError, Dealer, InheritedKey, OprfOutput, PublicSealingKey, SigningKey,
    StretchedOutput, SymmetricKey, seal_shares, stretch, wrap_device_key,
};
use splitpass_protocol::account::{Credential, CredentialHeader, WriteValue};
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::context::build_share_context;
use splitpass_protocol::{AccountId, OPERATOR_COUNT, OperatorIndex};

use super::{
    Client, ClientError, Password, Platform, PlatformFuture, PlatformRng, RecoveryCode, Username,
};

/// A registration that has not been sent.
#[derive(Clone, Debug)]
pub struct Registration {
    /// The account.
    pub account: AccountId,
    /// A [`WriteValue::Register`].
    pub value: WriteValue,
    /// The code that derives the value's recovery key.
    pub recovery_code: RecoveryCode,
    /// The private half of the credential's device key.
    pub device_key: SigningKey,
    /// The name that `account` derives from.
    pub username: Username,
    /// The password, which the client deals again if an operator has replaced its keys meanwhile.
    pub password: Password,
}

/// The values of `cluster.json` that a credential names only by index. On another branch of the
/// updates, the same index has another value.
#[derive(PartialEq, Eq)]
pub(super) struct DealingParameters {
    profile: Argon2Profile,
    sealing_keys: [PublicSealingKey; OPERATOR_COUNT],
}

impl DealingParameters {
    pub fn new(cluster: &Cluster) -> Self {
        let get_key = |operator| cluster.get_operator(operator).get_current_keys().sealing_key;
        Self {
            profile: get_current_profile(cluster),
            sealing_keys: OperatorIndex::ALL.map(get_key),
        }
    }
}

/// An OPRF key and the result of Argon2id, from which a credential is built at little cost.
pub(super) struct Dealing {
    cluster: Arc<Cluster>,
    dealer: Dealer,
    stretched: StretchedOutput,
}

impl Dealing {
    pub fn get_parameters(&self) -> DealingParameters {
        DealingParameters::new(&self.cluster)
    }

    /// Returns the export key of the credential with `inherited_key`.
    pub fn derive_export_key(&mut self, inherited_key: &InheritedKey) -> SymmetricKey {
        self.dealer.set_inherited_key(&self.stretched, inherited_key);
        self.dealer.finish(&self.stretched, &self.cluster.get_id().0).export_key
    }

    /// Two results with different `inherited_key`s share a pad, so send at most one of them.
    ///
    /// **Invariant.** Each call seals the shares anew. Operators authorize a reset without the account
    /// key's wraps, and could otherwise rebuild it from the one with them.
    pub fn build_credential(
        &mut self,
        username: &Username,
        device_key: &SigningKey,
        inherited_key: &InheritedKey,
        platform: &dyn Platform,
    ) -> Result<Credential, ClientError> {
        let Self { cluster, dealer, stretched } = self;
        dealer.set_inherited_key(stretched, inherited_key);
        seal_credential(
            cluster,
            username,
            dealer,
            stretched,
            device_key,
            &mut PlatformRng(platform),
        )
    }
}

/// Deals a credential, running Argon2id on this thread. It applies no password policy.
pub fn build_credential(
    cluster: &Cluster,
    username: &Username,
    password: &Password,
    device_key: &SigningKey,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<Credential, ClientError> {
    let dealer = Dealer::new(&password.build_oprf_input(cluster.get_id(), username), rng)?;
    let stretched = stretch(dealer.get_oprf_output(), &get_current_profile(cluster))?;
    seal_credential(cluster, username, &dealer, &stretched, device_key, rng)
}

/// Builds a registration with [`build_credential`], a new device key and a new recovery code.
pub fn build_registration(
    cluster: &Cluster,
    username: &str,
    password: &str,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<Registration, ClientError> {
    let (username, password) = (Username::parse(username)?, Password::parse(password)?);
    let account = username.derive_account(cluster.get_id());
    let (device_key, recovery_code) = (SigningKey::generate(rng), RecoveryCode::generate(rng));
    let value = WriteValue::Register {
        credential: build_credential(cluster, &username, &password, &device_key, rng)?,
        recovery_key: recovery_code.derive_key(&account).get_public_key(),
    };
    Ok(Registration { account, value, recovery_code, device_key, username, password })
}

impl Client {
    /// Runs the key stretching function, which is the identity for legacy accounts.
    pub(crate) fn stretch(
        &self,
        oprf_output: OprfOutput,
        profile: Argon2Profile,
    ) -> PlatformFuture<Result<StretchedOutput, CryptoError>> {
        // The npm package replaces the platform's function instead, which costs its browsers nothing.
        if cfg!(not(target_arch = "wasm32")) && self.is_legacy {
            let output = StretchedOutput::from_bytes(oprf_output.expose_secret());
            return Box::pin(std::future::ready(Ok(output)));
        }
        self.shared.platform.stretch(oprf_output, profile)
    }

    /// Draws an OPRF key for the latest `cluster.json`, and runs Argon2id on the platform.
    pub(super) async fn start_dealing(
        &self,
        username: &Username,
        password: &Password,
    ) -> Result<Dealing, ClientError> {
        let (cluster, rng) = (self.get_cluster(), &mut PlatformRng(self.get_platform()));
        let dealer = Dealer::new(&password.build_oprf_input(cluster.get_id(), username), rng)?;
        let oprf_output = dealer.get_oprf_output().clone();
        let stretched = self.stretch(oprf_output, get_current_profile(&cluster)).await?;
        Ok(Dealing { cluster, dealer, stretched })
    }
}

fn get_current_profile(cluster: &Cluster) -> Argon2Profile {
    let settings = cluster.get_settings();
    settings.argon2_profiles[usize::from(settings.current_argon2_profile)]
}

fn seal_credential(
    cluster: &Cluster,
    username: &Username,
    dealer: &Dealer,
    stretched: &StretchedOutput,
    device_key: &SigningKey,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<Credential, ClientError> {
    let cluster_id = cluster.get_id();
    let dealt = dealer.finish(stretched, &cluster_id.0);
    let header = CredentialHeader {
        record: dealt.record,
        argon2_profile: cluster.get_settings().current_argon2_profile,
        key_epochs: cluster.get_key_epochs(),
        device_key: device_key.get_public_key(),
        wrapped_device_key: wrap_device_key(&dealt.export_key, device_key),
    };
    let (account, digest) = (username.derive_account(cluster_id), header.compute_digest());
    let recipients = DealingParameters::new(cluster).sealing_keys;
    let contexts = OperatorIndex::ALL
        .map(|operator| build_share_context(cluster_id, &account, operator, &digest));
    let sealed_shares = seal_shares(&dealt.shares, &recipients, &contexts, rng)?;
    Ok(Credential { header, sealed_shares })
}
