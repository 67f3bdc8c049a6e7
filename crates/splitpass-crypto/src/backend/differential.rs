//! Compares every supported SIMD back end with the portable one, on inputs that favor edge cases.

use std::array;
use std::fmt::Debug;
use std::sync::Arc;

use arbitrary::{Result, Unstructured};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, RistrettoPoint, Scalar};
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;
use sha2::{Digest as _, Sha512};

use super::{Backend, Base, GroupBatch, Hash, Messages, OpenJob, SealJob};
use crate::wire::{concatenate, get_array};
use crate::{
    DecapsulationJob, EncapsulatedKey, PublicSealingKey, PublicSigningKey, SealingKey, Signature,
    SigningKey, VerifyJob, VerifyingKey, X25519Job, Zeroizing, decapsulate_batch,
    encapsulate_batch, exchange_x25519_batch,
};

/// Exceeds three vectors of eight lanes, the longest interleaving.
const MAX_ITEM_COUNT: usize = 28;

/// Runs the batch that `data` describes on every supported back end.
///
/// # Panics
///
/// If their results differ.
pub fn compare_backends(data: &[u8]) {
    let comparisons = [
        compare_sums,
        compare_hashes,
        compare_signing,
        compare_verification,
        compare_exchanges,
        compare_sealing,
        compare_opening,
        compare_channels,
    ];
    let input = &mut Unstructured::new(data);
    let result = input.choose(&comparisons).and_then(|compare| compare(input));
    result.expect("exhausted input yields default values");
}

#[track_caller]
fn assert_backends_agree<T: PartialEq + Debug>(compute: impl Fn() -> T) {
    let expected = Backend::PORTABLE.run_with(&compute);
    for backend in Backend::list_supported().into_iter().filter(|it| *it != Backend::PORTABLE) {
        assert_eq!(backend.run_with(&compute), expected, "back end {}", backend.get_name());
    }
}

fn compare_sums(input: &mut Unstructured<'_>) -> Result<()> {
    let mut batch = GroupBatch::default();
    let mut bases = vec![GroupBatch::GENERATOR];
    bases.extend(read_list(input, read_base)?.into_iter().map(|base| batch.add_base(base)));
    let mut base = GroupBatch::GENERATOR;
    for _ in 0..input.int_in_range(0..=MAX_ITEM_COUNT)? {
        let mut terms = Vec::new();
        for _ in 0..*input.choose(&[1, 1, 1, 2, 2, 3, 4])? {
            // Consecutive terms with one base take the path that shares tables.
            base = if input.ratio(1, 3)? { base } else { *input.choose(&bases)? };
            terms.push((read_scalar(input)?, base));
        }
        batch.add_sum(&terms.iter().map(|(scalar, base)| (scalar, *base)).collect::<Vec<_>>());
    }
    assert_backends_agree(|| batch.compute().to_vec());
    Ok(())
}

fn compare_hashes(input: &mut Unstructured<'_>) -> Result<()> {
    let items = read_list(input, |input| Ok((input.arbitrary::<Hash>()?, read_message(input)?)))?;
    let messages = Messages::build(&items, |(_, message), add_message| add_message(&[message]));
    assert_backends_agree(|| messages.compute_hashes().to_vec());
    assert_backends_agree(|| messages.compute_macs(|index| &items[index].0).to_vec());
    Ok(())
}

fn compare_signing(input: &mut Unstructured<'_>) -> Result<()> {
    let items = read_list(input, |input| {
        Ok((SigningKey::from_seed(&input.arbitrary()?), read_message(input)?))
    })?;
    let jobs: Vec<_> = items.iter().map(|(key, message)| (key, &message[..])).collect();
    assert_backends_agree(|| super::sign_all(&jobs));
    Ok(())
}

fn compare_verification(input: &mut Unstructured<'_>) -> Result<()> {
    let items = read_list(input, read_signed_message)?;
    let jobs = items.iter().flatten();
    let jobs: Vec<_> =
        jobs.map(|(key, message, signature)| VerifyJob { key, message, signature }).collect();
    assert_backends_agree(|| super::verify_all(&jobs));
    Ok(())
}

fn compare_exchanges(input: &mut Unstructured<'_>) -> Result<()> {
    let jobs = read_list(input, |input| {
        let private_key = Zeroizing::new(read_field_string(input)?);
        Ok(X25519Job { private_key, peer_key: read_coordinate(input)? })
    })?;
    assert_backends_agree(|| {
        let outputs = exchange_x25519_batch(&jobs).into_iter();
        outputs.map(|output| output.map(|it| (it.public_key, it.shared_secret))).collect::<Vec<_>>()
    });
    Ok(())
}

fn compare_sealing(input: &mut Unstructured<'_>) -> Result<()> {
    let mut recipients = [PublicSealingKey([0; 32]); 5];
    for recipient in &mut recipients {
        recipient.0 = read_coordinate(input)?;
    }
    let (seed, info) = (input.arbitrary()?, &read_message(input)?);
    let (associated_data, plaintext) = (&read_message(input)?, &read_message(input)?);
    let jobs = recipients.each_ref().map(|recipient| SealJob {
        recipient,
        info,
        associated_data,
        plaintext,
    });
    assert_backends_agree(|| super::seal_all(&jobs, &mut ChaCha8Rng::from_seed(seed)));
    Ok(())
}

fn compare_channels(input: &mut Unstructured<'_>) -> Result<()> {
    let key = Arc::new(SealingKey::from_seed(&input.arbitrary()?));
    let (info, seed): (Vec<u8>, _) = input.arbitrary()?;
    let coordinates = (0..input.int_in_range(0..=9)?).map(|_| read_coordinate(input));
    let coordinates = coordinates.collect::<Result<Vec<_>>>()?;
    let recipients: Vec<_> =
        coordinates.iter().map(|it| (PublicSealingKey(*it), info.clone())).collect();
    assert_backends_agree(|| encapsulate_batch(&recipients, &mut ChaCha8Rng::from_seed(seed)));
    let jobs = coordinates.iter().map(|coordinate| DecapsulationJob {
        key: Arc::clone(&key),
        info: info.clone(),
        encapsulated_key: EncapsulatedKey(*coordinate),
    });
    let jobs: Vec<_> = jobs.collect();
    assert_backends_agree(|| decapsulate_batch(&jobs));
    Ok(())
}

fn compare_opening(input: &mut Unstructured<'_>) -> Result<()> {
    let key = SealingKey::from_seed(&input.arbitrary()?);
    let items = read_list(input, |input| {
        let (info, associated_data) = (read_message(input)?, read_message(input)?);
        let job = SealJob {
            recipient: &key.get_public_key(),
            info: &info,
            associated_data: &associated_data,
            plaintext: &read_message(input)?,
        };
        let [sealed] = super::seal_all(&[job], &mut ChaCha8Rng::from_seed(input.arbitrary()?));
        let mut sealed = sealed.expect("a derived key has large order");
        match input.int_in_range(0..=7)? {
            0 => sealed[..32].copy_from_slice(&read_coordinate(input)?),
            1 => sealed[31] ^= 0x80,
            2 => sealed.truncate(32 + input.choose_index(sealed.len() - 32)?),
            _ => {}
        }
        Ok((info, associated_data, sealed))
    })?;
    let jobs = items.iter().map(|(info, associated_data, sealed)| OpenJob {
        info,
        associated_data,
        encapsulated_key: get_array(sealed, 0),
        ciphertext: &sealed[32..],
    });
    let jobs: Vec<_> = jobs.collect();
    assert_backends_agree(|| super::open_all(&key, &jobs));
    Ok(())
}

fn read_list<T>(
    input: &mut Unstructured<'_>,
    read_item: impl Fn(&mut Unstructured<'_>) -> Result<T>,
) -> Result<Vec<T>> {
    (0..input.int_in_range(0..=MAX_ITEM_COUNT)?).map(|_| read_item(input)).collect()
}

fn read_message(input: &mut Unstructured<'_>) -> Result<Vec<u8>> {
    let length = match input.arbitrary()? {
        true => *input.choose(&[0, 1, 111, 112, 127, 128, 129, 239, 240, 256])?,
        false => input.int_in_range(0..=700)?,
    };
    Ok(input.arbitrary::<[u8; 13]>()?.into_iter().cycle().take(length).collect())
}

/// Favors values near zero, near the group order, and with extreme signed digits.
fn read_scalar(input: &mut Unstructured<'_>) -> Result<Scalar> {
    Ok(match input.int_in_range(0..=7)? {
        0 => Scalar::from(input.int_in_range(0..=17u8)?),
        1 => -Scalar::from(input.int_in_range(0..=17u8)?),
        2 => {
            let mut bytes = [*input.choose(&[0x77, 0x78, 0x87, 0x88, 0x99, 0xff])?; 32];
            bytes[31] &= 0x0f;
            Scalar::from_bytes_mod_order(bytes)
        }
        _ => Scalar::from_bytes_mod_order(input.arbitrary()?),
    })
}

/// Favors values near 0, p, 2^255 and 2^256.
fn read_field_string(input: &mut Unstructured<'_>) -> Result<[u8; 32]> {
    if input.ratio(3, 4)? {
        return input.arbitrary();
    }
    let mut bytes = [*input.choose(&[0, 0xff])?; 32];
    bytes[0] ^= input.int_in_range(0..=20)?;
    bytes[31] ^= *input.choose(&[0, 0x80])?;
    Ok(bytes)
}

/// Returns an X25519 input, which may have small order or lie on the twist.
fn read_coordinate(input: &mut Unstructured<'_>) -> Result<[u8; 32]> {
    match input.ratio(1, 8)? {
        true => Ok(input.choose(&EIGHT_TORSION)?.to_montgomery().0),
        false => read_field_string(input),
    }
}

fn read_base(input: &mut Unstructured<'_>) -> Result<Base> {
    let uniform = concatenate(&[&read_field_string(input)?, &read_field_string(input)?]);
    let mut encoding = RistrettoPoint::from_uniform_bytes(&uniform).compress().0;
    match input.int_in_range(0..=15)? {
        0..=4 => return Ok(Base::Uniform(uniform)),
        5 | 6 => encoding = read_field_string(input)?,
        7 => encoding[31] ^= 0x80,
        8 => encoding[0] ^= 1,
        _ => {}
    }
    Ok(Base::Encoded(encoding))
}

/// Returns a signature that may have torsion components, a commitment of small order, a
/// noncanonical response or a flipped bit. Returns `None` for a key that does not parse.
fn read_signed_message(
    input: &mut Unstructured<'_>,
) -> Result<Option<(VerifyingKey, Vec<u8>, Signature)>> {
    let mut read_key_pair = || {
        let scalar = read_scalar(input)?;
        let torsion = *input.choose(&[0, 0, 0, 0, 0, 0, 0, 0, 4, 4, 2, 1])?;
        Ok((scalar, (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[torsion]).compress().0))
    };
    let ((private_key, public_key), (nonce, commitment)) = (read_key_pair()?, read_key_pair()?);
    let message = read_message(input)?;
    let hash = Sha512::digest([&commitment[..], &public_key, &message].concat());
    let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * private_key;
    let mut signature = Signature(concatenate(&[&commitment, response.as_bytes()]));
    match input.int_in_range(0..=7)? {
        0 => signature.0[input.choose_index(64)?] ^= 1 << input.choose_index(8)?,
        1 => signature.0[32..].copy_from_slice(&add_group_order(response.as_bytes())),
        _ => {}
    }
    let key = VerifyingKey::parse(&PublicSigningKey(public_key));
    Ok(key.ok().map(|key| (key, message, signature)))
}

fn add_group_order(bytes: &[u8; 32]) -> [u8; 32] {
    let (order_minus_one, mut sum) = ((-Scalar::ONE).to_bytes(), 0x100);
    array::from_fn(|index| {
        sum = (sum >> 8) + u16::from(bytes[index]) + u16::from(order_minus_one[index]);
        sum as u8
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng as _;
    use splitpass_prerequisites::requires_avx2;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(1500))]

        #[requires_avx2]
        #[test]
        fn backends_agree_on_random_batches(seed: u64) {
            let mut data = [0; 8192];
            ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut data);
            super::compare_backends(&data);
        }
    }

    /// Random batches rarely contain any one of these, such as p - 1, which decodes to `y = 0`.
    #[requires_avx2]
    #[test]
    fn backends_agree_on_every_encoding_near_a_multiple_of_p() {
        let mut batch = super::GroupBatch::default();
        for (filler, last_byte) in [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)] {
            for first_byte in 0..=u8::MAX {
                let mut encoding = [filler; 32];
                (encoding[0], encoding[31]) = (first_byte, last_byte);
                let base = batch.add_base(super::Base::Encoded(encoding));
                batch.add_sum(&[(&super::Scalar::ONE, base)]);
            }
        }
        super::assert_backends_agree(|| batch.compute().to_vec());
    }

    #[requires_avx2]
    #[test]
    fn backends_agree_on_constant_and_truncated_inputs() {
        for byte in 0..=u8::MAX {
            super::compare_backends(&[byte]);
            super::compare_backends(&[byte; 8192]);
        }
    }
}
