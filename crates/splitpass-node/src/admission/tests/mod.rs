mod priorities;
mod queue;
mod ranks;
mod source_limits;

use std::net::Ipv4Addr;
use std::num::NonZeroU32;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use splitpass_fixtures::generate_value;
use splitpass_protocol::Timestamp;
use splitpass_protocol::transport::SealedRequest;
use splitpass_protocol::{AccountId, AttemptId};

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));
const ORIGIN: Origin = Origin { address: ADDRESS, class: SourceClass::Validated };
const UNVALIDATED_ORIGIN: Origin = Origin { class: SourceClass::Unvalidated, ..ORIGIN };
/// The jobs of one pass.
const CAPACITY: usize = 4 * BATCH_LENGTH;

/// A node whose one worker takes a pass every 4 ms. A job is its shedding tag and its level.
struct Worker {
    admission: Admission<(u32, Level)>,
    packet: RequestPacket,
    rng: StdRng,
    time: Duration,
    verdicts: Vec<((u32, Level), Verdict)>,
}

fn build_admission<T>(
    operator_offset: usize,
    key_byte: u8,
    rate_limit: &RateLimitConfig,
) -> Admission<T> {
    Admission::new(AdmissionParameters {
        node: (OperatorIndex::ALL[operator_offset], NodeId(1)),
        enumeration_key: &SymmetricKey::from_bytes(&[key_byte; 32]),
        local_key: [operator_offset as u8; 16],
        rate_limit,
        worker_count: 2,
        overload_timeout: 60 * MILLISECOND,
        batch_delay: 2 * MILLISECOND,
    })
}

impl Worker {
    /// Every worker draws the same tags.
    fn new(operator_offset: usize) -> Self {
        let admission = build_admission(
            operator_offset,
            1,
            &RateLimitConfig { enabled: false, ..Default::default() },
        );
        let mut rng = StdRng::seed_from_u64(1);
        let body = RequestBody::Sealed(generate_value(&mut rng));
        let (operator, node) = admission.node;
        let packet = RequestPacket { operator, node, cookie: None, priority: None, body };
        Self { admission, packet, rng, time: Duration::ZERO, verdicts: Vec::new() }
    }

    fn get_now(&self) -> Now {
        Now { monotonic_time: self.time, wall_time: Timestamp(0) + self.time }
    }

    fn build_packet(&self, shedding_tag: u32, counter: u32) -> RequestPacket {
        let RequestBody::Sealed(sealed) = self.packet.body.clone() else { unreachable!() };
        let body = RequestBody::Sealed(SealedRequest { shedding_tag, counter, ..sealed });
        RequestPacket { body, ..self.packet.clone() }
    }

    fn submit_packet(
        &mut self,
        tag: u32,
        packet: &RequestPacket,
        origin: Origin,
        age: Duration,
    ) -> Level {
        let arrival = Arrival { origin, datagram_age: Some(age), has_channel: false };
        let rank = self.admission.admit_packet(packet, arrival, self.get_now()).unwrap();
        self.verdicts.extend(self.admission.enqueue(rank, origin, (tag, rank.level), self.time));
        rank.level
    }

    fn submit_requests(&mut self, count: usize, counter: u32, origin: Origin) {
        for _ in 0..count {
            let tag = self.rng.random();
            self.submit_packet(tag, &self.build_packet(tag, counter), origin, Duration::ZERO);
        }
    }

    fn submit_starts(&mut self, count: usize) {
        self.submit_requests(count, 0, ORIGIN);
    }

    fn submit_token(&mut self, account: AccountId) -> (RequestPacket, Level) {
        let (tag, time) = (self.rng.random(), self.get_now().wall_time);
        let mut packet = self.build_packet(tag, 0);
        packet.priority = self
            .admission
            .priority_key
            .issue(&account, &AttemptId([0; 32]), time)
            .prove(&packet, time);
        let level = self.submit_packet(tag, &packet, UNVALIDATED_ORIGIN, Duration::ZERO);
        (packet, level)
    }

    /// Afterwards `verdicts` holds only those of this call.
    fn run_passes(&mut self, duration_ms: u32, mut submit_jobs: impl FnMut(&mut Self)) {
        self.verdicts.clear();
        for _ in 0..duration_ms / 4 {
            submit_jobs(self);
            self.time += 4 * MILLISECOND;
            self.verdicts.extend(self.admission.take_pass(0, self.time));
        }
    }

    fn count_verdicts(&self, predicate: impl Fn(Level, &Verdict) -> bool) -> usize {
        self.verdicts.iter().filter(|((_, level), verdict)| predicate(*level, verdict)).count()
    }

    fn count_served(&self, expected_level: Level) -> usize {
        self.count_verdicts(|level, verdict| level == expected_level && verdict.is_ok())
    }

    fn count_rejected(&self) -> usize {
        self.count_verdicts(|_, verdict| verdict.is_err())
    }

    fn list_tags(&self, predicate: impl Fn(&Verdict) -> bool) -> std::collections::BTreeSet<u32> {
        self.verdicts
            .iter()
            .filter(|(_, verdict)| predicate(verdict))
            .map(|((tag, _), _)| *tag)
            .collect()
    }
}

fn has_hint(verdict: &Verdict) -> bool {
    verdict.is_err_and(|rejection| rejection.hint == Some(Hint::Overloaded))
}
