//! One request, and its transmissions on each carrier.

use std::time::Duration;

use splitpass_protocol::transport::{RequestBody, RequestId, RequestPacket};

use crate::delivery::conditions::PerCarrier;

/// How a request relates to the others to its operator.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RequestKind {
    /// Ends the retransmission of earlier requests, whose replies still count.
    Awaited,
    /// Is retransmitted until the next [`Self::Awaited`] request, which it must not overtake.
    Notification,
    /// Asks for `cluster.json`, of which a slow link cannot carry several copies.
    Download,
    /// Asks for a page of the updates of `cluster.json`. It never opens a connection to the node.
    Page,
    /// Goes to a node that may have replaced the account's owner, and so says nothing about that one.
    Probe,
}

impl RequestKind {
    /// Returns whether it runs beside the operation's own requests, to update `cluster.json`.
    pub fn is_for_document(self) -> bool {
        !matches!(self, Self::Awaited | Self::Notification)
    }

    /// Returns whether its replies and its silence leave the route to the operator unchanged.
    pub(super) fn is_passive(self) -> bool {
        matches!(self, Self::Page | Self::Probe)
    }
}

pub(super) struct Request {
    pub kind: RequestKind,
    pub packet: RequestPacket,
    /// Whether the request or its reply does not fit a datagram.
    pub is_large: bool,
    /// A write as two requests, which replace `packet` on every carrier but HTTPS.
    pub halves: Option<Box<[RequestPacket; 2]>>,
    pub is_superseded: bool,
    pub submit_time: Duration,
    pub schedules: PerCarrier<Schedule>,
}

/// The transmissions of one request on one carrier.
#[derive(Clone, Copy, Default)]
pub(super) struct Schedule {
    pub state: State,
    pub count: u32,
    /// `None` if the time until the reply is no round trip.
    pub first_time: Option<Duration>,
    pub last_time: Duration,
    /// Whether an HTTP request carries it now.
    pub is_in_flight: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum State {
    #[default]
    Due,
    Sent,
    /// The relay responded before this reply, and gives it to the next request.
    Late,
    Failed,
    /// A hint says that the same packet would get no reply.
    Stopped,
}

impl Request {
    /// Returns 0 if `id` is that of the first half, and 1 for the second.
    pub fn find_half(&self, id: RequestId) -> Option<usize> {
        self.halves.as_ref()?.iter().position(|half| half.get_id() == id)
    }

    pub fn fits_datagrams(&self) -> bool {
        !self.is_large || self.halves.is_some()
    }

    pub fn is_sealed_download(&self) -> bool {
        self.kind == RequestKind::Download && matches!(self.packet.body, RequestBody::Sealed(_))
    }
}
