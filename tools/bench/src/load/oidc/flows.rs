//! The requests of a login, a refresh and a userinfo call, and the checks of their results.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, anyhow};
use base64::Engine as _;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};
use bytes::Bytes;
use futures::StreamExt as _;
use http::header::{AUTHORIZATION, CONTENT_TYPE, COOKIE, ORIGIN, SET_COOKIE};
use http::{Request, Response, StatusCode};
use http_body_util::Full;
use parking_lot::Mutex;
use serde_json::{Value, json};
use sha2::{Digest as _, Sha256};
use splitpass_client_core::{Carrier, Client, ClientConfig, ClientError, Platform, SessionRequest};
use splitpass_protocol::cluster::Cluster;
use splitpass_sim::hooks::HookedPlatform;
use tokio::sync::Semaphore;
use url::{Url, form_urlencoded};

use super::ServiceArguments;
use super::http::{Pool, PoolFactory};
use super::id_tokens::KeySet;
use super::users::format_address;
use crate::load::selection::AccountSelector;
use crate::load::{Connections, Workload, create_platform};
use crate::{AccountSet, Shard};

/// Beyond this, a login's tokens replace those of a random earlier one.
const MAX_LOGIN_COUNT: usize = 100_000;

/// An application's pool is bounded. Otherwise each waiting request would open a connection.
const MAX_APPLICATION_REQUEST_COUNT: usize = 1024;
/// How long the service may take to start, or to recover from an earlier run's overload.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(30);
const CHECK_CONCURRENCY: usize = 128;

/// Why an operation has no latency. The variant's name is its result in the report.
#[derive(Debug, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Failure {
    #[error("the generator is at its limit of operations")]
    Dropped,
    #[error("no result within --timeout-ms")]
    Timeout,
    #[error("the service refused the login before it began")]
    Refused,
    #[error("{0:#}")]
    Unavailable(anyhow::Error),
    #[error("{0:#}")]
    #[strum(serialize = "invalid_result")]
    WrongResult(#[from] anyhow::Error),
}

type Result<T, E = Failure> = std::result::Result<T, E>;

/// The users' browsers, and the application.
pub(super) struct Flows {
    origin: String,
    client_id: String,
    authorization_header: String,
    redirect_uri: String,
    needs_refresh_tokens: bool,
    cluster: Arc<Cluster>,
    platform: Arc<dyn Platform>,
    accounts: AccountSet,
    selector: AccountSelector,
    pools: PoolFactory,
    application: Pool,
    redemption_permits: Semaphore,
    /// For refreshes and userinfo calls, whose backlog must delay no login.
    call_permits: Semaphore,
    keys: KeySet,
    logins: Mutex<Vec<Arc<Login>>>,
}

/// What the application keeps of a login.
struct Login {
    subject: String,
    access_token: String,
    refresh_token: String,
}

impl Flows {
    /// Fetches the keys and makes one login, whose tokens the first other operations use.
    pub(super) async fn prepare(
        cluster: Arc<Cluster>,
        arguments: ServiceArguments,
        workload: &Workload,
        shard: Shard,
    ) -> anyhow::Result<Self> {
        let origin = Url::parse(&arguments.origin.unwrap_or_default()).context("--origin")?;
        let addresses = match arguments.address {
            addresses if addresses.is_empty() => {
                origin.socket_addrs(|| None).context("--origin")?
            }
            addresses => addresses,
        };
        let pools = PoolFactory::new(addresses, arguments.ca.as_deref())?;
        let application = pools.create_application_pool();
        let request = Request::get(origin.join("/oidc/jwks")?.as_str()).body(Full::default())?;
        let keys = retry_while_unavailable(|| fetch_json(&application, request.clone())).await;
        let keys = keys.context("cannot fetch the keys")?;
        let client_id = arguments.client_id.unwrap_or_default();
        let credentials = [&client_id, &arguments.client_secret.unwrap_or_default()]
            .map(|text| form_urlencoded::byte_serialize(text.as_bytes()).collect::<String>());
        let flows = Self {
            origin: origin.origin().ascii_serialization(),
            authorization_header: format!(
                "Basic {}",
                BASE64_STANDARD.encode(credentials.join(":"))
            ),
            redirect_uri: arguments.redirect_uri.unwrap_or_default(),
            needs_refresh_tokens: workload.refresh_rate > 0.0,
            platform: create_platform(Connections::Fresh, 1),
            accounts: AccountSet::from_seed(workload.seed),
            selector: AccountSelector::new(workload, shard),
            keys: KeySet::parse(&keys),
            logins: Mutex::default(),
            redemption_permits: Semaphore::new(MAX_APPLICATION_REQUEST_COUNT),
            call_permits: Semaphore::new(MAX_APPLICATION_REQUEST_COUNT),
            client_id,
            cluster,
            pools,
            application,
        };
        let result = retry_while_unavailable(|| flows.log_in()).await;
        result.context("the first login failed; see --print-users")?;
        Ok(flows)
    }

    /// Runs from the application's redirect to its ID token, in a new browser with cached files.
    pub(super) async fn log_in(&self) -> Result<()> {
        let index = self.selector.choose_popular(&mut rand::rng());
        let subject = self.accounts.build_username(index);
        let [state, nonce, verifier] =
            [(); 3].map(|()| BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>()));
        let location =
            self.visit_page(index, &self.format_query(&state, &nonce, &verifier)).await?;
        let callback = Url::parse(&location).context("the redirect is no URL")?;
        let query: HashMap<_, _> = callback.query_pairs().collect();
        let has_state = query.get("state").is_some_and(|actual| *actual == state);
        let code = query.get("code").filter(|_| has_state).context("no code, or another state")?;
        let form = [
            ("grant_type", "authorization_code"),
            ("code", code),
            ("code_verifier", &verifier),
            ("redirect_uri", &self.redirect_uri),
        ];
        let _permit = self.redemption_permits.acquire().await;
        let tokens = self.request_tokens(&form).await?;
        self.verify_id_token(&tokens, &subject, Some(&nonce))?;
        let read_token = |name: &str| tokens[name].as_str().unwrap_or_default().to_owned();
        let [access_token, refresh_token] = ["access_token", "refresh_token"].map(read_token);
        if self.needs_refresh_tokens && refresh_token.is_empty() {
            return Err(anyhow!("the client gets no refresh token").into());
        }
        let (login, mut logins) =
            (Login { subject, access_token, refresh_token }, self.logins.lock());
        if logins.len() == MAX_LOGIN_COUNT {
            logins.swap_remove(rand::random_range(0..MAX_LOGIN_COUNT));
        }
        logins.push(Arc::new(login));
        Ok(())
    }

    pub(super) async fn refresh(&self) -> Result<()> {
        let (_permit, login) = (self.call_permits.acquire().await, self.choose_login());
        let form = [("grant_type", "refresh_token"), ("refresh_token", &login.refresh_token)];
        self.verify_id_token(&self.request_tokens(&form).await?, &login.subject, None)
    }

    pub(super) async fn fetch_userinfo(&self) -> Result<()> {
        let _permit = self.call_permits.acquire().await;
        self.check_claims(&self.choose_login()).await
    }

    /// Makes a userinfo call for each kept login.
    pub(super) async fn check_kept_logins(&self) -> Vec<Result<()>> {
        let logins = self.logins.lock().clone();
        let checks =
            logins.iter().map(|login| retry_while_unavailable(|| self.check_claims(login)));
        futures::stream::iter(checks).buffer_unordered(CHECK_CONCURRENCY).collect().await
    }

    async fn check_claims(&self, login: &Login) -> Result<()> {
        let request = Request::get(format!("{}/oidc/userinfo", self.origin))
            .header(AUTHORIZATION, format!("Bearer {}", login.access_token));
        let claims = fetch_json(&self.application, build_request(request, String::new())?).await?;
        match claims["sub"] == login.subject && claims["email"] == format_address(&login.subject) {
            true => Ok(()),
            false => Err(anyhow!("the claims of {} are {claims}", login.subject).into()),
        }
    }

    fn format_query(&self, state: &str, nonce: &str, verifier: &str) -> String {
        let mut query = form_urlencoded::Serializer::new(String::new());
        query.extend_pairs([
            ("client_id", &*self.client_id),
            ("response_type", "code"),
            ("redirect_uri", &self.redirect_uri),
            ("state", state),
            ("nonce", nonce),
            ("code_challenge", &BASE64_URL_SAFE_NO_PAD.encode(Sha256::digest(verifier))),
            ("code_challenge_method", "S256"),
        ]);
        match self.needs_refresh_tokens {
            true => query
                .extend_pairs([("scope", "openid email offline_access"), ("prompt", "consent")]),
            false => query.append_pair("scope", "openid email"),
        }
        .finish()
    }

    /// Makes the page's requests, and returns its redirect to the application.
    async fn visit_page(&self, index: u64, query: &str) -> Result<String> {
        let (browser, origin) = (self.pools.create_browser_pool(), &self.origin);
        let request =
            build_request(Request::get(format!("{origin}/oidc/authorize?{query}")), String::new());
        let response = browser.send(request?).await.map_err(Failure::Unavailable)?;
        let (cookie, authorization_request) =
            parse_page(&check_status(response, "/oidc/authorize")?)?;
        let call_api = async |name: &str, body: Value| {
            let request = Request::post(format!("{origin}/api/{name}"))
                .header(ORIGIN, origin)
                .header(COOKIE, &cookie)
                .header(CONTENT_TYPE, "application/json");
            fetch_json(&browser, build_request(request, body.to_string())?).await
        };

        let email = format_address(&self.accounts.build_username(index));
        let mut lookup = call_api("lookup", json!({ "email": email })).await?;
        let challenge =
            serde_json::from_value(lookup["challenge"].take()).context("no challenge")?;
        let request =
            SessionRequest::from_challenge(origin, &challenge).context("the challenge")?;
        let username = lookup["username"].as_str().context("no username")?;
        let config = ClientConfig {
            relay: Some(format!("{origin}/relay")),
            transport: Some(Carrier::Relay),
            ..ClientConfig::default()
        };
        let platform = HookedPlatform { inner: Arc::clone(&self.platform), hooks: browser.clone() };
        let client = Client::new(Arc::clone(&self.cluster), Arc::new(platform), config);
        let (client, password) =
            (client.with_storage(None), self.accounts.build_password(index, 0));
        let result = client.login(username, &password, &request, Default::default()).await;
        let session = result.map_err(|error| match error {
            ClientError::InvalidCredentials => Failure::WrongResult(error.into()),
            _ => Failure::Unavailable(error.into()),
        })?;
        let body = json!({
            "username": username,
            "token": session.encode_token(),
            "proof": session.compute_proof(),
            "authorizationRequest": authorization_request,
        });
        let reply = call_api("login", body).await?;
        Ok(reply["location"].as_str().context("the login has no location")?.to_owned())
    }

    async fn request_tokens(&self, form: &[(&str, &str)]) -> Result<Value> {
        let request = Request::post(format!("{}/oidc/token", self.origin))
            .header(AUTHORIZATION, &self.authorization_header)
            .header(CONTENT_TYPE, "application/x-www-form-urlencoded");
        let body = form_urlencoded::Serializer::new(String::new()).extend_pairs(form).finish();
        fetch_json(&self.application, build_request(request, body)?).await
    }

    fn verify_id_token(&self, tokens: &Value, subject: &str, nonce: Option<&str>) -> Result<()> {
        let mut claims = vec![("iss", &*self.origin), ("aud", &self.client_id), ("sub", subject)];
        claims.extend(nonce.map(|nonce| ("nonce", nonce)));
        Ok(self.keys.verify(&tokens["id_token"], &claims)?)
    }

    fn choose_login(&self) -> Arc<Login> {
        let logins = self.logins.lock();
        Arc::clone(&logins[rand::random_range(0..logins.len())])
    }
}

async fn retry_while_unavailable<T, Attempt: Future<Output = Result<T>>>(
    start_attempt: impl Fn() -> Attempt,
) -> Result<T> {
    let deadline = Instant::now() + PREPARATION_TIMEOUT;
    loop {
        match start_attempt().await {
            Err(Failure::Refused | Failure::Unavailable(_)) if Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            result => return result,
        }
    }
}

fn build_request(builder: http::request::Builder, body: String) -> Result<Request<Full<Bytes>>> {
    Ok(builder.body(body.into()).context("a value is invalid in a request")?)
}

async fn fetch_json(pool: &Pool, request: Request<Full<Bytes>>) -> Result<Value> {
    let uri = request.uri().clone();
    let response =
        check_status(pool.send(request).await.map_err(Failure::Unavailable)?, uri.path())?;
    Ok(serde_json::from_slice(response.body()).context("the response is not JSON")?)
}

/// Only a fault or a limit permits another status than 200.
fn check_status(response: Response<Bytes>, path: &str) -> Result<Response<Bytes>> {
    let status = response.status();
    if status == StatusCode::OK {
        return Ok(response);
    }
    if status == StatusCode::SERVICE_UNAVAILABLE
        && ["/oidc/authorize", "/api/lookup"].contains(&path)
    {
        return Err(Failure::Refused);
    }
    let json = serde_json::from_slice::<Value>(response.body()).unwrap_or_default();
    let error = anyhow!("{path} answered {status}: {json}");
    Err(match status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS {
        true => Failure::Unavailable(error),
        false => Failure::WrongResult(error),
    })
}

/// Returns the browser's cookie, and the sealed authorization request.
fn parse_page(response: &Response<Bytes>) -> anyhow::Result<(String, String)> {
    let headers =
        response.headers().get_all(SET_COOKIE).into_iter().filter_map(|it| it.to_str().ok());
    let mut cookies = headers.filter_map(|header| header.split(';').next());
    let cookie = cookies.find(|it| it.contains("login-browser=")).context("no browser cookie")?;
    let rest = str::from_utf8(response.body())?.split_once("authorizationRequest&quot;:&quot;");
    let request = rest.and_then(|(_, rest)| rest.split('&').next());
    Ok((cookie.to_owned(), request.context("the page has no authorizationRequest")?.to_owned()))
}
