//! Doubles of malicious operators, which hold the operators' real keys and shares.
//!
//! A [`Coalition`] intercepts the login traffic of its members. Their production nodes keep running
//! behind it and serve everything else.

mod forgery;
mod handshake;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt as _;
use futures::future::ready;
use parking_lot::Mutex;
use splitpass_crypto::{AccountKeyId, CryptoError, OprfOutput, WrappedRootKey};
use splitpass_node::{NetworkError, PeerRequest, login};
use splitpass_protocol::account_key::{KeyReport, KeyWrap};
use splitpass_protocol::cluster::{Cluster, OperatorKeys};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{
    AUTHORIZATION_LIFETIME, Refusal, Reply, Request, Response, StartRequest, ValueRequest,
    ValueTerms,
};
use splitpass_protocol::statement::Authorization;
use splitpass_protocol::store::Store;
use splitpass_protocol::{HandshakeId, OperatorIndex};

use self::forgery::Forgery;
use self::handshake::Handshake;
use crate::{Call, Disk, Driver, Host, Network, NodeName, ResponseFuture, Simulation};

/// What a member of a [`Coalition`] does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Behavior {
    /// Evaluates with a wrong share, in a `KE2` with the real envelope and a valid MAC.
    WrongEvaluation,
    /// Evaluates correctly, in a `KE2` with another account's envelope.
    ForeignEnvelope,
    /// Returns the blinded element as the evaluation.
    EchoedElement,
    /// Returns the identity as the evaluation.
    IdentityElement,
    /// Returns a non-canonical encoding as the evaluation.
    NonCanonicalElement,
    /// Serves a credential that the coalition dealt for a guessed password. The first member also
    /// cancels the evaluation of the first honest operator, so that these two and the second member
    /// interpolate to the coalition's key.
    ForgedEnvelope {
        /// The target.
        username: String,
        /// The guess.
        password: String,
    },
    /// Serves and signs for the records as they were when the coalition was created.
    OldVersion,
    /// Signs sessions for another subject.
    ForgedStatement,
    /// Tells peers that every attempt they ask about proved the password.
    ForgedConfirmations,
    /// Names an Argon2 profile that `cluster.json` does not list.
    UnpinnedProfile,
    /// Evaluates every start that the node refuses or only reserves.
    NoGuessLimit,
    /// Refuses every start as throttled.
    FalseThrottling,
    /// Refuses every start as busy.
    FalseBusy,
    /// Signs correct statements, and reports no account key, a destroyed one or an invented one.
    ForgedKeyReport,
}

/// Operators that collude, each with its own [`Behavior`].
pub struct Coalition {
    behaviors: BTreeMap<OperatorIndex, Behavior>,
    cluster: Arc<Cluster>,
    driver: Arc<Driver>,
    keys: BTreeMap<OperatorIndex, Arc<OperatorKeys>>,
    /// The members' disks at creation. After a member's crash, its double serves old versions.
    stores: BTreeMap<NodeName, Arc<dyn Store>>,
    forgery: Forgery,
    handshakes: Mutex<BTreeMap<HandshakeId, Handshake>>,
    /// The authorization of each deferred write, without its value and its times.
    deferred_writes: Mutex<BTreeMap<HandshakeId, Authorization>>,
}

impl Behavior {
    /// Returns every behavior that needs no account key, with an arbitrary guess for [`Self::ForgedEnvelope`].
    pub fn list_all() -> Vec<Self> {
        vec![
            Self::WrongEvaluation,
            Self::ForeignEnvelope,
            Self::EchoedElement,
            Self::IdentityElement,
            Self::NonCanonicalElement,
            Self::ForgedEnvelope { username: "alice".to_owned(), password: "forged".to_owned() },
            Self::OldVersion,
            Self::ForgedStatement,
            Self::ForgedConfirmations,
            Self::UnpinnedProfile,
            Self::NoGuessLimit,
            Self::FalseThrottling,
            Self::FalseBusy,
        ]
    }
}

impl Coalition {
    /// As [`Self::with_behaviors`], with one `behavior` for all `members`.
    pub fn new(
        simulation: &Simulation,
        members: &[OperatorIndex],
        behavior: Behavior,
    ) -> Arc<Self> {
        Self::with_behaviors(simulation, members.iter().map(|it| (*it, behavior.clone())).collect())
    }

    /// Takes the members' keys and disks. Nothing changes until calls reach [`Self::intercept`].
    pub fn with_behaviors(
        simulation: &Simulation,
        behaviors: BTreeMap<OperatorIndex, Behavior>,
    ) -> Arc<Self> {
        let (cluster, driver) = (simulation.get_cluster(), simulation.create_client_driver());
        let get_store = |name: NodeName| -> Arc<dyn Store> {
            let disk = simulation.get_disk(name);
            match behaviors[&name.operator] {
                Behavior::OldVersion => Disk::new(&simulation.scheduler, disk.copy_image()),
                _ => disk,
            }
        };
        let nodes = simulation.list_nodes().into_iter();
        let nodes = nodes.filter(|name| behaviors.contains_key(&name.operator));
        Arc::new(Self {
            keys: behaviors.keys().map(|member| (*member, simulation.get_keys(*member))).collect(),
            stores: nodes.map(|name| (name, get_store(name))).collect(),
            forgery: Forgery::deal(&cluster, behaviors.values(), &*driver),
            handshakes: Mutex::default(),
            deferred_writes: Mutex::default(),
            behaviors,
            cluster,
            driver,
        })
    }

    /// Makes [`Self::intercept`] the network's interceptor.
    pub fn install(self: &Arc<Self>) {
        let coalition = Arc::clone(self);
        self.driver
            .network
            .set_interceptor(move |network, call| coalition.intercept(network, call));
    }

    /// Answers `call` maliciously if it is for a member, and otherwise transmits it.
    pub fn intercept(self: &Arc<Self>, network: &Arc<Network>, call: Call) -> ResponseFuture {
        let name = call.destination;
        if !self.stores.contains_key(&name) {
            return network.transmit(call);
        }
        if call.source != Host::Client {
            return match self.forge_confirmations(&call) {
                Some(response) => ready(Ok(response)).boxed(),
                None => network.transmit(call),
            };
        }
        // The node sees every request, so its reply supplies the time, the delay and the faults.
        let request = decode(&call.request);
        let (coalition, response) = (Arc::clone(self), network.transmit(call));
        async move {
            let bytes = response.await?;
            let Ok(mut reply) = decode::<Reply>(&bytes) else { return Ok(bytes) };
            reply.result = match request {
                Ok(Request::Start(request)) => {
                    coalition.answer_start(name, &request, reply.result).await
                }
                Ok(Request::Finish(request)) => {
                    coalition.finish_handshake(name.operator, &request).unwrap_or(reply.result)
                }
                Ok(Request::AuthorizeValue(request)) => {
                    coalition.authorize_value(name.operator, &request).map_or(reply.result, Ok)
                }
                Ok(Request::AuthorizeWithKey(request, _)) => {
                    if let Ok(Response::AuthorizeWithKey { key_report, .. }) = &mut reply.result {
                        *key_report =
                            forge_key_report(request.intent.value_digest.0[0]).map(Box::new);
                    }
                    reply.result
                }
                _ => reply.result,
            };
            Ok::<_, NetworkError>(encode(&reply))
        }
        .boxed()
    }

    /// Returns the OPRF output of the guess in [`Behavior::ForgedEnvelope`] under the coalition's key.
    pub fn get_forged_output(&self) -> &OprfOutput {
        &self.forgery.oprf_output
    }

    async fn answer_start(
        &self,
        name: NodeName,
        request: &StartRequest,
        honest_result: Result<Response, Refusal>,
    ) -> Result<Response, Refusal> {
        let honest_response = match &honest_result {
            Ok(Response::Start(response)) => Some(&**response),
            _ => None,
        };
        let is_evaluated = honest_response.is_some_and(|response| response.evaluation.is_some());
        let behavior = &self.behaviors[&name.operator];
        match behavior {
            Behavior::FalseBusy => return Err(Refusal::Busy),
            Behavior::ForgedConfirmations => return honest_result,
            Behavior::NoGuessLimit if is_evaluated => return honest_result,
            _ => {}
        }
        let epochs = honest_response.map(|response| response.epochs).or(request.epochs);
        let mut response = self.start_handshake(name, request, epochs.unwrap_or_default())?;
        if *behavior == Behavior::FalseThrottling {
            let version_tag = response.version_tag;
            return Err(Refusal::Throttled { retry_after_s: 3600, version_tag });
        }
        if let Some(evaluation) = &mut response.evaluation {
            let element = evaluation.ke2.0.first_chunk_mut().expect("KE2 begins with an element");
            match behavior {
                Behavior::EchoedElement => *element = request.ke1.get_blinded_element().0,
                Behavior::IdentityElement => *element = [0; 32],
                Behavior::NonCanonicalElement => *element = [0xff; 32],
                Behavior::UnpinnedProfile => evaluation.argon2_profile = u8::MAX,
                Behavior::ForgedEnvelope { .. } => {
                    self.cancel_honest_evaluation(name.operator, request, element).await;
                }
                _ => {}
            }
        }
        Ok(Response::Start(Box::new(response)))
    }

    /// Signs whatever value the client names, for the member's record.
    fn authorize_value(&self, operator: OperatorIndex, request: &ValueRequest) -> Option<Response> {
        let mut authorization = self.deferred_writes.lock().remove(&request.handshake)?;
        let ValueTerms { value_digest, expiry, ticket } = &request.terms;
        authorization.intent.value_digest = *value_digest;
        authorization.expiry = *expiry;
        authorization.time = Some(*expiry - AUTHORIZATION_LIFETIME)
            .max(ticket.as_ref().map(|it| it.claims.issued_at));
        let signature = self.keys[&operator].sign(&self.cluster, &authorization);
        Some(Response::Authorize { authorization, signature })
    }

    fn forge_confirmations(&self, call: &Call) -> Option<Vec<u8>> {
        if self.behaviors[&call.destination.operator] != Behavior::ForgedConfirmations {
            return None;
        }
        let PeerRequest::Login(login::PeerRequest::SignConfirmations(confirmations)) =
            decode(&call.request).ok()?
        else {
            return None;
        };
        let keys = &self.keys[&call.destination.operator];
        let signatures = confirmations.iter().map(|it| Some(keys.sign(&self.cluster, it)));
        Some(encode(&Ok::<_, Refusal>(login::PeerResponse::Signatures(signatures.collect()))))
    }
}

/// Returns the false report that `selector` determines, so that all members give the same.
fn forge_key_report(selector: u8) -> Option<KeyReport> {
    let key_id = AccountKeyId([selector; 32]);
    let current_wrap = KeyWrap { key_id, ciphertext: WrappedRootKey([selector; 72]) };
    let wrapped = KeyReport::Wrapped { current_wrap, previous_wrap: None };
    [None, Some(KeyReport::Destroyed(key_id)), Some(wrapped)][usize::from(selector % 3)]
}

fn convert_error(error: CryptoError) -> Refusal {
    Refusal::InvalidRequest(error.to_string())
}
