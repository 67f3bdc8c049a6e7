import type { Request, Response } from "express";

import { ApiError, type LinkPurpose } from "../protocol.js";
import { type Account, type Accounts, refuseSuspended } from "./accounts.js";
import { createSecret } from "./config.js";
import { BrowserCookie } from "./cookies.js";
import type { Database } from "./database.js";
import { hashSecret, Store } from "./store.js";
import { acquireLock } from "./transactions.js";

export const LINK_LIFETIME_MS = 3_600_000;
const PERMIT_LIFETIME_MS = 900_000;
export const MAILS_PER_ADDRESS = 3;
/** For all accounts together that ask to move to one address. */
export const MAILS_PER_NEW_ADDRESS = 5 * MAILS_PER_ADDRESS;
/** Replaces a claimant that has logged out. It is no browser's id. */
const ENDED_CLAIMANT = "ended";

export interface Link {
  purpose: LinkPurpose;
  /** The address that the link was sent to. */
  email: string;
  /** Absent from a sign-up link, whose account is created when the link is claimed. */
  accountId?: string;
  epoch: number;
  /** A link to a new address ends with the sessions, because one of them requested it. */
  sessionEpoch?: number;
  returnPath: string;
  isClaimed?: boolean;
}

/** An account's `password` link that was claimed last. */
interface ActiveLink {
  tokenHash: string;
  browserId: string;
}

/**
 * E-mailed links, and the permits of the browsers that used one.
 *
 * Opening a link changes nothing, so a mail scanner cannot use it up. The first browser that submits
 * the link's form claims it, and can repeat its steps after a failure. A completed login spends it.
 *
 * Of an account's claimed `password` links, only the last works. Its write voids the others' tickets,
 * and they get no new ones, so none of them can overwrite it.
 */
export class Links {
  readonly #links: Store<Link>;
  readonly #claims: Store<string>;
  readonly #activeLinks: Store<ActiveLink>;
  readonly #completions: Store<string>;
  readonly #quotas: Store<null>;
  readonly #permits: Store<number>;
  readonly #browserCookie: BrowserCookie;

  constructor(
    origin: string,
    private readonly database: Database,
    private readonly accounts: Accounts,
  ) {
    this.#links = new Store(database, "link");
    this.#claims = new Store(database, "claim");
    this.#activeLinks = new Store(database, "active-link");
    this.#completions = new Store(database, "completion");
    this.#quotas = new Store(database, "quota");
    this.#permits = new Store(database, "permit");
    this.#browserCookie = new BrowserCookie(origin);
  }

  identifyBrowser(request: Request, response: Response): void {
    if (!this.#browserCookie.read(request)) this.#browserCookie.write(response, createSecret());
  }

  /**
   * Stores a link to an account's own address, unless `MAILS_PER_ADDRESS` equivalent ones are unused
   * and valid. So whoever exhausts the quota leaves working links in the owner's mailbox or on their
   * way to it. Needs a transaction.
   */
  async create(token: string, link: Link): Promise<boolean> {
    await acquireLock(this.database, `links ${hashSecret(link.email)}`);
    const unusedLinks = (await this.#links.listByTag(link.email)).filter(
      ({ purpose, epoch, isClaimed }) =>
        purpose === link.purpose && epoch === link.epoch && !isClaimed,
    );
    if (unusedLinks.length >= MAILS_PER_ADDRESS) return false;
    await this.#links.set(token, link, LINK_LIFETIME_MS, link.email);
    return true;
  }

  /**
   * Stores a link to the new address `email`, or throws if it has had its quota. The requester can end
   * these links at will, so ended ones count too. Needs a transaction.
   */
  async createForNewAddress(token: string, account: Account, email: string): Promise<void> {
    for (const [key, limit] of [
      [JSON.stringify([email, account.id]), MAILS_PER_ADDRESS],
      [JSON.stringify([email]), MAILS_PER_NEW_ADDRESS],
    ] as const) {
      await this.#quotas.add(key, null, LINK_LIFETIME_MS);
      if (((await this.#quotas.incrementCounter(key)) ?? 0) > limit) {
        const detail = "Too many links were requested for this address. Try again in an hour.";
        throw new ApiError("rate_limited", detail);
      }
    }
    const { id: accountId, link_epoch: epoch, session_epoch: sessionEpoch } = account;
    const link: Link = {
      purpose: "address",
      email,
      accountId,
      epoch,
      sessionEpoch,
      returnPath: "/account",
    };
    // With this tag, the account's deletion deletes the link.
    await this.#links.set(token, link, LINK_LIFETIME_MS, account.email);
  }

  /** Restarts the lifetime of a link that is about to be sent again. Returns whether it is unused. */
  async renew(token: string): Promise<boolean> {
    const link = await this.#links.get(token);
    if (!link || link.isClaimed) return false;
    await this.#links.prolong(token, LINK_LIFETIME_MS);
    return true;
  }

  async delete(token: string): Promise<void> {
    await this.#links.delete(token);
  }

  async inspect(request: Request, token: string): Promise<{ link: Link; account?: Account }> {
    const link = await this.#links.get(token);
    const claimant = await this.#claims.get(token);
    if (!link || claimant === ENDED_CLAIMANT) throw new ApiError("invalid_link");
    const account = link.accountId
      ? await this.accounts.findById(link.accountId)
      : (await this.accounts.lookUp(link.email)).account;
    const isCurrent = account ? account.link_epoch === link.epoch : !link.accountId;
    const hasSession =
      link.sessionEpoch === undefined || link.sessionEpoch === account?.session_epoch;
    if (!isCurrent || !hasSession) throw new ApiError("invalid_link");
    if (claimant && account && link.purpose === "password") {
      const activeLink = await this.#activeLinks.get(getEpochKey(account));
      if (activeLink && activeLink.tokenHash !== hashSecret(token)) {
        throw new ApiError("invalid_link");
      }
    }
    if (claimant && claimant !== this.#getBrowserId(request)) throw new ApiError("link_claimed");
    refuseSuspended(account);
    return { link, account };
  }

  /** Needs a transaction, for which it locks the link's account. */
  async claim(request: Request, token: string): Promise<{ link: Link; account: Account }> {
    const browserId = this.#getBrowserId(request);
    const unlocked = await this.inspect(request, token);
    const { id } = unlocked.account ?? (await this.accounts.findOrCreate(unlocked.link.email));
    await this.accounts.lockRow("id", id);
    const { link, account } = await this.inspect(request, token);
    if (account?.id !== id) throw new ApiError("invalid_link");

    await this.#claims.set(token, browserId, LINK_LIFETIME_MS, browserId);
    await this.#links.replace(token, { ...link, isClaimed: true });
    if (link.purpose === "password") {
      const activeLink = { tokenHash: hashSecret(token), browserId };
      await this.#activeLinks.set(getEpochKey(account), activeLink, LINK_LIFETIME_MS);
    }
    if (link.purpose !== "address") await this.addPermit(request, account, "mail");
    return { link, account };
  }

  /** Returns whether a `password` link of `account` is claimed, and by the request's browser. */
  async findActiveLink(request: Request, account: Account) {
    const activeLink = await this.#activeLinks.get(getEpochKey(account));
    return activeLink && { isOwn: activeLink.browserId === this.#browserCookie.readId(request) };
  }

  async spend(request: Request, token: string, username: string): Promise<void> {
    const browserId = this.#getBrowserId(request);
    await this.delete(token);
    await this.#completions.set(`${browserId} ${token}`, username, LINK_LIFETIME_MS, browserId);
  }

  /** Returns the username of the login with which the request's browser has spent the link. */
  findCompletion(request: Request, token: string): Promise<string | undefined> {
    return this.#completions.get(`${this.#getBrowserId(request)} ${token}`);
  }

  /** Ends the links that the request's browser has claimed, and its permits. */
  async forgetBrowser(request: Request): Promise<void> {
    const browserId = this.#browserCookie.readId(request);
    if (!browserId) return;
    await this.#claims.replaceByTag(browserId, ENDED_CLAIMANT);
    await this.#permits.deleteByTags([browserId]);
    await this.#completions.deleteByTags([browserId]);
  }

  /** Records that the browser has just shown control of the account's address or legacy password. */
  addPermit(request: Request, account: Account, evidence: "mail" | "legacy"): Promise<void> {
    const key = this.#getPermitKey(request, account, evidence);
    return this.#permits.set(
      key,
      account.session_epoch,
      PERMIT_LIFETIME_MS,
      this.#getBrowserId(request),
    );
  }

  async hasPermit(request: Request, account: Account, evidence: "mail" | "legacy") {
    const key = this.#getPermitKey(request, account, evidence);
    return (await this.#permits.get(key)) === account.session_epoch;
  }

  /** Whatever ends an account's links or sessions also ends its permits. */
  #getPermitKey(request: Request, { id, link_epoch }: Account, evidence: string): string {
    return JSON.stringify([this.#getBrowserId(request), id, link_epoch, evidence]);
  }

  #getBrowserId(request: Request): string {
    const browserId = this.#browserCookie.readId(request);
    if (!browserId) throw new ApiError("cookies_required");
    return browserId;
  }
}

function getEpochKey({ id, link_epoch }: Account): string {
  return JSON.stringify([id, link_epoch]);
}
