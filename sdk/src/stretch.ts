// The part of a worker that is the same in a browser and in Node.js.

import { initSync, stretchInPlace } from "./generated/splitpass.js";
import type { Job } from "./worker-pool.js";

/** Handles one message. An exception reaches the pool as the worker's `error` event. */
export function handleMessage(
  message: WebAssembly.Module | Job,
  reply: (bytes: Uint8Array, transfer: ArrayBuffer[]) => void,
): void {
  if ("profile" in message) {
    stretchInPlace(message.bytes, ...message.profile);
    reply(message.bytes, [message.bytes.buffer]);
  } else {
    initSync({ module: message });
  }
}
