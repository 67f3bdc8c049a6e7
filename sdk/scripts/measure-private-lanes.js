// A prototype: Argon2id's lanes in workers without shared memory, which exchange copies of their
// segments after each slice. Prints the times of 1, 2 and 4 workers on a page that is not isolated.

import { join } from "node:path";

import { ENGINES, serveDirectory } from "../test/support/browser.js";
import { SDK_DIRECTORY } from "../test/support/processes.js";

function runWorker() {
  const [BLOCKS, SEGMENT_BYTES, PROFILE] = [327680, 4 << 20, [65536, 3, 4]];
  const inbox = [];
  let hash, wake;
  onmessage = async ({ data, data: { module, index, count } }) => {
    if (data.buffer) return void (inbox.push(data), wake?.());
    if (!module) return postMessage(await hash());
    const peers = [...Array(count).keys()].filter((other) => other !== index);
    const memory = new WebAssembly.Memory({ initial: 1029, maximum: 1029 });
    const kernel = new WebAssembly.Instance(module, { env: { memory } }).exports;
    const bytes = new Uint8Array(memory.buffer);
    const lanes = [0, 1, 2, 3].filter((lane) => lane % (peers.length + 1) === index);
    const locate = (lane, slice) => BLOCKS + (4 * lane + (slice % 4)) * SEGMENT_BYTES;
    // Received buffers are sent on, so that none is allocated during a hash.
    const buffers = peers.flatMap(() => lanes.map(() => new Uint8Array(SEGMENT_BYTES)));
    const expectedCount = buffers.length;
    hash = async () => {
      bytes.fill(1, 64, 128);
      kernel.startHash(64, BLOCKS, ...PROFILE);
      for (let slice = 0; slice < 12; slice++) {
        for (const lane of lanes) {
          kernel.fillSegment(4 * slice + lane, BLOCKS, ...PROFILE);
          for (const peer of peers) {
            const [buffer, address] = [buffers.pop(), locate(lane, slice)];
            buffer.set(bytes.subarray(address, address + SEGMENT_BYTES));
            postMessage({ peer, buffer, address, slice }, [buffer.buffer]);
          }
        }
        while (buffers.length < expectedCount) {
          const offset = inbox.findIndex((message) => message.slice === slice);
          if (offset < 0) await new Promise((resolve) => (wake = resolve));
          for (const { buffer, address } of offset < 0 ? [] : inbox.splice(offset, 1)) {
            bytes.set(buffer, address);
            buffers.push(buffer);
          }
        }
      }
      kernel.finishHash(64, BLOCKS, ...PROFILE);
      return bytes.slice(64, 68).join();
    };
  };
}

async function measurePage(source) {
  const core = await WebAssembly.compileStreaming(fetch("/generated/splitpass_bg.wasm"));
  const module = await WebAssembly.compile(WebAssembly.Module.customSections(core, "argon2")[0]);
  const url = URL.createObjectURL(new Blob([source], { type: "text/javascript" }));
  const groups = [1, 2, 4].map((count) => {
    // The page forwards the buffers, because a `MessageChannel` is five times slower in Firefox.
    const workers = Array.from({ length: count }, (_, index) => {
      const worker = new Worker(url);
      worker.postMessage({ module, index, count });
      worker.onmessage = ({ data }) =>
        data.buffer
          ? workers[data.peer].postMessage(data, [data.buffer.buffer])
          : worker.resolve(data);
      return worker;
    });
    return { workers, times: [] };
  });
  const runHash = (worker) =>
    new Promise((resolve) => ((worker.resolve = resolve), worker.postMessage({})));
  for (let round = 0; round < 9; round++) {
    for (const { workers, times } of groups) {
      const startTime = performance.now();
      const [output] = await Promise.all(workers.map(runHash));
      if (output !== "124,207,153,247") throw new Error(`the hash begins with ${output}`);
      times.push(Math.round(performance.now() - startTime));
    }
  }
  return groups.map(({ times }) => times.sort((a, b) => a - b)[4]).join(", ");
}

const url = await serveDirectory(join(SDK_DIRECTORY, "dist"));
for (const [name, launch] of Object.entries(ENGINES)) {
  const browser = await launch();
  const page = await browser.openPage(url);
  console.log(
    `${name}, 1, 2 and 4 private memories, ms: ${await page.evaluate(measurePage, `(${runWorker})()`)}`,
  );
  await browser.close();
}
