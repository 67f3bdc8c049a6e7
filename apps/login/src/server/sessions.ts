import { createHmac } from "node:crypto";
import type { IncomingMessage } from "node:http";

import type { Request, Response } from "express";
import type { ExpressionBuilder } from "kysely";
import type { Token, Verifier } from "splitpass";

import { type AccountSummary, ApiError } from "../protocol.js";
import { type Account, type AccountRow, getLatestCodeSerial, isCodeSaved } from "./accounts.js";
import { type Config, createSecret } from "./config.js";
import { BrowserCookie, Cookie } from "./cookies.js";
import type { Database, Tables } from "./database.js";
import { createCounter } from "./metrics.js";
import { getSource } from "./source.js";
import { hashSecret } from "./store.js";
import { acquireLock } from "./transactions.js";

export interface Session {
  id: string;
  account: Account;
  loginTime: number;
  /** The JSON of the cluster's token. */
  token: string;
}

const countCheck = createCounter(
  "session_checks",
  "Requests to the operators about a session's password",
  "result",
  ["current", "replaced", "unavailable"],
);

/**
 * A browser's one login. Every page, code and token depends on it. It ends when its row is deleted,
 * with an increment of the account's `session_epoch`, and when the cluster no longer has its password.
 */
export class Sessions {
  readonly #lifetimeMs: number;
  /** Holds `ID.SECRET`. Each login replaces the secret. */
  readonly #cookie: Cookie;
  /** Finds the session of a browser that has not received `#cookie`, as after overlapping logins. */
  readonly #browserCookie: BrowserCookie;

  constructor(
    config: Config,
    private readonly database: Database,
    private readonly verifier: Verifier,
    private readonly lookupKey: string,
  ) {
    this.#lifetimeMs = config.sessionLifetimeHours * 3_600_000;
    this.#cookie = new Cookie("login-session", config.origin);
    this.#browserCookie = new BrowserCookie(config.origin);
  }

  /** Orders the browser's logins and logouts. It must be the transaction's first lock. */
  async lockBrowser(request: IncomingMessage): Promise<void> {
    const browserId = this.#browserCookie.readId(request);
    if (browserId) await acquireLock(this.database, `browser ${browserId}`);
  }

  /**
   * Replaces the browser's session, after `lockBrowser`. A repeated login keeps the id, so that the
   * applications' tokens stay valid. Call the result's `writeCookies` after the commit.
   */
  async start(request: Request, account: Account, token: Token) {
    const browserSecret = this.#browserCookie.read(request) || createSecret();
    const deriveId = (salt: string) =>
      createHmac("sha256", browserSecret).update(salt).digest("base64url");
    const query = this.database.selectFrom("sessions").selectAll();
    const rows = await query.where(this.#matchBrowser(request)).execute();
    const renewable = rows.find(
      (row) =>
        row.account_id === account.id &&
        row.epoch === account.session_epoch &&
        row.expiry_time > Date.now(),
    );
    const salt = renewable?.id_salt ?? createSecret();
    // A session's id differs from the derived one if it began with another `browserSecret`.
    const cookieId = this.#readCookie(request).id;
    const id = hashSecret(cookieId) === renewable?.id ? cookieId : deriveId(salt);
    const secret = createSecret();
    const row = {
      id: hashSecret(id),
      id_salt: salt,
      browser_id: hashSecret(browserSecret),
      account_id: account.id,
      epoch: account.session_epoch,
      secret_hash: hashSecret(secret),
      token: JSON.stringify(token),
      login_time: Date.now(),
      expiry_time: Date.now() + this.#lifetimeMs,
      source: getSource(request),
    };
    for (const other of rows.filter((other) => other.id !== row.id)) {
      await this.database.deleteFrom("sessions").where("id", "=", other.id).execute();
    }
    await this.database
      .insertInto("sessions")
      .values(row)
      .onConflict((conflict) => conflict.column("id").doUpdateSet(row))
      .execute();
    const writeCookies = (response: Response) => {
      this.#cookie.write(response, `${id}.${secret}`, this.#lifetimeMs);
      this.#browserCookie.write(response, browserSecret, this.#lifetimeMs);
    };
    return { id: row.id, account, writeCookies };
  }

  /**
   * Ends the browser's session, and returns its account's id. It needs no operator. It needs no
   * secret either, because the response that replaced the secret may have been lost.
   */
  async end(request: IncomingMessage): Promise<string[]> {
    const query = this.database.deleteFrom("sessions").where(this.#matchBrowser(request));
    return (await query.returning("account_id").execute()).map((row) => row.account_id);
  }

  /** Returns whether `end` would end a session. */
  async canEnd(request: IncomingMessage): Promise<boolean> {
    const query = this.#selectSessions().where(this.#matchBrowser(request));
    return (await query.executeTakeFirst()) !== undefined;
  }

  /** Returns the browser's session, if three operators confirm its password. */
  async find(request: IncomingMessage): Promise<Session | undefined> {
    const session = await this.findUnconfirmed(request);
    return session && (await this.confirm(session)) ? session : undefined;
  }

  /** Asks no operator, so the result must give no access before `confirm`. */
  async findUnconfirmed(request: IncomingMessage): Promise<Session | undefined> {
    const row = await this.#findByCookie(request);
    const isOwner = row?.secret_hash === hashSecret(this.#readCookie(request).secret);
    return isOwner ? parseRow(row) : undefined;
  }

  /** Returns a grant's client and its unconfirmed session, unless either has ended. */
  async findByGrant(grantId: string): Promise<{ clientId: string; session: Session } | undefined> {
    const row = await this.#selectSessions()
      .innerJoin("grants", "grants.session_id", "sessions.id")
      .select("client_id")
      .where("grants.id", "=", grantId)
      .where("is_revoked", "=", 0)
      .executeTakeFirst();
    return row && { clientId: row.client_id, session: parseRow(row) };
  }

  /** Asks the operators whether the password is current. If not, all of its sessions end. */
  async confirm({
    account,
    token,
  }: {
    account: Pick<Account, "id" | "session_epoch">;
    token: string;
  }): Promise<boolean> {
    const isCurrent = await this.verifier.isCurrent(JSON.parse(token) as Token).catch(() => {
      countCheck("unavailable");
      throw new ApiError("unavailable");
    });
    countCheck(isCurrent ? "current" : "replaced");
    if (isCurrent) return true;
    await this.database
      .deleteFrom("sessions")
      .where("account_id", "=", account.id)
      .where("epoch", "<=", account.session_epoch)
      .execute();
    return false;
  }

  summarize({ id, account }: Pick<Session, "id" | "account">): AccountSummary {
    const { email, username, code_serial: codeSerial } = account;
    const codeKey = createHmac("sha256", this.lookupKey).update(`code-key ${id}`).digest("base64");
    const latestCodeSerial = getLatestCodeSerial(account);
    const codeState = { codeSerial, latestCodeSerial, isCodeSaved: isCodeSaved(account) };
    return { email, username, ...codeState, codeKey };
  }

  #matchBrowser(request: IncomingMessage) {
    const id = hashSecret(this.#readCookie(request).id);
    const browserId = this.#browserCookie.readId(request) ?? "";
    return (where: ExpressionBuilder<Tables, "sessions">) =>
      where("sessions.id", "=", id).or("sessions.browser_id", "=", browserId);
  }

  #selectSessions() {
    return selectValidSessions(this.database)
      .selectAll("accounts")
      .select(["sessions.id as session_id", "secret_hash", "login_time", "token"]);
  }

  async #findByCookie(request: IncomingMessage) {
    const { id } = this.#readCookie(request);
    if (!id) return undefined;
    return this.#selectSessions().where("sessions.id", "=", hashSecret(id)).executeTakeFirst();
  }

  #readCookie(request: IncomingMessage): { id: string; secret: string } {
    const [id = "", secret = ""] = this.#cookie.read(request)?.split(".") ?? [];
    return { id, secret };
  }
}

export function selectValidSessions(database: Database, time = Date.now()) {
  return database
    .selectFrom("sessions")
    .innerJoin("accounts", "accounts.id", "sessions.account_id")
    .whereRef("epoch", "=", "session_epoch")
    .where("email", "is not", null)
    .where("sessions.expiry_time", ">", time);
}

function parseRow(row: AccountRow & { session_id: string; login_time: number; token: string }) {
  return {
    id: row.session_id,
    account: row as Account,
    loginTime: row.login_time,
    token: row.token,
  };
}
