// Loads the WebAssembly module once, and creates cores on it.

import { type Threads, WorkerPool } from "./argon2/pool.js";
import { checkInteger, checkOptionalText } from "./arguments.js";
import { describeError, SplitpassError } from "./error.js";
import instantiate, { Core } from "./generated/splitpass.js";
import { type Carriers, Host } from "./host.js";
import type { ClientOptions, DeviceStorage, WasmSource } from "./types.js";

/** What differs between a browser and Node.js. */
export interface Environment {
  /** Compiles the module at `source`, or else the package's own. */
  compileModule(source?: URL | string): Promise<WebAssembly.Module>;
  threads: Threads;
  carriers: Carriers;
  createStorage(): DeviceStorage;
  /** Starts the slow part of the first access to that storage in the background. */
  prepareStorage?: () => void;
  /** Resolves when an operation may start. */
  waitForTimeSlice?: () => Promise<void>;
  /** Resolves when an operation that has read its storage may compute. */
  waitToResume?: () => Promise<void>;
}

export interface Runtime extends Pick<Environment, "waitForTimeSlice"> {
  core: Core;
  host: Host;
  workers: WorkerPool;
}

let sharedWorkers: Promise<WorkerPool> | undefined;

export async function createRuntime(
  environment: Environment,
  options: ClientOptions,
): Promise<Runtime> {
  const { cluster, operators, passwordPolicy } = Object(options) as ClientOptions;
  if (!cluster)
    throw new SplitpassError("invalid_input", "cluster must be the parsed cluster.json");
  if (
    operators != null &&
    (typeof operators.forEach !== "function" || new Set(operators).size < 3)
  ) {
    throw new SplitpassError("invalid_input", "operators must list at least three operators");
  }
  operators?.forEach((operator) => checkInteger("each of operators", operator, 1, 5));
  const routes = selectRoutes(environment.carriers, options);

  const workers = await (sharedWorkers ??= loadModule(environment, options).catch(
    (error: unknown) => {
      sharedWorkers = undefined;
      throw error;
    },
  ));
  workers.source = options.worker ?? workers.source;
  const { carriers, waitToResume } = environment;
  const host = new Host(carriers, workers, options.timeoutMs, options.onReply, waitToResume);
  host.hasCookies = options.relayCredentials === "same-origin";
  host.passwordCheck = passwordPolicy?.check;
  const clusterJson = typeof cluster === "string" ? cluster : JSON.stringify(cluster, null, 1);
  try {
    const core = new Core(
      host,
      clusterJson,
      checkInteger("timeoutMs", options.timeoutMs, 1),
      operators && Uint8Array.from(operators),
      checkInteger("passwordPolicy.minimumLength", passwordPolicy?.minimumLength, 1, 1024),
      passwordPolicy?.rejectCommon,
      passwordPolicy?.migration === true,
      ...routes,
    );
    return { core, host, workers, waitForTimeSlice: environment.waitForTimeSlice };
  } catch (error) {
    throw typeof cluster === "string" ? error : addJsonPath(error as Error, clusterJson);
  }
}

/** Replaces the position in `error` by a path. `json` is indented by one space per level. */
function addJsonPath(error: Error, json: string): Error {
  const [, reason, lineCount] =
    /^cluster: (.*) at line (\d+) column \d+$/s.exec(error.message) ?? [];
  if (!reason) return error;
  const keys: (string | number)[] = [];
  for (const line of json.split("\n").slice(1, Number(lineCount))) {
    const [, indent = "", name, closingBracket] = /^( *)(?:"(.*?)": |([\]}]))?/.exec(line) ?? [];
    const previousKey = keys.splice(indent.length - Number(!closingBracket))[0];
    if (!closingBracket) keys.push(name ?? (typeof previousKey === "number" ? previousKey + 1 : 0));
  }
  // That is how `serde_json` describes a surplus element of a fixed-length array.
  const isSurplus = reason.startsWith("trailing");
  if (isSurplus) keys.pop();
  const path = keys.map((key) => (typeof key === "number" ? `[${key}]` : `.${key}`)).join("");
  const message = `cluster${path}: ${isSurplus ? "too many elements" : reason}`;
  return new SplitpassError("invalid_input", message);
}

/** Returns the relay's absolute URL and the only carrier to use. */
function selectRoutes(carriers: Carriers, options: ClientOptions): [string?, string?] {
  const { relay, transport } = options;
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
    const url = origin + pathname.replace(/\/$/, "");
    // `URL` escapes the braces of the placeholder.
    if (/^https?:$/.test(protocol)) return url.replace("%7Brange%7D", "{range}");
  } catch {
    // `URL.canParse` is missing before Safari 17.
  }
  const message = `relay must be an HTTP or HTTPS URL, not "${String(relay)}"`;
  throw new SplitpassError("invalid_input", message);
}

async function loadModule(environment: Environment, { wasm }: ClientOptions): Promise<WorkerPool> {
  if (typeof WebAssembly === "undefined") {
    throw new SplitpassError("unavailable", "WebAssembly is disabled, and splitpass needs it");
  }
  try {
    const module = await compileModule(environment, wasm);
    const [workers] = await Promise.all([
      WorkerPool.create(environment.threads, module),
      instantiate({ module_or_path: module }),
    ]);
    return workers;
  } catch (error) {
    const advice = "The wasm option locates a copy of splitpass/splitpass.wasm";
    const message = `the WebAssembly module did not load: ${describeError(error)}. ${advice}`;
    throw new SplitpassError("unavailable", message);
  }
}

async function compileModule(
  environment: Environment,
  wasm?: WasmSource,
): Promise<WebAssembly.Module> {
  if (wasm === undefined || typeof wasm === "string" || wasm instanceof URL) {
    return environment.compileModule(wasm);
  }
  return wasm instanceof WebAssembly.Module ? wasm : WebAssembly.compile(wasm as BufferSource);
}
