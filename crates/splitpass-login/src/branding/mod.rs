//! The texts, styles and images of pages and mail. `docs/guide/branding.md` is its manual.

mod catalog;
mod directory;
mod files;
mod layouts;
mod templates;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, ensure};
use axum::response::Response;
use http::request::Parts;
use itertools::Itertools as _;
use strum::VariantArray as _;

use self::catalog::Catalog;
#[cfg(feature = "fuzzing")]
pub use self::catalog::{CATALOG_SEED, parse_catalog};
use self::directory::{Directory, is_image};
use self::files::{Files, PATH_PREFIX};
use self::layouts::Layouts;
pub use self::templates::Template;
use crate::config::Config;
use crate::http::escape_html;
use crate::languages::{BUILT_IN_CATALOGS, CATALOG_NAMES, ENGLISH, get_primary_subtag};

const SCRIPT_PREFIX: &str = "texts-";
const RIGHT_TO_LEFT_LANGUAGES: [&str; 8] = ["ar", "ckb", "dv", "fa", "he", "ps", "ur", "yi"];

pub struct Branding {
    /// In the order of the key `languages`.
    pub languages: Vec<Language>,
    pub logo_url: Option<String>,
    files: Files,
    icon_url: Option<String>,
    style_url: Option<String>,
    layouts: Layouts,
}

pub struct Language {
    pub tag: String,
    /// The script that hands the catalog to the page.
    script_url: String,
    /// Those without variables.
    page_texts: BTreeMap<String, String>,
    mail_texts: BTreeMap<String, String>,
}

pub struct RenderedMail {
    pub subject: String,
    pub text: String,
    pub html: Option<String>,
}

impl Branding {
    pub fn read(config: &Config) -> anyhow::Result<Self> {
        let Some(path) = &config.branding_directory else {
            return Self::new(config, &Directory::default());
        };
        let branding = Directory::read(path).and_then(|directory| Self::new(config, &directory));
        branding.with_context(|| format!("brandingDirectory {} is invalid", path.display()))
    }

    /// Returns the index of `tag` in `languages`, or that of the default.
    pub fn find_language_index(&self, tag: &str) -> usize {
        self.languages.iter().position(|language| language.tag == tag).unwrap_or(0)
    }

    /// An unknown language gets the default's texts, because another instance may have other
    /// `languages`, and its page is blank without a catalog.
    pub fn find_file(&self, head: &Parts) -> Option<Response> {
        let name = head.uri.path().strip_prefix(PATH_PREFIX)?;
        self.files.find(name, head).or_else(|| {
            name.starts_with(SCRIPT_PREFIX).then_some(())?;
            self.files.find(&format_script_name(&self.languages[0].tag), head)
        })
    }

    /// Fills in the placeholders in a part of `index.html`.
    pub fn fill_in_document(&self, html: &str, language: &Language, service_name: &str) -> String {
        let is_right_to_left = RIGHT_TO_LEFT_LANGUAGES.contains(&get_primary_subtag(&language.tag));
        let format_link = |attributes: &str, url: &Option<String>| {
            url.iter().map(|url| format!(r#"<link {attributes} href="{url}">"#)).join("")
        };
        // The provider's style must follow the page's own, which the build adds last.
        let end_of_head = [
            format_link(r#"rel="stylesheet""#, &self.style_url),
            format_link(r#"rel="preload" as="image""#, &self.logo_url),
            format_link(r#"rel="icon""#, &self.icon_url),
            "</head>".to_owned(),
        ];
        let default_icon = if self.icon_url.is_some() { "<link" } else { r#"<link rel="icon""# };
        let noscript_text = language.page_texts.get("javascript-required");
        html.replace(r#"<link rel="icon""#, default_icon)
            .replace("</head>", &end_of_head.concat())
            .replace("LANGUAGE_TAG", &language.tag)
            .replace("TEXT_DIRECTION", if is_right_to_left { "rtl" } else { "ltr" })
            .replace("CATALOG_URL", &language.script_url)
            .replace("NOSCRIPT_TEXT", &escape_html(noscript_text.map_or("", String::as_str)))
            .replace("SERVICE_NAME", &escape_html(service_name))
    }

    /// Without `tag`, or if `languages` no longer lists it, the message is in the default language.
    pub fn render_mail(
        &self,
        template: Template,
        tag: Option<&str>,
        link: Option<&str>,
    ) -> anyhow::Result<RenderedMail> {
        let language = &self.languages[tag.map_or(0, |tag| self.find_language_index(tag))];
        self.layouts.render(language, template.into(), link)
    }

    fn new(config: &Config, directory: &Directory) -> anyhow::Result<Self> {
        let used_tags: BTreeSet<_> = config.languages.list_tags().flat_map(list_layers).collect();
        for name in directory.0.keys() {
            let tag = name.strip_prefix("locales/").and_then(|path| path.split('/').next());
            if let Some(tag) = tag {
                ensure!(used_tags.contains(tag), "{name}: the key languages does not list {tag}");
            }
        }
        let (mut files, layouts) = (Files::default(), Layouts::new(directory, config)?);
        let mut languages = Vec::new();
        for tag in config.languages.list_tags() {
            let [page, mail] = [0, 1].map(|index| merge_layers(directory, tag, index));
            let (page, mail) = (page?, mail?);
            let script =
                format!("globalThis.catalogSource={}", serde_json::json!(page.serialize()));
            let language = Language {
                tag: tag.to_owned(),
                script_url: files.add(&format_script_name(tag), script.into()),
                page_texts: page.format_messages(tag, &config.name),
                mail_texts: mail.format_messages(tag, &config.name),
            };
            Template::VARIANTS.iter().try_for_each(|it| layouts.check(&language, it.into()))?;
            languages.push(language);
        }
        let served = directory.0.iter().filter(|(name, _)| is_image(name) || *name == "style.css");
        let urls: BTreeMap<_, _> =
            served.map(|(name, bytes)| (name.as_str(), files.add(name, bytes.clone()))).collect();
        let find_url = |name: Option<&str>| urls.get(name?).cloned();
        Ok(Self {
            logo_url: find_url(directory.find_image("logo")?),
            icon_url: find_url(directory.find_image("icon")?),
            style_url: find_url(Some("style.css")),
            languages,
            files,
            layouts,
        })
    }
}

/// Returns the built-in text of a page's `key` that has no variable.
pub fn format_english(key: &str) -> String {
    let catalog = Catalog::parse(BUILT_IN_CATALOGS[0].1[0]).expect("a test parses it");
    catalog.format_messages(ENGLISH, "").remove(key).unwrap_or_default()
}

fn format_script_name(tag: &str) -> String {
    format!("{SCRIPT_PREFIX}{tag}.js")
}

/// Returns the tags whose catalogs make up that of `tag`. A later one overrides an earlier one.
fn list_layers(tag: &str) -> impl Iterator<Item = &str> {
    [ENGLISH, get_primary_subtag(tag), tag].into_iter().dedup()
}

/// `index` is that of the catalog in [`CATALOG_NAMES`].
fn merge_layers(directory: &Directory, tag: &str, index: usize) -> anyhow::Result<Catalog> {
    let english = Catalog::parse(BUILT_IN_CATALOGS[0].1[index])?;
    let mut untranslated_keys: BTreeSet<_> = english.list_keys().collect();
    let (mut catalog, mut has_translation) = (Catalog::default(), false);
    for layer_tag in list_layers(tag) {
        let name = format!("locales/{layer_tag}/{}", CATALOG_NAMES[index]);
        let built_in = BUILT_IN_CATALOGS.iter().find(|(own_tag, _)| *own_tag == layer_tag);
        for source in built_in.map(|it| it.1[index]).into_iter().chain(directory.find_text(&name)?)
        {
            let layer = Catalog::parse(source).with_context(|| name.clone())?;
            let result = layer.check_against(&english).and_then(|()| catalog.merge(&layer));
            result.with_context(|| name.clone())?;
            if get_primary_subtag(layer_tag) == get_primary_subtag(tag) {
                has_translation = true;
                for key in layer.list_keys() {
                    untranslated_keys.remove(key);
                }
            }
        }
    }
    let file = format!("locales/{tag}/{}", CATALOG_NAMES[index]);
    ensure!(has_translation, "the key languages lists {tag}, but brandingDirectory has no {file}");
    // A release that adds a text must still start.
    if !untranslated_keys.is_empty() {
        let keys = untranslated_keys.iter().join(" ");
        tracing::warn!(file, keys, "a catalog lacks keys, whose texts stay in English");
    }
    Ok(catalog)
}
