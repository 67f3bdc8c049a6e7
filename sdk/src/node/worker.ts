import { parentPort } from "node:worker_threads";

import { handleMessage } from "../stretch.js";
import type { Job } from "../worker-pool.js";

parentPort?.on("message", (message: WebAssembly.Module | Job) => {
  handleMessage(message, (bytes, transfer) => parentPort?.postMessage(bytes, transfer));
});
