//! Time-based one-time passwords (RFC 6238).

use std::fmt::Write as _;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use qrcodegen::{QrCode, QrCodeEcc};
use serde::{Deserialize, Serialize};
use totp_rs::{Algorithm, Builder, Secret};

/// A backup code is longer.
pub(super) const MAX_DIGIT_COUNT: u8 = 8;
/// Codes of the previous and the next period are accepted too (RFC 6238, section 5.2).
const SKEW_STEP_COUNT: u16 = 1;
/// A longer label makes the QR code hard to scan.
const MAX_LABEL_LENGTH: usize = 64;

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Totp {
    pub key: Vec<u8>,
    pub hash: HashFunction,
    pub digit_count: u8,
    pub period_seconds: u64,
    /// The time step of the last accepted code. No code up to it is accepted again.
    pub last_step: u64,
}

#[derive(Clone, Copy, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum HashFunction {
    Sha1,
    Sha256,
    Sha512,
}

/// What a user gives an authenticator app.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct TotpSetup {
    /// In base32.
    key: String,
    uri: String,
    /// The dark modules of the QR code of `uri`, as an SVG path.
    qr_path: String,
    qr_size: i32,
}

impl Totp {
    /// Several apps ignore any other parameters than these.
    pub fn generate() -> Self {
        let key = rand::random::<[u8; 20]>().to_vec();
        Self { key, hash: HashFunction::Sha1, digit_count: 6, period_seconds: 30, last_step: 0 }
    }

    /// Returns the time step of `code`, whether or not it has been used.
    pub fn find_step(&self, code: &str, now_ms: i64) -> Option<u64> {
        let algorithm = match self.hash {
            HashFunction::Sha1 => Algorithm::SHA1,
            HashFunction::Sha256 => Algorithm::SHA256,
            HashFunction::Sha512 => Algorithm::SHA512,
        };
        // An imported key may be shorter than the 128 bits that `build` requires.
        let generator = Builder::new()
            .with_algorithm(algorithm)
            .with_digits(self.digit_count)
            .with_step_duration(self.period_seconds)
            .with_skew(SKEW_STEP_COUNT)
            .with_secret(self.key.clone())
            .build_noncompliant();
        generator.check(code, now_ms as u64 / 1000)
    }

    /// For the result of [`Self::generate`], whose parameters are the defaults of the URI.
    pub fn describe_setup(&self, issuer: &str, email: &str) -> TotpSetup {
        let key = Secret::from(self.key.clone()).to_base32();
        // Apps split the label at a colon, even at an encoded one.
        let [issuer, email] = [issuer, email].map(|text| {
            let label: String =
                text.chars().filter(|it| *it != ':').take(MAX_LABEL_LENGTH).collect();
            utf8_percent_encode(&label, NON_ALPHANUMERIC).to_string()
        });
        let uri = format!("otpauth://totp/{issuer}:{email}?secret={key}&issuer={issuer}");
        let code = QrCode::encode_text(&uri, QrCodeEcc::Low)
            .expect("three labels of 64 characters are below the limit of 2,953 bytes");
        let mut qr_path = String::new();
        for (y, x) in itertools::iproduct!(0..code.size(), 0..code.size()) {
            if code.get_module(x, y) {
                write!(qr_path, "M{x} {y}h1v1h-1z").expect("writing to a String cannot fail");
            }
        }
        TotpSetup { key, uri, qr_path, qr_size: code.size() }
    }
}
