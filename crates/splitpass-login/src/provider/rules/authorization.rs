//! Authorization requests and their responses (OpenID Connect Core, section 3.1.2).

use borsh::{BorshDeserialize, BorshSerialize};
use url::Url;

use super::apis::AccessList;
use super::clients::{Client, Clients, GrantType, ResponseMode, select_redirect_uri};
use super::error::OAuthCode::*;
use super::error::{OAuthError, Result};
use super::levels::RequestedLevels;
use super::parameters::Parameters;
use super::scopes::Scopes;
use super::tokens::{AuthorizationCode, Grant, is_code_verifier};
use crate::accounts::normalize_address;
use crate::assurance::{FactorKind, Level};

/// Long enough to receive and open a link.
pub const REQUEST_LIFETIME_MS: i64 = 3_600_000;
const CODE_LIFETIME_MS: i64 = 60_000;

/// A valid request, which is sealed while its user logs in.
#[derive(BorshDeserialize, BorshSerialize, Clone)]
pub struct AuthorizationRequest {
    pub target: ResponseTarget,
    pub scopes: Scopes,
    apis: AccessList,
    /// Whether a session alone does not suffice.
    needs_interaction: bool,
    nonce: Option<String>,
    code_challenge: Option<String>,
    key_thumbprint: Option<String>,
    /// From `prompt` and `max_age`.
    min_login_time: Option<i64>,
    levels: RequestedLevels,
    /// From `id_token_hint`.
    pub required_subject: Option<String>,
    /// The address that the login page suggests.
    pub login_hint: Option<String>,
    /// `prompt=none`.
    pub is_silent: bool,
    expiry_time: i64,
}

/// A client and one of its redirect URIs. Errors of a request without one are shown to the user.
#[derive(BorshDeserialize, BorshSerialize, Clone)]
pub struct ResponseTarget {
    pub client_id: String,
    redirect_uri: String,
    mode: ResponseMode,
    state: Option<String>,
}

/// How the browser reaches the application.
#[derive(Debug)]
pub enum AuthorizationResponse {
    Redirect(String),
    Form { action: String, fields: Vec<(&'static str, String)> },
}

/// What a request needs to know of the browser's session.
#[derive(Clone, Copy)]
pub struct Login<'a> {
    pub session_id: &'a str,
    pub subject: &'a str,
    pub time: i64,
    pub factor: Option<FactorKind>,
}

impl ResponseTarget {
    pub fn parse<'a>(parameters: &Parameters, clients: &'a Clients) -> Result<(Self, &'a Client)> {
        let client = clients.find(parameters.require("client_id")?);
        let client = client.ok_or_else(|| InvalidClient.describe("client_id is unknown"))?;
        let redirect_uri = select_redirect_uri(parameters, client)?;
        let is_listed = client.is_listed(&client.redirect_uris, redirect_uri);
        InvalidRedirectUri.require(is_listed, "the client does not list this redirect_uri")?;
        // `AuthorizationRequest::parse` reports what is wrong with these two.
        let find_value = |name| parameters.find(name).ok().flatten();
        let mode = find_value("response_mode").and_then(|text| text.parse().ok());
        let target = Self {
            client_id: client.id.clone(),
            redirect_uri: redirect_uri.to_owned(),
            mode: mode.unwrap_or(ResponseMode::Query),
            state: find_value("state").map(str::to_owned),
        };
        Ok((target, client))
    }

    /// `result` holds a sealed code. Each response names `issuer` (RFC 9207).
    pub fn build_response(&self, issuer: &str, result: Result<String>) -> AuthorizationResponse {
        let mut fields = match result {
            Ok(code) => vec![("code", code)],
            Err(OAuthError { code, description }) => {
                vec![
                    ("error", <&str>::from(code).into()),
                    ("error_description", description.into()),
                ]
            }
        };
        fields.extend(self.state.clone().map(|state| ("state", state)));
        fields.push(("iss", issuer.to_owned()));
        let mut url = Url::parse(&self.redirect_uri).expect("a listed URI is absolute");
        match self.mode {
            ResponseMode::Query => drop(url.query_pairs_mut().extend_pairs(&fields)),
            ResponseMode::Fragment => {
                let mut fragment = form_urlencoded::Serializer::new(String::new());
                url.set_fragment(Some(&fragment.extend_pairs(&fields).finish()));
            }
            ResponseMode::FormPost => {
                return AuthorizationResponse::Form { action: url.into(), fields };
            }
        }
        AuthorizationResponse::Redirect(url.into())
    }
}

impl AuthorizationRequest {
    /// The caller verifies `id_token_hint`, and sets [`Self::required_subject`].
    pub fn parse(
        parameters: &Parameters,
        target: ResponseTarget,
        client: &Client,
        now: i64,
    ) -> Result<Self> {
        check_response_parameters(parameters, client)?;
        let prompts = parse_prompts(parameters)?;
        let (scopes, apis) = client.authorize_scopes(parameters, prompts.contains(&"consent"))?;
        let is_claimable = client.is_native() && !target.redirect_uri.starts_with("https:");
        let is_offline =
            scopes.contains(Scopes::OFFLINE_ACCESS) && client.get_offline_lifetime_ms().is_some();

        let nonce = parameters.find("nonce")?;
        let code_challenge = parse_code_challenge(parameters)?;
        // RFC 9700, section 2.1.1.
        let has_nonce = nonce.is_some() && scopes.contains(Scopes::OPENID);
        InvalidRequest.require(
            code_challenge.is_some() || (has_nonce && !client.is_public()),
            "code_challenge is missing, and only a confidential client may use a nonce instead",
        )?;

        let max_age = parameters.find("max_age")?.map(str::parse::<u64>).transpose();
        let max_age = max_age.map_err(|_| InvalidRequest.describe("max_age must be an integer"))?;
        let needs_login = prompts.contains(&"login") || prompts.contains(&"select_account");
        let max_age =
            if needs_login { Some(0) } else { max_age.or(client.default_max_age.map(u64::from)) };
        Ok(Self {
            target,
            scopes,
            apis,
            needs_interaction: is_claimable && is_offline,
            nonce: nonce.map(str::to_owned),
            code_challenge: code_challenge.map(str::to_owned),
            key_thumbprint: parameters.find("dpop_jkt")?.map(str::to_owned),
            min_login_time: max_age.map(|age| now - age.min(u32::MAX.into()) as i64 * 1000),
            levels: RequestedLevels::parse(parameters, client)?,
            required_subject: None,
            login_hint: parameters.find("login_hint")?.and_then(normalize_address),
            is_silent: prompts.contains(&"none"),
            expiry_time: now + REQUEST_LIFETIME_MS,
        })
    }

    /// Returns whether a sealed request may continue. A reload may have changed its client.
    pub fn is_current(&self, clients: &Clients, now: i64) -> bool {
        let ResponseTarget { client_id, redirect_uri, .. } = &self.target;
        let client = clients.find(client_id);
        now < self.expiry_time
            && client.is_some_and(|client| client.is_listed(&client.redirect_uris, redirect_uri))
    }

    /// Returns whether every session satisfies the request.
    pub fn accepts_any_login(&self) -> bool {
        self.min_login_time.is_none() && self.required_subject.is_none() && !self.needs_interaction
    }

    pub fn accepts_login(&self, login: Login) -> bool {
        self.min_login_time.is_none_or(|min_time| login.time >= min_time)
            && self.required_subject.as_ref().is_none_or(|subject| subject == login.subject)
    }

    /// Returns the level to which `login` must step up. A reload may have raised its client's minimum.
    pub fn find_missing_level(&self, login: Login, clients: &Clients) -> Option<Level> {
        let level = self.levels.get_minimum(clients.find(&self.target.client_id)?);
        (Level::from_factor(login.factor) < level).then_some(level)
    }

    /// Returns whether the user must confirm the request. A login during the request has done so.
    pub fn needs_consent(&self, login: Login) -> bool {
        self.needs_interaction && !self.precedes(login)
    }

    fn precedes(&self, login: Login) -> bool {
        login.time > self.expiry_time - REQUEST_LIFETIME_MS
    }

    /// Returns whether the user has answered the request by logging in as another than the hint's.
    pub fn is_declined_by(&self, login: Login) -> bool {
        self.precedes(login)
            && self.required_subject.as_ref().is_some_and(|subject| subject != login.subject)
    }

    /// `login` must be accepted and confirmed, and `entropy` secret and new.
    pub fn create_code(&self, login: Login, entropy: [u8; 16], now: i64) -> AuthorizationCode {
        AuthorizationCode {
            grant: Grant {
                secret: Grant::format_secret(now, entropy),
                client_id: self.target.client_id.clone(),
                scopes: self.scopes,
                login_time: Some(login.time),
                key_thumbprint: self.key_thumbprint.clone(),
                assurance: self.levels.describe_login(login.factor),
                apis: self.apis.clone(),
                offline: None,
            },
            session_id: login.session_id.to_owned(),
            redirect_uri: self.target.redirect_uri.clone(),
            nonce: self.nonce.clone(),
            code_challenge: self.code_challenge.clone(),
            expiry_time: now + CODE_LIFETIME_MS,
        }
    }
}

fn check_response_parameters(parameters: &Parameters, client: &Client) -> Result<()> {
    parameters.find("state")?;
    for (name, code) in [
        ("request", RequestNotSupported),
        ("request_uri", RequestUriNotSupported),
        ("registration", RegistrationNotSupported),
    ] {
        code.require(parameters.find(name)?.is_none(), "the parameter is not supported")?;
    }
    let is_code = parameters.require("response_type")? == "code";
    UnsupportedResponseType.require(is_code, "response_type must be code")?;
    let mode = parameters.find("response_mode")?.map_or(Ok(ResponseMode::Query), str::parse);
    let mode = mode.map_err(|_| UnsupportedResponseMode.describe("response_mode is unknown"))?;
    let is_mode_allowed = client.response_modes.as_ref().is_none_or(|it| it.contains(&mode));
    InvalidRequest.require(is_mode_allowed, "the client may not use this response_mode")?;
    let may_use_codes = client.grant_types.contains(&GrantType::AuthorizationCode);
    UnauthorizedClient.require(may_use_codes, "the client may not use authorization codes")
}

fn parse_prompts<'a>(parameters: &'a Parameters) -> Result<Vec<&'a str>> {
    let text = parameters.find("prompt")?.unwrap_or_default();
    let prompts: Vec<_> = text.split_ascii_whitespace().collect();
    let is_known = |prompt: &&str| ["login", "consent", "select_account"].contains(prompt);
    InvalidRequest.require(
        prompts == ["none"] || prompts.iter().all(is_known),
        "prompt must be none, or any of login, consent and select_account",
    )?;
    Ok(prompts)
}

fn parse_code_challenge<'a>(parameters: &'a Parameters) -> Result<Option<&'a str>> {
    match (parameters.find("code_challenge")?, parameters.find("code_challenge_method")?) {
        (None, None) => Ok(None),
        (Some(challenge), Some("S256")) if is_code_verifier(challenge) => Ok(Some(challenge)),
        _ => Err(InvalidRequest.describe(
            "expected a code_challenge of 43 characters, and code_challenge_method S256",
        )),
    }
}
