// The part of `protocol.ts` that concerns second factors.

import type { AccountSummary } from "./protocol.js";

export type FactorKind = "passkey" | "totp" | "backup-codes";

export interface FactorSummary {
  id: string;
  kind: FactorKind;
  /** The user's label, which may be empty. */
  name: string;
  creationTime: number;
  useTime: number | null;
  /** How many backup codes are unused. */
  codeCount: number | null;
}

/** The password was correct, and a session needs a factor of one of these kinds. */
export interface FactorPrompt {
  username: string;
  kinds: FactorKind[];
}

export interface FactorsPageData {
  name: "factors";
  account: AccountSummary;
  factors: FactorSummary[];
  /** Each change needs it. */
  isLoginFresh: boolean;
  /** What the session can add or remove only after an e-mailed link. */
  kindsNeedingLink: FactorKind[];
  /** The authorization request at `returnPath` needs the level `acr`. */
  stepUp: { acr: string; returnPath: string } | null;
}

export type FactorPage =
  FactorsPageData | { name: "second-factor"; prompt: FactorPrompt; returnPath: string };

export interface TotpSetup {
  key: string;
  uri: string;
  /** The dark modules of the QR code of `uri`, as an SVG path. */
  qrPath: string;
  qrSize: number;
}

export interface PasskeyDescriptor {
  type: "public-key";
  id: string;
}

/** Bytes are in base64url. Other members go to the browser unchanged. */
export interface PasskeyCreationOptions {
  challenge: string;
  rp: { id: string; name: string };
  user: { id: string; name: string; displayName: string };
  pubKeyCredParams: { type: "public-key"; alg: number }[];
  excludeCredentials?: PasskeyDescriptor[];
}

export interface PasskeyRequestOptions {
  challenge: string;
  allowCredentials: PasskeyDescriptor[];
}

/** `code` is an authenticator app's or a backup code. */
export type FactorProof = { code: string } | { ceremony: string; credential: object };

type Owner = { username?: string };

/** A `ceremony` is sealed, and works once. */
export interface FactorApi {
  "factor/challenge": [Owner, { ceremony: string; options: PasskeyRequestOptions }];
  /** Completes the browser's pending login, or else raises its session's level. */
  "factor/verify": [Owner & FactorProof, AccountSummary];
  "account/factors/start": [
    Owner & { kind: FactorKind },
    { ceremony: string; setup?: TotpSetup; options?: PasskeyCreationOptions },
  ];
  /** An account's first factor comes with backup codes. */
  "account/factors/add": [
    Owner & { name: string; ceremony: string } & FactorProof,
    { backupCodes: string[] | null },
  ];
  "account/factors/remove": [Owner & { id: string }, Record<string, never>];
  "account/factors/backup-codes": [Owner, { backupCodes: string[] }];
}

export type FactorErrorCode =
  | "wrong_code"
  | "wrong_passkey"
  | "codes_limited"
  | "ceremony_expired"
  | "fresh_login_required"
  | "factor_required"
  | "too_many_factors";
