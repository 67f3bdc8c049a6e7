//! What clients send and receive.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

/// The messages that clients passed to their carriers, or took from them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packets {
    /// Includes repetitions, and those that the emulated network lost.
    pub sent_datagram_count: u64,
    /// Leaves out replies that arrived after their operation had ended.
    pub received_datagram_count: u64,
    /// To nodes and relays.
    pub http_request_count: u64,
}

/// The packets and connections of all operations in a period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Their messages.
    pub packets: Packets,
    /// The TCP connections that they began, whether or not those were established.
    pub connection_count: u64,
}

/// Means over some operations.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct TrafficPerOperation {
    /// See [`Traffic::connection_count`]. It is not known for one kind of operation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub connections: Option<f64>,
    /// See [`Packets::sent_datagram_count`].
    pub sent_datagrams: f64,
    /// See [`Packets::received_datagram_count`].
    pub received_datagrams: f64,
    /// See [`Packets::http_request_count`].
    pub http_requests: f64,
}

impl Packets {
    /// Divides by `operation_count`.
    pub fn compute_means(self, operation_count: u64) -> TrafficPerOperation {
        TrafficPerOperation {
            connections: None,
            sent_datagrams: compute_mean(self.sent_datagram_count, operation_count),
            received_datagrams: compute_mean(self.received_datagram_count, operation_count),
            http_requests: compute_mean(self.http_request_count, operation_count),
        }
    }

    fn combine(self, other: Self, operator: fn(u64, u64) -> u64) -> Self {
        Self {
            sent_datagram_count: operator(self.sent_datagram_count, other.sent_datagram_count),
            received_datagram_count: operator(
                self.received_datagram_count,
                other.received_datagram_count,
            ),
            http_request_count: operator(self.http_request_count, other.http_request_count),
        }
    }
}

impl Traffic {
    /// Divides by `operation_count`.
    pub fn compute_means(self, operation_count: u64) -> TrafficPerOperation {
        let connections = Some(compute_mean(self.connection_count, operation_count));
        TrafficPerOperation { connections, ..self.packets.compute_means(operation_count) }
    }

    fn combine(self, other: Self, operator: fn(u64, u64) -> u64) -> Self {
        Self {
            packets: self.packets.combine(other.packets, operator),
            connection_count: operator(self.connection_count, other.connection_count),
        }
    }
}

impl Sum for Packets {
    fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
        items.fold(Self::default(), |sum, item| sum.combine(item, u64::add))
    }
}

impl Sum for Traffic {
    fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
        items.fold(Self::default(), |sum, item| sum.combine(item, u64::add))
    }
}

impl Sub for Traffic {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, u64::sub)
    }
}

impl fmt::Display for TrafficPerOperation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { connections, sent_datagrams, received_datagrams, http_requests } = self;
        write!(formatter, "{sent_datagrams:>10.2}{received_datagrams:>10.2}{http_requests:>10.3}")?;
        connections.map_or(Ok(()), |connections| write!(formatter, "{connections:>12.4}"))
    }
}

fn compute_mean(total: u64, count: u64) -> f64 {
    (total as f64 / count.max(1) as f64 * 1e4).round() / 1e4
}
