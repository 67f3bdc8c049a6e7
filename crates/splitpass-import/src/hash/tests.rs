use proptest::prelude::*;

use super::*;
use crate::RowError;

/// Each `id` names the implementation that made the hash.
const VECTORS: &str = include_str!("../../tests/data/hashes.jsonl");
const SALT_AND_DIGEST: &str = "c2FsdHNhbHQ$ZGlnZXN0ZGlnZXN0ZGlnZXN0ZGlnZXN0ZGlnZXN0ZGk";

#[derive(Deserialize)]
struct Vector {
    id: String,
    password: String,
    hash: String,
}

fn list_vectors() -> Vec<Vector> {
    VECTORS.lines().map(|line| serde_json::from_str(line).expect("valid JSON")).collect()
}

fn parse_hash(hash: &str) -> Result<LegacyHash, RowError> {
    LegacyHash::parse(hash, "", &HashOptions::default())
}

fn is_match(hash: &str, password: &[u8]) -> bool {
    let options = HashOptions { digest_lengths: vec![16], firebase: None };
    let LegacyHash { parameters, digest } = LegacyHash::parse(hash, "", &options).expect(hash);
    let stored = serde_json::to_string(&parameters).expect("encodes");
    let parameters: Parameters = serde_json::from_str(&stored).expect("decodes");
    parameters.compute_digests(password).expect("computes").contains(&digest)
}

#[test]
fn spring_labels_of_argon2_are_ignored() {
    let hash = format!("$argon2id$v=19$m=16384,t=2,p=1${SALT_AND_DIGEST}");
    for label in ["{argon2}", "{argon2@SpringSecurity_v5_8}"] {
        let actual = parse_hash(&format!("{label}{hash}")).expect(label);
        assert_eq!(actual.parameters, parse_hash(&hash).expect("parses").parameters);
    }
}

#[test]
fn digests_equal_those_of_other_implementations() {
    for Vector { id, password, hash } in list_vectors() {
        assert!(is_match(&hash, password.as_bytes()), "{id}");
        assert!(!is_match(&hash, format!("!{password}").as_bytes()), "{id}");
    }
}

#[test]
fn bcrypt_reads_exactly_72_bytes() {
    let vector =
        list_vectors().into_iter().find(|it| it.id.ends_with("300 bytes")).expect("exists");
    assert!(is_match(&vector.hash, &vector.password.as_bytes()[..72]));
    assert!(!is_match(&vector.hash, &vector.password.as_bytes()[..71]));
}

#[test]
fn stored_parameters_are_unchanged() {
    for (hash, expected) in [
        (
            "$2a$05$CCCCCCCCCCCCCCCCCCCCC.E5YPO9kmyuRGyh0XouQYb4YMJKvyoeW".to_owned(),
            r#"{"algorithm":"bcrypt","cost":5,"salt":"CCCCCCCCCCCCCCCCCCCCC."}"#,
        ),
        (
            format!("$argon2id$v=19$m=64,p=2,t=3${SALT_AND_DIGEST}"),
            concat!(
                r#"{"algorithm":"argon2","variant":"argon2id","version":19,"memory_kib":64,"#,
                r#""iterations":3,"parallelism":2,"salt":"73616c7473616c74","length":32}"#
            ),
        ),
        (
            format!("$pbkdf2-sha256$9${SALT_AND_DIGEST}"),
            r#"{"algorithm":"pbkdf2","function":"sha256","iterations":9,"salt":"73616c7473616c74","length":32}"#,
        ),
    ] {
        let parameters = parse_hash(&hash).expect("parses").parameters;
        assert_eq!(serde_json::to_string(&parameters).expect("encodes"), expected);
    }
}

#[test]
fn costs_are_bounded() {
    let bcrypt = |cost| format!("$2b${cost}$CCCCCCCCCCCCCCCCCCCCC.E5YPO9kmyuRGyh0XouQYb4YMJKvyoeW");
    let argon2 = |costs| format!("$argon2id$v=19${costs}${SALT_AND_DIGEST}");
    let pbkdf2 = |costs| format!("$pbkdf2-sha1$i={costs}${SALT_AND_DIGEST}");
    for (accepted, rejected) in [
        (bcrypt("16"), bcrypt("17")),
        (bcrypt("04"), bcrypt("03")),
        (argon2("m=1048576,t=4,p=1"), argon2("m=1048577,t=1,p=1")),
        (argon2("m=65536,t=64,p=1"), argon2("m=65536,t=65,p=1")),
        (argon2("m=512,t=1,p=64"), argon2("m=1024,t=1,p=65")),
        (argon2("m=8,t=1,p=1"), argon2("m=4294967304,t=1,p=1")),
        // The digest has two blocks of SHA-1.
        (pbkdf2("5000000"), pbkdf2("5000001")),
        (pbkdf2("1"), pbkdf2("0")),
    ] {
        assert!(parse_hash(&accepted).is_ok(), "{accepted}");
        let error = parse_hash(&rejected).err();
        assert!(matches!(error, Some(RowError::OutOfRange { .. })), "{rejected}: {error:?}");
    }
}

#[test]
fn unsupported_and_truncated_hashes_are_rejected() {
    for hash in [
        "$2x$05$CCCCCCCCCCCCCCCCCCCCC.E5YPO9kmyuRGyh0XouQYb4YMJKvyoeW",
        "$2a$05$CCCCCCCCCCCCCCCCCCCCC.E5YPO9kmyuRGyh0XouQYb4YMJKvyoe",
        "$2a$05$CCCCCCCCCCCCCCCCCCCCCéE5YPO9kmyuRGyh0XouQYb4YMJKvyoe",
        "5f4dcc3b5aa765d61d8327deb882cf99",
        &format!("$argon2id$v=19$m=8,t=1,p=1,keyid=AA${SALT_AND_DIGEST}"),
        &format!("$argon2id$v=20$m=8,t=1,p=1${SALT_AND_DIGEST}"),
        &format!("$pbkdf2-md5$9${SALT_AND_DIGEST}"),
        &format!("$pbkdf2-sha512$9${SALT_AND_DIGEST}"),
        &format!("pbkdf2_sha256$9${}", &SALT_AND_DIGEST[..44]),
    ] {
        assert!(parse_hash(hash).is_err(), "{hash}");
    }
}

#[test]
fn a_truncated_hash_is_rejected_or_still_accepts_its_password() {
    for Vector { id, password, hash } in list_vectors() {
        for length in (0..hash.len()).filter(|length| parse_hash(&hash[..*length]).is_ok()) {
            assert!(is_match(&hash[..length], password.as_bytes()), "{id}, cut to {length}");
        }
    }
}

#[test]
fn an_unusual_argon2_digest_length_must_be_stated() {
    let hash = format!("$argon2id$v=19$m=65536,t=3,p=4${}${}", "A".repeat(22), "A".repeat(43));
    for (cut_length, digest_length) in [(76, 16), (78, 18), (86, 24), (90, 27), (94, 30)] {
        let text = &hash[..cut_length];
        assert_eq!(parse_hash(text).err(), Some(RowError::DigestLength(digest_length)));
        let options = HashOptions { digest_lengths: vec![digest_length], firebase: None };
        assert!(LegacyHash::parse(text, "", &options).is_ok());
    }
}

#[test]
fn a_wrong_firebase_config_is_named() {
    let text = include_str!("../../tests/data/firebase-hash-config.txt");
    assert!(text.parse::<FirebaseConfig>().is_ok());
    for (old, new, name) in
        [("14", "15", "mem_cost"), ("rounds", "round", "rounds"), ("jxs", "!", "base64_signer_key")]
    {
        let error = text.replace(old, new).parse::<FirebaseConfig>().expect_err(name);
        assert!(error.contains(name), "{error}");
    }
}

proptest! {
    #[test]
    fn an_edited_hash_does_not_panic(
        vector in any::<prop::sample::Index>(),
        offset in any::<prop::sample::Index>(),
        removed_count in 0..4_usize,
        inserted in "[$,=:é0-9a-z]{0,3}",
    ) {
        let hash = vector.get(&list_vectors()).hash.clone();
        let start = offset.index(hash.len());
        let rest = hash.get(start + removed_count..).unwrap_or_default();
        drop(parse_hash(&format!("{}{inserted}{rest}", &hash[..start])));
    }
}
