//! XChaCha20-Poly1305. Both implementations give the same bytes.

#[cfg(feature = "aws-lc")]
pub(crate) use self::aws_lc::decrypt;
#[cfg(all(feature = "aws-lc", target_arch = "x86_64"))]
pub(crate) use self::aws_lc::decrypt_rfc8439;
#[cfg(feature = "aws-lc")]
pub(crate) use self::aws_lc::encrypt;
#[cfg(not(feature = "aws-lc"))]
pub(crate) use self::rust_crypto::decrypt;
#[cfg(all(not(feature = "aws-lc"), target_arch = "x86_64"))]
pub(crate) use self::rust_crypto::decrypt_rfc8439;
#[cfg(not(feature = "aws-lc"))]
pub(crate) use self::rust_crypto::encrypt;

type Key = [u8; 32];
type Nonce = [u8; 24];

#[cfg(any(test, not(feature = "aws-lc")))]
mod rust_crypto {
    use chacha20poly1305::XChaCha20Poly1305;
    use chacha20poly1305::aead::{Aead, KeyInit, Payload};
    use zeroize::Zeroizing;

    use super::{Key, Nonce};

    pub(crate) fn encrypt(key: &Key, nonce: &Nonce, aad: &[u8], plaintext: &[u8]) -> Vec<u8> {
        XChaCha20Poly1305::new(key.into())
            .encrypt(nonce.into(), Payload { msg: plaintext, aad })
            .expect("the plaintext is shorter than 256 GiB")
    }

    pub(crate) fn decrypt(
        key: &Key,
        nonce: &Nonce,
        aad: &[u8],
        ciphertext: &[u8],
    ) -> Option<Zeroizing<Vec<u8>>> {
        let cipher = XChaCha20Poly1305::new(key.into());
        cipher.decrypt(nonce.into(), Payload { msg: ciphertext, aad }).ok().map(Zeroizing::new)
    }

    /// ChaCha20-Poly1305, which HPKE uses.
    #[cfg(all(not(feature = "aws-lc"), target_arch = "x86_64"))]
    pub(crate) fn decrypt_rfc8439(
        key: &Key,
        nonce: &[u8; 12],
        aad: &[u8],
        ciphertext: &[u8],
    ) -> Option<Zeroizing<Vec<u8>>> {
        let cipher = chacha20poly1305::ChaCha20Poly1305::new(key.into());
        cipher.decrypt(nonce.into(), Payload { msg: ciphertext, aad }).ok().map(Zeroizing::new)
    }
}

#[cfg(feature = "aws-lc")]
mod aws_lc {
    use aws_lc_rs::aead::{self, Aad, CHACHA20_POLY1305, LessSafeKey, UnboundKey};
    use chacha20::{R20, hchacha};
    use zeroize::Zeroizing;

    use super::{Key, Nonce};
    use crate::wire::{concatenate, get_array};

    pub(crate) fn encrypt(key: &Key, nonce: &Nonce, aad: &[u8], plaintext: &[u8]) -> Vec<u8> {
        let (cipher, nonce) = derive_cipher(key, nonce);
        let mut bytes = Vec::with_capacity(plaintext.len() + CHACHA20_POLY1305.tag_len());
        bytes.extend_from_slice(plaintext);
        (cipher.seal_in_place_append_tag(nonce, Aad::from(aad), &mut bytes))
            .expect("the plaintext is shorter than 256 GiB");
        bytes
    }

    pub(crate) fn decrypt(
        key: &Key,
        nonce: &Nonce,
        aad: &[u8],
        ciphertext: &[u8],
    ) -> Option<Zeroizing<Vec<u8>>> {
        open_ciphertext(derive_cipher(key, nonce), aad, ciphertext)
    }

    /// ChaCha20-Poly1305, which HPKE uses.
    #[cfg(target_arch = "x86_64")]
    pub(crate) fn decrypt_rfc8439(
        key: &Key,
        nonce: &[u8; 12],
        aad: &[u8],
        ciphertext: &[u8],
    ) -> Option<Zeroizing<Vec<u8>>> {
        open_ciphertext(create_cipher(key, *nonce), aad, ciphertext)
    }

    fn open_ciphertext(
        (cipher, nonce): (LessSafeKey, aead::Nonce),
        aad: &[u8],
        ciphertext: &[u8],
    ) -> Option<Zeroizing<Vec<u8>>> {
        let mut bytes = Zeroizing::new(ciphertext.to_vec());
        let length = cipher.open_in_place(nonce, Aad::from(aad), &mut bytes).ok()?.len();
        bytes.truncate(length);
        Some(bytes)
    }

    /// Reduces XChaCha20-Poly1305 to RFC 8439: the nonce's first 16 bytes select a subkey.
    fn derive_cipher(key: &Key, nonce: &Nonce) -> (LessSafeKey, aead::Nonce) {
        let subkey = hchacha::<R20>(key.into(), get_array::<16>(nonce, 0).into());
        let subkey = Zeroizing::new(<[u8; 32]>::from(subkey));
        create_cipher(&subkey, concatenate(&[&[0; 4], &nonce[16..]]))
    }

    fn create_cipher(key: &Key, nonce: [u8; 12]) -> (LessSafeKey, aead::Nonce) {
        let key = UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has 32 bytes");
        (LessSafeKey::new(key), aead::Nonce::assume_unique_for_key(nonce))
    }
}

#[cfg(all(test, feature = "aws-lc"))]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn implementations_agree(
            key: Key,
            nonce: Nonce,
            aad in vec(any::<u8>(), 0..80),
            plaintext in vec(any::<u8>(), 0..700),
            index: prop::sample::Index,
        ) {
            let mut ciphertext = aws_lc::encrypt(&key, &nonce, &aad, &plaintext);
            prop_assert_eq!(&ciphertext, &rust_crypto::encrypt(&key, &nonce, &aad, &plaintext));
            let decrypt_with_both = |ciphertext: &[u8]| {
                [aws_lc::decrypt, rust_crypto::decrypt]
                    .map(|decrypt| decrypt(&key, &nonce, &aad, ciphertext).map(|it| it.to_vec()))
            };
            prop_assert_eq!(decrypt_with_both(&ciphertext), [(); 2].map(|()| Some(plaintext.clone())));
            let offset = index.index(ciphertext.len());
            prop_assert_eq!(decrypt_with_both(&ciphertext[..offset]), [None, None]);
            ciphertext[offset] ^= 1;
            prop_assert_eq!(decrypt_with_both(&ciphertext), [None, None]);
        }
    }
}
