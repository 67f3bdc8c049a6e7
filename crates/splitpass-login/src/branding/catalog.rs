//! Catalogs of texts in the syntax of Project Fluent: their validation, merging and formatting.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, anyhow, bail, ensure};
use fluent_bundle::{FluentArgs, FluentBundle, FluentResource};
use fluent_syntax::ast::{Entry, Expression, InlineExpression, Pattern, PatternElement, Resource};
use itertools::Itertools as _;

/// Every message can use it.
const SERVICE_VARIABLE: &str = "service";
/// A message that has it in English must keep it, or its page would lack a step.
const LINK_VARIABLE: &str = "link";
/// The parser recurses for each level.
const MAX_BRACE_DEPTH: usize = 32;

/// By identifier. That of a term starts with a hyphen.
#[derive(Clone, Default)]
pub struct Catalog(BTreeMap<String, Definition>);

#[derive(Clone)]
struct Definition {
    entry: Entry<String>,
    references: References,
}

#[derive(Clone, Default)]
struct References {
    variables: BTreeSet<String>,
    terms: BTreeSet<String>,
}

impl Catalog {
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        check_depth(&text)?;
        let resource =
            fluent_syntax::parser::parse_runtime(text.clone()).map_err(|(_, errors)| {
                // An unclosed brace is noticed in a later line than that of its entry.
                let offset = errors[0].slice.as_ref().map_or(errors[0].pos.start, |it| it.start);
                let line = text.bytes().take(offset).filter(|byte| *byte == b'\n').count() + 1;
                anyhow!("line {line}: Fluent syntax error: {}", errors[0])
            })?;
        let mut definitions = BTreeMap::new();
        for entry in resource.body {
            let (id, value, attributes) = match &entry {
                Entry::Message(it) => (it.id.name.clone(), it.value.as_ref(), &it.attributes),
                Entry::Term(it) => (format!("-{}", it.id.name), Some(&it.value), &it.attributes),
                _ => continue,
            };
            let value = value.filter(|_| attributes.is_empty());
            let value = value.with_context(|| format!("{id}: attributes are not supported"))?;
            let mut references = References::default();
            references.add_pattern(value).with_context(|| id.clone())?;
            let is_nested_term = id.starts_with('-') && !references.terms.is_empty();
            ensure!(!is_nested_term, "{id}: a term cannot use another term");
            let is_new = definitions.insert(id.clone(), Definition { entry, references }).is_none();
            ensure!(is_new, "{id} is defined twice");
        }
        Ok(Self(definitions))
    }

    /// Fails if a message is not in `english`, or has other variables than there.
    pub fn check_against(&self, english: &Self) -> anyhow::Result<()> {
        for (id, definition) in self.0.iter().filter(|(id, _)| !id.starts_with('-')) {
            let Some(original) = english.0.get(id) else {
                let nearest = english.0.keys().min_by_key(|key| strsim::levenshtein(key, id));
                bail!("{id} is not a known key. The most similar is {}", nearest.iter().format(""));
            };
            let (used, offered) =
                (&definition.references.variables, &original.references.variables);
            if let Some(name) = used.difference(offered).find(|name| *name != SERVICE_VARIABLE) {
                let names = offered.iter().map(String::as_str).chain([SERVICE_VARIABLE]).unique();
                bail!("{id} has no variable ${name}, only ${}", names.format(", $"));
            }
            let lacks_link = offered.contains(LINK_VARIABLE) && !used.contains(LINK_VARIABLE);
            ensure!(!lacks_link, "{id} must contain {{ ${LINK_VARIABLE} }}");
        }
        Ok(())
    }

    /// Adds the definitions of `layer`, which replace those with their identifiers.
    pub fn merge(&mut self, layer: &Self) -> anyhow::Result<()> {
        self.0.extend(layer.0.clone());
        for (id, definition) in &layer.0 {
            let mut terms = definition.references.terms.iter();
            if let Some(term) = terms.find(|term| !self.0.contains_key(*term)) {
                bail!("{id} uses the term {term}, which is not defined");
            }
        }
        Ok(())
    }

    pub fn list_keys(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str).filter(|id| !id.starts_with('-'))
    }

    /// Returns the catalog's source, without comments.
    pub fn serialize(&self) -> String {
        let body = self.0.values().map(|definition| definition.entry.clone()).collect();
        fluent_syntax::serializer::serialize(&Resource { body })
    }

    /// Returns the text of each message that has no variable but `$service`.
    pub fn format_messages(&self, language: &str, service_name: &str) -> BTreeMap<String, String> {
        let mut bundle = FluentBundle::new(vec![language.parse().unwrap_or_default()]);
        bundle.set_use_isolating(false);
        let resource = FluentResource::try_new(self.serialize());
        bundle.add_resource_overriding(resource.unwrap_or_else(|(resource, _)| resource));
        let arguments = FluentArgs::from_iter([(SERVICE_VARIABLE, service_name)]);
        let format_message = |id: &str| {
            let (pattern, mut errors) = (bundle.get_message(id)?.value()?, Vec::new());
            let text = bundle.format_pattern(pattern, Some(&arguments), &mut errors);
            errors.is_empty().then(|| (id.to_owned(), text.into_owned()))
        };
        self.list_keys().filter_map(format_message).collect()
    }
}

impl References {
    fn add_pattern(&mut self, pattern: &Pattern<String>) -> anyhow::Result<()> {
        pattern.elements.iter().try_for_each(|element| match element {
            PatternElement::TextElement { .. } => Ok(()),
            PatternElement::Placeable { expression } => self.add_expression(expression),
        })
    }

    fn add_expression(&mut self, expression: &Expression<String>) -> anyhow::Result<()> {
        let (inline, variants) = match expression {
            Expression::Inline(inline) => (inline, &[][..]),
            Expression::Select { selector, variants } => (selector, &variants[..]),
        };
        match inline {
            InlineExpression::StringLiteral { .. } | InlineExpression::NumberLiteral { .. } => {}
            InlineExpression::VariableReference { id } => {
                self.variables.insert(id.name.clone());
            }
            InlineExpression::TermReference { id, .. } => {
                self.terms.insert(format!("-{}", id.name));
            }
            InlineExpression::Placeable { expression } => self.add_expression(expression)?,
            InlineExpression::MessageReference { id, .. } => {
                bail!("{{ {0} }} is neither a variable, as ${0}, nor a term, as -{0}", id.name)
            }
            InlineExpression::FunctionReference { id, .. } => {
                bail!("functions such as {} are not supported", id.name)
            }
        }
        variants.iter().try_for_each(|variant| self.add_pattern(&variant.value))
    }
}

/// A well-formed input of [`parse_catalog`].
#[cfg(feature = "fuzzing")]
pub const CATALOG_SEED: &str =
    "# A\n-a = { $service }\nb = { -a } { \"{\" }\nc = { $n ->\n  [one] 1\n *[other] { $n }\n }\n";

/// Panics if it finds a bug.
#[cfg(feature = "fuzzing")]
pub fn parse_catalog(bytes: &[u8]) {
    if let Ok(catalog) = Catalog::parse(&String::from_utf8_lossy(bytes)) {
        catalog.format_messages("en", "Example");
    }
}

fn check_depth(text: &str) -> anyhow::Result<()> {
    let mut depth = 0_usize;
    for byte in text.bytes() {
        depth = (depth + usize::from(byte == b'{')).saturating_sub(usize::from(byte == b'}'));
        ensure!(depth <= MAX_BRACE_DEPTH, "more than {MAX_BRACE_DEPTH} braces are open at once");
    }
    Ok(())
}
