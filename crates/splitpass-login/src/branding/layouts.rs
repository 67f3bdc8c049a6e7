//! The MiniJinja templates around a message's texts.

use anyhow::{Context as _, ensure};
use minijinja::{Environment, UndefinedBehavior, context};

use super::directory::Directory;
use super::{Language, RenderedMail};
use crate::config::Config;

const TEXT_NAME: &str = "mail.txt";
/// Its suffix makes MiniJinja escape each value.
const HTML_NAME: &str = "mail.html";
const DEFAULT_TEXT: &str =
    "{{ text }}\n\n{% if link %}{{ link }}\n\n{{ footer }}{% else %}{{ origin }}{% endif %}";

pub struct Layouts(Environment<'static>);

impl Layouts {
    pub fn new(directory: &Directory, config: &Config) -> anyhow::Result<Self> {
        let mut environment = Environment::new();
        environment.set_undefined_behavior(UndefinedBehavior::Strict);
        environment.add_global("service", config.name.clone());
        environment.add_global("origin", config.origin.clone());
        for (name, default) in [(TEXT_NAME, Some(DEFAULT_TEXT)), (HTML_NAME, None)] {
            if let Some(source) = directory.find_text(name)?.or(default) {
                environment.add_template_owned(name, source.to_owned())?;
            }
        }
        Ok(Self(environment))
    }

    /// `kind` is the prefix of the message's keys.
    pub fn render(
        &self,
        language: &Language,
        kind: &str,
        link: Option<&str>,
    ) -> anyhow::Result<RenderedMail> {
        let find_text = |key: &str| {
            let text = language.mail_texts.get(key).cloned();
            text.with_context(|| format!("locales/{}/mail.ftl: cannot format {key}", language.tag))
        };
        // A header has one line.
        let subject = find_text(&format!("{kind}-subject"))?.replace('\n', " ");
        let values = context! {
            kind => kind.to_owned(),
            language => language.tag.clone(),
            subject => subject.clone(),
            text => find_text(&format!("{kind}-text"))?,
            link => link.unwrap_or_default().to_owned(),
            footer => if link.is_some() { find_text("link-footer")? } else { String::new() },
        };
        let text = self.0.get_template(TEXT_NAME)?.render(values.clone())?;
        let html = self.0.get_template(HTML_NAME).ok().map(|it| it.render(values)).transpose()?;
        Ok(RenderedMail { subject, text, html })
    }

    /// Fails if a layout cannot render the message `kind`, or omits its link.
    pub fn check(&self, language: &Language, kind: &str) -> anyhow::Result<()> {
        const LINK: &str = "LinkOfTheMessage";
        self.render(language, kind, None)?;
        let RenderedMail { text, html, .. } = self.render(language, kind, Some(LINK))?;
        for (name, body) in [(TEXT_NAME, Some(text)), (HTML_NAME, html)] {
            let has_link = body.is_none_or(|body| body.contains(LINK));
            ensure!(has_link, "{name} omits {{{{ link }}}} from the message {kind}");
        }
        Ok(())
    }
}
