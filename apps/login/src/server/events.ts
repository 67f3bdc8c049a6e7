// What has happened to each account, for support staff, the log and the metrics.

import { randomUUID } from "node:crypto";

import { sql } from "kysely";

import type { Accounts } from "./accounts.js";
import type { Database } from "./database.js";
import { logError, writeLog } from "./log.js";
import { createCounter } from "./metrics.js";
import { acquireSharedLock } from "./transactions.js";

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

/**
 * An event describes something that has happened, so a failure to store it is only logged.
 *
 * Without `accountId`, it does the same work and keeps nothing. A commit delays other requests, whose
 * response times would otherwise show which addresses have an account.
 */
export async function recordEvent(
  { accounts, database }: { accounts: Accounts; database: Database },
  accountId: string | undefined,
  type: EventType,
  source: string,
): Promise<void> {
  const id = accountId ?? randomUUID();
  const pseudonym = accounts.derivePseudonym(id);
  if (accountId) countEvent(type);
  if (accountId) writeLog("info", "event", { type, pseudonym, source });
  else writeLog("info", "request without effect", { request: type, source });
  const isFailure = EVENT_TYPES.failures.some((failure) => failure === type);
  const storeEvent = async (transaction: Database) => {
    // The lock keeps a concurrent deletion of the account from missing the event.
    await acquireSharedLock(transaction, `events ${id}`);
    const account = await transaction
      .selectFrom("accounts")
      .select("email")
      .where("id", "=", id)
      .executeTakeFirst();
    if (accountId && !account?.email) return;
    const event = { account_id: id, time: Date.now(), type, source };
    await transaction.insertInto("events").values(event).execute();
    if (accountId && !isFailure) return;
    const events = sql`events WHERE account_id = ${id} AND type = ${type}`;
    await sql`
      DELETE FROM ${events} AND time <= (
        SELECT time FROM ${events} ORDER BY time DESC
        LIMIT 1 OFFSET ${accountId ? MAX_FAILURE_COUNT : 0}
      )`.execute(transaction);
  };
  await database
    .transaction()
    .execute(storeEvent)
    .catch((error) => logError(`cannot store the event ${type}`, error));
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
