//! A client's request, from its carrier's bytes to its reply.
//!
//! | Step | File | Thread |
//! |---|---|---|
//! | Decode, limit, rank and queue the packet | `ingress.rs` | The carrier's |
//! | Take up to 32 packets, open them, and drop duplicates | `pass.rs`, `channels.rs` | A worker, in one call |
//! | Decide, append, evaluate and sign all their starts and finishes | [`crate::login::serve_rounds`] | The same call |
//! | Wait for the log once, then seal and send the replies | `pass.rs` | One task of that worker |
//!
//! Every other request, and one for another node's partition, gets a task of its own in `routing.rs`.

mod channels;
mod forwarding;
mod ingress;
mod pass;
mod routing;
mod write_halves;

use splitpass_protocol::transport::ReplyPacket;

pub(crate) use self::channels::{Channels, expire_channels};
pub(crate) use self::forwarding::ForwardedStarts;
pub use self::ingress::Ingress;
pub use self::pass::Job;
pub(crate) use self::write_halves::WriteHalves;

/// Takes a packet's reply, or `None` for silence. It is called once.
pub trait Responder: FnOnce(Option<ReplyPacket>) + Send + 'static {}

impl<F: FnOnce(Option<ReplyPacket>) + Send + 'static> Responder for F {}

type BoxedResponder = Box<dyn Responder>;
