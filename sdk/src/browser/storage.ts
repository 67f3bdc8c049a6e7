import { mirrorInCookies } from "./device-cookies.js";
import type { DeviceStorage } from "../types.js";

const STORE_NAME = "items";

/**
 * Device keys and `cluster.json` updates are in `localStorage`. Backups of recovery codes are in
 * IndexedDB, because only that reports when an item has reached the disk. In WebKit, which erases
 * both after a week without a visit, `handleDeviceCookies` also keeps each device key in a cookie.
 */
export function createBrowserStorage(): Required<DeviceStorage> {
  const deviceItems = navigator.vendor?.startsWith("Apple")
    ? mirrorInCookies(localItems)
    : localItems;
  const select = (key: string) =>
    key.endsWith(".device") ? deviceItems : key.endsWith(".bin") ? localItems : durableItems;
  return {
    get: (key) => select(key).get(key),
    set: (key, value) => select(key).set(key, value),
    delete: (key) => select(key).delete(key),
  };
}

/** Makes the browser create or load the database. The next real access reports any error. */
export function prepareDatabase(): void {
  runTransaction("readonly", (store) => store.get("")).catch(() => {});
}

const localItems: Required<DeviceStorage> = {
  get(key) {
    const text = localStorage.getItem(`splitpass/${key}`);
    return text === null ? undefined : Uint8Array.from(text, (unit) => unit.charCodeAt(0));
  },
  set(key, value) {
    const text = Array.from(value, (byte) => String.fromCharCode(byte)).join("");
    localStorage.setItem(`splitpass/${key}`, text);
  },
  delete: (key) => localStorage.removeItem(`splitpass/${key}`),
};

const durableItems: Required<DeviceStorage> = {
  get: (key) =>
    runTransaction("readonly", (store) => store.get(key) as IDBRequest<Uint8Array | undefined>),
  set: async (key, value) =>
    void (await runTransaction("readwrite", (store) => store.put(value, key))),
  delete: (key) => runTransaction("readwrite", (store) => store.delete(key)),
};

/** Each transaction has its own connection, because browsers close idle ones without notice. */
function runTransaction<T>(
  mode: IDBTransactionMode,
  createRequest: (store: IDBObjectStore) => IDBRequest<T>,
): Promise<T> {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open("splitpass");
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE_NAME);
    opening.onerror = () => reject(opening.error ?? new Error("IndexedDB did not open"));
    opening.onsuccess = () => {
      const transaction = opening.result.transaction(STORE_NAME, mode, {
        durability: "strict",
      });
      const request = createRequest(transaction.objectStore(STORE_NAME));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error ?? new Error("IndexedDB aborted"));
      opening.result.close();
    };
  });
}
