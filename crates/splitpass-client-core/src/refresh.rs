//! Deals a password again after a login whose credential has an old Argon2 profile or key epoch.

use splitpass_protocol::THRESHOLD;
use splitpass_protocol::account::{WriteKind, is_outdated};
use splitpass_protocol::statement::SessionClaims;
use splitpass_protocol::ticket::Action;

use super::cluster_update::wait_for_cluster_update;
use super::device::Device;
use super::key_transfer::KeyTransfer;
use super::login::Proof;
use super::operation::Operation;
use super::write::{Authority, NewPassword};
use super::{Client, Password, Ticket, Username};

impl Client {
    /// Refreshes the credential in the background, if the operators' `cluster.json` outdates it.
    ///
    /// A login can end before that document arrives. A client that stores nothing would then never
    /// refresh, or restore an old profile, if it decided by its own document.
    pub(super) fn spawn_refresh(
        &self,
        operation: &Operation,
        username: Username,
        password: Password,
        proof: &Proof,
        claims: &SessionClaims,
        ticket: Option<&Ticket>,
    ) {
        let ticket = ticket.filter(|ticket| ticket.get_action() == Action::Change);
        let (profile, key_epochs, has_ticket) =
            (proof.argon2_profile, proof.key_epochs, ticket.is_some());
        let is_refresh_due = move |client: &Self| {
            let cluster = client.get_cluster();
            is_outdated(&cluster, profile, &key_epochs)
                && (has_ticket || !cluster.get_settings().is_change_ticket_required())
        };
        if (operation.list_updated_operators().count() >= THRESHOLD || is_refresh_due(self))
            && claims.attempt.is_selected_for_refresh(proof.refresh_interval)
            && let Some(device_key) = proof.unwrap_device_key()
            && self.get_platform().admit_result()
            && let Some(guard) = self.shared.begin_refresh(operation.account)
        {
            let (mut operation, handshake) = (operation.clone(), proof.handshake.clone());
            let (client, ticket, version) = (self.clone(), ticket.cloned(), claims.version);
            let inherited_key = proof.envelope.get_inherited_key().clone();
            let key_transfer = KeyTransfer::default();
            key_transfer.record_report(proof.key_report.as_deref());
            let refresh = async move {
                wait_for_cluster_update(&mut operation).await?;
                if !is_refresh_due(&client) {
                    return Ok(None);
                }
                let mut device = Device::default();
                device.get_state().device_key = Some(device_key.clone());
                let (username, password) = (&username, &password);
                let new_password = NewPassword {
                    username,
                    password,
                    device_key,
                    inherited_key,
                    backup: None,
                    key_transfer,
                };
                let authority = Authority::Refresh(&handshake, version, ticket.as_ref());
                operation.wait_for_relay_connection().await;
                let operation = &mut operation.create_refresh();
                let result = client.set_password(
                    operation,
                    new_password,
                    WriteKind::Refresh,
                    authority,
                    None,
                    &mut device,
                );
                result.await.map(Some)
            };
            self.spawn(async move {
                if let Err(error) = refresh.await {
                    tracing::debug!(%error, "the credential was not refreshed");
                }
                drop(guard);
            });
        }
    }
}
