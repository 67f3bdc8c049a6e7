//! Hides in the time of a reply whether an account exists. See `journal/fake-credential-timing.md`.

use std::time::{Duration, Instant};

use splitpass_protocol::message::{Refusal, Reply, Response};

/// Exceeds the time to read a record from a solid-state disk.
const MIN_REPLY_DURATION: Duration = Duration::from_millis(1);

/// Waits until a fixed time after `start_time` if a client can obtain `reply` to a first-round
/// request any number of times, and could thus average out the network's noise.
pub(super) async fn delay_repeatable_reply(reply: &Reply, start_time: Instant) {
    let needs_delay = match &reply.result {
        Ok(Response::Start(response)) => response.evaluation.is_none(),
        // Shedding precedes every read, and must stay cheap.
        Ok(_) | Err(Refusal::Overloaded) => false,
        Err(_) => true,
    };
    let deadline = start_time + MIN_REPLY_DURATION;
    if needs_delay && Instant::now() < deadline {
        // A tokio timer sleeps for whole milliseconds, which would preserve the work's duration.
        let sleep = move || std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
        let _ = tokio::task::spawn_blocking(sleep).await;
    }
}
