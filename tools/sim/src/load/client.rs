//! A port of the timers of release 0.2.0's client, for datagrams with HTTPS as the fallback.

use std::time::Duration;

use rand::RngExt as _;
use splitpass_protocol::{OPERATOR_COUNT, THRESHOLD};

use super::LoginKind;
use super::events::{Event, Packet, Reply, Request, World};

const NEVER: Duration = Duration::MAX;
const TIMEOUT: Duration = Duration::from_secs(10);

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Default)]
pub(super) struct Clients {
    logins: Vec<Option<Box<Login>>>,
}

struct Login {
    id: u32,
    kind: LoginKind,
    start_time: Duration,
    deadline: Duration,
    shedding_tag: u32,
    operators: [Operator; OPERATOR_COUNT],
    /// When three evaluations had arrived.
    search_time: Option<Duration>,
    has_result: bool,
    has_working_datagrams: bool,
    settled_since: Option<Duration>,
    retry_time: Option<Duration>,
    backoff: Duration,
    shed_round_count: usize,
    timer: Duration,
}

#[derive(Default)]
struct Operator {
    round_trip: Duration,
    measured_round_trip: Option<Duration>,
    packet: Option<Packet>,
    request_count: u8,
    answered_counters: u32,
    status: Status,
    send_time: Duration,
    transmission_count: u32,
    next_time: Duration,
    carrier_time: Duration,
    uses_https: bool,
    has_posted: bool,
    next_connection_time: Duration,
    has_evaluation: bool,
    has_signature: bool,
    has_replied: bool,
    is_shedding: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Status {
    #[default]
    Answered,
    /// The timeout and the due time.
    Outstanding(Duration, Duration),
    Shed,
}

impl Clients {
    pub fn begin_login(
        &mut self,
        world: &mut World,
        kind: LoginKind,
        round_trips: [Duration; OPERATOR_COUNT],
    ) {
        let id = self.logins.len() as u32;
        world.report.get_second(world.now).operation_count += 1;
        let mut login = Box::new(Login {
            id,
            kind,
            start_time: world.now,
            deadline: world.now + TIMEOUT,
            shedding_tag: world.rng.random(),
            operators: round_trips.map(|round_trip| Operator { round_trip, ..Default::default() }),
            search_time: None,
            has_result: false,
            has_working_datagrams: false,
            settled_since: None,
            retry_time: None,
            backoff: ms(20),
            shed_round_count: 0,
            timer: NEVER,
        });
        (0..OPERATOR_COUNT).for_each(|operator| login.send(world, operator, Request::Start));
        login.poll(world);
        self.logins.push((kind != LoginKind::Abandoned).then_some(login));
    }

    pub fn handle_reply(&mut self, world: &mut World, packet: Packet, reply: Reply) {
        let slot = &mut self.logins[packet.login as usize];
        slot.take_if(|login| {
            login.handle_reply(world, packet, reply);
            !login.poll(world)
        });
    }

    pub fn handle_timer(&mut self, world: &mut World, login: u32) {
        self.logins[login as usize].take_if(|login| {
            login.timer <= world.now && {
                login.timer = NEVER;
                !login.poll(world)
            }
        });
    }
}

impl Login {
    fn count(&self, predicate: impl Fn(&Operator) -> bool) -> usize {
        self.operators.iter().filter(|it| predicate(it)).count()
    }

    fn is_overloaded(&self) -> bool {
        self.count(|it| it.is_shedding) > 0 && self.count(|it| it.has_replied) < THRESHOLD
    }

    fn send(&mut self, world: &World, operator: usize, request: Request) {
        let (now, is_overloaded) = (world.now, self.is_overloaded());
        let state = &mut self.operators[operator];
        if state.packet.is_none() {
            state.carrier_time = now;
        }
        state.packet = Some(Packet {
            login: self.id,
            operator: operator as u8,
            counter: state.request_count,
            request,
            shedding_tag: self.shedding_tag,
            has_token: self.kind == LoginKind::Returning,
            is_connection: false,
            round_trip: state.round_trip,
        });
        let timeout = match state.status {
            Status::Outstanding(timeout, due_time) if due_time <= now => ms(4000).min(2 * timeout),
            _ => ms(1000),
        };
        state.uses_https &= !is_overloaded || state.has_replied;
        state.request_count = (state.request_count + 1).min(31);
        state.status = Status::Outstanding(timeout, now + timeout);
        (state.send_time, state.next_time, state.transmission_count) = (now, now, 0);
        state.has_posted = false;
    }

    fn handle_reply(&mut self, world: &mut World, packet: Packet, reply: Reply) {
        let (now, state) = (world.now, &mut self.operators[packet.get_operator()]);
        self.has_working_datagrams |= !packet.is_connection;
        let is_latest = state.packet.is_some_and(|it| it.counter == packet.counter);
        match reply {
            Reply::Overloaded if is_latest => {
                (state.is_shedding, state.status, state.next_time) = (true, Status::Shed, NEVER);
            }
            Reply::Sealed if state.answered_counters & (1 << packet.counter) == 0 => {
                state.answered_counters |= 1 << packet.counter;
                (state.has_replied, state.is_shedding) = (true, false);
                state.next_connection_time = Duration::ZERO;
                if is_latest {
                    (state.packet, state.status) = (None, Status::Answered);
                    let sample = (now - state.send_time).min(ms(475));
                    let average = state.measured_round_trip;
                    state.measured_round_trip =
                        Some(average.map_or(sample, |it| (3 * it + sample) / 4));
                }
                state.has_evaluation |= packet.request == Request::Start;
                state.has_signature |= packet.request == Request::Finish;
            }
            _ => return,
        }
        if self.search_time.is_none() && self.count(|it| it.has_evaluation) >= THRESHOLD {
            self.search_time = Some(now);
            if self.kind.is_correct() {
                self.operators.iter_mut().for_each(|it| it.carrier_time = now);
            }
        }
        if self.search_time.is_some() && self.kind.is_correct() {
            for operator in 0..OPERATOR_COUNT {
                if std::mem::take(&mut self.operators[operator].has_evaluation) {
                    self.send(world, operator, Request::Finish);
                }
            }
        }
        if !self.has_result && self.count(|it| it.has_signature) >= THRESHOLD {
            self.end_login(world, true);
        }
    }

    fn end_login(&mut self, world: &mut World, has_verdict: bool) {
        let slowest = self.operators.iter().map(|it| it.round_trip).max().unwrap_or_default();
        let latency = has_verdict.then_some(world.now - self.start_time);
        world.report.record_result(self.kind, self.start_time, latency, slowest);
        (self.has_result, self.deadline) = (true, world.now + ms(500));
        if has_verdict && self.kind == LoginKind::Change {
            for (operator, state) in self.operators.iter().enumerate() {
                world.send_request(Packet {
                    login: self.id,
                    operator: operator as u8,
                    counter: 0,
                    request: Request::Write,
                    shedding_tag: 0,
                    has_token: false,
                    is_connection: false,
                    round_trip: state.round_trip,
                });
            }
        }
    }

    /// Returns when the login's decisions are next due.
    fn decide(&mut self, world: &mut World) -> Duration {
        let now = world.now;
        let mut verdict_time = NEVER;
        if let (LoginKind::Typo, Some(time)) = (self.kind, self.search_time) {
            verdict_time =
                if self.count(|it| it.has_evaluation) == 5 { now } else { time + ms(1750) };
        }
        if verdict_time.min(self.deadline) <= now {
            self.end_login(world, verdict_time <= now);
            return NEVER;
        }
        let is_settled = self.count(|it| it.status == Status::Answered) >= THRESHOLD;
        self.settled_since = is_settled.then(|| self.settled_since.unwrap_or(now));
        if self.retry_time.take_if(|time| *time <= now).is_some() {
            self.settled_since = self.settled_since.map(|_| now);
            if self.count(|it| it.status == Status::Shed) > 0 {
                self.shedding_tag = world.rng.random();
            }
            for operator in 0..OPERATOR_COUNT {
                let state = &self.operators[operator];
                let is_due = !matches!(state.status, Status::Outstanding(_, time) if time > now);
                if is_due && !state.has_evaluation {
                    self.send(world, operator, Request::Start);
                }
            }
            return self.decide(world).min(verdict_time);
        }
        let due_times = self.operators.iter().filter_map(|it| match it.status {
            Status::Outstanding(_, time) => Some(time),
            _ => None,
        });
        let mut stall_time = due_times.min().unwrap_or(now);
        if world.scenario.rules.has_early_retries {
            stall_time = stall_time.min(self.settled_since.map_or(NEVER, |time| time + ms(100)));
        }
        if self.retry_time.is_none() && stall_time <= now {
            let lacks_quorum = self.count(|it| it.status == Status::Shed) > 2;
            self.backoff = self.backoff.max(if lacks_quorum { ms(320) } else { ms(0) });
            let mut backoff = self.backoff.min(ms(1000));
            if lacks_quorum && self.is_overloaded() {
                backoff = ms([640, 4000, 8000][self.shed_round_count.min(2)]);
                if self.count(|it| it.is_shedding) < THRESHOLD {
                    backoff = backoff.min(ms(2000));
                }
                self.shed_round_count += 1;
            }
            self.retry_time = Some(now + backoff.mul_f32(world.rng.random_range(0.5..1.0)));
            self.backoff = 2 * self.backoff.min(ms(1000));
        }
        self.retry_time.unwrap_or(stall_time).min(verdict_time)
    }

    /// Sends what is due. Returns whether the login still has work.
    fn poll(&mut self, world: &mut World) -> bool {
        let (now, rules) = (world.now, &world.scenario.rules);
        let mut next_time = if self.has_result { NEVER } else { self.decide(world) };
        if self.has_result && (now >= self.deadline || self.count(|it| it.packet.is_some()) == 0) {
            return false;
        }
        let (is_overloaded, has_three_replies) =
            (self.is_overloaded(), self.count(|it| it.has_replied) >= THRESHOLD);
        for state in &mut self.operators {
            let Some(packet) = state.packet else { continue };
            if state.next_time <= now {
                if is_overloaded && !state.has_replied && state.transmission_count > 0 {
                    (state.status, state.next_time) = (Status::Shed, NEVER);
                } else {
                    let timeout = state
                        .measured_round_trip
                        .map_or(rules.initial_timeout, |it| 2 * it + ms(50));
                    state.next_time = now + timeout * (1 << state.transmission_count.min(5));
                    state.transmission_count += 1;
                    world.send_request(packet);
                }
            }
            next_time = next_time.min(state.next_time);
            if self.has_result || state.has_posted || !rules.has_connections {
                continue;
            }
            let silence = match () {
                () if state.uses_https => ms(0),
                () if is_overloaded || state.is_shedding && !has_three_replies => ms(2000),
                () if self.has_working_datagrams => ms(600),
                () => ms(250),
            };
            let time = (state.carrier_time + silence).max(state.next_connection_time);
            if time > now {
                next_time = next_time.min(time);
                continue;
            }
            if state.is_shedding || is_overloaded {
                state.next_connection_time = now + ms(4000);
            } else {
                state.uses_https = true;
            }
            state.has_posted = true;
            // TCP and TLS take two round trips before the request is sent.
            let packet = Packet { is_connection: true, ..packet };
            world.schedule(now + packet.round_trip * 5 / 2, Event::Request(packet));
        }
        next_time = next_time.min(self.deadline);
        if next_time < self.timer {
            self.timer = next_time;
            world.schedule(next_time, Event::ClientTimer(self.id));
        }
        true
    }
}
