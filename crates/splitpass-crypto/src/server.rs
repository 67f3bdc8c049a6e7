//! An operator's side of a login, for any number of logins at once.

use std::sync::Arc;

use curve25519_dalek::Scalar;
use subtle::ConstantTimeEq;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::backend::{Base, GroupBatch, Hash};
use crate::opaque::{self, Identities, Masking, Transcript, offset};
use crate::oprf::expand_messages;
use crate::secret::{expand_seed, redact_debug};
use crate::wire::{concatenate, get_array};
use crate::{CryptoError, ExchangeKey, Ke1, Ke2, Ke3, OpaqueRecord, Share, SymmetricKey};

/// Domain separation tag of `H2`, which binds an evaluation to its context.
const CONTEXT_TAG: &[u8] = b"splitpass-v1 3HashTDH-H2";

/// Group outputs per job: evaluation, key share and three Diffie-Hellman elements.
const SUM_COUNT: usize = 5;

/// The inputs of one `KE2`.
#[derive(Clone)]
pub struct StartJob {
    /// The client's message.
    pub ke1: Ke1,
    /// This operator's share of the account's credential.
    pub share: Share,
    /// Evaluations combine only if all three used the same bytes here.
    pub oprf_context: Vec<u8>,
    /// The account's OPAQUE record.
    pub record: OpaqueRecord,
    /// The RFC 9807 context string, which the client must reproduce.
    pub opaque_context: Vec<u8>,
    /// This operator's 3DH key.
    pub server_key: Arc<ExchangeKey>,
    /// Takes the place of the server public key in the envelope, and is the server identity.
    pub cluster_id: [u8; 32],
    /// Fresh secret randomness for the nonces and the ephemeral key. Never reuse it.
    pub seed: Zeroizing<[u8; 32]>,
}

/// The result of one [`StartJob`].
#[derive(Clone, Debug)]
pub struct StartOutput {
    /// The answer for the client.
    pub ke2: Ke2,
    /// What the operator keeps until the client's `KE3` arrives.
    pub state: ServerHandshake,
}

/// A handshake that waits for its `KE3`.
#[derive(Clone)]
pub struct ServerHandshake {
    expected_mac: Zeroizing<Hash>,
    pub(crate) session_key: Zeroizing<Hash>,
}

/// The random values of one `KE2`.
#[derive(Zeroize, ZeroizeOnDrop)]
pub(crate) struct Randomness {
    pub(crate) masking_nonce: [u8; 32],
    pub(crate) server_nonce: [u8; 32],
    pub(crate) ephemeral_key: Scalar,
}

redact_debug!(StartJob, ServerHandshake);

/// Evaluates the threshold OPRF and generates `KE2` for each job. A failed job affects no other.
pub fn evaluate_batch(jobs: &[StartJob]) -> Vec<Result<StartOutput, CryptoError>> {
    let randomness: Vec<_> = jobs.iter().map(|job| Randomness::expand(&job.seed)).collect();
    evaluate_with_randomness(jobs, &randomness, Identities::default())
}

impl ServerHandshake {
    /// Verifies `ke3` in constant time and returns the first 32 bytes of the OPAQUE session key.
    pub fn finish(&self, ke3: &Ke3) -> Result<SymmetricKey, CryptoError> {
        if !bool::from(self.expected_mac.ct_eq(&ke3.0)) {
            return Err(CryptoError::InvalidMac);
        }
        Ok(SymmetricKey::from_bytes(get_array(&*self.session_key, 0)))
    }
}

impl Randomness {
    /// RFC 9807 hashes random bytes to the ephemeral key; reducing them gives the same distribution.
    fn expand(seed: &[u8; 32]) -> Self {
        let stream = expand_seed(seed);
        Self {
            masking_nonce: *get_array(&*stream, 0),
            server_nonce: *get_array(&*stream, 32),
            ephemeral_key: Scalar::from_bytes_mod_order_wide(get_array(&*stream, 64)),
        }
    }
}

pub(crate) fn evaluate_with_randomness(
    jobs: &[StartJob],
    randomness: &[Randomness],
    identities: Identities<'_>,
) -> Vec<Result<StartOutput, CryptoError>> {
    let sums = compute_elements(jobs, randomness);
    let elements: Vec<_> = jobs.iter().zip(sums.as_chunks().0).map(validate_elements).collect();
    // A failed job continues with zeros, so that every stage has one entry per job.
    let get_elements = |index: usize| elements[index].unwrap_or([&[0; 32]; SUM_COUNT]);

    let maskings = jobs.iter().zip(randomness).map(|(job, randomness)| Masking {
        key: get_array(&job.record.0, offset::RECORD_MASKING_KEY),
        nonce: &randomness.masking_nonce,
        input: concatenate(&[&job.cluster_id, &job.record.0[offset::RECORD_ENVELOPE..]]),
    });
    let masked_responses = opaque::apply_masks(&maskings.collect::<Vec<_>>());
    let build_message = |index: usize| {
        let [evaluation, key_share, ..] = get_elements(index);
        let Randomness { masking_nonce, server_nonce: nonce, .. } = &randomness[index];
        let masked_response = &masked_responses[index];
        Ke2(concatenate(&[evaluation, masking_nonce, masked_response, nonce, key_share, &[0; 64]]))
    };
    let messages: Vec<_> = (0..jobs.len()).map(build_message).collect();

    let transcripts = jobs.iter().enumerate().map(|(index, job)| {
        let [_, _, shared_elements @ ..] = get_elements(index);
        Transcript {
            context: &job.opaque_context,
            identities: identities.resolve(get_array(&job.record.0, 0), &job.cluster_id),
            ke1: &job.ke1,
            ke2: &messages[index],
            shared_elements,
        }
    });
    let keys = opaque::derive_handshake_keys(&transcripts.collect::<Vec<_>>());

    let outputs = messages.into_iter().zip(&keys).zip(elements).map(|((mut ke2, keys), result)| {
        result?;
        ke2.0[offset::KE2_MAC..].copy_from_slice(&keys.server_mac);
        let state = ServerHandshake {
            expected_mac: Zeroizing::new(keys.client_mac),
            session_key: Zeroizing::new(keys.session_key),
        };
        Ok(StartOutput { ke2, state })
    });
    outputs.collect()
}

fn compute_elements(
    jobs: &[StartJob],
    randomness: &[Randomness],
) -> Zeroizing<Vec<Option<[u8; 32]>>> {
    let contexts: Vec<_> = jobs.iter().map(|job| [&job.oprf_context, &job.ke1.0[..32]]).collect();
    let context_hashes = expand_messages(&contexts, CONTEXT_TAG);

    let mut batch = GroupBatch::with_capacity((SUM_COUNT + 1) * jobs.len());
    for ((job, randomness), hash) in jobs.iter().zip(randomness).zip(&*context_hashes) {
        let ephemeral_key = &randomness.ephemeral_key;
        let blinded = batch.add_base(Base::Encoded(*get_array(&job.ke1.0, 0)));
        let context = batch.add_base(Base::Uniform(*hash));
        let key_share = Base::Encoded(*get_array(&job.ke1.0, offset::KE1_KEY_SHARE));
        let key_share = batch.add_base(key_share);
        let client_key = batch.add_base(Base::Encoded(*get_array(&job.record.0, 0)));
        batch.add_sum(&[(&job.share.key, blinded), (&job.share.zero, context)]);
        batch.add_sum(&[(ephemeral_key, GroupBatch::GENERATOR)]);
        batch.add_sum(&[(ephemeral_key, key_share)]);
        batch.add_sum(&[(&job.server_key.scalar, key_share)]);
        batch.add_sum(&[(ephemeral_key, client_key)]);
    }
    batch.compute()
}

fn validate_elements<'a>(
    (job, sums): (&StartJob, &'a [Option<[u8; 32]>; SUM_COUNT]),
) -> Result<[&'a [u8; 32]; SUM_COUNT], CryptoError> {
    opaque::validate_context(&job.opaque_context)?;
    match sums {
        [Some(evaluation), Some(key_share), Some(first), Some(second), Some(third)] => {
            Ok([evaluation, key_share, first, second, third])
        }
        [None, ..] => Err(CryptoError::InvalidElement("blinded element")),
        [_, _, None, ..] => Err(CryptoError::InvalidElement("client key share")),
        _ => Err(CryptoError::InvalidElement("client public key in the record")),
    }
}
