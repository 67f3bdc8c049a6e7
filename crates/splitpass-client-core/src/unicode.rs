//! The characters of usernames and passwords, and their normalization.
//!
//! WebAssembly takes NFC from the JavaScript engine, whose Unicode version may be older or newer
//! than a native client's. The tables admit only characters whose normalization is the same in
//! Unicode 14.0 and 18.0, and therefore, by Unicode's stability policy, in all later versions.

use precis_profiles::precis_core::{DerivedPropertyValue, StringClass};
use zeroize::Zeroizing;

/// Builds a [`CharacterSet`] from a file of ascending, inclusive ranges.
macro_rules! include_character_set {
    ($path:literal) => {{
        const RANGES: &[(u32, u32)] = &include!($path);
        CharacterSet(&compute_run_lengths::<{ 2 * RANGES.len() }>(RANGES))
    }};
}

/// The characters of Unicode 18.0, except control and private-use characters, and except the 126
/// that were added after 14.0 and are reordered, composed or decomposed by NFC.
pub(super) const PASSWORD_CHARACTERS: CharacterSet =
    include_character_set!("../data/password-characters.in");

/// The `PVALID` characters of RFC 8264's IdentifierClass under Unicode 6.3, as IANA lists them.
const USERNAME_CHARACTERS: CharacterSet = include_character_set!("../data/username-characters.in");

/// The lengths of alternating runs of excluded and included code points, from U+0000. They
/// compress to a third of the size of the ranges.
pub(super) struct CharacterSet(&'static [u32]);

/// RFC 8264's IdentifierClass. The library's own derives each character's value with NFKC.
pub(super) struct IdentifierTable;

/// Returns the NFC of `text`.
#[cfg(not(target_family = "wasm"))]
pub(super) fn normalize_nfc(text: &str) -> Option<Zeroizing<String>> {
    // NFC at most triples the length, so no reallocation leaves a copy behind.
    let mut normalized = Zeroizing::new(String::with_capacity(3 * text.len()));
    normalized.extend(unicode_normalization::UnicodeNormalization::nfc(text));
    Some(normalized)
}

/// Returns the NFC of `text`, or `None` if that needs an engine with Unicode 14.0 and it is older.
#[cfg(target_family = "wasm")]
pub(super) fn normalize_nfc(text: &str) -> Option<Zeroizing<String>> {
    if text.is_ascii() {
        return Some(Zeroizing::new(text.to_owned()));
    }
    let normalize = |text| String::from(js_sys::JsString::from(text).normalize("NFC"));
    // U+1DFA was added in Unicode 14.0, with a lower combining class than U+0301.
    (normalize("\u{301}\u{1dfa}") == "\u{1dfa}\u{301}").then(|| Zeroizing::new(normalize(text)))
}

impl CharacterSet {
    pub(super) fn contains(&self, character: char) -> bool {
        let mut run_end = 0;
        let run_index = self.0.iter().position(|length| {
            run_end += length;
            u32::from(character) < run_end
        });
        run_index.is_some_and(|index| index % 2 == 1)
    }
}

impl StringClass for IdentifierTable {
    fn get_value_from_char(&self, character: char) -> DerivedPropertyValue {
        match character {
            _ if USERNAME_CHARACTERS.contains(character) => DerivedPropertyValue::PValid,
            // `StringClass::allows` refuses a character for which it has no context rule.
            _ => DerivedPropertyValue::ContextO,
        }
    }

    fn get_value_from_codepoint(&self, code_point: u32) -> DerivedPropertyValue {
        let character = char::from_u32(code_point);
        character.map_or(DerivedPropertyValue::Disallowed, |it| self.get_value_from_char(it))
    }
}

const fn compute_run_lengths<const N: usize>(ranges: &[(u32, u32)]) -> [u32; N] {
    let (mut lengths, mut index, mut run_end) = ([0; N], 0, 0);
    while index < ranges.len() {
        let (first, last) = ranges[index];
        lengths[2 * index] = first - run_end;
        lengths[2 * index + 1] = last + 1 - first;
        run_end = last + 1;
        index += 1;
    }
    lengths
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use unicode_normalization::UnicodeNormalization;
    use unicode_normalization::char::{canonical_combining_class, is_public_assigned};

    use super::*;

    /// The digest was computed with the Unicode 14.0 of Python 3.11. `sdk/test/unicode.test.js`
    /// expects it of Node.js and Chromium.
    #[test]
    fn password_characters_are_normalized_as_in_unicode_14() {
        let mut text = String::new();
        for character in ('\0'..=char::MAX).filter(|&it| PASSWORD_CHARACTERS.contains(it)) {
            let line = format!("{character} a\u{301}\u{323}\u{94d}{character}\u{334}\n");
            text.push_str(&normalize_nfc(&line).unwrap());
        }
        let digest = splitpass_crypto::compute_digest("nfc", &[text.as_bytes()]);
        assert_eq!(digest.to_string(), include_str!("../data/nfc-digest.txt").trim());
    }

    /// Fails after an update to a later Unicode version, until its other characters are added.
    #[test]
    fn passwords_admit_every_assigned_character_that_normalization_ignores() {
        let mut affected = BTreeSet::new();
        for character in '\0'..=char::MAX {
            if canonical_combining_class(character) != 0 || !character.nfd().eq([character]) {
                affected.extend(character.nfd().chain([character]));
            }
        }
        for character in '\0'..=char::MAX {
            let is_eligible = is_public_assigned(character) && !character.is_control();
            let is_admitted = PASSWORD_CHARACTERS.contains(character);
            let is_excluded = is_eligible && affected.contains(&character);
            assert!(is_admitted == is_eligible || is_excluded, "{character:?}");
        }
    }
}
