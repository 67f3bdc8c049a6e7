//! What each registrar may do: the powers that three operators grant, and one operator's limits.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use splitpass_crypto::PublicSigningKey;

use super::Settings;
use super::error::{ClusterError, ensure_valid};
use crate::ticket::Action;

/// The settings of tickets. Format version 1 has none.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct TicketSettings {
    /// Whether every write by password or recovery code also needs a ticket.
    pub require_change: bool,
    /// A registrar without an element here has [`Action::Register`] alone.
    pub permissions: Vec<Permission>,
}

/// The actions of one registrar.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Permission {
    /// An element of [`Settings::registrars`].
    pub registrar: PublicSigningKey,
    /// The actions for which it may issue tickets.
    pub actions: Vec<Action>,
}

/// The limits that one operator sets for one registrar.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct RegistrarLimits {
    /// The registrar.
    pub registrar: PublicSigningKey,
    /// Whether the operator refuses all of its tickets.
    pub is_suspended: bool,
    /// The most `reset` and `erase` tickets that the operator accepts in a sliding hour.
    pub hourly_cap: u32,
}

impl RegistrarLimits {
    /// The cap until an operator sets another.
    pub const DEFAULT_HOURLY_CAP: u32 = 1000;
    /// The highest cap, which bounds a node's memory.
    pub const MAX_HOURLY_CAP: u32 = 1_000_000;
}

impl Settings {
    /// Returns the actions for which `registrar` may issue tickets.
    pub fn get_actions(&self, registrar: &PublicSigningKey) -> &[Action] {
        match self.get_permissions().iter().find(|it| it.registrar == *registrar) {
            Some(permission) => &permission.actions,
            None if self.registrars.contains(registrar) => &[Action::Register],
            None => &[],
        }
    }

    /// Returns whether any registrar has `action`.
    pub fn has_action(&self, action: Action) -> bool {
        self.registrars.iter().any(|registrar| self.get_actions(registrar).contains(&action))
    }

    /// Returns whether every write by password or recovery code also needs a ticket.
    pub fn is_change_ticket_required(&self) -> bool {
        self.tickets.as_ref().is_some_and(|tickets| tickets.require_change)
    }

    /// Lists `registrar` with exactly `actions`.
    pub fn put_registrar(&mut self, registrar: PublicSigningKey, actions: &[Action]) {
        if !self.registrars.contains(&registrar) {
            self.registrars.push(registrar);
        }
        let actions: Vec<_> = Action::ALL.into_iter().filter(|it| actions.contains(it)).collect();
        if self.get_actions(&registrar) != actions {
            let permissions = &mut self.tickets.get_or_insert_default().permissions;
            permissions.retain(|permission| permission.registrar != registrar);
            permissions.push(Permission { registrar, actions });
        }
    }

    /// Removes `registrar` and its actions.
    pub fn remove_registrar(&mut self, registrar: &PublicSigningKey) {
        self.registrars.retain(|listed| listed != registrar);
        if let Some(tickets) = &mut self.tickets {
            tickets.permissions.retain(|permission| permission.registrar != *registrar);
        }
    }

    pub(super) fn validate_tickets(&self) -> Result<(), ClusterError> {
        let permissions = self.get_permissions();
        for (index, Permission { registrar, .. }) in permissions.iter().enumerate() {
            ensure_valid!(
                self.registrars.contains(registrar)
                    && permissions[..index].iter().all(|earlier| earlier.registrar != *registrar),
                "tickets.permissions repeats {registrar}, or registrars does not list it"
            );
        }
        Ok(())
    }

    fn get_permissions(&self) -> &[Permission] {
        self.tickets.as_ref().map_or(&[], |tickets| &tickets.permissions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ticket::TicketClaims;

    #[test]
    fn ticket_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<Settings>("version-2/settings");
        splitpass_fixtures::check_encoding::<RegistrarLimits>("version-2/registrar-limits");
        splitpass_fixtures::check_encoding::<TicketClaims>("version-2/ticket-claims");
    }

    #[test]
    fn settings_keep_format_version_1_until_a_key_has_another_action() {
        let (mut settings, key) = (Settings::default(), PublicSigningKey([1; 32]));
        settings.put_registrar(key, &[Action::Register]);
        assert_eq!(
            (settings.get_actions(&key), &settings.tickets),
            (&[Action::Register][..], &None)
        );
        settings.put_registrar(key, &[Action::Erase, Action::RecoveryCode, Action::Erase]);
        let text = serde_json::to_string(&settings).expect("all map keys are strings");
        assert!(text.contains(r#""actions":["recovery-code","erase"]"#), "{text}");
        settings.remove_registrar(&key);
        assert_eq!(settings.get_actions(&key), []);
    }
}
