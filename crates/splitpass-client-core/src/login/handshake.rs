//! The cryptography of a login: the search for three answers that open the envelope.

use std::time::Duration;

use splitpass_crypto::{
    Answer, Argon2Profile, ClientLogin, ClientSession, Element, Ke1, KeyExchange, OpenedEnvelope,
    OprfOutput, StretchedOutput, SymmetricKey, is_on_polynomial, validate_element,
};
use splitpass_protocol::cluster::KeyPolicy;
use splitpass_protocol::message::Evaluation;
use splitpass_protocol::subsets::{OperatorSet, iter_subsets};
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use crate::attempts::UndecidedAttempt;
use crate::exchange::Exchange;
use crate::operation::Operation;
use crate::{ClientError, PlatformRng};

/// The most Argon2id results that one login keeps: one per subset of three operators.
const MAX_STRETCHED_COUNT: usize = 10;
/// The least time that an operation has left after a search with several Argon2id runs. It
/// covers one retry, because the handshakes may have expired during the search, and a commit.
pub(super) const MIN_TIME_AFTER_SEARCH: Duration = Duration::from_secs(3);

/// One blinded element, which every retry of the login reuses, and so does its refresh.
#[derive(Clone)]
pub(crate) struct Handshake {
    login: ClientLogin,
    /// Present if the client may keep it for an [`UndecidedAttempt`].
    pub(super) blind_seed: Option<SymmetricKey>,
    pub(super) origin: ElementOrigin,
    /// The epoch of each 3DH key in `login`.
    key_epochs: [u32; OPERATOR_COUNT],
    stretched: Vec<(OprfOutput, Argon2Profile, StretchedOutput)>,
}

/// Which login has blinded the element of a [`Handshake`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ElementOrigin {
    ThisLogin,
    SamePassword,
    /// The handshake opens nothing. Until three evaluations combine, it must be used exactly as one
    /// of [`Self::SamePassword`], so that operators count the comparison before they learn its result.
    OtherPassword,
}

/// An evaluation and the OPAQUE context string that it must verify under.
pub(super) struct Candidate {
    pub operator: OperatorIndex,
    pub evaluation: Evaluation,
    pub context: Vec<u8>,
    /// Whether the start had a deferred intent.
    pub is_deferred: bool,
}

/// The result of a search. Nothing but [`Self::Opened`] depends on the password.
#[expect(clippy::large_enum_variant, reason = "it is returned once and never stored")]
pub(super) enum SearchResult {
    /// At least three candidates hold the envelope and have valid MACs.
    Opened(OpenedEnvelope, Vec<Option<ClientSession>>),
    Rejected {
        /// Whether all evaluations are on one polynomial.
        is_consistent: bool,
    },
}

impl Handshake {
    pub fn start(operation: &Operation, oprf_input: &[u8]) -> Result<Self, ClientError> {
        Ok(Self::start_with_exchange(operation, oprf_input, None)?.0)
    }

    /// As [`Self::start`], and with `peer_key` also makes a session's key exchange.
    pub fn start_with_exchange(
        operation: &Operation,
        oprf_input: &[u8],
        peer_key: Option<&Element>,
    ) -> Result<(Self, Option<KeyExchange>), ClientError> {
        let cluster = &operation.cluster;
        let server_keys = OperatorIndex::ALL
            .map(|operator| cluster.get_operator(operator).get_current_keys().exchange_key);
        let rng = &mut PlatformRng(operation.get_platform());
        let seed = SymmetricKey::generate(rng);
        let (login, exchange) = ClientLogin::start_with_seed(
            oprf_input,
            &cluster.get_id().0,
            &server_keys,
            &seed,
            peer_key,
            rng,
        )?;
        let blind_seed = operation.client.config.is_single_user.then_some(seed);
        let (origin, key_epochs) = (ElementOrigin::ThisLogin, cluster.get_key_epochs());
        Ok((Self { login, blind_seed, origin, key_epochs, stretched: Vec::new() }, exchange))
    }

    /// Returns a copy that sends the element of `attempt`.
    pub(super) fn repeat_attempt(&self, attempt: &UndecidedAttempt) -> Self {
        let (login, is_same_password) = self.login.repeat_element(&attempt.seed, &attempt.element);
        let origin = match is_same_password {
            true => ElementOrigin::SamePassword,
            false => ElementOrigin::OtherPassword,
        };
        Self { login, origin, blind_seed: Some(attempt.seed.clone()), ..self.clone() }
    }

    /// Returns a copy for a refresh, which neither repeats an attempt nor leaves one to repeat.
    pub(super) fn clone_without_seed(&self) -> Self {
        Self { blind_seed: None, ..self.clone() }
    }

    pub fn get_ke1(&self) -> &Ke1 {
        self.login.get_ke1()
    }

    /// Fails if no share produces the evaluated element.
    pub fn check_element(&self, evaluation: &Evaluation) -> Result<(), &'static str> {
        let element = Element(std::array::from_fn(|offset| evaluation.ke2.0[offset]));
        if element == self.get_ke1().get_blinded_element() {
            return Err("echoes the blinded element");
        }
        validate_element(&element, "evaluation")
            .map_err(|_| "holds the identity or a non-canonical element")
    }

    /// Checks that the `cluster.json` of `operation` pins the profile and the 3DH key.
    pub fn prepare(
        &mut self,
        operation: &Operation,
        operator: OperatorIndex,
        evaluation: &Evaluation,
    ) -> Result<(), &'static str> {
        const UNKNOWN_KEY: &str = "names a key epoch that is not active in cluster.json";
        (operation.cluster.get_settings().get_argon2_profile(evaluation.argon2_profile))
            .ok_or("names an Argon2 profile that cluster.json does not pin")?;
        let cluster = operation.client.get_cluster();
        let keys =
            (cluster.get_operator(operator).get_keys(evaluation.key_epoch, KeyPolicy::Active))
                .map_err(|_| UNKNOWN_KEY)?;
        if self.key_epochs[operator.to_offset()] != evaluation.key_epoch {
            self.login.replace_server_key(operator, &keys.exchange_key).map_err(|_| UNKNOWN_KEY)?;
            self.key_epochs[operator.to_offset()] = evaluation.key_epoch;
        }
        Ok(())
    }

    /// Tries three of `candidates`, and the other subsets if they would give other outputs.
    pub(super) async fn search(
        &mut self,
        exchange: &mut Exchange,
        profile: Argon2Profile,
        candidates: &[&Candidate],
    ) -> Result<SearchResult, ClientError> {
        let answers: Vec<_> = candidates.iter().map(|candidate| candidate.get_answer()).collect();
        let operators: OperatorSet = answers.iter().map(|answer| answer.operator).collect();
        let mut subsets: Vec<_> = iter_subsets(operators, THRESHOLD).collect();
        let opening_subset = exchange.operation.opening_subset;
        if let Some(index) = subsets.iter().position(|subset| Some(*subset) == opening_subset) {
            let subset = subsets.remove(index);
            subsets.insert(0, subset);
        }
        for (index, subset) in subsets.into_iter().enumerate() {
            let (members, others): (Vec<Answer<'_>>, Vec<_>) =
                answers.iter().partition(|answer| subset.contains(answer.operator));
            let members = [members[0], members[1], members[2]];
            let Ok(output) = self.login.combine(&members) else { continue };
            let stretched = self.stretch(exchange, &output, profile).await?;
            if let Ok(envelope) = self.login.open_envelope(&output, &stretched, &answers) {
                let sessions = self.finish(&envelope, candidates);
                if sessions.iter().flatten().count() >= THRESHOLD {
                    exchange.operation.opening_subset = Some(subset);
                    // The additional runs that liars cause must not use up the timeout.
                    if self.stretched.len() > 1 {
                        exchange.operation.extend_deadline(MIN_TIME_AFTER_SEARCH);
                    }
                    return Ok(SearchResult::Opened(envelope, sessions));
                }
            }
            if index == 0 && others.into_iter().all(|other| is_on_polynomial(&members, other)) {
                return Ok(SearchResult::Rejected { is_consistent: true });
            }
        }
        Ok(SearchResult::Rejected { is_consistent: false })
    }

    /// Completes the handshake of each candidate that holds `envelope` and has a valid MAC.
    pub(super) fn finish(
        &self,
        envelope: &OpenedEnvelope,
        candidates: &[&Candidate],
    ) -> Vec<Option<ClientSession>> {
        let answers = candidates.iter().map(|it| (it.get_answer(), &it.context[..]));
        let sessions = self.login.finish(envelope, &answers.collect::<Vec<_>>());
        sessions.into_iter().map(Result::ok).collect()
    }

    /// Runs Argon2id once per distinct output, however often the login retries.
    async fn stretch(
        &mut self,
        exchange: &mut Exchange,
        output: &OprfOutput,
        profile: Argon2Profile,
    ) -> Result<StretchedOutput, ClientError> {
        let known = self.stretched.iter().find(|known| known.1 == profile && known.0 == *output);
        if let Some((.., stretched)) = known {
            return Ok(stretched.clone());
        }
        let task = exchange.operation.client.stretch(output.clone(), profile);
        let start_time = exchange.get_time();
        let stretched = exchange.run_concurrently(task).await?;
        // Further runs always count toward the timeout, because liars cause them.
        if exchange.operation.client.config.exclude_argon2_from_timeout && self.stretched.is_empty()
        {
            let duration = exchange.get_time() - start_time;
            exchange.operation.deadline = exchange.operation.deadline.saturating_add(duration);
        }
        if self.stretched.len() == MAX_STRETCHED_COUNT {
            self.stretched.remove(0);
        }
        self.stretched.push((output.clone(), profile, stretched.clone()));
        Ok(stretched)
    }
}

impl Candidate {
    fn get_answer(&self) -> Answer<'_> {
        Answer { operator: self.operator, ke2: &self.evaluation.ke2 }
    }
}
