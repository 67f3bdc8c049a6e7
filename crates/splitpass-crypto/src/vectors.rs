//! The official ristretto255 vectors of RFC 9497 and RFC 9807, through the production code.
//!
//! The files are not part of the repository. Copy them to `../shared/vectors`, or to the directory in
//! `SPLITPASS_VECTORS_DIRECTORY`. With the variable set, a missing file fails the tests.
//!
//! | File | Source |
//! |---|---|
//! | `opaque-vectors.json` | `poc/vectors/vectors.json` in github.com/cfrg/draft-irtf-cfrg-opaque |
//! | `oprf-allVectors.json` | `poc/vectors/allVectors.json` in github.com/cfrg/draft-irtf-cfrg-voprf |

use std::path::Path;
use std::sync::Arc;

use curve25519_dalek::Scalar;
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;
use serde_json::Value;
use splitpass_prerequisites::{get_vectors_directory, requires_vectors};
use zeroize::Zeroizing;

use crate::opaque::{Identities, derive_private_key};
use crate::oprf::expand_messages;
use crate::secret::draw_scalar;
use crate::server::{Randomness, evaluate_with_randomness};
use crate::share::Polynomials;
use crate::wire::concatenate;
use crate::*;

#[requires_vectors]
#[test]
fn rfc_9497_vectors_pass_unsplit_and_on_every_subset_of_three() {
    let suites = load_vectors("oprf-allVectors.json");
    let is_selected =
        |suite: &&Value| suite["identifier"] == "ristretto255-SHA512" && suite["mode"] == 0;
    let suite = suites.iter().find(is_selected).unwrap();
    let key = derive_oprf_key(&read_bytes(suite, "seed"), &read_bytes(suite, "keyInfo"));
    assert_eq!(key, read_scalar(suite, "skSm"));
    let vectors = suite["vectors"].as_array().unwrap();
    assert_eq!(vectors.len(), 2);
    for backend in Backend::list_supported() {
        backend.run_with(|| vectors.iter().for_each(|vector| check_oprf_vector(key, vector)));
    }
}

#[requires_vectors]
#[test]
fn rfc_9807_vectors_pass() {
    let mut vectors = load_vectors("opaque-vectors.json");
    vectors.retain(|vector| vector["config"]["Group"] == "ristretto255");
    assert_eq!(vectors.len(), 3);
    for backend in Backend::list_supported() {
        backend.run_with(|| vectors.iter().for_each(check_opaque_vector));
    }
}

fn check_oprf_vector(key: Scalar, vector: &Value) {
    let (input, expected_output) = (read_bytes(vector, "Input"), read_array(vector, "Output"));
    let server_key = Arc::new(ExchangeKey::from_seed(&[1; 32]));
    let login = start_login(&input, &server_key, read_scalar(vector, "Blind"), &[2; 64]);
    assert_eq!(login.get_ke1().get_blinded_element().0, read_array(vector, "BlindedElement"));

    let mut polynomials = build_constant_polynomials(key);
    let evaluate = |share: Share| {
        let record = OpaqueRecord(concatenate(&[&server_key.get_public_key().0, &[0; 160]]));
        let job = build_job(*login.get_ke1(), share, record, &server_key, Vec::new());
        evaluate_batch(&[job]).remove(0).unwrap().ke2
    };
    let unsplit = evaluate(polynomials.compute_share(OperatorIndex::ALL[0]));
    assert_eq!(unsplit.0[..32], read_bytes(vector, "EvaluationElement"));

    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    polynomials.0[1..].fill_with(|| *draw_scalar(rng));
    let dealer = Dealer::with_randomness(&input, polynomials, &[0; 32]).unwrap();
    assert_eq!(dealer.get_oprf_output().expose_secret(), &expected_output);
    let credential = dealer.finish(&StretchedOutput::from_bytes(&[0; 64]), &[0; 32]);
    let messages = credential.shares.map(evaluate);
    assert!(messages.iter().all(|ke2| ke2.0[..32] != unsplit.0[..32]));
    for operator_bits in (0..32u8).filter(|bits| bits.count_ones() == 3) {
        let answers = (OperatorIndex::ALL.into_iter().zip(&messages))
            .filter(|(operator, _)| operator_bits >> operator.to_offset() & 1 == 1)
            .map(|(operator, ke2)| Answer { operator, ke2 });
        let output = login.combine(&answers.collect::<Vec<_>>().try_into().unwrap()).unwrap();
        assert_eq!(output.expose_secret(), &expected_output);
    }
}

fn check_opaque_vector(vector: &Value) {
    let (inputs, outputs) = (&vector["inputs"], &vector["outputs"]);
    let [client, server] = ["client_identity", "server_identity"]
        .map(|name| inputs.get(name).map(|_| read_bytes(inputs, name)));
    let identities = Identities { client: client.as_deref(), server: server.as_deref() };
    let context = read_bytes(&vector["config"], "Context");
    let mut server_key = ExchangeKey::from_seed(&[0; 32]);
    *server_key.scalar = read_scalar(inputs, "server_private_key");
    server_key.public_key = Element(read_array(inputs, "server_public_key"));
    let server_key = Arc::new(server_key);
    let oprf_seed = crate::hash::compute_hmac(
        &read_bytes(inputs, "oprf_seed"),
        &[&read_bytes(inputs, "credential_identifier"), b"OprfKey\x01"],
    );
    let key = derive_oprf_key(&oprf_seed[..32], b"OPAQUE-DeriveKeyPair");
    let evaluate = |ke1: Ke1, record: OpaqueRecord| {
        let share = Share { key, zero: Scalar::ZERO };
        let job = build_job(ke1, share, record, &server_key, context.clone());
        let randomness = [Randomness {
            masking_nonce: read_array(inputs, "masking_nonce"),
            server_nonce: read_array(inputs, "server_nonce"),
            ephemeral_key: derive_private_key(&read_array(inputs, "server_keyshare_seed")),
        }];
        let output = evaluate_with_randomness(&[job], &randomness, identities).remove(0).unwrap();
        assert_eq!(output.ke2.0, read_array(outputs, "KE2"));
        output
    };
    if vector["config"]["Fake"] == "True" {
        let keys: [u8; 96] = read_concatenation(inputs, &["client_public_key", "masking_key"]);
        evaluate(Ke1(read_array(inputs, "KE1")), OpaqueRecord(concatenate(&[&keys, &[0; 96]])));
        return;
    }

    let (password, nonce) = (read_bytes(inputs, "password"), read_array(inputs, "envelope_nonce"));
    let dealer =
        Dealer::with_randomness(&password, build_constant_polynomials(key), &nonce).unwrap();
    // The vectors' key stretching function is the identity.
    let stretched = StretchedOutput::from_bytes(dealer.get_oprf_output().expose_secret());
    let credential =
        dealer.finish_with_identities(&stretched, &server_key.public_key.0, identities);
    assert_eq!(credential.record.0, read_array(outputs, "registration_upload"));
    assert_eq!(credential.export_key.expose_secret(), &read_bytes(outputs, "export_key")[..32]);

    let randomness = read_concatenation(inputs, &["client_nonce", "client_keyshare_seed"]);
    let login =
        start_login(&password, &server_key, read_scalar(inputs, "blind_login"), &randomness);
    assert_eq!(login.get_ke1().0, read_array(outputs, "KE1"));
    let StartOutput { ke2, state } = evaluate(*login.get_ke1(), credential.record);
    // Three equal evaluations lie on a constant polynomial.
    let answers =
        std::array::from_fn(|offset| Answer { operator: OperatorIndex::ALL[offset], ke2: &ke2 });
    let oprf_output = login.combine(&answers).unwrap();
    let envelope =
        login.open_with_identities(&oprf_output, &stretched, &answers, identities).unwrap();
    assert_eq!(envelope.contents.export_key, read_array(outputs, "export_key"));
    let mut sessions =
        login.finish_with_identities(&envelope, &[(answers[0], &context)], identities);
    let session = sessions.remove(0).unwrap();
    assert_eq!(session.ke3.0, read_array(outputs, "KE3"));
    assert_eq!(*state.session_key, read_array(outputs, "session_key"));
    assert_eq!(state.finish(&session.ke3).unwrap(), session.session_key);
}

fn start_login(
    input: &[u8],
    server_key: &ExchangeKey,
    blind: Scalar,
    randomness: &[u8; 64],
) -> ClientLogin {
    let key = server_key.get_public_key();
    ClientLogin::start_with_randomness(input, &key.0, &[key; _], blind.into(), randomness, None)
        .unwrap()
        .0
}

fn build_job(
    ke1: Ke1,
    share: Share,
    record: OpaqueRecord,
    server_key: &Arc<ExchangeKey>,
    opaque_context: Vec<u8>,
) -> StartJob {
    StartJob {
        ke1,
        share,
        oprf_context: b"any context".to_vec(),
        record,
        opaque_context,
        server_key: Arc::clone(server_key),
        cluster_id: server_key.get_public_key().0,
        seed: Zeroizing::new([3; 32]),
    }
}

fn build_constant_polynomials(key: Scalar) -> Polynomials {
    Polynomials([key, Scalar::ZERO, Scalar::ZERO, Scalar::ZERO, Scalar::ZERO])
}

/// RFC 9497's `DeriveKeyPair`. Splitpass draws its OPRF keys at random instead.
fn derive_oprf_key(seed: &[u8], info: &[u8]) -> Scalar {
    let suffix = [&(info.len() as u16).to_be_bytes(), info, &[0]].concat();
    let tag = b"DeriveKeyPairOPRFV1-\x00-ristretto255-SHA512";
    Scalar::from_bytes_mod_order_wide(&expand_messages(&[[seed, &suffix]], tag)[0])
}

fn load_vectors(file_name: &str) -> Vec<Value> {
    let path = Path::new(get_vectors_directory!()).join(file_name);
    let bytes = std::fs::read(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
    serde_json::from_slice(&bytes).unwrap()
}

fn read_bytes(object: &Value, name: &str) -> Vec<u8> {
    hex::decode(object[name].as_str().unwrap()).unwrap()
}

fn read_concatenation<const N: usize>(object: &Value, names: &[&str]) -> [u8; N] {
    names.iter().flat_map(|name| read_bytes(object, name)).collect::<Vec<_>>().try_into().unwrap()
}

fn read_array<const N: usize>(object: &Value, name: &str) -> [u8; N] {
    read_concatenation(object, &[name])
}

fn read_scalar(object: &Value, name: &str) -> Scalar {
    Scalar::from_canonical_bytes(read_array(object, name)).unwrap()
}
