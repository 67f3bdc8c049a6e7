// Applications call userinfo far more often than anything else, and Express and oidc-provider take
// half of its time. So the plain, successful call bypasses them: see journal/userinfo-cost.md.

import type { IncomingMessage, ServerResponse } from "node:http";
import { setImmediate } from "node:timers/promises";

import { sql } from "kysely";

import { ApiError } from "../protocol.js";
import type { Account } from "./accounts.js";
import { type Config, isPostgresUrl } from "./config.js";
import type { Database } from "./database.js";
import { logError } from "./log.js";
import { describeRequest } from "./metrics.js";
import type { Service } from "./service.js";
import { selectValidSessions } from "./sessions.js";
import { hashSecret } from "./store.js";

export const USERINFO_PATH = "/oidc/userinfo";
export const UNAVAILABLE_DESCRIPTION = "the service is temporarily unavailable";
const MAX_BATCH_SIZE = 32;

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
  const findRow = createRowFinder(config, database);

  async function findClaims(accessToken: string): Promise<object | undefined> {
    const row = await findRow(`oidc-AccessToken:${hashSecret(accessToken)}`);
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

/**
 * Returns a function that reads an access token with its valid session. The calls of one iteration
 * of the event loop share a query, which starts after the last of them, so none reads older state.
 */
function createRowFinder(config: Config, database: Database) {
  // PostgreSQL rejects the JSON escapes of NUL and of a lone surrogate, which would fail the whole
  // batch. A user can put one in a token's claims, and no grant id has an escape.
  const grantId = isPostgresUrl(config.database)
    ? sql<string>`replace(items.value, '\\u', '\\n')::json ->> 'grantId'`
    : sql<string>`items.value ->> 'grantId'`;
  const compileQuery = (keyCount: number) =>
    selectValidSessions(database, 0)
      .innerJoin("grants", "grants.session_id", "sessions.id")
      .innerJoin("items", (join) => join.on("grants.id", "=", grantId))
      .select(["accounts.id", "email", "is_email_verified", "session_epoch", "token"])
      .select(["key", "value"])
      .where("key", "in", Array<string>(keyCount).fill(""))
      .where("is_revoked", "=", sql.lit(0))
      .compile();
  // Compiled once per size, which saves a tenth of a call. Each use replaces the time and the keys.
  const queries: ReturnType<typeof compileQuery>[] = [];
  async function readRows(keys: string[]) {
    const query = (queries[keys.length] ??= compileQuery(keys.length));
    const boundQuery: typeof query = { ...query, parameters: [Date.now(), ...keys] };
    return (await database.executeQuery(boundQuery)).rows;
  }
  let batch: { keys: string[]; rows: ReturnType<typeof readRows> } | undefined;

  return async (key: string) => {
    if (!batch || batch.keys.length === MAX_BATCH_SIZE) {
      const keys: string[] = [];
      const rows = setImmediate().then(() => {
        batch = undefined;
        return readRows(keys);
      });
      batch = { keys, rows };
    }
    batch.keys.push(key);
    return (await batch.rows).find((row) => row.key === key);
  };
}
