// Schedules the steps of `crates/splitpass-wasm-argon2` on one or several threads.

/** The memory in KiB, the passes and the lanes. */
export type Profile = [number, number, number];

/** What the leader of a hash sends to each helper. */
export interface SharedHash {
  memory: WebAssembly.Memory;
  profile: Profile;
  /** Indexed by `CLAIMED` and `COMPLETED`. A helper that starts too late finds nothing to claim. */
  segmentCounts: Int32Array;
}

type Step = (argument: number, blocksAddress: number, ...profile: Profile) => void;

interface Kernel extends Record<"startHash" | "fillSegment" | "finishHash", Step> {
  eraseBytes(address: number, byteCount: number): void;
  __stack_pointer: WebAssembly.Global;
}

// The memory holds one page of stack per thread, one page of constants, and then the blocks.
// `sdk/scripts/build` gives the linker the same layout.
export const MAX_THREAD_COUNT = 4;
const PAGE_BYTES = 65536;
const STACKS_BYTES = MAX_THREAD_COUNT * PAGE_BYTES;
const BLOCKS_ADDRESS = STACKS_BYTES + PAGE_BYTES;
/** The input and the output use the far end of the leader's stack. */
const SECRET_ADDRESS = 64;

const CLAIMED = 0;
const COMPLETED = 1;

/** The thread that owns the memory. It completes a hash whether or not its helpers take part. */
export class Leader {
  readonly memory: WebAssembly.Memory;
  readonly #kernel: Kernel;

  /** With `helpers`, `module` must be the variant for shared memory. */
  constructor(
    module: WebAssembly.Module,
    readonly memoryKib: number,
    private readonly helpers: { postMessage(hash: SharedHash): void }[],
  ) {
    const pageCount = Math.ceil((BLOCKS_ADDRESS + 1024 * memoryKib) / PAGE_BYTES);
    const shared = helpers.length > 0;
    this.memory = new WebAssembly.Memory({ initial: pageCount, maximum: pageCount, shared });
    this.#kernel = instantiateKernel(module, this.memory, 0);
  }

  /** Replaces the 64 `bytes` with their hash, calls `onOutput`, and then erases the memory. */
  computeHash(bytes: Uint8Array, profile: Profile, onOutput?: () => void): void {
    const { memory, helpers } = this;
    const kernel = this.#kernel;
    const secret = new Uint8Array(memory.buffer, SECRET_ADDRESS, bytes.length);
    try {
      secret.set(bytes);
      kernel.startHash(SECRET_ADDRESS, BLOCKS_ADDRESS, ...profile);
      const segmentCounts = new Int32Array(
        helpers.length > 0 ? new SharedArrayBuffer(8) : new ArrayBuffer(8),
      );
      const hash = { memory, profile, segmentCounts };
      for (const helper of helpers) helper.postMessage(hash);
      fillSegments(kernel, hash);
      waitForSegments(segmentCounts, countSegments(profile));
      kernel.finishHash(SECRET_ADDRESS, BLOCKS_ADDRESS, ...profile);
      bytes.set(secret);
      onOutput?.();
    } finally {
      new Uint8Array(memory.buffer, 0, STACKS_BYTES).fill(0);
      kernel.eraseBytes(BLOCKS_ADDRESS, 1024 * this.memoryKib);
    }
  }
}

/** Computes segments of `hash` until none is left. `threadIndex` is from 1. */
export function joinHash(module: WebAssembly.Module, threadIndex: number, hash: SharedHash): void {
  fillSegments(instantiateKernel(module, hash.memory, threadIndex), hash);
}

function instantiateKernel(
  module: WebAssembly.Module,
  memory: WebAssembly.Memory,
  threadIndex: number,
): Kernel {
  const kernel = new WebAssembly.Instance(module, { env: { memory } }).exports as unknown as Kernel;
  kernel.__stack_pointer.value = (threadIndex + 1) * PAGE_BYTES;
  return kernel;
}

function countSegments([, passCount, laneCount]: Profile): number {
  return 4 * passCount * laneCount;
}

function fillSegments(kernel: Kernel, { profile, segmentCounts }: SharedHash): void {
  const laneCount = profile[2];
  for (let index; (index = Atomics.add(segmentCounts, CLAIMED, 1)) < countSegments(profile);) {
    waitForSegments(segmentCounts, index - (index % laneCount));
    kernel.fillSegment(index, BLOCKS_ADDRESS, ...profile);
    const isSliceComplete = (Atomics.add(segmentCounts, COMPLETED, 1) + 1) % laneCount === 0;
    if (isSliceComplete) Atomics.notify(segmentCounts, COMPLETED);
  }
}

/** A single thread never has to wait, so it needs no shared memory. */
function waitForSegments(segmentCounts: Int32Array, requiredCount: number): void {
  for (let count; (count = Atomics.load(segmentCounts, COMPLETED)) < requiredCount;) {
    Atomics.wait(segmentCounts, COMPLETED, count);
  }
}
