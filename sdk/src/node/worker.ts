import { parentPort } from "node:worker_threads";

import { handleMessage, type Job, type Setup } from "../argon2/worker.js";

parentPort?.on("message", (message: Setup | Job) => {
  handleMessage(message, (bytes, transfer) => parentPort?.postMessage(bytes, transfer));
});
