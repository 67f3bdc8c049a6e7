//! A holder of the password who spreads one login over a long time.

use std::sync::Arc;

use splitpass_client_core::{Platform, PlatformRng};
use splitpass_crypto::ExchangeKey;
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::message::{FinishPayload, Purpose, Request, Response};
use splitpass_protocol::session::{compute_proof, derive_session_key};
use splitpass_protocol::statement::{Certified, OperatorSignature, SessionClaims, Statement};
use splitpass_protocol::{OperatorIndex, THRESHOLD};
use splitpass_verifier::{Challenge, LoginRequest, Token};

use crate::guesser::{Guess, Guesser, Verdict};

/// A login whose starts, finishes and presentation each happen when the thief chooses.
pub struct HeldLogin {
    /// A test may change the request, for example its timestamp, before [`Self::open_envelope`].
    pub guess: Guess,
    guesser: Guesser,
    challenge: Challenge,
    client_key: ExchangeKey,
    signed_claims: Vec<(SessionClaims, OperatorSignature)>,
}

impl HeldLogin {
    /// Prepares a login that answers `challenge`. Sends nothing.
    pub fn new(
        cluster: Arc<Cluster>,
        platform: Arc<dyn Platform>,
        username: &str,
        password: &str,
        challenge: Challenge,
    ) -> Self {
        let client_key = ExchangeKey::generate(&mut PlatformRng(&*platform));
        let guesser = Guesser::new(cluster, platform);
        let mut guess = guesser.prepare_guess(username, password).expect("the arguments are valid");
        guess.request.purpose = Purpose::Session {
            audience: challenge.audience.clone(),
            nonce: challenge.nonce,
            client_key: client_key.get_public_key(),
        };
        Self { guess, guesser, challenge, client_key, signed_claims: Vec::new() }
    }

    /// Returns whether the evaluations of `operators` open the envelope.
    pub async fn open_envelope(&mut self, operators: &[OperatorIndex]) -> bool {
        self.guess.request_evaluations(operators).await;
        self.guess.test_password().await == Verdict::Correct
    }

    /// Runs both rounds at `operator` now, and keeps its signature.
    pub async fn collect_signature(&mut self, operator: OperatorIndex) -> Option<()> {
        self.guess.request_evaluations(&[operator]).await;
        let (request, key) = self.guess.build_finish(operator)?;
        let response = self.guesser.send_request(operator, &Request::Finish(request)).await;
        let Response::Finish(ciphertext) = response.ok()? else { return None };
        let FinishPayload { statement, signature, .. } = FinishPayload::decrypt(&key, &ciphertext)?;
        let Statement::Session(claims) = statement else { return None };
        self.signed_claims.push((claims, signature));
        Some(())
    }

    /// Returns the password generation and what the application receives, if three operators signed
    /// equal claims.
    pub fn build_request(&self) -> Option<(u64, LoginRequest)> {
        let (claims, _) = self.signed_claims.first()?;
        let equal_entries = self.signed_claims.iter().filter(|(other, _)| other == claims);
        let signatures: Vec<_> = equal_entries.map(|(_, it)| *it).take(THRESHOLD).collect();
        let certified =
            Certified { statement: claims.clone(), signatures: signatures.try_into().ok()? };
        let application_key = &self.challenge.public_key;
        let shared_secret = self.client_key.diffie_hellman(application_key).ok()?;
        let proof = compute_proof(&derive_session_key(&shared_secret, application_key, claims));
        Some((claims.generation, LoginRequest::new(Token::encode(&certified), proof)))
    }
}
