// The provider's calls at an imported user's first login. `crates/splitpass-import` writes the
// table and has the same calls; `docs/guide/import.md` specifies the table.

import { randomBytes } from "node:crypto";
import { setTimeout } from "node:timers/promises";

import { checkText } from "../arguments.js";
import { BaseClient } from "../client.js";
import { describeError, SplitpassError } from "../error.js";
import type { Core } from "../generated/splitpass.js";
import type { CommonOptions } from "../types.js";
import { environment } from "./environment.js";
import { computeDigests, type HashParameters } from "./legacy-hash.js";

/** A `Database` of the package `better-sqlite3`, or a `DatabaseSync` of `node:sqlite`. */
export interface SqliteConnection {
  exec(sql: string): unknown;
  prepare(sql: string): { get(...values: Uint8Array[]): unknown };
}

export interface LegacyAccountsOptions extends CommonOptions {
  /** The text of the key file that `splitpass import` created. */
  migrationKey: string;
  /** A writable connection to the table that `splitpass import` wrote. The caller closes it. */
  table: SqliteConnection;
  /** The fraction of unknown ids that `isPending` reports as pending. Default: 0.5. */
  decoyFraction?: number;
  /** The text of a registrar's key file. `deleteAccount` needs it where changes require a ticket. */
  registrarKey?: string;
}

export interface LegacyLogin {
  /**
   * The password of the legacy account. **Never store it**: with the table and the migration key, it
   * is an offline test of the user's password. Give it to the page, and have it sent back.
   */
  deletionKey: string;
}

/** What the migration key derives for one user. */
interface LegacyAccount {
  rowKey: Uint8Array;
  username: string;
  password: string;
  /** Pseudorandom, from 0 to 1. */
  fraction: number;
  /** Binds a table to the key and the cluster. */
  fingerprint: Uint8Array;
}

/** The same statements work on both. */
const FORMAT_VERSIONS = [1, 2];
const BUSY_TIMEOUT_MS = 5000;
const CHECKPOINT_INTERVAL_MS = 100;
const MAX_PASSWORD_BYTES = 64 << 10;
/** No application has this audience, so none accepts the token of a legacy account. */
const AUDIENCE = "splitpass/legacy";
/** The generator of ristretto255. Nothing uses the session key of a legacy login. */
const APPLICATION_KEY = "e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76";

/** A client whose passwords are random keys. It runs no Argon2 and keeps no device key. */
class LegacyClient extends BaseClient {
  declare core: Core;

  static create(options: CommonOptions): Promise<LegacyClient> {
    const storage = { get: () => undefined, set: () => undefined };
    return BaseClient.open(environment, { ...options, storage }, (runtime) => {
      runtime.host.stretch = (bytes) => ({ result: Promise.resolve(bytes), cancel() {} });
      return Object.assign(new LegacyClient(runtime, storage), { core: runtime.core });
    });
  }
}

/** The accounts that `splitpass import` created. Ids are compared trimmed and in NFC. */
export class LegacyAccounts {
  readonly #client: LegacyClient;
  readonly #key: string;
  readonly #table: SqliteConnection;
  readonly #decoyFraction: number;
  readonly #registrarKey: string | undefined;

  private constructor(client: LegacyClient, options: LegacyAccountsOptions) {
    this.#client = client;
    this.#key = checkText("migrationKey", options.migrationKey);
    this.#table = options.table;
    this.#registrarKey = options.registrarKey && checkText("registrarKey", options.registrarKey);
    this.#decoyFraction = options.decoyFraction ?? 0.5;
    if (!(this.#decoyFraction >= 0 && this.#decoyFraction <= 1)) {
      throw createInputError("decoyFraction must be a number from 0 to 1");
    }
  }

  /** Checks that the table belongs to the key and the cluster. It contacts no operator. */
  static async open(options: LegacyAccountsOptions): Promise<LegacyAccounts> {
    const accounts = new LegacyAccounts(await LegacyClient.create(options), options);
    accounts.#checkTable();
    accounts.#execute(
      `PRAGMA synchronous = FULL; PRAGMA secure_delete = ON; PRAGMA busy_timeout = ${BUSY_TIMEOUT_MS}`,
    );
    return accounts;
  }

  /**
   * Returns whether `id` was imported and has not moved. An unknown id may be a decoy, so do not
   * ask about a user with a Splitpass account.
   */
  // eslint-disable-next-line @typescript-eslint/require-await -- every failure is a rejection
  async isPending(id: string, decoyFraction = this.#decoyFraction): Promise<boolean> {
    const { rowKey, fraction } = this.#deriveAccount(id);
    const query = `SELECT 1 AS isPending FROM pending WHERE key = ?
      UNION ALL SELECT 0 FROM moved WHERE key = ?`;
    const row = this.#readRow<{ isPending: number }>(query, rowKey, rowKey);
    return row ? Boolean(row.isPending) : fraction < decoyFraction;
  }

  /**
   * Hashes the exact bytes of `password`, and logs in to the legacy account of `id`. It rejects as a
   * login does, and a wrong password counts against the guess limit. An unknown or moved id costs
   * the same work, and gives `invalid_credentials`.
   */
  async checkPassword(id: string, password: string | Uint8Array): Promise<LegacyLogin> {
    const { rowKey, username } = this.#deriveAccount(id);
    const bytes = Buffer.from(
      password instanceof Uint8Array ? password : checkText("password", password),
    );
    if (bytes.length > MAX_PASSWORD_BYTES) {
      throw createInputError(`the password has more than ${MAX_PASSWORD_BYTES} bytes`);
    }
    type Row = { key: Uint8Array; parameters: string };
    const query = "SELECT key, parameters FROM pending WHERE key >= ? ORDER BY key LIMIT 1";
    const row = this.#readRow<Row>(query, rowKey) ?? this.#readRow<Row>(query, Buffer.alloc(1));
    const digests = row ? await hashPassword(row.parameters, bytes) : [undefined];
    const isOwnRow = row && Buffer.compare(rowKey, row.key) === 0;
    for (;;) {
      const digest = digests.shift();
      // No imported digest is empty.
      const deletionKey = this.#deriveAccount(id, isOwnRow ? digest : undefined).password;
      const nonce = randomBytes(32).toString("hex");
      try {
        await this.#client.login(username, deletionKey, {
          audience: AUDIENCE,
          challenge: { audience: AUDIENCE, nonce, publicKey: APPLICATION_KEY },
        });
        return { deletionKey };
      } catch (error) {
        const isWrong = error instanceof SplitpassError && error.code === "invalid_credentials";
        if (!isWrong || digests.length === 0) throw error;
      }
    }
  }

  /**
   * Ends the legacy password of `id` for good. Call it after the user's first verified login to the
   * new account, and when the user is reset or removed. It can be repeated.
   * It first erases the salt. With a `deletionKey`, it then deletes the legacy account.
   */
  async deleteAccount(id: string, deletionKey?: string): Promise<void> {
    const { rowKey, username } = this.#deriveAccount(id);
    this.#recordMove(rowKey);
    let isErased = this.#truncateLog();
    try {
      // A repetition of the call may lack the key, so a delayed erasure does not stop the deletion.
      if (deletionKey !== undefined) await this.#deleteFromCluster(username, deletionKey);
    } finally {
      const deadline = performance.now() + BUSY_TIMEOUT_MS;
      while (!isErased && performance.now() < deadline) {
        await setTimeout(CHECKPOINT_INTERVAL_MS);
        isErased = this.#truncateLog();
      }
    }
    if (!isErased) throw createErasureError();
  }

  getRowKey(id: string): Uint8Array {
    return this.#deriveAccount(id).rowKey;
  }

  /** Records the move in the table. It contacts no operator, and waits for no reader of the table. */
  eraseSalt(rowKey: Uint8Array): void {
    this.#recordMove(rowKey);
    if (!this.#truncateLog()) throw createErasureError();
  }

  async #deleteFromCluster(username: string, deletionKey: string): Promise<void> {
    const issuer = this.#client.core;
    const ticket =
      this.#registrarKey && issuer.isChangeRequired()
        ? (issuer.issueTicket(this.#registrarKey, username, "change", undefined) as string)
        : undefined;
    try {
      await this.#client.delete(username, deletionKey, { ticket });
    } catch (error) {
      if (!ticket && issuer.isChangeRequired()) {
        throw createInputError("the cluster requires change tickets, which need registrarKey");
      }
      // Another call has deleted the account.
      const code = error instanceof SplitpassError && error.code;
      if (code !== "invalid_credentials" && code !== "conflict") throw error;
    }
  }

  #recordMove(rowKey: Uint8Array): void {
    const key = `x'${Buffer.from(rowKey).toString("hex")}'`;
    this.#execute("BEGIN IMMEDIATE");
    try {
      this.#execute(`INSERT OR IGNORE INTO moved VALUES (${key});
        DELETE FROM pending WHERE key = ${key}; COMMIT`);
    } catch (error) {
      try {
        this.#execute("ROLLBACK");
      } catch {
        // After some errors, such as a full disk, SQLite has ended the transaction itself.
      }
      throw error;
    }
  }

  /**
   * Returns whether the checkpoint completed. Until one does, the database file has the old page, and
   * the log may have earlier ones. A wait for readers would block the thread.
   */
  #truncateLog(): boolean {
    this.#execute("PRAGMA busy_timeout = 0");
    try {
      return !this.#readRow<{ busy: number }>("PRAGMA wal_checkpoint(TRUNCATE)")?.busy;
    } finally {
      this.#execute(`PRAGMA busy_timeout = ${BUSY_TIMEOUT_MS}`);
    }
  }

  #checkTable(): void {
    let row;
    try {
      const query = "SELECT format_version AS version, fingerprint FROM migration";
      row = this.#readRow<{ version: number; fingerprint: Uint8Array }>(query);
    } catch (error) {
      const { message } = error as SplitpassError;
      // The drivers' error codes differ, and SQLite's message does not.
      if (message.includes("is locked")) throw error;
      throw createInputError(`table must be a connection to an import's table; ${message}`);
    }
    if (!row || !FORMAT_VERSIONS.includes(row.version)) {
      throw createInputError(`the table's format_version is ${row?.version}; expected 1 or 2`);
    }
    if (Buffer.compare(this.#deriveAccount("").fingerprint, row.fingerprint) !== 0) {
      throw createInputError("the table belongs to another migration key or cluster");
    }
  }

  #readRow<T>(query: string, ...values: Uint8Array[]): T | undefined {
    return useTable(() => this.#table.prepare(query).get(...values) as T | undefined);
  }

  #execute(statements: string): void {
    useTable(() => this.#table.exec(statements));
  }

  #deriveAccount(id: string, digest: Uint8Array = new Uint8Array()): LegacyAccount {
    const { core } = this.#client;
    return core.deriveLegacyAccount(this.#key, checkText("id", id), digest) as LegacyAccount;
  }
}

async function hashPassword(parameters: string, password: Buffer): Promise<Buffer[]> {
  try {
    return await computeDigests(JSON.parse(parameters) as HashParameters, password);
  } catch (error) {
    if (error instanceof SplitpassError) throw error;
    // The message of a syntax error would quote the salt.
    const cause = error instanceof SyntaxError ? "a row is malformed" : describeError(error);
    throw new SplitpassError("unavailable", `the legacy hash failed: ${cause}`);
  }
}

function useTable<T>(use: () => T): T {
  try {
    return use();
  } catch (error) {
    throw new SplitpassError("unavailable", `the table failed: ${describeError(error)}`);
  }
}

function createErasureError(): SplitpassError {
  return new SplitpassError("unavailable", "another connection delays the erasure of a salt");
}

function createInputError(message: string): SplitpassError {
  return new SplitpassError("invalid_input", message);
}
