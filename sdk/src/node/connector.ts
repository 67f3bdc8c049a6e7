// TCP connections to a host that may have several addresses.

import { once } from "node:events";
import { connect, type Socket } from "node:net";

import { resolveHost } from "./resolver.js";

/** RFC 8305's delay between the attempts to successive addresses of one host name. */
const ATTEMPT_DELAY_MS = 250;

/**
 * Returns the first connection. Each address gets its attempt after a failure or a delay.
 *
 * Node.js's `autoSelectFamily` ends an attempt when it begins the next, so it never reaches an
 * address that is more than 250 ms away, unless that is the last one.
 */
export async function connectTcp(host: string, port: number, signal: AbortSignal): Promise<Socket> {
  const addresses = [...(await resolveHost(host))];
  const otherIndex = addresses.findIndex(({ family }) => family !== addresses[0]?.family);
  if (otherIndex > 1) addresses.splice(1, 0, ...addresses.splice(otherIndex, 1));
  signal.throwIfAborted();

  const attempts = new Set<Socket>();
  let timer: NodeJS.Timeout | undefined;
  try {
    return await new Promise<Socket>((resolve, reject) => {
      const startAttempt = (lastError: Error) => {
        clearTimeout(timer);
        const address = addresses.shift()?.address;
        if (!address) return void (attempts.size === 0 && reject(lastError));
        const socket = connect({ host: address, port, noDelay: true });
        attempts.add(socket);
        timer = setTimeout(startAttempt, ATTEMPT_DELAY_MS, lastError);
        once(socket, "connect").then(
          () => attempts.delete(socket) && resolve(socket),
          (error: Error) => attempts.delete(socket) && startAttempt(error),
        );
      };
      signal.addEventListener("abort", () => reject(signal.reason as Error), { once: true });
      startAttempt(new Error(`${host} has no address`));
    });
  } finally {
    clearTimeout(timer);
    for (const socket of attempts) socket.destroy();
    attempts.clear();
  }
}
