//! Every page is the same document, with the data that the browser's script renders.

use std::sync::Arc;

use axum::response::{IntoResponse, Response};
use http::StatusCode;
use http::header::LOCATION;
use serde::{Deserialize, Serialize};

use super::assurance::FactorKind;

const DEFAULT_RETURN_PATH: &str = "/account";

/// The type `Page` of `apps/login/src/protocol.ts`. A handler returns it as its response, and the
/// server renders the document.
#[derive(Clone, Serialize)]
#[serde(tag = "name", rename_all = "kebab-case", rename_all_fields = "camelCase")]
pub enum Page {
    Login {
        return_path: ReturnPath,
        /// Sealed. With it, the login's response names the redirect to the application.
        #[serde(skip_serializing_if = "Option::is_none")]
        authorization_request: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        login_hint: Option<String>,
    },
    SignUp {
        return_path: ReturnPath,
    },
    ForgotPassword {
        return_path: ReturnPath,
    },
    Recover {
        return_path: ReturnPath,
    },
    RequestReset {
        return_path: ReturnPath,
    },
    Link,
    LoggedOut,
    Account {
        /// An `AccountSummary`.
        account: serde_json::Value,
        #[serde(skip_serializing_if = "Option::is_none")]
        action: Option<&'static str>,
        needs_link: bool,
        /// The server fills it in from the parameter `client`.
        #[serde(skip_serializing_if = "Option::is_none")]
        application: Option<Application>,
    },
    Sessions {
        /// A `SessionList`.
        list: serde_json::Value,
    },
    Consent {
        application: String,
        email: String,
        request_id: String,
        return_path: ReturnPath,
    },
    SecondFactor {
        prompt: FactorPrompt,
        return_path: ReturnPath,
    },
    /// The other members of a `FactorsPageData`.
    Factors(serde_json::Value),
    SaveCode {
        /// An `AccountSummary`.
        account: serde_json::Value,
        return_path: ReturnPath,
    },
    Logout {
        #[serde(skip_serializing_if = "Option::is_none")]
        return_url: Option<String>,
    },
    /// `title` and `text` are keys of `page.ftl`.
    Message {
        title: &'static str,
        text: &'static str,
        /// For a developer, in English.
        #[serde(skip_serializing_if = "Option::is_none")]
        details: Option<String>,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        can_log_out: bool,
    },
}

/// Where a user enters a client.
#[derive(Clone, Serialize)]
pub struct Application {
    pub name: String,
    pub url: String,
}

/// Where a flow continues after a login. Anything but one of the service's pages is replaced.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(from = "serde_json::Value")]
pub struct ReturnPath(String);

/// The type of the same name in `apps/login/src/protocol-factors.ts`.
#[derive(Clone, Serialize)]
pub struct FactorPrompt {
    pub username: String,
    pub kinds: Vec<FactorKind>,
}

impl Page {
    pub fn create_login(return_path: ReturnPath) -> Self {
        Self::Login { return_path, authorization_request: None, login_hint: None }
    }
}

impl IntoResponse for Page {
    fn into_response(self) -> Response {
        let mut response = Response::default();
        response.extensions_mut().insert(Arc::new(self));
        response
    }
}

impl ReturnPath {
    pub fn parse(text: &str) -> Self {
        let is_word = |text: &str, max_length, symbols: &[u8]| {
            (1..=max_length).contains(&text.len())
                && text.bytes().all(|it| it.is_ascii_alphanumeric() || symbols.contains(&it))
        };
        let suffix = text.strip_prefix("/login/").or_else(|| text.strip_prefix("/account/"));
        let is_valid = suffix.is_some_and(|suffix| match suffix.split_once("?client=") {
            Some((name, client)) => is_word(name, 64, b"_-") && is_word(client, 1024, b"_.*%+-"),
            None => is_word(suffix, 64, b"_-"),
        });
        Self(if is_valid { text } else { DEFAULT_RETURN_PATH }.to_owned())
    }

    /// Reads the parameter `return`.
    pub fn from_query(query: Option<&str>) -> Self {
        Self::parse(&find_parameter(query, "return").unwrap_or_default())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the path of the page `name` that continues here.
    pub fn format_page_path(&self, name: &str) -> String {
        match self.as_str() {
            DEFAULT_RETURN_PATH => format!("/{name}"),
            path => format!("/{name}?return={}", encode_parameter(path)),
        }
    }
}

impl From<serde_json::Value> for ReturnPath {
    fn from(value: serde_json::Value) -> Self {
        Self::parse(value.as_str().unwrap_or_default())
    }
}

/// Returns a response with the status 303.
pub fn redirect_to(location: &str) -> Response {
    (StatusCode::SEE_OTHER, [(LOCATION, location)]).into_response()
}

/// Returns the first value of `name` in a URL's query.
pub fn find_parameter(query: Option<&str>, name: &str) -> Option<String> {
    let mut pairs = form_urlencoded::parse(query?.as_bytes());
    pairs.find(|(key, _)| key == name).map(|(_, value)| value.into_owned())
}

pub fn encode_parameter(value: &str) -> String {
    form_urlencoded::byte_serialize(value.as_bytes()).collect()
}
