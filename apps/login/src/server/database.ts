import { existsSync } from "node:fs";
import { Socket } from "node:net";

import Sqlite from "better-sqlite3";
import { type Generated, Kysely, sql } from "kysely";
import pg from "pg";

import { isPostgresUrl } from "./config.js";
import type { EventType } from "./events.js";
import { logError } from "./log.js";
import { isEmpty, listMissingMigrations, migrateDatabase } from "./migrator.js";
import { ConfiguredPostgresDialect, ImmediateSqliteDialect, isPostgresql } from "./transactions.js";

/** The longest wait for a PostgreSQL connection, and for the execution of a statement. */
const STATEMENT_TIMEOUT_MS = 5000;
/** Closes a connection whose server has not even reported the statement's timeout. */
const SOCKET_TIMEOUT_MS = 2 * STATEMENT_TIMEOUT_MS;
const SESSION_SETTINGS = `SET statement_timeout = ${STATEMENT_TIMEOUT_MS}`;
/**
 * A pooler in transaction mode does not keep a session's settings. The second one releases the locks
 * of an instance that is paused or cut off.
 */
const TRANSACTION_SETTINGS = `SET LOCAL statement_timeout = ${STATEMENT_TIMEOUT_MS};
  SET LOCAL idle_in_transaction_session_timeout = ${STATEMENT_TIMEOUT_MS}`;

/** The SQLSTATE of a write to a standby. */
const READ_ONLY_CODE = "25006";
/** Changes nothing, but fails with `READ_ONLY_CODE` as any write does. */
const WRITE_PROBE = "DELETE FROM items WHERE false";

/** SQLite has no Boolean type. */
type Flag = 0 | 1;

/** A deleted account keeps a row without an address, so that no import revives it. */
export interface AccountTable {
  /**
   * The `sub` of OpenID Connect. For an imported user it is the legacy id, which may be an address.
   * The last step of a deletion replaces it with its pseudonym.
   */
  id: string;
  /** Whether `id` is the pseudonym. It matters only while `cleanup_time` is set. */
  is_id_replaced: Generated<Flag>;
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
  /** The key of a replaced `id` in the import's table, in hexadecimal. */
  legacy_row_key: string | null;
  is_suspended: Generated<Flag>;
  /** Whether the next new password is admitted only in a browser that has used a link. */
  is_link_required: Generated<Flag>;
  /** Whether that holds for every reset by ticket, since a ticket can outlast `is_link_required`. */
  is_reset_guarded: Generated<Flag>;
  /** Whether the next new password is expected from a change, which keeps the recovery code. */
  is_change_pending: Generated<Flag>;
  /** An increment ends all sessions. */
  session_epoch: Generated<number>;
  /** An increment invalidates all e-mailed links. */
  link_epoch: Generated<number>;
  /** Numbers the newest recovery code that is known to have been created. */
  code_serial: Generated<number>;
  /** Numbers the last ticket for a new code. If it exceeds `code_serial`, that code may exist. */
  requested_code_serial: Generated<number>;
  saved_code_serial: Generated<number>;
  /** Only earlier releases set it. */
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

export interface SessionTable {
  /** The hash of the id in the cookie, and the `sid` of OpenID Connect. */
  id: string;
  /** With the browser's cookie, it gives the id in the session's cookie. */
  id_salt: string | null;
  /** The hash of the browser's cookie at the last login. */
  browser_id: string | null;
  account_id: string;
  /** The account's `session_epoch` at the login. */
  epoch: number;
  secret_hash: string;
  /** The JSON of the cluster's token. */
  token: string;
  login_time: number;
  expiry_time: number;
  /** The IP address of the login. */
  source: string | null;
}

/** One authorization in a session. It outlasts the session until the application is notified. */
export interface GrantTable {
  id: string;
  /** The database sets it to null when the session is deleted. */
  session_id: string | null;
  /** A copy of `session_id` for the logout notice. */
  sid: string;
  account_id: string;
  client_id: string;
  is_revoked: Generated<Flag>;
  /** When its last token expires. It is null if it may have a refresh token. */
  expiry_time: number | null;
  notice_count: Generated<number>;
  /** The earliest time of the next attempt to send the logout notice. */
  notice_time: Generated<number>;
}

export interface EventTable {
  account_id: string;
  time: number;
  type: EventType;
  /** An IP address, or `support`. */
  source: string;
}

/** A message that has not been sent yet. */
export interface MessageTable {
  id: string;
  /** The JSON of its `Content`. */
  content: string;
  request_time: number;
  /** The earliest time of the next attempt. */
  due_time: number;
}

export interface Tables {
  accounts: AccountTable;
  items: ItemTable;
  sessions: SessionTable;
  grants: GrantTable;
  events: EventTable;
  messages: MessageTable;
}

export type Database = Kysely<Tables>;

/**
 * Opens a PostgreSQL URL or a SQLite file, and applies missing migrations. It never starts from an
 * empty database, in which users would sign up again under new subjects and without their suspensions.
 */
export async function openDatabase(location: string): Promise<Database> {
  const isUrl = isPostgresUrl(location);
  const advice = "Mount or restore it. For a new deployment only, run create-database.";
  if (!isUrl && !existsSync(location)) throw new Error(`${location} does not exist. ${advice}`);
  const database = isUrl ? connectToPostgresql(location, true) : connectToSqlite(location);
  try {
    if (await isEmpty(database)) throw new Error(`the database has no tables. ${advice}`);
    if ((await listMissingMigrations(database)).length > 0) await createDatabase(location);
    return database;
  } catch (error) {
    await database.destroy();
    throw error;
  }
}

/** Creates or updates the tables, and a SQLite file. A migration can outlast any request's timeout. */
export async function createDatabase(location: string): Promise<void> {
  const isUrl = isPostgresUrl(location);
  const database = isUrl ? connectToPostgresql(location, false) : connectToSqlite(location);
  await migrateDatabase(database).finally(() => database.destroy());
}

/** Throws unless the database answers, and in PostgreSQL accepts writes. */
export async function checkDatabase(database: Database): Promise<void> {
  if (isPostgresql(database)) await sql.raw(WRITE_PROBE).execute(database);
  else await database.selectFrom("items").select("key").limit(1).execute();
}

export function connectToSqlite(path: string): Database {
  const database = new Sqlite(path);
  database.pragma("journal_mode = WAL");
  database.pragma("synchronous = FULL");
  database.pragma("foreign_keys = ON");
  database.pragma("secure_delete = ON");
  return new Kysely({ dialect: new ImmediateSqliteDialect({ database }) });
}

export function connectToPostgresql(url: string, hasTimeouts: boolean): Database {
  const pool = new pg.Pool({
    connectionString: url,
    connectionTimeoutMillis: STATEMENT_TIMEOUT_MS,
    idleTimeoutMillis: STATEMENT_TIMEOUT_MS,
    ...(hasTimeouts && {
      stream: createSocket,
      // eslint-disable-next-line @typescript-eslint/no-misused-promises -- the pool awaits it
      onConnect: prepareConnection,
    }),
  });
  pool.on("error", (error) => logError("an idle database connection failed", error));
  // The pool listens only while a connection is idle. A busy one also rejects its query.
  pool.on("connect", (client) => {
    client.on("error", () => undefined);
    // After a switchover, only a new connection leads to the primary.
    (client as unknown as pg.Client).connection.on("errorMessage", ({ code }: pg.DatabaseError) => {
      if (code === READ_ONLY_CODE) void (client as unknown as pg.Client).end();
    });
  });
  const setupSql = hasTimeouts ? TRANSACTION_SETTINGS : "";
  return new Kysely({ dialect: new ConfiguredPostgresDialect({ pool }, setupSql) });
}

/** Refuses a standby, which accepts no login and may still have sessions that have ended. */
async function prepareConnection(client: pg.ClientBase): Promise<void> {
  // PgBouncer refuses this setting as a startup parameter.
  await client.query(SESSION_SETTINGS);
  const { rows } = await client.query("SELECT WHERE pg_is_in_recovery()");
  if (rows.length > 0) throw new Error("the PostgreSQL server is a standby");
}

/** pg's own `query_timeout` would return the silent connection to the pool. */
function createSocket(): Socket {
  const socket = new Socket();
  return socket.setTimeout(SOCKET_TIMEOUT_MS, () =>
    socket.destroy(new Error(`PostgreSQL sent nothing for ${SOCKET_TIMEOUT_MS} ms`)),
  );
}
