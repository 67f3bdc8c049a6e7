// The package's Argon2 workers, driven directly so that the test can read their shared memory.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { on, once } from "node:events";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Worker } from "node:worker_threads";

import reference from "argon2";

import { waitUntil } from "./support/processes.js";

const PAGE_BYTES = 65536;
const DEFAULT_PROFILE = [65536, 3, 4];
const locate = (name) => new URL(import.meta.resolve(`splitpass/${name}`));
const core = new WebAssembly.Module(readFileSync(locate("splitpass.wasm")));

function startWorker(context, threadIndex, ports) {
  const name = ports.length > 0 ? "argon2-shared" : "argon2";
  const module = new WebAssembly.Module(WebAssembly.Module.customSections(core, name)[0]);
  const worker = new Worker(locate("worker.js"), { execArgv: [] });
  context.after(() => worker.terminate());
  worker.postMessage({ module, threadIndex, ports, memoryKib: DEFAULT_PROFILE[0] }, ports);
  return worker;
}

function startHelper(context, threadIndex) {
  const { port1, port2 } = new MessageChannel();
  startWorker(context, threadIndex, [port2]);
  return port1;
}

async function expectReferenceOutput(leader, profile) {
  const bytes = randomBytes(64);
  const [memoryCost, timeCost, parallelism] = profile;
  const options = { memoryCost, timeCost, parallelism, hashLength: 64, salt: Buffer.alloc(16) };
  const expected = await reference.hash(bytes, { ...options, raw: true });
  leader.postMessage({ bytes, profile });
  const [output] = await once(leader, "message");
  assert.deepEqual(Buffer.from(output), expected, `profile ${profile}`);
}

for (const helperIndices of [[], [1], [1, 2, 3]]) {
  test(`a leader with ${helperIndices.length} helpers gives the output of the reference implementation`, async (context) => {
    const ports = helperIndices.map((threadIndex) => startHelper(context, threadIndex));
    const leader = startWorker(context, 0, ports);
    for (const profile of [DEFAULT_PROFILE, [8, 1, 1], [4099, 2, 3], [16384, 1, 7], [512, 1, 64]]) {
      await expectReferenceOutput(leader, profile);
    }
    // Short segments make the threads synchronize most often.
    for (let count = 0; count < 20; count++) await expectReferenceOutput(leader, [512, 8, 4]);
  });
}

/** Starts a leader that has `ports` and one more helper, which only records the shared hashes. */
function startObservedLeader(context, ports) {
  const { port1, port2 } = new MessageChannel();
  const messages = on(port2, "message");
  context.after(() => port2.close());
  const receiveHash = async () => (await messages.next()).value[0];
  return { leader: startWorker(context, 0, [...ports, port1]), receiveHash };
}

test("a helper computes every segment that no other thread claims", async (context) => {
  const { memory } = await startObservedLeader(context, []).receiveHash();
  const segmentCounts = new Int32Array(new SharedArrayBuffer(8));
  startHelper(context, 1).postMessage({ memory, profile: [1024, 3, 4], segmentCounts });
  await waitUntil("48 segments are complete", () => Atomics.load(segmentCounts, 1) === 48);
});

test("a hash leaves only constants in the memory, although a helper never starts", async (context) => {
  const ports = [1, 2].map((threadIndex) => startHelper(context, threadIndex));
  const { leader, receiveHash } = startObservedLeader(context, ports);
  const memory = Buffer.from((await receiveHash()).memory.buffer);
  const expected = Buffer.alloc(memory.length);
  memory.copy(expected, 4 * PAGE_BYTES, 4 * PAGE_BYTES, 5 * PAGE_BYTES);
  await expectReferenceOutput(leader, DEFAULT_PROFILE);
  await waitUntil("the stacks and the blocks are erased", () => memory.equals(expected));
});
