// Applications call userinfo far more often than anything else, and Express and oidc-provider take
// half of its time. So the plain, successful call bypasses them: see journal/userinfo-cost.md.

import type { IncomingMessage, ServerResponse } from "node:http";

import { sql } from "kysely";

import { ApiError } from "../protocol.js";
import type { Account } from "./accounts.js";
import { isPostgresUrl } from "./config.js";
import { logError } from "./log.js";
import { describeRequest } from "./metrics.js";
import type { Service } from "./service.js";
import { selectValidSessions } from "./sessions.js";
import { hashSecret } from "./store.js";

export const USERINFO_PATH = "/oidc/userinfo";
export const UNAVAILABLE_DESCRIPTION = "the service is temporarily unavailable";

interface AccessToken {
  clientId: string;
  scope?: string;
  exp: number;
  /** The key that the token is bound to. */
  jkt?: string;
}

export function getEmailClaims(account: Pick<Account, "email" | "is_email_verified">) {
  return { email: account.email, email_verified: account.is_email_verified === 1 };
}

/** Returns the token of a userinfo request that needs neither CORS nor DPoP. */
export function readPlainUserinfoRequest({ method, url, headers }: IncomingMessage) {
  if (method !== "GET" || url !== USERINFO_PATH || headers.origin || headers.dpop) return undefined;
  return /^Bearer ([\w-]+)$/.exec(headers.authorization ?? "")?.[1];
}

/** Returns a function that answers for a valid token, and otherwise returns `false`. */
export function createUserinfoHandler({ config, database, sessions }: Service) {
  const clientIds = new Set(config.clients.map(({ client_id }) => client_id));
  const grantId = isPostgresUrl(config.database)
    ? sql<string>`items.value::json ->> 'grantId'`
    : sql<string>`items.value ->> 'grantId'`;

  // Compiled once, which saves 7% of a call. Each call replaces the time and the key.
  const query = selectValidSessions(database, 0)
    .innerJoin("grants", "grants.session_id", "sessions.id")
    .innerJoin("items", (join) => join.on("grants.id", "=", grantId))
    .select(["accounts.id", "email", "is_email_verified", "session_epoch", "token", "value"])
    .where("key", "=", "")
    .where("is_revoked", "=", sql.lit(0))
    .compile();

  async function findClaims(accessToken: string): Promise<object | undefined> {
    const parameters = [Date.now(), `oidc-AccessToken:${hashSecret(accessToken)}`];
    const boundQuery: typeof query = { ...query, parameters };
    const [row] = (await database.executeQuery(boundQuery)).rows;
    if (!row?.email) return undefined;
    const { clientId, scope = "", exp, jkt } = JSON.parse(row.value) as AccessToken;
    const scopes = scope.split(" ");
    const isUsable =
      clientIds.has(clientId) && scopes.includes("openid") && !jkt && exp * 1000 > Date.now();
    if (!isUsable || !(await sessions.confirm({ account: row, token: row.token })))
      return undefined;
    const emailClaims = getEmailClaims({ ...row, email: row.email });
    return { sub: row.id, ...(scopes.includes("email") && emailClaims) };
  }

  return async (accessToken: string, request: IncomingMessage, response: ServerResponse) => {
    let body: object | undefined;
    try {
      body = await findClaims(accessToken);
    } catch (error) {
      // oidc-provider would wait for the operators or the database once more.
      if (!(error instanceof ApiError)) logError("a userinfo request failed", error);
      const code = error instanceof ApiError ? "temporarily_unavailable" : "server_error";
      describeRequest(request, { code });
      response.statusCode = error instanceof ApiError ? 503 : 500;
      body = { error: code, error_description: UNAVAILABLE_DESCRIPTION };
    }
    if (!body) return false;
    describeRequest(request, { route: "oidc:userinfo" });
    response.setHeader("content-type", "application/json; charset=utf-8");
    response.setHeader("cache-control", "no-store").setHeader("x-content-type-options", "nosniff");
    response.end(JSON.stringify(body));
    return true;
  };
}
