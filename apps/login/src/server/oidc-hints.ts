import { createPublicKey, type JsonWebKey } from "node:crypto";

import { compactVerify, decodeJwt, decodeProtectedHeader } from "jose";

import type { Service } from "./service.js";
import { Store } from "./store.js";

const KEY_LIFETIME_MS = 10 * 365 * 86_400_000;
const TAG = "all";

export type HintVerifier = Awaited<ReturnType<typeof createHintVerifier>>;

/**
 * Returns a function that verifies an `id_token_hint`. An application keeps its ID token for as long
 * as its session, so the database remembers every public signing key. A hint grants no access.
 */
export async function createHintVerifier({ config, database, secrets }: Service) {
  const store = new Store<JsonWebKey>(database, "signing-key");
  for (const key of secrets.signingKeys) {
    const publicKey = createPublicKey({ key, format: "jwk" }).export({ format: "jwk" });
    await store.set(JSON.stringify(publicKey), publicKey, KEY_LIFETIME_MS, TAG);
  }
  return async (jwt: string) => {
    const keys = await store.listByTag(TAG);
    await Promise.any(
      keys.map((key) => compactVerify(jwt, createPublicKey({ key, format: "jwk" }))),
    );
    const payload = decodeJwt(jwt);
    if (payload.iss !== config.origin) throw new Error("the ID token has another issuer");
    return { header: decodeProtectedHeader(jwt), payload };
  };
}
