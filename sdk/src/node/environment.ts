import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { availableParallelism } from "node:os";
import { Worker } from "node:worker_threads";

import type { Environment } from "../runtime.js";
import { carriers } from "./carriers.js";
import { createFileStorage } from "./file-storage.js";
import { postOverPinnedTls } from "./transport.js";

export const environment: Environment = {
  async compileModule(url = new URL("../generated/splitpass_bg.wasm", import.meta.url)) {
    return WebAssembly.compile(await readFile(url));
  },

  startWorker(setup) {
    // An inherited option such as `--input-type` would apply to the worker's own file.
    const worker = new Worker(new URL("./worker.js", import.meta.url), { execArgv: [] });
    let failure: Error | undefined;
    worker.on("error", (error) => (failure = error));
    worker.postMessage(setup);
    worker.unref();
    return {
      async run(job) {
        if (failure) throw failure;
        worker.ref();
        worker.postMessage(job, [job.bytes.buffer]);
        const [output] = (await once(worker, "message")) as [Uint8Array];
        worker.unref();
        return output;
      },
      terminate: () => void worker.terminate(),
    };
  },

  maxWorkerCount: Math.min(availableParallelism(), 8),
  transport: postOverPinnedTls,
  carriers,
  createStorage: createFileStorage,
};
