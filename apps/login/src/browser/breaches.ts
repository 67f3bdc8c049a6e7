// The checks that keep a breached password from being chosen.

import type { Client } from "splitpass";

import { type Api, type BreachedPasswords, readClaims } from "../protocol.js";
import { FormError, hasCode, post } from "./api.js";
import { formatText } from "./texts.js";

const RANGE_TIMEOUT_MS = 4000;
/** The hexadecimal digits of the password's SHA-1 that the range service gets. */
const PREFIX_LENGTH = 5;

type Claim = Api["link/claim"][1];

let rangeService: BreachedPasswords | undefined;

export function setRangeService(service?: BreachedPasswords): void {
  rangeService = service;
}

/** Throws if the range service lists `password`. The login service learns nothing of the request. */
export async function refuseBreachedPassword(password: string): Promise<void> {
  if (!rangeService) return;
  const { rangeUrl, isRequired } = rangeService;
  const isListed = await isPasswordListed(rangeUrl, password).catch((error: unknown) => {
    if (isRequired) throw new FormError(formatText("error-password-unchecked"));
    console.warn("The range service failed, so the password is unchecked.", error);
  });
  if (isListed) {
    throw new FormError(formatText("error-password-breached"));
  }
}

async function isPasswordListed(rangeUrl: string, password: string): Promise<boolean> {
  const digest = await crypto.subtle.digest("SHA-1", new TextEncoder().encode(password));
  const bytes = Array.from(new Uint8Array(digest), (byte) => byte.toString(16).padStart(2, "0"));
  const hash = bytes.join("").toUpperCase();
  const response = await fetch(rangeUrl + hash.slice(0, PREFIX_LENGTH), {
    // Without padding, the response's length would show the prefix to the network.
    headers: { "add-padding": "true" },
    // A cache would keep the prefix on the user's disk.
    cache: "no-store",
    credentials: "omit",
    signal: AbortSignal.timeout(RANGE_TIMEOUT_MS),
  });
  if (!response.ok) throw new Error(`the status is ${response.status}`);
  const lines = (await response.text()).toUpperCase().split(/\s+/).filter(Boolean);
  if (!lines.every((line) => /^[0-9A-F]{35}:\d+$/.test(line))) {
    throw new Error("the response is no list of SUFFIX:COUNT");
  }
  // Padding has the count 0.
  return lines.some((line) => line.startsWith(hash.slice(PREFIX_LENGTH)) && !line.endsWith(":0"));
}

/**
 * Throws if `password` is the one that the account must replace. Nothing that the service stores can
 * test a password, so this costs one attempt at the operators.
 */
export async function refuseOldPassword(
  client: Client,
  { username, tickets }: Claim,
  { email, generation, isImported }: NonNullable<Claim["oldPassword"]>,
  password: string,
): Promise<void> {
  const refusal = new FormError(formatText("error-password-unchanged"));
  const ignoreWrongPassword = (error: unknown) => {
    if (hasCode(error, "new_password_required")) throw refusal;
    if (!hasCode(error, "invalid_credentials", "not_granted")) throw error;
  };
  if (isImported) await post("legacy/check", { email, password }).catch(ignoreWrongPassword);
  const options = { challenge: await post("challenge", {}), ticket: tickets.admit };
  const session = await client.login(username, password, options).catch(ignoreWrongPassword);
  // After an interruption, the account may have the password that passed this check earlier.
  const key = `checked-password:${username}`;
  if (session) {
    const hasPassed = localStorage.getItem(key) === String(generation);
    if (!hasPassed || readClaims(session.token).gen === generation) throw refusal;
  }
  localStorage.setItem(key, String(generation));
}
