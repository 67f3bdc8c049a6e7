//! The thread that commits groups, and the thread that keeps files ready for it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, thread};

use splitpass_protocol::store::StoreError;

use crate::engine::{Engine, POLL_INTERVAL, RETRY_INTERVAL};
use crate::log::pacer::CommitPacer;
use crate::log::segments::Segment;

/// A larger buffer, left by a bulk write, is not kept for the next group.
const MAX_RETAINED_BUFFER_BYTES: usize = 4 << 20;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// Where the next group goes.
pub(crate) struct LogWriter {
    pub(crate) segment: Segment,
    pub(crate) offset: u64,
}

impl LogWriter {
    /// Commits groups until the store closes.
    pub(crate) fn commit_groups(mut self, engine: &Engine) {
        let mut buffer = Vec::new();
        let mut pacer = CommitPacer::new(engine.options.commit_interval, Instant::now());
        let (mut start_time, mut busy_duration) = (Instant::now(), Duration::ZERO);
        while let Some((group, last_position)) = engine.log.take_group(buffer, busy_duration) {
            let previous_time = std::mem::replace(&mut start_time, Instant::now());
            let is_busy = start_time - previous_time < 2 * engine.options.commit_interval;
            busy_duration = if is_busy { engine.options.commit_interval } else { Duration::ZERO };
            let schedule = pacer.record_commit(start_time, engine.is_backlogged.load(Relaxed));
            *engine.log.schedule.lock() = schedule;
            buffer = group.encode_group(engine.store_id, engine.log.get_durable_position() + 1);
            while let Err(error) = self.append_group(engine, &buffer, last_position) {
                if !engine.log.has_failed() {
                    tracing::error!(%error, "cannot write the log; refusing writes until it works");
                }
                engine.counters.io_error_count.fetch_add(1, Relaxed);
                engine.log.fail_group(&StoreError::Unavailable(format!("log write: {error}")));
                if engine.shutdown.wait_for(RETRY_INTERVAL) {
                    return;
                }
            }
            engine.log.complete_group(last_position);
            engine.notify_capacity();
            let duration = start_time.elapsed();
            pacer.record_duration(duration);
            engine.counters.log_written_bytes.fetch_add(buffer.len() as u64, Relaxed);
            engine.counters.sync_count.fetch_add(1, Relaxed);
            engine.counters.sync_nanoseconds.fetch_add(duration.as_nanos() as u64, Relaxed);
            if buffer.capacity() > MAX_RETAINED_BUFFER_BYTES {
                buffer = Vec::new();
            }
            thread::sleep(schedule.next_time.saturating_duration_since(Instant::now()));
        }
    }

    fn append_group(
        &mut self,
        engine: &Engine,
        group: &[u8],
        last_position: u64,
    ) -> io::Result<()> {
        // Without a free segment the current one grows, which costs a slower sync but no stall.
        let is_full = self.offset + group.len() as u64 > self.segment.length;
        if (is_full || engine.segments.is_writer_segment_retired())
            && engine.segments.exchange_segment(&mut self.segment)
        {
            self.offset = 0;
        }
        self.segment.write_durably(self.offset, group)?;
        engine.guard.raise_high_water_mark(last_position)?;
        // Only a synced mark tells a last group that a power loss has corrupted from a torn one.
        engine.guard.sync_high_water_mark()?;
        self.segment.last_position = last_position;
        self.offset += group.len() as u64;
        Ok(())
    }
}

/// Prepares free segments, and makes room for a rebuild, until the store closes.
pub(crate) fn maintain_files(engine: &Engine) {
    let mut maintenance_time = Instant::now();
    let mut delay = POLL_INTERVAL;
    while !engine.shutdown.wait_for(delay) {
        let written_bytes = engine.counters.log_written_bytes.load(Relaxed);
        let result = engine.segments.maintain_free_segments(written_bytes);
        if maintenance_time.elapsed() >= MAINTENANCE_INTERVAL {
            maintenance_time = Instant::now();
            crate::scrub::make_room_for_rebuild(engine);
        }
        delay = result.map_or_else(
            |error| {
                tracing::warn!(%error, "cannot prepare a log segment");
                MAINTENANCE_INTERVAL
            },
            |()| POLL_INTERVAL,
        );
    }
}
