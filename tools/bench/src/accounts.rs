//! The usernames, passwords and device keys of test accounts, all derived from a public seed.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use splitpass_client_core::{
    ClientError, Password, RecoveryCode, Registration, Username, build_credential,
};
use splitpass_crypto::{SigningKey, compute_digest};
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::cluster::Cluster;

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
        let mut rng = ChaCha8Rng::from_seed(self.derive_seed("splitpass-bench dealing", index));
        let username = Username::parse(&self.build_username(index))?;
        let password = Password::parse(&self.build_password(index, 0))?;
        let (account, device_key) =
            (username.derive_account(cluster.get_id()), self.derive_device_key(index));
        let recovery_code = RecoveryCode::generate(&mut rng);
        let value = WriteValue::Register {
            credential: build_credential(cluster, &username, &password, &device_key, &mut rng)?,
            recovery_key: recovery_code.derive_key(&account).get_public_key(),
        };
        Ok(Registration { account, value, recovery_code, device_key, username, password })
    }

    fn derive_seed(&self, domain: &str, index: u64) -> [u8; 32] {
        compute_digest(domain, &[self.prefix.as_bytes(), &index.to_le_bytes()]).0
    }
}
