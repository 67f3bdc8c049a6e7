//! The page's document, `cluster.json`, and the security headers that depend on it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context as _;
use arc_swap::ArcSwap;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http::header::{self, HeaderName};
use http::request::Parts;
use http::{HeaderMap, HeaderValue};
use itertools::Itertools as _;
use serde_json::{Value, json};
use splitpass_protocol::THRESHOLD;
use url::{Host, Url};

use crate::accounts::ClusterFile;
use crate::branding::Language;
use crate::config::{Config, read_text_file};
use crate::http::{IMMUTABLE, accepts_encoding, compress_with_gzip, escape_html};
use crate::pages::Page;
use crate::service::Service;

/// By default, nginx refuses a response whose headers together exceed 4 KiB.
const MAX_SOURCE_BYTES: usize = 1500;

/// `index.html`, with the data that its script renders.
pub struct Documents {
    template: String,
    view: ArcSwap<ClusterView>,
}

/// What is computed once for each version of `cluster.json`.
struct ClusterView {
    file: Arc<ClusterFile>,
    json: Bytes,
    /// With 1,000 nodes, the file has 280 KB and this has under 20.
    gzipped_json: Bytes,
    query: String,
    policy: HeaderValue,
    /// For each language, the document before and after the page's data.
    halves: Vec<[String; 2]>,
}

impl Documents {
    pub fn read(directory: &Path, service: &Service) -> anyhow::Result<Self> {
        let path = directory.join("index.html");
        let template = read_text_file(&path)?;
        anyhow::ensure!(template.contains("PAGE_DATA"), "{} is not the login page", path.display());
        let view = ClusterView::new(&template, service, service.accounts.cluster.get_document());
        Ok(Self { template, view: ArcSwap::from_pointee(view) })
    }

    pub fn render_page(&self, service: &Service, page: &Page, language: &str) -> String {
        let mut data = json!({ "serviceName": service.config.name, "page": page });
        if let Some(range_service) = &service.config.breached_passwords {
            data["breachedPasswords"] = json!(range_service);
        }
        if let Some(url) = &service.branding.logo_url {
            data["logoUrl"] = json!(url);
        }
        let view = self.get_view(service);
        let [start, end] = &view.halves[service.branding.find_language_index(language)];
        [start.as_str(), &escape_html(&data.to_string()), end].concat()
    }

    /// The URL in the page names the contents, so a browser fetches each version once.
    pub fn serve_cluster(&self, service: &Service, head: &Parts) -> Response {
        let (view, query) = (self.get_view(service), head.uri.query());
        let caching = (query == Some(&view.query)).then_some([(header::CACHE_CONTROL, IMMUTABLE)]);
        let headers =
            [(header::CONTENT_TYPE, "application/json"), (header::VARY, "accept-encoding")];
        let (encoding, body) = match accepts_encoding(&head.headers, "gzip") {
            true => (Some([(header::CONTENT_ENCODING, "gzip")]), &view.gzipped_json),
            false => (None, &view.json),
        };
        (headers, caching, encoding, body.clone()).into_response()
    }

    /// For a response that a browser may render or run. A worker has the policy of its script.
    pub fn add_security_headers(&self, service: &Service, headers: &mut HeaderMap) {
        let get_policy = || self.get_view(service).policy.clone();
        headers.entry(header::CONTENT_SECURITY_POLICY).or_insert_with(get_policy);
        for (name, value) in [
            ("cross-origin-embedder-policy", "require-corp"),
            ("cross-origin-opener-policy", "same-origin"),
            ("cross-origin-resource-policy", "same-origin"),
            ("origin-agent-cluster", "?1"),
            // With `no-referrer`, a browser may send `Origin: null` to the page's own origin.
            ("referrer-policy", "same-origin"),
            ("strict-transport-security", "max-age=31536000"),
            ("x-frame-options", "DENY"),
        ] {
            headers.insert(HeaderName::from_static(name), HeaderValue::from_static(value));
        }
    }

    fn get_view(&self, service: &Service) -> Arc<ClusterView> {
        let (view, file) = (self.view.load_full(), service.accounts.cluster.get_document());
        if Arc::ptr_eq(&view.file, &file) {
            return view;
        }
        let view = Arc::new(ClusterView::new(&self.template, service, file));
        self.view.store(Arc::clone(&view));
        view
    }
}

impl ClusterView {
    fn new(template: &str, service: &Service, file: Arc<ClusterFile>) -> Self {
        let Service { config, branding, .. } = service;
        let document = serde_json::from_str(&file.json).expect("the cluster's JSON is valid");
        let range_source = (config.breached_passwords.iter())
            .map(|it| format!(" {}", it.range_url.origin().ascii_serialization()))
            .join("");
        let sources = list_operator_sources(&document).join(" ");
        // Each page has a second policy with the exact sources, and a browser enforces both.
        let header_sources = if sources.len() > MAX_SOURCE_BYTES { "https:" } else { &sources };
        let policy = format!(
            "default-src 'none';script-src 'self' 'wasm-unsafe-eval';style-src 'self';\
             img-src 'self';connect-src 'self' {header_sources}{range_source};base-uri 'none';\
             frame-ancestors 'none';form-action 'none'"
        );
        let query = format!("digest={}", crate::secrets::hash_secret(&file.json));
        let fill_in = |half: &str| {
            let half = half.replace("CLUSTER_URL", &format!("/cluster.json?{query}"));
            half.replace("OPERATOR_SOURCES", &format!("{sources}{range_source}"))
        };
        let json = document.to_string();
        let (start, end) = template.split_once("PAGE_DATA").expect("`Documents::read` checks it");
        let translate = |language: &Language| {
            [start, end]
                .map(|half| branding.fill_in_document(&fill_in(half), language, &config.name))
        };
        Self {
            halves: branding.languages.iter().map(translate).collect(),
            policy: policy.try_into().expect("each source is ASCII"),
            gzipped_json: compress_with_gzip(json.as_bytes()),
            json: json.into(),
            query,
            file,
        }
    }
}

/// Returns `pageDirectory`, or else the first default that exists.
pub fn find_page_directory(config: &Config) -> anyhow::Result<PathBuf> {
    if let Some(directory) = &config.page_directory {
        return Ok(directory.clone());
    }
    let program = std::env::current_exe()?;
    // The program of a checkout is `target/PROFILE/splitpass-login`.
    let defaults = [
        program.with_file_name("../share/splitpass-login"),
        program.with_file_name("../../apps/login/dist/browser"),
        PathBuf::from("apps/login/dist/browser"),
    ];
    let directory = defaults.iter().find(|directory| directory.join("index.html").exists());
    directory.cloned().with_context(|| {
        let paths = defaults.iter().map(|it| it.display()).format(", ");
        format!(
            "the page is in none of {paths}. Run apps/login/scripts/build, or set pageDirectory"
        )
    })
}

/// Returns the sources of a content security policy for all nodes that `document` has ever listed.
///
/// A policy cannot name an IPv6 address. It allows all of HTTPS if no quorum can do without those.
fn list_operator_sources(document: &Value) -> Vec<String> {
    let operators = document["genesis"]["operators"].as_array().into_iter().flatten();
    let (mut sources, mut unnamed_count) = (Vec::new(), 0);
    for (index, operator) in operators.enumerate() {
        let mut urls = Vec::new();
        collect_node_urls(operator, &mut urls);
        collect_node_urls(&document["operator_updates"][index], &mut urls);
        let (unnamed, named): (Vec<_>, Vec<_>) =
            urls.into_iter().partition(|url| matches!(url.host(), Some(Host::Ipv6(_))));
        unnamed_count += usize::from(!unnamed.is_empty());
        sources.extend(named.iter().map(|url| url.origin().ascii_serialization()));
    }
    match unnamed_count >= THRESHOLD {
        true => vec!["https:".to_owned()],
        false => sources.into_iter().unique().collect(),
    }
}

fn collect_node_urls(value: &Value, urls: &mut Vec<Url>) {
    let is_plain =
        |text: &&str| text.bytes().all(|it| it.is_ascii_alphanumeric() || b".:[]-".contains(&it));
    let address = value["client_address"].as_str().filter(is_plain);
    urls.extend(address.and_then(|address| Url::parse(&format!("https://{address}")).ok()));
    match value {
        Value::Array(values) => values.iter().for_each(|it| collect_node_urls(it, urls)),
        Value::Object(members) => members.values().for_each(|it| collect_node_urls(it, urls)),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_sources(operators: [&[&str]; 4]) -> Vec<String> {
        let nodes =
            operators.map(|it| it.iter().map(|it| json!({ "client_address": it })).collect_vec());
        list_operator_sources(&json!({
            "genesis": { "operators": nodes.each_ref().map(|nodes| &nodes[..1]) },
            "operator_updates": nodes.each_ref().map(|nodes| &nodes[1..]),
        }))
    }

    #[test]
    fn names_every_valid_address_and_allows_https_only_if_three_operators_need_it() {
        let (named, unnamed) = (&["a.example:8443", "b.example:443"][..], &["[::1]:8443"][..]);
        assert_eq!(
            list_sources([named, &["b;c.example:443", "*:443", "[:443"], unnamed, unnamed]),
            ["https://a.example:8443", "https://b.example"]
        );
        assert_eq!(list_sources([named, unnamed, unnamed, unnamed]), ["https:"]);
    }
}
