import { createSocket, type Socket } from "node:dgram";

import type { DatagramSocket } from "../host.js";
import { getCachedAddresses, resolveHost } from "./resolver.js";

/** For each address family. */
const MAX_SOCKET_COUNT = 16;
const MAX_QUEUE_LENGTH = 64;
const MAX_DATAGRAM_BYTES = 1200;

/** By address family and index. */
const sockets = new Map<string, SharedSocket>();

interface SharedSocket {
  key: string;
  socket: Socket;
  /** By the identifier of each request that was sent. */
  operations: Map<string, UdpSocket>;
}

/**
 * One operation's share of the process's UDP sockets. A socket opens on first use, closes with its
 * last operation, and does not keep the process alive.
 */
export class UdpSocket implements DatagramSocket {
  readonly #index = Math.floor(Math.random() * MAX_SOCKET_COUNT);
  readonly #requests: [SharedSocket, string][] = [];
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
    setImmediate(() => {
      for (const [{ key, socket, operations }, id] of this.#requests) {
        if (operations.delete(id) && operations.size === 0) {
          sockets.delete(key);
          socket.close();
        }
      }
    });
  }

  /** Until one of the host's addresses has replied, each datagram goes to the next. */
  async #resolveAndSend(address: string, datagram: Uint8Array): Promise<void> {
    const [, host = "", port] = /^\[?(.*?)\]?:(\d+)$/.exec(address) ?? [];
    const candidates = getCachedAddresses(host) ?? (await resolveHost(host));
    const sendCount = this.#sendCounts.get(address) ?? 0;
    this.#sendCounts.set(address, sendCount + 1);
    const target =
      candidates.find((candidate) => this.#sources.has(`${candidate.address} ${port}`)) ??
      candidates[sendCount % candidates.length];
    const key = `${target?.family} ${this.#index}`;
    if (!target || (this.#isClosed && !sockets.has(key))) return;
    const shared = sockets.get(key) ?? UdpSocket.#openSocket(key, target.family);
    if (!this.#isClosed) {
      const id = readRequestId(datagram);
      shared.operations.set(id, this);
      this.#requests.push([shared, id]);
    }
    shared.socket.send(datagram, Number(port), target.address);
  }

  static #openSocket(key: string, family: number): SharedSocket {
    const type = family === 6 ? "udp6" : "udp4";
    const socket = createSocket(type).on("error", ignoreError).unref();
    const shared: SharedSocket = { key, socket, operations: new Map() };
    socket.on("message", (datagram, { address, port }) => {
      const operation = shared.operations.get(datagram.subarray(1, 13).join());
      if (operation) operation.#receive(datagram, `${address} ${port}`);
    });
    sockets.set(key, shared);
    return shared;
  }

  #receive(datagram: Uint8Array, source: string): void {
    if (this.#queue.length >= MAX_QUEUE_LENGTH || datagram.length > MAX_DATAGRAM_BYTES) return;
    if (this.#sources.size < MAX_QUEUE_LENGTH) this.#sources.add(source);
    this.#queue.push(datagram);
    this.#arrival = undefined;
    this.#wake?.();
  }
}

/** Returns the channel and the counter of a sealed `RequestPacket`, with which its reply begins. */
function readRequestId(packet: Uint8Array): string {
  const priorityOffset = packet[4] ? 21 : 5;
  const keyOffset = priorityOffset + (packet[priorityOffset] ? 81 : 1) + 9;
  const counter = packet.subarray(keyOffset + 32, keyOffset + 36);
  return `${packet.subarray(keyOffset, keyOffset + 8).join()},${counter.join()}`;
}

/** An error is a lost datagram: the core retransmits, and then changes the route. */
function ignoreError(): void {}
