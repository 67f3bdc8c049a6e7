//! Loopback ports that no other test uses, even while a node is stopped.

use std::net::{Ipv4Addr, TcpListener};

/// Below the ephemeral range, so that no outgoing connection takes a stopped node's port.
const FIRST_PORT: u16 = 20_000;
const BLOCK_LENGTH: u16 = 64;
const BLOCK_COUNT: u16 = 192;

/// Consecutive ports, reserved until the value is dropped.
///
/// The reservation is a listener on the port before them, which the system releases at any exit.
#[derive(Debug)]
pub struct PortRange {
    first_port: u16,
    _reservation: TcpListener,
}

impl PortRange {
    /// The number of ports in a range.
    pub const LENGTH: u16 = BLOCK_LENGTH - 1;

    /// Reserves a range in which every port is free.
    pub fn reserve() -> Self {
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        let mut range = None;
        crate::wait_until("a range of ports is free", || {
            let start = FIRST_PORT + BLOCK_LENGTH * rand::random_range(0..BLOCK_COUNT);
            range = (bind(start).ok())
                .filter(|_| (1..BLOCK_LENGTH).all(|offset| bind(start + offset).is_ok()))
                .map(|listener| Self { first_port: start + 1, _reservation: listener });
            range.is_some()
        });
        range.expect("the condition holds")
    }

    /// Returns the lowest port.
    pub fn get_first_port(&self) -> u16 {
        self.first_port
    }
}
