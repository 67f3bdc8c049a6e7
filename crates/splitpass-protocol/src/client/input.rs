//! Normalization of usernames and passwords (RFC 8265), and the policy for new passwords.

use precis_profiles::UsernameCaseMapped;
use precis_profiles::precis_core::StringClass;
use precis_profiles::precis_core::profile::Rules;
use zeroize::Zeroizing;

use super::InputError;
use super::unicode::{IdentifierTable, PASSWORD_CHARACTERS, normalize_nfc, satisfies_bidi_rule};
use crate::encoding::encode_with_domain;
use crate::{AccountId, ClusterId};

/// The longest username, in UTF-8 before normalization.
pub const MAX_USERNAME_BYTES: usize = 1024;
/// The longest password, in UTF-8 before normalization: at least 1024 characters of any script.
pub const MAX_PASSWORD_BYTES: usize = 4096;

/// One lowercase password per line, from zxcvbn: see `data/update-common-passwords`.
const COMMON_PASSWORDS: &str = include_str!("../../data/common-passwords.txt");
/// [`COMMON_PASSWORDS`] with each line's first bytes replaced by the number that it shares with the
/// line before, which is below `b' '`. It makes the npm package 2 KB smaller.
const FRONT_CODED_PASSWORDS: &[u8] = {
    const BUFFER: ([u8; COMMON_PASSWORDS.len()], usize) = encode_front(COMMON_PASSWORDS.as_bytes());
    &{ *BUFFER.0.first_chunk::<{ BUFFER.1 }>().expect("the length is within the buffer") }
};

/// A username in UsernameCaseMapped form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Username(String);

/// A password under the mappings of OpaqueString: one kind of space, NFC, never trimmed or truncated.
///
/// It may hold characters that the profile disallows, because common emoji contain them.
#[derive(Clone)]
pub struct Password(Zeroizing<String>);

/// The rules for a new password. A login never applies them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PasswordPolicy {
    /// The fewest Unicode scalar values, after normalization. Default: 8. A client applies the
    /// cluster's `min_password_length` if that is higher, except under [`Self::UNRESTRICTED`].
    pub minimum_length: usize,
    /// Whether to reject 3,200 commonly used passwords, in any case. Default: `true`.
    pub reject_common: bool,
}

impl Username {
    /// Validates and normalizes `text`.
    pub fn parse(text: &str) -> Result<Self, InputError> {
        if !(1..=MAX_USERNAME_BYTES).contains(&text.len()) {
            return Err(InputError::UsernameLength(text.len()));
        }
        enforce_username_profile(text).map(Self).ok_or(InputError::UsernameCharacters)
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
        normalize_nfc(&mapped).map(Self).ok_or(InputError::PasswordCharacters)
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

impl PasswordPolicy {
    /// Accepts every valid password: for passwords that already exist in another system.
    pub const UNRESTRICTED: Self = Self { minimum_length: 1, reject_common: false };

    /// Normalizes `text` and checks it against the policy.
    pub fn parse_new_password(&self, text: &str) -> Result<Password, InputError> {
        let password = Password::parse(text)?;
        self.check_length(&password)?;
        if self.reject_common && is_common_password(&password.0) {
            return Err(InputError::CommonPassword);
        }
        Ok(password)
    }

    /// Checks `password` against `minimum_length`.
    pub(super) fn check_length(&self, password: &Password) -> Result<(), InputError> {
        if password.0.chars().count() < self.minimum_length {
            return Err(InputError::PasswordTooShort { minimum_length: self.minimum_length });
        }
        Ok(())
    }
}

impl Default for PasswordPolicy {
    fn default() -> Self {
        Self { minimum_length: 8, reject_common: true }
    }
}

impl std::fmt::Debug for Password {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Password(<redacted>)")
    }
}

fn is_common_password(text: &str) -> bool {
    let mut password = Vec::new();
    FRONT_CODED_PASSWORDS.chunk_by(|_, next| *next >= b' ').any(|entry| {
        password.truncate(entry[0].into());
        password.extend_from_slice(&entry[1..]);
        password.eq_ignore_ascii_case(text.as_bytes())
    })
}

/// Returns the front coding of distinct `lines`, and its length.
const fn encode_front<const N: usize>(lines: &[u8]) -> ([u8; N], usize) {
    let (mut output, mut length) = ([0; N], 0);
    let (mut previous_start, mut index) = (0, 0);
    while index < N {
        let start = index;
        while start > 0 && lines[index] == lines[previous_start + index - start] {
            index += 1;
        }
        output[length] = (index - start) as u8;
        length += 1;
        while lines[index] != b'\n' {
            output[length] = lines[index];
            (length, index) = (length + 1, index + 1);
        }
        (previous_start, index) = (start, index + 1);
    }
    (output, length)
}

/// Applies UsernameCaseMapped. The library's `enforce` would add 70 KB to the npm package.
fn enforce_username_profile(text: &str) -> Option<String> {
    let narrowed = UsernameCaseMapped::new().width_mapping_rule(text).ok()?;
    IdentifierTable.allows(&narrowed).ok()?;
    // Unlike the library's rule, this maps a final capital sigma with toLowerCase(), as RFC 8265 prefers.
    let lowercase = narrowed.to_lowercase();
    let normalized = normalize_nfc(&lowercase)?;
    satisfies_bidi_rule(&normalized).then(|| normalized.to_string())
}

#[cfg(test)]
mod tests {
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
    fn every_character_in_a_username_gives_the_result_of_the_precis_library() {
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
                let expected = UsernameCaseMapped::enforce(&text).ok().map(String::from);
                assert_eq!(Username::parse(&text).ok().map(|name| name.0), expected, "{text:?}");
            }
        }
    }

    /// The library departs from RFC 5893 here: it allows nonspacing marks only at the end.
    #[test]
    fn right_to_left_usernames_may_have_inner_marks_and_neutral_characters() {
        let is_valid = |text: &str| UsernameCaseMapped::enforce(text).is_ok();
        for character in ('\0'..=char::MAX).filter(|&it| PASSWORD_CHARACTERS.contains(it)) {
            let text = format!("\u{5d0}{character}\u{5d0}");
            let expected = is_valid(&text) || is_valid(&format!("\u{5d0}{character}"));
            assert_eq!(Username::parse(&text).is_ok(), expected, "{text:?}");
        }
    }

    #[test]
    fn final_capital_sigma_maps_to_final_sigma() {
        for text in ["ΝΙΚΟΣ", "Νικος"] {
            assert_eq!(Username::parse(text).unwrap().as_str(), "νικος");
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
        assert_eq!(Username::parse("a\tb"), Err(InputError::UsernameCharacters));
        assert_eq!(Username::parse(""), Err(InputError::UsernameLength(0)));
    }

    #[test]
    fn every_listed_password_is_common() {
        for text in COMMON_PASSWORDS.lines() {
            assert!(is_common_password(text) && !is_common_password(&format!("{text}~")), "{text}");
        }
    }

    #[test]
    fn policy_counts_characters_and_rejects_common_passwords_in_any_case() {
        let check = |text: &str| PasswordPolicy::default().parse_new_password(text).err();
        let too_short = Some(InputError::PasswordTooShort { minimum_length: 8 });
        assert_eq!(check(&"e\u{301}".repeat(7)), too_short);
        assert_eq!(check(&"e\u{301}".repeat(8)), None);
        assert_eq!(check(&"\u{1f600}".repeat(1024)), None);
        assert_eq!(check(&"\u{1f600}".repeat(1025)), Some(InputError::PasswordTooLong));
        for text in ["password", "Password1", "12345678", "QWERTYUIOP"] {
            assert_eq!(check(text), Some(InputError::CommonPassword));
            assert!(PasswordPolicy::UNRESTRICTED.parse_new_password(text).is_ok());
        }
    }
}
