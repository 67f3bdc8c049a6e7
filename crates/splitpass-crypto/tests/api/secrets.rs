//! Redaction and encryption of secrets.

use std::fmt::Debug;
use std::sync::Arc;

use splitpass_crypto::*;

use crate::fixture::*;

#[test]
fn debug_output_of_every_secret_type_is_redacted() {
    let mut fixture = Fixture::new(0);
    let (login, outputs) = fixture.run_start(PASSWORD, |_| ());
    let answers = get_answers(&outputs, [0, 1, 2]);
    let oprf_output = login.combine(&answers).unwrap();
    let envelope = open_envelope(&login, &answers).unwrap();
    let jobs = fixture.build_jobs(login.get_ke1());
    let Fixture { rng, credential, server_keys } = &mut fixture;
    let x25519_jobs = [X25519Job { private_key: [1; 32].into(), peer_key: [2; 32] }];
    let secrets: [(&str, &dyn Debug); 17] = [
        ("ClientLogin", &login),
        ("ClientSession", &login.finish(&envelope, &[(answers[0], CONTEXT)]).remove(0).unwrap()),
        ("Dealer", &Dealer::new(PASSWORD, rng).unwrap()),
        ("ExchangeKey", &server_keys[0]),
        (
            "FakeCredential",
            &FakeCredential::derive(&credential.export_key, b"", answers[0].operator),
        ),
        ("NewCredential", &credential),
        ("OpenedEnvelope", &envelope),
        ("OprfOutput", &oprf_output),
        ("SealingKey", &SealingKey::generate(rng)),
        ("ServerHandshake", &outputs[0].state),
        ("Share", &credential.shares[0]),
        ("SigningKey", &Arc::new(SigningKey::generate(rng))),
        ("StartJob", &jobs[0]),
        ("StretchedOutput", &stretch(&oprf_output, &Argon2Profile::MINIMAL).unwrap()),
        ("SymmetricKey", &credential.export_key),
        ("X25519Job", &x25519_jobs[0]),
        ("X25519Output", &exchange_x25519_batch(&x25519_jobs).remove(0).unwrap()),
    ];
    for (name, secret) in secrets {
        assert_eq!(format!("{secret:#?}"), format!("{name}(<redacted>)"));
    }
}

#[test]
fn device_key_unwraps_only_with_its_export_key() {
    let Fixture { mut rng, credential, .. } = Fixture::new(0);
    let device_key = SigningKey::generate(&mut rng);
    let wrapped_key = wrap_device_key(&credential.export_key, &device_key);
    let unwrapped_key = unwrap_device_key(&credential.export_key, &wrapped_key).unwrap();
    assert_eq!(unwrapped_key.get_public_key(), device_key.get_public_key());
    let other_key = deal_credential(PASSWORD, &mut rng).export_key;
    assert_eq!(
        unwrap_device_key(&other_key, &wrapped_key).unwrap_err(),
        CryptoError::DecryptionFailed
    );
}

#[test]
fn passphrase_ciphertext_rejects_every_change() {
    let rng = &mut Fixture::new(0).rng;
    let mut ciphertext =
        encrypt_with_passphrase(PASSWORD, &Argon2Profile::MINIMAL, b"keys", rng).unwrap();
    assert_eq!(*decrypt_with_passphrase(PASSWORD, &ciphertext).unwrap(), b"keys");
    assert_eq!(decrypt_with_passphrase(b"wrong", &ciphertext), Err(CryptoError::DecryptionFailed));
    for offset in 0..ciphertext.len() {
        assert!(decrypt_with_passphrase(PASSWORD, &ciphertext[..offset]).is_err());
        // In the header, this bit gives 32 MiB of memory or an out-of-range parameter.
        ciphertext[offset] ^= 0x80;
        assert!(decrypt_with_passphrase(PASSWORD, &ciphertext).is_err(), "offset {offset}");
        ciphertext[offset] ^= 0x80;
    }
}

#[test]
fn x25519_secret_is_shared_unless_the_peer_key_has_small_order() {
    run_on_every_backend(|| {
        let exchange_keys = |private_byte: u8, peer_key| {
            exchange_x25519_batch(&[X25519Job { private_key: [private_byte; 32].into(), peer_key }])
                .remove(0)
        };
        let first = exchange_keys(2, exchange_keys(1, [9; 32]).unwrap().public_key).unwrap();
        assert_eq!(exchange_keys(1, first.public_key).unwrap().shared_secret, first.shared_secret);
        assert!(exchange_keys(1, [0; 32]).is_none());
    });
}
