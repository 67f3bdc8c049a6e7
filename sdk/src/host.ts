// The services that the WebAssembly core imports: see `crates/splitpass-wasm/src/platform.rs`.

import type { Profile } from "./argon2/kernel.js";
import type { WorkerPool } from "./argon2/pool.js";
import { describeError, SplitpassError } from "./error.js";
import type { DeviceStorage, OperatorReply, PasswordCheck } from "./types.js";

/** The network access of a browser or of Node.js. Nothing that it returns is trusted. */
export interface Carriers {
  /**
   * Posts `body`, and returns the body of the response, whatever its status. A new TLS connection
   * should also offer the ALPN name `protocol`, which proves a priority token.
   */
  post(
    url: string,
    body: Uint8Array<ArrayBuffer>,
    signal: AbortSignal,
    protocol?: string,
    hasCookies?: boolean,
  ): Promise<AsyncIterable<Uint8Array>>;
  openSocket?(): DatagramSocket;
}

/** One operation's access to UDP. */
export interface DatagramSocket {
  /** `address` is `HOST:PORT`. An error is a loss. */
  send(address: string, datagram: Uint8Array): void;
  /** Removes the oldest received datagram from the queue. */
  takeDatagram(): Uint8Array | undefined;
  /** Resolves when the next datagram is queued or the socket is closed. */
  waitForDatagram(): Promise<void>;
  close(): void;
}

/** The core calls `cancel` when it drops the task, also after `result` has settled. */
interface Task<T> {
  result: Promise<T>;
  cancel(): void;
}

/** `setTimeout` fires at once for a longer delay. */
const MAX_DELAY_MS = 2 ** 31 - 1;

export class Host {
  constructor(
    private readonly carriers: Carriers,
    private readonly workers: WorkerPool,
    readonly timeoutMs?: number,
    private readonly onReply?: (reply: OperatorReply) => void,
    private readonly waitToResume?: () => Promise<void>,
  ) {}

  /** Resolves when an operation that has read its storage may compute. */
  async resumeOperation(): Promise<void> {
    await this.waitToResume?.();
  }

  sleep(durationMs: number): Task<void> {
    let timer: ReturnType<typeof setTimeout>;
    let wake: () => void;
    const result = new Promise<void>((resolve) => {
      wake = resolve;
      timer = setTimeout(resolve, Math.min(Math.ceil(durationMs), MAX_DELAY_MS));
    });
    // The core frees a promise's callbacks only when it settles.
    const cancel = () => {
      clearTimeout(timer);
      wake();
    };
    return { result, cancel };
  }

  /** Rejects with a string. */
  post(
    url: string,
    body: Uint8Array<ArrayBuffer>,
    maxReplyBytes: number,
    protocol?: string,
  ): Task<Uint8Array> {
    return startTask(async (signal) => {
      try {
        const chunks = await this.carriers.post(url, body, signal, protocol, this.hasCookies);
        this.#partialReplyCount += 1;
        return await readReply(chunks, maxReplyBytes).finally(() => (this.#partialReplyCount -= 1));
      } catch (error) {
        // eslint-disable-next-line @typescript-eslint/only-throw-error
        throw `${url}: ${describeError(error)}`;
      }
    });
  }

  /** Whether a page's requests to its own origin carry cookies. */
  hasCookies = false;
  #partialReplyCount = 0;

  /** Whether the response to a `post` has begun to arrive and is incomplete. */
  isReceiving(): boolean {
    return this.#partialReplyCount > 0;
  }

  /** Whether this is a browser's page. Node.js and edge runtimes may serve many users. */
  isPage(): boolean {
    return !this.carriers.openSocket && "document" in globalThis;
  }

  openSocket(): DatagramSocket | undefined {
    return this.carriers.openSocket?.();
  }

  reportReply(operator: number, durationMs: number, error?: string): void {
    // The listener may throw or call the client, so it must not run inside the core.
    queueMicrotask(() => this.onReply?.({ operator, durationMs, error }));
  }

  passwordCheck: PasswordCheck | undefined;

  async checkPassword(password: string, username: string): Promise<string | undefined> {
    return this.passwordCheck?.(password, username);
  }

  /** Holds the backups of recovery codes. A verifier has none. */
  storage?: DeviceStorage;

  loadItem(key: string): Promise<Uint8Array | undefined> {
    return this.#useStorage(async (storage) => {
      const value = await storage.get(key);
      return value?.length ? Uint8Array.from(value) : undefined;
    });
  }

  saveItem(key: string, value: Uint8Array): Promise<void> {
    return this.#useStorage((storage) => storage.set(key, value));
  }

  removeItem(key: string): Promise<void> {
    return this.#useStorage((storage) =>
      storage.delete ? storage.delete(key) : storage.set(key, new Uint8Array()),
    );
  }

  async #useStorage<T>(use: (storage: DeviceStorage) => T | Promise<T>): Promise<T> {
    if (!this.storage) throw new Error("the host has no storage");
    return use(this.storage);
  }

  /** The latest failure of a worker. The core reports it only as an unusable Argon2 profile. */
  workerError?: SplitpassError;

  stretch(bytes: Uint8Array<ArrayBuffer>, ...profile: Profile): Task<Uint8Array> {
    return startTask(async (signal) => {
      try {
        return await this.workers.run({ bytes, profile }, signal, this.timeoutMs);
      } catch (error) {
        const advice = "The worker option locates a copy of splitpass/worker.js on this origin";
        const message = `the Argon2 worker failed: ${describeError(error)}. ${advice}`;
        if (!signal.aborted) this.workerError = new SplitpassError("unavailable", message);
        throw error;
      }
    });
  }
}

/** Concatenates the `chunks` of a reply, and fails as soon as they exceed `maxByteCount`. */
async function readReply(
  chunks: AsyncIterable<Uint8Array>,
  maxByteCount: number,
): Promise<Uint8Array> {
  const parts: Uint8Array[] = [];
  let byteCount = 0;
  for await (const chunk of chunks) {
    byteCount += chunk.length;
    if (byteCount > maxByteCount) throw new Error(`the reply exceeds ${maxByteCount} bytes`);
    parts.push(chunk);
  }
  const reply = new Uint8Array(byteCount);
  parts.reduce((offset, part) => (reply.set(part, offset), offset + part.length), 0);
  return reply;
}

function startTask<T>(run: (signal: AbortSignal) => Promise<T>): Task<T> {
  const controller = new AbortController();
  let isSettled = false;
  return {
    result: run(controller.signal).finally(() => (isSettled = true)),
    cancel() {
      if (!isSettled) controller.abort();
    },
  };
}
