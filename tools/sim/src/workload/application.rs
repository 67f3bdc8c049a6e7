//! The application's part of a login, and a thief's attempts to be accepted after a write.

use rand::RngExt as _;
use rand::seq::SliceRandom as _;
use splitpass_client_core::PlatformRng;
use splitpass_crypto::SymmetricKey;
use splitpass_history::{Action, Outcome};
use splitpass_protocol::cluster::{Cluster, KeyPolicy, Settings, SignatureError};
use splitpass_protocol::{Nonce, OperatorIndex, THRESHOLD};
use splitpass_verifier::{Challenge, LoginRequest, VerifyError};

use super::{Caller, HeldLogin, Workload, format_password, sample_duration};

impl Workload {
    /// Logs in with the account's password, but holds back the last operators' handshakes, or only
    /// the token, until after `write`. Then presents the token.
    pub async fn run_held_login(
        &self,
        caller: Caller,
        account: usize,
        write: impl Future<Output = ()>,
    ) {
        let Some(password) = self.accounts[account].lock().list_candidates().first().copied()
        else {
            return;
        };
        let (platform, rng) = (&*caller.platform, &mut PlatformRng(&*caller.platform));
        let mut operators = OperatorIndex::ALL;
        operators.shuffle(rng);
        let (early_operators, late_operators) = operators.split_at(rng.random_range(1..=THRESHOLD));
        let challenge = self.sample_challenge(&caller).await;
        let (username, text) = (self.format_username(account), format_password(password));
        let (cluster, driver) = (caller.cluster.clone(), caller.platform.clone());
        let mut login = HeldLogin::new(cluster, driver, &username, &text, challenge);

        let recording = self.start_recording(account, Action::Login { password }, &operators);
        if !login.open_envelope(&operators[..THRESHOLD]).await {
            return;
        }
        for operator in early_operators {
            login.collect_signature(*operator).await;
        }
        write.await;
        for operator in late_operators {
            if login.build_request().is_none() {
                login.collect_signature(*operator).await;
            }
        }
        drop(recording);
        platform.sleep(sample_duration(rng, 0.001, 5.0)).await;
        // A malicious operator's signature may be invalid, and a key may have been retired.
        let is_signed = |(_, request): &(_, LoginRequest)| {
            (request.token.decode())
                .is_ok_and(|it| caller.cluster.verify_quorum(&it, KeyPolicy::Active).is_ok())
        };
        if let Some((generation, request)) = login.build_request().filter(is_signed) {
            self.run_verification(account, generation, &request, None).await;
        }
    }

    /// Returns a new challenge, or sometimes the application's static key with the client's nonce.
    pub(super) async fn sample_challenge(&self, caller: &Caller) -> Challenge {
        if PlatformRng(&*caller.platform).random_bool(0.8) {
            return self.verifier.create_challenge().await.expect("the memory store evicts");
        }
        Challenge {
            audience: Settings::DEFAULT_AUDIENCE.to_owned(),
            nonce: Nonce(caller.platform.generate_bytes()),
            public_key: self.application_key,
        }
    }

    /// Records the application's verdict. It must derive `session_key`, if that is given.
    pub(super) async fn run_verification(
        &self,
        account: usize,
        generation: u64,
        request: &LoginRequest,
        session_key: Option<&SymmetricKey>,
    ) {
        let mut recording =
            self.start_recording(account, Action::Verify { generation }, &OperatorIndex::ALL);
        recording.operation.outcome = match self.verifier.verify(request).await {
            Ok(session) if session_key.is_none_or(|key| *key == session.session_key) => {
                Outcome::Ok { version: session.claims.generation }
            }
            Ok(_) => Outcome::Invalid,
            Err(VerifyError::Signature(SignatureError::RetiredKeyEpoch(..)))
                if self.has_retired_signature(request) =>
            {
                Outcome::Abandoned
            }
            Err(error) => {
                self.refusals.lock().push((recording.operation.start_us, error.to_string()));
                match error {
                    VerifyError::Revoked => Outcome::Rejected,
                    VerifyError::Unavailable(_) => Outcome::Unavailable,
                    _ => Outcome::Invalid,
                }
            }
        };
    }

    /// Notes the keys that `cluster` retires. The application may refuse a token that one of them signed.
    pub fn record_retirements(&self, cluster: &Cluster) {
        *self.oldest_active_epochs.lock() =
            OperatorIndex::ALL.map(|it| cluster.get_operator(it).get_oldest_active_epoch());
    }

    fn has_retired_signature(&self, request: &LoginRequest) -> bool {
        let epochs = *self.oldest_active_epochs.lock();
        request.token.decode().is_ok_and(|token| {
            token.signatures.iter().any(|it| it.key_epoch < epochs[it.operator.to_offset()])
        })
    }
}
