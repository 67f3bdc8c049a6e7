import { createHmac, randomUUID } from "node:crypto";
import { domainToASCII } from "node:url";

import { type Selectable, sql, type UpdateObject } from "kysely";

import { ApiError } from "../protocol.js";
import type { AccountTable, Database, GrantTable } from "./database.js";
import { Store } from "./store.js";
import { acquireLock, ensureTransaction, isPostgresql } from "./transactions.js";

export type AccountRow = Selectable<AccountTable>;
/** An account that has not been deleted. */
export type Account = AccountRow & { email: string; username: string };
type Changes = UpdateObject<{ accounts: AccountTable }, "accounts">;

/** How many of an address's usernames one query tests. */
const CANDIDATE_COUNT = 8;
/** Direction marks, zero-width spaces and the like, which copied text often has. */
const INVISIBLE_PATTERN = /(?=\p{Cf})\p{Default_Ignorable_Code_Point}/gu;
const ADDRESS_PATTERN = /^([^\s\p{C}\ufffd@"(),:;<>[\\\]]+)@([\p{L}\p{M}\p{N}.-]+)$/u;

/** Returns the one spelling that is stored and that mail goes to, or `undefined` for no address. */
export function normalizeAddress(text: string): string | undefined {
  const visibleText = text.replace(INVISIBLE_PATTERN, "").trim().toLowerCase().normalize();
  const [, localPart, domain] = ADDRESS_PATTERN.exec(visibleText) ?? [];
  const asciiDomain = domain && domainToASCII(domain);
  const address = `${localPart}@${asciiDomain}`;
  return asciiDomain && address.length <= 254 ? address : undefined;
}

/**
 * Returns why no mail can reach a normalized address, if so. A login needs no mail, so an imported
 * user with such an address keeps the account.
 */
export function findAddressProblem(address: string): string | undefined {
  const [localPart = "", domain = ""] = address.split("@");
  if (address.includes("..")) return "An address cannot have two dots in a row.";
  if (/^\.|\.$|\.@|@\./.test(address)) {
    return "An address cannot have a dot at its start, at its end or next to the @.";
  }
  if (Buffer.byteLength(localPart) > 64) return "The part before the @ is too long.";
  if (!/^([a-z\d]([a-z\d-]{0,61}[a-z\d])?\.)+[a-z][a-z\d-]{0,61}[a-z\d]$/.test(domain)) {
    return "The part after the @ must be a domain, such as example.com.";
  }
  return undefined;
}

export function refuseSuspended(account: AccountRow | undefined): void {
  if (account?.is_suspended) throw new ApiError("suspended");
}

export function isLive(row: AccountRow | undefined): row is Account {
  return Boolean(row?.email);
}

export function isUnmoved(account: Pick<Account, "has_legacy_account" | "subject">): boolean {
  return account.has_legacy_account === 1 && account.subject === null;
}

export function isCodeSaved(account: Account): boolean {
  return account.saved_code_serial === account.code_serial;
}

/** Returns the serial number of the newest recovery code that may exist. */
export function getLatestCodeSerial(account: Account): number {
  return Math.max(account.code_serial, account.requested_code_serial);
}

export function incrementColumn(name: keyof AccountTable | keyof GrantTable) {
  return sql<number>`${sql.ref(name)} + 1`;
}

/** A new address ends all sessions and links. */
export function createAddressChanges(email: string) {
  return {
    email,
    link_epoch: incrementColumn("link_epoch"),
    session_epoch: incrementColumn("session_epoch"),
  };
}

export class Accounts {
  constructor(
    private readonly database: Database,
    private readonly lookupKey: string,
  ) {}

  /** Reads a row, which no other transaction can then change until this one ends. */
  lockRow(column: "id" | "username" | "email", value: string): Promise<AccountRow | undefined> {
    return this.database
      .selectFrom("accounts")
      .selectAll()
      .where(column, "=", value)
      .$if(isPostgresql(this.database), (query) => query.forUpdate())
      .executeTakeFirst();
  }

  async findById(id: string): Promise<Account | undefined> {
    const query = this.database.selectFrom("accounts").selectAll().where("id", "=", id);
    const row = await query.executeTakeFirst();
    return isLive(row) ? row : undefined;
  }

  /**
   * Returns the account of `email` and its username. For an unknown address, the username is the
   * one that a sign-up would get, so that neither the answer nor its change reveals an account.
   */
  async lookUp(email: string): Promise<{ account?: Account; username: string }> {
    for (let firstIndex = 0; ; firstIndex += CANDIDATE_COUNT) {
      const candidates = Array.from({ length: CANDIDATE_COUNT }, (_, offset) =>
        this.deriveUsername(email, firstIndex + offset),
      );
      const rows = await this.database
        .selectFrom("accounts")
        .selectAll()
        .where((where) => where("email", "=", email).or("username", "in", candidates))
        .execute();
      const account = rows.filter(isLive).find((row) => row.email === email);
      const username =
        account?.username ?? candidates.find((name) => rows.every((row) => row.username !== name));
      if (username) return { account, username };
    }
  }

  async findOrCreate(email: string): Promise<Account> {
    for (;;) {
      const { account, username } = await this.lookUp(email);
      if (account) return account;
      await this.database
        .insertInto("accounts")
        .values({ id: randomUUID(), email, username, is_email_verified: 1, has_legacy_account: 0 })
        .onConflict((conflict) => conflict.doNothing())
        .execute();
    }
  }

  /** Deletes an unfinished sign-up of `email`, and returns whether it is free. Needs a transaction. */
  async vacateAddress(email: string): Promise<boolean> {
    const row = await this.lockRow("email", email);
    if (!row) return true;
    if (row.subject || row.has_legacy_account || row.is_suspended) return false;
    await this.update(row.id, { email: null, cleanup_time: Date.now() });
    return true;
  }

  /** Changes an account that this transaction has locked, and that `changes` does not delete. */
  async updateLocked({ id }: Account, changes: Changes): Promise<Account> {
    return (await this.update(id, changes)) as Account;
  }

  /**
   * Changes the account if it is live, and returns the result. The same transaction deletes the
   * sessions, links and events that the change ends.
   */
  async update(id: string, changes: Changes): Promise<AccountRow | undefined> {
    const updateRow = (database: Database, values: Changes) =>
      database
        .updateTable("accounts")
        .set(values)
        .where("id", "=", id)
        .where("email", "is not", null)
        .returningAll()
        .executeTakeFirst();
    const { email, ...otherChanges } = changes;
    if (email === undefined && !changes.session_epoch) return updateRow(this.database, changes);

    return ensureTransaction(this.database, async (transaction) => {
      // The first statement writes, which locks the row, and returns the previous address.
      const row = await updateRow(transaction, otherChanges);
      if (!isLive(row)) return undefined;
      await transaction.deleteFrom("sessions").where("account_id", "=", id).execute();
      if (email === undefined) return row;
      // A sign-up link names no account, so no epoch can end it.
      await new Store(transaction, "link").deleteByTags([row.email]);
      if (email === null) {
        await new Store(transaction, "password-login").delete(id);
        await acquireLock(transaction, `events ${id}`);
        await transaction.deleteFrom("events").where("account_id", "=", id).execute();
      }
      const query = transaction.updateTable("accounts").set({ email }).where("id", "=", id);
      return query.returningAll().executeTakeFirst();
    });
  }

  /** A reset replaces the recovery code, so the next new password may come with a new one. */
  async expectReset(username: string): Promise<void> {
    await this.database
      .updateTable("accounts")
      .set({ is_change_pending: 0 })
      .where((where) => where.and({ username, is_change_pending: 1 }))
      .execute();
  }

  deriveUsername(email: string, index: number): string {
    return this.#computeMac(`username ${index} ${email}`);
  }

  /** Returns what stands for `id` in the log and after a deletion. */
  derivePseudonym(id: string): string {
    return this.#computeMac(`pseudonym ${id}`);
  }

  #computeMac(text: string): string {
    return createHmac("sha256", this.lookupKey).update(text).digest().toString("hex", 0, 16);
  }
}
