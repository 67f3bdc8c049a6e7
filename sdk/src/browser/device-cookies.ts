// The page's side of `src/node/device-cookies.ts`.

import type { DeviceStorage } from "../types.js";

/** A login waits this long at most for the copy of a device key. */
const TIMEOUT_MS = 2000;

/** Copies each item of `local` to a cookie of the page's server, and reads that if `local` has none. */
export function mirrorInCookies(local: Required<DeviceStorage>): Required<DeviceStorage> {
  return {
    ...local,
    async get(key) {
      const value = await local.get(key);
      if (value) return value;
      // A failure must not pass for an absent item, which the client would overwrite.
      const copy = await sendRequest(key, { signal: AbortSignal.timeout(TIMEOUT_MS) });
      return copy.length ? copy : undefined;
    },
    set(key, value) {
      // `keepalive` lets the request outlast the page, so the login need not wait for it.
      sendRequest(key, { method: "PUT", body: Uint8Array.from(value), keepalive: true }).catch(
        (error) => console.warn("splitpass: Safari will erase the device key after a week:", error),
      );
      return local.set(key, value);
    },
  };
}

async function sendRequest(key: string, options: RequestInit): Promise<Uint8Array> {
  const response = await fetch(`/.well-known/splitpass/${key}`, { ...options, redirect: "error" });
  // A server without the handler may answer every path with its page.
  if (!response.ok || response.headers.get("content-type") !== "application/octet-stream") {
    throw new Error("the page's server does not run handleDeviceCookies");
  }
  return new Uint8Array(await response.arrayBuffer());
}
