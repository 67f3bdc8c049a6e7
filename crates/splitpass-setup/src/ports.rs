//! Loopback ports that no other temporary cluster uses, even while a node is stopped.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result};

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
    pub fn reserve() -> Result<Self> {
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        let first_block = rand::random_range(0..BLOCK_COUNT);
        let reserve_block = |block| {
            let start = FIRST_PORT + BLOCK_LENGTH * ((first_block + block) % BLOCK_COUNT);
            let reservation = bind(start).ok()?;
            let is_free = (1..BLOCK_LENGTH).all(|offset| bind(start + offset).is_ok());
            is_free.then_some(Self { first_port: start + 1, _reservation: reservation })
        };
        (0..BLOCK_COUNT).find_map(reserve_block).context("no range of loopback ports is free")
    }

    /// Returns the lowest port.
    pub fn get_first_port(&self) -> u16 {
        self.first_port
    }
}
