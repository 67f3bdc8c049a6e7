//! Authorization of the writes that need no password: registrations, resets and erasures.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{PublicSigningKey, VerifyingKey};
use splitpass_protocol::account::{Instance, WriteKind};
use splitpass_protocol::account_key::{KeyAccess, KeyReport};
use splitpass_protocol::cluster::SignUp;
use splitpass_protocol::context::build_reset_proof_input;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{
    AuthorizeRequest, Evidence, MAX_AUTHORIZATION_LIFETIME, Refusal, Response,
};
use splitpass_protocol::statement::Authorization;
use splitpass_protocol::store::{Table, WriteBatch};
use splitpass_protocol::ticket::{TicketClaims, TicketError};
use splitpass_protocol::{AccountId, Timestamp};

use crate::pending_resets::Precedence;
use crate::records::signatures::sign_statement;
use crate::records::{
    AuditEvent, History, KeyState, LoginCredential, LoginRecord, StagedEvent,
    build_outdated_client_refusal,
};
use crate::tickets::{WriteTerms, is_future_dated, is_signed_by};
use crate::upcalls::{self, ApprovalCopy, ExportedApproval};
use crate::{Node, repair};

/// The longest lifetime of an administrator's approval.
pub const MAX_APPROVAL_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

/// The Ed25519 base point. A reset is verified against it in place of a missing key, so that an unknown
/// account takes as long as a wrong code. The result is discarded.
const PLACEHOLDER_KEY: PublicSigningKey = {
    let mut bytes = [0x66; 32];
    bytes[0] = 0x58;
    PublicSigningKey(bytes)
};

/// The value in [`Table::Approvals`]: a temporary recovery key at this operator.
#[derive(Clone, Debug)]
pub(crate) struct Approval {
    reset_key: PublicSigningKey,
    generation: u64,
    pub(crate) expiry: Timestamp,
    /// The approval ends with a write that sets or deletes this key, whose adoption deletes the row,
    /// and with no change. `None` in format version 1, whose approvals end with their `generation`.
    recovery_key: Option<PublicSigningKey>,
}

impl Approval {
    fn is_valid(&self, live: &LoginCredential, now: Timestamp) -> bool {
        let is_unused = match self.recovery_key {
            Some(recovery_key) => recovery_key == live.recovery_key,
            None => self.generation == live.generation,
        };
        is_unused && now < self.expiry
    }
}

impl BorshSerialize for Approval {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.reset_key, self.generation, self.expiry).serialize(writer)?;
        self.recovery_key.map_or(Ok(()), |key| key.serialize(writer))
    }
}

impl BorshDeserialize for Approval {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (reset_key, generation, expiry) = BorshDeserialize::deserialize_reader(reader)?;
        let mut bytes = Vec::new();
        reader.take(size_of::<PublicSigningKey>() as u64).read_to_end(&mut bytes)?;
        let recovery_key = (!bytes.is_empty()).then(|| borsh::from_slice(&bytes)).transpose()?;
        Ok(Self { reset_key, generation, expiry, recovery_key })
    }
}

/// Signs an authorization for the account's next instance if the evidence permits the write.
pub(crate) async fn authorize(
    node: &Arc<Node>,
    request: AuthorizeRequest,
    key_access: Option<KeyAccess>,
) -> Result<Response, Refusal> {
    node.check_key_access(key_access)?;
    let AuthorizeRequest { account, intent, expiry, .. } = request;
    let now = node.get_trusted_time()?;
    if expiry <= now || expiry > now + MAX_AUTHORIZATION_LIFETIME {
        return Err(Refusal::ClockSkew);
    }
    let terms = WriteTerms { account, intent, expiry };
    let (reset_proof, ticket) = match (intent.kind, &request.evidence) {
        (WriteKind::Reset, Evidence::Reset(proof)) => (Some(proof), None),
        (WriteKind::Reset, Evidence::ResetWithTicket(proof, ticket)) => (Some(proof), Some(ticket)),
        (WriteKind::Register, Evidence::OpenSignUp) => {
            let is_open = node.get_cluster().get_settings().sign_up == SignUp::Open;
            is_open.then_some((None, None)).ok_or(Refusal::InvalidProof)?
        }
        (
            WriteKind::Register | WriteKind::ProviderReset | WriteKind::Erase,
            Evidence::Ticket(ticket),
        ) => {
            terms.verify_ticket(node, ticket)?;
            (None, Some(ticket))
        }
        (kind, _) => {
            let reason = format!("the evidence cannot authorize a write of kind {kind:?}");
            return Err(Refusal::InvalidRequest(reason));
        }
    };
    if request.sync {
        repair::sync_account(node, account).await;
    }

    let start_time = node.environment.get_monotonic_time();
    let (epochs, record, approval) = {
        let guard = node.lock_account(&account);
        let epochs = guard.check_epochs(request.epochs)?;
        let record: Option<LoginRecord> = node.store.read(Table::Logins, &account.0)?;
        let approval: Option<Approval> = node.store.read(Table::Approvals, &account.0)?;
        (epochs, record.unwrap_or_default(), approval)
    };
    let mut key_report = None;
    match (reset_proof, ticket) {
        (Some(proof), _) => {
            let live = record.account.as_ref();
            let approved_key = approval
                .filter(|approval| live.is_some_and(|live| approval.is_valid(live, now)))
                .map(|approval| approval.reset_key);
            let message =
                build_reset_proof_input(node.get_cluster().get_id(), &account, &intent, expiry);
            let results = [live.map(|live| live.recovery_key), approved_key].map(|key| {
                is_signed_by(&key.unwrap_or(PLACEHOLDER_KEY), &message, proof) && key.is_some()
            });
            let Some(live) = live.filter(|_| results.contains(&true)) else {
                node.environment.pad_duration(start_time).await;
                return Err(Refusal::InvalidProof);
            };
            // Three administrators outrank the provider, so an approval needs no ticket.
            let is_approved = !results[0];
            if !is_approved || ticket.is_some() {
                terms.check_accompanying_ticket(node, ticket, &record)?;
                node.check_no_precedence(&account, Precedence::of_provider(record.history))?;
            }
            node.add_pending_reset(account, Precedence::RecoveryKey(live.recovery_key.0));
            // An approved key opens no wrap, so its reset destroys the account key.
            if !is_approved {
                key_report = read_code_report(node, &account, &record)?;
                if key_report.is_some() && key_access.is_none() {
                    return Err(build_outdated_client_refusal());
                }
            }
            let emit_event =
                || tracing::info!(target: "audit", %account, is_approved, "authorized a reset");
            node.environment.write_audit_event(&emit_event).await?;
        }
        (None, Some(ticket)) if intent.kind.is_by_provider() => {
            admit_provider_write(node, terms, &ticket.claims, &record).await?;
        }
        (None, _) if record.account.is_some() => return Err(Refusal::UsernameTaken),
        (None, Some(ticket)) => terms.check_unused(node, &ticket.claims, &record)?,
        (None, None) => {}
    }
    let instance =
        Instance { account, version: record.version + 1, abort_count: record.abort_count };
    let time = terms.compute_time(ticket);
    let authorization = Authorization { instance, intent, expiry, time, attempt: None, epochs };
    let signature = sign_statement(node, &authorization);
    Ok(match key_access {
        Some(_) => Response::AuthorizeWithKey { authorization, signature, key_report },
        None => Response::Authorize { authorization, signature },
    })
}

/// Returns the account key under the recovery code of `record`, which must still be the account's.
///
/// Only a valid proof causes this read, so its duration shows nothing to others.
fn read_code_report(
    node: &Node,
    account: &AccountId,
    record: &LoginRecord,
) -> Result<Option<Box<KeyReport>>, Refusal> {
    let get_recovery_key = |record: &LoginRecord| Some(record.account.as_ref()?.recovery_key);
    let _guard = node.lock_account(account);
    let current: LoginRecord = node.store.read(Table::Logins, &account.0)?.unwrap_or_default();
    if get_recovery_key(&current) != get_recovery_key(record) {
        return Err(Refusal::NotReady("a write has replaced the recovery key".to_owned()));
    }
    let state = KeyState::read(node, account)?;
    Ok(state.as_ref().and_then(KeyState::get_box).map(|it| Box::new(it.build_code_report())))
}

/// Applies the rules of a verified `reset` or `erase` ticket, and records it in the audit log.
///
/// A thief who keeps writing voids every ticket before it arrives. So a second ticket that only the
/// user's secrets have voided still takes precedence, under which the provider's next one works.
async fn admit_provider_write(
    node: &Arc<Node>,
    terms: WriteTerms,
    claims: &TicketClaims,
    record: &LoginRecord,
) -> Result<(), Refusal> {
    record.account.as_ref().ok_or(Refusal::InvalidProof)?;
    let TicketClaims { registrar, action, issued_at, .. } = *claims;
    let (account, usability) = (terms.account, terms.check_unused(node, claims, record));
    let provider_time = History::get_provider_writes(record.history).time;
    if usability.is_ok()
        || usability == Err(TicketError::Superseded.into())
            && (issued_at > provider_time || is_future_dated(node, provider_time))
            && node.record_voided_ticket(account, issued_at)
    {
        node.ticket_caps.count_ticket(node, &account, claims).await?;
        node.add_pending_reset(account, Precedence::of_provider(record.history));
    }
    usability?;
    // A restart must not forget the ticket.
    node.store.flush().await?;
    let emit_event = || {
        tracing::info!(
            target: "audit",
            %account, version = record.version + 1, %action, %registrar, issued_at_ms = issued_at.0,
            "authorized a write by ticket"
        );
    };
    Ok(node.environment.write_audit_event(&emit_event).await?)
}

impl Node {
    /// Records this operator's approval that `reset_key` may reset `account` once, within `lifetime`.
    /// It replaces an earlier approval. The node must serve the account.
    pub async fn approve_reset(
        self: &Arc<Self>,
        account: AccountId,
        reset_key: PublicSigningKey,
        lifetime: Duration,
    ) -> Result<(), Refusal> {
        VerifyingKey::parse(&reset_key)
            .map_err(|error| Refusal::InvalidRequest(format!("reset_key: {error}")))?;
        if lifetime > MAX_APPROVAL_LIFETIME {
            return Err(Refusal::InvalidRequest(format!(
                "lifetime is {} s; the maximum is {} s",
                lifetime.as_secs(),
                MAX_APPROVAL_LIFETIME.as_secs()
            )));
        }
        // The fetch can show that this is the first approval, which needs no acknowledgement by peers.
        if !lifetime.is_zero() {
            upcalls::fetch_pending_approvals(self, self.get_partition(&account)).await;
        }
        repair::sync_account(self, account).await;
        let expiry = self.get_trusted_time()? + lifetime;
        let record: Option<LoginRecord> = {
            let guard = self.lock_account(&account);
            guard.check_serving()?;
            self.store.read(Table::Logins, &account.0)?
        };
        let LoginRecord { version, account: live, .. } = record.unwrap_or_default();
        let live = live.ok_or_else(|| {
            Refusal::InvalidRequest(format!("account {account} is not registered"))
        })?;
        let (generation, recovery_key) = (live.generation, Some(live.recovery_key));
        let approval = Approval { reset_key, generation, expiry, recovery_key };
        let (epochs, issued_at, is_withdrawal, position) = {
            let guard = self.lock_account(&account);
            let (epochs, mut batch) = (guard.check_serving()?, WriteBatch::default());
            let earlier: Option<Approval> = self.store.read(Table::Approvals, &account.0)?;
            // The peers may hold another approval than `earlier`, if the command that stored it failed.
            // A fetch of their copies can end as soon as the new row is stored, so this precedes that.
            let is_withdrawal = lifetime.is_zero()
                || earlier.is_some()
                || upcalls::has_pending_approvals(self, self.get_partition(&account));
            batch.put(Table::Approvals, &account.0, &approval);
            let event = AuditEvent::ResetApproval { account, reset_key, generation, expiry };
            let event = StagedEvent::new(self, event, &mut batch);
            let position = self.store.write(batch)?;
            event.emit_when_durable(self);
            (epochs, self.get_time(), is_withdrawal, position)
        };
        self.store.flush().await?;
        let approval = ExportedApproval { account, version, row: encode(&approval) };
        let copy = ApprovalCopy { issued_at, approval };
        let is_stored = upcalls::send_approval_copy(self, epochs.get(self.operator), copy).await;
        if is_withdrawal && !(is_stored && self.wait_for_position_holders(position).await) {
            return Err(Refusal::NotReady(
                "the command has taken effect at this node, but a rebuild or rollback could restore \
                 an earlier approval; repeat it when three other operators are ready"
                    .to_owned(),
            ));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn placeholder_key_reaches_signature_verification() {
        assert!(VerifyingKey::parse(&PLACEHOLDER_KEY).is_ok());
    }

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_extended_encoding::<Approval>("row-approval", "recovery_key");
    }
}
