//! A service without its HTTP server and its jobs, on a cluster of real nodes.

use std::net::Ipv4Addr;
use std::sync::Arc;

use axum::body::{Body, to_bytes};
use http::header::SET_COOKIE;
use serde_json::{Value, json};
use splitpass_client::{Action, Challenge, RegisterOptions, SessionRequest};
use splitpass_testkit::TestCluster;
use tower::ServiceExt as _;

use crate::accounts::links::{Evidence, add_permit};
use crate::accounts::{Account, Session, find_session};
use crate::commands::create_secrets_file;
use crate::config::Config;
use crate::database::tests::TestServer;
use crate::database::{Database, params};
use crate::http::Browser;
use crate::secrets::{create_secret, create_uuid};
use crate::service::Service;

pub const PASSWORD: &str = "correct horse battery";
const ORIGIN: &str = "http://localhost";

pub struct Fixture {
    pub service: Arc<Service>,
    _cluster: TestCluster,
}

impl Fixture {
    /// `database` is a path or a URL.
    pub async fn start(database: &str) -> Self {
        let cluster = TestCluster::start();
        let text = json!({
            "origin": ORIGIN,
            "database": database,
            "secretsFile": "../secrets.json",
            "mail": { "url": "smtp://localhost", "from": "login@example.com" },
            "clients": [],
        });
        let config = Config::parse(&text.to_string(), &cluster.get_directory().0).unwrap();
        create_secrets_file(&config.secrets_file).unwrap();
        Database::create(&config).await.unwrap();
        Self { service: Service::open(config).await.unwrap(), _cluster: cluster }
    }

    /// The server has the isolation level under which transactions fail most often.
    pub async fn start_with_postgresql() -> (TestServer, Self) {
        let server = TestServer::start("default_transaction_isolation = serializable").await;
        let fixture = Self::start(&server.get_url()).await;
        (server, fixture)
    }

    /// Returns an account that has had one login, in a browser that has logged out.
    pub async fn create_account(&self) -> Account {
        self.create_account_for(&format!("{}@example.com", create_uuid())).await
    }

    pub async fn create_account_for(&self, email: &str) -> Account {
        let (state, mut browser) = (&self.service.accounts, create_browser());
        let transaction = state.store.begin("test").await.unwrap();
        let account = transaction.find_or_create(email).await.unwrap();
        add_permit(&transaction, &browser, &account, Evidence::Mail).await.unwrap();
        transaction.commit().await.unwrap();
        let ticket = state.cluster.issue_ticket(&account.username, Action::Register);
        let options = RegisterOptions { ticket: ticket.as_ref(), ..Default::default() };
        state.cluster.client.register(&account.username, PASSWORD, options).await.unwrap();
        self.log_in(&mut browser, &account).await;
        self.log_out(&mut browser, false).await;
        Account::find_by_id(&self.service.database, &account.id).await.unwrap().unwrap()
    }

    /// Logs in at the operators, and returns the body for `/api/login`.
    pub async fn prove_password(&self, account: &Account) -> Value {
        let cluster = &self.service.accounts.cluster;
        self.answer_challenge(account, &cluster.create_challenge()).await
    }

    pub async fn answer_challenge(&self, account: &Account, challenge: &Challenge) -> Value {
        let (client, username) = (&self.service.accounts.cluster.client, &account.username);
        let request = SessionRequest::from_challenge(ORIGIN, challenge).unwrap();
        let login = client.login(username, PASSWORD, &request, Default::default()).await.unwrap();
        json!({ "username": username, "token": login.encode_token(), "proof": login.compute_proof() })
    }

    pub async fn log_in(&self, browser: &mut Browser, account: &Account) {
        let reply =
            post(&self.service, browser, "login", &self.prove_password(account).await).await;
        assert_eq!(reply["email"], account.email, "{reply}");
    }

    pub async fn log_out(&self, browser: &mut Browser, is_everywhere: bool) {
        let body = json!({ "isEverywhere": is_everywhere });
        assert_eq!(post(&self.service, browser, "account/logout", &body).await, json!({}));
    }

    pub async fn find_session(&self, browser: &Browser) -> Option<Session> {
        find_session(&self.service.accounts, browser).await.unwrap()
    }

    /// `sql` must return one integer.
    pub async fn count(&self, sql: &'static str) -> i64 {
        self.service.database.query(sql, params![]).await.unwrap()[0].get(0).unwrap()
    }

    pub async fn add_grant(&self, session: &Session) {
        let sql = "INSERT INTO grants (id, session_id, sid, account_id, client_id)
            VALUES ($1, $2, $2, $3, 'shop')";
        let parameters = params![create_secret(), &session.id, &session.account_id];
        self.service.database.execute(sql, parameters).await.unwrap();
    }
}

pub fn create_browser() -> Browser {
    let (source, browser_secret) = (Ipv4Addr::LOCALHOST.into(), Some(create_secret()));
    Browser {
        source,
        browser_secret,
        session_cookie: None,
        client_id: None,
        language: "en".to_owned(),
    }
}

/// Calls the page's API, and stores the session's cookie in `browser`.
pub async fn post(
    service: &Arc<Service>,
    browser: &mut Browser,
    path: &str,
    body: &Value,
) -> Value {
    let request = http::Request::post(format!("/api/{path}")).extension(browser.clone());
    let request = request.body(Body::from(body.to_string())).unwrap();
    let router = crate::api::create_router().with_state(Arc::clone(service));
    let response = router.oneshot(request).await.unwrap();
    for cookie in response.headers().get_all(SET_COOKIE) {
        if let Some(rest) = cookie.to_str().unwrap().strip_prefix("login-session=") {
            browser.session_cookie = rest.split(';').next().map(str::to_owned);
        }
    }
    serde_json::from_slice(&to_bytes(response.into_body(), usize::MAX).await.unwrap()).unwrap()
}

/// Defines a module for each of the named checks, with one test for each database.
macro_rules! test_both_databases {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            use crate::accounts::tests::support::Fixture;

            #[tokio::test]
            async fn sqlite() {
                super::$name(&Fixture::start("../login.sqlite").await).await;
            }

            #[splitpass_prerequisites::requires_program("postgres")]
            #[tokio::test]
            async fn postgresql() {
                let (_server, fixture) = Fixture::start_with_postgresql().await;
                super::$name(&fixture).await;
            }
        }
    )*};
}
pub(crate) use test_both_databases;
