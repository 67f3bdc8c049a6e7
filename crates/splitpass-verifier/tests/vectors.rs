//! The published vectors of tokens and proofs.
#![allow(clippy::unwrap_used)]

use serde_json::{Value, from_value, json};
use splitpass_verifier::internal::OfflineVerifier;
use splitpass_verifier::{Cluster, Digest, Timestamp, parse_application_key};

#[test]
fn each_login_gives_its_published_result() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/internals/token-vectors.json");
    let vectors: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let cluster = Cluster::from_json(&vectors["cluster"].to_string()).unwrap();
    let key = parse_application_key(vectors["application_key"].as_str().unwrap()).unwrap();
    let verifier = OfflineVerifier::new(cluster.into(), "default");
    let cases = vectors["cases"].as_array().unwrap();
    assert!(!cases.is_empty());
    for case in cases {
        let token = from_value(case["token"].clone()).unwrap();
        let proof = from_value(case["proof"].clone()).unwrap();
        let time = Timestamp(1000 * case["unix_time"].as_u64().unwrap());
        let result = verifier.verify(&token, &proof, &key, time).ok().map(|session| {
            let session_key = Digest(*session.session_key.expose_secret());
            json!({ "subject": session.get_subject(), "session_key": session_key })
        });
        assert_eq!(Value::from(result), case["accepted"], "{}", case["name"]);
    }
}
