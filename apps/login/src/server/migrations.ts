// The history of the database's schema. The schema that a released migration creates never changes.

import { type ColumnDefinitionBuilder, sql } from "kysely";

import type { Database, ItemTable } from "./database.js";
import { hashSecret } from "./store.js";
import { isPostgresql } from "./transactions.js";

const PAGE_SIZE = 1000;
const TOKEN_KINDS = ["oidc-AuthorizationCode", "oidc-AccessToken", "oidc-RefreshToken"];

const required = (column: ColumnDefinitionBuilder) => column.notNull();
const zeroByDefault = (column: ColumnDefinitionBuilder) => column.notNull().defaultTo(0);

type Migration = (transaction: Database) => Promise<void>;

export const MIGRATIONS: Record<string, Migration> = {
  async "001-create-tables"(database) {
    const { schema } = database;
    // Earlier releases ran it without a transaction in SQLite, where a crash left some empty tables.
    for (const table of isPostgresql(database) ? [] : (["accounts", "items"] as const)) {
      if (!(await listSqliteColumns(database, table)).length) continue;
      if (await database.selectFrom(table).selectAll().limit(1).executeTakeFirst()) {
        throw new Error(`the database has a table ${table}, but no record of its migrations`);
      }
      await schema.dropTable(table).execute();
    }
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

  "002-add-sessions-grants-and-events": skipIfApplied("is_suspended", addSessionsGrantsAndEvents),

  "003-require-links-and-replace-deleted-ids": skipIfApplied(
    "is_link_required",
    async (database) => {
      const table = database.schema.alterTable("accounts");
      await table.addColumn("is_link_required", "integer", zeroByDefault).execute();
      await table.addColumn("legacy_row_key", "text").execute();
      await database
        .updateTable("accounts")
        .set({ cleanup_time: 0 })
        .where("email", "is", null)
        .execute();
    },
  ),

  async "004-add-outbox-and-browser-ids"(database) {
    await extendTables(database);
    await database
      .updateTable("accounts")
      .set({ is_reset_guarded: 1 })
      .where("is_link_required", "=", 1)
      .execute();
    for (const kind of TOKEN_KINDS) await addMissingSessionIds(database, kind);
    await bindLinksToBrowsers(database);
    await sql`
      INSERT INTO items (key, value, counter, expiry_time)
      SELECT ${`decoys:${hashSecret("parts-per-million")}`}, value, counter * 10000, expiry_time
      FROM items WHERE key = ${`decoys:${hashSecret("percentage")}`}`.execute(database);
  },
};

/**
 * `migrate` must add `columnName` to the accounts. In SQLite, earlier releases recorded it in a
 * second transaction, which a crash could prevent.
 */
function skipIfApplied(columnName: string, migrate: Migration): Migration {
  return async (database) => {
    const columnNames = isPostgresql(database) ? [] : await listSqliteColumns(database, "accounts");
    if (!columnNames.includes(columnName)) await migrate(database);
  };
}

async function listSqliteColumns(database: Database, table: string): Promise<string[]> {
  const query = sql<{ name: string }>`SELECT name FROM pragma_table_info(${table})`;
  return (await query.execute(database)).rows.map(({ name }) => name);
}

async function addSessionsGrantsAndEvents(database: Database): Promise<void> {
  await createSessionTables(database);
  await moveSessions(database);
  for (const kind of TOKEN_KINDS) await moveGrants(database, kind);
  await tagLinks(database);
  for (const kind of ["session", "oidc-Session", "oidc-Grant", "oidc-Interaction"]) {
    await database.deleteFrom("items").where("key", "like", `${kind}:%`).execute();
  }
}

async function createSessionTables({ schema }: Database): Promise<void> {
  for (const name of ["is_suspended", "is_change_pending"]) {
    await schema.alterTable("accounts").addColumn(name, "integer", zeroByDefault).execute();
  }
  await schema
    .createTable("sessions")
    .addColumn("id", "text", (column) => column.primaryKey())
    .addColumn("account_id", "text", required)
    .addColumn("epoch", "integer", required)
    .addColumn("secret_hash", "text", required)
    .addColumn("token", "text", required)
    .addColumn("login_time", "double precision", required)
    .addColumn("expiry_time", "double precision", required)
    .addColumn("source", "text")
    .execute();
  await schema
    .createTable("grants")
    .addColumn("id", "text", (column) => column.primaryKey())
    .addColumn("session_id", "text", (column) =>
      column.references("sessions.id").onDelete("set null"),
    )
    .addColumn("sid", "text", required)
    .addColumn("account_id", "text", required)
    .addColumn("client_id", "text", required)
    .addColumn("is_revoked", "integer", zeroByDefault)
    .addColumn("notice_count", "integer", zeroByDefault)
    .addColumn("notice_time", "double precision", zeroByDefault)
    .execute();
  await schema
    .createTable("events")
    .addColumn("account_id", "text", required)
    .addColumn("time", "double precision", required)
    .addColumn("type", "text", required)
    .addColumn("source", "text", required)
    .execute();
  for (const [table, ...columns] of [
    ["sessions", "account_id"],
    ["sessions", "expiry_time"],
    ["grants", "session_id", "notice_time"],
    ["events", "account_id", "time"],
    ["events", "time"],
  ] as const) {
    await schema.createIndex(`${table}_by_${columns[0]}`).on(table).columns(columns).execute();
  }
}

/** Yields the items of one kind, with their parsed values. */
async function* listItems<Value>(database: Database, kind: string) {
  let query = database.selectFrom("items").selectAll().where("key", "like", `${kind}:%`);
  query = query.orderBy("key").limit(PAGE_SIZE);
  for (let lastKey: string | undefined = ""; lastKey !== undefined;) {
    const rows: Pick<ItemTable, "key" | "value" | "expiry_time">[] = await query
      .where("key", ">", lastKey)
      .execute();
    for (const row of rows) yield { ...row, value: JSON.parse(row.value) as Value };
    lastKey = rows.at(-1)?.key;
  }
}

async function moveSessions(database: Database): Promise<void> {
  type Value = Record<"accountId" | "secretHash", string> &
    Record<"epoch" | "loginTime", number> & { token: object };
  for await (const { key, value, expiry_time } of listItems<Value>(database, "session")) {
    const row = {
      id: key.slice("session:".length),
      account_id: value.accountId,
      epoch: value.epoch,
      secret_hash: value.secretHash,
      token: JSON.stringify(value.token),
      login_time: value.loginTime,
      expiry_time,
    };
    await database.insertInto("sessions").values(row).execute();
  }
}

type OldToken = Record<"grantId" | "accountId" | "clientId" | "sessionUid", string> & {
  expiresWithSession?: boolean;
};

/** Release 0.2.0 ended such a token by removing its grant from oidc-provider's session. */
async function isInLibrarySession(database: Database, token: OldToken): Promise<boolean> {
  const row = await database
    .selectFrom("items")
    .select("value")
    .where("tag", "=", `oidc-Session:${hashSecret(token.sessionUid)}`)
    .where("expiry_time", ">", Date.now())
    .executeTakeFirst();
  const { accountId, authorizations } = JSON.parse(row?.value ?? "{}") as {
    accountId?: string;
    authorizations?: Record<string, { grantId?: string }>;
  };
  return (
    accountId === token.accountId && authorizations?.[token.clientId]?.grantId === token.grantId
  );
}

/** Only a grant's tokens hold its id, which starts with the id in its session's cookie. */
async function moveGrants(database: Database, kind: string): Promise<void> {
  for await (const { key, value } of listItems<OldToken>(database, kind)) {
    if (value.expiresWithSession && !(await isInLibrarySession(database, value))) {
      await database.deleteFrom("items").where("key", "=", key).execute();
      continue;
    }
    const sid = hashSecret(value.grantId.split(".")[0] ?? "");
    const grantKey = `oidc-Grant:${hashSecret(value.grantId)}`;
    await sql`
      INSERT INTO grants (id, session_id, sid, account_id, client_id)
      SELECT ${value.grantId}, id, id, account_id, ${value.clientId} FROM sessions
      WHERE id = ${sid} AND EXISTS (SELECT 1 FROM items WHERE key = ${grantKey})
      ON CONFLICT DO NOTHING`.execute(database);
    const changes = { value: JSON.stringify({ ...value, expiresWithSession: undefined }) };
    await database.updateTable("items").set(changes).where("key", "=", key).execute();
  }
}

async function tagLinks(database: Database): Promise<void> {
  for await (const { key, value } of listItems<{ email: string }>(database, "link")) {
    const changes = { tag: `link:${hashSecret(value.email)}` };
    await database.updateTable("items").set(changes).where("key", "=", key).execute();
  }
}

async function extendTables({ schema }: Database): Promise<void> {
  for (const name of ["is_id_replaced", "is_reset_guarded", "requested_code_serial"]) {
    await schema.alterTable("accounts").addColumn(name, "integer", zeroByDefault).execute();
  }
  for (const name of ["id_salt", "browser_id"]) {
    await schema.alterTable("sessions").addColumn(name, "text").execute();
  }
  await schema.createIndex("sessions_by_browser_id").on("sessions").column("browser_id").execute();
  await schema.alterTable("grants").addColumn("expiry_time", "double precision").execute();
  await schema
    .createTable("messages")
    .addColumn("id", "text", (column) => column.primaryKey())
    .addColumn("content", "text", required)
    .addColumn("request_time", "double precision", required)
    .addColumn("due_time", "double precision", required)
    .execute();
  await schema.createIndex("messages_by_due_time").on("messages").column("due_time").execute();
}

/** A logout finds a browser's claims and permits by their tag. Only a claim's value names the browser. */
async function bindLinksToBrowsers(database: Database): Promise<void> {
  for await (const { key, value: browserId } of listItems<string>(database, "claim")) {
    const changes = { tag: `claim:${hashSecret(browserId)}` };
    await database.updateTable("items").set(changes).where("key", "=", key).execute();
  }
  await database.deleteFrom("items").where("key", "like", "permit:%").execute();
}

/** Gives the tokens of release 0.2.0 the `sid` of their logout notice, which their ID tokens copy. */
async function addMissingSessionIds(database: Database, kind: string): Promise<void> {
  for await (const { key, value } of listItems<{ grantId: string; sid?: string }>(database, kind)) {
    if (value.sid) continue;
    const query = database.selectFrom("grants").select("sid").where("id", "=", value.grantId);
    const grant = await query.executeTakeFirst();
    if (!grant) continue;
    const changes = { value: JSON.stringify({ ...value, ...grant }) };
    await database.updateTable("items").set(changes).where("key", "=", key).execute();
  }
}
