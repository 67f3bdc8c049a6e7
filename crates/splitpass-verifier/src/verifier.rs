//! The policy of a back end: when it accepts a login by itself, and when it asks the operators.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use parking_lot::Mutex;
use splitpass_client_core::{PlatformRng, Username};
use splitpass_crypto::Zeroizing;
use splitpass_protocol::cluster::Settings;
use splitpass_protocol::encoding::hash_with_domain;
use splitpass_protocol::statement::Certified;

use crate::challenge::{
    CHALLENGE_LIFETIME, ChallengeOrigin, StoredChallenge, VerifierId, build_challenge_nonce,
    is_challenge_nonce,
};
use crate::clock::ClockReading;
use crate::derived_challenge::DerivedChallenge;
use crate::offline::OfflineVerifier;
use crate::store::{ExpiringMap, MemoryStore};
use crate::updates::ClusterUpdater;
use crate::{
    AccountId, Challenge, Client, ClientError, DEFAULT_CLOCK_TOLERANCE, Digest, ExchangeKey,
    ExpiringStore, Nonce, SessionClaims, StoreError, SymmetricKey, Token, VerifiedSession,
    VerifyError,
};

const MAX_CHALLENGE_COUNT: usize = 100_000;
const MAX_CURRENT_TOKEN_COUNT: usize = 1_000_000;
/// Lets a request that takes the whole timeout report its own error, which names the operators.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(100);

/// Verifies the logins of one cluster for one application. Clones share their state.
///
/// It asks the operators for their `cluster.json` before its first verification and then once a
/// minute. It accepts no token once [`crate::MAX_CLUSTER_AGE`] has passed since its creation and
/// since three operators last answered, so it accepts a retired key for no longer than that.
#[derive(Clone)]
pub struct Verifier(Arc<Shared>);

/// The options of a [`Verifier`].
#[derive(Clone)]
pub struct VerifierConfig {
    /// The application's name, which tokens must carry. Default: `"default"`.
    pub audience: String,
    /// The application's static key, to also accept logins without a challenge. Each of those needs
    /// a revocation check and `store`, and whoever later steals the key can derive their session keys.
    pub application_key: Option<ExchangeKey>,
    /// Must be shared by all processes that verify, and with `application_key` outlast a restart.
    /// Default: this verifier's memory, which holds only challenges.
    pub store: Option<Arc<dyn ExpiringStore>>,
    /// How far a token may be ahead of this clock or past its expiry. Default: 35 s.
    pub clock_tolerance: Duration,
    /// The most that the wall clocks of the verifiers that share `store` differ. Default: 1 s.
    /// From [`crate::LEASE_DURATION`] on, another verifier's challenge always needs a check.
    pub max_clock_skew: Duration,
}

/// What a client sends to the back end. Every field is untrusted.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct LoginRequest {
    /// The signed claims.
    pub token: Token,
    /// Shows that the sender holds the session key.
    pub proof: Digest,
    /// If present, the token must be this user's. It holds only a hash of the username.
    pub username: Option<String>,
    /// If present, the token must answer this nonce.
    pub nonce: Option<Nonce>,
}

/// The options of [`Verifier::is_current`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CheckOptions {
    /// How long the verifier reuses an answer of `true`, and so how long a session may outlast its
    /// password. Default: zero.
    pub max_age: Duration,
}

struct Shared {
    client: Client,
    config: VerifierConfig,
    id: VerifierId,
    updater: Arc<ClusterUpdater>,
    /// Holds the challenges, and the used tokens if it is [`VerifierConfig::store`].
    store: Arc<dyn ExpiringStore>,
    /// The tokens that were recently current, each with the time at which its check began.
    current_tokens: Mutex<ExpiringMap>,
    /// The attempts whose checks have used new channels within the timeout.
    #[cfg(not(target_arch = "wasm32"))]
    hedged_logins: Mutex<ExpiringMap>,
}

impl Default for VerifierConfig {
    fn default() -> Self {
        Self {
            audience: Settings::DEFAULT_AUDIENCE.to_owned(),
            application_key: None,
            store: None,
            clock_tolerance: DEFAULT_CLOCK_TOLERANCE,
            max_clock_skew: Duration::from_secs(1),
        }
    }
}

impl VerifierConfig {
    /// Fails if `application_key` has no `store`. [`Verifier::verify`] then fails in the same way
    /// for each login without a challenge, because it would accept the token again after a restart.
    pub fn check_store(&self) -> Result<(), StoreError> {
        if self.application_key.is_some() && self.store.is_none() {
            let reason = "an application key needs a store of used tokens that outlasts a restart";
            return Err(StoreError(reason.to_owned()));
        }
        Ok(())
    }
}

impl LoginRequest {
    /// Returns a request that expects no particular username or nonce.
    pub fn new(token: Token, proof: Digest) -> Self {
        Self { token, proof, username: None, nonce: None }
    }
}

impl Verifier {
    /// Creates a verifier for the cluster of `client`. It contacts no operator.
    pub fn new(client: Client, config: VerifierConfig) -> Self {
        let store = (config.store.clone())
            .unwrap_or_else(|| Arc::new(MemoryStore::new(&client, MAX_CHALLENGE_COUNT)));
        Self(Arc::new(Shared {
            id: client.get_platform().generate_bytes(),
            updater: ClusterUpdater::new(client.clone()),
            store,
            current_tokens: Mutex::new(ExpiringMap::new(MAX_CURRENT_TOKEN_COUNT)),
            #[cfg(not(target_arch = "wasm32"))]
            hedged_logins: Mutex::new(ExpiringMap::new(MAX_CHALLENGE_COUNT)),
            client,
            config,
        }))
    }

    /// Returns a fresh nonce and key for one login within five minutes.
    ///
    /// Have the client fetch it when the user submits the password. A login that arrives within
    /// [`crate::LEASE_DURATION`] of this call needs no revocation check.
    pub async fn create_challenge(&self) -> Result<Challenge, VerifyError> {
        let Shared { client, config, store, .. } = &*self.0;
        let key = ExchangeKey::generate(&mut PlatformRng(client.get_platform()));
        let (nonce, public_key) =
            (build_challenge_nonce(client.get_platform().generate_bytes()), key.get_public_key());
        let stored = StoredChallenge { key, origin: self.begin_challenge() };
        let challenge_key = build_challenge_key(&nonce);
        if !store.add(&challenge_key, &stored.encode(), CHALLENGE_LIFETIME).await? {
            let reason = "`add` returned false for a new challenge's key";
            return Err(StoreError(reason.to_owned()).into());
        }
        Ok(Challenge { audience: config.audience.clone(), nonce, public_key })
    }

    /// Accepts a login once, and never after the acknowledgement of a change, reset or deletion.
    ///
    /// Unless the login answers a challenge that is younger than [`crate::LEASE_DURATION`], this
    /// asks three operators whether its password is current.
    pub async fn verify(&self, request: &LoginRequest) -> Result<VerifiedSession, VerifyError> {
        let Shared { client, config, id, store, .. } = &*self.0;
        let claims = request.token.decode()?.statement;
        request.check_claims(&claims)?;
        let challenge_key = build_challenge_key(&claims.nonce);
        let stored_text = Zeroizing::new(store.get(&challenge_key).await?);
        let now = ClockReading::read(client);
        let challenge = stored_text.as_deref().and_then(StoredChallenge::decode);
        if challenge.as_ref().is_some_and(|challenge| challenge.origin.is_expired(*id, now)) {
            return Err(VerifyError::UnknownChallenge);
        }
        // The use of a challenge's token is recorded only by the deletion of the challenge.
        let key = (challenge.as_ref().map(|challenge| &challenge.key))
            .or(config.application_key.as_ref().filter(|_| !is_challenge_nonce(&claims.nonce)))
            .ok_or(VerifyError::UnknownChallenge)?;
        if challenge.is_none() {
            config.check_store()?;
        }
        let origin = challenge.as_ref().map(|challenge| challenge.origin);
        let (session, is_leased) =
            self.check_login_with_timeout(request, claims.account, key, origin).await?;

        // Only a valid proof uses up a challenge: operators see the token and could otherwise do so.
        let is_first_use = if let Some(challenge) = &challenge {
            self.use_challenge(request, &challenge_key, challenge, is_leased).await?
        } else {
            // The verifier with the slowest clock accepts the token longest.
            let remaining = session.get_expiry().saturating_duration_since(now.wall_time);
            let lifetime = remaining.saturating_add(config.max_clock_skew);
            let is_new = store.add(&format!("token/{}", claims.attempt), "used", lifetime).await?;
            // While this call waited, the entry of an earlier use may have expired with the token.
            is_new && client.get_platform().get_wall_time() < session.get_expiry()
        };
        is_first_use.then_some(session).ok_or(VerifyError::Replayed)
    }

    /// Asks three operators whether a verified token's password is still current, also after the
    /// token's expiry and the retirement of its keys.
    ///
    /// From [`CheckOptions::max_age`] after an acknowledged change, reset or deletion, the answer is
    /// never `true`.
    pub async fn is_current(
        &self,
        token: &Token,
        options: &CheckOptions,
    ) -> Result<bool, VerifyError> {
        let Shared { client, current_tokens, .. } = &*self.0;
        let certified = token.decode()?;
        let key = hash_with_domain("splitpass/1/current-token", &certified).to_string();
        let now = ClockReading::read(client);
        let check_time = current_tokens.lock().get(&key, now).map(|entry| entry.time);
        if check_time.is_some_and(|time| time.get_max_age(now) < options.max_age) {
            return Ok(true);
        }
        let is_current = interpret_check(client.check_session(&certified).await)?;
        let mut current_tokens = current_tokens.lock();
        current_tokens.remove(&key);
        if is_current && !options.max_age.is_zero() {
            current_tokens.add(&key, "", options.max_age, now);
        }
        Ok(is_current)
    }

    /// As [`Self::create_challenge`], but stores nothing. Whoever has `secret` can derive the
    /// session key of each such login from its token.
    #[doc(hidden)]
    pub fn derive_challenge(&self, secret: &SymmetricKey) -> Challenge {
        let random_bytes = self.0.client.get_platform().generate_bytes();
        let challenge = DerivedChallenge::new(secret, self.begin_challenge(), random_bytes);
        let (nonce, public_key) = (challenge.nonce, challenge.derive_key().get_public_key());
        Challenge { audience: self.0.config.audience.clone(), nonce, public_key }
    }

    /// As [`Self::verify`], for [`Self::derive_challenge`] with one of `secrets`. **It accepts a
    /// login repeatedly**, so the caller must refuse a repeated nonce for the challenge's lifetime.
    #[doc(hidden)]
    pub async fn verify_derived(
        &self,
        request: &LoginRequest,
        secrets: &[SymmetricKey],
    ) -> Result<Certified<SessionClaims>, VerifyError> {
        let Shared { client, id, .. } = &*self.0;
        let certified = request.token.decode()?;
        let claims = &certified.statement;
        request.check_claims(claims)?;
        let (key, origin) = DerivedChallenge::parse(claims.nonce, secrets)
            .map(|challenge| (challenge.derive_key(), challenge.read_origin(*id)))
            .filter(|(_, origin)| !origin.is_expired(*id, ClockReading::read(client)))
            .ok_or(VerifyError::UnknownChallenge)?;
        self.check_login_with_timeout(request, claims.account, &key, Some(origin)).await?;
        Ok(certified)
    }

    /// Returns whether the operators' lease shows that the password of the login with `nonce` is
    /// still current. [`Self::verify_derived`] must have accepted that login.
    #[doc(hidden)]
    pub fn is_leased(&self, nonce: Nonce, secrets: &[SymmetricKey]) -> bool {
        let origin = DerivedChallenge::parse(nonce, secrets).map(|it| it.read_origin(self.0.id));
        !self.get_remaining_lease(origin).is_zero()
    }

    fn begin_challenge(&self) -> ChallengeOrigin {
        self.0.updater.prepare_verification();
        ChallengeOrigin { issuer: self.0.id, creation: ClockReading::read(&self.0.client) }
    }

    /// Deletes `challenge` from the store, and returns whether it existed.
    async fn use_challenge(
        &self,
        request: &LoginRequest,
        challenge_key: &str,
        challenge: &StoredChallenge,
        was_leased: bool,
    ) -> Result<bool, VerifyError> {
        let store = &self.0.store;
        let is_first_use = store.delete(challenge_key).await?;
        let remaining_lease = self.get_remaining_lease(Some(challenge.origin));
        if !is_first_use || !was_leased || !remaining_lease.is_zero() {
            return Ok(is_first_use);
        }
        // A slow store has outlasted the lease.
        let result = self.is_login_current(request).await;
        if result.is_err() {
            store.add(challenge_key, &challenge.encode(), CHALLENGE_LIFETIME).await?;
        }
        result?.then_some(true).ok_or(VerifyError::Revoked)
    }

    fn get_remaining_lease(&self, origin: Option<ChallengeOrigin>) -> Duration {
        let Shared { client, config, id, .. } = &*self.0;
        origin.map_or(Duration::ZERO, |origin| {
            origin.get_remaining_lease(*id, ClockReading::read(client), config.max_clock_skew)
        })
    }

    async fn check_login_with_timeout(
        &self,
        request: &LoginRequest,
        account: AccountId,
        key: &ExchangeKey,
        origin: Option<ChallengeOrigin>,
    ) -> Result<(VerifiedSession, bool), VerifyError> {
        let (client, check) = (&self.0.client, self.check_login(request, account, key, origin));
        let timeout = client.get_timeout().saturating_add(TIMEOUT_MARGIN);
        match select(pin!(check), client.get_platform().sleep(timeout)).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => {
                let detail = "no three answered within the timeout".to_owned();
                Err(VerifyError::Unavailable(ClientError::Unavailable(detail)))
            }
        }
    }

    /// Runs the checks that may wait for operators. Also returns whether the lease replaced one.
    async fn check_login(
        &self,
        request: &LoginRequest,
        account: AccountId,
        key: &ExchangeKey,
        origin: Option<ChallengeOrigin>,
    ) -> Result<(VerifiedSession, bool), VerifyError> {
        let (updater, get_remaining_lease) = (&self.0.updater, || self.get_remaining_lease(origin));
        let mut update_result = updater.limit_age(account, get_remaining_lease()).await;
        let mut result = self.verify_signatures(request, key);
        if update_result.is_ok() && result.as_ref().is_err_and(VerifyError::may_need_cluster_update)
        {
            update_result = updater.update().await;
            result = self.verify_signatures(request, key);
            // One operator's answer proves a new key.
            update_result = update_result.or_else(|error| result.as_ref().map(drop).or(Err(error)));
        }
        let session = match (result, update_result) {
            (Err(error), _) if !error.may_need_cluster_update() => return Err(error),
            // The operators may have retired the token's keys, or could not name them.
            (_, Err(cause)) => return Err(VerifyError::Unavailable(cause)),
            (result, Ok(())) => result?,
        };
        // The lease may have ended during an update of `cluster.json`.
        let is_leased = !get_remaining_lease().is_zero();
        if !is_leased && !self.is_login_current(request).await? {
            return Err(VerifyError::Revoked);
        }
        Ok((session, is_leased))
    }

    /// Asks three operators about a login whose signatures and proof are valid.
    async fn is_login_current(&self, request: &LoginRequest) -> Result<bool, VerifyError> {
        let (client, token) = (&self.0.client, request.token.decode()?);
        // Replays are refused only after the check, and must not each get the rank of a login.
        #[cfg(not(target_arch = "wasm32"))]
        let may_hedge = || {
            let (key, now) = (token.statement.attempt.to_string(), ClockReading::read(client));
            self.0.hedged_logins.lock().add(&key, "", client.get_timeout(), now)
        };
        #[cfg(target_arch = "wasm32")]
        let may_hedge = || true;
        interpret_check(client.check_login(&token, may_hedge).await)
    }

    /// Runs the [`OfflineVerifier`] with the client's `cluster.json`.
    fn verify_signatures(
        &self,
        request: &LoginRequest,
        key: &ExchangeKey,
    ) -> Result<VerifiedSession, VerifyError> {
        let Shared { client, config, .. } = &*self.0;
        client.verify_with_provisional_keys(|cluster| {
            OfflineVerifier::new(cluster, &config.audience)
                .with_clock_tolerance(config.clock_tolerance)
                .verify(&request.token, &request.proof, key, client.get_platform().get_wall_time())
        })
    }
}

impl LoginRequest {
    fn check_claims(&self, claims: &SessionClaims) -> Result<(), VerifyError> {
        let is_account_of = |username| {
            Username::parse(username)
                .is_ok_and(|username| username.derive_account(&claims.cluster_id) == claims.account)
        };
        if !self.username.as_deref().is_none_or(is_account_of) {
            Err(VerifyError::WrongUsername)
        } else if self.nonce.is_some_and(|nonce| nonce != claims.nonce) {
            Err(VerifyError::WrongNonce)
        } else {
            Ok(())
        }
    }
}

/// A token that three operators refuse is not current.
fn interpret_check(result: Result<bool, ClientError>) -> Result<bool, VerifyError> {
    match result {
        Err(ClientError::InvalidCredentials) => Ok(false),
        result => result.map_err(VerifyError::Unavailable),
    }
}

fn build_challenge_key(nonce: &Nonce) -> String {
    format!("challenge/{nonce}")
}
