// Transactions and locks that behave alike in both databases.

import {
  CompiledQuery,
  type DatabaseConnection,
  PostgresDialect,
  type PostgresDialectConfig,
  PostgresDriver,
  PostgresIntrospector,
  sql,
  SqliteDialect,
  type SqliteDialectConfig,
  SqliteDriver,
} from "kysely";

import type { Database } from "./database.js";

/** Each transaction takes SQLite's write lock before its first read, so it needs no other lock. */
export class ImmediateSqliteDialect extends SqliteDialect {
  constructor(private readonly config: SqliteDialectConfig) {
    super(config);
  }

  override createDriver(): SqliteDriver {
    return new ImmediateSqliteDriver(this.config);
  }
}

class ImmediateSqliteDriver extends SqliteDriver {
  override async beginTransaction(connection: DatabaseConnection): Promise<void> {
    await connection.executeQuery(CompiledQuery.raw("BEGIN IMMEDIATE"));
  }
}

/** Runs `setupSql` at the start of each transaction, in the round trip of its `BEGIN`. */
export class ConfiguredPostgresDialect extends PostgresDialect {
  constructor(
    private readonly config: PostgresDialectConfig,
    private readonly setupSql: string,
  ) {
    super(config);
  }

  override createDriver(): PostgresDriver {
    return new ConfiguredPostgresDriver(this.config, this.setupSql);
  }
}

type PostgresConnection = Parameters<PostgresDriver["rollbackTransaction"]>[0];

class ConfiguredPostgresDriver extends PostgresDriver {
  constructor(
    config: PostgresDialectConfig,
    private readonly setupSql: string,
  ) {
    super(config);
  }

  override async beginTransaction(connection: PostgresConnection): Promise<void> {
    try {
      await connection.executeQuery(CompiledQuery.raw(`BEGIN; ${this.setupSql}`));
    } catch (error) {
      // Kysely does not roll back after this method fails, although `BEGIN` may have succeeded.
      // It discards the connection if the rollback fails too.
      await this.rollbackTransaction(connection).catch(() => undefined);
      throw error;
    }
  }
}

export function isPostgresql(database: Database): boolean {
  return database.introspection instanceof PostgresIntrospector;
}

/** Calls `run` in a new transaction, unless `database` is one. */
export function ensureTransaction<T>(
  database: Database,
  run: (transaction: Database) => Promise<T>,
): Promise<T> {
  return database.isTransaction ? run(database) : database.transaction().execute(run);
}

/** Excludes all other transactions that lock `name`, until `transaction` ends. */
export async function acquireLock(transaction: Database, name: string): Promise<void> {
  if (!isPostgresql(transaction)) return;
  await sql`SELECT pg_advisory_xact_lock(hashtextextended(${name}, 0))`.execute(transaction);
}

/** Excludes only `acquireLock`, which it cannot starve. A shared lock on a row could. */
export async function acquireSharedLock(transaction: Database, name: string): Promise<void> {
  if (!isPostgresql(transaction)) return;
  await sql`SELECT pg_advisory_xact_lock_shared(hashtextextended(${name}, 0))`.execute(transaction);
}
