import { handleMessage, type Job, type Setup } from "../argon2/worker.js";

onmessage = ({ data }: MessageEvent<Setup | Job>) => {
  handleMessage(data, (bytes, transfer) => postMessage(bytes, { transfer }));
};
