// Connects to the applications, the relay and the mail server. Their host names share the SDK's one
// `dns.lookup`, so that an unanswered name leaves Node.js's other lookup to the database.

import { once } from "node:events";
import { connect, isIP, type Socket } from "node:net";

import { lookUpAddresses } from "splitpass/server";
import { Agent, fetch, type RequestInit } from "undici";

const SOCKET_OPTIONS = { lookup: lookUpAddresses, autoSelectFamily: true };
const dispatcher = new Agent({ connect: SOCKET_OPTIONS });

export function sendRequest(url: string | URL, options: RequestInit) {
  return fetch(url, { ...options, dispatcher });
}

export async function connectSocket(
  target: { host: string; port: number; localAddress?: string },
  timeoutMs: number,
): Promise<Socket> {
  const family = isIP(target.localAddress ?? "");
  const socket = connect({ ...target, family, ...SOCKET_OPTIONS, keepAlive: true });
  try {
    await once(socket, "connect", { signal: AbortSignal.timeout(timeoutMs) });
    return socket;
  } catch (error) {
    socket.destroy();
    throw error;
  }
}
