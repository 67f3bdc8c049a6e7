//! The addresses from or to which each operator has completed a TLS handshake.

use std::collections::VecDeque;
use std::net::IpAddr;

use parking_lot::RwLock;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};

/// As many as one operator's connections to a node.
const MAX_ADDRESSES_PER_OPERATOR: usize = 640;

/// Each operator's latest addresses, oldest first. An operator displaces only its own.
#[derive(Default)]
pub(super) struct KnownSources(RwLock<[VecDeque<IpAddr>; OPERATOR_COUNT]>);

impl KnownSources {
    pub(super) fn record_address(&self, operator: OperatorIndex, address: IpAddr) {
        let (address, addresses) =
            (address.to_canonical(), &mut self.0.write()[operator.to_offset()]);
        addresses.retain(|other| *other != address);
        if addresses.len() == MAX_ADDRESSES_PER_OPERATOR {
            addresses.pop_front();
        }
        addresses.push_back(address);
    }

    pub(super) fn find_operator(&self, address: IpAddr) -> Option<OperatorIndex> {
        let (address, addresses) = (address.to_canonical(), self.0.read());
        OperatorIndex::ALL.into_iter().find(|it| addresses[it.to_offset()].contains(&address))
    }
}
