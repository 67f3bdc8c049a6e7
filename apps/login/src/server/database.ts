import Sqlite from "better-sqlite3";
import {
  type Dialect,
  type Generated,
  Kysely,
  type Migration,
  Migrator,
  PostgresDialect,
  SqliteDialect,
} from "kysely";
import pg from "pg";

import { isPostgresUrl } from "./config.js";
import { logError } from "./log.js";

/** SQLite has no Boolean type. */
type Flag = 0 | 1;

/** A deleted account keeps its row without an address, so that no import revives its `id`. */
export interface AccountTable {
  /** The `sub` of OpenID Connect. For an imported user it is the legacy id. */
  id: string;
  email: string | null;
  is_email_verified: Flag;
  /** The opaque name in the cluster. After a deletion it stays until the cluster's record is gone. */
  username: string | null;
  /** The cluster's subject, from the first login on. */
  subject: string | null;
  /** The highest `gen` claim seen. It grows with each new password. */
  generation: Generated<number>;
  /** Whether the cluster may still hold a legacy account for `id`. */
  has_legacy_account: Flag;
  /** An increment ends all sessions. */
  session_epoch: Generated<number>;
  /** An increment invalidates all e-mailed links. */
  link_epoch: Generated<number>;
  code_serial: Generated<number>;
  saved_code_serial: Generated<number>;
  /** The token of the login that deleted the account, until the cluster's record is gone. */
  deletion_token: string | null;
  /** When the account is next due for `cleanUpAccounts`, in milliseconds since 1970. */
  cleanup_time: number | null;
}

export interface ItemTable {
  key: string;
  value: string;
  /** A second key, which several items may share. */
  tag: string | null;
  counter: Generated<number>;
  expiry_time: number;
}

export type Database = Kysely<{ accounts: AccountTable; items: ItemTable }>;

const MIGRATIONS: Record<string, Migration> = {
  "001-create-tables": {
    async up({ schema }) {
      let accounts = schema
        .createTable("accounts")
        .addColumn("id", "text", (column) => column.primaryKey())
        .addColumn("email", "text", (column) => column.unique())
        .addColumn("username", "text", (column) => column.unique())
        .addColumn("subject", "text")
        .addColumn("deletion_token", "text")
        .addColumn("cleanup_time", "double precision");
      const integerColumns: string[] = [
        "is_email_verified",
        "has_legacy_account",
        "generation",
        "session_epoch",
        "link_epoch",
        "code_serial",
        "saved_code_serial",
      ];
      for (const name of integerColumns) {
        accounts = accounts.addColumn(name, "integer", (column) => column.notNull().defaultTo(0));
      }
      await accounts.execute();
      await schema
        .createIndex("accounts_by_cleanup_time")
        .on("accounts")
        .column("cleanup_time")
        .where("cleanup_time", "is not", null)
        .execute();
      await schema
        .createTable("items")
        .addColumn("key", "text", (column) => column.primaryKey())
        .addColumn("value", "text", (column) => column.notNull())
        .addColumn("tag", "text")
        .addColumn("counter", "integer", (column) => column.notNull().defaultTo(0))
        .addColumn("expiry_time", "double precision", (column) => column.notNull())
        .execute();
      for (const name of ["tag", "expiry_time"]) {
        await schema.createIndex(`items_by_${name}`).on("items").column(name).execute();
      }
    },
  },
};

/** Opens a PostgreSQL URL or a SQLite file, and applies missing migrations. */
export async function openDatabase(location: string): Promise<Database> {
  const database: Database = new Kysely({ dialect: createDialect(location) });
  const provider = { getMigrations: () => Promise.resolve(MIGRATIONS) };
  const { error } = await new Migrator({ db: database, provider }).migrateToLatest();
  if (error) throw error as Error;
  return database;
}

function createDialect(location: string): Dialect {
  if (isPostgresUrl(location)) {
    const pool = new pg.Pool({ connectionString: location, connectionTimeoutMillis: 10_000 });
    pool.on("error", (error) => logError("an idle database connection failed", error));
    return new PostgresDialect({ pool });
  }
  const database = new Sqlite(location);
  database.pragma("journal_mode = WAL");
  database.pragma("synchronous = FULL");
  return new SqliteDialect({ database });
}
