//! What operators learn from recoveries, whatever they ask for.
#![allow(clippy::unwrap_used)]

use itertools::Itertools;
use parking_lot::Mutex;
use splitpass_crypto::{DealingCommitment, commit_to_shares};
use splitpass_node::records::{EncryptedShare, StateId};
use splitpass_node::shares::{Batch, PeerResponse, Session, SignedProof};

use super::*;

/// One value that a coalition knows, for each account of a [`Fixture`].
type Column = Vec<Scalar>;

/// A helper's sealed terms, and which states they include.
type CommittedTerms = (Vec<u8>, Vec<bool>);

/// A helper's sealed terms for a requester.
#[derive(Clone)]
struct Transfer {
    requester: u8,
    helper: u8,
    session: Arc<Session>,
    sealed: Vec<u8>,
}

/// The linear combinations of some columns, in echelon form with the index of each pivot.
#[derive(Default)]
struct Span(Vec<(usize, Column)>);

impl Span {
    fn reduce_column(&self, mut column: Column) -> Column {
        for (pivot, basis) in &self.0 {
            let factor = column[*pivot];
            std::iter::zip(&mut column, basis)
                .skip(*pivot)
                .for_each(|(value, it)| *value -= factor * it);
        }
        column
    }

    fn add_column(&mut self, column: Column) {
        let column = self.reduce_column(column);
        if let Some(pivot) = column.iter().position(|value| *value != Scalar::ZERO) {
            let inverse = column[pivot].invert();
            self.0.push((pivot, column.into_iter().map(|value| value * inverse).collect()));
        }
    }

    /// Adds one column per scalar in `rows`, which has the bytes of each account.
    fn add_rows<'a>(&mut self, rows: impl Iterator<Item = &'a [u8]>) {
        let rows: Vec<_> = rows.map(parse_scalars).collect();
        (0..rows[0].len())
            .for_each(|index| self.add_column(rows.iter().map(|row| row[index]).collect()));
    }

    fn contains(&self, column: &Column) -> bool {
        self.reduce_column(column.clone()).iter().all(|value| *value == Scalar::ZERO)
    }
}

fn parse_scalars(bytes: &[u8]) -> Vec<Scalar> {
    bytes.as_chunks().0.iter().map(|bytes| Scalar::from_bytes_mod_order(*bytes)).collect()
}

fn build_batch(records: &[Record], absent: Option<u8>) -> Batch {
    let get_id = |it: &Record| StateId { account: it.account, digest: it.state.compute_digest() };
    Batch { absent: absent.map(get_operator), states: records.iter().map(get_id).collect() }
}

fn send_request(
    fixture: &Fixture,
    (sender, receiver): (u8, u8),
    request: shares::PeerRequest,
) -> Result<PeerResponse, Refusal> {
    let call = Call {
        source: Host::Node(get_name(sender)),
        destination: get_name(receiver),
        request: encode(&PeerRequest::Shares(request)),
    };
    decode(&fixture.block_on(fixture.network.send(call)).unwrap()).unwrap()
}

fn list_helpers(requester: u8, batch: &Batch) -> Vec<u8> {
    (1..=5).filter(|it| *it != requester && Some(get_operator(*it)) != batch.absent).collect()
}

fn collect_proofs(
    fixture: &Fixture,
    requester: u8,
    batch: &Batch,
) -> Result<Vec<SignedProof>, Refusal> {
    let prove = |helper| match send_request(
        fixture,
        (requester, helper),
        shares::PeerRequest::Prove(batch.clone()),
    )? {
        PeerResponse::Proof(proof) => Ok(proof),
        response => panic!("expected a proof, got {response:?}"),
    };
    list_helpers(requester, batch).into_iter().map(prove).collect()
}

/// Returns each helper's sealed terms, or its refusal.
fn collect_terms(
    fixture: &Fixture,
    requester: u8,
    batch: &Batch,
    proofs: &[SignedProof],
) -> Vec<Result<Vec<u8>, Refusal>> {
    let request = shares::PeerRequest::Contribute(batch.clone(), proofs.to_vec());
    let contribute = |helper| match send_request(fixture, (requester, helper), request.clone())? {
        PeerResponse::Terms { sealed, .. } => Ok(sealed),
        response => panic!("expected terms, got {response:?}"),
    };
    list_helpers(requester, batch).into_iter().map(contribute).collect()
}

/// Returns the dealing that each of `records` commits to, from the shares as they were first dealt.
fn list_dealings(fixture: &Fixture, records: &[Record]) -> Vec<DealingCommitment> {
    let find_dealing = |record: &Record| {
        let shares = fixture.dealt_shares.each_ref();
        let shares = shares.map(|shares| Share::from_bytes(&shares[&record.account]).unwrap());
        let commitments = std::iter::zip(OperatorIndex::ALL, commit_to_shares(&shares.each_ref()));
        let header = &record.state.live.as_ref().unwrap().credential.header;
        DealingCommitment::find(&header.record, &commitments.collect_vec()).unwrap()
    };
    records.iter().map(find_dealing).collect()
}

/// Returns each helper's sealed terms for credentials with a commitment, or its refusal.
fn collect_committed_terms(
    fixture: &Fixture,
    requester: u8,
    batch: &Batch,
    dealings: &[DealingCommitment],
) -> Vec<Result<CommittedTerms, Refusal>> {
    let request = shares::PeerRequest::ContributeCommitted(batch.clone(), dealings.to_vec());
    let contribute = |helper| match send_request(fixture, (requester, helper), request.clone())? {
        PeerResponse::CommittedTerms { sealed, is_included } => Ok((sealed, is_included)),
        response => panic!("expected terms, got {response:?}"),
    };
    list_helpers(requester, batch).into_iter().map(contribute).collect()
}

fn open_session(fixture: &Fixture, requester: u8, batch: &Batch) -> Session {
    Session::new(fixture.get_cluster(), get_operator(requester), batch).unwrap()
}

fn get_current_keys(fixture: &Fixture, operator: u8) -> EpochKeys {
    fixture.get_keys(get_operator(operator)).get_current(&fixture.get_cluster()).1.clone()
}

fn open_terms(session: &Session, keys: &EpochKeys, helper: u8, sealed: &[u8]) -> Option<Vec<u8>> {
    let associated_data = session.build_associated_data(get_operator(helper));
    keys.transport_key.open(&associated_data, sealed).ok().map(|terms| terms.to_vec())
}

/// Records all terms that cross the network from now on.
fn record_transfers(fixture: &Fixture) -> Arc<Mutex<Vec<Transfer>>> {
    let transfers = Arc::new(Mutex::new(Vec::new()));
    let (log, cluster) = (Arc::clone(&transfers), fixture.get_cluster());
    fixture.network.set_interceptor(move |network, call| {
        let (Host::Node(sender), Some(session)) =
            (call.source, open_intercepted_session(&cluster, &call))
        else {
            return network.transmit(call);
        };
        let (requester, helper) = (sender.operator.get(), call.destination.operator.get());
        let (log, response) = (Arc::clone(&log), network.transmit(call));
        async move {
            let bytes = response.await?;
            if let Ok(Ok::<_, Refusal>(mut response)) = decode(&bytes) {
                let (session, sealed) =
                    (Arc::new(session), get_sealed_terms(&mut response).clone());
                log.lock().push(Transfer { requester, helper, session, sealed });
            }
            Ok(bytes)
        }
        .boxed()
    });
    transfers
}

/// Adds what `member` knows of `transfer` about the first `account_count` accounts: the terms if it
/// is the requester, and each of its own masks if it is the helper.
fn add_view(
    span: &mut Span,
    fixture: &Fixture,
    member: u8,
    transfer: &Transfer,
    account_count: usize,
) {
    let Transfer { requester, helper, session, sealed } = transfer;
    let keys = get_current_keys(fixture, member);
    let terms_length = session.recovery.get_terms_length();
    let terms = open_terms(session, &keys, *helper, sealed);
    assert_eq!(terms.is_some(), member == *requester);
    terms.inspect(|terms| span.add_rows(terms.chunks(terms_length).take(account_count)));
    if member != *helper {
        return;
    }
    for pair_key in session.derive_pair_keys(&fixture.get_keys(get_operator(member))).unwrap() {
        // With one pair key, the terms of zero are the masks of that pair.
        let mut writer = session.recovery.create_term_writer(get_operator(member), &[pair_key]);
        let (zero, mut masks) = (Share::from_bytes(&[0; Share::LENGTH]).unwrap(), Vec::new());
        (0..account_count).for_each(|_| writer.write_terms(&zero, &mut masks));
        span.add_rows(masks.chunks(terms_length));
    }
}

/// Any linear attack that gives one account's key from a coalition's view works for all accounts. It
/// would put the column of the keys into the span of the view's columns.
#[test]
fn two_operators_cannot_derive_a_key_from_their_state_and_all_recoveries_but_three_can() {
    const ACCOUNT_COUNT: usize = 280;
    let fixture = Fixture::with_commitments(0, ACCOUNT_COUNT + 1, Commitments::All);
    fixture.rotate_and_erase_keys();
    let transfers = record_transfers(&fixture);
    // The members recover their shares, and help an honest operator.
    for operator in [1, 2, 3] {
        wipe_nodes(&fixture, &[operator]);
        fixture.wait_for_recovery();
    }
    // They then ask every set of helpers, with both protocols, twice, and for another list.
    let records = &fixture.records[..ACCOUNT_COUNT];
    let dealings = list_dealings(&fixture, records);
    for requester in [1, 2, 1, 2] {
        for absent in (1..=5).filter(|it| *it != requester).map(Some).chain([None]) {
            let batch = build_batch(records, absent);
            let terms = collect_committed_terms(&fixture, requester, &batch, &dealings);
            assert!(terms.iter().all(Result::is_ok));
        }
        let batch = build_batch(records, None);
        let proofs = collect_proofs(&fixture, requester, &batch).unwrap();
        assert!(collect_terms(&fixture, requester, &batch, &proofs).iter().all(Result::is_ok));
    }
    let mut transfers = transfers.lock().clone();
    assert_eq!(transfers.len(), 3 * 4 + 2 * 2 * (4 * 3 + 2 * 4));
    // A repetition gives the same terms.
    let open = |it: &Transfer| {
        open_terms(&it.session, &get_current_keys(&fixture, it.requester), it.helper, &it.sealed)
    };
    transfers = transfers.into_iter().unique_by(open).collect();
    assert_eq!(transfers.len(), 3 * 4 + 2 * (4 * 3 + 2 * 4));

    let list_shares =
        |operator: usize| fixture.dealt_shares[operator - 1].values().take(ACCOUNT_COUNT);
    let keys: Column = itertools::izip!(list_shares(1), list_shares(2), list_shares(3))
        .map(|shares| <[_; 3]>::from(shares).map(|share| parse_scalars(share)[0]))
        .map(|[first, second, third]| Scalar::from(3_u8) * (first - second) + third)
        .collect();
    let mut span = Span::default();
    for member in [1, 2] {
        span.add_rows(list_shares(member.into()).map(|share| &share[..]));
        transfers.iter().for_each(|it| add_view(&mut span, &fixture, member, it, ACCOUNT_COUNT));
    }
    assert!(span.0.len() + 2 < ACCOUNT_COUNT, "a span of rank {} holds every column", span.0.len());
    assert!(!span.contains(&keys));

    // The control uses only what a third operator received.
    let received = transfers.iter().filter(|transfer| transfer.requester == 3);
    received.for_each(|transfer| add_view(&mut span, &fixture, 3, transfer, ACCOUNT_COUNT));
    assert!(span.0.len() < ACCOUNT_COUNT && span.contains(&keys));
}

/// Registers a deleted name again, with its old header and the old sealed share of operator 2. Every
/// other share is zero. Returns the new record.
fn splice_credential(fixture: &mut Fixture) -> [Record; 1] {
    let tombstone = fixture.certify(&fixture.records[0], Some(&WriteValue::Delete([0; 16])));
    let Registration { account, mut value, .. } = fixture.registrations.remove(0);
    let zeros = [(); 5].map(|()| Share::from_bytes(&[0; Share::LENGTH]).unwrap());
    fixture.reseal_shares(&account, get_credential(&mut value), &zeros, &[1, 3, 4, 5]);
    let records = [fixture.certify(&tombstone, Some(&value))];
    fixture.offer_records(&records);
    records
}

/// A share that an earlier release recovered from three helpers lies on their polynomial even if the
/// credential is spliced, so operator 5 must prove nothing with one that has this status.
#[test]
fn an_unverified_share_stays_so_and_does_not_make_a_spliced_credential_pass() {
    let mut fixture = Fixture::with_commitments(0, 1, Commitments::None);
    let batch = build_batch(&splice_credential(&mut fixture), None);
    let store: Arc<dyn Store> = fixture.get_disk(get_name(5));
    let login: LoginRecord =
        store.read(Table::Logins, &batch.states[0].account.0).unwrap().unwrap();
    let ciphertext = login.account.unwrap().encrypted_share.unwrap();
    fixture.rotate_and_erase_keys();
    wipe_nodes(&fixture, &[5]);
    fixture.block_on(fixture.wait_until_ready());
    let share = (batch.states[0], EncryptedShare { ciphertext, is_verified: false });
    send_request(&fixture, (5, 5), shares::PeerRequest::OfferShares(vec![share])).unwrap();
    assert_eq!(fixture.count_missing_shares(5), 0);
    let get_holding = |name| {
        let request = encode(&PeerRequest::Shares(shares::PeerRequest::Prove(batch.clone())));
        let node = fixture.get_node(name);
        match decode(&fixture.block_on(node.handle_peer_request(get_operator(1), &request)))
            .unwrap()
        {
            Ok::<_, Refusal>(PeerResponse::Holdings(holdings)) => holdings[0],
            response => panic!("expected holdings, got {response:?}"),
        }
    };
    assert_eq!(get_holding(get_name(5)), shares::Holding::UnverifiedShare);

    // The status moves to another node with the share.
    add_node(&fixture, NodeName::new(5, 2), &[2]);
    fixture.advance_time(MINUTE);
    assert_eq!(get_holding(NodeName::new(5, 2)), shares::Holding::UnverifiedShare);
}

/// Operators 1 and 5 collude.
#[test]
fn a_spliced_credential_reveals_no_share_of_the_earlier_one() {
    let mut fixture = Fixture::with_commitments(0, 1, Commitments::None);
    let records = splice_credential(&mut fixture);
    let zeros = [Share::from_bytes(&[0; Share::LENGTH]).unwrap()];
    let batch = build_batch(&records, None);
    let (session, proofs) =
        (open_session(&fixture, 1, &batch), collect_proofs(&fixture, 1, &batch).unwrap());
    // The coalition's own proofs of zero would be consistent with those of operators 3 and 4.
    let prove_zero = |signer| session.prove_shares(&fixture.get_keys(get_operator(signer)), &zeros);
    let forged = [prove_zero(5), proofs[1], proofs[2], proofs[3]];
    for proofs in [&proofs[..], &forged, &proofs[..3], &[]] {
        assert_eq!(
            collect_terms(&fixture, 1, &batch, proofs),
            [const { Err(Refusal::InvalidProof) }; 4]
        );
    }
    // Three helpers cannot check each other, and their sum would be a multiple of the old share.
    let batch = build_batch(&records, Some(5));
    assert!(matches!(collect_proofs(&fixture, 1, &batch), Err(Refusal::InvalidRequest(_))));
    let results = collect_terms(&fixture, 1, &batch, &proofs[..3]);
    assert!(results.iter().all(|result| matches!(result, Err(Refusal::InvalidRequest(_)))));
    let other = Fixture::with_commitments(1, 1, Commitments::All);
    let dealings = list_dealings(&other, &other.records);
    let results = collect_committed_terms(&fixture, 1, &batch, &dealings);
    assert!(results.into_iter().all(|result| result.unwrap().1 == [false]));
}

/// The spliced credential has the victim's commitment, which only the share of operator 2 matches.
#[test]
fn recovery_from_three_helpers_reveals_no_share_of_an_earlier_credential() {
    let mut fixture = Fixture::with_commitments(0, 1, Commitments::All);
    let (account, records) = (fixture.records[0].account, splice_credential(&mut fixture));
    let (batch, keys) = (build_batch(&records, Some(5)), get_current_keys(&fixture, 1));
    let session = Session::for_commitments(fixture.get_cluster(), get_operator(1), &batch).unwrap();
    let results = collect_committed_terms(&fixture, 1, &batch, &list_dealings(&fixture, &records));
    let terms = std::iter::zip(2.., results)
        .map(|(helper, result)| open_terms(&session, &keys, helper, &result.unwrap().0).unwrap())
        .collect_vec();
    assert_eq!(terms.iter().map(Vec::len).collect_vec(), [Share::LENGTH, 0, 0]);

    // The control: the terms that operators 3 and 4 withhold would complete a multiple of the old share.
    let [third, fourth] = [3, 4].map(|helper| {
        let pair_keys = session.derive_pair_keys(&fixture.get_keys(get_operator(helper))).unwrap();
        let mut writer = session.recovery.create_term_writer(get_operator(helper), &pair_keys);
        let mut terms = Vec::new();
        writer.write_terms(&Share::from_bytes(&[0; Share::LENGTH]).unwrap(), &mut terms);
        terms
    });
    let share = session.recovery.combine_terms(&[&terms[0], &third, &fourth]).unwrap();
    let old_share = parse_scalars(&fixture.dealt_shares[1][&account])[0];
    assert_eq!(parse_scalars(&*share.to_bytes())[0], Scalar::from(3_u8) * old_share);
}

#[test]
fn a_retired_key_a_replaced_operator_and_a_forked_chain_get_nothing() {
    let fixture = Fixture::with_commitments(0, 2, Commitments::All);
    let dealings = list_dealings(&fixture, &fixture.records);
    let batch = build_batch(&fixture.records, None);
    let mut old_keys = vec![get_current_keys(&fixture, 5)];
    let old_proofs = collect_proofs(&fixture, 5, &batch).unwrap();
    fixture
        .prepare_rotation(get_operator(5))
        .into_iter()
        .for_each(|it| fixture.publish_cluster(it));
    old_keys.push(get_current_keys(&fixture, 5));
    fixture.replace_and_wait(5);

    assert_eq!(
        collect_terms(&fixture, 5, &batch, &old_proofs),
        [const { Err(Refusal::InvalidProof) }; 4]
    );
    let (session, proofs) =
        (open_session(&fixture, 5, &batch), collect_proofs(&fixture, 5, &batch).unwrap());
    for (helper, sealed) in std::iter::zip(1.., collect_terms(&fixture, 5, &batch, &proofs)) {
        let is_opened = |keys: &EpochKeys| {
            open_terms(&session, keys, helper, sealed.as_ref().unwrap()).is_some()
        };
        assert!(is_opened(&get_current_keys(&fixture, 5)) && !old_keys.iter().any(is_opened));
    }
    let session = Session::for_commitments(fixture.get_cluster(), get_operator(5), &batch).unwrap();
    for (helper, result) in
        std::iter::zip(1.., collect_committed_terms(&fixture, 5, &batch, &dealings))
    {
        let sealed = result.unwrap().0;
        let is_opened = |keys: &EpochKeys| open_terms(&session, keys, helper, &sealed).is_some();
        assert!(is_opened(&get_current_keys(&fixture, 5)) && !old_keys.iter().any(is_opened));
    }
    let request = shares::PeerRequest::GetEncryptedShares(batch.states.clone());
    assert!(matches!(send_request(&fixture, (5, 1), request), Err(Refusal::InvalidRequest(_))));

    fork_chain(&fixture, 5, [[1, 2], [3, 4]]);
    let refusal = Refusal::NotReady("operator 5 has forked its chain".to_owned());
    assert_eq!(collect_terms(&fixture, 5, &batch, &proofs), vec![Err(refusal.clone()); 4]);
    assert_eq!(collect_committed_terms(&fixture, 5, &batch, &dealings), vec![Err(refusal); 4]);
}
