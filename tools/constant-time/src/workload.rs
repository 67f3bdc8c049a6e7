//! The operations under test, through the public API, each as a function of one secret.

use std::array;
use std::hint::black_box;
use std::sync::{Arc, LazyLock};

use clap::ValueEnum;
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;
use splitpass_crypto::*;

const CLUSTER_ID: [u8; 32] = [1; 32];

static EXCHANGE_KEY: LazyLock<Element> =
    LazyLock::new(|| ExchangeKey::from_seed(&[2; 32]).get_public_key());
static SEALING_KEY: LazyLock<PublicSealingKey> =
    LazyLock::new(|| SealingKey::from_seed(&[3; 32]).get_public_key());

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub(crate) enum Workload {
    EvaluateOne,
    /// Eight jobs take the paths that share doublings and tables.
    EvaluateEight,
    Sign,
    Deal,
    OpenShare,
    /// The key exchanges of a full batch of sealed channels.
    Decapsulate,
    ClientLogin,
    /// `EvaluateOne`, and a loop over the set bits of the secret that adds a few percent to its duration.
    BranchControl,
    /// A table lookup at a secret index.
    AddressControl,
}

impl Workload {
    pub(crate) fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is skipped").get_name().to_owned()
    }

    pub(crate) fn is_control(self) -> bool {
        matches!(self, Self::BranchControl | Self::AddressControl)
    }

    /// Derives every secret input from `secret`, and returns the operation to observe.
    pub(crate) fn prepare(self, secret: [u8; 32]) -> Box<dyn Fn()> {
        let create_rng = move || ChaCha8Rng::from_seed(secret);
        match self {
            Self::EvaluateOne | Self::EvaluateEight => {
                let count = if self == Self::EvaluateOne { 1 } else { 8 };
                let jobs = vec![build_job(secret); count];
                wrap_operation(move || evaluate_batch(&jobs).remove(0))
            }
            Self::Sign => {
                let key = SigningKey::from_seed(&secret);
                key.get_public_key();
                wrap_operation(move || Ok(key.sign(b"statement")))
            }
            Self::Deal => wrap_operation(move || {
                let shares = deal_credential(secret)?.shares;
                seal_shares(&shares, &[*SEALING_KEY; _], &[[]; _], &mut create_rng())
            }),
            Self::OpenShare => {
                let key = SealingKey::from_seed(&secret);
                let (shares, recipients) =
                    (array::from_fn(|_| build_share(secret)), [key.get_public_key(); _]);
                let sealed_shares = seal_shares(&shares, &recipients, &[[]; _], &mut create_rng());
                wrap_operation(move || key.open_share(&[], &sealed_shares?[0]))
            }
            Self::Decapsulate => {
                let key = Arc::new(SealingKey::from_seed(&secret));
                let encapsulated_key = EncapsulatedKey(SEALING_KEY.0);
                let jobs = vec![DecapsulationJob { key, info: vec![5; 64], encapsulated_key }; 8];
                wrap_operation(move || {
                    decapsulate_batch(&jobs).remove(0).ok_or(CryptoError::DecryptionFailed)
                })
            }
            Self::ClientLogin => prepare_client_login(secret).expect("the inputs are valid"),
            Self::BranchControl => {
                let operation = Self::EvaluateOne.prepare(secret);
                Box::new(move || {
                    let bit_count: u32 = secret.iter().map(|byte| byte.count_ones()).sum();
                    black_box((0..4 * bit_count).fold(u64::MAX, |value, _| value / black_box(1)));
                    operation();
                })
            }
            Self::AddressControl => {
                wrap_operation(move || Ok(black_box(&[0u8; 256])[usize::from(secret[0])]))
            }
        }
    }
}

fn wrap_operation<T>(operation: impl Fn() -> Result<T, CryptoError> + 'static) -> Box<dyn Fn()> {
    Box::new(move || assert!(black_box(operation()).is_ok()))
}

/// Uses the bits of `secret` as both scalars, so that an extreme secret gives extreme digits.
fn build_share(mut secret: [u8; 32]) -> Share {
    secret[31] &= 0x0f;
    Share::from_bytes(&array::from_fn(|index| secret[index % 32])).expect("252 bits are canonical")
}

fn build_job(secret: [u8; 32]) -> StartJob {
    let element = EXCHANGE_KEY.0;
    StartJob {
        ke1: Ke1(array::from_fn(|index| element[index % 32])),
        share: build_share(secret),
        oprf_context: vec![4; 160],
        record: OpaqueRecord(array::from_fn(|index| {
            *element.get(index).unwrap_or(&secret[index % 32])
        })),
        opaque_context: Vec::new(),
        server_key: Arc::new(ExchangeKey::from_seed(&secret)),
        cluster_id: CLUSTER_ID,
        seed: Zeroizing::new(secret),
    }
}

/// Argon2id is left out: its addresses depend on its input by design.
fn skip_stretching(output: &OprfOutput) -> StretchedOutput {
    StretchedOutput::from_bytes(output.expose_secret())
}

fn deal_credential(password: [u8; 32]) -> Result<NewCredential, CryptoError> {
    let dealer = Dealer::new(&password, &mut ChaCha8Rng::from_seed(password))?;
    Ok(dealer.finish(&skip_stretching(dealer.get_oprf_output()), &CLUSTER_ID))
}

fn prepare_client_login(password: [u8; 32]) -> Result<Box<dyn Fn()>, CryptoError> {
    let (credential, job) = (deal_credential(password)?, build_job(password));
    let server_keys = [job.server_key.get_public_key(); _];
    let start_login = move || {
        let mut rng = ChaCha8Rng::from_seed(password.map(|byte| !byte));
        ClientLogin::start(&password, &CLUSTER_ID, &server_keys, &mut rng)
    };
    let (ke1, record) = (*start_login()?.get_ke1(), credential.record);
    let jobs = credential.shares.map(|share| StartJob { ke1, share, record, ..job.clone() });
    let outputs: Vec<_> =
        evaluate_batch(&jobs[..THRESHOLD]).into_iter().collect::<Result<_, _>>()?;
    Ok(wrap_operation(move || {
        let answers = array::from_fn(|offset| Answer {
            operator: OperatorIndex::ALL[offset],
            ke2: &outputs[offset].ke2,
        });
        let login = start_login()?;
        let output = login.combine(&answers)?;
        let envelope = login.open_envelope(&output, &skip_stretching(&output), &answers)?;
        login.finish(&envelope, &answers.map(|answer| (answer, &[][..]))).remove(0)
    }))
}
