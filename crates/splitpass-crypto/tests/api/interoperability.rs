//! Differential tests against `opaque-ke`, an independent implementation of RFC 9807.
//!
//! It has one server, so the shares here are those of a constant polynomial, with a zero `z_i`.

use std::array;
use std::sync::Arc;

use curve25519_dalek::Scalar;
use opaque_ke::argon2::{Algorithm, Argon2, Params, Version};
use opaque_ke::rand::SeedableRng;
use opaque_ke::{
    CipherSuite, ClientLoginFinishParameters, ClientRegistration,
    ClientRegistrationFinishParameters, CredentialFinalization, CredentialRequest,
    CredentialResponse, Ristretto255, ServerLogin, ServerLoginParameters, ServerRegistration,
    ServerSetup, TripleDh,
};
use peer_rand_chacha::ChaCha8Rng as PeerRng;
use proptest::collection::vec;
use proptest::prelude::*;
use splitpass_crypto::*;

use crate::fixture::{Fixture, open_envelope, run_on_every_backend};

struct PeerSuite;

impl CipherSuite for PeerSuite {
    type OprfCs = Ristretto255;
    type KeyExchange = TripleDh<Ristretto255, peer_sha2::Sha512>;
    type Ksf = Argon2<'static>;
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn our_client_logs_in_to_their_server(
        seed: u64, password in vec(any::<u8>(), 0..300), context in vec(any::<u8>(), 0..300),
    ) {
        run_on_every_backend(|| check_our_client(seed, &password, &context));
    }

    #[test]
    fn their_client_logs_in_to_our_server_with_our_record(
        seed: u64, password in vec(any::<u8>(), 0..300), context in vec(any::<u8>(), 0..300),
    ) {
        run_on_every_backend(|| check_our_server(seed, &password, &context));
    }
}

fn create_peer_argon2() -> Argon2<'static> {
    let Argon2Profile { memory_kib, iterations, parallelism } = Argon2Profile::MINIMAL;
    let parameters = Params::new(memory_kib, iterations, parallelism, None).unwrap();
    Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
}

fn check_our_client(seed: u64, password: &[u8], context: &[u8]) {
    let (rng, argon2) = (&mut PeerRng::seed_from_u64(seed), create_peer_argon2());
    let setup = ServerSetup::<PeerSuite>::new(rng);
    let client = ClientRegistration::<PeerSuite>::start(rng, password).unwrap();
    let response = ServerRegistration::start(&setup, client.message, b"alice").unwrap().message;
    let parameters = ClientRegistrationFinishParameters::new(Default::default(), Some(&argon2));
    let registration = client.state.finish(rng, password, response, parameters).unwrap();
    let record = Some(ServerRegistration::finish(registration.message));

    let key = Element(setup.keypair().public().serialize().into());
    let login =
        ClientLogin::start(password, &key.0, &[key; _], &mut Fixture::new(seed).rng).unwrap();
    let ke1 = CredentialRequest::deserialize(&login.get_ke1().0).unwrap();
    let parameters = ServerLoginParameters { context: Some(context), ..Default::default() };
    let server =
        ServerLogin::start(rng, &setup, record, ke1, b"alice", parameters.clone()).unwrap();
    let ke2 = &Ke2(server.message.serialize()[..].try_into().unwrap());
    let answers = array::from_fn(|offset| Answer { operator: OperatorIndex::ALL[offset], ke2 });
    let envelope = open_envelope(&login, &answers).unwrap();
    let session = login.finish(&envelope, &[(answers[0], context)]).remove(0).unwrap();
    let ke3 = CredentialFinalization::deserialize(&session.ke3.0).unwrap();
    let session_key = server.state.finish(ke3, parameters).unwrap().session_key;
    assert_eq!(session.session_key.expose_secret(), &session_key[..32]);
    assert_eq!(envelope.get_export_key().expose_secret(), &registration.export_key[..32]);
}

fn check_our_server(seed: u64, password: &[u8], context: &[u8]) {
    let (rng, argon2) = (&mut PeerRng::seed_from_u64(seed), create_peer_argon2());
    let mut fixture = Fixture::new(seed);
    let server_key = Arc::clone(&fixture.server_keys[0]);
    let cluster_id = server_key.get_public_key().0;
    let dealer = Dealer::new(password, &mut fixture.rng).unwrap();
    let stretched = stretch(dealer.get_oprf_output(), &Argon2Profile::MINIMAL).unwrap();
    fixture.credential = dealer.finish(&stretched, &cluster_id);

    let client = opaque_ke::ClientLogin::<PeerSuite>::start(rng, password).unwrap();
    let [mut job, ..] =
        fixture.build_jobs(&Ke1(client.message.serialize()[..].try_into().unwrap()));
    job.share = reconstruct_key(&fixture.credential.shares);
    (job.cluster_id, job.opaque_context) = (cluster_id, context.to_vec());
    let output = evaluate_batch(&[job]).remove(0).unwrap();
    let ke2 = CredentialResponse::deserialize(&output.ke2.0).unwrap();
    let parameters =
        ClientLoginFinishParameters::new(Some(context), Default::default(), Some(&argon2));
    let finish = client.state.finish(rng, password, ke2, parameters).unwrap();
    let session_key = output.state.finish(&Ke3(finish.message.serialize().into())).unwrap();
    assert_eq!(session_key.expose_secret(), &finish.session_key[..32]);
    assert_eq!(fixture.credential.export_key.expose_secret(), &finish.export_key[..32]);
}

/// Interpolates both polynomials at zero from the first three shares.
fn reconstruct_key(shares: &[Share]) -> Share {
    let halves = [0, 1].map(|half| {
        let [first, second, third] = array::from_fn(|offset| {
            Scalar::from_bytes_mod_order(shares[offset].to_bytes().as_chunks().0[half])
        });
        (Scalar::from(3u8) * (first - second) + third).to_bytes()
    });
    Share::from_bytes(halves.as_flattened().try_into().unwrap()).unwrap()
}
