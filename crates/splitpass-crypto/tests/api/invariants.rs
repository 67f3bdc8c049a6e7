//! The properties on which the secrecy of passwords and the guess limit rest.

use std::array;

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use splitpass_crypto::*;

use crate::fixture::*;

#[test]
fn dealer_draws_a_fresh_key_that_the_shares_reproduce() {
    let mut fixture = Fixture::new(0);
    let [first, second] = array::from_fn(|_| Dealer::new(PASSWORD, &mut fixture.rng).unwrap());
    assert_ne!(first.get_oprf_output(), second.get_oprf_output());
    fixture.credential = first.finish(&StretchedOutput::from_bytes(&[0; 64]), &CLUSTER_ID);
    let (login, outputs) = fixture.run_start(PASSWORD, |_| ());
    assert_eq!(&login.combine(&get_answers(&outputs, [1, 3, 4])).unwrap(), first.get_oprf_output());
}

#[test]
fn both_sharing_polynomials_have_degree_two() {
    let shares = Fixture::new(0).credential.shares.map(|share| *share.to_bytes());
    for half in 0..2 {
        let values = shares.map(|bytes| Scalar::from_bytes_mod_order(bytes.as_chunks().0[half]));
        let second_differences: [_; 3] = array::from_fn(|index| {
            values[index] - values[index + 1] - values[index + 1] + values[index + 2]
        });
        assert_ne!(second_differences[0], Scalar::ZERO);
        assert_eq!(second_differences, [second_differences[0]; 3]);
    }
}

#[test]
fn evaluations_with_different_contexts_do_not_combine() {
    run_on_every_backend(|| {
        let (login, outputs) = Fixture::new(0).run_start(PASSWORD, |jobs| {
            jobs[3..].iter_mut().for_each(|job| job.oprf_context.push(1));
        });
        for subset in list_subsets() {
            let is_opened = open_envelope(&login, &get_answers(&outputs, subset)).is_ok();
            assert_eq!(is_opened, subset == [0, 1, 2], "operator offsets {subset:?}");
        }
    });
}

/// If `H2` ignored the element, evaluations would be an affine function of it, and a difference
/// of evaluations would be free of the zero share.
#[test]
fn zero_share_term_depends_on_the_blinded_element() {
    let mut fixture = Fixture::new(0);
    let ke1 = *fixture.start_login(PASSWORD).get_ke1();
    let [job, ..] = fixture.build_jobs(&ke1);
    let [first, second, third] = [1u8, 2, 3].map(|multiple| {
        let mut job = job.clone();
        job.ke1.0[..32].copy_from_slice(&RistrettoPoint::mul_base(&multiple.into()).compress().0);
        let ke2 = evaluate_batch(&[job]).remove(0).unwrap().ke2;
        CompressedRistretto::from_slice(&ke2.0[..32]).unwrap().decompress().unwrap()
    });
    assert_ne!(second - first, third - second);
}

#[test]
fn sealed_share_opens_only_with_its_key_and_associated_data() {
    run_on_every_backend(|| {
        let Fixture { mut rng, credential, .. } = Fixture::new(0);
        let keys: [_; OPERATOR_COUNT] = array::from_fn(|_| SealingKey::generate(&mut rng));
        let mut recipients = keys.each_ref().map(SealingKey::get_public_key);
        let contexts = OperatorIndex::ALL.map(|operator| [operator.get()]);
        let sealed = seal_shares(&credential.shares, &recipients, &contexts, &mut rng).unwrap();
        for (offset, key) in keys.iter().enumerate() {
            let pairs: [_; 25] = array::from_fn(|index| (contexts[index / 5], &sealed[index % 5]));
            for (index, result) in key.open_shares(&pairs).into_iter().enumerate() {
                let expected = (index == 6 * offset).then(|| credential.shares[offset].to_bytes());
                assert_eq!(result.ok().map(|share| share.to_bytes()), expected);
            }
            let as_message = key.open(&contexts[offset], &sealed[offset].0);
            assert_eq!(as_message, Err(CryptoError::DecryptionFailed));
        }
        recipients[2] = PublicSealingKey([0; 32]);
        let result = seal_shares(&credential.shares, &recipients, &contexts, &mut rng);
        assert_eq!(result, Err(CryptoError::InvalidPublicSealingKey));
    });
}

/// A field that stayed equal could be recomputed from the OPRF output, without Argon2id.
#[test]
fn every_stored_function_of_the_password_depends_on_argon2id() {
    let dealer = Dealer::new(PASSWORD, &mut Fixture::new(0).rng).unwrap();
    let profiles =
        [Argon2Profile::MINIMAL, Argon2Profile { iterations: 2, ..Argon2Profile::MINIMAL }];
    let [first, second] = profiles.map(|profile| {
        dealer.finish(&stretch(dealer.get_oprf_output(), &profile).unwrap(), &CLUSTER_ID)
    });
    let [first_words, second_words] = [&first, &second].map(|it| it.record.0.as_chunks::<32>().0);
    let is_equal: [_; 6] = array::from_fn(|index| first_words[index] == second_words[index]);
    // Only the random envelope nonce is the same.
    assert_eq!(is_equal, [false, false, false, true, false, false]);
    assert_ne!(first.export_key, second.export_key);
}

/// Two operators forge a record for a guessed password. Whether the guess is right must not show.
#[test]
fn envelope_from_two_operators_does_not_open() {
    let mut fixture = Fixture::new(0);
    let forged = deal_credential(PASSWORD, &mut fixture.rng);
    let (login, outputs) = fixture.run_start(PASSWORD, |jobs| {
        for (job, share) in jobs.iter_mut().zip(&forged.shares) {
            job.share = share.clone();
        }
        jobs[..2].iter_mut().for_each(|job| job.record = forged.record);
    });
    let output = login.combine(&get_answers(&outputs, [0, 1, 2])).unwrap();
    let stretched = stretch(&output, &Argon2Profile::MINIMAL).unwrap();
    for offsets in [[0, 1, 2, 3, 4], [0, 1, 0, 1, 0]] {
        let result = login.open_envelope(&output, &stretched, &get_answers(&outputs, offsets));
        assert_eq!(result.unwrap_err(), CryptoError::InvalidEnvelope);
    }
}

#[test]
fn fake_credential_interpolates_but_opens_no_envelope() {
    let key = SymmetricKey::from_bytes(&[1; 32]);
    let fakes = OperatorIndex::ALL.map(|operator| FakeCredential::derive(&key, b"alice", operator));
    let (login, outputs) = Fixture::new(0).run_start(PASSWORD, |jobs| {
        for (job, fake) in jobs.iter_mut().zip(&fakes) {
            (job.share, job.record) = (fake.share.clone(), fake.record);
        }
    });
    let answers = get_answers(&outputs, [0, 1, 2]);
    assert!(get_answers(&outputs, [3, 4]).iter().all(|other| is_on_polynomial(&answers, *other)));
    assert_eq!(open_envelope(&login, &answers).unwrap_err(), CryptoError::InvalidEnvelope);
    assert!(fakes.iter().all(|fake| fake.record == fakes[0].record));
    assert!(VerifyingKey::parse(&FakeCredential::get_device_key()).is_ok());

    // The public keys do not depend on the enumeration key, so its holders have no private key.
    let other_key = SymmetricKey::from_bytes(&[2; 32]);
    let other = FakeCredential::derive(&other_key, b"bob", OperatorIndex::ALL[0]);
    assert_eq!(other.record.0[..32], fakes[0].record.0[..32]);
    assert_ne!(other.share.to_bytes(), fakes[0].share.to_bytes());
}
