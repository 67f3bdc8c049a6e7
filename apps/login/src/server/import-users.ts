import { closeSync, openSync, readSync } from "node:fs";

import { Accounts, normalizeAddress } from "./accounts.js";
import { type Config, readSecrets } from "./config.js";
import { type Database, openDatabase } from "./database.js";
import { raiseDecoyFraction } from "./legacy.js";
import { UserReader } from "./parsers.js";

const BATCH_SIZE = 2000;
/** OpenID Connect allows at most 255 ASCII characters in `sub`. */
const ID_PATTERN = /^[\x20-\x7e]{1,255}$/;

interface Row {
  /** A number, or a range such as `2-4`. */
  line: string;
  /** Also that of a row with an error in another column. */
  id: string;
  user?: Pick<Entry, "email" | "is_email_verified" | "is_suspended">;
  error?: string;
}

interface Entry {
  line: string;
  id: string;
  pseudonym: string;
  email: string;
  is_email_verified: 0 | 1;
  is_suspended: 0 | 1;
}

/**
 * Adds the users of a CSV or JSON file with the columns `id` and `email`.
 * An id that exists or was deleted is left alone, so the import can be repeated.
 */
export async function importUsers(config: Config, path: string, ignoredColumns: string[]) {
  const database = await openDatabase(config.database);
  const accounts = new Accounts(database, readSecrets(config.secretsFile).lookupKey);
  const counts = { added: 0, existing: 0, rejected: 0 };
  // `splitpass import` may have taken the hash of such an id's first row.
  const rejectedIds = new Set<string>();
  const reject = ({ line, id }: { line: string; id: string }, reason: string) => {
    rejectedIds.add(id);
    counts.rejected++;
    console.error(`${path}:${line}: ${reason}`);
  };

  async function addBatch(entries: Entry[]): Promise<void> {
    const { addedIds, deletedIds } = await insertEntries(database, entries, (email) =>
      accounts.deriveUsername(email, 0),
    );
    const query = database
      .selectFrom("accounts")
      .select(["id", "email", "subject", "is_suspended"]);
    const rows = await query
      .where(
        "id",
        "in",
        entries.map(({ id }) => id),
      )
      .execute();
    const rowsById = new Map(rows.map((row) => [row.id, row]));
    for (const entry of entries) {
      const row = rowsById.get(entry.id);
      if (deletedIds.has(entry.id)) {
        counts.existing++;
      } else if (row?.email === entry.email && addedIds.delete(entry.id)) {
        counts.added++;
      } else if (row?.email && entry.is_suspended && !row.is_suspended) {
        reject(
          entry,
          "the user is disabled, but already has an active account: run suspend-account",
        );
      } else if (row && (row.email === entry.email || !row.email || row.subject)) {
        counts.existing++;
      } else if (row) {
        reject(entry, "the id already has another address");
      } else {
        // The address is taken, or an account that has left it keeps its first username.
        const { username } = await accounts.lookUp(entry.email);
        const retry = await insertEntries(database, [entry], () => username);
        if (retry.addedIds.size > 0) counts.added++;
        else reject(entry, "another user has this address");
      }
    }
  }

  /** Returns the entry, or the reason for its rejection. */
  function parseEntry({ line, id, user, error = "" }: Row): Entry | string {
    if (!user) return error;
    const email = normalizeAddress(user.email);
    if (!ID_PATTERN.test(id)) return "the id must have 1 to 255 ASCII characters";
    if (rejectedIds.has(id))
      return "an earlier row with this `id` was rejected, and may be another user's";
    if (!email) return "the column email holds no address";
    return { ...user, line, id, pseudonym: accounts.derivePseudonym(id), email };
  }

  /** Adds the first row of each id before the others, because its result decides about them. */
  async function addRows(rows: Row[]): Promise<void> {
    const [firstRows, laterRows] = [new Map<string, Row>(), new Array<Row>()];
    for (const row of rows) {
      if (firstRows.has(row.id)) laterRows.push(row);
      else firstRows.set(row.id, row);
    }
    for (const group of [firstRows.values(), laterRows]) {
      const entries: Entry[] = [];
      for (const row of group) {
        const entry = parseEntry(row);
        if (typeof entry === "string") reject(row, entry);
        else entries.push(entry);
      }
      if (entries.length > 0) await addBatch(entries);
    }
  }

  try {
    const rows: Row[] = [];
    for (const row of readRows(path, ignoredColumns)) {
      if (rows.push(row) < BATCH_SIZE) continue;
      await addRows(rows.splice(0));
      if (process.stderr.isTTY) process.stderr.write(`line ${row.line}\r`);
    }
    await addRows(rows);
  } finally {
    await database.destroy();
  }
  return counts;
}

/** Reads `path` with the parser of `splitpass import`, which is `crates/splitpass-rows`. */
function* readRows(path: string, ignoredColumns: string[]): Generator<Row> {
  const descriptor = openSync(path, "r");
  try {
    const reader = new UserReader((maxByteCount: number) => {
      const buffer = Buffer.alloc(maxByteCount);
      return buffer.subarray(0, readSync(descriptor, buffer));
    }, ignoredColumns);
    for (let json; (json = reader.readRow());) yield JSON.parse(json) as Row;
  } catch (error) {
    throw new Error(`cannot read ${path}: ${(error as Error).message}`);
  } finally {
    closeSync(descriptor);
  }
}

/** Adds the entries that conflict with no row and whose accounts were not deleted. */
function insertEntries(
  database: Database,
  entries: Entry[],
  getUsername: (email: string) => string,
) {
  // Compiled first, because a running service cannot write to SQLite during the transaction.
  const insertion = database
    .insertInto("accounts")
    .values(
      entries.map(({ id, email, is_email_verified, is_suspended }) => ({
        id,
        email,
        is_email_verified,
        is_suspended,
        username: getUsername(email),
        has_legacy_account: 1,
      })),
    )
    .onConflict((conflict) => conflict.doNothing())
    .returning("id")
    .compile();
  const idsByPseudonym = new Map(entries.map(({ id, pseudonym }) => [pseudonym, id]));

  return database.transaction().execute(async (transaction) => {
    const addedIds = new Set((await transaction.executeQuery(insertion)).rows.map(({ id }) => id));
    // This follows the insertion, because a concurrent deletion can replace an id until then.
    const query = transaction.selectFrom("accounts").select("id");
    const deletedIds = new Set<string>();
    for (const tombstone of await query.where("id", "in", [...idsByPseudonym.keys()]).execute()) {
      const id = idsByPseudonym.get(tombstone.id) ?? "";
      deletedIds.add(id);
      if (addedIds.delete(id))
        await transaction.deleteFrom("accounts").where("id", "=", id).execute();
    }
    if (addedIds.size > 0) await raiseDecoyFraction(transaction);
    return { addedIds, deletedIds };
  });
}
