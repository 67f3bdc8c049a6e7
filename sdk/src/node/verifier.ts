import { checkInteger, checkOptionalText, checkText } from "../arguments.js";
import { SplitpassError } from "../error.js";
import { type Core, decodeClaims, validateApplicationKey } from "../generated/splitpass.js";
import { createRuntime } from "../runtime.js";
import type { Challenge, CommonOptions, Token } from "../types.js";
import { environment } from "./environment.js";
import { type ExpiringStore, MemoryStore } from "./expiring-store.js";

export interface VerifierOptions extends CommonOptions {
  /** The application's name, which tokens must carry. Default: `"default"`. */
  audience?: string;
  /**
   * The text of the application's static key file, to also accept logins without a challenge.
   * Those save one request, but whoever later steals the key can derive their session keys.
   */
  applicationKey?: string;
  /** How far a token may be ahead of this clock or past its expiry. Default: 35,000. */
  clockToleranceMs?: number;
  /** Must be shared by all processes that verify. Default: this verifier's memory. */
  store?: ExpiringStore;
}

/** What a client sends to the back end. `verify` treats every member as untrusted. */
export interface LoginRequest {
  token: Token;
  proof: string;
  /** If present, the token must be this user's. */
  username?: string;
}

/** The token's payload. `docs/protocol.md` defines all members. */
export interface Claims {
  iss: string;
  sub: string;
  aud: string;
  iat: number;
  exp: number;
  jti: string;
  nonce: string;
  acc: string;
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

type Verdict =
  | { sessionKey: Uint8Array<ArrayBuffer>; expiryMs: number }
  | { reason: string; mayNeedClusterUpdate: boolean };

const CHALLENGE_LIFETIME_MS = 300_000;
const MAX_CHALLENGE_COUNT = 100_000;
const MAX_USED_TOKEN_COUNT = 1_000_000;
const MAX_TOKEN_LENGTH = 8192;
/** Operators retire keys, so `cluster.json` is refreshed in the background at this age. */
const UPDATE_INTERVAL_MS = 60_000;
/** At this age, as after a start or an idle period, `verify` waits for the refresh. */
const MAX_CLUSTER_AGE_MS = 120_000;
/** Anyone can send a token that names an unknown key, so those refreshes are limited. */
const MIN_UPDATE_INTERVAL_MS = 1000;

/** Verifies logins in an application's back end, each at most once. */
export class Verifier {
  readonly #core: Core;
  readonly #options: VerifierOptions;
  readonly #audience: string;
  readonly #challenges: ExpiringStore;
  readonly #usedTokens: ExpiringStore;
  #updateTime = -Infinity;
  #update?: Promise<unknown>;

  private constructor(core: Core, options: VerifierOptions) {
    const { applicationKey, store } = options;
    if (applicationKey !== undefined) {
      validateApplicationKey(checkText("applicationKey", applicationKey));
    }
    checkInteger("clockToleranceMs", options.clockToleranceMs, 0);
    this.#core = core;
    this.#options = options;
    this.#audience = checkOptionalText("audience", options.audience) ?? "default";
    this.#challenges = store ?? new MemoryStore("evict", MAX_CHALLENGE_COUNT);
    this.#usedTokens = store ?? new MemoryStore("refuse", MAX_USED_TOKEN_COUNT);
  }

  /** Loads the WebAssembly module and verifies `cluster.json`. It contacts no operator. */
  static async create(options: VerifierOptions): Promise<Verifier> {
    return new Verifier((await createRuntime(environment, options)).core, options);
  }

  /** Returns a fresh nonce and key for one login within five minutes. */
  async createChallenge(): Promise<Challenge> {
    const generated: unknown = this.#core.generateChallenge();
    const { nonce, publicKey, privateKey } = generated as Challenge & { privateKey: string };
    await this.#challenges.add(`challenge/${nonce}`, privateKey, CHALLENGE_LIFETIME_MS);
    return { audience: this.#audience, nonce, publicKey };
  }

  /** Checks three signatures and the proof. Rejects with `invalid_credentials`, also for a replay. */
  async verify(request: LoginRequest): Promise<VerifiedSession> {
    const { token, proof, username } = Object(request) as LoginRequest;
    const tokenJson = encodeToken(token);
    const claims = decodeClaims(tokenJson) as Claims;
    if (typeof proof !== "string") throw createRejection("the proof is not a string");
    if (username !== undefined && !this.#isAccountOf(username, claims)) {
      throw createRejection("the token is for another username");
    }
    const challengeItem = `challenge/${claims.nonce}`;
    const challengeKey = await this.#challenges.get(challengeItem);
    const key = challengeKey ?? this.#options.applicationKey;
    if (key === undefined)
      throw createRejection("the token's challenge is used, expired or unknown");

    const tolerance = this.#options.clockToleranceMs;
    const getVerdict = () =>
      this.#core.verify(tokenJson, proof, key, this.#audience, tolerance) as Verdict;
    const update = this.#updateCluster(UPDATE_INTERVAL_MS);
    if (performance.now() > this.#updateTime + MAX_CLUSTER_AGE_MS) await update;
    let verdict = getVerdict();
    if ("reason" in verdict && verdict.mayNeedClusterUpdate) {
      await this.#updateCluster(MIN_UPDATE_INTERVAL_MS);
      verdict = getVerdict();
    }
    if ("reason" in verdict) throw createRejection(verdict.reason);

    // Only a valid proof uses up a challenge: operators see the token and could otherwise do so.
    const lifetimeMs = Math.max(verdict.expiryMs - Date.now(), 0) + 1000;
    const isFirstUse = challengeKey
      ? await this.#challenges.delete(challengeItem)
      : await this.#usedTokens.add(`token/${claims.jti}`, "used", lifetimeMs);
    if (!isFirstUse) throw createRejection("the token was already used");
    return { subject: claims.sub, sessionKey: verdict.sessionKey, token, claims };
  }

  /**
   * Asks three operators whether a verified token's password is still current, also after its
   * expiry. The answer is never `true` after an acknowledged change, reset or deletion.
   */
  async isCurrent(token: Token): Promise<boolean> {
    try {
      return (await this.#core.checkSession(encodeToken(token))) as boolean;
    } catch (error) {
      if (error instanceof SplitpassError && error.code === "invalid_credentials") return false;
      throw error;
    }
  }

  /** Returns the operators' active signing keys. A token's signatures alone prove no login. */
  getJwks(): JsonWebKeySet {
    const keys = this.#core.listSigningKeys() as { kid: string; publicKey: Uint8Array }[];
    return {
      keys: keys.map(({ kid, publicKey }) => {
        const x = Buffer.from(publicKey).toString("base64url");
        return { kty: "OKP", crv: "Ed25519", alg: "EdDSA", kid, x };
      }),
    };
  }

  /** Permits one registration of `username`. `registrarKey` is the text of a registrar's key file. */
  issueGrant(
    username: string,
    options: { registrarKey: string; lifetimeSeconds?: number },
  ): string {
    return this.#core.issueGrant(
      checkText("registrarKey", options.registrarKey),
      checkText("username", username),
      checkInteger("lifetimeSeconds", options.lifetimeSeconds ?? 3600, 1),
    ) as string;
  }

  #isAccountOf(username: string, claims: Claims): boolean {
    try {
      return this.#core.deriveAccount(checkText("username", username)) === claims.acc;
    } catch {
      return false;
    }
  }

  /** Returns the update in progress, after starting one if the last is older than `maxAgeMs`. */
  #updateCluster(maxAgeMs: number): Promise<unknown> | undefined {
    if (!this.#update && performance.now() > this.#updateTime + maxAgeMs) {
      this.#update = this.#core.updateCluster().finally(() => {
        [this.#update, this.#updateTime] = [undefined, performance.now()];
      });
    }
    return this.#update;
  }
}

function encodeToken(token: unknown): string {
  const json = JSON.stringify(token) as string | undefined;
  if (!json || json.length > MAX_TOKEN_LENGTH) throw createRejection("the token is malformed");
  return json;
}

function createRejection(reason: string): SplitpassError {
  return new SplitpassError("invalid_credentials", reason);
}
