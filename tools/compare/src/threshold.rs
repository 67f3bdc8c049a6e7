//! Splitpass's cryptography for complete logins and new credentials, with every result verified.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};
use splitpass_crypto::*;

use crate::{PASSWORD, add_elapsed};

const CLUSTER_ID: [u8; 32] = [1; 32];
const ACCOUNT_ID: [u8; 32] = [2; 32];
// These have about the lengths of the protocol's contexts, a channel's `info`, a token's signing input and a vote.
const OPRF_CONTEXT: [u8; 160] = [3; 160];
const OPAQUE_CONTEXT: [u8; 200] = [4; 200];
const CHANNEL_INFO: [u8; 64] = [7; 64];
const STATEMENT: [u8; 500] = [5; 500];
const VOTE: [u8; 200] = [6; 200];

struct Operator {
    exchange_key: Arc<ExchangeKey>,
    signing_key: Arc<SigningKey>,
    verifying_key: VerifyingKey,
    /// Serves as the transport key too.
    sealing_key: Arc<SealingKey>,
    /// Serves as both the enumeration key and the key of the stored share.
    symmetric_key: SymmetricKey,
    stored_share: Vec<u8>,
}

pub(crate) struct Cluster {
    operators: Vec<Operator>,
    record: OpaqueRecord,
    wrapped_device_key: WrappedDeviceKey,
    application_key: Element,
    rng: ChaCha20Rng,
}

impl Cluster {
    pub(crate) fn new() -> Result<Self> {
        let mut rng = ChaCha20Rng::seed_from_u64(0);
        let credential = deal_credential(&mut rng)?;
        let mut operators = Vec::new();
        for share in &credential.shares {
            let (signing_key, symmetric_key) =
                (SigningKey::generate(&mut rng), SymmetricKey::generate(&mut rng));
            operators.push(Operator {
                exchange_key: Arc::new(ExchangeKey::generate(&mut rng)),
                verifying_key: VerifyingKey::parse(&signing_key.get_public_key())?,
                signing_key: Arc::new(signing_key),
                sealing_key: Arc::new(SealingKey::generate(&mut rng)),
                stored_share: symmetric_key.encrypt(&ACCOUNT_ID, &*share.to_bytes(), &mut rng),
                symmetric_key,
            });
        }
        let device_key = SigningKey::generate(&mut rng);
        Ok(Self {
            operators,
            record: credential.record,
            wrapped_device_key: wrap_device_key(&credential.export_key, &device_key),
            application_key: ExchangeKey::generate(&mut rng).get_public_key(),
            rng,
        })
    }

    /// Runs `batch_size` logins at all five operators and adds each side's time to its total.
    ///
    /// Operators work in batches. Each client works alone and sees `late_count` answers one by one.
    pub(crate) fn run_logins(
        &mut self,
        batch_size: usize,
        late_count: usize,
        server: &mut Duration,
        client: &mut Duration,
    ) -> Result<()> {
        let Self { operators, record, rng, .. } = self;
        let keys = std::array::from_fn(|offset| operators[offset].exchange_key.get_public_key());
        let logins = add_elapsed(client, || {
            collect_results(batch_size, |_| {
                Ok(ClientLogin::start(PASSWORD, &CLUSTER_ID, &keys, rng)?)
            })
        })?;
        // `opaque-ke`'s clients open no channel, so only the operators' halves are timed.
        for operator in operators.iter() {
            operator.open_channels(batch_size, rng, server)?;
        }
        let outputs = add_elapsed(server, || {
            collect_results(OPERATOR_COUNT, |offset| operators[offset].start(&logins, record, rng))
        })?;
        let sessions = add_elapsed(client, || {
            collect_results(batch_size, |index| {
                let answers = OperatorIndex::ALL.map(|operator| Answer {
                    operator,
                    ke2: &outputs[operator.to_offset()][index].ke2,
                });
                finish_client(&logins[index], &answers, late_count, &self.wrapped_device_key)
            })
        })?;
        let replies = add_elapsed(server, || {
            collect_results(OPERATOR_COUNT, |offset| {
                operators[offset].finish(&outputs[offset], |index| &sessions[index][offset].ke3)
            })
        })?;
        add_elapsed(client, || {
            for (index, sessions) in sessions.iter().enumerate() {
                verify_replies(operators, sessions, |offset| &replies[offset][index])?;
                black_box(ExchangeKey::generate(rng).diffie_hellman(&self.application_key)?);
            }
            Ok(())
        })
    }

    /// Builds one credential with its device key and five sealed shares, and adds the client's time.
    pub(crate) fn run_dealing(&mut self, client: &mut Duration) -> Result<()> {
        let Self { operators, rng, .. } = self;
        let keys = std::array::from_fn(|offset| operators[offset].sealing_key.get_public_key());
        let (credential, sealed_shares) = add_elapsed(client, || {
            let (credential, device_key) = (deal_credential(rng)?, SigningKey::generate(rng));
            black_box(wrap_device_key(&credential.export_key, &device_key));
            black_box(device_key.get_public_key());
            let sealed_shares = seal_shares(&credential.shares, &keys, &[OPRF_CONTEXT; 5], rng)?;
            Ok((credential, sealed_shares))
        })?;
        let share = operators[0].sealing_key.open_share(&OPRF_CONTEXT, &sealed_shares[0])?;
        ensure!(share.to_bytes() == credential.shares[0].to_bytes(), "the opened share differs");
        Ok(())
    }

    /// Verifies three signatures and opens one share per record, and adds one operator's time.
    pub(crate) fn run_adoption(&mut self, batch_size: usize, server: &mut Duration) -> Result<()> {
        let Self { operators, rng, .. } = self;
        let keys = std::array::from_fn(|offset| operators[offset].sealing_key.get_public_key());
        let sealed = seal_shares(&deal_credential(rng)?.shares, &keys, &[OPRF_CONTEXT; 5], rng)?;
        let signatures =
            collect_results(THRESHOLD, |offset| Ok(operators[offset].signing_key.sign(&VOTE)))?;
        let jobs = operators.iter().zip(&signatures).map(|(operator, signature)| VerifyJob {
            key: &operator.verifying_key,
            message: &VOTE,
            signature,
        });
        let jobs = jobs.collect::<Vec<_>>().repeat(batch_size);
        add_elapsed(server, || {
            ensure!(!verify_batch(&jobs).contains(&false), "a vote's signature does not verify");
            let shares =
                operators[0].sealing_key.open_shares(&vec![(OPRF_CONTEXT, &sealed[0]); batch_size]);
            Ok(shares.into_iter().try_for_each(|share| share.map(drop))?)
        })
    }
}

impl Operator {
    /// Runs the key exchange of one sealed channel per login, and adds the time of the decapsulations.
    fn open_channels(
        &self,
        batch_size: usize,
        rng: &mut ChaCha20Rng,
        server: &mut Duration,
    ) -> Result<()> {
        let recipients =
            vec![(self.sealing_key.get_public_key(), CHANNEL_INFO.to_vec()); batch_size];
        let (encapsulated_keys, expected_keys): (Vec<_>, Vec<_>) =
            encapsulate_batch(&recipients, rng)
                .into_iter()
                .flatten()
                .map(|(key, keys)| (key, Some(keys)))
                .unzip();
        let keys = add_elapsed(server, || {
            let jobs = encapsulated_keys.iter().map(|&encapsulated_key| DecapsulationJob {
                key: Arc::clone(&self.sealing_key),
                info: CHANNEL_INFO.to_vec(),
                encapsulated_key,
            });
            Ok(decapsulate_batch(&jobs.collect::<Vec<_>>()))
        })?;
        ensure!(keys.len() == batch_size && keys == expected_keys, "the channel keys differ");
        Ok(())
    }

    fn start(
        &self,
        logins: &[ClientLogin],
        record: &OpaqueRecord,
        rng: &mut ChaCha20Rng,
    ) -> Result<Vec<StartOutput>> {
        let jobs = collect_results(logins.len(), |index| {
            let ke1 = *logins[index].get_ke1();
            let element = ke1.get_blinded_element().0;
            black_box(self.symmetric_key.compute_mac("version tag", &[&OPRF_CONTEXT, &element]));
            black_box(compute_digest("attempt id", &[&CLUSTER_ID, &ACCOUNT_ID, &element]));
            let share = self.symmetric_key.decrypt(&ACCOUNT_ID, &self.stored_share)?;
            let mut seed = Zeroizing::new([0; 32]);
            rng.fill_bytes(&mut *seed);
            Ok(StartJob {
                ke1,
                share: Share::from_bytes(share[..].try_into()?)?,
                oprf_context: OPRF_CONTEXT.to_vec(),
                record: *record,
                opaque_context: OPAQUE_CONTEXT.to_vec(),
                server_key: Arc::clone(&self.exchange_key),
                cluster_id: CLUSTER_ID,
                seed,
            })
        })?;
        Ok(evaluate_batch(&jobs).into_iter().collect::<Result<_, _>>()?)
    }

    fn finish<'a>(
        &self,
        outputs: &[StartOutput],
        get_ke3: impl Fn(usize) -> &'a Ke3,
    ) -> Result<Vec<Vec<u8>>> {
        let keys = collect_results(outputs.len(), |index| {
            Ok(outputs[index].state.finish(get_ke3(index))?)
        })?;
        let job = SignJob { key: Arc::clone(&self.signing_key), message: STATEMENT.to_vec() };
        let signatures = sign_batch(&vec![job; outputs.len()]);
        let encrypt_reply = |(key, signature): (&SymmetricKey, Signature)| {
            key.encrypt_with_nonce(&[0; _], &[], &[&signature.0[..], &STATEMENT].concat())
        };
        Ok(keys.iter().zip(signatures).map(encrypt_reply).collect())
    }
}

fn deal_credential(rng: &mut ChaCha20Rng) -> Result<NewCredential> {
    let dealer = Dealer::new(PASSWORD, rng)?;
    Ok(dealer.finish(&skip_stretching(dealer.get_oprf_output()), &CLUSTER_ID))
}

fn skip_stretching(output: &OprfOutput) -> StretchedOutput {
    StretchedOutput::from_bytes(output.expose_secret())
}

fn finish_client(
    login: &ClientLogin,
    answers: &[Answer<'_>; OPERATOR_COUNT],
    late_count: usize,
    wrapped_device_key: &WrappedDeviceKey,
) -> Result<Vec<ClientSession>> {
    let output = login.combine(answers.first_chunk().context("fewer than three answers")?)?;
    let early_count = OPERATOR_COUNT - late_count;
    let envelope =
        login.open_envelope(&output, &skip_stretching(&output), &answers[..early_count])?;
    black_box(unwrap_device_key(&envelope.get_export_key(), wrapped_device_key)?);
    let answers = answers.map(|answer| (answer, &OPAQUE_CONTEXT[..]));
    let groups = [&answers[..early_count]].into_iter().chain(answers[early_count..].chunks(1));
    Ok(groups.flat_map(|group| login.finish(&envelope, group)).collect::<Result<_, _>>()?)
}

fn verify_replies<'a>(
    operators: &[Operator],
    sessions: &[ClientSession],
    get_reply: impl Fn(usize) -> &'a [u8],
) -> Result<()> {
    let replies = collect_results(THRESHOLD, |offset| {
        let key = &sessions[offset].session_key;
        let reply = key.decrypt_with_nonce(&[0; _], &[], get_reply(offset))?;
        Ok((Signature(reply[..64].try_into()?), reply))
    })?;
    let jobs = operators.iter().zip(&replies).map(|(operator, (signature, reply))| VerifyJob {
        key: &operator.verifying_key,
        message: &reply[64..],
        signature,
    });
    let verdicts = verify_batch(&jobs.collect::<Vec<_>>());
    ensure!(verdicts == [true; THRESHOLD], "the statement signatures verify as {verdicts:?}");
    Ok(())
}

fn collect_results<T>(count: usize, function: impl FnMut(usize) -> Result<T>) -> Result<Vec<T>> {
    (0..count).map(function).collect()
}
