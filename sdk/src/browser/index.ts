import { BaseClient } from "../client.js";
import { createFetchTransport } from "../fetch-transport.js";
import type { Environment } from "../runtime.js";
import type { ClientOptions } from "../types.js";
import { carriers } from "./carriers.js";
import { createBrowserStorage } from "./storage.js";

export * from "../error.js";
export type * from "../types.js";

const environment: Environment = {
  // Bundlers recognize the two `new URL` expressions, and emit the files that they name.
  async compileModule(url = new URL("../generated/splitpass_bg.wasm", import.meta.url)) {
    const response = await fetch(url);
    if (!response.ok) throw new Error(`cannot load ${url.href}: status ${response.status}`);
    return response.headers.get("content-type") === "application/wasm"
      ? WebAssembly.compileStreaming(response)
      : WebAssembly.compile(await response.arrayBuffer());
  },

  startWorker(setup) {
    const worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
    const failure = new Promise<never>((_, reject) => {
      worker.onerror = (event) => reject(new Error(event.message || "its script did not load"));
    });
    failure.catch(() => undefined);
    worker.postMessage(setup);
    return {
      run(job) {
        const output = new Promise<Uint8Array>((resolve) => {
          worker.onmessage = (event: MessageEvent<Uint8Array>) => resolve(event.data);
        });
        worker.postMessage(job, [job.bytes.buffer]);
        return Promise.race([output, failure]);
      },
      terminate: () => worker.terminate(),
    };
  },

  maxWorkerCount: 2,

  transport: createFetchTransport(({ address, path }) => new URL(`https://${address}${path}`)),

  carriers,
  createStorage: createBrowserStorage,
};

export class Client extends BaseClient {
  /** Verifies `cluster.json` and starts the Argon2 worker. It contacts no operator. */
  static create(options: ClientOptions): Promise<Client> {
    return BaseClient.open(
      environment,
      options,
      (runtime, storage) => new Client(runtime, storage),
    );
  }
}
