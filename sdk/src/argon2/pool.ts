// Runs Argon2id off the calling thread.

import { limitDuration } from "../timeout.js";
import { MAX_THREAD_COUNT } from "./kernel.js";
import type { Job, Setup } from "./worker.js";

/** The workers of a browser or of Node.js. */
export interface Threads {
  /** The worker does not keep the process alive. `onError` gets a failure to load or an exception. */
  startWorker(
    source: URL | string | undefined,
    onOutput: (bytes: Uint8Array) => void,
    onError: (error: Error) => void,
  ): Thread;
  /** The cores that can work on one hash: 1 without shared memory. */
  coreCount: number;
  maxHashCount: number;
}

export interface Thread {
  postMessage(message: Setup | Job, transfer: (MessagePort | ArrayBuffer)[]): void;
  terminate(): unknown;
  ref?(): void;
  unref?(): void;
}

/** A WebAssembly memory never shrinks, so only ending its workers frees Argon2's 64 MiB. */
const IDLE_TIMEOUT_MS = 60_000;

/** A leader and its helpers, which compute one hash at a time. */
class WorkerGroup {
  hasFailed = false;
  readonly #threads: Thread[] = [];
  /** Resolves when the leader's script runs. A hash needs no helper. */
  readonly #start: Promise<void>;
  #job?: { resolve(bytes: Uint8Array): void; reject(error: Error): void };

  constructor(
    { threads, module, threadCount, source }: WorkerPool,
    readonly memoryKib: number,
  ) {
    const onError = (error: Error) => {
      this.hasFailed = true;
      this.#job?.reject(error);
    };
    let onStart: () => void;
    this.#start = new Promise((resolve) => (onStart = resolve));
    const onOutput = (bytes: Uint8Array) => (bytes.length ? this.#job?.resolve(bytes) : onStart());
    const channels = Array.from({ length: threadCount - 1 }, () => new MessageChannel());
    const portLists = [channels.map(({ port1 }) => port1), ...channels.map(({ port2 }) => [port2])];
    for (const [threadIndex, ports] of portLists.entries()) {
      const thread = threads.startWorker(source, onOutput, onError);
      this.#threads.push(thread);
      thread.postMessage(
        { module, threadIndex, ports, memoryKib, needsReply: threadIndex === 0 },
        ports,
      );
    }
  }

  async run(job: Job, timeoutMs?: number): Promise<Uint8Array> {
    const leader = this.#threads[0];
    leader?.ref?.();
    const output = new Promise<Uint8Array>((resolve, reject) => {
      this.#job = { resolve, reject };
      leader?.postMessage(job, [job.bytes.buffer]);
    });
    try {
      await limitDuration(Promise.race([this.#start, output]), "the worker's start", timeoutMs);
      return await output;
    } finally {
      leader?.unref?.();
    }
  }

  terminate(): void {
    for (const thread of this.#threads) thread.terminate();
  }
}

export class WorkerPool {
  /** Replaces the package's own script in workers that start later. */
  source: URL | string | undefined;
  readonly #idleGroups = new Map<WorkerGroup, ReturnType<typeof setTimeout>>();
  /** One entry per operation in progress. */
  readonly #waiters: (() => void)[] = [];
  #runningCount = 0;

  constructor(
    readonly threads: Threads,
    readonly module: WebAssembly.Module,
    readonly threadCount: number,
  ) {}

  /** The kernel is a custom section of `core`, so that the package has one WebAssembly file. */
  static async create(threads: Threads, core: WebAssembly.Module): Promise<WorkerPool> {
    // Three threads would need two rounds for four lanes, as two do.
    const threadCount = [MAX_THREAD_COUNT, 2].find((count) => count <= threads.coreCount) ?? 1;
    const name = threadCount > 1 ? "argon2-shared" : "argon2";
    const [bytes = new ArrayBuffer(0)] = WebAssembly.Module.customSections(core, name);
    return new WorkerPool(threads, await WebAssembly.compile(bytes), threadCount);
  }

  /** Starts workers unless there are some, so that the next job does not wait for that. */
  prepareWorkers(memoryKib: number): void {
    try {
      if (this.#runningCount === 0) this.#releaseGroup(this.#takeGroup(memoryKib));
    } catch {
      // The job repeats the attempt, and reports its error.
    }
  }

  async run(job: Job, signal: AbortSignal, timeoutMs?: number): Promise<Uint8Array> {
    if (this.#runningCount < this.threads.maxHashCount) this.#runningCount += 1;
    else await new Promise<void>((resolve) => this.#waiters.push(resolve));
    let group;
    try {
      signal.throwIfAborted();
      group = this.#takeGroup(job.profile[0]);
      const output = await group.run(job, timeoutMs);
      this.#releaseGroup(group);
      return output;
    } catch (error) {
      group?.terminate();
      throw error;
    } finally {
      const wakeNext = this.#waiters.shift();
      if (wakeNext) wakeNext();
      else this.#runningCount -= 1;
    }
  }

  #takeGroup(memoryKib: number): WorkerGroup {
    for (const [group, timer] of this.#idleGroups) {
      clearTimeout(timer);
      this.#idleGroups.delete(group);
      if (!group.hasFailed && group.memoryKib >= memoryKib) return group;
      group.terminate();
    }
    return new WorkerGroup(this, memoryKib);
  }

  #releaseGroup(group: WorkerGroup): void {
    const timer = setTimeout(() => {
      this.#idleGroups.delete(group);
      group.terminate();
    }, IDLE_TIMEOUT_MS);
    // In Node.js the timer must not keep the process alive. In a browser it is a number.
    if (typeof timer === "object") timer.unref();
    this.#idleGroups.set(group, timer);
  }
}
