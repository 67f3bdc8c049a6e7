//! Passes the packets of a relay's messages to the node's queue.

use std::net::IpAddr;
use std::sync::Arc;

use splitpass_node::Ingress as _;
use splitpass_node::admission::{Level, Origin, Rank, SourceClass};
use splitpass_protocol::transport::link::{ForwardedPacket, LinkReplyBody, measure_packet};
use splitpass_protocol::transport::{Hint, ReplyBody, ReplyPacket};

use crate::link_replies::ReturnPath;
use crate::relay_link::{Accepted, LinkCarrier, encode_welcome};
use crate::state::Server;

impl Server {
    /// Passes each reply to `message` to `send`, or drops `send` for silence. Needs a worker runtime.
    pub(crate) fn serve_link_message(
        self: &Arc<Self>,
        message: &[u8],
        address: IpAddr,
        carrier: LinkCarrier,
        mut send: impl FnMut(Vec<u8>) + Send + 'static,
    ) {
        let now = self.relay_links.start_time.elapsed();
        let Some((link_id, accepted)) =
            self.relay_links.accept_message(message, address, carrier, now)
        else {
            return self.metrics.count_link_message("refused");
        };
        let (relay, packets, max_reply_bytes, path) = match accepted {
            Accepted::Probe(welcome) => {
                self.metrics.count_link_message("probe");
                return send(encode_welcome(link_id, welcome, message.len()));
            }
            Accepted::Batch { relay, packets, max_reply_bytes, size } => {
                (relay, packets, max_reply_bytes, ReturnPath::new(address, link_id, size, send))
            }
        };
        self.metrics.count_link_message(if relay.is_some() { "listed" } else { "unlisted" });
        let age = if let LinkCarrier::Datagram { age } = carrier { Some(age) } else { None };
        let buffer = age.map(|_| self.relay_links.reply_buffers.acquire_buffer(&path));
        for ForwardedPacket { source, packet } in packets {
            let (buffer, path) = (buffer.clone(), Arc::clone(&path));
            let respond = move |reply: Option<ReplyPacket>| {
                if let Some(mut reply) = reply {
                    if measure_packet(&reply) > max_reply_bytes {
                        reply.body = ReplyBody::Hint(Hint::TooLarge);
                    }
                    match buffer {
                        Some(buffer) => buffer.add_reply(path, reply),
                        None => path.send_reply(LinkReplyBody::Packets(vec![reply])),
                    }
                }
            };
            let origin = match relay.and(source) {
                Some(source) => {
                    Origin { address: source.to_canonical(), class: SourceClass::Relayed }
                }
                None => Origin { address: address.to_canonical(), class: SourceClass::Validated },
            };
            let admit_relay = |rank: &mut Rank| {
                let is_continuation = rank.level == Level::Continuation;
                let is_admitted =
                    relay.is_none_or(|relay| relay.admit_packet(is_continuation, now));
                if !is_admitted {
                    self.metrics.capped_relay_packets.inc();
                }
                is_admitted
            };
            self.submit_packet(packet, origin, age, admit_relay, respond);
        }
    }
}
