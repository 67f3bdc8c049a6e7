import { type Adapter, type AdapterPayload, errors } from "oidc-provider";

import type { Database } from "./database.js";
import { Store } from "./store.js";

/** Stores one of oidc-provider's models. */
export function createAdapter(database: Database, model: string): Adapter {
  const store = new Store<AdapterPayload>(database, `oidc-${model}`);
  const isSession = model === "Session";
  return {
    upsert(id, payload, lifetimeSeconds = 0) {
      // A token's id is the token itself, which a copy of the database must not reveal.
      const value = isSession ? payload : { ...payload, jti: undefined };
      return store.set(id, value, lifetimeSeconds * 1000, isSession ? value.uid : value.grantId);
    },
    async find(id) {
      const item = await store.find("key", id);
      return item && { ...item.value, jti: id, ...(item.counter > 0 && { consumed: true }) };
    },
    findByUid: async (uid) => (await store.find("tag", uid))?.value,
    findByUserCode: () => Promise.reject(new Error("the device flow is disabled")),
    async consume(id) {
      // Two concurrent requests can both have found the code unused.
      if ((await store.incrementCounter(id)) !== 1) throw new errors.InvalidGrant("already used");
    },
    destroy: async (id) => void (await store.delete(id)),
    revokeByGrantId: async (grantId) => void (await store.delete(grantId, "tag")),
  };
}
