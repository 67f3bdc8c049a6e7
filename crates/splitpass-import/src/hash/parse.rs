//! The spellings of hashes, and the limits on their cost.
//!
//! Anyone can make the provider compute a row's hash, so no row may cost more than seconds.

use std::num::NonZeroU32;
use std::ops::RangeInclusive;

use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use base64::{DecodeError, Engine as _, alphabet};
use splitpass_crypto::Zeroizing;

use super::{BCRYPT_DIGEST_LENGTH, HashFunction, HashOptions, LegacyHash, Parameters};
use crate::RowError::{self, MalformedHash, UnknownAlgorithm};

const BCRYPT_SALT_LENGTH: usize = 22;
const MAX_BCRYPT_COST: u64 = 16;
/// This and the next limit admit libsodium's most expensive preset.
const MAX_ARGON2_MEMORY_KIB: u64 = 1 << 20;
const MAX_ARGON2_WORK_KIB: u64 = 4 << 20;
const MAX_ARGON2_PARALLELISM: u64 = 64;
/// Iterations times output blocks.
const MAX_PBKDF2_WORK: u64 = 10_000_000;
const MAX_SALT_BYTES: u64 = 256;
/// A shorter digest would accept wrong passwords, and is probably truncated.
const DIGEST_BYTES: RangeInclusive<u64> = 16..=512;

/// Django pads, and the other spellings do not.
const LENIENT: GeneralPurposeConfig = GeneralPurposeConfig::new()
    .with_encode_padding(false)
    .with_decode_padding_mode(DecodePaddingMode::Indifferent);
const BASE64: GeneralPurpose = GeneralPurpose::new(&alphabet::STANDARD, LENIENT);
/// Some libraries leave random bits in the last character of a salt.
pub(super) const BCRYPT_BASE64: GeneralPurpose =
    GeneralPurpose::new(&alphabet::BCRYPT, LENIENT.with_decode_allow_trailing_bits(true));

/// Django's and Spring Security's labels in front of a hash that names its own algorithm.
const LABELS: [&str; 5] =
    ["bcrypt$", "argon2", "{bcrypt}", "{argon2}", "{argon2@SpringSecurity_v5_8}"];

impl LegacyHash {
    /// `salt` is the row's own column, which only a hash from Firebase needs.
    pub fn parse(text: &str, salt: &str, options: &HashOptions) -> Result<Self, RowError> {
        let text = LABELS.iter().find_map(|label| text.strip_prefix(label)).unwrap_or(text);
        match text.split('$').collect::<Vec<_>>()[..] {
            ["", "2a" | "2b" | "2y", ref rest @ ..] => parse_bcrypt(rest, false),
            ["bcrypt_sha256", "", "2a" | "2b" | "2y", ref rest @ ..] => parse_bcrypt(rest, true),
            ["", variant @ ("argon2d" | "argon2i" | "argon2id"), ref rest @ ..] => {
                parse_argon2(variant, rest, options)
            }
            ["", name, ref rest @ ..] if name.starts_with("pbkdf2") => {
                parse_phc_pbkdf2(name, rest, options)
            }
            [name, ref rest @ ..] if name.starts_with("pbkdf2") => {
                parse_python_pbkdf2(name, rest, options)
            }
            [text] if !salt.is_empty() => match &options.firebase {
                Some(config) => config.parse_hash(text, salt),
                None => parse_asp_net(text, options).or(Err(RowError::MissingFirebaseConfig)),
            },
            [text] => parse_asp_net(text, options),
            _ => Err(UnknownAlgorithm),
        }
    }
}

impl HashOptions {
    fn check_length(&self, digest: &[u8], usual_lengths: &[usize]) -> Result<(), RowError> {
        check_range("digest length", digest.len() as u64, DIGEST_BYTES)?;
        let is_expected =
            usual_lengths.iter().chain(&self.digest_lengths).any(|it| *it == digest.len());
        is_expected.then_some(()).ok_or(RowError::DigestLength(digest.len()))
    }
}

fn parse_bcrypt(parts: &[&str], is_prehashed: bool) -> Result<LegacyHash, RowError> {
    let (cost, (salt, digest)) = match parts {
        [cost, text] if text.len() == BCRYPT_SALT_LENGTH + BCRYPT_DIGEST_LENGTH => {
            (cost, text.as_bytes().split_at(BCRYPT_SALT_LENGTH))
        }
        _ => return Err(MalformedHash("bcrypt salt or digest")),
    };
    let canonicalize = |text: &[u8], name| match BCRYPT_BASE64.decode(text) {
        Ok(bytes) if !text.contains(&b'=') => Ok(BCRYPT_BASE64.encode(Zeroizing::new(bytes))),
        _ => Err(MalformedHash(name)),
    };
    let cost = parse_number("bcrypt cost", cost, 4..=MAX_BCRYPT_COST)?;
    Ok(LegacyHash {
        parameters: Parameters::Bcrypt { cost, salt: canonicalize(salt, "salt")?, is_prehashed },
        digest: canonicalize(digest, "digest")?.into_bytes().into(),
    })
}

fn parse_argon2(
    variant: &str,
    parts: &[&str],
    options: &HashOptions,
) -> Result<LegacyHash, RowError> {
    let (version, costs, salt, digest) = match *parts {
        ["v=19", costs, salt, digest] => (19, costs, salt, digest),
        ["v=16", costs, salt, digest] => (16, costs, salt, digest),
        [costs, salt, digest] if !costs.starts_with("v=") => (16, costs, salt, digest),
        _ => return Err(MalformedHash("Argon2 version, salt or digest")),
    };
    let [Some(memory), Some(iterations), Some(lanes)] = parse_values(costs, ["m", "t", "p"])?
    else {
        return Err(MalformedHash("parameter list"));
    };
    let parallelism = parse_number("Argon2 parallelism p", lanes, 1..=MAX_ARGON2_PARALLELISM)?;
    let memory_range = 8 * u64::from(parallelism)..=MAX_ARGON2_MEMORY_KIB;
    let memory_kib = parse_number("Argon2 memory m", memory, memory_range)?;
    let max_iterations = MAX_ARGON2_WORK_KIB / u64::from(memory_kib);
    let iterations = parse_number("Argon2 iteration count t", iterations, 1..=max_iterations)?;
    if let Err(DecodeError::InvalidLastSymbol { .. }) = BASE64.decode(digest).map(Zeroizing::new) {
        return Err(RowError::TruncatedDigest(digest.len() * 3 / 4));
    }
    let (salt, digest) = (decode_base64("salt", salt)?, decode_base64("digest", digest)?);
    check_range("salt length", salt.len() as u64, 8..=MAX_SALT_BYTES)?;
    options.check_length(&digest, &[32, 64])?;
    let (variant, length) = (variant.to_owned(), digest.len());
    let parameters =
        Parameters::Argon2 { variant, version, memory_kib, iterations, parallelism, salt, length };
    Ok(LegacyHash { parameters, digest: digest.into() })
}

/// Parses `$pbkdf2-sha256$i=1000,l=32$SALT$DIGEST`, and passlib's `$pbkdf2-sha256$1000$SALT$DIGEST`.
fn parse_phc_pbkdf2(
    name: &str,
    parts: &[&str],
    options: &HashOptions,
) -> Result<LegacyHash, RowError> {
    let function = if name == "pbkdf2" { "sha1" } else { name.trim_start_matches("pbkdf2-") };
    let function = parse_function(function)?;
    let [costs, salt, digest] = *parts else { return Err(MalformedHash("salt or digest")) };
    let (salt, digest) = (decode_base64("salt", salt)?, decode_base64("digest", digest)?);
    let iterations = match parse_values(costs, ["i", "l"]) {
        Ok([Some(_), Some(length)]) if length.parse() != Ok(digest.len()) => {
            return Err(MalformedHash("digest"));
        }
        // A prefix of a PBKDF2 digest is the shorter digest of the same password.
        Ok([Some(iterations), _]) => iterations,
        // Keycloak's digests have 64 bytes with every function.
        _ => options.check_length(&digest, &[function.get_output_length(), 64]).map(|()| costs)?,
    };
    build_pbkdf2(function, iterations, salt, digest)
}

/// Parses Django's `pbkdf2_sha256$1000$SALT$BASE64` and Werkzeug's `pbkdf2:sha256:1000$SALT$HEX`.
/// Both use the text of the salt as it is.
fn parse_python_pbkdf2(
    name: &str,
    parts: &[&str],
    options: &HashOptions,
) -> Result<LegacyHash, RowError> {
    let (function, iterations, salt, digest) =
        match (&name.split(':').collect::<Vec<_>>()[..], parts) {
            (&["pbkdf2", function, iterations], &[salt, digest]) => (
                function,
                iterations,
                salt,
                hex::decode(digest).map_err(|_| MalformedHash("digest"))?,
            ),
            (&[name], &[iterations, salt, digest]) => (
                name.trim_start_matches("pbkdf2_"),
                iterations,
                salt,
                decode_base64("digest", digest)?,
            ),
            _ => return Err(MalformedHash("iteration count, salt or digest")),
        };
    let function = parse_function(function)?;
    options.check_length(&digest, &[function.get_output_length()])?;
    build_pbkdf2(function, iterations, salt.into(), digest)
}

/// Parses the base64 of ASP.NET Identity's version 2, `0x00 SALT DIGEST`, and of its version 3,
/// `0x01 FUNCTION ITERATIONS SALT_LENGTH SALT DIGEST`, whose numbers have 32 bits.
fn parse_asp_net(text: &str, options: &HashOptions) -> Result<LegacyHash, RowError> {
    let bytes = Zeroizing::new(BASE64.decode(text).map_err(|_| UnknownAlgorithm)?);
    let ([function, iterations, salt_length], rest) = match &bytes[..] {
        // Version 2 has no other mark, so only its length tells it from a digest of another kind.
        [0, rest @ ..] if rest.len() == 48 => ([0, 1000, 16], rest),
        [1, rest @ ..] if rest.len() > 12 && rest.starts_with(&[0; 3]) => {
            let numbers = rest.as_chunks().0;
            ([0, 1, 2].map(|index| u32::from_be_bytes(numbers[index])), &rest[12..])
        }
        _ => return Err(UnknownAlgorithm),
    };
    let function = ["sha1", "sha256", "sha512"].get(function as usize).unwrap_or(&"");
    let (salt, digest) =
        rest.split_at_checked(salt_length as usize).ok_or(MalformedHash("salt"))?;
    options.check_length(digest, &[32])?;
    build_pbkdf2(parse_function(function)?, &iterations.to_string(), salt.into(), digest.into())
}

fn build_pbkdf2(
    function: HashFunction,
    iterations: &str,
    salt: Vec<u8>,
    digest: Vec<u8>,
) -> Result<LegacyHash, RowError> {
    let (length, digest) = (digest.len(), Zeroizing::new(digest));
    check_range("salt length", salt.len() as u64, 0..=MAX_SALT_BYTES)?;
    check_range("digest length", length as u64, DIGEST_BYTES)?;
    let max_iterations = MAX_PBKDF2_WORK / length.div_ceil(function.get_output_length()) as u64;
    let iterations = parse_number("PBKDF2 iteration count", iterations, 1..=max_iterations)?;
    let iterations = NonZeroU32::new(iterations).expect("the range excludes 0");
    Ok(LegacyHash { parameters: Parameters::Pbkdf2 { function, iterations, salt, length }, digest })
}

fn parse_function(name: &str) -> Result<HashFunction, RowError> {
    match name {
        "sha1" => Ok(HashFunction::Sha1),
        "sha256" => Ok(HashFunction::Sha256),
        "sha512" => Ok(HashFunction::Sha512),
        _ => Err(MalformedHash("PBKDF2 function; it must be sha1, sha256 or sha512")),
    }
}

impl HashFunction {
    fn get_output_length(self) -> usize {
        match self {
            Self::Sha1 => 20,
            Self::Sha256 => 32,
            Self::Sha512 => 64,
        }
    }
}

/// Returns the values of `names` in a list such as `m=8,t=1`, which may have no other name.
fn parse_values<'a, const N: usize>(
    list: &'a str,
    names: [&str; N],
) -> Result<[Option<&'a str>; N], RowError> {
    let mut values = [None; N];
    for item in list.split(',') {
        let (name, value) = item.split_once('=').unwrap_or_default();
        match names.iter().position(|other| *other == name) {
            Some(index) if values[index].is_none() => values[index] = Some(value),
            _ => return Err(MalformedHash("parameter list")),
        }
    }
    Ok(values)
}

/// passlib writes `.` for `+`, and Firebase's API uses the alphabet for URLs.
pub(super) fn decode_base64(name: &'static str, text: &str) -> Result<Vec<u8>, RowError> {
    BASE64
        .decode(Zeroizing::new(text.replace(['.', '-'], "+").replace('_', "/")))
        .map_err(|_| MalformedHash(name))
}

/// The end of `range` must fit in 32 bits.
pub(super) fn parse_number(
    name: &'static str,
    text: &str,
    range: RangeInclusive<u64>,
) -> Result<u32, RowError> {
    let value = text.parse().map_err(|_| MalformedHash(name))?;
    check_range(name, value, range).map(|()| value as u32)
}

fn check_range(name: &'static str, value: u64, range: RangeInclusive<u64>) -> Result<(), RowError> {
    let (minimum, maximum) = (*range.start(), *range.end());
    (range.contains(&value).then_some(())).ok_or(RowError::OutOfRange {
        name,
        value,
        minimum,
        maximum,
    })
}
