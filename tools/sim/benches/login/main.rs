//! Measures a node's login logic on its disk store, without network, evaluation or signature.
//!
//! `cargo bench -p splitpass-sim --bench login -- requests|paused|flood`

mod cluster;

use std::alloc::System;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context as _, bail, ensure};
use futures::future::try_join_all;
use rustix::time::ClockId;
use splitpass_crypto::{Element, Ke1, Signature};
use splitpass_protocol::Nonce;
use splitpass_protocol::message::{
    FinishRequest, OwnerProof, Purpose, Refusal, Request, Response, StartRequest,
};

use self::cluster::{BenchCluster, derive_account, time_polls};

const ACCOUNT_COUNT: u64 = 1_000_000;
const SAMPLE_COUNT: u64 = 200_000;
/// The number of requests in progress at one time.
const BATCH_LENGTH: u64 = 200;
const PEAK_RATE: u64 = 30_000;

#[global_allocator]
static ALLOCATOR: cap::Cap<System> = cap::Cap::new(System, usize::MAX);

fn main() -> anyhow::Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_time().build()?;
    let scenario = std::env::args().nth(1).filter(|name| name != "--bench");
    runtime.block_on(async {
        let cluster = BenchCluster::start(ACCOUNT_COUNT).await?;
        match scenario.as_deref().unwrap_or("requests") {
            "requests" => measure_requests(&cluster).await,
            "paused" => measure_paused_peer(&cluster).await,
            "flood" => measure_flood(&cluster).await,
            other => bail!("the scenario is {other:?}; it must be requests, paused or flood"),
        }
    })
}

/// Prints the time that the node spends on each kind of request.
async fn measure_requests(cluster: &BenchCluster) -> anyhow::Result<()> {
    // The first pass maps the database's pages.
    collect_samples(ACCOUNT_COUNT, async |index| run_login(cluster, index).await).await?;
    let samples = collect_samples(SAMPLE_COUNT, async |index| run_login(cluster, index).await);
    print_quantiles("login: start and finish", samples.await?);

    // Even samples are real accounts and odd ones unknown.
    let select_account = |index: u64| index / 2 + index % 2 * ACCOUNT_COUNT;
    let print_by_kind = |name: &str, samples: Vec<Duration>| {
        for (offset, kind) in ["real", "unknown"].into_iter().enumerate() {
            let samples = samples.iter().copied().skip(offset).step_by(2).collect();
            print_quantiles(&format!("{name}, {kind} account"), samples);
        }
    };
    let evaluate = async |index| run_start(cluster, select_account(index)).await;
    print_by_kind("start", collect_samples(SAMPLE_COUNT, evaluate).await?);

    let throttled_count = 20_000;
    for _ in 1..8 {
        collect_samples(throttled_count, evaluate).await?;
    }
    tokio::time::sleep(Duration::from_secs(4)).await;
    // A signature by another key, which is rejected only after the whole verification.
    let signature = splitpass_crypto::SigningKey::from_seed(&[1; 32]).sign(b"");
    for (name, proof) in [("throttled", None), ("throttled with a false proof", Some(signature))] {
        let refuse = async |index| {
            let request = build_start(cluster, select_account(index % throttled_count), proof);
            let (result, duration) = send_request(cluster, request).await;
            ensure!(matches!(result, Err(Refusal::Throttled { .. })), "{result:?}");
            Ok(duration)
        };
        print_by_kind(name, collect_samples(SAMPLE_COUNT / 2, refuse).await?);
    }
    Ok(())
}

/// Runs the peak rate on one node, and pauses a peer after 40 s.
async fn measure_paused_peer(cluster: &BenchCluster) -> anyhow::Result<()> {
    for second in 1..=100 {
        cluster.shared.is_peer_paused.store(second > 40, Relaxed);
        run_second(async |index| {
            run_login(cluster, (second * PEAK_RATE + index) % ACCOUNT_COUNT).await
        })
        .await?;
        if second % 10 == 0 {
            print_progress(cluster, second);
        }
    }
    Ok(())
}

/// Sends the peak rate of starts for distinct unknown accounts.
async fn measure_flood(cluster: &BenchCluster) -> anyhow::Result<()> {
    let second_count = 100;
    for second in 1..=second_count {
        run_second(async |index| {
            run_start(cluster, ACCOUNT_COUNT + second * PEAK_RATE + index).await
        })
        .await?;
        if second % 10 == 0 {
            print_progress(cluster, second);
        }
    }
    println!("{} live attempts", second_count * PEAK_RATE);
    Ok(())
}

async fn run_second(run: impl AsyncFn(u64) -> anyhow::Result<Duration>) -> anyhow::Result<()> {
    let deadline = Instant::now() + Duration::from_secs(1);
    collect_samples(PEAK_RATE, run).await?;
    tokio::time::sleep_until(deadline.into()).await;
    Ok(())
}

async fn collect_samples(
    count: u64,
    run: impl AsyncFn(u64) -> anyhow::Result<Duration>,
) -> anyhow::Result<Vec<Duration>> {
    let mut samples = Vec::new();
    for first in (0..count).step_by(BATCH_LENGTH as usize) {
        samples.extend(try_join_all((first..first + BATCH_LENGTH).map(|index| run(index))).await?);
    }
    Ok(samples)
}

async fn run_start(cluster: &BenchCluster, account_index: u64) -> anyhow::Result<Duration> {
    let (result, duration) = send_request(cluster, build_start(cluster, account_index, None)).await;
    result?;
    Ok(duration)
}

async fn run_login(cluster: &BenchCluster, account_index: u64) -> anyhow::Result<Duration> {
    let request = build_start(cluster, account_index, None);
    let account = request.get_account().context("a start names an account")?;
    let (result, start_duration) = send_request(cluster, request).await;
    let Response::Start(response) = result? else { bail!("the response is not a start") };
    let handshake = response.evaluation.context("the start was not evaluated")?.handshake;
    let request = FinishRequest {
        account,
        handshake,
        ke3: cluster.ke3,
        signature: None,
        expiry: None,
        ticket: None,
    };
    let (result, finish_duration) = send_request(cluster, Request::Finish(request)).await;
    result?;
    Ok(start_duration + finish_duration)
}

fn build_start(cluster: &BenchCluster, account_index: u64, proof: Option<Signature>) -> Request {
    let client_key = Element([0; 32]);
    Request::Start(StartRequest {
        account: derive_account(account_index),
        ke1: Ke1(rand::random()),
        timestamp: cluster.node.get_time(),
        purpose: Purpose::Session {
            audience: "default".to_owned(),
            nonce: Nonce([0; 32]),
            client_key,
        },
        epochs: None,
        sync: false,
        claim_reservation: true,
        reservation_tag: None,
        owner_proof: proof.map(OwnerProof::Device),
    })
}

/// Returns the outcome, and the time spent on it apart from waiting for the disk.
async fn send_request(
    cluster: &BenchCluster,
    request: Request,
) -> (Result<Response, Refusal>, Duration) {
    let mut total = Duration::ZERO;
    let reply = time_polls(cluster.node.handle_request(request), ClockId::Monotonic, |duration| {
        total += duration
    })
    .await;
    (reply.result, total)
}

fn print_quantiles(name: &str, mut samples: Vec<Duration>) {
    samples.sort_unstable();
    let get_us = |percent: usize| samples[samples.len() * percent / 100].as_secs_f64() * 1e6;
    let mean = samples.iter().sum::<Duration>().as_secs_f64() * 1e6 / samples.len() as f64;
    println!(
        "{name:<46} p10 {:6.2}  p50 {:6.2}  p90 {:6.2}  mean {mean:6.2} us",
        get_us(10),
        get_us(50),
        get_us(90)
    );
}

fn print_progress(cluster: &BenchCluster, second: u64) {
    let (statistics, store) = (cluster.node.get_login_statistics(), cluster.store.get_statistics());
    println!(
        "{second:3} s: heap {:4} MiB, store memory {:3} MiB, database {:4} MiB, {:7} retained, \
         longest background poll {:6} us",
        ALLOCATOR.allocated() >> 20,
        store.memory_bytes >> 20,
        store.database_bytes >> 20,
        statistics.retained_confirmation_count,
        cluster.shared.longest_poll_us.swap(0, Relaxed),
    );
}
