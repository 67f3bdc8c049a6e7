//! The encodings of a value in `Table::Attempts`.

use std::io::{self, Read};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::AttemptId;
use splitpass_protocol::encoding::{DecodeError, decode};
use splitpass_protocol::store::{build_attempts_header, split_attempts_header};

use super::super::evaluations::{CredentialId, Evaluations};
use super::super::proof::Proof;
use super::{Entry, EntryClass, EntryKey};

/// One account's entries and evaluations.
#[derive(Debug, Default, PartialEq, Eq, BorshSerialize)]
pub(super) struct Row {
    pub(super) entries: Vec<Entry>,
    /// Absent before format version 6.
    pub(super) evaluations: Evaluations,
}

/// What follows the header with the row's expiry. Before format version 7, a value is an encoded [`Row`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
enum Body<R> {
    Whole(R),
    Single(SingleAttempt),
}

/// A row with one attempt that was evaluated once and has no proof, as a flood of unknown names leaves.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct SingleAttempt {
    attempt: AttemptId,
    version: u8,
    class: EntryClass,
    credential: CredentialId,
}

impl BorshDeserialize for Row {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (entries, mut first_byte) = (Vec::deserialize_reader(reader)?, [0]);
        let evaluations = match reader.read(&mut first_byte)? {
            0 => Evaluations::default(),
            _ => Evaluations::deserialize_reader(&mut first_byte.chain(reader))?,
        };
        Ok(Self { entries, evaluations })
    }
}

impl Row {
    pub(super) fn encode_value(&self) -> Vec<u8> {
        let expiries = (self.entries.iter().map(Entry::get_expiry))
            .chain(self.evaluations.get_all().iter().map(|it| it.get_expiry()));
        let (header, expiry_ms) = build_attempts_header(expiries.max().unwrap_or_default());
        let single = self.find_single_attempt().filter(|it| it.build_row(expiry_ms) == *self);
        let body = single.map_or(Body::Whole(self), Body::Single);
        // The store keeps the buffer, and would copy one that has spare capacity.
        let value = (header, body);
        let mut bytes = Vec::with_capacity(borsh::object_length(&value).unwrap_or(0));
        value.serialize(&mut bytes).expect("writing to a Vec cannot fail");
        bytes
    }

    pub(super) fn decode_value(bytes: &[u8]) -> Result<Self, DecodeError> {
        let Some((expiry_ms, body)) = split_attempts_header(bytes) else { return decode(bytes) };
        match borsh::from_slice(body).map_err(|error| DecodeError::Malformed(error.to_string()))? {
            Body::Whole(row) => Ok(row),
            Body::Single(single) => Ok(single.build_row(expiry_ms)),
        }
    }

    fn find_single_attempt(&self) -> Option<SingleAttempt> {
        let ([entry], [evaluation]) = (&self.entries[..], self.evaluations.get_all()) else {
            return None;
        };
        Some(SingleAttempt {
            attempt: entry.key.attempt,
            version: entry.key.version.try_into().ok()?,
            class: entry.class,
            credential: evaluation.credential,
        })
    }
}

impl SingleAttempt {
    fn build_row(self, expiry_ms: u64) -> Row {
        let Self { attempt, version, class, credential } = self;
        let key = EntryKey { attempt, version: version.into() };
        let entry = Entry { key, class, proof: Proof::Absent, expiry_ms, is_renewed: false };
        let mut row = Row { entries: vec![entry], ..Row::default() };
        row.evaluations.record(attempt, credential, Duration::from_millis(expiry_ms));
        row
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use splitpass_fixtures::{check_encoding, generate_value};
    use splitpass_protocol::encoding::encode;

    use super::*;

    #[test]
    fn every_row_keeps_its_contents_and_names_its_last_expiry() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for _ in 0..3000 {
            let expiry_ms = rng.random_range(1..1 << 40);
            let mut row = generate_value::<SingleAttempt>(rng).build_row(expiry_ms);
            assert!(row.encode_value().len() <= 62);
            let (entry, other_ms) = (&mut row.entries[0], rng.random_range(1..1 << 40));
            let mut expected_ms = expiry_ms;
            match rng.random_range(0..7) {
                0 => entry.is_renewed = true,
                1 => entry.proof = generate_value(rng),
                2 => entry.key = generate_value(rng),
                3 => (entry.expiry_ms, expected_ms) = (other_ms, expiry_ms.max(other_ms)),
                4 => row.entries.clear(),
                5 => row.evaluations = Evaluations::default(),
                _ => {}
            }
            let value = row.encode_value();
            assert_eq!(split_attempts_header(&value).map(|header| header.0), Some(expected_ms));
            assert_eq!(Row::decode_value(&value).as_ref(), Ok(&row));
            assert_eq!(Row::decode_value(&encode(&row)).as_ref(), Ok(&row), "version 6");
            let earlier_row = Row::decode_value(&encode(&row.entries)).unwrap();
            assert_eq!(earlier_row, Row { entries: row.entries, ..Row::default() }, "version 5");
        }
    }

    #[test]
    fn row_fixtures_are_unchanged() {
        check_encoding::<Body<Row>>("version-7/row-attempts");
        check_encoding::<Row>("version-6/row-attempts");
        for version in [1, 2, 5] {
            check_encoding::<Vec<Entry>>(&format!("version-{version}/row-attempts"));
        }
        check_encoding::<Vec<EntryKey>>("version-1/row-confirmations");
    }
}
