/** Holds a verifier's open challenges and used tokens. The values of challenges are secret. */
export interface ExpiringStore {
  /** Atomically inserts `key` unless it exists, and returns whether it did: Redis `SET NX PX`. */
  add(key: string, value: string, lifetimeMs: number): boolean | Promise<boolean>;
  get(key: string): string | null | undefined | Promise<string | null | undefined>;
  /** Atomically removes `key`, and returns whether it existed. */
  delete(key: string): boolean | Promise<boolean>;
}

/**
 * Adapts `store` for the WebAssembly core: each call returns a promise that rejects with a string.
 * @internal
 */
export function createAsyncStore(store: ExpiringStore): ExpiringStore {
  const call = <T>(method: () => T | Promise<T>) =>
    Promise.resolve()
      .then(method)
      // eslint-disable-next-line @typescript-eslint/prefer-promise-reject-errors
      .catch((error: unknown) => Promise.reject(String(error)));
  return {
    add: (key, value, lifetimeMs) => call(() => store.add(key, value, lifetimeMs)),
    get: (key) => call(() => store.get(key)),
    delete: (key) => call(() => store.delete(key)),
  };
}
