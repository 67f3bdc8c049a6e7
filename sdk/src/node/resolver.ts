// Resolves host names so that one operator's name server cannot delay another operator's name.
//
// `dns.lookup` cannot be cancelled, and the whole process runs two at a time. So all names share one,
// which leaves the other to the application, and each keeps its last addresses. A wrong address is
// harmless, because messages are sealed.

import type { LookupAddress } from "node:dns";
import { lookup, Resolver } from "node:dns/promises";
import type { LookupFunction } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

/** How long `resolveHost` reuses a result, a failure included. */
const RESULT_LIFETIME_MS = 1000;
/** The age at which `getCachedAddresses` repeats a lookup in the background. */
const REFRESH_INTERVAL_MS = 30_000;
/** How long `dns.lookup` may take before the previous addresses or a direct query replace it. */
const FALLBACK_DELAY_MS = 250;
/** After `dns.lookup` has failed, it pauses for this many times its duration, within the maximum. */
const PAUSE_FACTOR = 5;
const MAX_PAUSE_MS = 60_000;

class HostName {
  addresses?: LookupAddress[];
  /** The duration of the last direct query, which is infinite while it runs. */
  queryDurationMs = 0;
  #result?: Promise<LookupAddress[]>;
  /** When `#result` settled. */
  #resultTime = Infinity;
  #systemResult?: Promise<LookupAddress[]>;
  #nextSystemLookupTime = 0;

  constructor(readonly host: string) {}

  /** Starts a lookup, unless one is running or has ended within `maxAgeMs`. */
  getResult(maxAgeMs: number): Promise<LookupAddress[]> {
    if (!this.#result || performance.now() >= this.#resultTime + maxAgeMs) {
      const recordTime = () => (this.#resultTime = performance.now());
      this.#resultTime = Infinity;
      (this.#result = this.#findAddresses()).then(recordTime, recordTime);
    }
    return this.#result;
  }

  async #findAddresses(): Promise<LookupAddress[]> {
    if (!this.#systemResult || performance.now() >= this.#nextSystemLookupTime) {
      this.#systemResult = this.#runSystemLookup();
    }
    const systemResult = this.#systemResult;
    const delay = sleep(FALLBACK_DELAY_MS, undefined, { ref: false });
    const addresses = await Promise.race([systemResult, delay]).catch(() => undefined);
    if (addresses) return addresses;
    const startTime = performance.now();
    this.queryDurationMs = Infinity;
    const query = queryNameServer(this.host)
      .then((result) => (this.addresses = result))
      .finally(() => (this.queryDurationMs = performance.now() - startTime));
    const result = Promise.any([systemResult, query]).catch(() => systemResult);
    if (!this.addresses) return result;
    result.catch(() => undefined);
    return this.addresses;
  }

  async #runSystemLookup(): Promise<LookupAddress[]> {
    let pauseMs = 0;
    this.#nextSystemLookupTime = Infinity;
    await acquireSystemResolver(this);
    const startTime = performance.now();
    try {
      return (this.addresses = await lookup(this.host, { all: true }));
    } catch (error) {
      pauseMs = Math.min(PAUSE_FACTOR * (performance.now() - startTime), MAX_PAUSE_MS);
      throw error;
    } finally {
      this.#nextSystemLookupTime = performance.now() + pauseMs;
      releaseSystemResolver();
    }
  }
}

/** The names that wait for `dns.lookup`. It is `undefined` while no lookup runs. */
let waitingNames: [HostName, () => void][] | undefined;

async function acquireSystemResolver(hostName: HostName): Promise<void> {
  if (waitingNames) await new Promise<void>((resolve) => waitingNames?.push([hostName, resolve]));
  waitingNames ??= [];
}

/** A name whose server has answered goes first, because only `dns.lookup` may know its address. */
function releaseSystemResolver(): void {
  waitingNames?.sort(([first], [second]) => first.queryDurationMs - second.queryDurationMs || 0);
  const next = waitingNames?.shift();
  if (next) next[1]();
  else waitingNames = undefined;
}

/** One entry per host name in `cluster.json`, and for the relay and the proxy. */
const hostNames = new Map<string, HostName>();

/** Returns the previous addresses, if there are any, when the lookup fails or is slow. */
export function resolveHost(host: string): Promise<LookupAddress[]> {
  return getHostName(host).getResult(RESULT_LIFETIME_MS);
}

/** Returns the last known addresses without waiting, and keeps them up to date. */
export function getCachedAddresses(host: string): LookupAddress[] | undefined {
  const hostName = getHostName(host);
  void hostName.getResult(REFRESH_INTERVAL_MS);
  return hostName.addresses;
}

/**
 * The `lookup` option of a socket. All its names share one `dns.lookup`, and
 * may get an outdated address, so use it only for a fixed set of servers that the protocol authenticates.
 */
export const lookUpAddresses: LookupFunction = (host, { all, family }, callback) => {
  resolveHost(host).then(
    (addresses) => {
      if (all) return callback(null, addresses);
      const first = addresses.find((entry) => entry.family === family) ?? addresses[0];
      callback(null, first?.address ?? "", first?.family);
    },
    (error: Error) => callback(error, []),
  );
};

function getHostName(host: string): HostName {
  let hostName = hostNames.get(host);
  if (!hostName) hostNames.set(host, (hostName = new HostName(host)));
  return hostName;
}

/** Needs no thread, so two unanswered names cannot block it. It knows no search domain. */
async function queryNameServer(host: string): Promise<LookupAddress[]> {
  const resolver = new Resolver({ timeout: 2000, tries: 1 });
  const results = await Promise.allSettled([resolver.resolve4(host), resolver.resolve6(host)]);
  const addresses = results.flatMap((result, index) =>
    result.status === "fulfilled"
      ? result.value.map((address) => ({ address, family: index ? 6 : 4 }))
      : [],
  );
  if (addresses.length === 0) throw new Error(`${host} has no address`);
  return addresses;
}
