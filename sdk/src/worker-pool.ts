// Runs Argon2id off the calling thread.

/** The 64-byte OPRF output, and the memory in KiB, passes and lanes. */
export interface Job {
  bytes: Uint8Array<ArrayBuffer>;
  profile: [number, number, number];
}

/** A worker's first message. It allocates `memoryKib` in advance. */
export interface Setup {
  module: WebAssembly.Module;
  memoryKib: number;
}

/** A worker that runs one job at a time. */
export interface StretchWorker {
  run(job: Job): Promise<Uint8Array>;
  terminate(): void;
}

/** A WebAssembly memory never shrinks, so only ending a worker frees Argon2's 64 MiB. */
const IDLE_TIMEOUT_MS = 60_000;

export class WorkerPool {
  readonly #idleWorkers = new Map<StretchWorker, ReturnType<typeof setTimeout>>();
  /** One entry per operation in progress, each of which has a timeout. */
  readonly #waiters: (() => void)[] = [];
  #runningCount = 0;

  constructor(
    private readonly startWorker: (memoryKib: number) => StretchWorker,
    private readonly maxWorkerCount: number,
  ) {}

  /** Starts a worker unless there is one, so that the next job does not wait for that. */
  prepareWorker(memoryKib: number): void {
    if (this.#runningCount === 0) this.#releaseWorker(this.#takeWorker(memoryKib));
  }

  async run(job: Job, signal: AbortSignal): Promise<Uint8Array> {
    if (this.#runningCount < this.maxWorkerCount) this.#runningCount += 1;
    else await new Promise<void>((resolve) => this.#waiters.push(resolve));
    let worker;
    try {
      signal.throwIfAborted();
      worker = this.#takeWorker(job.profile[0]);
      const output = await worker.run(job);
      this.#releaseWorker(worker);
      return output;
    } catch (error) {
      worker?.terminate();
      throw error;
    } finally {
      const wakeNext = this.#waiters.shift();
      if (wakeNext) wakeNext();
      else this.#runningCount -= 1;
    }
  }

  #takeWorker(memoryKib: number): StretchWorker {
    for (const [worker, timer] of this.#idleWorkers) {
      clearTimeout(timer);
      this.#idleWorkers.delete(worker);
      return worker;
    }
    return this.startWorker(memoryKib);
  }

  #releaseWorker(worker: StretchWorker): void {
    const timer = setTimeout(() => {
      this.#idleWorkers.delete(worker);
      worker.terminate();
    }, IDLE_TIMEOUT_MS);
    // In Node.js the timer must not keep the process alive. In a browser it is a number.
    if (typeof timer === "object") timer.unref();
    this.#idleWorkers.set(worker, timer);
  }
}
