use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use splitpass_prerequisites::requires_program;

use super::buckets::{Buckets, REFILL_DURATION};
use super::expiry::list_logins;
use super::pending::{FIRST_CHECK_DELAY_MS, MAX_START_COUNT, PendingStarts, Start};
use super::sources::Sources;
use crate::config::{AttemptConfig, RateLimitConfig};
use crate::database::params;
use crate::database::tests::{TestServer, create_database};

const SOURCE: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));
const TICKS_PER_SECOND: u32 = 10;

fn create_sources() -> Sources {
    Sources::new(AttemptConfig::default().get_allowance(&RateLimitConfig::default()))
}

fn create_start(time: i64) -> Start {
    Start { time, client_id: None }
}

/// Users behind one address, with 25% typos. Each request goes to a random instance.
struct Crowd {
    instance_count: usize,
    burst_count: usize,
    starts_per_tick: usize,
    /// No login that starts in the first seconds finishes.
    outage_seconds: u32,
}

impl Crowd {
    /// Returns the time of the last refusal in an hour.
    fn find_last_refusal(&self) -> Option<Duration> {
        let instances: Vec<_> = (0..self.instance_count).map(|_| create_sources()).collect();
        let mut random = StdRng::seed_from_u64(1);
        let (mut credits, mut last_refusal) = (VecDeque::<(u32, usize, String)>::new(), None);
        for tick in 0..3600 * TICKS_PER_SECOND {
            let now = Duration::from_secs(1) * tick / TICKS_PER_SECOND;
            while credits.front().is_some_and(|(due_tick, ..)| *due_tick <= tick) {
                let (_, index, username) = credits.pop_front().unwrap();
                instances[index].credit_login((SOURCE, &username), true, now);
            }
            for user in 0..if tick == 0 { self.burst_count } else { self.starts_per_tick } {
                let index = random.random_range(0..self.instance_count);
                if !instances[index].admit_start(SOURCE, now) {
                    last_refusal = Some(now);
                } else if random.random_bool(0.75) && now.as_secs() >= self.outage_seconds.into() {
                    // The worst case: each login is found by the job, a second after it is due.
                    let delay_seconds = FIRST_CHECK_DELAY_MS as u32 / 1000 + 1;
                    let due_tick = tick + delay_seconds * TICKS_PER_SECOND;
                    credits.push_back((due_tick, index, format!("{tick} {user}")));
                }
            }
        }
        last_refusal
    }
}

#[test]
fn a_crowd_with_typos_behind_one_address_is_never_slowed() {
    // 10 starts a second are three times what `requestsPerMinute` admits at one instance.
    for (instance_count, burst_count, starts_per_tick) in [(1, 160, 1), (4, 400, 4), (20, 2000, 8)]
    {
        let crowd = Crowd { instance_count, burst_count, starts_per_tick, outage_seconds: 0 };
        assert_eq!(crowd.find_last_refusal(), None, "{instance_count} instances");
    }
}

#[test]
fn a_crowd_recovers_within_a_minute_after_an_outage() {
    let crowd =
        Crowd { instance_count: 1, burst_count: 0, starts_per_tick: 1, outage_seconds: 600 };
    let seconds = crowd.find_last_refusal().unwrap().as_secs();
    assert!((600..660).contains(&seconds), "the last refusal was at {seconds} s");
}

#[test]
fn logins_to_an_own_account_buy_few_guesses() {
    let (sources, mut guess_count) = (create_sources(), 0);
    for second in 0..3600 {
        let now = Duration::from_secs(second);
        sources.credit_login((SOURCE, "own"), false, now);
        guess_count += (0..10).filter(|_| sources.admit_start(SOURCE, now)).count();
    }
    // The allowance, three refills and three bonuses.
    assert!((795..=809).contains(&guess_count), "{guess_count} guesses");
}

#[test]
fn an_ipv6_network_is_one_source() {
    let sources = Sources::new(1);
    let admit = |text: &str| sources.admit_start(text.parse().unwrap(), Duration::ZERO);
    assert!(admit("2001:db8:0:1::1"));
    assert!(!admit("2001:db8:0:ff::2"));
    assert!(admit("2001:db8:0:100::1"));
}

#[test]
fn a_flood_of_keys_refuses_none_and_refills_no_empty_bucket() {
    let (buckets, now) = (Buckets::new(2), Duration::ZERO);
    assert_eq!((0..5).filter(|_| buckets.take_token("attacker", now)).count(), 2);
    assert!((0..500_000).all(|key| buckets.take_token(key, now)));
    assert!(!buckets.take_token("attacker", now));
    assert!(buckets.take_token("attacker", REFILL_DURATION / 2));
}

#[test]
fn a_login_finishes_one_earlier_start_of_its_source_and_username() {
    let (pending, key) = (PendingStarts::new(), (SOURCE, "a".to_owned()));
    for time in [1000, 2000, 9000] {
        assert!(pending.add_start(key.clone(), create_start(time)));
    }
    assert!(!pending.finish_start(&(SOURCE, "b".to_owned()), 3000, 0));
    assert!(!pending.finish_start(&([192, 0, 2, 2].into(), "a".to_owned()), 3000, 0));
    assert!(!pending.finish_start(&key, 900, 0));
    assert!(pending.finish_start(&key, 1900, 1000));
    assert!(!pending.finish_start(&key, 1900, 1000));
    let times: Vec<_> = pending.take_expired(&key, 9000).iter().map(|it| it.time).collect();
    assert_eq!(times, [1000, 9000]);
    assert!(pending.list_due_keys(i64::MAX, i64::MAX).is_empty());
}

#[test]
fn a_start_is_checked_once_early_and_at_its_timeout() {
    let pending = PendingStarts::new();
    pending.add_start((SOURCE, "a".to_owned()), create_start(0));
    let is_due = |second: &i64| !pending.list_due_keys(second * 1000, second - 30).is_empty();
    assert_eq!((0..=30).filter(is_due).collect::<Vec<_>>(), [3, 30]);
}

#[test]
fn the_pending_starts_are_bounded() {
    let pending = PendingStarts::new();
    let add = |index: &usize| pending.add_start((SOURCE, index.to_string()), create_start(0));
    assert_eq!((0..MAX_START_COUNT * 3 / 2).filter(add).count(), MAX_START_COUNT);
    pending.take_expired(&(SOURCE, "0".to_owned()), 0);
    assert!(add(&0));
}

#[requires_program("postgres")]
#[tokio::test]
async fn the_search_for_logins_reads_no_events_of_other_accounts() {
    let server = TestServer::start("").await;
    let database = create_database(&server.get_url().into()).await;
    let transaction = database.begin().await.unwrap();
    for sql in [
        "INSERT INTO accounts (id) SELECT n FROM generate_series(1, 5000) AS n",
        "INSERT INTO events (account_id, time, type, source) SELECT id, 1, 'login', '' FROM accounts",
        "ANALYZE",
    ] {
        transaction.execute(sql, params![]).await.unwrap();
    }
    let logins = list_logins(&transaction, vec!["1".into(), "2".into()], 0).await.unwrap();
    assert_eq!(logins.len(), 2);
    let sql = "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_xact_user_tables
        WHERE relname = 'events'";
    let row_count: i64 = transaction.query(sql, params![]).await.unwrap()[0].get(0).unwrap();
    assert!(row_count < 10, "it has read {row_count} events");
}
