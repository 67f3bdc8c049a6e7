//! Committed samples of every stored and transmitted format, which fail a test if one changes.
//!
//! Each format version has a directory. A released version's samples are never written again: a
//! changed format gets samples in the next version's directory, which
//! `SPLITPASS_UPDATE_FIXTURES=1 cargo nextest run --workspace fixture` writes.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::io::Read;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{Rng, RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;

/// The only directory whose fixtures may be written.
const UNRELEASED_DIRECTORY: &str = "version-2/";
/// How many random values an update examines for variants that the file still lacks.
const CANDIDATE_COUNT: usize = 3000;
/// The bound on attempts to repair one random encoding.
const MAX_REPAIR_COUNT: usize = 2000;

/// Replays `bytes`, and extends them with values that suit each read's length.
struct RandomReader<'a, R> {
    rng: &'a mut R,
    bytes: Vec<u8>,
    offset: usize,
    last_read_offset: usize,
}

/// Returns the path of the fixture `name`.
pub fn get_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures").join(name)
}

/// Returns whether a test writes the fixture `name` before it checks it.
pub fn is_updating(name: &str) -> bool {
    name.starts_with(UNRELEASED_DIRECTORY)
        && std::env::var_os("SPLITPASS_UPDATE_FIXTURES").is_some()
}

/// Asserts that each sample in `NAME.txt` decodes to the value written next to it, and back.
///
/// The value's `Debug` text names its fields and variants, so a change of their order shows too.
#[track_caller]
pub fn check_encoding<T: BorshSerialize + BorshDeserialize + Debug>(name: &str) {
    let path = get_path(&format!("{name}.txt"));
    if is_updating(name) {
        std::fs::write(&path, build_samples::<T>()).expect("the fixture can be written");
    }
    let text = std::fs::read_to_string(path).expect("the fixture exists");
    assert!(!text.is_empty(), "the fixture {name} has no sample");
    for line in text.lines() {
        let digits = line.rsplit(' ').next().unwrap_or_default();
        let bytes = hex::decode(digits).expect("a line ends with hexadecimal digits");
        let value: T = borsh::from_slice(&bytes).unwrap_or_else(|error| panic!("{error}: {line}"));
        assert_eq!(format_sample(&value), line, "the encoding of {name} has changed");
    }
}

/// Returns a random value of any Borsh type. Its collections have at most two elements.
pub fn generate_value<T: BorshDeserialize>(rng: &mut impl Rng) -> T {
    loop {
        let mut reader = RandomReader { rng, bytes: Vec::new(), offset: 0, last_read_offset: 0 };
        for _ in 0..MAX_REPAIR_COUNT {
            if let Ok(value) = T::deserialize_reader(&mut reader) {
                return value;
            }
            // A decoder fails as soon as it has read an invalid tag.
            reader.bytes.truncate(reader.last_read_offset);
            reader.offset = 0;
        }
    }
}

fn format_sample(value: &(impl BorshSerialize + Debug)) -> String {
    format!("{value:?} {}", hex::encode(borsh::to_vec(value).expect("a Vec accepts writes")))
}

/// Returns few and short samples that together show each variant in each enclosing type.
fn build_samples<T: BorshSerialize + BorshDeserialize + Debug>() -> String {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let mut lines: Vec<_> =
        (0..CANDIDATE_COUNT).map(|_| format_sample(&generate_value::<T>(rng))).collect();
    lines.sort_by_key(String::len);
    let mut seen_names = BTreeSet::new();
    let mut samples = BTreeSet::new();
    for line in &lines {
        let seen_count = seen_names.len();
        seen_names.extend(list_nested_names(line));
        if seen_names.len() > seen_count {
            samples.insert(format!("{line}\n"));
        }
    }
    // The shortest values have many zeros, which would hide an exchange of two fields.
    samples.extend(lines.get(CANDIDATE_COUNT / 2).map(|line| format!("{line}\n")));
    samples.into_iter().collect()
}

/// Returns each type or variant name in a `Debug` text, with the one that encloses it.
fn list_nested_names(text: &str) -> Vec<(&str, &str)> {
    let (mut stack, mut names, mut last_name) = (vec![""], Vec::new(), "");
    for token in text.split_inclusive(|character: char| !character.is_alphanumeric()) {
        let enclosing_name = stack.last().copied().unwrap_or_default();
        if token.starts_with(char::is_uppercase) {
            last_name = token.trim_end_matches(|character: char| !character.is_alphanumeric());
            names.push((enclosing_name, last_name));
        }
        match token.chars().next_back() {
            Some('(' | '{') => stack.push(last_name),
            Some(')' | '}') => drop(stack.pop()),
            _ => {}
        }
    }
    names
}

impl<R: Rng> Read for RandomReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let (start, end) = (self.offset, self.offset + buffer.len());
        if end > self.bytes.len() {
            let (first_byte, other_bytes) = match buffer.len() {
                // A tag, and a length.
                1 => (self.rng.random_range(0..16), 0),
                2..=4 => (self.rng.random_range(0..=2), 0),
                8 => (self.rng.random(), if self.rng.random_bool(0.1) { 0xff } else { 0 }),
                _ => (self.rng.random(), self.rng.random()),
            };
            self.bytes.push(first_byte);
            self.bytes.resize(end, other_bytes);
        }
        buffer.copy_from_slice(&self.bytes[start..end]);
        (self.last_read_offset, self.offset) = (start, end);
        Ok(buffer.len())
    }
}
