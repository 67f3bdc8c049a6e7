//! The parts of OPAQUE-3DH (RFC 9807) that both sides compute: envelope, masking, key schedule.

use curve25519_dalek::Scalar;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::backend::{Hash, Messages};
use crate::exchange::multiply_generator;
use crate::hash::compute_hmac;
use crate::oprf::expand_messages;
use crate::wire::{concatenate, get_array};
use crate::{CryptoError, InheritedKey, Ke1, Ke2, OprfOutput, StretchedOutput};

/// Offsets of the fields of `KE1`, `KE2` and the registration record.
pub(crate) mod offset {
    pub(crate) const KE1_KEY_SHARE: usize = 64;
    pub(crate) const KE2_MASKING_NONCE: usize = 32;
    pub(crate) const KE2_MASKED_RESPONSE: usize = 64;
    pub(crate) const KE2_KEY_SHARE: usize = 224;
    pub(crate) const KE2_MAC: usize = 256;
    pub(crate) const RECORD_MASKING_KEY: usize = 32;
    pub(crate) const RECORD_ENVELOPE: usize = 96;
}

/// `server_public_key || envelope_nonce || auth_tag`: the plaintext of a masked response.
pub(crate) type Response = [u8; 128];

/// Explicit identities. Splitpass uses the RFC's defaults; the official vectors also set them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Identities<'a> {
    pub(crate) client: Option<&'a [u8]>,
    pub(crate) server: Option<&'a [u8]>,
}

impl<'a> Identities<'a> {
    /// Returns the client's and the server's identity, each defaulting to its public key.
    pub(crate) fn resolve(
        self,
        client_key: &'a [u8; 32],
        server_key: &'a [u8; 32],
    ) -> [&'a [u8]; 2] {
        [self.client.unwrap_or(client_key), self.server.unwrap_or(server_key)]
    }
}

/// Applies `DeriveDiffieHellmanKeyPair` to `seed` and returns the private key.
pub(crate) fn derive_private_key(seed: &[u8; 32]) -> Scalar {
    // The RFC increments the final counter byte if the scalar is zero, which has probability 2^-252.
    const INFO: &[u8] = b"\x00\x21OPAQUE-DeriveDiffieHellmanKeyPair\x00";
    let uniform = expand_messages(&[[seed, INFO]], b"DeriveKeyPairOPRFV1-\x00-ristretto255-SHA512");
    Scalar::from_bytes_mod_order_wide(&uniform[0])
}

/// The RFC's `randomized_password`.
pub(crate) struct RandomizedPassword(Zeroizing<Hash>);

/// Everything that the randomized password and an envelope nonce determine.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub(crate) struct EnvelopeContents {
    pub(crate) private_key: Scalar,
    pub(crate) public_key: [u8; 32],
    pub(crate) export_key: Hash,
    pub(crate) inherited_key: InheritedKey,
    pub(crate) response: Response,
}

impl RandomizedPassword {
    pub(crate) fn new(oprf_output: &OprfOutput, stretched: &StretchedOutput) -> Self {
        Self(compute_hmac(&[], &[oprf_output.expose_secret(), stretched.expose_secret()]))
    }

    pub(crate) fn derive_masking_key(&self) -> Zeroizing<Hash> {
        compute_hmac(&*self.0, &[b"MaskingKey\x01"])
    }

    /// Returns the pad of an [`InheritedKey`]. With the 20 bytes of `nonce_start`, its input has
    /// another length than each of the RFC's.
    pub(crate) fn derive_inheritance_pad(&self, nonce_start: &[u8]) -> Zeroizing<Hash> {
        compute_hmac(&*self.0, &[nonce_start, b"InheritedKey\x01"])
    }

    /// Computes the RFC's `Store`. `Recover` is the same computation and a comparison.
    pub(crate) fn derive_envelope(
        &self,
        nonce: &[u8; 32],
        server_key: &[u8; 32],
        identities: Identities<'_>,
    ) -> EnvelopeContents {
        let keys = Messages::build(["AuthKey", "ExportKey", "PrivateKey"], |label, add_message| {
            add_message(&[nonce, label.as_bytes(), &[1]]);
        })
        .compute_macs(|_| &self.0);
        let private_key = derive_private_key(get_array(&keys[2], 0));
        let public_key = multiply_generator(&private_key);
        let [client, server] = identities.resolve(&public_key, server_key);
        let credentials =
            [nonce, server_key, &encode_length(server)[..], server, &encode_length(client), client];
        let response = concatenate(&[server_key, nonce, &*compute_hmac(&keys[0], &credentials)]);
        let inherited_key = InheritedKey::read_from_nonce(nonce, self);
        EnvelopeContents { private_key, public_key, export_key: keys[1], inherited_key, response }
    }
}

/// One masking or unmasking: the two are the same exclusive or.
pub(crate) struct Masking<'a> {
    pub(crate) key: &'a Hash,
    pub(crate) nonce: &'a [u8; 32],
    pub(crate) input: Response,
}

impl<'a> Masking<'a> {
    pub(crate) fn from_ke2(key: &'a Hash, ke2: &'a Ke2) -> Self {
        let nonce = get_array(&ke2.0, offset::KE2_MASKING_NONCE);
        Self { key, nonce, input: *get_array(&ke2.0, offset::KE2_MASKED_RESPONSE) }
    }
}

pub(crate) fn apply_masks(maskings: &[Masking<'_>]) -> Zeroizing<Vec<Response>> {
    let get_key = |index: usize| maskings[index].key;
    let first = Messages::build(maskings, |masking, add_message| {
        add_message(&[masking.nonce, b"CredentialResponsePad\x01"]);
    })
    .compute_macs(get_key);
    let second = Messages::build(0..maskings.len(), |index, add_message| {
        add_message(&[&first[index], maskings[index].nonce, b"CredentialResponsePad\x02"]);
    })
    .compute_macs(get_key);
    let apply_mask = |index: usize| {
        let mut output: Response = concatenate(&[&first[index], &second[index]]);
        output.iter_mut().zip(&maskings[index].input).for_each(|(byte, input)| *byte ^= input);
        output
    };
    Zeroizing::new((0..maskings.len()).map(apply_mask).collect())
}

/// The inputs of one 3DH key schedule.
pub(crate) struct Transcript<'a> {
    pub(crate) context: &'a [u8],
    /// The client's and the server's identity.
    pub(crate) identities: [&'a [u8]; 2],
    pub(crate) ke1: &'a Ke1,
    /// The MAC field is ignored.
    pub(crate) ke2: &'a Ke2,
    pub(crate) shared_elements: [&'a [u8; 32]; 3],
}

/// The outputs of one 3DH key schedule.
#[derive(Zeroize, ZeroizeOnDrop)]
pub(crate) struct HandshakeKeys {
    pub(crate) server_mac: Hash,
    pub(crate) client_mac: Hash,
    pub(crate) session_key: Hash,
}

pub(crate) fn validate_context(context: &[u8]) -> Result<(), CryptoError> {
    u16::try_from(context.len()).map(drop).map_err(|_| CryptoError::ContextTooLong(context.len()))
}

pub(crate) fn derive_handshake_keys(transcripts: &[Transcript<'_>]) -> Vec<HandshakeKeys> {
    let indices = 0..transcripts.len();
    let preamble_hashes = hash_preambles(transcripts, |_| &[]);
    let pseudorandom_keys = Messages::build(transcripts, |transcript, add_message| {
        add_message(&transcript.shared_elements.map(|element| &element[..]));
    })
    .compute_macs(|_| &[0; 64]);
    // `Expand-Label` hashes: output length, label length, label, context length, context, 0x01.
    let secrets = Messages::build(&*preamble_hashes, |hash, add_message| {
        add_message(&[b"\x00\x40\x16OPAQUE-HandshakeSecret\x40", hash, &[1]]);
        add_message(&[b"\x00\x40\x11OPAQUE-SessionKey\x40", hash, &[1]]);
    })
    .compute_macs(|index| &pseudorandom_keys[index / 2]);
    let mac_keys = Messages::build(indices.clone(), |_, add_message| {
        add_message(&[b"\x00\x40\x10OPAQUE-ServerMAC\x00\x01"]);
        add_message(&[b"\x00\x40\x10OPAQUE-ClientMAC\x00\x01"]);
    })
    .compute_macs(|index| &secrets[index / 2 * 2]);
    let server_macs = Messages::build(&*preamble_hashes, |hash, add_message| add_message(&[hash]))
        .compute_macs(|index| &mac_keys[2 * index]);
    let final_hashes = hash_preambles(transcripts, |index| &server_macs[index]);
    let client_macs = Messages::build(&*final_hashes, |hash, add_message| add_message(&[hash]))
        .compute_macs(|index| &mac_keys[2 * index + 1]);
    let collect_keys = |index: usize| HandshakeKeys {
        server_mac: server_macs[index],
        client_mac: client_macs[index],
        session_key: secrets[2 * index + 1],
    };
    indices.map(collect_keys).collect()
}

fn hash_preambles<'a>(
    transcripts: &[Transcript<'_>],
    get_suffix: impl Fn(usize) -> &'a [u8],
) -> Zeroizing<Vec<Hash>> {
    Messages::build(0..transcripts.len(), |index, add_message| {
        let Transcript { context, identities: [client, server], ke1, ke2, .. } = transcripts[index];
        add_message(&[
            b"OPAQUEv1-",
            &encode_length(context),
            context,
            &encode_length(client),
            client,
            &ke1.0,
            &encode_length(server),
            server,
            &ke2.0[..offset::KE2_MAC],
            get_suffix(index),
        ]);
    })
    .compute_hashes()
}

/// Encodes the length of an identity, or of a context that passed [`validate_context`].
fn encode_length(bytes: &[u8]) -> [u8; 2] {
    (bytes.len() as u16).to_be_bytes()
}
