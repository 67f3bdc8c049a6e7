// Loads the WebAssembly module once, and creates cores on it.

import { checkInteger, checkOptionalText } from "./arguments.js";
import { SplitpassError } from "./error.js";
import { createFetchTransport } from "./fetch-transport.js";
import instantiate, { Core } from "./generated/splitpass.js";
import { type Carriers, Host, type Transport } from "./host.js";
import type { ClientOptions, DeviceStorage } from "./types.js";
import { type Setup, type StretchWorker, WorkerPool } from "./worker-pool.js";

/** What differs between a browser and Node.js. */
export interface Environment {
  /** Compiles the module at `url`, or else the package's own. */
  compileModule(url?: URL): Promise<WebAssembly.Module>;
  startWorker(setup: Setup): StretchWorker;
  maxWorkerCount: number;
  transport: Transport;
  carriers: Carriers;
  createStorage(): DeviceStorage;
}

export interface Runtime {
  core: Core;
  host: Host;
  workers: WorkerPool;
}

let sharedWorkers: Promise<WorkerPool> | undefined;

export async function createRuntime(
  environment: Environment,
  options: ClientOptions,
): Promise<Runtime> {
  const { cluster, developmentRelay, operators, passwordPolicy } = options;
  if (!cluster)
    throw new SplitpassError("invalid_input", "cluster must be the parsed cluster.json");
  operators?.forEach((operator) => checkInteger("each of operators", operator, 1, 5));
  if (operators && new Set(operators).size < 3) {
    throw new SplitpassError("invalid_input", "operators must list at least three operators");
  }
  const transport = developmentRelay
    ? createRelayTransport(developmentRelay)
    : environment.transport;

  const workers = await (sharedWorkers ??= loadModule(environment, options).catch(
    (error: unknown) => {
      sharedWorkers = undefined;
      throw error;
    },
  ));
  const host = new Host(transport, environment.carriers, workers, options.onReply);
  host.passwordCheck = passwordPolicy?.check;
  const core = new Core(
    host,
    typeof cluster === "string" ? cluster : JSON.stringify(cluster),
    checkInteger("timeoutMs", options.timeoutMs, 1),
    operators && Uint8Array.from(operators),
    checkInteger("passwordPolicy.minimumLength", passwordPolicy?.minimumLength, 1, 1024),
    passwordPolicy?.rejectCommon,
    passwordPolicy?.migration === true,
    ...selectRoutes(environment.carriers, options),
  );
  return { core, host, workers };
}

/** Returns the relay's absolute URL and the only carrier to use. */
function selectRoutes(carriers: Carriers, options: ClientOptions): [string?, string?] {
  const { relay = options.developmentRelay } = options;
  const isDevelopment = relay !== undefined && relay === options.developmentRelay;
  const { transport = isDevelopment ? "relay" : undefined } = options;
  if (transport === "relay" && relay === undefined) {
    throw new SplitpassError("invalid_input", 'transport "relay" needs the relay option');
  }
  if (transport === "datagram" && !carriers.openSocket) {
    throw new SplitpassError("invalid_input", 'transport "datagram" works only in Node.js');
  }
  return [
    relay === undefined ? undefined : resolveRelayUrl(relay),
    checkOptionalText("transport", transport),
  ];
}

function resolveRelayUrl(relay: string | URL): string {
  const base = typeof location === "undefined" ? undefined : location.href;
  try {
    const { origin, pathname, protocol } = new URL(relay, base);
    if (/^https?:$/.test(protocol)) return origin + pathname.replace(/\/$/, "");
  } catch {
    // `URL.canParse` is missing before Safari 17.
  }
  const message = `relay must be an HTTP or HTTPS URL, not "${String(relay)}"`;
  throw new SplitpassError("invalid_input", message);
}

async function loadModule(environment: Environment, { wasm }: ClientOptions): Promise<WorkerPool> {
  let module: WebAssembly.Module;
  if (wasm === undefined || wasm instanceof URL) module = await environment.compileModule(wasm);
  else if (wasm instanceof WebAssembly.Module) module = wasm;
  else module = await WebAssembly.compile(wasm);
  await instantiate({ module_or_path: module });
  return new WorkerPool(
    (memoryKib) => environment.startWorker({ module, memoryKib }),
    environment.maxWorkerCount,
  );
}

/** One relay sees all five operators' traffic, so it must be on the user's own machine. */
function createRelayTransport(relay: string): Transport {
  if (!/^http:\/\/(localhost|127\.0\.0\.1|\[::1\]):\d+\/?$/.test(relay)) {
    throw new SplitpassError("invalid_input", "developmentRelay must be http://localhost:PORT");
  }
  return createFetchTransport(({ operator, path }) => new URL(`/${operator}${path}`, relay));
}
