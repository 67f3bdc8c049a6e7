//! A protocol-level client that tests the guess limit of a simulated or test cluster.
//!
//! Unlike the production client, it chooses its operators, timestamps and request fields freely,
//! skips reservations, and sends `KE3` only on request. A guess counts as soon as three evaluations
//! can rule its password out.

mod guess;

use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use splitpass_client_core::{ClientError, Password, Platform, PlatformRng, Username};
use splitpass_crypto::{ClientLogin, Element};
use splitpass_protocol::cluster::{Cluster, Settings};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{Purpose, Refusal, Reply, Request, Response, StartRequest};
use splitpass_protocol::{Nonce, OperatorIndex, Partition, THRESHOLD};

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
}

impl Guesser {
    /// Returns a guesser that reaches the nodes of `cluster` through `platform`.
    pub fn new(cluster: Arc<Cluster>, platform: Arc<dyn Platform>) -> Self {
        Self { cluster, platform }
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
            owner_proof: None,
        };
        Ok(Guess::new(self.clone(), login, request))
    }

    /// Sends `request` to the owner of its account at `operator`, on a new channel. A transport
    /// error or a timeout becomes [`Refusal::NotReady`].
    pub async fn send_request(
        &self,
        operator: OperatorIndex,
        request: &Request,
    ) -> Result<Response, Refusal> {
        let partition = request.get_account().map(|account| self.cluster.get_partition(&account));
        let node = self.cluster.get_owner(operator, partition.unwrap_or(Partition(0)));
        let channel = self.platform.open_channel(&self.cluster, operator, node, 0);
        match select(channel.send(encode(request)), self.platform.sleep(REQUEST_TIMEOUT)).await {
            Either::Left((Ok(bytes), _)) => decode::<Reply>(&bytes)?.result,
            Either::Left((Err(error), _)) => Err(Refusal::NotReady(error.to_string())),
            Either::Right(_) => Err(Refusal::NotReady(format!("no reply in {REQUEST_TIMEOUT:?}"))),
        }
    }
}

/// No guess derives a session key, so any element serves as `client_key`.
fn build_purpose(client_key: Element) -> Purpose {
    let audience = Settings::DEFAULT_AUDIENCE.to_owned();
    Purpose::Session { audience, nonce: Nonce([0; 32]), client_key }
}
