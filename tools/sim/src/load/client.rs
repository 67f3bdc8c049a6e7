//! The rounds of a login with honest operators, around the production [`Scheduler`].

use std::time::Duration;

use rand::RngExt as _;
use splitpass_client_core::Carrier;
use splitpass_client_core::delivery::{
    Conditions, ConnectionPolicy, Delivery, Mode, Output, RequestKind, Scheduler, Transmit,
};
use splitpass_protocol::transport::{ReplyBody, ReplyPacket, RequestPacket};
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use super::LoginKind;
use super::events::{Event, Packet, Reply, Request, World};
use super::relay::Relay;

/// The values of `splitpass-client-core`.
const TIMEOUT: Duration = Duration::from_secs(10);
const MIN_COMMIT_TIMEOUT: Duration = Duration::from_secs(4);
const LINGER_DURATION: Duration = Duration::from_millis(500);
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1750);
const LAST_CARRIER_TIMEOUT: Duration = Duration::from_millis(750);
const CONNECTION_DELAY: Duration = Duration::from_millis(600);
const FIRST_RETRY_TIMEOUT: Duration = Duration::from_millis(1250);
/// Nodes report a peer as stalled after this time.
const STALL_DELAY: Duration = Duration::from_millis(2500);
/// Nodes report a peer as silent after this time.
const OUTAGE_DELAY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Clients {
    /// `None` once the login has ended.
    logins: Vec<Option<Box<Login>>>,
}

struct Login {
    id: u32,
    kind: LoginKind,
    carrier: Carrier,
    start_time: Duration,
    /// Of the login, and then of its cleanup.
    deadline: Duration,
    shedding_tag: u32,
    scheduler: Scheduler,
    operators: [Operator; OPERATOR_COUNT],
    /// Every request so far.
    packets: Vec<Packet>,
    relay: Relay,
    /// When three evaluations had arrived.
    search_time: Option<Duration>,
    /// When a [`LoginKind::HttpsChange`] got its authorization.
    write_time: Option<Duration>,
    has_result: bool,
    /// The time of the earliest scheduled [`Event::ClientTimer`].
    timer: Duration,
}

#[derive(Default)]
struct Operator {
    round_trip: Duration,
    request_count: u32,
    stage: Stage,
    has_signed: bool,
    has_acknowledged_write: bool,
    has_idle_connection: bool,
}

/// What has become of an operator's latest reply to a start.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Unanswered,
    Reserved,
    Claimed,
    Evaluated,
    Finished,
}

impl Clients {
    pub fn begin_login(
        &mut self,
        world: &mut World,
        kind: LoginKind,
        carrier: Carrier,
        round_trips: [Duration; OPERATOR_COUNT],
    ) {
        world.report.get_second(world.now).operation_count += 1;
        let allowed = Carrier::ALL.map(|it| it == carrier || it == Carrier::Https);
        let conditions =
            Conditions { jitter: world.rng.random(), timeout: TIMEOUT, ..Default::default() };
        let mut login = Box::new(Login {
            id: self.logins.len() as u32,
            kind,
            carrier,
            start_time: world.now,
            deadline: world.now + TIMEOUT,
            shedding_tag: world.rng.random(),
            scheduler: Scheduler::new(world.now, Default::default(), [allowed; 2], conditions),
            operators: round_trips.map(|round_trip| Operator { round_trip, ..Default::default() }),
            packets: Vec::with_capacity(2 * OPERATOR_COUNT),
            relay: Relay::default(),
            search_time: None,
            write_time: None,
            has_result: false,
            timer: Duration::MAX,
        });
        login.submit_requests(world, Request::Start, |_, _| true);
        login.advance(world);
        if kind == LoginKind::Abandoned {
            for packet in login.packets.repeat(world.scenario.abandoned_copy_count - 1) {
                world.send_request(world.now, packet);
            }
        }
        self.logins.push((kind != LoginKind::Abandoned).then_some(login));
    }

    pub fn handle_reply(&mut self, world: &mut World, packet: Packet, reply: Reply) {
        self.logins[packet.login as usize].take_if(|login| {
            match packet.carrier {
                Carrier::Relay => login.relay.handle_reply(packet, reply),
                _ => login.handle_reply(world, packet, reply),
            }
            !login.advance(world)
        });
    }

    /// Returns whether `login` still has its connections open.
    pub fn is_active(&self, login: u32) -> bool {
        self.logins[login as usize].is_some()
    }

    pub fn handle_timer(&mut self, world: &mut World, login: u32) {
        self.logins[login as usize].take_if(|login| {
            login.timer <= world.now && {
                login.timer = Duration::MAX;
                !login.advance(world)
            }
        });
    }
}

impl Login {
    /// Acts on the replies and the time. Returns whether the login or its cleanup continues.
    fn advance(&mut self, world: &mut World) -> bool {
        let now = world.now;
        let wake_time = loop {
            self.scheduler.update_conditions(now);
            self.continue_rounds(world);
            let wake_time = if self.has_result { Duration::MAX } else { self.handle_timers(world) };
            if self.has_result && now >= self.deadline {
                return false;
            }
            self.scheduler.conditions.mode =
                if self.has_result { Mode::Lingering } else { Mode::Blocked };
            self.transmit_packets(world);
            let Some(response) = self.relay.poll_response(now) else { break wake_time };
            self.handle_response(world, &response);
        };
        let timeouts = [self.scheduler.poll_timeout(), self.relay.poll_timeout(now)];
        let wake_time = timeouts.into_iter().flatten().fold(wake_time, Duration::min);
        let awaits_datagram = self.scheduler.deliveries.iter().any(|it| it.awaits_datagram());
        if wake_time == Duration::MAX && !awaits_datagram {
            return false;
        }
        if wake_time.min(self.deadline) < self.timer {
            self.timer = wake_time.min(self.deadline);
            world.schedule(self.timer, Event::ClientTimer(self.id));
        }
        true
    }

    /// Sends the requests that the replies so far allow.
    fn continue_rounds(&mut self, world: &mut World) {
        if self.write_time.is_some() {
            if !self.has_result && self.count_operators(|it| it.has_acknowledged_write) >= THRESHOLD
            {
                self.record_result(world, true);
            }
            return;
        }
        if !self.has_result && self.count_operators(|it| it.stage != Stage::Unanswered) >= THRESHOLD
        {
            self.submit_requests(world, Request::Claim, |it, _| it.stage == Stage::Reserved);
        }
        if self.search_time.is_none()
            && self.count_operators(|it| it.stage == Stage::Evaluated) >= THRESHOLD
        {
            self.search_time = Some(world.now);
            if self.kind.is_correct() {
                self.scheduler.begin_round(world.now);
            }
        }
        if let (LoginKind::Typo, Some(search_time)) = (self.kind, self.search_time) {
            self.schedule_connections(world, search_time);
        }
        if self.search_time.is_some() && self.kind.is_correct() {
            self.submit_requests(world, Request::Finish, |it, _| it.stage == Stage::Evaluated);
        }
        if self.count_operators(|it| it.has_signed) < THRESHOLD {
            return;
        }
        let is_relayed = self.scheduler.deliveries.each_ref().map(|it| it.awaits_only_relay());
        self.submit_requests(world, Request::Confirm, |it, operator| {
            it.stage == Stage::Reserved || it.stage == Stage::Unanswered && is_relayed[operator]
        });
        if !self.has_result {
            self.record_result(world, true);
            if self.kind == LoginKind::HttpsChange {
                self.begin_write(world);
            }
        }
    }

    /// Sets when the operators that have not evaluated a wrong password get connections.
    fn schedule_connections(&mut self, world: &World, search_time: Duration) {
        let has_four = self.count_operators(|it| it.stage == Stage::Evaluated) > THRESHOLD;
        let is_shedding = |it: &Delivery| it.silence.is_shed[Carrier::Datagram as usize];
        let has_shedding_node = self.scheduler.deliveries.iter().any(is_shedding);
        let times = std::array::from_fn(|operator| {
            let delivery = &self.scheduler.deliveries[operator];
            let is_stalled = world.scenario.has_been_paused(operator, world.now, STALL_DELAY);
            let is_running = delivery.silence.has_hint || delivery.reply_carrier.is_some();
            match (is_stalled, is_running) {
                (true, false) if has_four => Duration::MAX,
                _ if is_shedding(delivery) || is_stalled && has_shedding_node => {
                    self.start_time + TIMEOUT / 3 * 2
                }
                (false, false) => {
                    (search_time + CONNECTION_DELAY).max(self.start_time + FIRST_RETRY_TIMEOUT)
                }
                _ => self.start_time + TIMEOUT / 3,
            }
        });
        self.scheduler.conditions.connection_policy = ConnectionPolicy::Scheduled(times);
    }

    /// Replaces the login's cleanup by the write, which takes over its idle connections.
    fn begin_write(&mut self, world: &mut World) {
        let (now, jitter) = (world.now, self.scheduler.conditions.jitter);
        let conditions = Conditions { jitter, timeout: TIMEOUT, ..Default::default() };
        let allowed = Carrier::ALL.map(|it| it == Carrier::Https);
        self.scheduler = Scheduler::new(now, Default::default(), [allowed; 2], conditions);
        (self.write_time, self.has_result) = (Some(now), false);
        self.deadline = (self.start_time + TIMEOUT).max(now + MIN_COMMIT_TIMEOUT);
        self.submit_requests(world, Request::HttpsWrite, |_, _| true);
    }

    /// Ends or retries the login if that is due. Returns when to call this again.
    fn handle_timers(&mut self, world: &mut World) -> Duration {
        let now = world.now;
        let verdict_time = self.compute_verdict_time(world);
        if verdict_time.min(self.deadline) <= now {
            self.record_result(world, verdict_time <= now);
            return Duration::MAX;
        }
        while self.scheduler.poll_retry_timeout() <= now {
            if self.scheduler.handle_retry_timeout(now, false, world.rng.random()) {
                if self.scheduler.deliveries.iter().any(|it| it.silence.is_shed.contains(&true)) {
                    self.shedding_tag = world.rng.random();
                }
                let due_times = OperatorIndex::ALL.map(|it| self.scheduler.get_due_time(it));
                let request = self.write_time.map_or(Request::Start, |_| Request::HttpsWrite);
                self.submit_requests(world, request, |it, operator| {
                    it.stage != Stage::Evaluated
                        && !(it.has_signed && request == Request::Start)
                        && !it.has_acknowledged_write
                        && due_times[operator] <= Some(now)
                });
            }
        }
        self.scheduler.poll_retry_timeout().min(verdict_time)
    }

    /// A password is wrong once every operator has evaluated it or has been silent on every carrier, or
    /// once the four others report its outage. The model leaves out the packets of that query.
    fn compute_verdict_time(&self, world: &World) -> Duration {
        let now = world.now;
        let (LoginKind::Typo, Some(search_time)) = (self.kind, self.search_time) else {
            return Duration::MAX;
        };
        let has_four = self.count_operators(|it| it.stage == Stage::Evaluated) > THRESHOLD;
        let operators = self.operators.iter().zip(&self.scheduler.deliveries).enumerate();
        let times = operators.map(|(operator, (it, delivery))| {
            let last_carrier_time = delivery.silence.last_carrier_time.unwrap_or(now);
            match it.stage {
                Stage::Evaluated => now,
                _ if delivery.reply_carrier.is_some() => Duration::MAX,
                _ if has_four && world.scenario.has_been_paused(operator, now, OUTAGE_DELAY) => {
                    delivery
                        .get_silence_timeout(&self.scheduler.conditions)
                        .unwrap_or(Duration::MAX)
                }
                _ => (search_time + SILENCE_TIMEOUT).max(last_carrier_time + LAST_CARRIER_TIMEOUT),
            }
        });
        times.max().unwrap_or(now)
    }

    fn record_result(&mut self, world: &mut World, has_verdict: bool) {
        let slowest = self.operators.iter().map(|it| it.round_trip).max().unwrap_or_default();
        let start_time = self.write_time.unwrap_or(self.start_time);
        let latency = has_verdict.then_some(world.now - start_time);
        match self.write_time {
            Some(_) => world.report.record_write(start_time, latency),
            None => {
                world.report.record_result((self.kind, self.carrier), start_time, latency, slowest)
            }
        }
        (self.has_result, self.deadline) = (true, world.now + LINGER_DURATION);
        if has_verdict && self.kind == LoginKind::Change {
            for start in &self.packets[..OPERATOR_COUNT] {
                world.send_request(world.now, Packet { request: Request::Write, ..*start });
            }
        }
    }

    fn count_operators(&self, predicate: impl Fn(&Operator) -> bool) -> usize {
        self.operators.iter().filter(|it| predicate(it)).count()
    }

    /// Submits `request` for each operator whose state and offset `is_selected` accepts.
    fn submit_requests(
        &mut self,
        world: &World,
        request: Request,
        is_selected: impl Fn(&Operator, usize) -> bool,
    ) {
        let packet_count = self.packets.len();
        for (operator, state) in self.operators.iter_mut().enumerate() {
            if !is_selected(state, operator) {
                continue;
            }
            let packet = Packet {
                login: self.id,
                operator: operator as u8,
                counter: state.request_count,
                request,
                shedding_tag: self.shedding_tag,
                proof_time: (self.kind == LoginKind::Returning).then(|| world.get_wall_time()),
                expects_write: self.kind == LoginKind::HttpsChange,
                has_cookie: false,
                carrier: Carrier::Datagram,
                is_handshake: false,
                follows_handshake: false,
                round_trip: state.round_trip,
            };
            let (stage, kind) = match request {
                Request::Start => (Stage::Unanswered, RequestKind::Awaited),
                Request::Claim => (Stage::Claimed, RequestKind::Awaited),
                Request::Finish | Request::HttpsWrite => (Stage::Finished, RequestKind::Awaited),
                Request::Confirm | Request::Write => (Stage::Finished, RequestKind::Notification),
            };
            (state.stage, state.request_count) = (stage, state.request_count + 1);
            self.packets.push(packet);
            let Scheduler { deliveries, conditions, .. } = &mut self.scheduler;
            let header = Some(packet.build_header());
            let is_large = request == Request::HttpsWrite;
            deliveries[operator].submit_request(world.now, kind, header, is_large, conditions);
        }
        if self.packets.len() > packet_count {
            self.scheduler.update_conditions(world.now);
        }
    }

    fn transmit_packets(&mut self, world: &mut World) {
        for transmit in self.scheduler.poll_transmits(world.now) {
            match transmit {
                Transmit::Direct(carrier, header) => {
                    let (mut packet, mut time) = (self.find_packet(&header, carrier), world.now);
                    let state = &mut self.operators[packet.get_operator()];
                    if carrier == Carrier::Https && !std::mem::take(&mut state.has_idle_connection)
                    {
                        // TCP's handshake precedes the one that the node sees.
                        (packet.is_handshake, time) = (true, time + packet.round_trip);
                        world.report.get_second(world.now).begun_connection_count += 1;
                    }
                    world.send_request(time, packet);
                }
                Transmit::Relay(request) => {
                    let packets = request.packets.iter().map(|header| {
                        let packet = self.find_packet(header, Carrier::Relay);
                        let round_trip = packet.round_trip + world.scenario.relay_round_trip;
                        Packet { round_trip, ..packet }
                    });
                    let (packets, awaited_count) =
                        (packets.collect(), request.awaited_count.into());
                    self.relay.post_packets(
                        world,
                        packets,
                        awaited_count,
                        request.reply_count.into(),
                    );
                }
            }
        }
    }

    fn find_packet(&self, header: &RequestPacket, carrier: Carrier) -> Packet {
        let key = (header.operator.to_offset(), header.get_id().counter);
        let packet = self.packets.iter().find(|it| (it.get_operator(), it.counter) == key);
        let packet = packet.expect("the scheduler returns only submitted packets");
        Packet { carrier, has_cookie: header.cookie.is_some(), ..*packet }
    }

    fn handle_response(&mut self, world: &mut World, response: &[(Packet, Option<Reply>)]) {
        for (packet, reply) in response.iter().filter_map(|it| Some(it.0).zip(it.1)) {
            self.handle_reply(world, packet, reply);
        }
        if response.iter().any(|it| matches!(it.1, Some(Reply::Answer | Reply::Reservation))) {
            for (packet, _) in response {
                let delivery = &mut self.scheduler.deliveries[packet.get_operator()];
                delivery.handle_response(
                    world.now,
                    Carrier::Relay,
                    packet.build_header().get_id(),
                    None,
                );
            }
        }
    }

    fn handle_reply(&mut self, world: &mut World, packet: Packet, reply: Reply) {
        let (id, Scheduler { deliveries, conditions, .. }) =
            (packet.build_header().get_id(), &mut self.scheduler);
        let (delivery, state) =
            (&mut deliveries[packet.get_operator()], &mut self.operators[packet.get_operator()]);
        let body = match reply {
            Reply::Answer | Reply::Reservation => ReplyBody::Sealed(Vec::new()),
            Reply::Hint(hint) => ReplyBody::Hint(hint),
            Reply::Connected => {
                return world.send_request(
                    world.now,
                    Packet { is_handshake: false, follows_handshake: true, ..packet },
                );
            }
            Reply::SynTimeout => return world.send_request(world.now, packet),
            Reply::Reset => {
                delivery.handle_response(world.now, Carrier::Https, id, Some("reset"));
                return;
            }
        };
        state.has_idle_connection |= packet.carrier == Carrier::Https;
        let reply_packet = ReplyPacket { id, body };
        let output =
            delivery
                .handle_packet(world.now, packet.carrier, reply_packet, conditions, |_| Some(()));
        match (output, packet.request, reply) {
            (Some(Output::Reply(..)), Request::Finish, _) => state.has_signed = true,
            (Some(Output::Reply(..)), Request::HttpsWrite, _) => {
                state.has_acknowledged_write = true
            }
            (Some(Output::Reply(..)), Request::Start | Request::Claim, Reply::Answer) => {
                state.stage = Stage::Evaluated;
            }
            (Some(Output::Reply(..)), Request::Start, _) if state.stage == Stage::Unanswered => {
                state.stage = Stage::Reserved;
            }
            _ => {}
        }
    }
}
