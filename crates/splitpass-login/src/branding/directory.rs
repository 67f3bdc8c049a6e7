//! Reads `brandingDirectory`, and refuses what would have no effect.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::LazyLock;

use anyhow::{Context as _, bail, ensure};
use regex::Regex;

const MAX_FILE_BYTES: u64 = 1 << 20;
const MAX_FILE_COUNT: usize = 500;
/// That of `locales/TAG/page.ftl`.
const MAX_DEPTH: usize = 3;
const EXPECTED_FILES: &str = "logo.TYPE, icon.TYPE, images/NAME.TYPE, style.css, mail.txt, \
    mail.html, locales/TAG/page.ftl or locales/TAG/mail.ftl, where TYPE is svg, png, jpg, webp or ico";

static PATH_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    let image = r"(logo|icon|images/[A-Za-z0-9_.-]+)\.(svg|png|jpg|webp|ico)";
    let text = r"style\.css|mail\.(txt|html)|locales/[^/]+/(page|mail)\.ftl";
    Regex::new(&format!("^({image}|{text})$")).expect("the pattern is valid")
});

/// The contents by relative path.
#[derive(Default)]
pub struct Directory(pub BTreeMap<String, Vec<u8>>);

impl Directory {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let mut directory = Self::default();
        directory.add_files(path, "")?;
        directory.check_style()?;
        Ok(directory)
    }

    /// Returns the text of the file `name`, without a byte-order mark.
    pub fn find_text(&self, name: &str) -> anyhow::Result<Option<&str>> {
        let Some(bytes) = self.0.get(name) else { return Ok(None) };
        let text = str::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
        let text = text.with_context(|| format!("{name} is not in UTF-8"))?;
        Ok(Some(text.strip_prefix('\u{feff}').unwrap_or(text)))
    }

    /// Returns the name of the file `stem`.TYPE.
    pub fn find_image(&self, stem: &str) -> anyhow::Result<Option<&str>> {
        let mut names = self.0.keys().filter(|name| name.split('.').next() == Some(stem));
        match (names.next(), names.next()) {
            (Some(first), Some(second)) => bail!("{first} and {second} exist. Remove one"),
            (name, _) => Ok(name.map(String::as_str)),
        }
    }

    fn add_files(&mut self, path: &Path, prefix: &str) -> anyhow::Result<()> {
        let describe = |path: &Path| format!("cannot read {}", path.display());
        for entry in std::fs::read_dir(path).with_context(|| describe(path))? {
            let entry = entry.with_context(|| describe(path))?;
            let (path, file_name) =
                (entry.path(), entry.file_name().to_string_lossy().into_owned());
            // Such as `.git`, or the `..data` of a Kubernetes volume.
            if file_name.starts_with('.') || file_name == "README.md" {
                continue;
            }
            let name = format!("{prefix}{file_name}");
            let metadata = std::fs::metadata(&path).with_context(|| describe(&path))?;
            if metadata.is_dir() && name.split('/').count() < MAX_DEPTH {
                self.add_files(&path, &format!("{name}/"))?;
                continue;
            }
            let is_expected = metadata.is_file() && PATH_PATTERN.is_match(&name);
            ensure!(is_expected, "{name} has no use. Expected {EXPECTED_FILES}");
            ensure!(metadata.len() <= MAX_FILE_BYTES, "{name} exceeds {MAX_FILE_BYTES} bytes");
            ensure!(metadata.len() > 0 || !is_image(&name), "{name} is empty");
            ensure!(self.0.len() < MAX_FILE_COUNT, "it has more than {MAX_FILE_COUNT} files");
            self.0.insert(name, std::fs::read(&path).with_context(|| describe(&path))?);
        }
        Ok(())
    }

    /// A browser would only report these in its console.
    fn check_style(&self) -> anyhow::Result<()> {
        let Some(text) = self.find_text("style.css")? else { return Ok(()) };
        let text = Regex::new(r"(?s)/\*.*?\*/")?.replace_all(text, "");
        if let Some(rule) = Regex::new("(?i)@import|@font-face")?.find(&text) {
            bail!("style.css: {} is not supported. The page loads only images", rule.as_str());
        }
        for captures in Regex::new(r#"(?i)url\(\s*["']?([^"')\s]*)"#)?.captures_iter(&text) {
            let url = &captures[1];
            let path = url.split(['#', '?']).next().unwrap_or_default().trim_start_matches("./");
            ensure!(
                is_image(path) && self.0.contains_key(path),
                "style.css: url({url:.80}) is no image of this directory, and the content security \
                 policy blocks other origins and data: URLs"
            );
        }
        Ok(())
    }
}

pub fn is_image(name: &str) -> bool {
    mime_guess::from_path(name).first_raw().is_some_and(|it| it.starts_with("image/"))
}
