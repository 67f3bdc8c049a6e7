// Imported accounts and their decoys. The decoy fraction is in the database, so that all instances
// give the same answers, and only an import raises it, because only then do real answers become `true`.

import { randomUUID } from "node:crypto";
import { setImmediate } from "node:timers/promises";

import Sqlite from "better-sqlite3";
import { sql } from "kysely";
import { LegacyAccounts } from "splitpass";

import { type Config, readTextFile } from "./config.js";
import type { Database } from "./database.js";
import { PERMANENT_LIFETIME_MS, Store } from "./store.js";

const KEY = "parts-per-million";
const MILLION = 1_000_000;
/** Usernames are pseudorandom, so the first ones in their index are a uniform sample. */
const SAMPLE_SIZE = 10_000;
/** The fixed default of release 0.2.0, which may have answered for a database that has logins. */
const PREVIOUS_FRACTION = 0.5;
/** At one batch a second, a pass over 40 million accounts takes a day. */
const SALT_BATCH_SIZE = 500;

export async function openLegacyAccounts(config: Config, database: Database, cluster: string) {
  if (!config.legacy) return undefined;
  const { decoyFraction } = config.legacy;
  const table = new Sqlite(config.legacy.table, { fileMustExist: true });
  const accounts = await LegacyAccounts.open({
    cluster,
    migrationKey: readTextFile(config.legacy.migrationKeyFile),
    table,
    decoyFraction,
    registrarKey: readTextFile(config.registrarKeyFile),
  });
  await lowerDecoyFraction(config, database);

  async function readFraction(): Promise<number> {
    const store = new Store(database, "decoys");
    let item = await store.find(KEY);
    // With a fraction of 1, `false` would prove an account as soon as one user has moved.
    if (item?.counter === MILLION) {
      await lowerDecoyFraction(config, database);
      item = await store.find(KEY);
    }
    return item ? item.counter / MILLION : PREVIOUS_FRACTION;
  }

  return {
    isPending: async (id: string) =>
      accounts.isPending(id, decoyFraction ?? (await readFraction())),
    getRowKey: (id: string) => Buffer.from(accounts.getRowKey(id)).toString("hex"),
    eraseSalts: await createSaltEraser(database, accounts, table),
    checkPassword: accounts.checkPassword.bind(accounts),
    deleteAccount: accounts.deleteAccount.bind(accounts),
  };
}

/**
 * Returns a function that visits the next accounts, in a cycle, and erases the salts that no account
 * needs. A table has those if it is a restored backup, or if the users moved at another instance.
 */
async function createSaltEraser(
  database: Database,
  accounts: LegacyAccounts,
  table: Sqlite.Database,
) {
  const pendingQuery = table.prepare("SELECT 1 FROM pending WHERE key = ?");
  const query = database
    .selectFrom("accounts")
    .select(["id", "has_legacy_account", "legacy_row_key"]);
  // With a random start, frequent restarts leave out no account.
  const startQuery = query.where("username", ">", randomUUID()).orderBy("username").limit(1);
  let lastId = (await startQuery.executeTakeFirst())?.id ?? "";
  return async () => {
    const rows = await query
      .where("id", ">", lastId)
      .orderBy("id")
      .limit(SALT_BATCH_SIZE)
      .execute();
    for (const { id, legacy_row_key: hex } of rows.filter((row) => !row.has_legacy_account)) {
      const rowKey = hex ? Buffer.from(hex, "hex") : accounts.getRowKey(id);
      if (pendingQuery.get(rowKey)) accounts.eraseSalt(rowKey);
      // Both calls block the thread.
      await setImmediate();
    }
    lastId = rows[SALT_BATCH_SIZE - 1]?.id ?? "";
  };
}

/** Lowers the stored fraction to `legacy.decoyFraction`, or else to that of the pending accounts. */
export async function lowerDecoyFraction({ legacy }: Config, database: Database): Promise<void> {
  if (!legacy) return;
  await database.transaction().execute((transaction) =>
    updateFraction(transaction, ({ stored, pending, hasLogins }) => {
      const { decoyFraction } = legacy;
      if (decoyFraction !== undefined) return Math.min(stored ?? 1, decoyFraction);
      return Math.min(stored ?? (hasLogins ? PREVIOUS_FRACTION : 1), pending);
    }),
  );
}

/** Must end the `transaction` that adds pending accounts, so that their decoys appear with them. */
export function raiseDecoyFraction(transaction: Database): Promise<void> {
  return updateFraction(transaction, ({ stored = 0, pending }) => Math.max(stored, pending));
}

async function updateFraction(
  transaction: Database,
  chooseFraction: (state: { stored?: number; pending: number; hasLogins: boolean }) => number,
): Promise<void> {
  const store = new Store<null>(transaction, "decoys");
  // This also locks an existing item, so no import commits between the sample and the update.
  const isNew = await store.add(KEY, null, PERMANENT_LIFETIME_MS);
  const sample = transaction
    .selectFrom("accounts")
    .select(["has_legacy_account", "subject"])
    .where("email", "is not", null)
    .orderBy("username")
    .limit(SAMPLE_SIZE);
  // pg returns a count as text.
  const { rowCount, loginCount, pendingCount } = await transaction
    .selectFrom(sample.as("sample"))
    .select([
      sql`count(*)`.as("rowCount"),
      sql`count(subject)`.as("loginCount"),
      sql`count(*) FILTER (WHERE has_legacy_account = 1 AND subject IS NULL)`.as("pendingCount"),
    ])
    .executeTakeFirstOrThrow();
  // Accounts outside a full sample may have moved. With a fraction of 1, `false` would prove one.
  const accountCount = Number(rowCount) + (Number(rowCount) === SAMPLE_SIZE ? 1 : 0);
  const item = isNew ? undefined : await store.find(KEY);
  const fraction = chooseFraction({
    stored: item && item.counter / MILLION,
    pending: accountCount ? Number(pendingCount) / accountCount : 1,
    hasLogins: Number(loginCount) > 0,
  });
  await store.setCounter(KEY, Math.round(fraction * MILLION));
}
