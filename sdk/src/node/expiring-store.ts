import { SplitpassError } from "../error.js";

/** Holds a verifier's open challenges and used tokens. The values of challenges are secret. */
export interface ExpiringStore {
  /** Atomically inserts `key` unless it exists, and returns whether it did: Redis `SET NX PX`. */
  add(key: string, value: string, lifetimeMs: number): boolean | Promise<boolean>;
  get(key: string): string | null | undefined | Promise<string | null | undefined>;
  /** Atomically removes `key`, and returns whether it existed. */
  delete(key: string): boolean | Promise<boolean>;
}

/** @internal */
export class MemoryStore implements ExpiringStore {
  /** In insertion order, which is nearly the order of expiry. */
  readonly #entries = new Map<string, { value: string; expiryMs: number }>();
  /** Kept between calls, because a new iterator first skips all deleted entries. */
  #iterator = this.#entries.entries();
  #oldest?: [string, { expiryMs: number }];

  /** Evicting a challenge fails one login, but evicting a used token would admit its replay. */
  constructor(
    private readonly whenFull: "evict" | "refuse",
    private readonly capacity: number,
  ) {}

  add(key: string, value: string, lifetimeMs: number): boolean {
    if (this.get(key) !== undefined) return false;
    this.#entries.delete(key);
    this.#removeOldest();
    if (this.#entries.size >= this.capacity) {
      const message = `the verifier holds ${this.capacity} unexpired tokens; give it a store`;
      throw new SplitpassError("unavailable", message);
    }
    this.#entries.set(key, { value, expiryMs: Date.now() + lifetimeMs });
    return true;
  }

  get(key: string): string | undefined {
    const entry = this.#entries.get(key);
    return entry && entry.expiryMs > Date.now() ? entry.value : undefined;
  }

  delete(key: string): boolean {
    return this.#entries.delete(key);
  }

  #removeOldest(): void {
    while ((this.#oldest ??= this.#iterator.next().value)) {
      const [key, entry] = this.#oldest;
      if (this.#entries.get(key) === entry) {
        const mustEvict = this.whenFull === "evict" && this.#entries.size >= this.capacity;
        if (entry.expiryMs > Date.now() && !mustEvict) return;
        this.#entries.delete(key);
      }
      this.#oldest = undefined;
    }
    this.#iterator = this.#entries.entries();
  }
}
