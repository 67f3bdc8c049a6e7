//! The decoding of fields that earlier formats lack.

use std::io::{self, Read};

use borsh::BorshDeserialize;

/// Reads an `Option`, which is `None` too if the row is of an earlier format and ends before it.
pub(super) fn read_last_field<T: BorshDeserialize>(
    reader: &mut impl Read,
) -> io::Result<Option<T>> {
    let mut tag = [0];
    match reader.read(&mut tag)? {
        0 => Ok(None),
        _ => Option::deserialize_reader(&mut tag.chain(reader)),
    }
}
