//! One client request: its body, its round and its response.

use std::error::Error;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::{Response, StatusCode};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::Body;
use splitpass_protocol::transport::{
    Hint, MAX_RELAY_REQUEST_BYTES, RelayRequest, ReplyBody, ReplyPacket, RequestBody, RequestPacket,
};

use crate::relay::Relay;
use crate::response::ResponseBody;
use crate::round::{Reply, Round};

const BODY_TIMEOUT: Duration = Duration::from_secs(5);

/// An extension of the response to a source that is over its limit.
#[derive(Clone, Copy)]
pub(crate) struct RateLimited;

impl Relay {
    /// Answers a `POST` of `body` by the client at `source`, within 8 s.
    ///
    /// The body's size and duration and the source's rate are limited. The caller bounds the number of
    /// requests in progress.
    pub async fn serve_body<B>(&self, source: IpAddr, body: B) -> Response<ResponseBody>
    where
        B: Body<Data = Bytes>,
        B::Error: Into<Box<dyn Error + Send + Sync>>,
    {
        let request = match read_request(body).await {
            Ok(request) => request,
            Err((status, reason)) => return self.refuse_request(status, reason),
        };
        let limits = self.source_limits.as_ref();
        if limits.is_none_or(|limits| limits.admit_packets(source, &request.packets)) {
            return self.run_round(source, request).await.into_response(StatusCode::OK);
        }
        self.metrics.count_request("rate_limited");
        let hints =
            request.packets.iter().map(|it| Reply::from_hint(it.get_id(), Hint::RateLimited));
        let mut response =
            ResponseBody::encode(hints.collect(), Vec::new()).into_response(StatusCode::OK);
        response.extensions_mut().insert(RateLimited);
        response
    }

    pub(crate) fn refuse_request(
        &self,
        status: StatusCode,
        reason: String,
    ) -> Response<ResponseBody> {
        self.metrics.count_request(if status.is_server_error() { "too_many" } else { "invalid" });
        ResponseBody::from(reason + "\n").into_response(status)
    }

    async fn run_round(&self, source: IpAddr, request: RelayRequest) -> ResponseBody {
        let RelayRequest { reply_count, awaited_count, packets } = request;
        let awaited_count = packets.len().min(awaited_count.into());
        let (start_time, round) = (Instant::now(), Round::new(awaited_count, reply_count.into()));
        let is_first_round = packets.iter().all(|packet| packet.get_id().counter == 0);
        let (mut longest_round_trip, mut documents) = (Duration::ZERO, Vec::new());
        for (index, mut packet) in packets.into_iter().enumerate() {
            let (id, waiter) = (packet.get_id(), round.create_waiter(index < awaited_count));
            if let Some(document) = self.prepare_unsealed_request(&mut packet) {
                match packet.body {
                    RequestBody::GetClusterUpdates(_, request) => {
                        let page = self.cluster.get_cluster().build_updates_page(&request);
                        let packet = ReplyPacket { id, body: ReplyBody::ClusterUpdates(page) };
                        waiter.add_reply(Reply { packet, permit: None });
                    }
                    _ => {
                        documents.push((id, document));
                        waiter.add_external_answer();
                    }
                }
            } else if let Some(link) = self.links.find_link(&packet) {
                // A request for no reply only notifies, and the relay keeps nothing of it.
                let waiter = (reply_count > 0).then_some(waiter);
                let round_trip = self.links.forward_packet(link, source, packet, waiter);
                if index < awaited_count {
                    longest_round_trip = longest_round_trip.max(round_trip);
                }
            } else {
                self.cluster.request_poll();
                waiter.add_reply(Reply::from_hint(id, Hint::Unreachable));
            }
        }
        round.wait_for_replies(longest_round_trip, is_first_round).await;
        let replies = round.take_replies();

        let answer_count = documents.len() + replies.iter().filter(|it| !it.is_hint()).count();
        let is_complete = answer_count >= reply_count.into();
        self.metrics.count_request(if is_complete { "ok" } else { "incomplete" });
        self.metrics.round_durations.observe(start_time.elapsed().as_secs_f64());
        ResponseBody::encode(replies, documents)
    }

    /// Returns the encoded `cluster.json` if the relay's copy answers `packet`.
    ///
    /// Without a current copy, an unsealed request becomes one for a node's whole document. A node of
    /// 0.4.1 would drop the batch around any other, and the client may know only removed nodes.
    fn prepare_unsealed_request(&self, packet: &mut RequestPacket) -> Option<Bytes> {
        if matches!(packet.body, RequestBody::Sealed(_)) {
            return None;
        }
        self.cluster.request_poll();
        self.cluster.get_encoded_document().or_else(|| {
            packet.body = RequestBody::GetCluster(packet.get_id());
            if self.links.find_link(packet).is_none() {
                packet.node = self.links.find_working_link(packet.operator)?.node;
            }
            None
        })
    }
}

async fn read_request<B>(body: B) -> Result<RelayRequest, (StatusCode, String)>
where
    B: Body<Data = Bytes>,
    B::Error: Into<Box<dyn Error + Send + Sync>>,
{
    let refuse_length = || {
        let reason = format!("the body exceeds {MAX_RELAY_REQUEST_BYTES} bytes");
        Err((StatusCode::PAYLOAD_TOO_LARGE, reason))
    };
    if body.size_hint().lower() > MAX_RELAY_REQUEST_BYTES as u64 {
        return refuse_length();
    }
    // Each frame is copied, because it may keep a far larger read buffer alive.
    let read_body = async {
        let mut bytes = Vec::with_capacity(body.size_hint().lower() as usize);
        let mut body = std::pin::pin!(Limited::new(body, MAX_RELAY_REQUEST_BYTES));
        while let Some(frame) = body.frame().await {
            bytes.extend_from_slice(&frame?.into_data().unwrap_or_default());
        }
        Ok::<_, Box<dyn Error + Send + Sync>>(bytes)
    };
    match tokio::time::timeout(BODY_TIMEOUT, read_body).await {
        Ok(Ok(bytes)) => RelayRequest::decode(&bytes)
            .map_err(|error| (StatusCode::BAD_REQUEST, error.to_string())),
        Ok(Err(error)) if error.is::<LengthLimitError>() => refuse_length(),
        Ok(Err(error)) => Err((StatusCode::BAD_REQUEST, error.to_string())),
        Err(_) => {
            let reason = format!("the body did not arrive within {BODY_TIMEOUT:?}");
            Err((StatusCode::REQUEST_TIMEOUT, reason))
        }
    }
}
