//! The usernames, passwords and device keys of test accounts, all derived from a public seed.

use std::sync::Arc;

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use splitpass_client_core::{
    ClientError, Password, RecoveryCode, Registration, Username, build_credential,
};
use splitpass_crypto::{
    Answer, ClientLogin, Dealer, ExchangeKey, Ke2, OpaqueRecord, OpenedEnvelope, Share, SigningKey,
    StartJob, Zeroizing, compute_digest, evaluate_batch, stretch,
};
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::{AccountId, OperatorIndex, THRESHOLD};

/// An unbounded family of accounts, numbered from 0.
#[derive(Clone, Debug)]
pub struct AccountSet {
    prefix: String,
}

impl AccountSet {
    /// Returns the accounts that `preload --seed` registers. Their passwords never change.
    pub fn from_seed(seed: u64) -> Self {
        Self { prefix: format!("user-{seed}") }
    }

    /// Returns accounts that no other run uses.
    pub fn generate() -> Self {
        Self { prefix: format!("run-{:016x}", rand::random::<u64>()) }
    }

    /// Returns the username of account `index`, in normalized form.
    pub fn build_username(&self, index: u64) -> String {
        format!("{}-{index}", self.prefix)
    }

    /// Returns password `number` of account `index`. Registration sets password 0.
    pub fn build_password(&self, index: u64, number: u64) -> String {
        format!("password {number} of {}-{index}", self.prefix)
    }

    /// Returns the device key that [`Self::build_registration`] installs.
    pub fn derive_device_key(&self, index: u64) -> SigningKey {
        SigningKey::from_seed(&self.derive_seed("splitpass-bench device key", index))
    }

    /// Deals the credential of account `index`.
    ///
    /// The result is deterministic, so an interrupted preload repeats the identical value.
    pub fn build_registration(
        &self,
        cluster: &Cluster,
        index: u64,
    ) -> Result<Registration, ClientError> {
        let (username, password, recovery_code, mut rng) = self.derive_dealing_inputs(index)?;
        let (account, device_key) =
            (username.derive_account(cluster.get_id()), self.derive_device_key(index));
        let value = WriteValue::Register {
            credential: build_credential(cluster, &username, &password, &device_key, &mut rng)?,
            recovery_key: recovery_code.derive_key(&account).get_public_key(),
        };
        Ok(Registration { account, value, recovery_code, device_key, username, password })
    }

    /// Starts a login of account `index`, and opens its envelope by repeating the dealing.
    pub(crate) fn open_envelope(
        &self,
        cluster: &Cluster,
        index: u64,
    ) -> Result<(AccountId, ClientLogin, OpenedEnvelope)> {
        let (username, password, _, mut rng) = self.derive_dealing_inputs(index)?;
        let (cluster_id, settings) = (cluster.get_id(), cluster.get_settings());
        let oprf_input = password.build_oprf_input(cluster_id, &username);
        let dealer = Dealer::new(&oprf_input, &mut rng)?;
        let profile = settings.get_argon2_profile(settings.current_argon2_profile);
        let stretched = stretch(dealer.get_oprf_output(), profile.context("no Argon2 profile")?)?;
        let record = dealer.finish(&stretched, &cluster_id.0).record;
        let (login, ke2) = start_login(cluster, &oprf_input, record)?;
        let answers = OperatorIndex::ALL.map(|operator| Answer { operator, ke2: &ke2 });
        let envelope =
            login.open_envelope(dealer.get_oprf_output(), &stretched, &answers[..THRESHOLD])?;
        Ok((username.derive_account(cluster_id), login, envelope))
    }

    fn derive_dealing_inputs(
        &self,
        index: u64,
    ) -> Result<(Username, Password, RecoveryCode, ChaCha8Rng), ClientError> {
        let mut rng = ChaCha8Rng::from_seed(self.derive_seed("splitpass-bench dealing", index));
        let username = Username::parse(&self.build_username(index))?;
        let password = Password::parse(&self.build_password(index, 0))?;
        Ok((username, password, RecoveryCode::generate(&mut rng), rng))
    }

    fn derive_seed(&self, domain: &str, index: u64) -> [u8; 32] {
        compute_digest(domain, &[self.prefix.as_bytes(), &index.to_le_bytes()]).0
    }
}

/// Returns a login with `oprf_input`, and an answer that holds the masked envelope of `record`.
pub(crate) fn start_login(
    cluster: &Cluster,
    oprf_input: &[u8],
    record: OpaqueRecord,
) -> Result<(ClientLogin, Ke2)> {
    let (rng, cluster_id) = (&mut rand::rng(), cluster.get_id().0);
    let server_keys =
        OperatorIndex::ALL.map(|it| cluster.get_operator(it).get_current_keys().exchange_key);
    let login = ClientLogin::start(oprf_input, &cluster_id, &server_keys, rng)?;
    let job = StartJob {
        ke1: *login.get_ke1(),
        share: Share::from_bytes(&[1; Share::LENGTH])?,
        oprf_context: Vec::new(),
        record,
        opaque_context: Vec::new(),
        server_key: Arc::new(ExchangeKey::generate(rng)),
        cluster_id,
        seed: Zeroizing::new(rand::random()),
    };
    Ok((login, evaluate_batch(&[job]).remove(0)?.ke2))
}
