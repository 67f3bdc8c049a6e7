//! The client's side of a login with five operators.

mod schnorr;

use curve25519_dalek::Scalar;
use rand_core::CryptoRng;
use subtle::{Choice, ConstantTimeEq};
use zeroize::Zeroizing;

use crate::backend::{Base, GroupBatch, Hash};
use crate::exchange::hash_shared_element;
use crate::opaque::{
    self, EnvelopeContents, Identities, Masking, RandomizedPassword, Response, Transcript, offset,
};
use crate::oprf::OprfInput;
use crate::secret::{draw_bytes, draw_scalar, redact_debug};
use crate::share::{COMMON_DENOMINATOR, compute_lagrange_numerators};
use crate::wire::{concatenate, get_array};
use crate::{
    CryptoError, Element, Ke1, Ke2, Ke3, OPERATOR_COUNT, OperatorIndex, OprfOutput,
    StretchedOutput, SymmetricKey, THRESHOLD,
};

/// One login. All operators and all retries get the same `KE1`.
///
/// The steps are [`Self::start`], [`Self::combine`], [`crate::stretch`], [`Self::open_envelope`]
/// and [`Self::finish`]. All but the first can be repeated with other answers.
#[derive(Clone)]
pub struct ClientLogin {
    input: OprfInput,
    blind: Zeroizing<Scalar>,
    ephemeral_key: Zeroizing<Scalar>,
    /// The ephemeral key times each operator's 3DH key.
    static_elements: Zeroizing<[[u8; 32]; OPERATOR_COUNT]>,
    cluster_id: [u8; 32],
    ke1: Ke1,
}

/// The client's side of a session's key exchange, whose private key is erased.
#[derive(Clone, Debug)]
pub struct KeyExchange {
    /// The client's public key.
    pub public_key: Element,
    /// Equals the peer's [`crate::ExchangeKey::diffie_hellman`] with `public_key`.
    pub shared_secret: SymmetricKey,
}

/// One operator's `KE2`.
#[derive(Clone, Copy, Debug)]
pub struct Answer<'a> {
    /// The operator that sent it.
    pub operator: OperatorIndex,
    /// The message.
    pub ke2: &'a Ke2,
}

/// An envelope that three operators sent and the password opened.
#[derive(Clone)]
pub struct OpenedEnvelope {
    masking_key: Zeroizing<Hash>,
    pub(crate) contents: EnvelopeContents,
}

/// A completed handshake with one operator.
#[derive(Clone)]
pub struct ClientSession {
    /// The proof of the password. Send it only when three operators' handshakes have completed.
    pub ke3: Ke3,
    /// The first 32 bytes of the OPAQUE session key.
    pub session_key: SymmetricKey,
}

redact_debug!(ClientLogin, OpenedEnvelope, ClientSession);

/// Returns whether the evaluation in `other` lies on the polynomial through those in `answers`.
///
/// An invalid element in any of the four gives `false`.
#[must_use]
pub fn is_on_polynomial(answers: &[Answer<'_>; THRESHOLD], other: Answer<'_>) -> bool {
    let operators = answers.map(|answer| answer.operator);
    let Ok(numerators) = compute_lagrange_numerators(operators, other.operator.get()) else {
        return false;
    };
    let mut batch = GroupBatch::with_capacity(THRESHOLD + 1);
    let bases = answers.map(|answer| batch.add_base(answer.get_evaluation()));
    batch.add_sum(&[0, 1, 2].map(|index| (&numerators[index], bases[index])));
    let other = batch.add_base(other.get_evaluation());
    batch.add_sum(&[(&Scalar::from(COMMON_DENOMINATOR), other)]);
    matches!(batch.compute()[..], [Some(expected), Some(actual)] if expected == actual)
}

impl ClientLogin {
    /// Blinds `oprf_input` and builds `KE1`. `server_keys` are the 3DH keys, in index order.
    pub fn start(
        oprf_input: &[u8],
        cluster_id: &[u8; 32],
        server_keys: &[Element; OPERATOR_COUNT],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Self, CryptoError> {
        let (blind, randomness) = (draw_scalar(rng), draw_bytes(rng));
        Ok(Self::start_with_randomness(
            oprf_input,
            cluster_id,
            server_keys,
            blind,
            &randomness,
            None,
        )?
        .0)
    }

    /// As [`Self::start`], but the secret random `seed` and `oprf_input` determine the blind, so equal
    /// arguments give an equal blinded element. The rest of `KE1` is fresh.
    ///
    /// With `peer_key`, it also returns a new [`crate::ExchangeKey`]'s public key and its
    /// `diffie_hellman` with that key. They occupy idle SIMD lanes of the login's batch.
    pub fn start_with_seed(
        oprf_input: &[u8],
        cluster_id: &[u8; 32],
        server_keys: &[Element; OPERATOR_COUNT],
        seed: &SymmetricKey,
        peer_key: Option<&Element>,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<(Self, Option<KeyExchange>), CryptoError> {
        let blind = derive_blind(seed, oprf_input);
        let exchange = peer_key.map(|peer_key| (draw_scalar(rng), peer_key));
        Self::start_with_randomness(
            oprf_input,
            cluster_id,
            server_keys,
            blind,
            &draw_bytes(rng),
            exchange,
        )
    }

    /// Returns a copy that sends the blinded `element`, which an earlier login derived from `seed`,
    /// and whether that login had the same input. If not, the copy opens no envelope.
    pub fn repeat_element(&self, seed: &SymmetricKey, element: &Element) -> (Self, bool) {
        let blind = derive_blind(seed, self.input.as_bytes());
        let mut batch = GroupBatch::with_capacity(1);
        let hashed_input = batch.add_base(self.input.hash_to_group());
        batch.add_sum(&[(&blind, hashed_input)]);
        let is_same_input = batch.compute()[0].unwrap_or_default().ct_eq(&element.0).into();
        let ke1 = Ke1(concatenate(&[&element.0, &self.ke1.0[32..]]));
        (Self { blind, ke1, ..self.clone() }, is_same_input)
    }

    /// Returns the message for every operator.
    pub fn get_ke1(&self) -> &Ke1 {
        &self.ke1
    }

    /// Replaces the 3DH key of `operator`, which answered under another key epoch.
    pub fn replace_server_key(
        &mut self,
        operator: OperatorIndex,
        server_key: &Element,
    ) -> Result<(), CryptoError> {
        let mut batch = GroupBatch::with_capacity(1);
        let base = batch.add_base(Base::Encoded(server_key.0));
        batch.add_sum(&[(&self.ephemeral_key, base)]);
        self.static_elements[operator.to_offset()] =
            batch.compute()[0].ok_or(CryptoError::InvalidElement("operator 3DH public key"))?;
        Ok(())
    }

    /// Interpolates three evaluations, unblinds the result and finalizes the OPRF.
    ///
    /// A wrong evaluation is not detected here: it gives an output that opens no envelope.
    pub fn combine(&self, answers: &[Answer<'_>; THRESHOLD]) -> Result<OprfOutput, CryptoError> {
        let numerators = compute_lagrange_numerators(answers.map(|answer| answer.operator), 0)?;
        if let Some(answer) = answers.iter().find(|answer| answer.ke2.0[..32] == self.ke1.0[..32]) {
            return Err(CryptoError::InvalidAnswer(answer.operator));
        }
        let factor = Zeroizing::new((*self.blind * Scalar::from(COMMON_DENOMINATOR)).invert());
        let scalars = Zeroizing::new(numerators.map(|numerator| numerator * *factor));
        let mut batch = GroupBatch::with_capacity(THRESHOLD);
        let bases = answers.map(|answer| batch.add_base(answer.get_evaluation()));
        batch.add_sum(&[0, 1, 2].map(|index| (&scalars[index], bases[index])));
        match &batch.compute()[0] {
            Some(element) => Ok(self.input.finalize(element)),
            None => {
                let invalid = answers.iter().find(|answer| !answer.has_valid_evaluation());
                Err(CryptoError::InvalidAnswer(invalid.unwrap_or(&answers[0]).operator))
            }
        }
    }

    /// Opens the envelope that at least three different operators among `answers` sent.
    ///
    /// Fewer than three equal envelopes cause the same work and the same error as a wrong password,
    /// so that two operators cannot test a guess by forging an envelope.
    pub fn open_envelope(
        &self,
        oprf_output: &OprfOutput,
        stretched: &StretchedOutput,
        answers: &[Answer<'_>],
    ) -> Result<OpenedEnvelope, CryptoError> {
        self.open_with_identities(oprf_output, stretched, answers, Identities::default())
    }

    /// Completes the handshake for each answer, given with its operator's OPAQUE context string.
    ///
    /// An answer succeeds only if it holds `envelope` and its MAC verifies. One call with several
    /// answers is faster than several calls.
    pub fn finish(
        &self,
        envelope: &OpenedEnvelope,
        answers: &[(Answer<'_>, &[u8])],
    ) -> Vec<Result<ClientSession, CryptoError>> {
        self.finish_with_identities(envelope, answers, Identities::default())
    }

    /// `randomness` is `client_nonce || client_keyshare_seed`.
    pub(crate) fn start_with_randomness(
        oprf_input: &[u8],
        cluster_id: &[u8; 32],
        server_keys: &[Element; OPERATOR_COUNT],
        blind: Zeroizing<Scalar>,
        randomness: &[u8; 64],
        exchange: Option<(Zeroizing<Scalar>, &Element)>,
    ) -> Result<(Self, Option<KeyExchange>), CryptoError> {
        let input = OprfInput::new(oprf_input)?;
        let ephemeral_key = Zeroizing::new(opaque::derive_private_key(get_array(randomness, 32)));
        // The products with the static keys need no answer, and here they occupy idle SIMD lanes.
        let mut batch = GroupBatch::with_capacity(4 + OPERATOR_COUNT);
        let hashed_input = batch.add_base(input.hash_to_group());
        batch.add_sum(&[(&blind, hashed_input)]);
        batch.add_sum(&[(&ephemeral_key, GroupBatch::GENERATOR)]);
        for server_key in server_keys {
            let base = batch.add_base(Base::Encoded(server_key.0));
            batch.add_sum(&[(&ephemeral_key, base)]);
        }
        if let Some((private_key, peer_key)) = &exchange {
            batch.add_sum(&[(private_key, GroupBatch::GENERATOR)]);
            let base = batch.add_base(Base::Encoded(peer_key.0));
            batch.add_sum(&[(private_key, base)]);
        }
        let sums = batch.compute();
        let exchange = match &sums[2 + OPERATOR_COUNT..] {
            [Some(public_key), shared] => Some(KeyExchange {
                public_key: Element(*public_key),
                shared_secret: hash_shared_element(shared)?,
            }),
            _ => None,
        };
        if sums.iter().any(Option::is_none) {
            return Err(CryptoError::InvalidElement("operator 3DH public key"));
        }
        let get_sum = |index: usize| sums[index].unwrap_or_default();
        let ke1 = Ke1(concatenate(&[&get_sum(0), &randomness[..32], &get_sum(1)]));
        let static_elements = Zeroizing::new(std::array::from_fn(|offset| get_sum(2 + offset)));
        let cluster_id = *cluster_id;
        Ok((Self { input, blind, ephemeral_key, static_elements, cluster_id, ke1 }, exchange))
    }

    pub(crate) fn open_with_identities(
        &self,
        oprf_output: &OprfOutput,
        stretched: &StretchedOutput,
        answers: &[Answer<'_>],
        identities: Identities<'_>,
    ) -> Result<OpenedEnvelope, CryptoError> {
        let password = RandomizedPassword::new(oprf_output, stretched);
        let masking_key = password.derive_masking_key();
        let responses = unmask_responses(&masking_key, answers.iter());
        let count_operators = |candidate: &Response| {
            let pairs = answers.iter().zip(responses.iter());
            let operator_bits = pairs.fold(0, |bits, (answer, response)| {
                bits | compare_responses(response, candidate).unwrap_u8() << answer.operator.get()
            });
            operator_bits.count_ones() as usize
        };
        let response = responses
            .iter()
            .find(|response| count_operators(response) >= THRESHOLD)
            .ok_or(CryptoError::InvalidEnvelope)?;
        let contents =
            password.derive_envelope(get_array(response, 32), &self.cluster_id, identities);
        if !bool::from(compare_responses(&contents.response, response)) {
            return Err(CryptoError::InvalidEnvelope);
        }
        Ok(OpenedEnvelope { masking_key, contents })
    }

    pub(crate) fn finish_with_identities(
        &self,
        envelope: &OpenedEnvelope,
        answers: &[(Answer<'_>, &[u8])],
        identities: Identities<'_>,
    ) -> Vec<Result<ClientSession, CryptoError>> {
        let contents = &envelope.contents;
        let mut batch = GroupBatch::with_capacity(2 * answers.len());
        for (answer, _) in answers {
            let key_share = Base::Encoded(*get_array(&answer.ke2.0, offset::KE2_KEY_SHARE));
            let key_share = batch.add_base(key_share);
            batch.add_sum(&[(&self.ephemeral_key, key_share)]);
            batch.add_sum(&[(&contents.private_key, key_share)]);
        }
        let sums = batch.compute();
        let get_sum = |index: usize| sums[index].as_ref().unwrap_or(&[0; 32]);
        let transcripts = answers.iter().enumerate().map(|(index, (answer, context))| Transcript {
            context,
            identities: identities.resolve(&contents.public_key, &self.cluster_id),
            ke1: &self.ke1,
            ke2: answer.ke2,
            shared_elements: [
                get_sum(2 * index),
                &self.static_elements[answer.operator.to_offset()],
                get_sum(2 * index + 1),
            ],
        });
        let keys = opaque::derive_handshake_keys(&transcripts.collect::<Vec<_>>());
        let responses =
            unmask_responses(&envelope.masking_key, answers.iter().map(|(answer, _)| answer));

        let sessions = answers.iter().enumerate().map(|(index, (answer, context))| {
            opaque::validate_context(context)?;
            if sums[2 * index].is_none() {
                return Err(CryptoError::InvalidAnswer(answer.operator));
            }
            if !bool::from(compare_responses(&responses[index], &contents.response)) {
                return Err(CryptoError::InvalidEnvelope);
            }
            if !bool::from(keys[index].server_mac.ct_eq(&answer.ke2.0[offset::KE2_MAC..])) {
                return Err(CryptoError::InvalidMac);
            }
            let session_key = SymmetricKey::from_bytes(get_array(&keys[index].session_key, 0));
            Ok(ClientSession { ke3: Ke3(keys[index].client_mac), session_key })
        });
        sessions.collect()
    }
}

fn derive_blind(seed: &SymmetricKey, oprf_input: &[u8]) -> Zeroizing<Scalar> {
    let key = seed.derive("splitpass/2/blind", &[oprf_input]);
    Zeroizing::new(opaque::derive_private_key(key.expose_secret()))
}

impl Answer<'_> {
    fn get_evaluation(&self) -> Base {
        Base::Encoded(*get_array(&self.ke2.0, 0))
    }

    fn has_valid_evaluation(&self) -> bool {
        crate::validate_element(&Element(*get_array(&self.ke2.0, 0)), "evaluation").is_ok()
    }
}

impl OpenedEnvelope {
    /// Returns the first 32 bytes of the OPAQUE export key.
    pub fn get_export_key(&self) -> SymmetricKey {
        SymmetricKey::from_bytes(get_array(&self.contents.export_key, 0))
    }
}

/// Compares in constant time, by words: `subtle` puts an optimization barrier after each element.
fn compare_responses(left: &Response, right: &Response) -> Choice {
    let words = std::iter::zip(left.as_chunks().0, right.as_chunks().0);
    words.fold(Choice::from(1), |is_equal, (left, right)| {
        is_equal & u64::from_le_bytes(*left).ct_eq(&u64::from_le_bytes(*right))
    })
}

fn unmask_responses<'a>(
    masking_key: &'a Hash,
    answers: impl Iterator<Item = &'a Answer<'a>>,
) -> Zeroizing<Vec<Response>> {
    let maskings: Vec<_> =
        answers.map(|answer| Masking::from_ke2(masking_key, answer.ke2)).collect();
    opaque::apply_masks(&maskings)
}
