//! E-mail addresses.

use std::sync::LazyLock;

use regex::Regex;
use unicode_normalization::UnicodeNormalization as _;

const MAX_ADDRESS_LENGTH: usize = 254;
const MAX_LOCAL_PART_BYTES: usize = 64;

/// Direction marks, zero-width spaces and the like, which copied text often has.
static INVISIBLE_PATTERN: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"[\p{Cf}&&\p{Default_Ignorable_Code_Point}]"));
static ADDRESS_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r#"^[^\s\p{C}\x{fffd}@"(),:;<>\[\\\]]+@[\p{L}\p{M}\p{N}.-]+$"#)
});
static DOMAIN_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r"^([a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?\.)+[a-z][a-z0-9-]{0,61}[a-z0-9]$")
});

/// Returns the one spelling that is stored and that mail goes to, or `None` for no address.
pub fn normalize_address(text: &str) -> Option<String> {
    let text: String =
        INVISIBLE_PATTERN.replace_all(text, "").trim().to_lowercase().nfc().collect();
    let (local_part, domain) = text.split_once('@').filter(|_| ADDRESS_PATTERN.is_match(&text))?;
    let address = format!("{local_part}@{}", url::Host::parse(domain).ok()?);
    (address.encode_utf16().count() <= MAX_ADDRESS_LENGTH).then_some(address)
}

/// Returns the key of the text that says why no mail can reach a normalized address, if so. A login
/// needs no mail, so an imported user with such an address keeps the account.
pub fn find_address_problem(address: &str) -> Option<&'static str> {
    let (local_part, domain) = address.split_once('@')?;
    if address.contains("..") {
        Some("error-address-double-dot")
    } else if [local_part, domain].iter().any(|part| part.starts_with('.') || part.ends_with('.')) {
        Some("error-address-outer-dot")
    } else if local_part.len() > MAX_LOCAL_PART_BYTES {
        Some("error-address-length")
    } else if !DOMAIN_PATTERN.is_match(domain) {
        Some("error-address-domain")
    } else {
        None
    }
}

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The expected values are those of release 0.4.1, whose usernames derive from them.
    #[test]
    fn spellings_of_one_address_are_equal() {
        for (text, expected) in [
            (" ZOE\u{308}@Bücher.example ", "zoë@xn--bcher-kva.example"),
            ("\u{202a}a\u{200b}@b.example\u{202c}\u{a0}", "a@b.example"),
            ("ΟΔΟΣ@faß.example", "οδος@xn--fa-hia.example"),
            ("İ+o'neil@ＥＸＡＭＰＬＥ.com.", "i\u{307}+o'neil@example.com."),
            ("a@0x7f.1", "a@127.0.0.1"),
        ] {
            assert_eq!(normalize_address(text).as_deref(), Some(expected), "{text}");
        }
    }

    #[test]
    fn text_that_could_change_a_header_is_no_address() {
        let long_address = format!("{}@b.example", "a".repeat(245));
        for text in
            ["a@b.c\r\nBcc: d@e.f", "a@b.c, d@e.f", "a\0@b.c", "<a>@b.c", "a", &long_address]
        {
            assert_eq!(normalize_address(text), None, "{text}");
        }
    }
}
