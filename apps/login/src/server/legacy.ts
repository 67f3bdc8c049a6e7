// Imported accounts and their decoys. The decoy fraction is in the database, so that all instances
// give the same answers, and only an import raises it, because only then do real answers become `true`.

import { randomUUID } from "node:crypto";
import { setImmediate } from "node:timers/promises";

import Sqlite from "better-sqlite3";
import { LegacyAccounts } from "splitpass";

import { isUnmoved } from "./accounts.js";
import { type Config, readTextFile } from "./config.js";
import type { Database } from "./database.js";
import { PERMANENT_LIFETIME_MS, Store } from "./store.js";

const KEY = "percentage";
/** Usernames are pseudorandom, so the first ones in their index are a uniform sample. */
const SAMPLE_SIZE = 10_000;
/** The fixed default of release 0.2.0, which may have answered for a database that has logins. */
const PREVIOUS_PERCENTAGE = 50;
/** At one batch a second, a pass over 40 million accounts takes a day. */
const SALT_BATCH_SIZE = 500;

export async function openLegacyAccounts(config: Config, database: Database, cluster: string) {
  if (!config.legacy) return undefined;
  const options = {
    cluster,
    migrationKey: readTextFile(config.legacy.migrationKeyFile),
    table: new Sqlite(config.legacy.table, { fileMustExist: true }),
    decoyFraction: config.legacy.decoyFraction,
    registrarKey: readTextFile(config.registrarKeyFile),
  };
  const accounts = await LegacyAccounts.open(options);
  await lowerDecoyFraction(config, database);

  // A `LegacyAccounts` has one fraction, and the stored one changes at most 100 times.
  let latest = { decoyFraction: NaN, accounts };
  async function isPending(id: string): Promise<boolean> {
    if (options.decoyFraction !== undefined) return accounts.isPending(id);
    const item = await new Store(database, "decoys").find(KEY);
    const decoyFraction = (item?.counter ?? PREVIOUS_PERCENTAGE) / 100;
    if (decoyFraction !== latest.decoyFraction) {
      latest = {
        decoyFraction,
        accounts: await LegacyAccounts.open({ ...options, decoyFraction }),
      };
    }
    return latest.accounts.isPending(id);
  }

  const withoutDecoys = await LegacyAccounts.open({ ...options, decoyFraction: 0 });
  return {
    isPending,
    eraseSalts: await createSaltEraser(database, withoutDecoys),
    checkPassword: accounts.checkPassword.bind(accounts),
    deleteAccount: accounts.deleteAccount.bind(accounts),
  };
}

/**
 * Returns a function that visits the next accounts, in a cycle, and erases the salts that no account
 * needs. A table has those if it is a restored backup, or if the users moved at another instance.
 */
async function createSaltEraser(database: Database, accounts: LegacyAccounts) {
  const query = database.selectFrom("accounts").select(["id", "has_legacy_account"]);
  // With a random start, frequent restarts leave out no account.
  const startQuery = query.where("username", ">", randomUUID()).orderBy("username").limit(1);
  let lastId = (await startQuery.executeTakeFirst())?.id ?? "";
  return async () => {
    const rows = await query
      .where("id", ">", lastId)
      .orderBy("id")
      .limit(SALT_BATCH_SIZE)
      .execute();
    for (const { id } of rows.filter((row) => !row.has_legacy_account)) {
      if (await accounts.isPending(id)) await accounts.deleteAccount(id);
      // Both calls block the thread.
      await setImmediate();
    }
    lastId = rows[SALT_BATCH_SIZE - 1]?.id ?? "";
  };
}

/** Lowers the stored fraction to `legacy.decoyFraction`, or else to that of the pending accounts. */
export async function lowerDecoyFraction({ legacy }: Config, database: Database): Promise<void> {
  if (!legacy) return;
  const store = new Store<null>(database, "decoys");
  const lowerTo = (percentage: number) =>
    store.lowerCounter(KEY, null, percentage, PERMANENT_LIFETIME_MS);
  if (legacy.decoyFraction !== undefined) return lowerTo(Math.floor(100 * legacy.decoyFraction));

  const rows = await database
    .selectFrom("accounts")
    .select(["has_legacy_account", "subject"])
    .where("email", "is not", null)
    .orderBy("username")
    .limit(SAMPLE_SIZE)
    .execute();
  const pendingCount = rows.filter(isUnmoved).length;
  const isFresh = !rows.some((row) => row.subject);
  const limit = isFresh || (await store.find(KEY)) ? 100 : PREVIOUS_PERCENTAGE;
  const percentage = rows.length > 0 ? Math.ceil((100 * pendingCount) / rows.length) : 100;
  await lowerTo(Math.min(percentage, limit));
}

/** Derives the fraction anew, after an import has added pending accounts. */
export async function resetDecoyFraction(config: Config, database: Database): Promise<void> {
  const store = new Store<null>(database, "decoys");
  await store.delete(KEY);
  await store.lowerCounter(KEY, null, 100, PERMANENT_LIFETIME_MS);
  await lowerDecoyFraction(config, database);
}
