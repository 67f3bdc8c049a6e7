// Applies migrations, and records them in the table that Kysely's `Migrator` used in earlier releases.
// That class locks at every start, without a timeout, and opens no transaction in SQLite.

import { sql } from "kysely";

import type { Database } from "./database.js";
import { MIGRATIONS } from "./migrations.js";
import { isPostgresql } from "./transactions.js";

/** The advisory lock of Kysely's `Migrator`. */
const LOCK_ID = 3853314791062309107n;
/** A statement may take any time, but PostgreSQL ends a paused or disconnected client's transaction. */
const TIMEOUT_SETTINGS = sql`SET LOCAL statement_timeout = 0;
  SET LOCAL idle_in_transaction_session_timeout = 5000; SET LOCAL tcp_user_timeout = 10000`;

export async function isEmpty(database: Database): Promise<boolean> {
  return (await listAppliedMigrations(database)).length === 0;
}

/** Takes no lock. Throws if the database has a migration that this release lacks. */
export async function listMissingMigrations(database: Database): Promise<string[]> {
  const [names, appliedNames] = [Object.keys(MIGRATIONS), await listAppliedMigrations(database)];
  const unknownName = appliedNames.find((name) => !names.includes(name));
  if (unknownName) {
    throw new Error(`the database has the migration ${unknownName}, which is of a later release`);
  }
  return names.filter((name) => !appliedNames.includes(name));
}

/** Applies the missing migrations up to `lastName`, by default all, in one transaction. */
export async function migrateDatabase(database: Database, lastName?: string): Promise<void> {
  await database.transaction().execute(async (transaction) => {
    if (isPostgresql(transaction)) {
      await TIMEOUT_SETTINGS.execute(transaction);
      await sql`SELECT pg_advisory_xact_lock(${sql.lit(LOCK_ID)})`.execute(transaction);
    }
    const missingNames = await listMissingMigrations(transaction);
    if (await isEmpty(transaction)) {
      await sql`
        CREATE TABLE IF NOT EXISTS kysely_migration (
          name varchar(255) NOT NULL PRIMARY KEY, timestamp varchar(255) NOT NULL
        )`.execute(transaction);
    }
    for (const [name, migrate] of Object.entries(MIGRATIONS)) {
      if (!missingNames.includes(name) || (lastName && name > lastName)) continue;
      await migrate(transaction);
      const timestamp = new Date().toISOString();
      await sql`INSERT INTO kysely_migration VALUES (${name}, ${timestamp})`.execute(transaction);
    }
  });
}

/** In PostgreSQL, a table is ignored if it is outside `search_path` or belongs to another program. */
async function listAppliedMigrations(database: Database): Promise<string[]> {
  const tableQuery = isPostgresql(database)
    ? sql`SELECT WHERE has_table_privilege(to_regclass('kysely_migration'), 'SELECT')`
    : sql`SELECT 1 FROM sqlite_schema WHERE name = 'kysely_migration'`;
  if ((await tableQuery.execute(database)).rows.length === 0) return [];
  const { rows } = await sql<{ name: string }>`SELECT name FROM kysely_migration`.execute(database);
  const names = rows.map(({ name }) => name);
  return names.some((name) => name in MIGRATIONS) ? names : [];
}
