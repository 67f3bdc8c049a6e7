//! Five operators that hold one credential.

use std::array;
use std::sync::Arc;

use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};
use splitpass_crypto::*;

pub const PASSWORD: &[u8] = b"correct horse battery staple";
pub const CLUSTER_ID: [u8; 32] = [7; 32];
pub const CONTEXT: &[u8] = b"context";

pub struct Fixture {
    pub rng: ChaCha8Rng,
    pub server_keys: [Arc<ExchangeKey>; OPERATOR_COUNT],
    pub credential: NewCredential,
}

impl Fixture {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let server_keys = array::from_fn(|_| Arc::new(ExchangeKey::generate(&mut rng)));
        Self { server_keys, credential: deal_credential(PASSWORD, &mut rng), rng }
    }

    pub fn start_login(&mut self, password: &[u8]) -> ClientLogin {
        let keys = self.server_keys.each_ref().map(|key| key.get_public_key());
        ClientLogin::start(password, &CLUSTER_ID, &keys, &mut self.rng).unwrap()
    }

    /// Returns each operator's job, in index order.
    pub fn build_jobs(&mut self, ke1: &Ke1) -> [StartJob; OPERATOR_COUNT] {
        array::from_fn(|offset| {
            let mut seed = Zeroizing::new([0; 32]);
            self.rng.fill_bytes(&mut *seed);
            StartJob {
                ke1: *ke1,
                share: self.credential.shares[offset].clone(),
                oprf_context: CONTEXT.to_vec(),
                record: self.credential.record,
                opaque_context: CONTEXT.to_vec(),
                server_key: Arc::clone(&self.server_keys[offset]),
                cluster_id: CLUSTER_ID,
                seed,
            }
        })
    }

    /// Starts a login and evaluates it at all operators, after `modify_jobs`.
    pub fn run_start(
        &mut self,
        password: &[u8],
        modify_jobs: impl FnOnce(&mut [StartJob; OPERATOR_COUNT]),
    ) -> (ClientLogin, Vec<StartOutput>) {
        let login = self.start_login(password);
        let mut jobs = self.build_jobs(login.get_ke1());
        modify_jobs(&mut jobs);
        (login, evaluate_batch(&jobs).into_iter().map(Result::unwrap).collect())
    }
}

pub fn deal_credential(password: &[u8], rng: &mut ChaCha8Rng) -> NewCredential {
    let dealer = Dealer::new(password, rng).unwrap();
    dealer.finish(&stretch(dealer.get_oprf_output(), &Argon2Profile::MINIMAL).unwrap(), &CLUSTER_ID)
}

pub fn get_answers<const N: usize>(
    outputs: &[StartOutput],
    offsets: [usize; N],
) -> [Answer<'_>; N] {
    offsets.map(|offset| Answer { operator: OperatorIndex::ALL[offset], ke2: &outputs[offset].ke2 })
}

pub fn open_envelope(
    login: &ClientLogin,
    answers: &[Answer<'_>; THRESHOLD],
) -> Result<OpenedEnvelope, CryptoError> {
    let output = login.combine(answers)?;
    login.open_envelope(&output, &stretch(&output, &Argon2Profile::MINIMAL)?, answers)
}

/// Lists the offsets of the ten subsets of three operators.
pub fn list_subsets() -> impl Iterator<Item = [usize; THRESHOLD]> {
    (0..5).flat_map(|third| {
        (0..third).flat_map(move |second| (0..second).map(move |first| [first, second, third]))
    })
}

pub fn run_on_every_backend(test: impl Fn()) {
    Backend::list_supported().into_iter().for_each(|backend| backend.run_with(&test));
}
