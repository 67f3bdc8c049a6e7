// What has happened to each account, for support staff, the log and the metrics.

import { isIP } from "node:net";

import type { Request } from "express";
import { sql } from "kysely";

import type { Accounts } from "./accounts.js";
import type { Database } from "./database.js";
import { logError, writeLog } from "./log.js";
import { createCounter } from "./metrics.js";

/** Only the page learns the result of a login, so anyone can send a `reported` failure. */
export const EVENT_TYPES = {
  logins: ["login", "logout"],
  failures: [
    "reported_wrong_password",
    "reported_throttled",
    "reported_unavailable",
    "wrong_legacy_password",
    "suspended_login",
  ],
  links: ["password_link_requested", "login_link_requested", "address_link_requested"],
  changes: [
    "registered",
    "password_changed",
    "password_reset",
    "address_changed",
    "recovery_code_requested",
    "sessions_ended",
    "suspended",
    "resumed",
    "deleted",
  ],
} as const;

/** Per account and type. Anyone can cause failures, which must not fill the database. */
const MAX_FAILURE_COUNT = 100;

export type EventCategory = keyof typeof EVENT_TYPES;
export type EventType = (typeof EVENT_TYPES)[EventCategory][number];

const countEvent = createCounter(
  "events",
  "Logins, failures and changes of accounts",
  "type",
  Object.values(EVENT_TYPES).flat(),
);

/** Behind a trusted proxy, `request.ip` is the text of a header. */
export function getSource({ ip = "" }: Request): string {
  return isIP(ip) ? ip : "unknown";
}

/** An event describes something that has happened, so a failure to store it is only logged. */
export async function recordEvent(
  { accounts, database }: { accounts: Accounts; database: Database },
  accountId: string,
  type: EventType,
  source: string,
): Promise<void> {
  countEvent(type);
  writeLog("info", "event", { type, pseudonym: accounts.derivePseudonym(accountId), source });
  await storeEvent(database, accountId, type, source).catch((error) =>
    logError(`cannot store the event ${type}`, error),
  );
}

async function storeEvent(database: Database, accountId: string, type: EventType, source: string) {
  await database
    .insertInto("events")
    .columns(["account_id", "time", "type", "source"])
    .expression(
      database
        .selectFrom("accounts")
        .select(["id", sql.lit(Date.now()).as("time")])
        .select([sql.val(type).as("type"), sql.val(source).as("source")])
        .where("id", "=", accountId)
        .where("email", "is not", null),
    )
    .execute();
  if (!EVENT_TYPES.failures.some((failure) => failure === type)) return;
  const events = sql`events WHERE account_id = ${accountId} AND type = ${type}`;
  await sql`
    DELETE FROM ${events} AND time < (
      SELECT time FROM ${events} ORDER BY time DESC LIMIT 1 OFFSET ${MAX_FAILURE_COUNT - 1}
    )`.execute(database);
}

/** Each category has its own limit, so that a flood of failures hides no change. */
export async function listEvents(database: Database, accountId: string, limit: number) {
  const listCategory = (category: EventCategory) =>
    database
      .selectFrom("events")
      .select(["time", "type", "source"])
      .where("account_id", "=", accountId)
      .where("type", "in", EVENT_TYPES[category])
      .orderBy("time", "desc")
      .limit(limit)
      .execute();
  return {
    logins: await listCategory("logins"),
    failures: await listCategory("failures"),
    links: await listCategory("links"),
    changes: await listCategory("changes"),
  };
}
