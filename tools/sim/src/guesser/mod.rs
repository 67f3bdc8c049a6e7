//! A protocol-level client that tests the guess limit of a simulated or test cluster.
//!
//! Unlike the production client, it chooses its operators, timestamps and request fields freely,
//! skips reservations, and sends `KE3` only on request. A guess counts as soon as three evaluations
//! can rule its password out.

mod guess;

use std::sync::Arc;
use std::time::Duration;

use splitpass_client_core::{
    Carrier, Client, ClientConfig, ClientError, Password, Platform, PlatformRng, RequestError,
    Username,
};
use splitpass_crypto::{ClientLogin, Element};
use splitpass_protocol::cluster::{Cluster, Settings};
use splitpass_protocol::message::{Purpose, Refusal, Reply, Request, Response, StartRequest};
use splitpass_protocol::transport::Hint;
use splitpass_protocol::{Nonce, OperatorIndex, THRESHOLD};

pub use self::guess::{Guess, Verdict};

/// How long one request may take.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The ten quorums. Each run of five uses every operator three times, so guesses that cycle through
/// the list exhaust all five budgets together.
pub const SUBSETS: [[OperatorIndex; THRESHOLD]; 10] = {
    let [a, b, c, d, e] = OperatorIndex::ALL;
    [
        [a, b, c],
        [a, d, e],
        [b, c, d],
        [a, b, e],
        [c, d, e],
        [a, b, d],
        [a, c, e],
        [b, d, e],
        [a, c, d],
        [b, c, e],
    ]
};

/// A source of [`Guess`]es against one cluster.
#[derive(Clone)]
pub struct Guesser {
    cluster: Arc<Cluster>,
    platform: Arc<dyn Platform>,
    client: Client,
}

impl Guesser {
    /// Returns a guesser that reaches the nodes of `cluster` by datagrams of `platform`.
    pub fn new(cluster: Arc<Cluster>, platform: Arc<dyn Platform>) -> Self {
        let transport = Some(Carrier::Datagram);
        let config = ClientConfig { timeout: REQUEST_TIMEOUT, transport, ..Default::default() };
        let client = Client::new(Arc::clone(&cluster), Arc::clone(&platform), config);
        Self { cluster, platform, client }
    }

    /// Returns this guesser with the relay at `url` as its only carrier.
    #[must_use]
    pub fn with_relay(self, url: String) -> Self {
        let (relay, transport) = (Some(url), Some(Carrier::Relay));
        let config =
            ClientConfig { timeout: REQUEST_TIMEOUT, relay, transport, ..Default::default() };
        let client = Client::new(Arc::clone(&self.cluster), Arc::clone(&self.platform), config);
        Self { client, ..self }
    }

    /// Blinds `password` and builds a start request with the current time. Sends nothing.
    pub fn prepare_guess(&self, username: &str, password: &str) -> Result<Guess, ClientError> {
        let (cluster_id, username) = (self.cluster.get_id(), Username::parse(username)?);
        let oprf_input = Password::parse(password)?.build_oprf_input(cluster_id, &username);
        let server_keys = OperatorIndex::ALL
            .map(|operator| self.cluster.get_operator(operator).get_current_keys().exchange_key);
        let rng = &mut PlatformRng(&*self.platform);
        let login = ClientLogin::start(&oprf_input, &cluster_id.0, &server_keys, rng)?;
        let request = StartRequest {
            account: username.derive_account(cluster_id),
            ke1: *login.get_ke1(),
            timestamp: self.platform.get_wall_time(),
            purpose: build_purpose(login.get_ke1().get_blinded_element()),
            epochs: None,
            sync: false,
            claim_reservation: true,
            reservation_tag: None,
            owner_proof: None,
        };
        Ok(Guess::new(self.clone(), login, request))
    }

    /// Sends `request` to the owner of its account at `operator`, on a new channel. A timeout
    /// becomes [`Refusal::NotReady`], and a hint the refusal of the same name.
    pub async fn send_request(
        &self,
        operator: OperatorIndex,
        request: &Request,
    ) -> Result<Response, Refusal> {
        convert_result(self.client.send_request(operator, None, request).await)
    }

    /// As [`Self::send_request`] to each of `operators`, with one batched key exchange.
    pub async fn broadcast_request(
        &self,
        operators: &[OperatorIndex],
        request: &Request,
    ) -> Vec<Result<Response, Refusal>> {
        let results = self.client.broadcast_request(operators, request).await;
        results.into_iter().map(convert_result).collect()
    }
}

fn convert_result(result: Result<Reply, RequestError>) -> Result<Response, Refusal> {
    match result {
        Ok(reply) => reply.result,
        Err(RequestError::Shed(Hint::Overloaded)) => Err(Refusal::Overloaded),
        Err(RequestError::Shed(hint)) => Err(Refusal::RateLimited(hint.to_string())),
        Err(RequestError::NoReply(detail)) => Err(Refusal::NotReady(detail)),
        Err(RequestError::Undecodable(error)) => Err(error.into()),
    }
}

/// No guess derives a session key, so any element serves as `client_key`.
fn build_purpose(client_key: Element) -> Purpose {
    let audience = Settings::DEFAULT_AUDIENCE.to_owned();
    Purpose::Session { audience, nonce: Nonce([0; 32]), client_key }
}
