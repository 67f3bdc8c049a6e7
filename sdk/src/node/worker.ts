import { parentPort } from "node:worker_threads";

import { handleMessage } from "../stretch.js";
import type { Job, Setup } from "../worker-pool.js";

parentPort?.on("message", (message: Setup | Job) => {
  handleMessage(message, (bytes, transfer) => parentPort?.postMessage(bytes, transfer));
});
