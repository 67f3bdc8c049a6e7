//! Recovery codes and the signing keys that they derive.

use rand_core::CryptoRng;
use splitpass_crypto::{SigningKey, SymmetricKey, compute_digest};
use splitpass_protocol::AccountId;
use zeroize::Zeroizing;

use super::InputError;
use super::input::is_invisible;

/// Crockford's base 32, which has no I, L, O or U.
const ALPHABET: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const SYMBOL_COUNT: usize = 32;
const GROUP_LENGTH: usize = 4;

/// 160 random bits that reset an account's password, as 32 symbols of Crockford's base 32.
#[derive(Clone, PartialEq, Eq)]
pub struct RecoveryCode(Zeroizing<[u8; SYMBOL_COUNT]>);

impl RecoveryCode {
    /// Draws a new code.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        let mut symbols = Zeroizing::new([0; SYMBOL_COUNT]);
        rng.fill_bytes(&mut *symbols);
        for symbol in symbols.iter_mut() {
            *symbol = ALPHABET[usize::from(*symbol) % ALPHABET.len()];
        }
        Self(symbols)
    }

    /// Parses a code in any case, ignoring white space, hyphens and invisible characters. O reads
    /// as 0; I and L as 1.
    pub fn parse(text: &str) -> Result<Self, InputError> {
        let is_hyphen = |c| matches!(c, '-' | '\u{2010}'..='\u{2015}' | '\u{2212}');
        let is_ignored =
            |c: char| c.is_whitespace() || c.is_control() || is_hyphen(c) || is_invisible(c);
        let mut characters = text.chars().filter(|character| !is_ignored(*character));
        if let Some(character) = characters.clone().find(|it| !it.is_ascii_alphanumeric()) {
            return Err(InputError::RecoveryCodeCharacter(character));
        }
        let mut symbols = Zeroizing::new([0; SYMBOL_COUNT]);
        for symbol in symbols.iter_mut() {
            let character = characters.next().ok_or(InputError::MalformedRecoveryCode)?;
            *symbol = match character.to_ascii_uppercase() {
                'O' => b'0',
                'I' | 'L' => b'1',
                character => character as u8,
            };
        }
        characters
            .next()
            .is_none()
            .then_some(Self(symbols))
            .ok_or(InputError::MalformedRecoveryCode)
    }

    /// Returns the code as it is shown to the user: eight groups of four symbols.
    pub fn expose_text(&self) -> Zeroizing<String> {
        let mut text = Zeroizing::new(String::with_capacity(2 * SYMBOL_COUNT));
        for (index, symbol) in self.0.iter().enumerate() {
            if index > 0 && index % GROUP_LENGTH == 0 {
                text.push('-');
            }
            text.push(char::from(*symbol));
        }
        text
    }

    /// Derives the recovery key of `account`. Administrators approve its public half.
    pub fn derive_key(&self, account: &AccountId) -> SigningKey {
        let seed = compute_digest("splitpass/1/recovery-key", &[&account.0, &*self.0]);
        SigningKey::from_seed(&Zeroizing::new(seed.0))
    }

    /// Derives the key under which the root key of `account` is wrapped.
    pub fn derive_wrapping_key(&self, account: &AccountId) -> SymmetricKey {
        let digest = compute_digest("splitpass/8/recovery-wrap", &[&account.0, &*self.0]);
        SymmetricKey::from_bytes(&Zeroizing::new(digest.0))
    }
}

impl std::fmt::Debug for RecoveryCode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("RecoveryCode(<redacted>)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CODE: &str = "0123-4567-89AB-CDEF-GHJK-MNPQ-RSTV-WXYZ";

    #[test]
    fn parsing_ignores_case_separators_and_confusable_letters() {
        for text in [CODE, " ol23 4567\t89ab\u{2013}cdef ghjkmnpq--rstv wxyz\n"] {
            assert_eq!(*RecoveryCode::parse(text).unwrap().expose_text(), CODE);
        }
    }

    #[test]
    fn other_lengths_and_characters_are_rejected() {
        for text in ["", &CODE[1..], &format!("{CODE}0")] {
            assert_eq!(RecoveryCode::parse(text), Err(InputError::MalformedRecoveryCode));
        }
        let error = RecoveryCode::parse(&CODE.replace('A', "\u{410}")).unwrap_err();
        assert!(error.to_string().contains("U+0410"), "{error}");
    }

    #[test]
    fn invisible_characters_are_ignored() {
        for character in "\0\u{ad}\u{200b}\u{200d}\u{200e}\u{202a}\u{2060}\u{fe0f}\u{feff}".chars()
        {
            let text =
                format!("{character}{}{character}", CODE.replace('-', &character.to_string()));
            assert_eq!(*RecoveryCode::parse(&text).unwrap().expose_text(), CODE);
        }
    }
}
