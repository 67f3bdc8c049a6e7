import { createSocket, type Socket } from "node:dgram";
import type { LookupAddress } from "node:dns";
import { lookup } from "node:dns/promises";

import type { DatagramSocket } from "../host.js";

const MAX_QUEUE_LENGTH = 64;
const MAX_DATAGRAM_BYTES = 1200;
const LOOKUP_LIFETIME_MS = 30_000;

/** One entry per host name in `cluster.json`. */
const lookups = new Map<string, Promise<LookupAddress[]>>();

/** One operation's UDP sockets. They open on first use, and do not keep the process alive. */
export class UdpSocket implements DatagramSocket {
  readonly #socketsByFamily = new Map<number, Socket>();
  readonly #sendCounts = new Map<string, number>();
  /** Sources of received datagrams, as `ADDRESS PORT`. */
  readonly #sources = new Set<string>();
  readonly #queue: Uint8Array[] = [];
  #arrival?: Promise<void>;
  #wake?: () => void;
  #isClosed = false;

  send(address: string, datagram: Uint8Array): void {
    this.#resolveAndSend(address, datagram).catch(ignoreError);
  }

  takeDatagram(): Uint8Array | undefined {
    return this.#queue.shift();
  }

  waitForDatagram(): Promise<void> {
    return (this.#arrival ??= new Promise((resolve) => (this.#wake = resolve)));
  }

  close(): void {
    this.#isClosed = true;
    this.#wake?.();
    // A datagram sent just before, such as the abandonment of a login, has not left yet.
    setImmediate(() => this.#socketsByFamily.forEach((socket) => socket.close()));
  }

  /** Until one of the host's addresses has replied, each datagram goes to the next. */
  async #resolveAndSend(address: string, datagram: Uint8Array): Promise<void> {
    const [, host = "", port] = /^\[?(.*?)\]?:(\d+)$/.exec(address) ?? [];
    const candidates = await resolveHost(host);
    const sendCount = this.#sendCounts.get(address) ?? 0;
    this.#sendCounts.set(address, sendCount + 1);
    const target =
      candidates.find((candidate) => this.#sources.has(`${candidate.address} ${port}`)) ??
      candidates[sendCount % candidates.length];
    if (target) this.#getSocket(target.family)?.send(datagram, Number(port), target.address);
  }

  #getSocket(family: number): Socket | undefined {
    if (!this.#socketsByFamily.has(family) && !this.#isClosed) {
      const socket = createSocket(family === 6 ? "udp6" : "udp4").on("error", ignoreError);
      socket.unref().on("message", (datagram, { address, port }) => {
        if (this.#queue.length >= MAX_QUEUE_LENGTH || datagram.length > MAX_DATAGRAM_BYTES) return;
        if (this.#sources.size < MAX_QUEUE_LENGTH) this.#sources.add(`${address} ${port}`);
        this.#queue.push(datagram);
        this.#arrival = undefined;
        this.#wake?.();
      });
      this.#socketsByFamily.set(family, socket);
    }
    return this.#socketsByFamily.get(family);
  }
}

function resolveHost(host: string): Promise<LookupAddress[]> {
  let addresses = lookups.get(host);
  if (!addresses) {
    lookups.set(host, (addresses = lookup(host, { all: true })));
    addresses.then(
      () => setTimeout(() => lookups.delete(host), LOOKUP_LIFETIME_MS).unref(),
      () => lookups.delete(host),
    );
  }
  return addresses;
}

/** An error is a lost datagram: the core retransmits, and then changes the route. */
function ignoreError(): void {}
