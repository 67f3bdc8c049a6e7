//! Entry points that give arbitrary bytes to every decoder. Each panics if it finds a bug.
//!
//! `scripts/fuzz` runs them under libFuzzer, and this crate's tests on mutations of their seeds.

mod node;
mod seeds;

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::seq::IndexedRandom as _;
use rand::{Rng as _, RngExt as _};
use rand_chacha::ChaCha8Rng;
use splitpass_client_core::{DeviceState, Password, RecoveryCode, Ticket, Username};
use splitpass_crypto::SigningKey;
use splitpass_fixtures::generate_value;
use splitpass_login::fuzzing as login_service;
use splitpass_node::{PeerRequest, login, ownership, paxos, repair, takeover};
use splitpass_protocol::cluster::{
    Cluster, OperatorKeys, encode_application_key, parse_application_key, parse_registrar_key,
    parse_relay_key,
};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{FinishPayload, KeyPayload, Refusal, Reply, Request};
use splitpass_protocol::session::Token;
use splitpass_protocol::store::{Table, WriteBatch};
use splitpass_protocol::ticket::Action;
use splitpass_protocol::transport::link::{LinkReply, LinkRequest};
use splitpass_protocol::transport::{RelayRequest, RelayResponse, ReplyPacket, RequestPacket};
use splitpass_protocol::{ClusterId, OperatorIndex, Timestamp};
use splitpass_server::{AdminRequest, AdminResponse, fuzzing};
use splitpass_store::log_format::{BLOCK_BYTES, GroupBuilder, LogReplay};

pub use self::seeds::write_seeds;

const STORE_ID: u64 = 7;

/// One entry point.
pub struct Target {
    /// The name that `scripts/fuzz` takes.
    pub name: &'static str,
    /// Runs one input.
    pub run: fn(&[u8]),
    /// Returns a well-formed input.
    pub generate_seed: fn(&mut ChaCha8Rng) -> Vec<u8>,
}

/// Every entry point.
pub const TARGETS: [Target; 19] = [
    Target { name: "client-request", run: node::send_request, generate_seed: generate::<Request> },
    Target {
        name: "peer-request",
        run: node::send_peer_request,
        generate_seed: generate::<PeerRequest>,
    },
    Target { name: "stored-row", run: node::use_stored_row, generate_seed: node::generate_row },
    Target { name: "messages", run: decode_messages, generate_seed: generate_message },
    Target { name: "peer-frames", run: fuzzing::read_frames, generate_seed: generate_frame },
    Target { name: "packets", run: decode_packets, generate_seed: generate_packet },
    Target {
        name: "proxy-header",
        run: fuzzing::read_proxy_protocol,
        generate_seed: generate_proxy_header,
    },
    Target {
        name: "forwarded-for",
        run: fuzzing::read_forwarded_addresses,
        generate_seed: |_| b"192.0.2.7, [2001:db8::1]:80,10.0.0.2".to_vec(),
    },
    Target { name: "cluster-json", run: parse_cluster, generate_seed: generate_cluster },
    Target { name: "token", run: parse_token, generate_seed: generate_token },
    Target { name: "keys-and-inputs", run: parse_secrets, generate_seed: generate_secret },
    Target { name: "log-recovery", run: replay_log, generate_seed: generate_log },
    Target {
        name: "oidc-request",
        run: login_service::parse_request,
        generate_seed: |rng| choose_text(&login_service::REQUEST_SEEDS, rng),
    },
    Target {
        name: "oidc-jwt",
        run: login_service::parse_jwt,
        generate_seed: |rng| choose_text(&login_service::JWT_SEEDS, rng),
    },
    Target {
        name: "account-list",
        run: login_service::parse_list,
        generate_seed: |_| b"Title\r\nname;email\r\n\"A; B\";a@example.com\r\n".to_vec(),
    },
    Target {
        name: "login-json",
        run: login_service::parse_config,
        generate_seed: |_| login_service::CONFIG_SEED.into(),
    },
    Target {
        name: "login-catalog",
        run: login_service::parse_catalog,
        generate_seed: |_| login_service::CATALOG_SEED.into(),
    },
    Target {
        name: "login-factors",
        run: login_service::parse_factor,
        generate_seed: |rng| login_service::create_factor_seed(rng.random()),
    },
    Target {
        name: "crypto-backends",
        run: splitpass_crypto::compare_backends,
        generate_seed: |rng| {
            let mut bytes = vec![0; 1024];
            rng.fill_bytes(&mut bytes);
            bytes
        },
    },
];

fn generate<T: BorshSerialize + BorshDeserialize>(rng: &mut ChaCha8Rng) -> Vec<u8> {
    encode(&generate_value::<T>(rng))
}

/// Asserts that a value that decodes survives another encoding and decoding.
fn check_round_trip<T: BorshSerialize + BorshDeserialize + Debug>(bytes: &[u8]) {
    if let Ok(value) = decode::<T>(bytes) {
        let encoded = encode(&value);
        assert_eq!(decode::<T>(&encoded).map(|value| encode(&value)), Ok(encoded), "{value:?}");
    }
}

macro_rules! define_message_target {
    ($($message:ty),*) => {
        fn decode_messages(bytes: &[u8]) {
            $(check_round_trip::<$message>(bytes);)*
            DeviceState::decode(bytes).ok();
        }

        fn generate_message(rng: &mut ChaCha8Rng) -> Vec<u8> {
            let generators = [$(generate::<$message>),*];
            generators[rng.random_range(0..generators.len())](rng)
        }
    };
}

define_message_target!(
    Reply,
    FinishPayload,
    KeyPayload,
    Result<login::PeerResponse, Refusal>,
    Result<paxos::PeerResponse, Refusal>,
    Result<repair::PeerResponse, Refusal>,
    Result<ownership::PeerResponse, Refusal>,
    Result<takeover::PeerResponse, Refusal>,
    AdminRequest,
    Result<AdminResponse, String>
);

fn generate_frame(rng: &mut ChaCha8Rng) -> Vec<u8> {
    [&[rng.random_range(0..5)][..], &[0; 8], &3_u32.to_be_bytes(), b"abc"].concat().repeat(2)
}

/// Asserts that a packet that decodes survives another encoding and decoding.
fn decode_packets(bytes: &[u8]) {
    if let Ok(packet) = RequestPacket::decode(bytes) {
        assert_eq!(RequestPacket::decode(&packet.encode(0)), Ok(packet));
    }
    if let Ok(packet) = ReplyPacket::decode(bytes) {
        assert_eq!(ReplyPacket::decode(&packet.encode()), Ok(packet));
    }
    if let Ok(request) = RelayRequest::decode(bytes) {
        assert_eq!(RelayRequest::decode(&request.encode()), Ok(request));
    }
    if let Ok(response) = RelayResponse::decode(bytes) {
        assert_eq!(RelayResponse::decode(&response.encode()), Ok(response));
    }
    if let Ok(request) = LinkRequest::decode(bytes) {
        assert_eq!(LinkRequest::decode(&request.encode(None)), Ok(request));
    }
    if let Ok(reply) = LinkReply::decode(bytes) {
        assert_eq!(LinkReply::decode(&reply.encode()), Ok(reply));
    }
}

fn generate_packet(rng: &mut ChaCha8Rng) -> Vec<u8> {
    match rng.random_range(0..6) {
        0 => generate_value::<RequestPacket>(rng).encode(0),
        1 => generate_value::<ReplyPacket>(rng).encode(),
        2 => generate_value::<RelayRequest>(rng).encode(),
        3 => generate_value::<LinkRequest>(rng).encode(None),
        4 => generate_value::<LinkReply>(rng).encode(),
        _ => generate_value::<RelayResponse>(rng).encode(),
    }
}

fn generate_proxy_header(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let (family, length) = [(0x11, 12), (0x21, 36), (0x11, 20)][rng.random_range(0..3)];
    [&b"\r\n\r\n\0\r\nQUIT\n\x21"[..], &[family, 0, length], &[1; 40]].concat()
}

fn parse_cluster(bytes: &[u8]) {
    if let Ok(cluster) = Cluster::from_json(&String::from_utf8_lossy(bytes)) {
        let reparsed = Cluster::from_json(&cluster.get_document().to_json());
        assert_eq!(reparsed.map(|cluster| *cluster.get_digest()), Ok(*cluster.get_digest()));
    }
}

fn generate_cluster(_: &mut ChaCha8Rng) -> Vec<u8> {
    include_bytes!("../../../crates/splitpass-setup/tests/fixtures/cluster.json").to_vec()
}

/// A token has one encoding, so that no one can change it and keep its signatures valid.
fn parse_token(bytes: &[u8]) {
    if let Ok(token) = serde_json::from_slice::<Token>(bytes)
        && let Ok(certified) = token.decode()
    {
        assert_eq!(Token::encode(&certified), token);
    }
}

fn generate_token(rng: &mut ChaCha8Rng) -> Vec<u8> {
    serde_json::to_vec(&Token::encode(&generate_value(rng))).expect("a token is JSON")
}

fn parse_secrets(bytes: &[u8]) {
    let text = &*String::from_utf8_lossy(bytes);
    if let Ok(keys) = OperatorKeys::from_file_text(text) {
        assert!(OperatorKeys::from_file_text(&keys.to_file_text()).is_ok());
    }
    if let Ok(username) = Username::parse(text) {
        let reparsed = Username::parse(username.as_str());
        assert_eq!(reparsed.as_ref().map(Username::as_str).ok(), Some(username.as_str()));
    }
    parse_application_key(text).ok();
    parse_registrar_key(text).ok();
    parse_relay_key(text).ok();
    Ticket::parse(text).ok();
    RecoveryCode::parse(text).ok();
    Password::parse(text).ok();
}

fn generate_secret(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let username = Username::parse("Ålice").expect("the username is valid");
    let (registrar, validity) = (SigningKey::generate(rng), Timestamp(0)..Timestamp(1));
    let ticket =
        Ticket::sign(&ClusterId([0; 32]), &username, Action::Register, &registrar, validity, rng);
    let texts = node::with_simulation(|simulation| {
        [
            simulation.get_keys(OperatorIndex::ALL[0]).to_file_text(),
            encode_application_key(&simulation.application_key),
            ticket.expose_text(),
            RecoveryCode::generate(rng).expose_text(),
            username.as_str().to_owned().into(),
        ]
    });
    texts.choose(rng).expect("there are five texts").as_bytes().to_vec()
}

/// Replays `bytes` as a segment. Then uses them as damage to a valid one, of which a prefix of the
/// batches must remain.
fn replay_log(bytes: &[u8]) {
    let replay = |segment: &[u8]| {
        let (mut replay, mut batches) = (LogReplay::new(STORE_ID, 0), Vec::new());
        replay.replay_segment(segment, |batch| batches.push(batch));
        assert_eq!(replay.get_position(), batches.len() as u64);
        batches
    };
    replay(bytes);
    let (mut segment, batches) = build_segment(4);
    let mut intact_length = segment.len();
    for &[low, high, mask] in bytes.as_chunks().0.iter().take(4) {
        let offset = usize::from(u16::from_le_bytes([low, high])) % segment.len();
        segment[offset] ^= mask;
        intact_length = intact_length.min(offset);
    }
    let replayed = replay(&segment);
    assert!(batches.starts_with(&replayed) && replayed.len() >= intact_length / BLOCK_BYTES);
}

fn generate_log(rng: &mut ChaCha8Rng) -> Vec<u8> {
    match rng.random() {
        true => build_segment(2).0,
        false => rng.random::<[u8; 6]>().to_vec(),
    }
}

/// Returns a segment with one batch per group, and the batches.
fn build_segment(group_count: u8) -> (Vec<u8>, Vec<WriteBatch>) {
    let (mut segment, mut batches) = (Vec::new(), Vec::new());
    for position in 1..=group_count {
        let (mut batch, mut group) = (WriteBatch::default(), GroupBuilder::default());
        batch.put(Table::Attempts, &[position], &[position; 3000]).delete(Table::Feed, &[1]);
        group.push_batch(&batch);
        segment.extend(group.encode_group(STORE_ID, position.into()));
        batches.push(batch);
    }
    (segment, batches)
}

fn choose_text(texts: &[&str], rng: &mut ChaCha8Rng) -> Vec<u8> {
    texts.choose(rng).map(|text| text.as_bytes().to_vec()).unwrap_or_default()
}
