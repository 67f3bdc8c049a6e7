//! Normalization of usernames and passwords (RFC 8265).

use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use precis_profiles::UsernameCaseMapped;
use precis_profiles::precis_core::profile::Rules;
use precis_profiles::precis_core::{Error, StringClass, UnexpectedError};
use splitpass_protocol::encoding::encode_with_domain;
use splitpass_protocol::{AccountId, ClusterId};
use zeroize::Zeroizing;

use super::unicode::{IdentifierTable, PASSWORD_CHARACTERS, normalize_nfc};
use super::{InputError, MAX_PASSWORD_BYTES, MAX_USERNAME_BYTES};

/// A username under the mappings of UsernameCaseMapped.
///
/// The profile's Bidi Rule does not apply, because it refuses `NAME@example.com` in Arabic and Hebrew.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Username(String);

/// A password under the mappings of OpaqueString: one kind of space, NFC, never trimmed or truncated.
///
/// It may hold characters that the profile disallows, because common emoji contain them.
#[derive(Clone)]
pub struct Password(Zeroizing<String>);

impl Username {
    /// Validates and normalizes `text`.
    pub fn parse(text: &str) -> Result<Self, InputError> {
        if !(1..=MAX_USERNAME_BYTES).contains(&text.len()) {
            return Err(InputError::UsernameLength(text.len()));
        }
        match remove_input_artifacts(text) {
            text if text.is_empty() => Err(InputError::BlankUsername),
            text => enforce_username_profile(&text).map(Self),
        }
    }

    /// Returns the normalized text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the identifier under which the operators of `cluster_id` know the account.
    pub fn derive_account(&self, cluster_id: &ClusterId) -> AccountId {
        AccountId::derive(cluster_id, &self.0)
    }
}

impl Password {
    /// Validates and normalizes `text`.
    pub fn parse(text: &str) -> Result<Self, InputError> {
        if text.is_empty() {
            return Err(InputError::EmptyPassword);
        }
        if text.len() > MAX_PASSWORD_BYTES {
            return Err(InputError::PasswordTooLong);
        }
        if !text.chars().all(|character| PASSWORD_CHARACTERS.contains(character)) {
            return Err(InputError::PasswordCharacters);
        }
        let is_space_separator =
            |c: char| c.is_whitespace() && !matches!(c, '\u{2028}' | '\u{2029}');
        let mut mapped = Zeroizing::new(String::with_capacity(text.len()));
        mapped.extend(text.chars().map(|c| if is_space_separator(c) { ' ' } else { c }));
        normalize_nfc(&mapped).map(Self).ok_or(InputError::OutdatedUnicode)
    }

    /// Returns the normalized text.
    pub(super) fn expose_text(&self) -> &str {
        &self.0
    }

    /// Returns the OPRF input, which binds the cluster and the username.
    pub fn build_oprf_input(
        &self,
        cluster_id: &ClusterId,
        username: &Username,
    ) -> Zeroizing<Vec<u8>> {
        let prefix = encode_with_domain("splitpass/1/password", &(cluster_id, username.as_str()));
        Zeroizing::new([&prefix, self.0.as_bytes()].concat())
    }
}

impl std::fmt::Debug for Password {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Password(<redacted>)")
    }
}

/// Undoes what keyboards and pasting add. The profile disallows every character that this removes
/// or replaces, so it changes no valid username.
fn remove_input_artifacts(text: &str) -> String {
    // A joiner is valid inside a name in some scripts.
    let is_kept = |&it: &char| !is_invisible(it) || matches!(it, '\u{200c}' | '\u{200d}');
    let visible: String = text.chars().filter(is_kept).collect();
    visible.trim().replace(['\u{2018}', '\u{2019}'], "'")
}

/// Returns whether a renderer shows nothing for `character`, so that copied text may hide it.
pub(super) fn is_invisible(character: char) -> bool {
    CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
}

/// Applies UsernameCaseMapped. The library's `enforce` would add 70 KB to the npm package.
fn enforce_username_profile(text: &str) -> Result<String, InputError> {
    // Normalization of other characters differs between Unicode versions.
    if let Some(character) = text.chars().find(|&it| !PASSWORD_CHARACTERS.contains(it)) {
        return Err(InputError::UsernameCharacter(character));
    }
    let narrowed = UsernameCaseMapped::new().width_mapping_rule(text).unwrap_or(text.into());
    // Unlike the library's rule, this maps a final capital sigma with toLowerCase(), as RFC 8265 prefers.
    let normalized = normalize_nfc(&narrowed.to_lowercase()).ok_or(InputError::OutdatedUnicode)?;
    // Either form may be the valid one: U+09DF is valid only after NFC, and U+13A0 only in upper case.
    let character =
        match IdentifierTable.allows(&narrowed).or_else(|_| IdentifierTable.allows(&*normalized)) {
            Ok(()) => return Ok(normalized.to_string()),
            Err(
                Error::BadCodepoint(info)
                | Error::Unexpected(UnexpectedError::MissingContextRule(info)),
            ) => char::from_u32(info.cp),
            // A context rule has looked beyond the first or last character.
            Err(_) => normalized.chars().find(|it| IdentifierTable.allows(it.to_string()).is_err()),
        };
    Err(InputError::UsernameCharacter(character.unwrap_or(char::REPLACEMENT_CHARACTER)))
}

#[cfg(test)]
mod tests {
    use precis_profiles::precis_core::IdentifierClass;
    use precis_profiles::precis_core::profile::PrecisFastInvocation;

    use super::*;

    fn normalize_password(text: &str) -> String {
        Password::parse(text).unwrap().0.to_string()
    }

    #[test]
    fn passwords_are_composed_but_not_trimmed_folded_or_narrowed() {
        assert_eq!(normalize_password("cafe\u{301}"), "caf\u{e9}");
        assert_eq!(normalize_password("a\u{a0}b"), "a b");
        for text in [" Aa ", "\u{ff41}\u{ff42}", "\"'\\\u{1f600} "] {
            assert_eq!(normalize_password(text), text);
        }
    }

    #[test]
    fn emoji_sequences_are_valid_passwords() {
        for text in ["\u{2764}\u{fe0f}", "\u{1f468}\u{200d}\u{1f373}", "\u{1f9e0}\u{1fae0}"] {
            assert_eq!(normalize_password(text), text);
        }
    }

    #[test]
    fn control_unassigned_and_recent_combining_characters_are_rejected() {
        for text in ["a\0", "a\n", "a\u{85}", "a\u{378}", "a\u{e000}", "a\u{897}"] {
            assert_eq!(Password::parse(text).err(), Some(InputError::PasswordCharacters));
        }
    }

    #[test]
    fn every_character_that_opaque_string_allows_has_its_normal_form() {
        for text in ('\0'..'\u{20000}').map(|character| format!("a{character}")) {
            if let Ok(expected) = precis_profiles::OpaqueString::enforce(&text) {
                assert_eq!(normalize_password(&text), expected);
            }
        }
    }

    #[test]
    fn every_username_that_the_precis_library_accepts_has_its_normal_form() {
        for character in ('\0'..=char::MAX).filter(|&it| it != 'Σ') {
            let has_contexts = PASSWORD_CHARACTERS.contains(character);
            let contexts = [
                ("", ""),
                ("L", "\u{301}"),
                ("l", "l"),
                ("", "\u{5d0}"),
                ("\u{5d0}", ""),
                ("\u{5d0}1", ""),
                ("\u{5d0}\u{660}", ""),
            ];
            for (prefix, suffix) in &contexts[..if has_contexts { contexts.len() } else { 1 }] {
                let text = format!("{prefix}{character}{suffix}");
                match (UsernameCaseMapped::enforce(&text), Username::parse(&text)) {
                    (Ok(expected), name) => assert_eq!(name, Ok(Username(expected.into()))),
                    (Err(_), Ok(name)) => {
                        let narrowed = UsernameCaseMapped::new().width_mapping_rule(&text).unwrap();
                        let is_valid = |text: &str| IdentifierClass::default().allows(text).is_ok();
                        assert!(is_valid(&name.0) || is_valid(&narrowed), "{text:?}");
                    }
                    (Err(_), Err(_)) => {}
                }
            }
        }
    }

    #[test]
    fn usernames_from_real_keyboards_are_accepted() {
        for (text, expected) in [
            ("alice ", "alice"),
            ("alice\n", "alice"),
            ("\talice\r\n", "alice"),
            ("ali\u{2063}ce\u{fe0f}\u{85}", "alice"),
            ("\u{feff}\u{a0}Alice\u{200b}\u{3000}", "alice"),
            ("O\u{2019}Brien", "o'brien"),
            ("\u{9b0}\u{9be}\u{9df}", "\u{9b0}\u{9be}\u{9af}\u{9bc}"),
            ("\u{95b}\u{212b}", "\u{91c}\u{93c}\u{e5}"),
            ("\u{1112}\u{1161}\u{11ab}", "\u{d55c}"),
            ("\u{5d3}\u{5b8}\u{5df}@example.com", "\u{5d3}\u{5b8}\u{5df}@example.com"),
            (
                "\u{200f}\u{639}\u{644}\u{64a}\u{200e}@example.com",
                "\u{639}\u{644}\u{64a}@example.com",
            ),
        ] {
            assert_eq!(Username::parse(text), Ok(Username(expected.to_owned())));
        }
    }

    #[test]
    fn refusal_of_a_username_names_the_character() {
        for (text, character) in
            [("a b", ' '), ("a\u{1f600}", '\u{1f600}'), ("\u{200c}a", '\u{200c}')]
        {
            assert_eq!(Username::parse(text), Err(InputError::UsernameCharacter(character)));
        }
        assert!(Username::parse("a b").unwrap_err().to_string().contains("U+0020"));
        assert_eq!(Username::parse(" \u{200b}"), Err(InputError::BlankUsername));
    }

    #[test]
    fn final_capital_sigma_maps_to_final_sigma() {
        for text in ["ΝΙΚΟΣ", "Νικος"] {
            assert_eq!(Username::parse(text).unwrap().as_str(), "νικος");
        }
    }

    /// So no mapping can make each name equal to its upper case, and keep the existing accounts.
    #[test]
    fn names_with_one_upper_case_are_separate_accounts() {
        for (name, other) in
            [("νικος.παπας", "νικοσ.παπας"), ("straße", "strasse"), ("ılık", "ilik")]
        {
            assert_eq!(name.to_uppercase(), other.to_uppercase());
            for (text, expected) in [(name, name), (other, other), (&name.to_uppercase(), other)] {
                assert_eq!(Username::parse(text).unwrap().as_str(), expected);
            }
        }
    }

    /// Case mapping comes from the standard library. A compiler that changes it changes accounts.
    #[test]
    fn case_mapping_is_that_of_unicode_17() {
        let mut text = String::new();
        for character in
            ('\0'..=char::MAX).filter(|it| IdentifierTable.allows(it.to_string()).is_ok())
        {
            text.push_str(&format!("{character}Σ Α{character}Σ\n").to_lowercase());
        }
        let digest = splitpass_crypto::compute_digest("lowercase", &[text.as_bytes()]);
        assert_eq!(
            digest.to_string(),
            "48614c4b60576b70643546324cd4de7930c1201bc95c8e2c3002db7493b99531"
        );
    }

    #[test]
    fn usernames_are_case_mapped_and_narrowed() {
        for text in ["Alice", "ALICE", "\u{ff21}lice"] {
            assert_eq!(Username::parse(text).unwrap().as_str(), "alice");
        }
        for text in ["a@example.com", "<b>x</b>", "\u{5f20}\u{4f1f}"] {
            assert_eq!(Username::parse(text).unwrap().as_str(), text);
        }
        assert_eq!(Username::parse("a\tb"), Err(InputError::UsernameCharacter('\t')));
        assert_eq!(Username::parse(""), Err(InputError::UsernameLength(0)));
    }

    #[test]
    fn password_length_is_limited_in_bytes() {
        assert!(Password::parse(&"\u{1f600}".repeat(1024)).is_ok());
        assert_eq!(
            Password::parse(&"\u{1f600}".repeat(1025)).err(),
            Some(InputError::PasswordTooLong)
        );
    }
}
