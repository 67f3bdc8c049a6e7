//! The schedule that decides which operator may propose when.

use std::time::Duration;

use splitpass_protocol::{AccountId, OPERATOR_COUNT, OperatorIndex, Timestamp};

use crate::records::Ballot;

/// The length of one operator's time slot: a prepare round trip and an accept, with slack.
pub const SLOT_DURATION: Duration = Duration::from_millis(300);
/// How long after its first promise in an instance an acceptor admits ballots outside their slots.
pub(super) const OPEN_PERIOD: Duration = Duration::from_millis(600);
/// How far a promised ballot may be ahead of the acceptor's time. A later ballot is delayed.
pub(super) const MAX_BALLOT_LEAD: Duration = Duration::from_millis(50);

const SLOT_MILLISECONDS: u64 = SLOT_DURATION.as_millis() as u64;

impl Ballot {
    /// Returns whether the ballot's time is in a time slot of its proposer.
    pub fn is_in_slot(&self, account: &AccountId) -> bool {
        get_slot_rank(self.time) == get_rank(account, self.operator)
    }
}

/// Returns the position, from 0 to 4, of `operator` among the proposers for `account`.
pub fn get_rank(account: &AccountId, operator: OperatorIndex) -> usize {
    // The first two bytes select the partition, so the rotation uses the last two.
    let rotation = usize::from(u16::from_be_bytes([account.0[30], account.0[31]]));
    (operator.to_offset() + rotation) % OPERATOR_COUNT
}

/// Returns the start of the first time slot of `operator` after `now`.
pub fn get_next_slot_start(
    account: &AccountId,
    operator: OperatorIndex,
    now: Timestamp,
) -> Timestamp {
    let distance = get_rank(account, operator) + OPERATOR_COUNT - 1 - get_slot_rank(now);
    let slot_count = (distance % OPERATOR_COUNT + 1) as u32;
    Timestamp(now.0 - now.0 % SLOT_MILLISECONDS) + SLOT_DURATION * slot_count
}

fn get_slot_rank(time: Timestamp) -> usize {
    (time.0 / SLOT_MILLISECONDS % OPERATOR_COUNT as u64) as usize
}

#[cfg(test)]
mod tests {
    use splitpass_protocol::Epochs;

    use super::*;

    #[test]
    fn each_slot_belongs_to_one_operator_and_recurs_within_a_cycle() {
        let account = AccountId([7; 32]);
        for now in (1_000_000..1_003_000).step_by(50).map(Timestamp) {
            for operator in OperatorIndex::ALL {
                let time = get_next_slot_start(&account, operator, now);
                assert!(now < time && time <= now + SLOT_DURATION * 5);
                for proposer in OperatorIndex::ALL {
                    let ballot = Ballot { time, operator: proposer, epochs: Epochs::default() };
                    assert_eq!(ballot.is_in_slot(&account), proposer == operator);
                }
            }
        }
    }
}
