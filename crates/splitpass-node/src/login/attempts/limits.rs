//! The parts of the guess limit, and an account's usage of each.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::cluster::Settings;
use splitpass_protocol::ticket::Action;

/// The guess limit's parameters, derived from the cluster's settings.
#[derive(Clone, Copy, Debug)]
pub(in crate::login) struct Limits {
    /// L: the most entries of all classes.
    pub total: usize,
    /// The most entries of [`Class::Open`].
    pub open: usize,
    /// The most entries of [`Class::Ticket`]. It is 0 unless a registrar has [`Action::Admit`].
    ticket: usize,
    /// How many of the last entries are held for the first login with a newly set password.
    held: usize,
    /// Below this many entries and reservations, a start is evaluated without a reservation.
    pub immediate: usize,
    /// How long an entry counts after its latest answer.
    pub attempt_lifetime: Duration,
    /// The largest difference between a start's timestamp and the node's time.
    pub context_lifetime: Duration,
}

/// The part of the guess limit that an entry occupies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(in crate::login) enum Class {
    /// Available to any request.
    Open,
    /// Available only with a signature by the device key or the recovery key.
    Owner,
    /// Available only with an `admit` ticket.
    Ticket,
}

/// An account's entries and reservations in each class.
#[derive(Clone, Copy)]
pub(in crate::login) struct Usage {
    pub(super) open: usize,
    pub(super) ticket: usize,
    pub(super) owner: usize,
    /// Whether the entries that are held for a newly set password are available.
    pub(super) is_new_password: bool,
}

/// What decides how much of the guess limit a start may use.
#[derive(Clone, Copy, Debug)]
pub(in crate::login) struct Access {
    /// The class that the start has a verified proof for.
    pub class: Class,
    /// The version that set the account's password, or 0 without an account.
    pub generation: u64,
}

impl Limits {
    pub(in crate::login) fn new(settings: &Settings) -> Self {
        let total = settings.guess_limit as usize;
        let shared = total - total / 3;
        let open = if settings.has_action(Action::Admit) { total.div_ceil(2) } else { shared };
        Self {
            total,
            open,
            ticket: shared - open,
            // The owner's part must keep an entry for an unchanged password.
            held: usize::from(total / 3 >= 2),
            immediate: (total / 4).max(1),
            attempt_lifetime: settings.get_attempt_lifetime(),
            context_lifetime: settings.get_context_lifetime(),
        }
    }

    /// Returns whether `class` has capacity beside `usage`. That implies [`super::AttemptLog::permits`].
    pub(in crate::login) fn has_capacity(&self, class: Class, usage: &Usage) -> bool {
        let Usage { open, ticket, owner, is_new_password } = *usage;
        let used_count = open + ticket + owner;
        // Open entries exceed their part after a rebuild, and after tickets are first enabled.
        let free_ticket_count = self.ticket.saturating_sub(ticket + open.saturating_sub(self.open));
        let held_count = if is_new_password { 0 } else { self.held };
        match class {
            Class::Open => {
                open + owner < self.open
                    && open + ticket < self.get_shared_count()
                    && used_count < self.total
            }
            Class::Ticket => free_ticket_count > 0 && used_count < self.total,
            Class::Owner => used_count + free_ticket_count + held_count < self.total,
        }
    }

    /// Returns the most entries outside the owner's part.
    pub(super) fn get_shared_count(&self) -> usize {
        self.open + self.ticket
    }
}

impl Class {
    /// Returns whether a start whose proof grants this class may use the part `class`.
    pub(in crate::login) fn includes(self, class: Self) -> bool {
        class == Self::Open || class == self
    }
}
