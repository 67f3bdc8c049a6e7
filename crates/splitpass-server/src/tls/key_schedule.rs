//! `TLS_AES_128_GCM_SHA256` with RustCrypto's HMAC, which keeps its keyed state between the
//! expansions of one secret. See `journal/connection-cost.md`.

use std::sync::LazyLock;

use hmac::{Hmac, KeyInit, Mac};
use rustls::Tls13CipherSuite;
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::crypto::tls13::HkdfUsingHmac;
use rustls::crypto::{CipherSuiteCommon, hmac as interface};
use sha2::Sha256;

const TAG_BYTES: usize = 32;

pub(super) static AES_128_GCM_SHA256: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
    let suite = TLS13_AES_128_GCM_SHA256.tls13().expect("the suite is for TLS 1.3");
    Tls13CipherSuite {
        common: CipherSuiteCommon { ..suite.common },
        hkdf_provider: &HkdfUsingHmac(&HmacSha256),
        ..*suite
    }
});

struct HmacSha256;

struct HmacKey(Hmac<Sha256>);

impl interface::Hmac for HmacSha256 {
    fn with_key(&self, key: &[u8]) -> Box<dyn interface::Key> {
        Box::new(HmacKey(Hmac::new_from_slice(key).expect("HMAC accepts keys of every length")))
    }

    fn hash_output_len(&self) -> usize {
        TAG_BYTES
    }
}

impl interface::Key for HmacKey {
    fn sign_concat(&self, first: &[u8], middle: &[&[u8]], last: &[u8]) -> interface::Tag {
        let mut mac = self.0.clone();
        [first].iter().chain(middle).chain([&last]).for_each(|part| mac.update(part));
        interface::Tag::new(mac.finalize().as_bytes())
    }

    fn tag_len(&self) -> usize {
        TAG_BYTES
    }
}
