import * as http from "node:http";
import * as https from "node:https";
import type { Socket } from "node:net";
import type { Duplex } from "node:stream";

import type { Carriers } from "../host.js";
import { connectTcp } from "./connector.js";
import { UdpSocket } from "./datagram-socket.js";
import { loadPackage } from "./load-package.js";
import { lookUpAddresses } from "./resolver.js";

/** The most requests in progress to one origin, so that a paused node cannot use up descriptors. */
const MAX_REQUEST_COUNT = 128;

/** How long a request waits before idle connections are closed. The first retry follows after 1 s. */
const SILENCE_TIMEOUT_MS = 750;
/** Bounds that wait on a slow link. Half of the default timeout must remain for a retry. */
const MAX_SILENCE_TIMEOUT_MS = 5000;

/** Node.js passes a request's options to its agent. */
interface ConnectOptions extends http.RequestOptions {
  connectSignal: AbortSignal;
}

/** Nodes close an idle connection after 60 s. */
const agentOptions = { keepAlive: true, timeout: 50_000 };
const httpAgent = connectDirectly(new http.Agent(agentOptions), (_, socket) => socket);
const httpsAgent = connectDirectly(new https.Agent(agentOptions), (options, socket) => {
  const tlsOptions = { ...options, socket };
  return https.Agent.prototype.createConnection.call(httpsAgent, tlsOptions);
});
let proxyAgent: http.Agent | undefined;

/** By origin. An agent's `maxSockets` would not count the connections that are being opened. */
const origins = new Map<string, { requestCount: number; waiters: Set<() => void> }>();

const lastResponses = new WeakMap<Socket, { origin: string; time: number; minLatencyMs: number }>();

export const carriers: Carriers = {
  async post(url, body, signal, protocol) {
    const [client, agent] = url.startsWith("https:")
      ? [https, (await getProxyAgent(url)) ?? httpsAgent]
      : [http, httpAgent];
    // Messages are sealed to the keys in `cluster.json`, so a certificate would prove nothing more.
    // The option is the request's, so it does not apply to a proxy's own certificate.
    const options = {
      method: "POST",
      agent,
      connectSignal: signal,
      rejectUnauthorized: false,
      ...(protocol && { ALPNProtocols: ["http/1.1", protocol] }),
    };
    const { origin } = new URL(url);
    const releasePermit = await acquirePermit(origin, signal);
    return new Promise((resolve, reject) => {
      const request = client.request(url, options, resolve);
      evictSilentSockets(request, agent, origin);
      destroyOnAbort(request, signal);
      request.on("error", reject).on("close", releasePermit).end(body);
    });
  },

  openSocket: () => new UdpSocket(),
};

/** Returns four times the least latency of `socket`, because a new one takes three round trips. */
function getResponseTimeoutMs(socket: Socket | null): number {
  const minLatencyMs = (socket && lastResponses.get(socket)?.minLatencyMs) ?? 0;
  return Math.min(4 * minLatencyMs, MAX_SILENCE_TIMEOUT_MS);
}

/**
 * Ends `request` when `signal` aborts, but lets a response arrive that is not yet overdue. On a slow
 * link, each round would otherwise close the pool's connections, and a write's authorization would
 * expire while it opens another.
 */
function destroyOnAbort(request: http.ClientRequest, signal: AbortSignal): void {
  const startTime = performance.now();
  let timer: NodeJS.Timeout | undefined;
  const destroyIfOverdue = () => {
    const remainingMs = startTime + getResponseTimeoutMs(request.socket) - performance.now();
    if (remainingMs > 0) timer = setTimeout(destroyIfOverdue, remainingMs);
    else request.destroy(signal.reason as Error);
  };
  if (signal.aborted) return destroyIfOverdue();
  signal.addEventListener("abort", destroyIfOverdue);
  request.on("close", () => {
    signal.removeEventListener("abort", destroyIfOverdue);
    clearTimeout(timer);
  });
}

/**
 * Once `request` is overdue, closes the idle connections to `origin` that have had no response since
 * it began. A firewall may have forgotten them all, and each retry would take another.
 */
function evictSilentSockets(request: http.ClientRequest, agent: http.Agent, origin: string): void {
  const startTime = performance.now();
  let sendTime = startTime;
  let extensionTimer: NodeJS.Timeout | undefined;
  const evictIfOverdue = () => {
    const silentSockets = [];
    let timeoutMs = MAX_SILENCE_TIMEOUT_MS;
    for (const socket of Object.values(agent.freeSockets).flatMap((sockets) => sockets ?? [])) {
      const response = lastResponses.get(socket);
      if (response?.origin !== origin || response.time > startTime) continue;
      silentSockets.push(socket);
      timeoutMs = Math.min(timeoutMs, getResponseTimeoutMs(socket));
    }
    const remainingMs = startTime + timeoutMs - performance.now();
    // This timer outlasts a cancelled request, whose call may have a shorter timeout.
    if (remainingMs > 0) extensionTimer = setTimeout(evictIfOverdue, remainingMs).unref();
    else for (const socket of silentSockets) socket.destroy();
  };
  const timer = setTimeout(evictIfOverdue, SILENCE_TIMEOUT_MS);
  request.on("finish", () => (sendTime = performance.now()));
  request.on("close", () => clearTimeout(timer));
  request.on("response", ({ socket }) => {
    clearTimeout(timer);
    clearTimeout(extensionTimer);
    const [time, previous] = [performance.now(), lastResponses.get(socket)];
    const minLatencyMs = Math.min(time - sendTime, previous?.minLatencyMs ?? Infinity);
    lastResponses.set(socket, { origin, time, minLatencyMs });
  });
}

/** Waits until `origin` has room for a request. Returns the function that ends the request. */
async function acquirePermit(origin: string, signal: AbortSignal): Promise<() => void> {
  signal.throwIfAborted();
  const state = origins.get(origin) ?? { requestCount: 0, waiters: new Set() };
  origins.set(origin, state);
  if (state.requestCount < MAX_REQUEST_COUNT) state.requestCount += 1;
  else {
    await new Promise<void>((resolve, reject) => {
      state.waiters.add(resolve);
      const cancel = () => state.waiters.delete(resolve) && reject(signal.reason as Error);
      signal.addEventListener("abort", cancel);
    });
  }
  return () => {
    const [waiter] = state.waiters;
    if (waiter && state.waiters.delete(waiter)) waiter();
    else if (--state.requestCount === 0) origins.delete(origin);
  };
}

function connectDirectly(
  agent: http.Agent,
  wrapSocket: (options: ConnectOptions, socket: Socket) => Duplex | null | undefined,
): http.Agent {
  return Object.assign(agent, {
    createConnection(
      options: ConnectOptions,
      callback: (error: unknown, stream?: unknown) => void,
    ) {
      connectTcp(String(options.host), Number(options.port), options.connectSignal)
        .then((socket) => wrapSocket(options, socket))
        .then((stream) => callback(null, stream), callback);
    },
  });
}

/** Follows `HTTPS_PROXY` and `NO_PROXY`. A process without a proxy loads neither package. */
async function getProxyAgent(url: string): Promise<http.Agent | undefined> {
  if (!process.env.https_proxy && !process.env.HTTPS_PROXY) return undefined;
  const reason = "HTTPS_PROXY is set";
  const [{ getProxyForUrl }, { HttpsProxyAgent }] = await Promise.all([
    loadPackage<typeof import("proxy-from-env")>("proxy-from-env", reason),
    loadPackage<typeof import("https-proxy-agent")>("https-proxy-agent", reason),
  ]);
  const proxyUrl = getProxyForUrl(url);
  if (!proxyUrl) return undefined;
  // The socket to the proxy takes its options from the constructor, so only an agent of the
  // request's own lets the request's signal close an unanswered CONNECT.
  const connect = (request: http.ClientRequest, options: ConnectOptions) => {
    const socketOptions = {
      ...agentOptions,
      signal: options.connectSignal,
      lookup: lookUpAddresses,
      autoSelectFamily: true,
    };
    return new HttpsProxyAgent(proxyUrl, socketOptions).connect(request, options as never);
  };
  return (proxyAgent ??= Object.assign(new HttpsProxyAgent(proxyUrl, agentOptions), { connect }));
}
