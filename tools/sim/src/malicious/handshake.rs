//! Handshakes that a double runs by itself, with no attempt log and no checks.

use std::sync::Arc;

use splitpass_client_core::Platform;
use splitpass_crypto::{
    FakeCredential, OpaqueRecord, ServerHandshake, Share, StartJob, StartOutput, Zeroizing,
    evaluate_batch,
};
use splitpass_node::login::{build_evaluation_context, compute_version_tag};
use splitpass_node::records::LoginRecord;
use splitpass_protocol::account::{CredentialHeader, Instance};
use splitpass_protocol::context::build_opaque_context;
use splitpass_protocol::message::{
    Evaluation, FinishPayload, FinishRequest, KeyPayload, Purpose, Refusal, Response, StartRequest,
    StartResponse,
};
use splitpass_protocol::statement::{Authorization, SessionClaims, Statement};
use splitpass_protocol::store::Table;
use splitpass_protocol::transport::PriorityKey;
use splitpass_protocol::{AttemptId, Epochs, HandshakeId, OperatorIndex, Subject};

use super::{Behavior, Coalition, convert_error, forge_key_report};
use crate::NodeName;

pub(super) struct Handshake {
    state: ServerHandshake,
    request: StartRequest,
    record: LoginRecord,
    epochs: Epochs,
}

impl Coalition {
    /// Evaluates `request` under the version tag of the member's record.
    pub(super) fn start_handshake(
        &self,
        name: NodeName,
        request: &StartRequest,
        epochs: Epochs,
    ) -> Result<StartResponse, Refusal> {
        let (operator, account) = (name.operator, &request.account);
        let keys = &self.keys[&operator];
        let record: LoginRecord =
            self.stores[&name].read(Table::Logins, &account.0)?.unwrap_or_default();
        let fake = FakeCredential::derive(keys.get_enumeration_key(), &account.0, operator);
        let (share, opaque_record) = match (&self.behaviors[&operator], &record.account) {
            (Behavior::ForgedEnvelope { .. }, _) => self.forgery.get_credential(operator),
            (Behavior::WrongEvaluation, Some(real)) => (fake.share, real.header.record),
            (Behavior::ForeignEnvelope, Some(real)) => {
                let share = real.decrypt_share(keys, account).unwrap_or(fake.share);
                (share, self.forgery.get_credential(operator).1)
            }
            (_, Some(real)) => {
                (real.decrypt_share(keys, account).unwrap_or(fake.share), real.header.record)
            }
            (_, None) => (fake.share, fake.record),
        };
        let oprf_context = build_evaluation_context(&self.cluster, request, &record, &epochs);
        let version_tag = compute_version_tag(keys, &oprf_context, &request.ke1);
        let StartOutput { ke2, state } =
            self.evaluate(operator, request, epochs, (share, opaque_record), oprf_context)?;

        let mut id = HandshakeId((&*self.driver as &dyn Platform).generate_bytes());
        // The other doubles pose as nodes of release 0.4.1, which deny that there is a key.
        if self.behaviors[&operator] == Behavior::ForgedKeyReport {
            id = id.mark_extensions();
        }
        let argon2_profile = self.cluster.get_settings().current_argon2_profile;
        let key_epoch = keys.get_current(&self.cluster).0;
        let handshake = Handshake { state, request: request.clone(), record, epochs };
        self.handshakes.lock().insert(id, handshake);
        let evaluation = Some(Evaluation { handshake: id, ke2, argon2_profile, key_epoch });
        Ok(StartResponse { version_tag, epochs, evaluation })
    }

    /// Signs a session, or defers a write, for a valid `KE3`. Returns `None` if the handshake is not the double's own.
    pub(super) fn finish_handshake(
        &self,
        operator: OperatorIndex,
        finish: &FinishRequest,
    ) -> Option<Result<Response, Refusal>> {
        let Handshake { state, request, record, epochs } =
            self.handshakes.lock().remove(&finish.handshake)?;
        let (Ok(session_key), Some(credential)) = (state.finish(&finish.ke3), record.account)
        else {
            return Some(Err(Refusal::InvalidProof));
        };
        let (cluster_id, issued_at) = (*self.cluster.get_id(), request.timestamp.0 / 1000);
        let (account, version) = (request.account, record.version);
        let attempt = AttemptId::derive(&cluster_id, &account, &request.ke1.get_blinded_element());
        let is_forged = self.behaviors[&operator] == Behavior::ForgedStatement;
        let statement = match request.purpose {
            Purpose::Session { audience, nonce, client_key } => {
                Some(Statement::Session(SessionClaims {
                    provider_reset_version: None,
                    cluster_id,
                    subject: if is_forged { Subject([0; 16]) } else { credential.subject },
                    audience,
                    issued_at,
                    expires_at: issued_at
                        + self.cluster.get_settings().get_token_lifetime().as_secs(),
                    attempt,
                    nonce,
                    client_key,
                    account,
                    version,
                    generation: credential.generation,
                    epochs,
                }))
            }
            Purpose::Write(intent) if intent.is_deferred() && finish.account_key.is_some() => {
                let instance =
                    Instance { account, version: version + 1, abort_count: record.abort_count };
                let (expiry, attempt) = (request.timestamp, Some(attempt));
                let authorization =
                    Authorization { instance, intent, expiry, time: None, attempt, epochs };
                self.deferred_writes.lock().insert(finish.handshake, authorization);
                None
            }
            Purpose::Write(_) => return Some(Err(Refusal::InvalidProof)),
        };
        let sign = |statement| (self.keys[&operator].sign(&self.cluster, &statement), statement);
        let CredentialHeader { wrapped_device_key, key_epochs, .. } = credential.header;
        let refresh_interval = u32::MAX;
        let priority_token =
            PriorityKey::new(&session_key).issue(&account, &AttemptId([0; 32]), request.timestamp);
        let ciphertext = match statement.map(sign) {
            Some((signature, statement)) if finish.account_key.is_none() => FinishPayload {
                signature,
                statement,
                wrapped_device_key,
                key_epochs,
                refresh_interval,
                priority_token,
            }
            .encrypt(&session_key),
            signed => KeyPayload {
                signed_statement: signed.map(|(signature, statement)| (statement, signature)),
                version,
                wrapped_device_key,
                key_epochs,
                refresh_interval,
                priority_token,
                key_report: forge_key_report(attempt.0[0]),
            }
            .encrypt(&session_key),
        };
        Some(Ok(Response::Finish(ciphertext)))
    }

    pub(super) fn evaluate(
        &self,
        member: OperatorIndex,
        request: &StartRequest,
        epochs: Epochs,
        (share, record): (Share, OpaqueRecord),
        oprf_context: Vec<u8>,
    ) -> Result<StartOutput, Refusal> {
        let StartRequest { account, purpose, timestamp, .. } = request;
        let job = StartJob {
            ke1: request.ke1,
            share,
            oprf_context,
            record,
            opaque_context: build_opaque_context(account, purpose, *timestamp, &epochs, member),
            server_key: Arc::clone(&self.keys[&member].get_current(&self.cluster).1.exchange_key),
            cluster_id: self.cluster.get_id().0,
            seed: Zeroizing::new((&*self.driver as &dyn Platform).generate_bytes()),
        };
        evaluate_batch(&[job]).swap_remove(0).map_err(convert_error)
    }
}
