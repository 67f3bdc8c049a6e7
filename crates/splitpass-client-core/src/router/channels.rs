//! The keys and connections that all phases of one operation share.

use std::sync::Arc;

use splitpass_crypto::{PublicSealingKey, Zeroizing};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::transport::{ClientChannel, SealedRequest};
use splitpass_protocol::{NodeId, OperatorIndex};

use crate::operation::Operation;
use crate::{Carriers, Platform, PlatformRng};

type Recipient = (OperatorIndex, u32, PublicSealingKey);

#[derive(Default)]
pub(crate) struct Channels {
    /// A channel outlasts the rotation of its key, because replies on it may still arrive.
    entries: Vec<(Recipient, ClientChannel)>,
    shedding_tag: Option<u32>,
    carriers: Option<Arc<dyn Carriers>>,
    /// Whether a phase receives the datagrams of `carriers`.
    has_receiver: bool,
    /// Whether a datagram has answered a request, and whether the relay has passed on a sealed reply.
    pub(super) has_working_datagrams: bool,
    pub(super) has_working_relay: bool,
}

impl Channels {
    /// Returns the channel's index and the sealed `request`, or `None` if the client knows no
    /// transport key of `operator`. One batch opens the missing channels to all of `operators`.
    pub(super) fn seal_request(
        &mut self,
        operation: &Operation,
        operators: OperatorSet,
        (operator, node): (OperatorIndex, NodeId),
        request: &[u8],
    ) -> Option<(usize, SealedRequest)> {
        let get_recipient = |operator| {
            let entry = operation.get_route(operator).get_operator(operator);
            let key_epoch = entry.get_key_epoch();
            Some((operator, key_epoch, *entry.get_transport_key(key_epoch)?))
        };
        let (platform, recipient) = (operation.get_platform(), get_recipient(operator)?);
        if self.find_channel(&recipient).is_none() {
            let recipients = operators.iter().filter_map(get_recipient);
            let recipients: Vec<_> =
                recipients.filter(|it| self.find_channel(it).is_none()).collect();
            let rng = &mut PlatformRng(platform);
            let channels = ClientChannel::open_all(operation.cluster.get_id(), &recipients, rng);
            let entries = std::iter::zip(recipients, channels);
            self.entries.extend(entries.filter_map(|(it, channel)| Some((it, channel?))));
        }
        let index = self.find_channel(&recipient)?;
        let shedding_tag =
            self.shedding_tag.get_or_insert_with(|| u32::from_le_bytes(platform.generate_bytes()));
        Some((index, self.entries[index].1.seal_request(node, *shedding_tag, request)))
    }

    pub(super) fn open_reply(
        &self,
        index: usize,
        counter: u32,
        reply: &[u8],
    ) -> Option<Zeroizing<Vec<u8>>> {
        self.entries[index].1.open_reply(counter, reply)
    }

    /// Gives later requests another rank at overloaded nodes.
    pub fn reset_shedding_tag(&mut self) {
        self.shedding_tag = None;
    }

    /// Returns the carriers that hold the operation's connections.
    pub(super) fn get_carriers(&mut self, platform: &dyn Platform) -> &Arc<dyn Carriers> {
        self.carriers.get_or_insert_with(|| platform.open_carriers().into())
    }

    /// Returns carriers whose datagrams no other phase receives. An earlier phase may still linger.
    pub(super) fn open_socket(&mut self, platform: &dyn Platform) -> Arc<dyn Carriers> {
        match std::mem::replace(&mut self.has_receiver, true) {
            true => platform.open_carriers().into(),
            false => Arc::clone(self.get_carriers(platform)),
        }
    }

    fn find_channel(&self, recipient: &Recipient) -> Option<usize> {
        self.entries.iter().position(|entry| entry.0 == *recipient)
    }
}
