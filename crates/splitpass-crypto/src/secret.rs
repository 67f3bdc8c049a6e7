//! Helpers for secret values.

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};
use curve25519_dalek::Scalar;
use rand_core::CryptoRng;
use zeroize::Zeroizing;

/// Implements `Debug` as the type's name alone.
macro_rules! redact_debug {
    ($($name:ident),+) => {$(
        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(concat!(stringify!($name), "(<redacted>)"))
            }
        }
    )+};
}
pub(crate) use redact_debug;

pub(crate) fn draw_bytes<const N: usize>(
    rng: &mut (impl CryptoRng + ?Sized),
) -> Zeroizing<[u8; N]> {
    let mut bytes = Zeroizing::new([0; N]);
    rng.fill_bytes(&mut *bytes);
    bytes
}

pub(crate) fn draw_scalar(rng: &mut (impl CryptoRng + ?Sized)) -> Zeroizing<Scalar> {
    Zeroizing::new(Scalar::from_bytes_mod_order_wide(&draw_bytes(rng)))
}

/// Returns four blocks of the ChaCha20 key stream for `seed` and the zero nonce. They are computed in
/// parallel, so fewer would take longer.
pub(crate) fn expand_seed(seed: &[u8; 32]) -> Zeroizing<[u8; 256]> {
    let mut bytes = Zeroizing::new([0; 256]);
    ChaCha20::new(seed.into(), &[0; 12].into()).apply_keystream(&mut *bytes);
    bytes
}
