import { type Adapter, type AdapterPayload, errors } from "oidc-provider";

import type { Database } from "./database.js";
import { hashSecret, PERMANENT_LIFETIME_MS, Store } from "./store.js";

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

/**
 * A refresh can be repeated, because its response may be lost. Of the tokens with one number of
 * rotations, only the first to be used works, and only until one with the next number is used.
 */
export function createRefreshTokenAdapter(database: Database): Adapter {
  const tokens = createAdapter(database, "RefreshToken");
  // Its kind and tag are those of the tokens, so it is deleted with them.
  const firstUses = new Store<string>(database, "oidc-RefreshToken");
  const getKey = ({ grantId, rotations = 0 }: AdapterPayload, offset = 0) =>
    JSON.stringify([grantId, rotations + offset]);
  return {
    ...tokens,
    async find(id) {
      // No token has the form of `getKey`.
      const token = /^[\w-]+$/.test(id) ? await tokens.find(id) : undefined;
      if (!token) return undefined;
      const firstUse = await firstUses.get(getKey(token));
      if (!firstUse) return token;
      const consumed =
        firstUse !== hashSecret(id) || Boolean(await firstUses.get(getKey(token, 1)));
      return { ...token, consumed };
    },
    async consume(id) {
      const token = await tokens.find(id);
      if (token)
        await firstUses.add(getKey(token), hashSecret(id), PERMANENT_LIFETIME_MS, token.grantId);
      if (!token || (await firstUses.get(getKey(token))) !== hashSecret(id)) {
        throw new errors.InvalidGrant("already used");
      }
      // The token's own item, as earlier releases marked it.
      await firstUses.setCounter(id, 1);
    },
  };
}
