import { handleMessage } from "../stretch.js";
import type { Job, Setup } from "../worker-pool.js";

onmessage = ({ data }: MessageEvent<Setup | Job>) => {
  handleMessage(data, (bytes, transfer) => postMessage(bytes, { transfer }));
};
