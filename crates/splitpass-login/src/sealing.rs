//! State that travels with a browser or an application, encrypted and authenticated.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::secrets::{compute_mac, decode_base64url, encode_base64url};

const FORMAT_VERSION: u8 = 1;
const SALT_LENGTH: usize = 16;

/// The first key seals, and each one unseals.
pub struct SealingKeys(Vec<hmac::Key>);

impl SealingKeys {
    /// `secrets` must not be empty.
    pub fn new(secrets: &[String]) -> Self {
        let derive_key = |secret: &String| {
            hmac::Key::new(hmac::HMAC_SHA256, &compute_mac(secret, "sealing key"))
        };
        Self(secrets.iter().map(derive_key).collect())
    }

    /// Returns base64url text that only [`Self::unseal`] with the same `purpose` accepts.
    pub fn seal(&self, purpose: &str, value: &impl BorshSerialize) -> String {
        let salt: [u8; SALT_LENGTH] = rand::random();
        let mut body = borsh::to_vec(value).expect("writing to a Vec cannot fail");
        let (key, nonce) = derive_message_key(&self.0[0], &salt);
        key.seal_in_place_append_tag(nonce, Aad::from(purpose), &mut body)
            .expect("the value is below the limit of AES-GCM");
        encode_base64url([&[FORMAT_VERSION][..], &salt, &body].concat())
    }

    pub fn unseal<T: BorshDeserialize>(&self, purpose: &str, text: &str) -> Option<T> {
        let bytes = decode_base64url(text)?;
        let (salt, body) = bytes.strip_prefix(&[FORMAT_VERSION])?.split_first_chunk()?;
        self.0.iter().find_map(|key| {
            let ((key, nonce), mut body) = (derive_message_key(key, salt), body.to_vec());
            borsh::from_slice(key.open_in_place(nonce, Aad::from(purpose), &mut body).ok()?).ok()
        })
    }
}

/// Each message has its own key. With random nonces, one key of AES-GCM is good for 2^32 messages,
/// which a service at its peak seals within a day.
fn derive_message_key(key: &hmac::Key, salt: &[u8; SALT_LENGTH]) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&AES_256_GCM, hmac::sign(key, salt).as_ref());
    let key = LessSafeKey::new(key.expect("SHA-256 has the length of an AES-256 key"));
    (key, Nonce::assume_unique_for_key([0; NONCE_LEN]))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_keys(names: &[&str]) -> SealingKeys {
        SealingKeys::new(&names.iter().map(|name| name.repeat(43)).collect::<Vec<_>>())
    }

    #[test]
    fn unseals_only_with_a_listed_key_and_the_same_purpose() {
        let text = create_keys(&["a", "b"]).seal("code", &7_u32);
        assert_eq!(create_keys(&["b", "a"]).unseal("code", &text), Some(7_u32));
        assert_eq!(create_keys(&["b"]).unseal::<u32>("code", &text), None);
        assert_eq!(create_keys(&["a"]).unseal::<u32>("token", &text), None);
    }

    #[test]
    fn refuses_every_changed_or_truncated_text() {
        let keys = create_keys(&["a"]);
        let bytes = decode_base64url(&keys.seal("code", &7_u32)).unwrap();
        for index in 0..bytes.len() {
            let mut changed_bytes = bytes.clone();
            changed_bytes[index] ^= 1;
            assert_eq!(keys.unseal::<u32>("code", &encode_base64url(changed_bytes)), None);
            assert_eq!(keys.unseal::<u32>("code", &encode_base64url(&bytes[..index])), None);
        }
    }
}
