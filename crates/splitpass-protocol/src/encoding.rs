//! The encoding of every stored and transmitted value: one format version byte, then Borsh.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// The first byte of every encoded value.
pub const FORMAT_VERSION: u8 = 1;

/// Precedes what format version 2 adds to a value, where version 1 has the byte 0 or 1.
const EXTENSION_TAG: u8 = 2;

/// Bytes that are not a valid encoding.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The value was written by a release with another format.
    #[error("unknown format version {found}; this release reads version {supported}")]
    UnknownVersion {
        /// The value's first byte.
        found: u8,
        /// The version that this release reads for this kind of value.
        supported: u8,
    },
    /// The value is truncated, has trailing bytes or holds an invalid field.
    #[error("malformed encoding: {0}")]
    Malformed(String),
}

/// Encodes `value` with the format version.
pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(512);
    bytes.push(FORMAT_VERSION);
    append_borsh(&mut bytes, value);
    bytes
}

/// Decodes the whole of `bytes`. Memory use is proportional to `bytes.len()`, which callers bound.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes.split_first() {
        Some((&FORMAT_VERSION, body)) => {
            borsh::from_slice(body).map_err(|error| DecodeError::Malformed(error.to_string()))
        }
        Some((&found, _)) => Err(DecodeError::UnknownVersion { found, supported: FORMAT_VERSION }),
        None => Err(DecodeError::Malformed("the input is empty".to_owned())),
    }
}

/// Returns `domain || 0x00 || Borsh(value)`: the input of every signature, MAC and context.
pub fn encode_with_domain(domain: &str, value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    bytes.extend_from_slice(domain.as_bytes());
    bytes.push(0);
    append_borsh(&mut bytes, value);
    bytes
}

/// Returns the first 32 bytes of the SHA-512 of [`encode_with_domain`].
pub fn hash_with_domain(domain: &str, value: &impl BorshSerialize) -> splitpass_crypto::Digest {
    let mut bytes = Vec::with_capacity(256);
    append_borsh(&mut bytes, value);
    splitpass_crypto::compute_digest(domain, &[&bytes])
}

/// Writes a field of format version 2 before `next_field`, whose encoding starts with 0 or 1.
///
/// Without an `extension` the bytes are those of version 1, so its hashes and signatures still hold.
pub fn write_extension(
    writer: &mut impl Write,
    extension: &Option<impl BorshSerialize>,
    next_field: &impl BorshSerialize,
) -> io::Result<()> {
    if let Some(extension) = extension {
        (EXTENSION_TAG, extension).serialize(writer)?;
    }
    next_field.serialize(writer)
}

/// Reverses [`write_extension`].
pub fn read_extension<E: BorshDeserialize, F: BorshDeserialize>(
    reader: &mut impl Read,
) -> io::Result<(Option<E>, F)> {
    let (extension, first_byte) = match u8::deserialize_reader(reader)? {
        EXTENSION_TAG => (Some(E::deserialize_reader(reader)?), u8::deserialize_reader(reader)?),
        first_byte => (None, first_byte),
    };
    Ok((extension, F::deserialize_reader(&mut [first_byte].chain(reader))?))
}

/// Reads a `Vec` of at most `MAX_LENGTH` elements, for a type that is much larger than its shortest
/// encoding.
pub fn read_bounded_vec<const MAX_LENGTH: usize, T: BorshDeserialize>(
    reader: &mut impl Read,
) -> io::Result<Vec<T>> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > MAX_LENGTH {
        return Err(io::Error::other(format!("{length} elements exceed {MAX_LENGTH}")));
    }
    (0..length).map(|_| T::deserialize_reader(reader)).collect()
}

fn append_borsh(bytes: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(bytes).expect("writing to a Vec cannot fail");
}
