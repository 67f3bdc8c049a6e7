// The part of a worker that is the same in a browser and in Node.js.

import { joinHash, Leader, type Profile, type SharedHash } from "./kernel.js";

/** The 64-byte OPRF output, and the cost parameters. */
export interface Job {
  bytes: Uint8Array<ArrayBuffer>;
  profile: Profile;
}

/** A worker's first message. */
export interface Setup {
  module: WebAssembly.Module;
  /** The leader has index 0 and a port to each helper. A helper has a port to the leader. */
  threadIndex: number;
  ports: MessagePort[];
  memoryKib: number;
  /** Whether to answer this message with an empty output. */
  needsReply?: boolean;
}

/** Takes the baseline compiler's slow code out of the first hash, and its erasure the page faults. */
const WARM_UP_PROFILE: Profile = [1024, 2, 4];

let leader: Leader;

/** Handles one message. An exception reaches the pool as the worker's `error` event. */
export function handleMessage(
  message: Setup | Job,
  reply: (bytes: Uint8Array, transfer: ArrayBuffer[]) => void,
): void {
  if ("profile" in message) {
    const { bytes, profile } = message;
    leader.computeHash(bytes, profile, () => reply(bytes, [bytes.buffer]));
    return;
  }
  const { module, threadIndex, ports, memoryKib, needsReply } = message;
  if (needsReply) reply(new Uint8Array(), []);
  if (threadIndex === 0) {
    leader = new Leader(module, Math.max(memoryKib, WARM_UP_PROFILE[0]), ports);
    leader.computeHash(new Uint8Array(64), WARM_UP_PROFILE);
  } else {
    for (const port of ports) {
      port.onmessage = ({ data }: MessageEvent<SharedHash>) => joinHash(module, threadIndex, data);
    }
  }
}
