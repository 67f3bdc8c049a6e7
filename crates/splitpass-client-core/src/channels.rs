//! The keys and connections that all phases of one operation share.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use splitpass_crypto::Zeroizing;
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::transport::{ClientChannel, RequestId, SealedRequest};
use splitpass_protocol::{NodeId, OPERATOR_COUNT, OperatorIndex};

use crate::channel_pool::{ChannelEntries, ChannelPool, PoolSlot};
use crate::delivery::PerCarrier;
use crate::documents::ClusterView;
use crate::{Carriers, Platform, PlatformRng};

#[derive(Default)]
pub(crate) struct Channels {
    /// A channel outlasts the rotation of its key, because replies on it may still arrive.
    entries: ChannelEntries,
    pool_slot: Option<PoolSlot>,
    /// Clearing it gives later requests another rank at overloaded nodes.
    pub shedding_tag: Option<u32>,
    /// The first phase's, whose connections the later ones use.
    pub carriers: Option<Arc<dyn Carriers>>,
    /// Is cancelled when the last request to the relay ends, if its response is due at once.
    pub immediate_request: Option<oneshot::Receiver<()>>,
    /// What is added to the range in the relay's URL.
    pub range_offset: u8,
    /// Whether silence has changed `range_offset`, and no relay has delivered a reply since.
    pub is_range_tentative: bool,
    /// Whether each operator's node has refused half of a write.
    pub refuses_halves: [bool; OPERATOR_COUNT],
    /// The longest so far.
    pub round_trips: PerCarrier<Option<Duration>>,
    /// The shortest time from any request to its reply.
    pub min_reply_duration: Option<Duration>,
}

impl Drop for Channels {
    fn drop(&mut self) {
        if let Some(slot) = self.pool_slot.take() {
            slot.return_entries(std::mem::take(&mut self.entries));
        }
    }
}

impl Channels {
    pub fn borrow_from_pool(&mut self, pool: &ChannelPool, now: Duration) {
        let (slot, entries) = pool.take_entries(now);
        (self.pool_slot, self.entries) = (Some(slot), entries);
    }

    /// Returns `None` if the client knows no transport key of `operator`. One batch opens the
    /// missing channels to all of `operators`.
    ///
    /// A node ignores a request that four later ones on its channel have overtaken. So one that
    /// runs beside the others `needs_own_channel`.
    pub fn seal_request(
        &mut self,
        platform: &dyn Platform,
        view: &ClusterView,
        operators: OperatorSet,
        (operator, node): (OperatorIndex, NodeId),
        request: &[u8],
        needs_own_channel: bool,
    ) -> Option<SealedRequest> {
        let get_recipient = |operator: OperatorIndex| {
            let entry = view.routes[operator.to_offset()].get_operator(operator);
            let key_epoch = entry.get_key_epoch();
            Some((operator, key_epoch, *entry.get_transport_key(key_epoch)?))
        };
        let recipient = get_recipient(operator)?;
        let is_missing = |recipient: &_| self.entries.iter().all(|it| it.0 != *recipient);
        if is_missing(&recipient) {
            let recipients: Vec<_> =
                operators.iter().filter_map(get_recipient).filter(is_missing).collect();
            let rng = &mut PlatformRng(platform);
            let channels = ClientChannel::open_all(view.cluster.get_id(), &recipients, rng);
            let entries = std::iter::zip(recipients, channels);
            self.entries.extend(entries.filter_map(|(it, channel)| Some((it, channel?))));
        }
        let (_, channel) = if needs_own_channel {
            let rng = &mut PlatformRng(platform);
            let channel = ClientChannel::open_all(view.cluster.get_id(), &[recipient], rng);
            self.entries.push((recipient, channel.into_iter().next()??));
            self.entries.last_mut()?
        } else {
            self.entries.iter_mut().find(|it| it.0 == recipient)?
        };
        let tag =
            self.shedding_tag.get_or_insert_with(|| u32::from_le_bytes(platform.generate_bytes()));
        Some(channel.seal_request(node, *tag, request))
    }

    pub fn open_reply(&self, id: RequestId, reply: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        self.entries.iter().find(|it| it.1.has_request(id))?.1.open_reply(id.counter, reply)
    }
}
