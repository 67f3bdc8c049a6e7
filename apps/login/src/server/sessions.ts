import { createHmac } from "node:crypto";
import type { IncomingMessage } from "node:http";

import type { Request, Response } from "express";
import type { Token, Verifier } from "splitpass";

import { type AccountSummary, ApiError } from "../protocol.js";
import { type Account, type AccountRow, isCodeSaved } from "./accounts.js";
import { type Config, createSecret } from "./config.js";
import { Cookie } from "./cookies.js";
import type { Database } from "./database.js";
import { getSource } from "./events.js";
import { createCounter } from "./metrics.js";
import { hashSecret } from "./store.js";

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

  constructor(
    config: Config,
    private readonly database: Database,
    private readonly verifier: Verifier,
    private readonly lookupKey: string,
  ) {
    this.#lifetimeMs = config.sessionLifetimeHours * 3_600_000;
    this.#cookie = new Cookie("login-session", config.origin);
  }

  /**
   * Replaces the browser's session, and returns the id of the new one. A repeated login keeps the
   * id, so that the applications' tokens stay valid.
   */
  async start(request: Request, response: Response, account: Account, token: Token) {
    const secret = createSecret();
    const owner = { account_id: account.id, epoch: account.session_epoch };
    const login = {
      secret_hash: hashSecret(secret),
      token: JSON.stringify(token),
      login_time: Date.now(),
      expiry_time: Date.now() + this.#lifetimeMs,
      source: getSource(request),
    };
    let { id } = this.#readCookie(request);
    const renewed =
      id &&
      (await this.database
        .updateTable("sessions")
        .set(login)
        .where((where) => where.and({ id: hashSecret(id), ...owner }))
        .where("expiry_time", ">", Date.now())
        .returning("id")
        .executeTakeFirst());
    if (!renewed) {
      await this.end(request);
      id = createSecret();
      const row = { id: hashSecret(id), ...owner, ...login };
      await this.database.insertInto("sessions").values(row).execute();
    }
    this.#cookie.write(response, `${id}.${secret}`, this.#lifetimeMs);
    return hashSecret(id);
  }

  /**
   * Ends the browser's session, and returns its account's id. It needs no operator. It needs no
   * secret either, because the response that replaced the secret may have been lost.
   */
  async end(request: IncomingMessage): Promise<string | undefined> {
    const { id } = this.#readCookie(request);
    if (!id) return undefined;
    const query = this.database.deleteFrom("sessions").where("id", "=", hashSecret(id));
    return (await query.returning("account_id").executeTakeFirst())?.account_id;
  }

  /** Returns whether `end` would end a session. */
  async canEnd(request: IncomingMessage): Promise<boolean> {
    return (await this.#findByCookie(request)) !== undefined;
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
    return { email, username, codeSerial, isCodeSaved: isCodeSaved(account), codeKey };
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
