import { Socket } from "node:net";

import Sqlite from "better-sqlite3";
import { type Generated, Kysely, PostgresDialect, SqliteDialect } from "kysely";
import pg from "pg";

import { isPostgresUrl } from "./config.js";
import type { EventType } from "./events.js";
import { logError } from "./log.js";
import { migrateDatabase } from "./migrations.js";

/** The longest wait for a PostgreSQL connection, and for the execution of a statement. */
const STATEMENT_TIMEOUT_MS = 5000;
/** Closes a connection whose server has not even reported the statement's timeout. */
const SOCKET_TIMEOUT_MS = 2 * STATEMENT_TIMEOUT_MS;
/** The second setting releases the locks of an instance that is paused or cut off. */
const TIMEOUT_SETTINGS = `SET statement_timeout = ${STATEMENT_TIMEOUT_MS};
  SET idle_in_transaction_session_timeout = ${STATEMENT_TIMEOUT_MS}`;

/** SQLite has no Boolean type. */
type Flag = 0 | 1;

/** A deleted account keeps a row without an address, so that no import revives it. */
export interface AccountTable {
  /**
   * The `sub` of OpenID Connect. For an imported user it is the legacy id, which may be an address.
   * The last step of a deletion replaces it with its pseudonym.
   */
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
  /** The key of a replaced `id` in the import's table, in hexadecimal. */
  legacy_row_key: string | null;
  is_suspended: Generated<Flag>;
  /** Whether the next new password is admitted only in a browser that has used a link. */
  is_link_required: Generated<Flag>;
  /** Whether the next new password is expected from a change, which keeps the recovery code. */
  is_change_pending: Generated<Flag>;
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

export interface SessionTable {
  /** The hash of the id in the cookie, and the `sid` of OpenID Connect. */
  id: string;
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

/** An application's use of a session. It outlasts the session until the application is notified. */
export interface GrantTable {
  id: string;
  /** The database sets it to null when the session is deleted. */
  session_id: string | null;
  /** A copy of `session_id` for the logout notice. */
  sid: string;
  account_id: string;
  client_id: string;
  is_revoked: Generated<Flag>;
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

export interface Tables {
  accounts: AccountTable;
  items: ItemTable;
  sessions: SessionTable;
  grants: GrantTable;
  events: EventTable;
}

export type Database = Kysely<Tables>;

/** Opens a PostgreSQL URL or a SQLite file, and applies missing migrations. */
export async function openDatabase(location: string): Promise<Database> {
  if (!isPostgresUrl(location)) {
    const database = connectToSqlite(location);
    await migrateDatabase(database);
    return database;
  }
  // A migration can take longer than any request may.
  const migrating = connectToPostgresql(location, false);
  await migrateDatabase(migrating).finally(() => migrating.destroy());
  return connectToPostgresql(location, true);
}

export function connectToSqlite(path: string): Database {
  const database = new Sqlite(path);
  database.pragma("journal_mode = WAL");
  database.pragma("synchronous = FULL");
  database.pragma("foreign_keys = ON");
  database.pragma("secure_delete = ON");
  return new Kysely({ dialect: new SqliteDialect({ database }) });
}

export function connectToPostgresql(url: string, hasTimeouts: boolean): Database {
  const pool = new pg.Pool({
    connectionString: url,
    connectionTimeoutMillis: STATEMENT_TIMEOUT_MS,
    idleTimeoutMillis: STATEMENT_TIMEOUT_MS,
    ...(hasTimeouts && {
      stream: createSocket,
      // PgBouncer refuses these settings as startup parameters.
      // eslint-disable-next-line @typescript-eslint/no-misused-promises -- the pool awaits it
      onConnect: (client) => client.query(TIMEOUT_SETTINGS),
    }),
  });
  pool.on("error", (error) => logError("an idle database connection failed", error));
  // The pool listens only while a connection is idle. A busy one also rejects its query.
  pool.on("connect", (client) => client.on("error", () => undefined));
  return new Kysely({ dialect: new PostgresDialect({ pool }) });
}

/** pg's own `query_timeout` would return the silent connection to the pool. */
function createSocket(): Socket {
  const socket = new Socket();
  return socket.setTimeout(SOCKET_TIMEOUT_MS, () =>
    socket.destroy(new Error(`PostgreSQL sent nothing for ${SOCKET_TIMEOUT_MS} ms`)),
  );
}
