# Two clocks per node

## Problem

The guess limit depends on time in two ways. Attempts must count for a whole window, and contexts must
expire, or an attacker collects two answers now and the third an hour later. Wall clocks step, machines
are suspended, and the monotonic clock restarts at boot. Yet an intact node must serve without peers.

## Options

These were compared by reasoning. Only the last was built.

| Option | Fault |
|---|---|
| The wall clock | One step forward frees every attempt. |
| The monotonic clock, with no credit for downtime | After an outage, accounts stay throttled for longer than the window. It gives no common time for contexts. |
| Always the peers' median | A node cannot start alone, and with two peers reachable those two set its time. |
| Two offsets from the monotonic clock, changed only when three operators agree | A node refuses for a second or two after a step. |

The time for freshness and the aging clock are separate because they fail safely in opposite ways. Aging
may run late but never early, so it simply stops when in doubt. Freshness must not be late, so a node in
doubt refuses.

## Details that matter

- A suspension stops the monotonic clock, so it looks like a step forward. Without a check on every
  request, a resumed node would accept the contexts from before the suspension until its next heartbeat.
  The check costs a second clock reading. A process that is only paused has no step and answers at once.
- An attempt that is recorded after a restart, before the peers have confirmed the downtime, is stamped
  with that downtime included. Otherwise the confirmation would age it at once.
- Downtime runs from the latest agreeing clock before the stop to the earliest one after it, so the
  tolerance between clocks never shortens an attempt's lifetime.
- When all five wall clocks step together, the time follows and the aging clock does not.

With step detection switched off, three simulator tests fail. With downtime credited without peers, two
do. The threshold of 500 ms for a step was chosen, not tuned.
