// The service's database, as an administrator reaches it.

import { hash } from "node:crypto";

import Sqlite from "better-sqlite3";
import { Kysely, PostgresDialect, sql, SqliteDialect } from "kysely";
import pg from "pg";

import { TIMEOUT_MS, waitUntil } from "../../../../sdk/test/support/processes.js";

/** The columns that tests name. */
interface Tables {
  accounts: Record<"id", string> &
    Record<"email" | "username" | "subject", string | null> &
    Record<"is_email_verified" | "has_legacy_account" | "is_suspended", number> &
    Record<"is_link_required" | "session_epoch" | "code_serial" | "requested_code_serial", number> &
    Record<"is_new_password_required", number> &
    Record<"cleanup_time", number | null>;
  items: Record<"key" | "value", string> & Record<"counter" | "expiry_time", number>;
  sessions: Record<"id" | "account_id" | "token", string> &
    Record<"login_time" | "expiry_time", number>;
  grants: Record<"id" | "sid", string> & Record<"expiry_time", number | null>;
  events: Record<"account_id" | "type" | "source", string> & Record<"time", number>;
  messages: Record<"id", string> & Record<"request_time", number>;
}

export type Database = Kysely<Tables>;

/** Opens a PostgreSQL URL or a SQLite file, and migrates nothing. */
export function connectToDatabase(location: string): Database {
  if (!location.startsWith("postgres://")) {
    const database = new Sqlite(location, { timeout: TIMEOUT_MS });
    return new Kysely({ dialect: new SqliteDialect({ database }) });
  }
  const pool = new pg.Pool({ connectionString: location });
  // Tests end connections. A busy one also rejects its query.
  pool.on("error", () => undefined).on("connect", (client) => client.on("error", () => undefined));
  return new Kysely({ dialect: new PostgresDialect({ pool }) });
}

/** Returns the `key` in `items` of the item `name`. */
export function getItemKey(kind: string, name: string): string {
  return `${kind}:${hash("sha256", name, "base64url")}`;
}

export function findItem(database: Database, key: string) {
  return database.selectFrom("items").selectAll().where("key", "=", key).executeTakeFirst();
}

/** Returns how many of PostgreSQL's connections wait for a lock in a statement like `pattern`. */
export async function countLockWaiters(database: Database, pattern = "%"): Promise<number> {
  const query = sql`SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ILIKE ${pattern}`;
  return (await query.execute(database)).rows.length;
}

export function waitForLockWaiter(database: Database, pattern: string): Promise<void> {
  return waitUntil(`a statement like ${pattern} waits`, () => countLockWaiters(database, pattern));
}
