// An authenticator app, a security key, and the requests that enroll them.

import assert from "node:assert/strict";
import { createHmac, generateKeyPairSync, hash, randomBytes, sign } from "node:crypto";

import type { Page } from "playwright-core";

import type { FactorProof } from "../../src/protocol-factors.js";
import type { Deployment, User } from "./deployment.js";
import { UserAgent } from "./user-agent.js";

export const PASSWORD_ACR = "urn:splitpass:acr:password";
export const MFA_ACR = "urn:splitpass:acr:mfa";
const BASE32_ALPHABET = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";
const USER_PRESENT_FLAG = 0x01;
const ATTESTED_DATA_FLAG = 0x40;

export class TotpApp {
  #lastStep = 0;

  constructor(
    readonly key: Buffer,
    readonly options = { algorithm: "sha1", digitCount: 6, periodSeconds: 30 },
  ) {}

  static fromBase32(text: string): TotpApp {
    const toBits = (it: string) => BASE32_ALPHABET.indexOf(it).toString(2).padStart(5, "0");
    const bits = [...text.replaceAll(" ", "")].map(toBits).join("");
    return new TotpApp(Buffer.from((bits.match(/.{8}/g) ?? []).map((it) => parseInt(it, 2))));
  }

  /** The service accepts one step ahead, so this gives two valid codes without a wait. */
  createCode(): string {
    this.#lastStep = Math.max(this.#lastStep + 1, this.#getStep());
    return this.#computeCode(this.#lastStep);
  }

  createWrongCode(): string {
    const codes = [-1, 0, 1, 2].map((offset) => this.#computeCode(this.#getStep() + offset));
    const candidates = [..."01234"].map((digit) => digit.repeat(this.options.digitCount));
    return candidates.find((code) => !codes.includes(code)) ?? assert.fail();
  }

  #getStep(): number {
    return Math.floor(Date.now() / 1000 / this.options.periodSeconds);
  }

  #computeCode(step: number): string {
    const { algorithm, digitCount } = this.options;
    const message = Buffer.from(step.toString(16).padStart(16, "0"), "hex");
    const mac = createHmac(algorithm, this.key).update(message).digest();
    const value = mac.readUInt32BE((mac.at(-1) ?? 0) & 15) & 0x7fffffff;
    return String(value % 10 ** digitCount).padStart(digitCount, "0");
  }
}

/** A key with one ES256 or RS256 credential, whose answers a test can falsify. */
export class SecurityKey {
  readonly id = randomBytes(32);
  readonly keyPair;
  counter = 0;

  constructor(
    readonly origin: string,
    isRsa = false,
  ) {
    this.keyPair = isRsa
      ? generateKeyPairSync("rsa", { modulusLength: 2048 })
      : generateKeyPairSync("ec", { namedCurve: "P-256" });
  }

  /** RFC 9053, section 7.1.1, and RFC 8230, section 4. */
  encodePublicKey(): Buffer {
    const { x = "", y = "", n } = this.keyPair.publicKey.export({ format: "jwk" });
    const toHex = (text: string) => Buffer.from(text, "base64url").toString("hex");
    if (n) return Buffer.from(`a401030339010020590100${toHex(n)}2143010001`, "hex");
    return Buffer.from(`a5010203262001215820${toHex(x)}225820${toHex(y)}`, "hex");
  }

  register(challenge: string): object {
    const data = Buffer.concat([
      this.#encodeData(USER_PRESENT_FLAG | ATTESTED_DATA_FLAG),
      Buffer.alloc(16),
      Buffer.from([0, this.id.length]),
      this.id,
      this.encodePublicKey(),
    ]);
    // The CBOR of { fmt: "made-up", attStmt: {}, authData: data }. The service must ignore `fmt`.
    const header = Buffer.from("\xa3cfmtgmade-upgattStmt\xa0hauthDataY", "latin1");
    return this.#encodeCredential({
      attestationObject: Buffer.concat([
        header,
        Buffer.from([data.length >> 8, data.length]),
        data,
      ]),
      clientDataJSON: encodeClientData("webauthn.create", challenge, this.origin),
    });
  }

  sign(challenge: string, { origin = this.origin, flags = USER_PRESENT_FLAG } = {}): object {
    const authenticatorData = this.#encodeData(flags);
    const clientDataJSON = encodeClientData("webauthn.get", challenge, origin);
    const message = Buffer.concat([authenticatorData, hash("sha256", clientDataJSON, "buffer")]);
    const signature = sign("sha256", message, this.keyPair.privateKey);
    return this.#encodeCredential({ authenticatorData, clientDataJSON, signature });
  }

  async createProof(agent: UserAgent, changes?: Parameters<SecurityKey["sign"]>[1]) {
    const { ceremony, options } = await agent.post("factor/challenge", {});
    return { ceremony, credential: this.sign(options.challenge, changes) };
  }

  #encodeData(flags: number): Buffer {
    const idHash = hash("sha256", new URL(this.origin).hostname, "buffer");
    return Buffer.concat([idHash, Buffer.from([flags, 0, 0, 0, this.counter])]);
  }

  #encodeCredential(members: Record<string, Buffer>): object {
    const id = this.id.toString("base64url");
    const entries = Object.entries(members).map(([name, it]) => [name, it.toString("base64url")]);
    return { id, rawId: id, type: "public-key", response: Object.fromEntries(entries) as object };
  }
}

function encodeClientData(type: string, challenge: string, origin: string): Buffer {
  return Buffer.from(JSON.stringify({ type, challenge, origin }));
}

/** Gives a tab Chromium's virtual authenticator, which may hold the credential of `key`. */
export async function attachAuthenticator(page: Page, key?: SecurityKey): Promise<void> {
  const devTools = await page.context().newCDPSession(page);
  await devTools.send("WebAuthn.enable");
  const { authenticatorId } = await devTools.send("WebAuthn.addVirtualAuthenticator", {
    // A synchronized passkey sets both backup flags.
    options: {
      protocol: "ctap2",
      transport: "usb",
      defaultBackupEligibility: true,
      defaultBackupState: true,
    },
  });
  if (!key) return;
  const credential = {
    credentialId: key.id.toString("base64"),
    privateKey: key.keyPair.privateKey.export({ format: "der", type: "pkcs8" }).toString("base64"),
    rpId: new URL(key.origin).hostname,
    isResidentCredential: false,
    signCount: key.counter,
  };
  await devTools.send("WebAuthn.addCredential", { authenticatorId, credential });
}

export async function addTotp(agent: UserAgent) {
  const { ceremony, setup, code } = await agent.post("account/factors/start", { kind: "totp" });
  const app = TotpApp.fromBase32(setup?.key ?? assert.fail(code));
  const request = { name: "Phone", ceremony, code: app.createCode() };
  const reply = await agent.post("account/factors/add", request);
  assert.equal(reply.code, undefined);
  return { app, backupCodes: reply.backupCodes ?? [] };
}

export async function addSecurityKey(
  agent: UserAgent,
  origin: string,
  isRsa = false,
): Promise<SecurityKey> {
  const { ceremony, options, code } = await agent.post("account/factors/start", {
    kind: "passkey",
  });
  const key = new SecurityKey(origin, isRsa);
  const credential = key.register(options?.challenge ?? assert.fail(code));
  const reply = await agent.post("account/factors/add", { name: "Key", ceremony, credential });
  assert.equal(reply.code, undefined);
  return key;
}

/** Returns a new user with an authenticator app, and the confirmed browser that has added it. */
export async function createProtectedUser(deployment: Deployment) {
  const user = await deployment.createConfirmedLogin();
  return { ...user, ...(await addTotp(user.agent)) };
}

/** Returns a browser whose login waits for a second factor. */
export async function enterPassword(
  deployment: Deployment,
  { email, password }: Pick<User, "email" | "password">,
  agent = new UserAgent(deployment),
  context = {},
): Promise<UserAgent> {
  const proof = await deployment.prove(await deployment.getUsername(email), password);
  const reply = await agent.post("login", { ...proof, ...context });
  assert.deepEqual(Object.keys(reply), ["factorPrompt"]);
  return agent;
}

/** Returns `ok`, or the error's code. */
export async function submitProof(agent: UserAgent, proof: FactorProof | string | undefined) {
  const body =
    typeof proof === "object" ? proof : { code: proof ?? assert.fail("no code is left") };
  return (await agent.post("factor/verify", body)).code ?? "ok";
}

export async function readFactorsPage(agent: UserAgent) {
  const { page } = await agent.navigate("/account/factors");
  return page?.name === "factors" ? page : assert.fail(`the page is ${page?.name}`);
}

/** Returns the `credentials` that Keycloak exports for these factors. */
export function exportCredentials(app: TotpApp, key: SecurityKey, codes: string[]): object[] {
  const { algorithm, digitCount, periodSeconds } = app.options;
  const describeCode = (code: string, index: number) => ({
    number: index + 1,
    encodedHashedValue: hash("sha512", code, "base64"),
  });
  return [
    {
      type: "otp",
      userLabel: "Old phone",
      secretData: { value: app.key.toString() },
      credentialData: {
        subType: "totp",
        digits: digitCount,
        counter: 0,
        period: periodSeconds,
        algorithm: `Hmac${algorithm.toUpperCase()}`,
      },
    },
    {
      type: "webauthn",
      userLabel: "Old key",
      secretData: {},
      credentialData: {
        credentialId: key.id.toString("base64"),
        counter: 7,
        credentialPublicKey: key.encodePublicKey().toString("base64url"),
      },
    },
    {
      type: "recovery-authn-codes",
      secretData: { codes: codes.map(describeCode) },
      credentialData: { algorithm: "RS512" },
    },
  ].map(({ secretData, credentialData, ...members }, index) => ({
    ...members,
    createdDate: 1_700_000_000_000 + index,
    secretData: JSON.stringify(secretData),
    credentialData: JSON.stringify(credentialData),
  }));
}
