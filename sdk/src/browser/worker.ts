import { handleMessage } from "../stretch.js";
import type { Job } from "../worker-pool.js";

onmessage = ({ data }: MessageEvent<WebAssembly.Module | Job>) => {
  handleMessage(data, (bytes, transfer) => postMessage(bytes, { transfer }));
};
