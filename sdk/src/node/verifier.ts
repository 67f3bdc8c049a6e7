import { checkInteger, checkOptionalText, checkText } from "../arguments.js";
import { SplitpassError } from "../error.js";
import { type Core, VerifierCore } from "../generated/splitpass.js";
import { createRuntime } from "../runtime.js";
import type { Challenge, CommonOptions, Token } from "../types.js";
import { environment } from "./environment.js";
import { waitForTimeSlice } from "./event-loop.js";
import { createAsyncStore, type ExpiringStore } from "./expiring-store.js";

export interface VerifierOptions extends CommonOptions {
  /** The application's name, which tokens must carry. Default: `"default"`. */
  audience?: string;
  /**
   * The text of the application's static key file, to also accept logins without a challenge.
   * It needs `store`. Each such login needs a request to the operators, and whoever later steals
   * the key can derive their session keys.
   */
  applicationKey?: string;
  /** How far a token may be ahead of this clock or past its expiry. Default: 35,000. */
  clockToleranceMs?: number;
  /**
   * Must be shared by all processes that verify, and with `applicationKey` outlast a restart.
   * Default: this verifier's memory, which holds only challenges.
   */
  store?: ExpiringStore;
  /** The most that the clocks of the verifiers that share `store` differ. Default: 1,000. */
  maxClockSkewMs?: number;
}

export interface CheckOptions {
  /** How long an answer of `true` is reused, and a session may outlast its password. Default: 0. */
  maxAgeMs?: number;
}

/** What a client sends to the back end. `verify` treats every member as untrusted. */
export interface LoginRequest {
  token: Token;
  proof: string;
  /** If present, the token must be this user's. */
  username?: string;
}

/** The token's payload. `docs/internals/protocol.md` defines all members. */
export interface Claims {
  iss: string;
  sub: string;
  aud: string;
  iat: number;
  exp: number;
  jti: string;
  nonce: string;
  acc: string;
  /** The account's version. */
  ver: number;
  /** The version of the account that set the password. After a loss of data it can repeat. */
  gen: number;
  /** Each operator's ownership epoch. */
  own: number[];
  /** The version that the provider's last reset created. No later write clears it. */
  rst?: number;
}

export interface VerifiedSession {
  /** The user's identity. It survives password changes and is never reused after a deletion. */
  subject: string;
  /** The 32 bytes that the client also holds. */
  sessionKey: Uint8Array<ArrayBuffer>;
  /** Keep it for `isCurrent`. */
  token: Token;
  claims: Claims;
}

export interface JsonWebKeySet {
  keys: { kty: "OKP"; crv: "Ed25519"; alg: "EdDSA"; kid: string; x: string }[];
}

const MAX_TOKEN_LENGTH = 8192;

/** Verifies logins in an application's back end, each at most once. */
export class Verifier {
  readonly #core: Core;
  readonly #verifier: VerifierCore;

  private constructor(core: Core, options: VerifierOptions) {
    this.#core = core;
    this.#verifier = new VerifierCore(
      core,
      checkOptionalText("audience", options.audience),
      checkOptionalText("applicationKey", options.applicationKey),
      options.store && createAsyncStore(options.store),
      checkInteger("clockToleranceMs", options.clockToleranceMs, 0),
      checkInteger("maxClockSkewMs", options.maxClockSkewMs, 0),
    );
  }

  /** Loads the WebAssembly module and verifies `cluster.json`. It contacts no operator. */
  static async create(options: VerifierOptions): Promise<Verifier> {
    return new Verifier((await createRuntime(environment, options)).core, options);
  }

  /**
   * Returns a fresh nonce and key for one login within five minutes. Have the page fetch it when the
   * user submits the password: a login that arrives within 3 s needs no revocation check.
   */
  async createChallenge(): Promise<Challenge> {
    return (await this.#verifier.createChallenge()) as Challenge;
  }

  /**
   * Checks three signatures and the proof. Rejects with `invalid_credentials`, also for a replay and
   * after an acknowledged change, reset or deletion; or with `unavailable` if it cannot decide.
   */
  async verify(request: LoginRequest): Promise<VerifiedSession> {
    const { token, proof, username } = Object(request) as LoginRequest;
    const tokenJson = encodeToken(token);
    if (typeof proof !== "string") throw createRejection("the proof is not a string");
    if (username !== undefined && typeof username !== "string") {
      throw createRejection("the username is not a string");
    }
    await waitForTimeSlice();
    const result: unknown = await this.#verifier.verify(tokenJson, proof, username);
    const { sessionKey, claims } = result as Pick<VerifiedSession, "sessionKey" | "claims">;
    return { subject: claims.sub, sessionKey, token, claims };
  }

  /**
   * Asks three operators whether a verified token's password is still current, also after its expiry
   * and the retirement of its keys. From `maxAgeMs` after an acknowledged change, reset or deletion,
   * the answer is never `true`.
   */
  async isCurrent(token: Token, options?: CheckOptions): Promise<boolean> {
    const maxAgeMs = checkInteger("maxAgeMs", options?.maxAgeMs ?? 0, 0);
    await waitForTimeSlice();
    try {
      return (await this.#verifier.isCurrent(encodeToken(token), maxAgeMs)) as boolean;
    } catch (error) {
      if (error instanceof SplitpassError && error.code === "invalid_credentials") return false;
      throw error;
    }
  }

  /** Returns the identifier under which operators and their audit logs know `username`. */
  getAccountId(username: string): string {
    return this.#core.deriveAccount(checkText("username", username));
  }

  /** Asks the operators for updates, and returns the latest `cluster.json` so far, in binary. */
  pollCluster(): Uint8Array {
    this.#core.preconnect("cluster");
    return this.#core.encodeCluster();
  }

  /** Returns the operators' active signing keys. A token's signatures alone prove no login. */
  getJwks(): JsonWebKeySet {
    const keys = this.#core.listSigningKeys() as {
      kid: string;
      publicKey: Uint8Array;
    }[];
    return {
      keys: keys.map(({ kid, publicKey }) => {
        const x = Buffer.from(publicKey).toString("base64url");
        return { kty: "OKP", crv: "Ed25519", alg: "EdDSA", kid, x };
      }),
    };
  }
}

function encodeToken(token: unknown): string {
  let json;
  try {
    json = JSON.stringify(token);
  } catch {
    // The value is nested too deeply, or has a cycle or a `BigInt`.
  }
  if (!json || json.length > MAX_TOKEN_LENGTH) throw createRejection("the token is malformed");
  return json;
}

function createRejection(reason: string): SplitpassError {
  return new SplitpassError("invalid_credentials", reason);
}
