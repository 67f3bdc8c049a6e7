import type { IncomingMessage } from "node:http";

import type { Request, Response } from "express";
import type { Token, Verifier } from "splitpass";

import type { Account, Accounts } from "./accounts.js";
import { type Config, createSecret } from "./config.js";
import { Cookie } from "./cookies.js";
import type { Database } from "./database.js";
import { hashSecret, Store } from "./store.js";

interface SessionRecord {
  accountId: string;
  epoch: number;
  secretHash: string;
  loginTime: number;
  token: Token;
}

export interface Session {
  id: string;
  account: Account;
  loginTime: number;
}

/**
 * A browser's login. The relying parties' codes and tokens depend on it too. It ends with an
 * increment of the account's `session_epoch`, and when the cluster no longer has its password.
 */
export class Sessions {
  readonly lifetimeMs: number;
  readonly #store: Store<SessionRecord>;
  /** Holds `ID.SECRET`. Each login replaces the secret. */
  readonly #cookie: Cookie;

  constructor(
    config: Config,
    database: Database,
    private readonly accounts: Accounts,
    private readonly verifier: Verifier,
  ) {
    this.lifetimeMs = config.sessionLifetimeHours * 3_600_000;
    this.#store = new Store(database, "session");
    this.#cookie = new Cookie("login-session", config.origin);
  }

  /** A repeated login keeps the session's id, so that the relying parties' tokens stay valid. */
  async start(request: Request, response: Response, account: Account, token: Token) {
    const previous = await this.#readRecord(request);
    const isRenewal =
      previous?.record.accountId === account.id && previous.record.epoch === account.session_epoch;
    if (previous && !isRenewal) await this.#store.delete(previous.id);
    const [id, secret] = [isRenewal ? previous.id : createSecret(), createSecret()];
    const record = {
      accountId: account.id,
      epoch: account.session_epoch,
      secretHash: hashSecret(secret),
      loginTime: Date.now(),
      token,
    };
    await this.#store.set(id, record, this.lifetimeMs);
    this.#cookie.write(response, `${id}.${secret}`, this.lifetimeMs);
  }

  async findByRequest(request: IncomingMessage): Promise<Session | undefined> {
    const entry = await this.#readRecord(request);
    return entry && this.#validate(entry.id, entry.record);
  }

  async findById(id: string): Promise<Session | undefined> {
    const record = await this.#store.get(id);
    return record && this.#validate(id, record);
  }

  /** Ends the browser's session; with `accountId`, only if it is that account's. */
  async end(request: IncomingMessage, accountId?: string): Promise<void> {
    const entry = await this.#readRecord(request);
    if (entry && (accountId ?? entry.record.accountId) === entry.record.accountId) {
      await this.#store.delete(entry.id);
    }
  }

  async #readRecord(request: IncomingMessage) {
    const [id, secret] = this.#cookie.read(request)?.split(".") ?? [];
    if (!id || !secret) return undefined;
    const record = await this.#store.get(id);
    return record?.secretHash === hashSecret(secret) ? { id, record } : undefined;
  }

  async #validate(id: string, record: SessionRecord): Promise<Session | undefined> {
    const account = await this.accounts.findById(record.accountId);
    const isValid =
      account?.session_epoch === record.epoch && (await this.verifier.isCurrent(record.token));
    return isValid ? { id, account, loginTime: record.loginTime } : undefined;
  }
}
