// The part of a worker that is the same in a browser and in Node.js.

import { initSync, prepareStretch, stretchInPlace } from "./generated/splitpass.js";
import type { Job, Setup } from "./worker-pool.js";

/** Handles one message. An exception reaches the pool as the worker's `error` event. */
export function handleMessage(
  message: Setup | Job,
  reply: (bytes: Uint8Array, transfer: ArrayBuffer[]) => void,
): void {
  if ("profile" in message) {
    stretchInPlace(message.bytes, ...message.profile);
    reply(message.bytes, [message.bytes.buffer]);
  } else {
    initSync({ module: message.module });
    prepareStretch(message.memoryKib);
  }
}
