//! The built-in languages, and the choice of a request's language.

use anyhow::ensure;
use http::HeaderMap;
use http::header::ACCEPT_LANGUAGE;
use itertools::Itertools as _;
use serde::{Deserialize, Serialize};

const MAX_TAG_LENGTH: usize = 35;
/// Further entries of a request's list are ignored.
const MAX_PREFERENCE_COUNT: usize = 32;
pub const ENGLISH: &str = "en";
pub const CATALOG_NAMES: [&str; 2] = ["page.ftl", "mail.ftl"];
/// In the order of [`CATALOG_NAMES`]. English comes first.
pub const BUILT_IN_CATALOGS: [(&str, [&str; 2]); 2] = [
    (ENGLISH, [include_str!("../locales/en/page.ftl"), include_str!("../locales/en/mail.ftl")]),
    ("de", [include_str!("../locales/de/page.ftl"), include_str!("../locales/de/mail.ftl")]),
];

/// The key `languages` of `login.json`: BCP 47 tags, of which the first is the default.
#[derive(Clone, Deserialize, PartialEq, Serialize)]
#[serde(try_from = "Vec<String>")]
pub struct Languages(Vec<String>);

impl Languages {
    pub fn list_tags(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(String::as_str)
    }

    pub fn get_default(&self) -> &str {
        &self.0[0]
    }

    /// Returns the language for the first of `tags` that has one: the same tag, or its longest
    /// prefix (RFC 4647, section 3.4), or another region of its language.
    pub fn find<'a>(&self, tags: impl IntoIterator<Item = &'a str>) -> Option<&str> {
        tags.into_iter().take(MAX_PREFERENCE_COUNT).find_map(|tag| {
            (tag.len() <= MAX_TAG_LENGTH).then_some(())?;
            let mut prefixes =
                std::iter::successors(Some(tag), |tag| Some(tag.rsplit_once('-')?.0));
            let is_related =
                |own: &&str| get_primary_subtag(own).eq_ignore_ascii_case(get_primary_subtag(tag));
            prefixes
                .find_map(|prefix| self.list_tags().find(|own| own.eq_ignore_ascii_case(prefix)))
                .or_else(|| self.list_tags().find(is_related))
        })
    }

    /// Applies `Accept-Language`.
    pub fn find_accepted(&self, headers: &HeaderMap) -> Option<&str> {
        let entries = headers.get(ACCEPT_LANGUAGE)?.to_str().ok()?.split(',');
        let weighted = entries.take(MAX_PREFERENCE_COUNT).filter_map(|entry| {
            let (tag, parameter) = entry.split_once(';').unwrap_or((entry, "q=1"));
            let weight: f32 =
                parameter.trim().strip_prefix(['q', 'Q'])?.strip_prefix('=')?.parse().ok()?;
            (weight > 0.0).then_some((tag.trim(), weight))
        });
        self.find(weighted.sorted_by(|a, b| b.1.total_cmp(&a.1)).map(|(tag, _)| tag))
    }
}

pub fn get_primary_subtag(tag: &str) -> &str {
    tag.split_once('-').map_or(tag, |(primary, _)| primary)
}

impl Default for Languages {
    fn default() -> Self {
        Self(BUILT_IN_CATALOGS.iter().map(|(tag, _)| (*tag).to_owned()).collect())
    }
}

impl TryFrom<Vec<String>> for Languages {
    type Error = anyhow::Error;

    fn try_from(tags: Vec<String>) -> anyhow::Result<Self> {
        ensure!(!tags.is_empty() && tags.iter().all_unique(), "expected one or more distinct tags");
        // The page's `Intl` objects refuse a malformed tag.
        let pattern = regex::Regex::new("^[a-z]{2,3}(-[A-Z][a-z]{3})?(-[A-Z]{2}|-[0-9]{3})?$")?;
        for tag in &tags {
            ensure!(pattern.is_match(tag), "{tag} is not a tag such as de, pt-BR or zh-Hant");
        }
        Ok(Self(tags))
    }
}
