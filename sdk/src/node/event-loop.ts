// Paces the start of operations. A burst of key exchanges would otherwise block the event loop until
// the first operations' timers have expired, and all of them would retransmit and open connections.

import { setImmediate } from "node:timers/promises";

import { SplitpassError } from "../error.js";

/** How long new operations may run in one iteration of the event loop. */
const TIME_SLICE_MS = 5;
/** Bounds the queue in a lasting overload. */
const MAX_QUEUE_DELAY_MS = 30_000;

let queueTail: Promise<void> | undefined;
let resumptionTail: Promise<void> | undefined;
let sliceEndTime = 0;

/** Resolves, in the order of the calls, when the operations in progress have had their replies. */
export async function waitForTimeSlice(): Promise<void> {
  const deadline = performance.now() + MAX_QUEUE_DELAY_MS;
  await (queueTail = followOperation(queueTail).then(() => resumptionTail));
  if (performance.now() > deadline) {
    throw new SplitpassError("unavailable", "this process is overloaded");
  }
}

/** As `waitForTimeSlice`, for an operation that has started. New operations wait for these. */
export function waitToResume(): Promise<void> {
  return (resumptionTail = followOperation(resumptionTail));
}

async function followOperation(previous?: Promise<void>): Promise<void> {
  await previous;
  if (performance.now() > sliceEndTime) {
    await setImmediate();
    sliceEndTime = performance.now() + TIME_SLICE_MS;
  }
}
