//! The recovery of shares that an operator's keys no longer open.

mod commitments;
mod copies;
mod erasure;
mod faults;
mod known_issues;
mod readiness;
mod secrecy;

use std::collections::BTreeMap;
use std::ops::Deref;

use curve25519_dalek::Scalar;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use splitpass_client_core::{Registration, build_registration};
use splitpass_crypto::{Share, seal};
use splitpass_node::records::{Ballot, LoginRecord, Record};
use splitpass_node::{repair, shares};
use splitpass_protocol::AccountId;
use splitpass_protocol::account::{Credential, WriteValue};
use splitpass_protocol::cluster::{Cluster, EpochKeys};
use splitpass_protocol::store::Store;
use splitpass_sim::dealing::{build_uncommitted_registration, seal_for_header};
use splitpass_sim::guesser::SUBSETS;

use super::*;
use crate::support::get_operator;

type ShareBytes = [u8; Share::LENGTH];

/// Which accounts of a [`Fixture`] have a commitment to their shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Commitments {
    All,
    None,
    /// Those with an even index.
    Alternating,
}

/// A simulation whose accounts, `user-0` and so on, have never logged in.
struct Fixture {
    simulation: Simulation,
    registrations: Vec<Registration>,
    /// Ascending by account.
    records: Vec<Record>,
    /// By operator offset: the shares as they were dealt.
    dealt_shares: [BTreeMap<AccountId, ShareBytes>; 5],
}

impl Deref for Fixture {
    type Target = Simulation;

    fn deref(&self) -> &Simulation {
        &self.simulation
    }
}

impl Fixture {
    fn new(seed: u64, account_count: usize) -> Self {
        Self::with_partitions(seed, account_count, 4)
    }

    fn with_partitions(seed: u64, account_count: usize, partition_count: u16) -> Self {
        Self::build(seed, account_count, partition_count, Commitments::Alternating)
    }

    /// Returns a fixture with one partition.
    fn with_commitments(seed: u64, account_count: usize, commitments: Commitments) -> Self {
        Self::build(seed, account_count, 1, commitments)
    }

    fn build(
        seed: u64,
        account_count: usize,
        partition_count: u16,
        commitments: Commitments,
    ) -> Self {
        let mut config = SimulationConfig::default();
        config.settings.partition_count = partition_count;
        let simulation = Simulation::with_config(seed, config);
        let mut fixture = Self {
            simulation,
            registrations: vec![],
            records: vec![],
            dealt_shares: Default::default(),
        };
        let deal = |index: usize| match (commitments, index % 2) {
            (Commitments::All, _) | (Commitments::Alternating, 0) => {
                fixture.deal(&format!("user-{index}"))
            }
            _ => fixture.deal_without_commitment(&format!("user-{index}")),
        };
        fixture.registrations = (0..account_count).map(deal).collect();
        let certify =
            |it: &Registration| fixture.certify(&Record::new(it.account), Some(&it.value));
        let mut records: Vec<_> = fixture.registrations.iter().map(certify).collect();
        records.sort_by_key(|record| record.account);
        fixture.offer_records(&records);
        fixture.records = records;
        fixture.dealt_shares = [1, 2, 3, 4, 5].map(|operator| fixture.read_shares(operator));
        assert!(fixture.dealt_shares.iter().all(|shares| shares.len() == account_count));
        fixture
    }

    fn deal(&self, username: &str) -> Registration {
        let cluster = self.get_cluster();
        let deal = |rng: &mut _| build_registration(&cluster, username, OLD_PASSWORD, rng);
        self.scheduler.sample(deal).expect("the inputs are valid")
    }

    fn deal_without_commitment(&self, username: &str) -> Registration {
        let cluster = self.get_cluster();
        self.scheduler
            .sample(|rng| build_uncommitted_registration(&cluster, username, OLD_PASSWORD, rng))
    }

    /// Returns the record after `record` for `value`, or for an abort.
    fn certify(&self, record: &Record, value: Option<&WriteValue>) -> Record {
        let time = self.get_clock(get_name(1)).get_wall_time();
        let ballot = Ballot { time, operator: get_operator(1), epochs: Default::default() };
        let (vote, state) = record.build_vote(ballot, value, None).expect("the value applies");
        let sign = |signer| self.get_keys(get_operator(signer)).sign(&self.get_cluster(), &vote);
        record.apply_decision(&vote, state, [1, 2, 3].map(sign))
    }

    fn offer_records(&self, records: &[Record]) {
        for (operator, page) in itertools::iproduct!(1..=5, records.chunks(1000)) {
            let request = PeerRequest::Repair(repair::PeerRequest::Offer(page.to_vec()));
            let response = send_peer_request::<repair::PeerResponse>(self, (1, operator), request);
            self.block_on(response).expect("the records are valid");
        }
    }

    /// Gives each of `operators` its element of `shares` in `credential`, validly sealed.
    fn reseal_shares(
        &self,
        account: &AccountId,
        credential: &mut Credential,
        shares: &[Share; 5],
        operators: &[u8],
    ) {
        let (cluster, header) = (self.get_cluster(), &credential.header);
        let sealed =
            self.scheduler.sample(|rng| seal_for_header(&cluster, account, header, shares, rng));
        for offset in operators.iter().map(|operator| usize::from(operator - 1)) {
            credential.sealed_shares[offset] = sealed[offset];
        }
    }

    /// Returns the shares in the stores of the nodes that own them at `operator`.
    fn read_shares(&self, operator: u8) -> BTreeMap<AccountId, ShareBytes> {
        let (cluster, operator) = (self.get_cluster(), get_operator(operator));
        let keys = self.get_keys(operator);
        let read_share = |Record { account, .. }: &Record| {
            let id = cluster.get_owner(operator, cluster.get_partition(account)).id;
            let store: Arc<dyn Store> = self.get_disk(NodeName { operator, id });
            let login: LoginRecord = store.read(Table::Logins, &account.0).ok()??;
            Some((*account, *login.account?.decrypt_share(&keys, account)?.to_bytes()))
        };
        self.records.iter().filter_map(read_share).collect()
    }

    fn has_dealt_shares(&self, operator: u8) -> bool {
        self.read_shares(operator) == self.dealt_shares[usize::from(operator - 1)]
    }

    fn count_missing_shares(&self, operator: u8) -> u64 {
        self.get_node(get_name(operator)).count_shares().missing_count
    }

    fn count_disputes(&self, operator: u8) -> u64 {
        self.get_node(get_name(operator)).get_share_statistics().dispute_count
    }

    /// Waits until every running node is ready and reports no missing share.
    #[track_caller]
    fn wait_for_recovery(&self) {
        let is_recovered = |name: NodeName| {
            let counts = self.is_running(name).then(|| self.get_node(name).count_shares());
            counts.is_none_or(|counts| counts.is_complete && counts.missing_count == 0)
        };
        let condition = || self.list_nodes().into_iter().all(is_recovered);
        assert!(self.block_on(self.wait_until(3 * MINUTE, condition)), "shares are missing");
    }

    /// Replaces `operator`, and gives its recovery a minute.
    fn replace_and_wait(&self, operator: u8) {
        self.replace_operator(get_operator(operator));
        self.block_on(self.wait_until_ready());
        self.advance_time(MINUTE);
    }

    fn rotate_and_erase_keys(&self) {
        self.rotate_keys();
        OperatorIndex::ALL.into_iter().for_each(|operator| self.erase_retired_keys(operator));
    }

    /// Logs account `index` in through `operators`, and checks its subject.
    #[track_caller]
    fn check_login(&self, index: usize, operators: &[OperatorIndex]) {
        let (client, username) = (self.create_client_for(operators), format!("user-{index}"));
        let request = SessionRequest::default();
        let login = client.login(&username, OLD_PASSWORD, &request, Default::default());
        let session = self.block_on(login).expect("the login succeeds");
        let record = self.records.iter().find(|it| it.account == self.registrations[index].account);
        let subject = record.and_then(|record| Some(record.state.live.as_ref()?.subject));
        assert_eq!(Some(session.certified.statement.subject), subject);
    }
}

fn get_credential(value: &mut WriteValue) -> &mut Credential {
    match value {
        WriteValue::Register { credential, .. } => credential,
        value => panic!("expected a registration, got {value:?}"),
    }
}

/// Sends operator 5 one guess for each of `count` usernames with `prefix`, and returns its refusals.
fn list_refusals(simulation: &Simulation, prefix: &str, count: usize) -> Vec<Refusal> {
    let guesser = Guesser::new(simulation.get_cluster(), simulation.create_client_driver());
    let send = |index| {
        let guess = guesser.prepare_guess(&format!("{prefix}-{index}"), "wrong");
        simulation.block_on(send_guess(&mut guess.expect("the input is valid"), 5)).err()
    };
    (0..count).filter_map(send).collect()
}

/// Loses the requests of a recovery between operators.
fn block_recoveries(simulation: &Simulation) {
    drop_peer_requests(simulation, |sender, receiver, request| {
        matches!(request, PeerRequest::Shares(_)) && sender.operator != receiver.operator
    });
}

/// Gives each of two `groups` of operators other keys of `operator`, and lets them learn of each other's.
fn fork_chain(fixture: &Fixture, operator: u8, groups: [[u8; 2]; 2]) {
    for group in groups {
        let keys = fixture.scheduler.sample(EpochKeys::generate).build_public_keys(vec![operator]);
        let (own_keys, change) =
            (fixture.get_keys(get_operator(operator)), OperatorChange::AddKeys(keys));
        let branch =
            fixture.get_cluster().change_own_entry(&own_keys, change).expect("it is valid");
        for node in group.map(|it| fixture.get_node(get_name(it))) {
            node.update_cluster(branch.get_document()).expect("the node has no other branch");
        }
    }
    fixture.advance_time(10 * SECOND);
}

/// Makes each liar add one to its first `term_count` terms of the first account in a batch for
/// operator 5. `liars` has the pairs `(liar, term_count)`.
fn shift_terms(fixture: &Fixture, liars: &[(u8, usize)]) {
    let (cluster, keys) = (fixture.get_cluster(), fixture.get_keys(get_operator(5)));
    let liars = liars.to_vec();
    fixture.network.set_interceptor(move |network, call| {
        let (Some(&(liar, term_count)), Some(session)) = (
            liars.iter().find(|it| call.destination == get_name(it.0)),
            open_intercepted_session(&cluster, &call),
        ) else {
            return network.transmit(call);
        };
        let transport_key = Arc::clone(&keys.get_current(&cluster).1.transport_key);
        let response = network.transmit(call);
        async move {
            let mut response: Result<_, Refusal> = decode(&response.await?).expect("it is valid");
            let sealed = get_sealed_terms(response.as_mut().expect("the helper contributes"));
            let associated_data = session.build_associated_data(get_operator(liar));
            let mut terms = transport_key.open(&associated_data, sealed).expect("the terms open");
            for term in terms.as_chunks_mut::<{ Share::LENGTH }>().0.iter_mut().take(term_count) {
                let key = term.first_chunk_mut().expect("a term has two scalars");
                *key = (Scalar::from_bytes_mod_order(*key) + Scalar::ONE).to_bytes();
            }
            let rng = &mut ChaCha8Rng::seed_from_u64(0);
            *sealed = seal(&session.recipient, &associated_data, &terms, rng).expect("a valid key");
            Ok(encode(&response))
        }
        .boxed()
    });
}

/// Returns the session, if `call` asks a helper for its terms.
fn open_intercepted_session(cluster: &Arc<Cluster>, call: &Call) -> Option<shares::Session> {
    let (sender, PeerRequest::Shares(request)) = decode_peer_call(call)? else { return None };
    let (cluster, requester) = (Arc::clone(cluster), sender.operator);
    let session = match request {
        shares::PeerRequest::Contribute(batch, _) => {
            shares::Session::new(cluster, requester, &batch)
        }
        shares::PeerRequest::ContributeCommitted(batch, _) => {
            shares::Session::for_commitments(cluster, requester, &batch)
        }
        _ => return None,
    };
    Some(session.expect("the batch is valid"))
}

fn get_sealed_terms(response: &mut shares::PeerResponse) -> &mut Vec<u8> {
    match response {
        shares::PeerResponse::Terms { sealed, .. }
        | shares::PeerResponse::CommittedTerms { sealed, .. } => sealed,
        response => panic!("expected terms, got {response:?}"),
    }
}

#[test]
fn all_five_operators_are_replaced_in_turn_and_every_account_keeps_its_shares() {
    let fixture = Fixture::new(0, 40);
    for operator in [5, 4, 2, 1, 3] {
        fixture.replace_operator(get_operator(operator));
        fixture.wait_for_recovery();
    }
    assert!((1..=5).all(|operator| fixture.has_dealt_shares(operator)));
    // A login refreshes its account, so each subset is the first for some accounts.
    for index in 0..30 {
        SUBSETS
            .iter()
            .cycle()
            .skip(index)
            .take(SUBSETS.len())
            .for_each(|it| fixture.check_login(index, it));
    }
    let (client, code) = (fixture.create_client(), &fixture.registrations[39].recovery_code);
    let reset = client.reset("user-39", code, NEW_PASSWORD, Default::default());
    assert_eq!(get_code(fixture.block_on(reset)), "ok");
}

#[test]
fn an_operator_that_has_erased_its_old_key_rebuilds_a_partition_of_several_batches() {
    let fixture = Fixture::with_partitions(0, shares::MAX_BATCH_SIZE + 1, 1);
    fixture.rotate_and_erase_keys();
    wipe_nodes(&fixture, &[1]);
    fixture.wait_for_recovery();
    assert!(fixture.has_dealt_shares(1));
    fixture.check_login(0, &SUBSETS[0]);
}

#[test]
#[should_panic(expected = "does not decrypt the stored shares")]
fn a_backup_from_before_a_replacement_does_not_start() {
    let fixture = Fixture::new(0, 1);
    let backup = fixture.get_disk(get_name(5)).copy_image();
    fixture.replace_operator(get_operator(5));
    fixture.replace_disk(get_name(5), backup, StoreOrigin::Suspect);
    fixture.start(get_name(5));
}

#[test]
fn an_abort_keeps_a_share_whose_key_is_erased() {
    let fixture = Fixture::new(0, 1);
    fixture.rotate_and_erase_keys();
    fixture.offer_records(&[fixture.certify(&fixture.records[0], None)]);
    assert!((1..=5).all(|operator| fixture.has_dealt_shares(operator)));
}

#[test]
fn unknown_accounts_are_refused_as_often_as_real_ones_while_shares_are_missing() {
    let fixture = Fixture::new(0, 60);
    block_recoveries(&fixture);
    fixture.replace_and_wait(5);
    assert_eq!(list_refusals(&fixture, "user", 60).len(), 60);
    assert_eq!(list_refusals(&fixture, "nobody", 60), list_refusals(&fixture, "user", 60));

    // Three accounts in four now have their shares.
    let certify = |index| {
        let registration = fixture.deal(&format!("user-{index}"));
        fixture.certify(&Record::new(registration.account), Some(&registration.value))
    };
    let mut records: Vec<_> = (60..240).map(certify).collect();
    records.sort_by_key(|record| record.account);
    fixture.offer_records(&records);
    assert_eq!(list_refusals(&fixture, "user", 240).len(), 60);
    let refusal_count = list_refusals(&fixture, "nobody", 240).len();
    assert!((40..=80).contains(&refusal_count), "{refusal_count}");

    fixture.network.clear_interceptor();
    fixture.wait_for_recovery();
    assert_eq!(list_refusals(&fixture, "nobody", 60), []);
}

/// Seed 470003189. Node 2 stages partition 0 while its owner is down, and so gets none of its shares.
#[test]
fn unknown_accounts_are_evaluated_beside_a_staged_copy_without_shares() {
    let (fixture, name) = (Fixture::new(0, 20), NodeName::new(5, 2));
    fixture.replace_and_wait(5);
    add_node(&fixture, name, &[1, 2]);
    fixture.wait_for_recovery();
    fixture.crash(get_name(5));
    fixture.get_node(name).stage_partitions(&[Partition(0)], 1000).expect("it is valid");
    fixture.advance_time(20 * SECOND);
    fixture.start(get_name(5));
    fixture.wait_for_recovery();
    assert_eq!(fixture.get_node(name).get_recovery_statistics().staged_partition_count, 1);
    assert_eq!(list_refusals(&fixture, "user", 20), []);
    assert_eq!(
        list_refusals(&fixture, "nobody", 60),
        [],
        "a staged copy's missing shares cause refusals of unknown accounts"
    );
}

#[test]
fn a_node_opens_its_missing_shares_once_it_loads_their_key() {
    let fixture = Fixture::new(0, 20);
    let old_keys = fixture.get_keys(get_operator(5));
    block_recoveries(&fixture);
    fixture.replace_and_wait(5);
    let mut keys = (*fixture.get_keys(get_operator(5))).clone();
    assert_eq!(keys.adopt_sealing_keys(&old_keys, &fixture.get_cluster()), 1);
    fixture.set_keys(&Arc::new(keys));
    fixture.wait_for_recovery();
    assert!(fixture.has_dealt_shares(5));
}
