//! The rules for new passwords. A login applies none of them.

use icu_properties::CodePointSetData;
use icu_properties::props::{EmojiComponent, JoinControl, VariationSelector};
use zeroize::Zeroizing;

use super::input::is_invisible;
use super::{InputError, Password, PlatformFuture, ThreadSafe, Username};

/// One lowercase password per line, from zxcvbn: see `data/update-common-passwords`. A line's first
/// digit is the length of the prefix that it shares with the previous password, and omits.
const COMMON_PASSWORDS: &str = include_str!("../data/common-passwords.txt");
/// Rows and columns of the common keyboard layouts.
const KEYBOARD_PATHS: [&str; 5] = [
    "1234567890qwertyuiopasdfghjklzxcvbnm",
    "qwertzuiopasdfghjklyxcvbnm",
    "azertyuiopqsdfghjklmwxcvbn",
    "1qaz2wsx3edc4rfv5tgb6yhn7ujm",
    "!@#$%^&*()",
];
/// Longer passwords are not searched for patterns: attackers do not try them at such lengths.
const MAX_PATTERN_LENGTH: usize = 63;
/// Repeating a shorter text does not make it a password.
const MIN_REPEATED_LENGTH: usize = 8;
/// The fewest characters that a password must have besides the username.
const MIN_LENGTH_WITHOUT_USERNAME: usize = 6;

/// The rules for a new password.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PasswordPolicy {
    /// The fewest Unicode scalar values, after normalization. Default: 8. A client applies the
    /// cluster's `min_password_length` if that is higher.
    pub minimum_length: usize,
    /// Whether to reject 3,200 commonly used passwords, repetitions, sequences and the username,
    /// in any case. Default: `true`.
    pub reject_common: bool,
    /// Whether the passwords already exist in another system. Then no rule applies, not even the
    /// cluster's minimum length. Default: `false`.
    pub is_migration: bool,
}

/// An application's own rule for new passwords, such as a list of breached ones.
pub trait PasswordCheck: ThreadSafe + 'static {
    /// Returns the reason to show to the user if `password`, in normalized form, is refused.
    fn check_password(
        &self,
        password: &str,
        username: &Username,
    ) -> PlatformFuture<Result<(), String>>;
}

impl PasswordPolicy {
    /// The default policy with `is_migration`.
    pub const UNRESTRICTED: Self = Self { is_migration: true, ..Self::DEFAULT };
    const DEFAULT: Self = Self { minimum_length: 8, reject_common: true, is_migration: false };

    /// Normalizes `text` and checks it as the password of `username`.
    pub fn parse_new_password(
        &self,
        text: &str,
        username: &Username,
    ) -> Result<Password, InputError> {
        let password = Password::parse(text)?;
        if self.is_migration {
            return Ok(password);
        }
        if let Some(character) = find_invisible_character(password.expose_text()) {
            return Err(InputError::InvisibleCharacter(character));
        }
        self.check_length(&password)?;
        if self.reject_common {
            check_predictability(password.expose_text(), username)?;
        }
        Ok(password)
    }

    /// Checks `password` against `minimum_length`.
    pub(super) fn check_length(&self, password: &Password) -> Result<(), InputError> {
        if !self.is_migration && password.expose_text().chars().count() < self.minimum_length {
            return Err(InputError::PasswordTooShort { minimum_length: self.minimum_length });
        }
        Ok(())
    }
}

impl Default for PasswordPolicy {
    fn default() -> Self {
        Self::DEFAULT
    }
}

/// Returns a character that the user cannot see, and so would not type again. Joiners, selectors
/// and tags are allowed where keyboards produce them: in emoji and in words that are not ASCII.
fn find_invisible_character(text: &str) -> Option<char> {
    let is_modifier = |character| {
        CodePointSetData::new::<JoinControl>().contains(character)
            || CodePointSetData::new::<VariationSelector>().contains(character)
            || CodePointSetData::new::<EmojiComponent>().contains(character)
    };
    text.char_indices().find_map(|(index, character)| {
        let is_invisible = is_invisible(character) || matches!(character, '\u{2028}' | '\u{2029}');
        let has_base = text[..index].chars().next_back().is_some_and(|base| !base.is_ascii());
        let is_keycap = text[index..].starts_with("\u{fe0f}\u{20e3}");
        (is_invisible && !(has_base && is_modifier(character)) && !is_keycap).then_some(character)
    })
}

fn check_predictability(password: &str, username: &Username) -> Result<(), InputError> {
    let text = Zeroizing::new(password.trim().to_lowercase());
    let characters = Zeroizing::new(text.chars().collect::<Vec<_>>());
    let local_part = username.as_str().split('@').next().unwrap_or_default();
    if is_common(&characters) {
        Err(InputError::CommonPassword)
    } else if [username.as_str(), local_part].iter().any(|name| is_based_on(&text, name)) {
        Err(InputError::PasswordIsUsername)
    } else if characters.len() <= MAX_PATTERN_LENGTH && is_pattern(&characters) {
        Err(InputError::PredictablePassword)
    } else {
        Ok(())
    }
}

fn is_common(characters: &[char]) -> bool {
    has_common_password(|password| password.chars().eq(characters.iter().copied()))
}

fn has_common_password(mut is_match: impl FnMut(&str) -> bool) -> bool {
    let mut password = String::new();
    COMMON_PASSWORDS.lines().any(|line| {
        password.truncate(usize::from(line.as_bytes()[0] - b'0'));
        password.push_str(&line[1..]);
        is_match(&password)
    })
}

fn is_based_on(text: &str, name: &str) -> bool {
    let count_other_characters = || text.split(name).flat_map(str::chars).count();
    name.len() > 2 && text.contains(name) && count_other_characters() < MIN_LENGTH_WITHOUT_USERNAME
}

/// Returns whether `characters` are at most two runs, or repeat a short, common or patterned text.
fn is_pattern(characters: &[char]) -> bool {
    let length = characters.len();
    let period = (1..=length / 2).find(|&it| characters[it..] == characters[..length - it]);
    (0..=length).any(|index| is_run(&characters[..index]) && is_run(&characters[index..]))
        || period.is_some_and(|period| {
            let unit = &characters[..period];
            period < MIN_REPEATED_LENGTH || is_common(unit) || is_pattern(unit)
        })
}

/// Returns whether `characters` are equal, or consecutive in Unicode or on a keyboard.
fn is_run(characters: &[char]) -> bool {
    let has_step = |step| characters.windows(2).all(|pair| pair[1] as i32 - pair[0] as i32 == step);
    let follows_path = |path: &&str| {
        let keys: Vec<char> = path.chars().collect();
        keys.windows(characters.len())
            .any(|window| window == characters || window.iter().rev().eq(characters))
    };
    [0, 1, -1].into_iter().any(has_step) || KEYBOARD_PATHS.iter().any(follows_path)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(text: &str) -> Option<InputError> {
        let username = Username::parse("Margaret@example.com").unwrap();
        assert!(PasswordPolicy::UNRESTRICTED.parse_new_password(text, &username).is_ok());
        PasswordPolicy::default().parse_new_password(text, &username).err()
    }

    #[test]
    fn length_is_counted_in_normalized_characters() {
        let too_short = Some(InputError::PasswordTooShort { minimum_length: 8 });
        assert_eq!(check("re\u{301}sume\u{301}s"), too_short);
        assert_eq!(check("re\u{301}sume\u{301}s!"), None);
        assert_eq!(check(&"\u{1f600}".repeat(1024)), None);
    }

    #[test]
    fn listed_passwords_are_refused_in_any_case() {
        let mut passwords = Vec::new();
        has_common_password(|password| {
            passwords.push(password.to_owned());
            false
        });
        assert!(passwords.len() == 3200 && passwords.is_sorted());
        let listed = passwords.iter().map(String::as_str).filter(|it| it.len() >= 8);
        for text in listed.chain(["Password1", "QWERTYUIOP", "password "]) {
            assert_eq!(check(text), Some(InputError::CommonPassword), "{text}");
        }
    }

    #[test]
    fn repetitions_and_sequences_are_refused() {
        let texts = "00000000 abcdefgh ZYXWVUTS 34567890 lmno5678 xxxxxxxx1 poiuytrew hjkhjkhjkh \
                     ääääääää абвгдежз passwordpassword !@#$%^&* ٠١٢٣٤٥٦٧";
        for text in texts.split(' ').chain([&*" ".repeat(8), &"\u{3000}".repeat(100)]) {
            assert_eq!(check(text), Some(InputError::PredictablePassword), "{text:?}");
        }
    }

    #[test]
    fn username_is_refused() {
        for text in ["margaret@example.com", "MARGARET2027!", "margaretmargaret"] {
            assert_eq!(check(text), Some(InputError::PasswordIsUsername), "{text}");
        }
    }

    #[test]
    fn invisible_characters_are_named() {
        for character in
            "\u{200b}\u{feff}\u{ad}\u{200e}\u{202c}\u{2060}\u{200d}\u{3164}\u{2028}".chars()
        {
            for text in [format!("{character}tulip anchor"), format!("tulip anchor{character}")] {
                assert_eq!(check(&text), Some(InputError::InvisibleCharacter(character)));
            }
        }
    }

    #[test]
    fn passphrases_emoji_and_persian_words_are_accepted() {
        for text in [
            "margaret likes tulips",
            "abc tulip 123",
            "tulip \u{2764}\u{fe0f}\u{200d}\u{1f525} 1\u{fe0f}\u{20e3}",
            "tulip \u{1f3f4}\u{e0067}\u{e0062}\u{e0073}\u{e0063}\u{e0074}\u{e007f}",
            "می\u{200c}خواهم بروم",
        ] {
            assert_eq!(check(text), None, "{text:?}");
        }
    }
}
