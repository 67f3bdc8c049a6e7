// The API between the page and `crates/splitpass-login`.

import type { Challenge, Token } from "splitpass";

import type { FactorApi, FactorErrorCode, FactorPage, FactorPrompt } from "./protocol-factors.js";
import type { SessionApi, SessionPage } from "./protocol-sessions.js";

/** `password` links set a password, `login` links admit a browser, `address` links confirm one. */
export type LinkPurpose = "password" | "login" | "address";
export type MailKind = "sign-up" | "forgot-password" | "login";
export type AccountAction = "password" | "address" | "recovery-code" | "delete";

export interface AccountSummary {
  email: string;
  username: string;
  /** Counts the account's recovery codes. A confirmation names the one that the user saw. */
  codeSerial: number;
  /** Exceeds `codeSerial` if a newer code was requested, and may or may not have been created. */
  latestCodeSerial: number;
  isCodeSaved: boolean;
  /** An AES key of this session, under which a tab keeps a new recovery code across a reload. */
  codeKey: string;
}

/** Returns whether the user has saved a recovery code that no other can have replaced. */
export function isCodeSettled(account: AccountSummary): boolean {
  return account.isCodeSaved && account.codeSerial === account.latestCodeSerial;
}

export interface Application {
  name: string;
  url: string;
}

export type Page =
  | FactorPage
  | SessionPage
  | {
      name: "login";
      returnPath: string;
      /** Sealed. With it, the response to `login` can name the redirect to the application. */
      authorizationRequest?: string;
      loginHint?: string;
    }
  | {
      name: "sign-up" | "forgot-password" | "recover" | "request-reset";
      returnPath: string;
    }
  | { name: "link" | "logged-out" }
  | {
      name: "account";
      account: AccountSummary;
      action?: AccountAction;
      needsLink: boolean;
      application?: Application;
    }
  | { name: "save-code"; account: AccountSummary; returnPath: string }
  | { name: "logout"; returnUrl?: string }
  | {
      name: "message";
      /** The key of a text, as is `text`. */
      title: string;
      text: string;
      details?: string;
      canLogOut?: boolean;
    };

export function getPagePath(name: string, returnPath: string): string {
  if (returnPath === "/account") return `/${name}`;
  return `/${name}?${new URLSearchParams({ return: returnPath })}`;
}

/** The key of the same name in `login.json`. */
export interface BreachedPasswords {
  rangeUrl: string;
  isRequired: boolean;
}

export interface PageData {
  breachedPasswords?: BreachedPasswords;
  serviceName: string;
  logoUrl?: string;
  page: Page;
}

/** A ticket is absent if the link does not justify it, or the cluster does not grant it. */
export type Tickets = Partial<Record<"register" | "reset" | "change" | "admit", string>>;

export interface LoginProof {
  username: string;
  token: Token;
  proof: string;
}

/** Returns some of a token's claims, unverified. */
export function readClaims({ payload }: Token): { sub: string; gen: number } {
  const json = atob(payload.replaceAll("-", "+").replaceAll("_", "/"));
  return JSON.parse(json) as { sub: string; gen: number };
}

export interface LoginContext {
  /** The link that this login completes. */
  link?: string;
  /** From `legacy/check`. The server must not store it. */
  deletionKey?: string;
  /** From the login page. */
  authorizationRequest?: string;
}

type Empty = Record<string, never>;
/** The account that the page shows. The request fails if the browser's session is another's. */
type Owner = { username?: string };

/** Each path under `/api/`, with its request and its response. */
export interface Api extends FactorApi, SessionApi {
  lookup: [{ email: string }, { username: string; isLegacy: boolean; challenge: Challenge }];
  "recovery/start": [{ email: string }, { username: string; canRecover: boolean }];
  report: [{ email: string; failure: "wrong_password" | "throttled" | "unavailable" }, Empty];
  challenge: [Empty, Challenge];
  /**
   * `location` completes the `authorizationRequest`, and ends it if `isCodeSettled`. A response with
   * `factorPrompt` has no other member.
   */
  login: [
    LoginProof & LoginContext,
    AccountSummary & { location?: string; factorPrompt?: FactorPrompt },
  ];
  mail: [{ kind: MailKind; email: string; returnPath: string }, Empty];
  "link/inspect": [
    { link: string },
    {
      purpose: LinkPurpose;
      email: string;
      returnPath: string;
      isSignUp: boolean;
      needsRecoveryCode: boolean;
      /** Present for a new address, whose login needs no claim. */
      username?: string;
    },
  ];
  /** `subject` is the cluster's, once the account has had a login. */
  "link/claim": [
    { link: string },
    {
      username: string;
      subject: string | null;
      tickets: Tickets;
      /** Present if the account must replace its password. */
      oldPassword?: { email: string; generation: number; isImported: boolean };
    },
  ];
  /** An estimate of when the operators' hourly cap admits another reset. */
  "link/cap-delay": [{ link: string }, { minuteCount: number }];
  /** `username` is present if a login of this browser has spent the link. */
  "link/outcome": [{ link: string }, { username?: string }];
  "legacy/check": [{ email: string; password: string }, { ticket: string; deletionKey: string }];
  "account/change-ticket": [Owner, { ticket?: string }];
  "account/code-ticket": [Owner, { ticket: string; codeSerial: number }];
  "account/code-outcome": [Owner & { codeSerial: number; isCreated: boolean }, Empty];
  "account/confirm-code": [Owner & { codeSerial: number }, Empty];
  "account/address": [LoginProof & { email: string }, Empty];
  "account/delete": [LoginProof & { deletionId?: string }, { ticket?: string }];
  /** `deletionId` is a random text that the page has chosen. */
  "account/deletion-outcome": [{ deletionId: string }, { isDeleted: boolean }];
  "account/logout": [Owner & { isEverywhere: boolean }, Empty];
}

type ErrorCode =
  | FactorErrorCode
  | "invalid_request"
  | "invalid_address"
  | "invalid_credentials"
  | "login_required"
  | "forbidden_origin"
  | "cookies_required"
  | "link_required"
  | "challenge_required"
  | "new_password_required"
  | "not_granted"
  | "suspended"
  | "invalid_link"
  | "link_claimed"
  | "address_taken"
  | "code_replaced"
  | "throttled"
  | "rate_limited"
  | "internal_error"
  | "unavailable";

export class ApiError extends Error {
  /** `detail` is the key of a text, which replaces that of `code`. */
  constructor(
    readonly code: ErrorCode,
    readonly detail?: string,
  ) {
    super(code);
  }
}
