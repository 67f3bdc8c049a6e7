//! Authorization of the writes that need no password: registrations and resets.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{PublicSigningKey, Signature, VerifyingKey};
use splitpass_protocol::account::{Instance, WriteKind};
use splitpass_protocol::cluster::{Cluster, SignUp};
use splitpass_protocol::context::{
    build_grant_input, build_grant_proof_input, build_reset_proof_input,
};
use splitpass_protocol::message::{
    AuthorizeRequest, Evidence, MAX_AUTHORIZATION_LIFETIME, Refusal, RegistrationGrant, Response,
};
use splitpass_protocol::statement::Authorization;
use splitpass_protocol::store::{Table, WriteBatch};
use splitpass_protocol::{AccountId, Timestamp};

use crate::records::LoginRecord;
use crate::records::signatures::sign_statement;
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
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Approval {
    reset_key: PublicSigningKey,
    /// Every reset, change and new registration raises the generation, which ends the approval.
    generation: u64,
    expiry: Timestamp,
}

/// Signs an authorization for the account's next instance if the evidence permits the write.
pub(crate) async fn authorize(
    node: &Arc<Node>,
    request: AuthorizeRequest,
) -> Result<Response, Refusal> {
    let AuthorizeRequest { account, intent, expiry, .. } = request;
    let now = node.get_trusted_time()?;
    if expiry <= now || expiry > now + MAX_AUTHORIZATION_LIFETIME {
        return Err(Refusal::ClockSkew);
    }
    let cluster = node.get_cluster();
    let reset_proof = match (intent.kind, &request.evidence) {
        (WriteKind::Reset, Evidence::Reset(proof)) => Some(proof),
        (WriteKind::Register, Evidence::OpenSignUp) => {
            let is_open = cluster.get_settings().sign_up == SignUp::Open;
            is_open.then_some(None).ok_or(Refusal::InvalidProof)?
        }
        (WriteKind::Register, Evidence::Grant { grant, proof }) => {
            verify_grant(&cluster, &request, grant, proof, now)?;
            None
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
    match (reset_proof, &record.account) {
        (None, None) => {}
        (None, Some(_)) => return Err(Refusal::UsernameTaken),
        (Some(proof), live) => {
            let generation = live.as_ref().map(|live| live.generation);
            let approved_key = approval
                .filter(|approval| Some(approval.generation) == generation && now < approval.expiry)
                .map(|approval| approval.reset_key);
            let message = build_reset_proof_input(cluster.get_id(), &account, &intent, expiry);
            let results = [live.as_ref().map(|live| live.recovery_key), approved_key].map(|key| {
                is_signed_by(&key.unwrap_or(PLACEHOLDER_KEY), &message, proof) && key.is_some()
            });
            let Some(live) = live.as_ref().filter(|_| results.contains(&true)) else {
                node.environment.pad_duration(start_time).await;
                return Err(Refusal::InvalidProof);
            };
            node.add_pending_reset(account, live.recovery_key);
            let is_approved = !results[0];
            let emit_event =
                || tracing::info!(target: "audit", %account, is_approved, "authorized a reset");
            node.environment.write_audit_event(&emit_event).await?;
        }
    }
    let instance =
        Instance { account, version: record.version + 1, abort_count: record.abort_count };
    let authorization = Authorization { instance, intent, expiry, attempt: None, epochs };
    Ok(Response::Authorize { signature: sign_statement(node, &authorization), authorization })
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
        repair::sync_account(self, account).await;
        let expiry = self.get_trusted_time()? + lifetime;
        let record: Option<LoginRecord> = {
            let guard = self.lock_account(&account);
            guard.check_serving()?;
            self.store.read(Table::Logins, &account.0)?
        };
        let live = record.and_then(|record| record.account).ok_or_else(|| {
            Refusal::InvalidRequest(format!("account {account} is not registered"))
        })?;
        let generation = live.generation;
        let emit_event = || {
            tracing::info!(
                target: "audit",
                %account, %reset_key, generation, expiry_ms = expiry.0, "approved a reset"
            );
        };
        self.environment.write_audit_event(&emit_event).await?;
        {
            let guard = self.lock_account(&account);
            guard.check_serving()?;
            let mut batch = WriteBatch::default();
            batch.put(Table::Approvals, &account.0, &Approval { reset_key, generation, expiry });
            self.store.write(batch)?;
        }
        Ok(self.store.flush().await?)
    }
}

/// Verifies the registrar's signature, and the holder's `proof` over this request's value.
fn verify_grant(
    cluster: &Cluster,
    request: &AuthorizeRequest,
    grant: &RegistrationGrant,
    proof: &Signature,
    now: Timestamp,
) -> Result<(), Refusal> {
    let AuthorizeRequest { account, intent, expiry, .. } = request;
    let grant_input = build_grant_input(cluster.get_id(), account, &grant.holder, grant.expiry);
    let proof_input = build_grant_proof_input(cluster.get_id(), account, intent, *expiry);
    let is_valid = now < grant.expiry
        && cluster.get_settings().registrars.contains(&grant.registrar)
        && is_signed_by(&grant.registrar, &grant_input, &grant.signature)
        && is_signed_by(&grant.holder, &proof_input, proof);
    is_valid.then_some(()).ok_or(Refusal::InvalidProof)
}

fn is_signed_by(key: &PublicSigningKey, message: &[u8], signature: &Signature) -> bool {
    VerifyingKey::parse(key).and_then(|key| key.verify(message, signature)).is_ok()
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
        splitpass_fixtures::check_encoding::<Approval>("version-1/row-approval");
    }
}
