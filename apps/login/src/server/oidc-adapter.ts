import { type Adapter, type AdapterPayload, errors } from "oidc-provider";

import type { Database } from "./database.js";
import { Store } from "./store.js";

/** Stores one of oidc-provider's models. Its sessions and grants are views of the service's own. */
export function createAdapter(database: Database, model: string): Adapter {
  const store = new Store<AdapterPayload>(database, `oidc-${model}`);
  return {
    upsert(id, payload, lifetimeSeconds = 0) {
      // A token's id is the token itself, which a copy of the database must not reveal.
      return store.set(id, { ...payload, jti: undefined }, lifetimeSeconds * 1000, payload.grantId);
    },
    async find(id) {
      const item = await store.find(id);
      return item && { ...item.value, jti: id, ...(item.counter > 0 && { consumed: true }) };
    },
    findByUid: () => Promise.reject(new Error("no token or interaction names a session")),
    findByUserCode: () => Promise.reject(new Error("the device flow is disabled")),
    async consume(id) {
      // Two concurrent requests can both have found the code unused.
      if ((await store.incrementCounter(id)) !== 1) throw new errors.InvalidGrant("already used");
    },
    destroy: async (id) => void (await store.delete(id)),
    revokeByGrantId: (grantId) => store.deleteByTags([grantId]),
  };
}
