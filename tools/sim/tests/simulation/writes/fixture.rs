//! A simulation with one account, and the means to send its nodes hand-built messages.

use std::ops::Deref;
use std::time::Duration;

use futures::future::join_all;
use splitpass_client_core::{
    ClientError, RecoveryCode, Registration, Session, SessionRequest, build_registration,
};
use splitpass_node::paxos::Promise;
use splitpass_node::records::{Accepted, Ballot, Proposal, Record};
use splitpass_node::{PeerRequest, paxos, repair};
use splitpass_protocol::account::{Credential, WriteValue};
use splitpass_protocol::cluster::Settings;
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{
    MAX_AUTHORIZATION_LIFETIME, Refusal, Reply, Request, Response, WriteOutcome, WriteRequest,
};
use splitpass_protocol::statement::{Authorization, Certified, OperatorSignature, Signable};
use splitpass_protocol::store::Table;
use splitpass_protocol::{AccountId, Epochs, OperatorIndex, Timestamp};
use splitpass_sim::guesser::SUBSETS;
use splitpass_sim::{Call, Host, Simulation, SimulationConfig};

pub use crate::support::{USERNAME, get_name, get_operator};
use crate::support::{create_client, drop_peer_requests};

pub const OLD_PASSWORD: &str = "old password";
pub const NEW_PASSWORD: &str = "new password";
pub const OTHER_PASSWORD: &str = "other password";
pub const ALL_OPERATORS: [u8; 5] = [1, 2, 3, 4, 5];
/// The time within which connected operators agree on an account with no client present.
pub const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(10);

/// A cluster in which [`USERNAME`] is registered with [`OLD_PASSWORD`] at all operators. Operators
/// are numbered from 1.
pub struct Fixture {
    simulation: Simulation,
    pub account: AccountId,
    pub recovery_code: RecoveryCode,
    /// The request that registered the account.
    pub registration: WriteRequest,
}

impl Deref for Fixture {
    type Target = Simulation;

    fn deref(&self) -> &Simulation {
        &self.simulation
    }
}

/// Returns the ten sets of three operators.
pub fn list_quorums() -> Vec<[u8; 3]> {
    SUBSETS.map(|subset| subset.map(u8::from)).to_vec()
}

impl Fixture {
    pub fn new(seed: u64) -> Self {
        Self::with_settings(seed, |_| {})
    }

    pub fn with_settings(seed: u64, edit_settings: impl FnOnce(&mut Settings)) -> Self {
        let mut config = SimulationConfig::default();
        // Checking a rejected password on all ten quorums costs six attempts per operator.
        config.settings.guess_limit = 100;
        edit_settings(&mut config.settings);
        Self::with_config(seed, config)
    }

    pub fn with_config(seed: u64, config: SimulationConfig) -> Self {
        let simulation = Simulation::with_config(seed, config);
        let Registration { account, value, recovery_code, .. } =
            deal_registration(&simulation, USERNAME, OLD_PASSWORD);
        let registration = authorize_value(&simulation, &Record::new(account), value);
        let fixture = Self { simulation, account, recovery_code, registration };
        let outcomes = fixture.submit(&ALL_OPERATORS, &fixture.registration);
        assert_eq!(outcomes, vec![Ok(WriteOutcome::Committed); 5]);
        fixture
    }

    pub fn get_time(&self) -> Timestamp {
        self.get_clock(get_name(1)).get_wall_time()
    }

    pub fn deal_credential(&self, password: &str) -> Credential {
        match deal_registration(self, USERNAME, password).value {
            WriteValue::Register { credential, .. } => credential,
            value => panic!("expected a registration, got {value:?}"),
        }
    }

    /// Authorizes `value` for the instance after operator 3's record, as a login would.
    pub fn authorize(&self, value: WriteValue) -> WriteRequest {
        authorize_value(self, &self.read_record(3), value)
    }

    pub fn authorize_change(&self, password: &str) -> WriteRequest {
        self.authorize(WriteValue::Change(self.deal_credential(password)))
    }

    pub fn sign<const N: usize>(
        &self,
        signers: [u8; N],
        statement: &impl Signable,
    ) -> [OperatorSignature; N] {
        sign_statement(self, signers, statement)
    }

    pub fn build_ballot(&self, proposer: u8) -> Ballot {
        Ballot {
            time: self.get_time(),
            operator: get_operator(proposer),
            epochs: Epochs::default(),
        }
    }

    /// Returns the record that `signers` certify for `value`, or for an abort, after `record`.
    pub fn certify(&self, record: &Record, value: Option<&WriteValue>, signers: [u8; 3]) -> Record {
        let (vote, state) =
            record.build_vote(self.build_ballot(1), value, None).expect("value applies");
        record.apply_decision(&vote, state, self.sign(signers, &vote))
    }

    /// Returns the first proposal of `request` in `ballot`, with promises by `signers`.
    pub fn build_proposal(
        &self,
        request: &WriteRequest,
        ballot: Ballot,
        signers: [u8; 3],
    ) -> Accepted {
        let instance = request.authorization.statement.instance;
        let proposal = Proposal {
            authorization: request.authorization.clone(),
            value: Some(request.value.clone()),
            first_ballot: ballot,
            first_promises: self.sign(signers, &Promise { instance, ballot, accepted: None }),
        };
        Accepted { ballot, proposal }
    }

    /// Sends a client's request to one operator.
    pub async fn send_request(&self, operator: u8, request: &Request) -> Result<Response, Refusal> {
        let call = Call {
            source: Host::Client,
            destination: get_name(operator),
            request: encode(request),
        };
        let bytes = self.network.send(call).await.expect("the node is running");
        decode::<Reply>(&bytes).expect("the reply decodes").result
    }

    /// Sends `request` to one operator and returns its outcome.
    pub async fn send_write(
        &self,
        operator: u8,
        request: &WriteRequest,
    ) -> Result<WriteOutcome, Refusal> {
        match self.send_request(operator, &Request::Write(Box::new(request.clone()))).await? {
            Response::Write { outcome, .. } => Ok(outcome),
            response => panic!("expected an outcome, got {response:?}"),
        }
    }

    /// Sends `request` to `operators` at once and waits for all outcomes.
    pub fn submit(
        &self,
        operators: &[u8],
        request: &WriteRequest,
    ) -> Vec<Result<WriteOutcome, Refusal>> {
        self.block_on(join_all(
            operators.iter().map(|operator| self.send_write(*operator, request)),
        ))
    }

    /// Commits a change at `operators`.
    pub fn change_password(&self, operators: &[u8], password: &str) {
        let outcomes = self.submit(operators, &self.authorize_change(password));
        assert_eq!(outcomes, vec![Ok(WriteOutcome::Committed); operators.len()]);
    }

    /// Hands `request` to `receiver` as if from `sender`, whatever the state of the network.
    fn call_node(&self, sender: OperatorIndex, receiver: u8, request: &PeerRequest) -> Vec<u8> {
        let node = self.get_node(get_name(receiver));
        self.block_on(node.handle_peer_request(sender, &encode(request)))
    }

    pub fn call_acceptor(
        &self,
        sender: OperatorIndex,
        acceptor: u8,
        request: paxos::PeerRequest,
    ) -> Result<paxos::PeerResponse, Refusal> {
        decode(&self.call_node(sender, acceptor, &PeerRequest::Write(request))).expect("it decodes")
    }

    pub fn prepare(
        &self,
        acceptor: u8,
        request: &WriteRequest,
        ballot: Ballot,
    ) -> Result<paxos::PeerResponse, Refusal> {
        let authorization = Box::new(request.authorization.clone());
        self.call_acceptor(
            ballot.operator,
            acceptor,
            paxos::PeerRequest::Prepare { authorization, ballot },
        )
    }

    /// Asks `acceptor` to accept a first proposal.
    pub fn accept(
        &self,
        acceptor: u8,
        accepted: &Accepted,
    ) -> Result<paxos::PeerResponse, Refusal> {
        let request =
            paxos::PeerRequest::Accept { request: Box::new(accepted.clone()), promises: None };
        self.call_acceptor(accepted.ballot.operator, acceptor, request)
    }

    pub fn call_repair(
        &self,
        receiver: u8,
        request: repair::PeerRequest,
    ) -> Result<repair::PeerResponse, Refusal> {
        let bytes = self.call_node(get_operator(1), receiver, &PeerRequest::Repair(request));
        decode(&bytes).expect("it decodes")
    }

    /// Offers `records` to `receiver` and returns how many it adopted.
    pub fn offer(&self, receiver: u8, records: &[Record]) -> Result<u32, Refusal> {
        match self.call_repair(receiver, repair::PeerRequest::Offer(records.to_vec()))? {
            repair::PeerResponse::Adopted(count) => Ok(count),
            response => panic!("expected a count, got {response:?}"),
        }
    }

    pub fn read_record(&self, operator: u8) -> Record {
        match self.call_repair(operator, repair::PeerRequest::GetRecords(vec![self.account])) {
            Ok(repair::PeerResponse::Records { mut records, .. }) => records.remove(0),
            response => panic!("expected a record, got {response:?}"),
        }
    }

    pub fn has_undecided_instance(&self, operator: u8) -> bool {
        !self.get_disk(get_name(operator)).list_rows(Table::Instances).is_empty()
    }

    /// Loses every request between nodes for which `is_lost` holds, given the receiver.
    pub fn drop_peer_requests(
        &self,
        is_lost: impl Fn(u8, &PeerRequest) -> bool + Send + Sync + 'static,
    ) {
        drop_peer_requests(self, move |_, receiver, request| {
            is_lost(receiver.operator.get(), request)
        });
    }

    /// Waits [`SETTLEMENT_TIMEOUT`] at most until `operators` hold one record and no undecided
    /// instance, and returns the record.
    pub fn wait_until_settled(&self, operators: &[u8]) -> Record {
        let deadline = self.scheduler.get_elapsed_time() + SETTLEMENT_TIMEOUT;
        loop {
            let record = self.read_record(operators[0]);
            let is_settled = |operator: &u8| {
                let held = self.read_record(*operator);
                (&held.state, held.get_next_instance())
                    == (&record.state, record.get_next_instance())
                    && !self.has_undecided_instance(*operator)
            };
            if operators.iter().all(is_settled) {
                return record;
            }
            assert!(
                self.scheduler.get_elapsed_time() < deadline,
                "operators {operators:?} did not settle within {SETTLEMENT_TIMEOUT:?}"
            );
            self.advance_time(Duration::from_millis(50));
        }
    }

    pub fn log_in(&self, operators: &[u8], password: &str) -> Result<Session, ClientError> {
        let client = create_client(self, operators);
        self.block_on(client.login(
            USERNAME,
            password,
            &SessionRequest::default(),
            Default::default(),
        ))
    }

    /// Asserts that every quorum accepts `expected` and rejects the other passwords of this module.
    pub fn assert_password(&self, expected: &str) {
        for quorum in list_quorums() {
            for password in [OLD_PASSWORD, NEW_PASSWORD, OTHER_PASSWORD] {
                let result = self.log_in(&quorum, password).map(drop);
                let expected_result =
                    (password == expected).then_some(()).ok_or(ClientError::InvalidCredentials);
                assert_eq!(result, expected_result, "{password:?} at {quorum:?}");
            }
        }
    }
}

pub fn deal_registration(simulation: &Simulation, username: &str, password: &str) -> Registration {
    let cluster = simulation.get_cluster();
    let registration =
        simulation.scheduler.sample(|rng| build_registration(&cluster, username, password, rng));
    registration.expect("the inputs are valid")
}

/// Authorizes `value` for the instance after `record` with the keys of operators 3, 4 and 5.
pub fn authorize_value(
    simulation: &Simulation,
    record: &Record,
    value: WriteValue,
) -> WriteRequest {
    let statement = Authorization {
        instance: record.get_next_instance(),
        intent: value.compute_intent(),
        expiry: simulation.get_clock(get_name(1)).get_wall_time() + MAX_AUTHORIZATION_LIFETIME,
        time: None,
        attempt: None,
        epochs: Epochs::default(),
    };
    let signatures = sign_statement(simulation, [3, 4, 5], &statement);
    WriteRequest { authorization: Certified { statement, signatures }, value }
}

fn sign_statement<const N: usize>(
    simulation: &Simulation,
    signers: [u8; N],
    statement: &impl Signable,
) -> [OperatorSignature; N] {
    let cluster = simulation.get_cluster();
    signers.map(|signer| simulation.get_keys(get_operator(signer)).sign(&cluster, statement))
}
