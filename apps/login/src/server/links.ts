import type { Request, Response } from "express";

import { ApiError, type LinkPurpose } from "../protocol.js";
import { type Account, type Accounts, refuseSuspended } from "./accounts.js";
import { createSecret } from "./config.js";
import { Cookie } from "./cookies.js";
import type { Database } from "./database.js";
import { hashSecret, Store } from "./store.js";

const LINK_LIFETIME_MS = 3_600_000;
const PERMIT_LIFETIME_MS = 900_000;
export const MAILS_PER_ADDRESS = 3;

export interface Link {
  purpose: LinkPurpose;
  /** The address that the link was sent to. */
  email: string;
  /** Absent from a sign-up link, whose account is created when the link is claimed. */
  accountId?: string;
  epoch: number;
  returnPath: string;
}

/**
 * E-mailed links, and the permits of the browsers that used one.
 *
 * Opening a link changes nothing, so a mail scanner cannot use it up. The first browser that submits
 * the link's form claims it, and can repeat its steps after a failure. A completed login spends it.
 */
export class Links {
  readonly #links: Store<Link>;
  readonly #claims: Store<string>;
  readonly #quotas: Store<null>;
  readonly #permits: Store<true>;
  readonly #browserCookie: Cookie;

  constructor(
    private readonly origin: string,
    database: Database,
    private readonly accounts: Accounts,
  ) {
    this.#links = new Store(database, "link");
    this.#claims = new Store(database, "claim");
    this.#quotas = new Store(database, "quota");
    this.#permits = new Store(database, "permit");
    this.#browserCookie = new Cookie("login-browser", origin);
  }

  identifyBrowser(request: Request, response: Response): void {
    if (!this.#browserCookie.read(request)) this.#browserCookie.write(response, createSecret());
  }

  /**
   * Returns the URL of a new link, or `undefined` if the address has had its quota. A quota lasts
   * no longer than its links, so whoever exhausts it leaves valid links in the owner's mailbox.
   * A link to a new address serves only the account that requested it, so each has its own quota.
   *
   * The URL ends with `retryPath`, the page that gives a new link, because the service forgets
   * an expired one.
   */
  async create(link: Link, retryPath: string): Promise<string | undefined> {
    const quotaKey = getQuotaKey(link);
    await this.#quotas.add(quotaKey, null, LINK_LIFETIME_MS, link.email);
    if (((await this.#quotas.incrementCounter(quotaKey)) ?? 0) > MAILS_PER_ADDRESS) return;
    const token = createSecret();
    await this.#links.set(token, link, LINK_LIFETIME_MS, link.email);
    // A fragment reaches no server log and no Referer header.
    return `${this.origin}/link#${token}${retryPath}`;
  }

  async inspect(request: Request, token: string): Promise<{ link: Link; account?: Account }> {
    const link = await this.#links.get(token);
    const claimant = await this.#claims.get(token);
    if (!link || (claimant && claimant !== this.#getBrowserId(request))) {
      throw new ApiError("invalid_link");
    }
    const account = link.accountId
      ? await this.accounts.findById(link.accountId)
      : (await this.accounts.lookUp(link.email)).account;
    const isCurrent = account ? account.link_epoch === link.epoch : !link.accountId;
    if (!isCurrent) throw new ApiError("invalid_link");
    refuseSuspended(account);
    return { link, account };
  }

  async claim(request: Request, token: string): Promise<{ link: Link; account: Account }> {
    await this.inspect(request, token);
    await this.#claims.add(token, this.#getBrowserId(request), LINK_LIFETIME_MS);
    const { link, ...rest } = await this.inspect(request, token); // Another browser may have won.
    const account = rest.account ?? (await this.accounts.findOrCreate(link.email));
    if (link.purpose !== "address") await this.addPermit(request, account, "mail");
    return { link, account };
  }

  async spend(token: string, link: Link): Promise<void> {
    await this.#links.delete(token);
    await this.#quotas.delete(getQuotaKey(link));
  }

  /** Records that the browser has just shown control of the account's address or legacy password. */
  addPermit(request: Request, account: Account, evidence: "mail" | "legacy"): Promise<void> {
    const key = this.#getPermitKey(request, account, evidence);
    return this.#permits.set(key, true, PERMIT_LIFETIME_MS);
  }

  async hasPermit(request: Request, account: Account, evidence: "mail" | "legacy") {
    return (await this.#permits.get(this.#getPermitKey(request, account, evidence))) === true;
  }

  /** Whatever ends an account's links also ends its permits. */
  #getPermitKey(request: Request, { id, link_epoch }: Account, evidence: string): string {
    return JSON.stringify([this.#getBrowserId(request), id, link_epoch, evidence]);
  }

  #getBrowserId(request: Request): string {
    const secret = this.#browserCookie.read(request);
    if (!secret) throw new ApiError("cookies_required");
    return hashSecret(secret);
  }
}

/** A user can increment the account's epoch, which must not allow more mail to another's address. */
function getQuotaKey({ purpose, email, accountId, epoch }: Link): string {
  return JSON.stringify([purpose, email, accountId, purpose === "address" ? 0 : epoch]);
}
