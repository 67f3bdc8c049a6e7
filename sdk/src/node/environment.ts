import { readFile } from "node:fs/promises";
import { availableParallelism } from "node:os";
import { Worker } from "node:worker_threads";

import type { Thread } from "../argon2/pool.js";
import type { Environment } from "../runtime.js";
import { carriers } from "./carriers.js";
import { waitForTimeSlice, waitToResume } from "./event-loop.js";
import { createFileStorage } from "./file-storage.js";

export const environment: Environment = {
  async compileModule(source = new URL("../generated/splitpass_bg.wasm", import.meta.url)) {
    return WebAssembly.compile(await readFile(source));
  },

  threads: {
    startWorker(source, onOutput, onError) {
      // An inherited option such as `--input-type` would apply to the worker's own file.
      const worker = source
        ? new Worker(source, { execArgv: [] })
        : new Worker(new URL("./worker.js", import.meta.url), { execArgv: [] });
      worker.on("message", onOutput).on("error", onError).unref();
      return worker as Thread;
    },
    coreCount: availableParallelism(),
    maxHashCount: Math.min(availableParallelism(), 8),
  },

  carriers,
  createStorage: createFileStorage,
  waitForTimeSlice,
  waitToResume,
};
