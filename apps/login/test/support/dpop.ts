import { randomUUID, type webcrypto } from "node:crypto";

import { type JWTPayload, SignJWT } from "jose";

/** Returns a proof of RFC 9449 under a private P-256 key. `claims` and `header` override its members. */
export function createDpopProof(
  key: webcrypto.JsonWebKey,
  claims: JWTPayload,
  header = {},
): Promise<string> {
  const { kty, crv, x, y, d } = key;
  return new SignJWT({ jti: randomUUID(), iat: Math.floor(Date.now() / 1000), ...claims })
    .setProtectedHeader({ alg: "ES256", typ: "dpop+jwt", jwk: { kty, crv, x, y }, ...header })
    .sign({ kty, crv, x, y, d });
}
