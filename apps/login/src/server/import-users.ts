import { createReadStream } from "node:fs";
import { pipeline } from "node:stream/promises";

import { type Info, parse } from "csv-parse";

import { Accounts, normalizeAddress } from "./accounts.js";
import { type Config, readSecrets } from "./config.js";
import { type Database, openDatabase } from "./database.js";

const BATCH_SIZE = 2000;
/** OpenID Connect allows at most 255 ASCII characters in `sub`. */
const ID_PATTERN = /^[\x20-\x7e]{1,255}$/;

interface Entry {
  line: number;
  id: string;
  email: string;
  is_email_verified: 0 | 1;
}

/**
 * Adds the users of a CSV file with the columns `id`, `email` and optionally `email_verified`.
 * An id that exists or was deleted is left alone, so the import can be repeated.
 */
export async function importUsers(config: Config, path: string) {
  const database = await openDatabase(config.database);
  const accounts = new Accounts(database, readSecrets(config.secretsFile).lookupKey);
  const counts = { added: 0, existing: 0, rejected: 0 };
  const reject = (line: unknown, reason: string) => {
    counts.rejected++;
    console.error(`${path}:${String(line)}: ${reason}`);
  };

  async function addBatch(entries: Entry[]): Promise<void> {
    const addedIds = await insertEntries(database, entries, (email) =>
      accounts.deriveUsername(email, 0),
    );
    const query = database.selectFrom("accounts").select(["id", "email", "subject"]);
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
      if (row?.email === entry.email && addedIds.delete(entry.id)) {
        counts.added++;
      } else if (row && (row.email === entry.email || !row.email || row.subject)) {
        counts.existing++;
      } else if (row) {
        reject(entry.line, "the id already has another address");
      } else {
        // The address is taken, or an account that has left it keeps its first username.
        const { username } = await accounts.lookUp(entry.email);
        if ((await insertEntries(database, [entry], () => username)).size > 0) counts.added++;
        else reject(entry.line, "another user has this address");
      }
    }
  }

  const parser = parse({
    bom: true,
    columns: normalizeHeader,
    delimiter: [",", ";", "\t", "|"],
    info: true,
    relax_column_count: true,
    skip_records_with_empty_values: true,
    skip_empty_lines: true,
    max_record_size: 1 << 20,
  });
  type Rows = AsyncIterable<{
    info: Info & { error?: unknown };
    record: Partial<Record<string, string>>;
  }>;
  await pipeline(createReadStream(path), parser, async (rows: Rows) => {
    let entries: Entry[] = [];
    for await (const { info, record } of rows) {
      const [id, email] = [record.id?.trim() ?? "", normalizeAddress(record.email ?? "")];
      const isVerified = /^(1|t|true|yes)$/i.test(record.email_verified?.trim() ?? "");
      if (info.error) reject(info.lines, "the row has another number of fields than the header");
      else if (!ID_PATTERN.test(id))
        reject(info.lines, "the id must have 1 to 255 ASCII characters");
      else if (/^\d[.,]\d+E\+\d+$/.test(id)) reject(info.lines, "a spreadsheet has rounded the id");
      else if (!email) reject(info.lines, "the column email holds no address in UTF-8");
      else entries.push({ line: info.lines, id, email, is_email_verified: isVerified ? 1 : 0 });
      if (entries.length === BATCH_SIZE) {
        await addBatch(entries);
        entries = [];
        if (process.stderr.isTTY) process.stderr.write(`line ${info.lines}\r`);
      }
    }
    if (entries.length > 0) await addBatch(entries);
  }).finally(() => database.destroy());
  return counts;
}

function normalizeHeader(header: string[]): string[] {
  const names = header.map((name) => name.trim().toLowerCase());
  const missingName = ["id", "email"].find((name) => !names.includes(name));
  if (missingName) throw new Error(`the first line names no column "${missingName}"`);
  return names;
}

/** Returns the ids of the entries that conflict with no row. */
async function insertEntries(
  database: Database,
  entries: Entry[],
  getUsername: (email: string) => string,
): Promise<Set<string>> {
  const rows = await database
    .insertInto("accounts")
    .values(
      entries.map(({ id, email, is_email_verified }) => ({
        id,
        email,
        is_email_verified,
        username: getUsername(email),
        has_legacy_account: 1,
      })),
    )
    .onConflict((conflict) => conflict.doNothing())
    .returning("id")
    .execute();
  return new Set(rows.map(({ id }) => id));
}
