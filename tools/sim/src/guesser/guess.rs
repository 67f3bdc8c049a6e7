//! One blinded password and the evaluations collected for it.

use itertools::Itertools as _;
use splitpass_crypto::{
    Answer, ClientLogin, Digest, OpenedEnvelope, OprfOutput, SigningKey, SymmetricKey,
};
use splitpass_protocol::context::{
    build_opaque_context, build_owner_proof_input, build_password_proof_input,
};
use splitpass_protocol::message::{
    Evaluation, FinishRequest, OwnerProof, PasswordProof, Refusal, Request, Response, StartRequest,
    StartResponse,
};
use splitpass_protocol::{AttemptId, OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use super::Guesser;

/// One password, and each operator's latest evaluation of it.
pub struct Guess {
    /// The next start request. A test may change any field between two rounds.
    pub request: StartRequest,
    guesser: Guesser,
    login: ClientLogin,
    received: [Option<Received>; OPERATOR_COUNT],
    envelope: Option<OpenedEnvelope>,
}

/// What the collected evaluations say about the password.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// No three evaluations combine.
    Undecided,
    /// Three evaluations with equal version tags do not open the envelope.
    Wrong,
    /// Three evaluations open the envelope.
    Correct,
}

struct Received {
    version_tag: Digest,
    evaluation: Evaluation,
    opaque_context: Vec<u8>,
}

impl Guess {
    pub(super) fn new(guesser: Guesser, login: ClientLogin, request: StartRequest) -> Self {
        Self { request, guesser, login, received: Default::default(), envelope: None }
    }

    /// Returns the identifier under which operators record the guess.
    pub fn get_attempt(&self) -> AttemptId {
        let blinded_element = self.request.ke1.get_blinded_element();
        AttemptId::derive(self.guesser.cluster.get_id(), &self.request.account, &blinded_element)
    }

    /// Sets the request's timestamp to the current time.
    pub fn renew_timestamp(&mut self) {
        self.request.timestamp = self.guesser.platform.get_wall_time();
    }

    /// Signs the request, with its current timestamp, for the reserved part of the guess limit.
    pub fn add_device_proof(&mut self, device_key: &SigningKey) {
        let input = build_owner_proof_input(&self.get_attempt(), self.request.timestamp);
        self.request.owner_proof = Some(OwnerProof::Device(device_key.sign(&input)));
    }

    /// Signs the request, with its current timestamp, as the holder of `ticket`.
    pub fn add_ticket_proof(&mut self, ticket: &splitpass_client_core::Ticket) {
        let input = build_owner_proof_input(&self.get_attempt(), self.request.timestamp);
        self.request.owner_proof = Some(OwnerProof::Ticket(ticket.build_proof(&input)));
    }

    /// Sends the request to `operators` at once, keeps the evaluations and returns all outcomes.
    pub async fn request_evaluations(
        &mut self,
        operators: &[OperatorIndex],
    ) -> Vec<Result<StartResponse, Refusal>> {
        let request = Request::Start(self.request.clone());
        let results = self.guesser.broadcast_request(operators, &request).await;
        let record_result = |(operator, result): (&OperatorIndex, Result<Response, Refusal>)| {
            let Response::Start(response) = result? else {
                return Err(Refusal::InvalidRequest("the response is not a start".to_owned()));
            };
            self.record_response(*operator, &response);
            Ok(*response)
        };
        operators.iter().zip(results).map(record_result).collect()
    }

    /// Sends the start to all operators, and returns whether three have served it. It keeps no answer.
    pub async fn request_quorum(&self) -> bool {
        let results = self.guesser.client.ask_quorum(&Request::Start(self.request.clone())).await;
        results.iter().flatten().filter(|reply| reply.result.is_ok()).count() >= THRESHOLD
    }

    /// As [`Self::request_evaluations`], but reserves first and claims only if all `operators` have
    /// room, so that no budget goes to a guess that cannot complete.
    pub async fn request_reserved_evaluations(&mut self, operators: &[OperatorIndex]) {
        self.request.claim_reservation = false;
        let has_room = self.request_evaluations(operators).await.iter().all(Result::is_ok);
        self.request.claim_reservation = true;
        if has_room {
            self.request_evaluations(operators).await;
        } else {
            let request =
                Request::Release { account: self.request.account, attempt: self.get_attempt() };
            self.guesser.broadcast_request(operators, &request).await;
        }
    }

    /// Returns whether three evaluations have equal version tags, which makes this one guess.
    pub fn is_decided(&self) -> bool {
        let tags = self.received.iter().flatten().map(|received| received.version_tag);
        tags.counts().into_values().any(|count| count >= THRESHOLD)
    }

    /// Interpolates the evaluations of `operators`, whatever their version tags.
    pub fn compute_oprf_output(&self, operators: [OperatorIndex; THRESHOLD]) -> Option<OprfOutput> {
        let [first, second, third] = operators.map(|operator| self.get_answer(operator));
        self.login.combine(&[first?, second?, third?]).ok()
    }

    /// Tries every three evaluations, whatever their version tags, with one Argon2id run each.
    pub async fn test_password(&mut self) -> Verdict {
        let Guesser { cluster, platform, .. } = &self.guesser;
        let settings = cluster.get_settings();
        let answers: Vec<_> =
            OperatorIndex::ALL.iter().filter_map(|operator| self.get_answer(*operator)).collect();
        for operators in super::SUBSETS {
            let profile = (self.received[operators[0].to_offset()].as_ref())
                .and_then(|first| settings.get_argon2_profile(first.evaluation.argon2_profile));
            if let (Some(output), Some(profile)) = (self.compute_oprf_output(operators), profile)
                && let Ok(stretched) = platform.stretch(output.clone(), *profile).await
                && let Ok(envelope) = self.login.open_envelope(&output, &stretched, &answers)
            {
                self.envelope = Some(envelope);
                return Verdict::Correct;
            }
        }
        if self.is_decided() { Verdict::Wrong } else { Verdict::Undecided }
    }

    /// After [`Verdict::Correct`], returns the finish request for `operator` and the session key
    /// that encrypts its response.
    pub fn build_finish(&self, operator: OperatorIndex) -> Option<(FinishRequest, SymmetricKey)> {
        let received = self.received[operator.to_offset()].as_ref()?;
        let answers = [(self.get_answer(operator)?, &received.opaque_context[..])];
        let session = self.login.finish(self.envelope.as_ref()?, &answers).pop()?.ok()?;
        let request = FinishRequest {
            account_key: None,
            account: self.request.account,
            handshake: received.evaluation.handshake,
            ke3: session.ke3,
            signature: None,
            expiry: None,
            ticket: None,
        };
        Some((request, session.session_key))
    }

    /// After [`Verdict::Correct`], returns this password's proof for the attempt of `guess`.
    pub fn build_password_proof(&self, guess: &Self) -> Option<PasswordProof> {
        let input = build_password_proof_input(&guess.get_attempt());
        let blinded_element = guess.request.ke1.get_blinded_element();
        Some(PasswordProof { blinded_element, signature: self.envelope.as_ref()?.sign(&input) })
    }

    fn record_response(&mut self, operator: OperatorIndex, response: &StartResponse) {
        let StartRequest { account, purpose, timestamp, .. } = &self.request;
        if let StartResponse { version_tag, epochs, evaluation: Some(evaluation) } = response {
            self.received[operator.to_offset()] = Some(Received {
                version_tag: *version_tag,
                evaluation: evaluation.clone(),
                opaque_context: build_opaque_context(
                    account, purpose, *timestamp, epochs, operator,
                ),
            });
        }
    }

    fn get_answer(&self, operator: OperatorIndex) -> Option<Answer<'_>> {
        let received = self.received[operator.to_offset()].as_ref()?;
        Some(Answer { operator, ke2: &received.evaluation.ke2 })
    }
}
