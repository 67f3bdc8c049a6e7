import { BaseClient } from "../client.js";
import type { Environment } from "../runtime.js";
import type { ClientOptions } from "../types.js";
import { carriers } from "./carriers.js";
import { createBrowserStorage, prepareDatabase } from "./storage.js";

export { type ErrorCode, type ErrorSubcode, SplitpassError } from "../error.js";
export type * from "../types.js";
export { createBrowserStorage } from "./storage.js";

/** Only an isolated page may share memory with workers, and in WebKitGTK not even that. */
const hasSharedMemory = globalThis.crossOriginIsolated && typeof SharedArrayBuffer !== "undefined";

const environment: Environment = {
  // Bundlers recognize the two `new URL` expressions, and emit the files that they name.
  async compileModule(source = new URL("../generated/splitpass_bg.wasm", import.meta.url)) {
    const response = await fetch(source);
    if (!response.ok) throw new Error(`${response.url} has status ${response.status}`);
    return response.headers.get("content-type") === "application/wasm"
      ? WebAssembly.compileStreaming(response)
      : WebAssembly.compile(await response.arrayBuffer());
  },

  threads: {
    startWorker(source, onOutput, onError) {
      // The options differ, so that the minifier cannot merge the calls. Vite would then treat the
      // script as an asset, and inline it as a `data:` URL that a content security policy forbids.
      const worker = source
        ? new Worker(source, { type: "module", name: "splitpass" })
        : new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
      worker.onmessage = ({ data }: MessageEvent<Uint8Array>) => onOutput(data);
      worker.onerror = (event) => {
        event.preventDefault();
        onError(new Error(event.message || "its script did not load"));
      };
      return worker;
    },
    coreCount: hasSharedMemory ? navigator.hardwareConcurrency : 1,
    maxHashCount: 2,
  },

  carriers,
  createStorage: createBrowserStorage,
  prepareStorage: prepareDatabase,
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
