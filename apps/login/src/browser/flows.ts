// The steps behind the forms. Each flow can be repeated after a failure at any point.

import { type Challenge, Client, type ClientOptions } from "splitpass";

import type { FactorPrompt } from "../protocol-factors.js";
import { type AccountSummary, ApiError, type LoginContext, readClaims } from "../protocol.js";
import {
  explainFailedLogin,
  explainHourlyCap,
  explainInterruption,
  explainUnknownOutcome,
  explainWrongCredentials,
  FormError,
  hasCode,
  InterruptionError,
  post,
} from "./api.js";
import { refuseBreachedPassword, refuseOldPassword } from "./breaches.js";
import { announceSession, hasOtherTabLoggedIn } from "./tab.js";
import { formatText } from "./texts.js";

/** With `factorPrompt`, no session has started yet. */
export type LoginResult = ({ account: AccountSummary } | { factorPrompt: FactorPrompt }) & {
  /** The redirect to the application, if the login has completed its request. */
  location?: string;
  /** Present until the user has confirmed that it is saved. */
  recoveryCode?: string;
};

/** What a correct legacy password gives. */
export interface Migration {
  username: string;
  ticket: string;
  deletionKey: string;
}

interface Admission {
  recoveryCode?: string;
  ticket?: string;
  /** Default: a new one. */
  challenge?: Challenge;
}

/** A reset by recovery code that has taken effect. */
export interface CompletedReset {
  username: string;
  oldCode: string;
  password: string;
  recoveryCode: string;
}

const MAY_BE_SET = formatText("state-password-may-be-set");
const WRONG_CODE = formatText("error-wrong-recovery-code");
export const IS_SET = formatText("state-password-set");

/** An unfinished sign-up or move has set another password, which only its recovery code replaces. */
export class ExistingPasswordError extends FormError {
  constructor() {
    super(formatText("error-password-exists"));
  }
}

/** Returns whether the flow that threw `error` may have set a password, with a new recovery code. */
export function mayHaveSetPassword(error: unknown): boolean {
  return error instanceof InterruptionError && error.state === MAY_BE_SET;
}

let loadingClient: Promise<Client> | undefined;

export function loadClient(): Promise<Client> {
  return (loadingClient ??= createClient().catch((error: unknown) => {
    loadingClient = undefined;
    throw error;
  }));
}

async function createClient(passwordPolicy?: ClientOptions["passwordPolicy"]): Promise<Client> {
  const response = await fetch((document.getElementById("cluster") as HTMLLinkElement).href);
  if (!response.ok) throw new ApiError("unavailable");
  const cluster = await response.text();
  // The service passes no cookie on to a relay.
  const relayOptions = { relay: "/relay", relayCredentials: "same-origin" } as const;
  return Client.create({ cluster, audience: location.origin, ...relayOptions, passwordPolicy });
}

/** Logs in to the cluster, and returns what the service needs to verify that. */
export async function provePassword(username: string, password: string, admission?: Admission) {
  const [client, challenge] = await Promise.all([
    loadClient(),
    admission?.challenge ?? post("challenge", {}),
  ]);
  const session = await client.login(username, password, { ...admission, challenge });
  const { token, proof, recoveryCode } = session;
  return { proof: { username, token, proof }, recoveryCode };
}

export async function startSession(
  username: string,
  password: string,
  context?: LoginContext,
  admission?: Admission,
): Promise<LoginResult> {
  const { proof, recoveryCode } = await provePassword(username, password, admission);
  // A request must outlast the view of a recovery code, after which the page's return path completes it.
  const authorizationRequest =
    recoveryCode || hasOtherTabLoggedIn ? undefined : context?.authorizationRequest;
  const { location, factorPrompt, ...account } = await post("login", {
    ...proof,
    ...context,
    authorizationRequest,
  });
  if (factorPrompt) return { factorPrompt, recoveryCode };
  announceSession(account);
  return { account, location, recoveryCode };
}

export async function logOut(isEverywhere = false, username?: string): Promise<void> {
  await post("account/logout", { isEverywhere, username }).catch(
    explainInterruption(formatText("state-may-be-logged-in")),
  );
  announceSession(null);
}

/**
 * Runs a link's flow. If this browser has already completed it, a plain login finishes it, and
 * `state` tells the user what the link has done.
 */
export async function redeemLink(
  link: string,
  password: string,
  state: string,
  runFlow: () => Promise<LoginResult>,
) {
  return runFlow().catch(async (error: unknown) => {
    if (!hasCode(error, "invalid_link")) throw error;
    const { username } = await post("link/outcome", { link }).catch(
      explainInterruption(formatText("state-may-have-succeeded")),
    );
    if (!username) throw error;
    return startSession(username, password)
      .catch(explainWrongCredentials(formatText("link-completed-next", { state })))
      .catch(explainInterruption(state));
  });
}

/** With `knownUsername`, the login claims the link, so a failure leaves it to other browsers. */
export async function logInByLink(link: string, password: string, knownUsername?: string) {
  if (knownUsername) return startSession(knownUsername, password, { link });
  const { username, tickets } = await post("link/claim", { link });
  return startSession(username, password, { link }, { ticket: tickets.admit });
}

/** Returns a `Migration` if the legacy password is correct, but Splitpass cannot accept it. */
export async function logIn(
  email: string,
  password: string,
  { recoveryCode, authorizationRequest }: Admission & LoginContext,
) {
  const { username, isLegacy, challenge } = await post("lookup", { email });
  // The only request that carries a password. It never follows a failed login.
  const legacy = isLegacy
    ? await post("legacy/check", { email, password }).catch((error: unknown) => {
        // An interrupted move may already have registered another password.
        if (!hasCode(error, "invalid_credentials")) throw error;
      })
    : undefined;
  if (!legacy)
    return startSession(username, password, { authorizationRequest }, { recoveryCode, challenge });

  const migration = { username, ...legacy };
  return migrate(migration, password, await createClient({ migration: true })).catch(
    (error: unknown) => {
      if (hasCode(error, "invalid_input")) return migration;
      throw error;
    },
  );
}

export async function migrate(
  { username, ticket, deletionKey }: Migration,
  password: string,
  client?: Client,
) {
  const recoveryCode = await register(client ?? (await loadClient()), username, password, ticket);
  const result = await startSession(username, password, { deletionKey }).catch(
    explainWrongCredentials(formatText("error-other-password-exists")),
  );
  return { ...result, recoveryCode: result.recoveryCode ?? recoveryCode };
}

/** Throws if `password` is the account's address, `currentPassword` or breached, as the cluster normalizes it. */
export async function checkNewPassword(password: string, email: string, currentPassword?: string) {
  const normalize = (text: string) => text.replace(/\p{Zs}/gu, " ").normalize();
  const foldAddress = (text: string) => normalize(text).trim().toLowerCase();
  if (foldAddress(password) === foldAddress(email)) {
    throw new FormError(formatText("error-password-is-address"));
  }
  if (currentPassword !== undefined && normalize(password) === normalize(currentPassword)) {
    throw new FormError(formatText("error-password-unchanged"));
  }
  await refuseBreachedPassword(normalize(password));
}

/**
 * Sets a password on the strength of a link: by a registration, a ticket or the recovery code.
 * `onNewCode` gets the new recovery code before the login, which can fail.
 */
export async function setPassword(
  link: string,
  password: string,
  oldCode: string,
  onNewCode: (code: string) => void,
) {
  const claim = await post("link/claim", { link });
  const [{ username, subject, tickets, oldPassword }, client] = [claim, await loadClient()];
  if (oldPassword) {
    // A password that the rules refuse must not cost a guess.
    await checkPasswordRules(username, password, tickets.register);
    await refuseOldPassword(client, claim, oldPassword, password);
  }
  const admission = { ticket: tickets.admit };

  function resetPassword(): Promise<string> | undefined {
    if (oldCode) return resetByCode(username, oldCode, password, tickets.change);
    return tickets.reset ? resetByTicket(link, username, password) : undefined;
  }

  /** Another program may have deleted the account's record, which no reset then finds. */
  async function registerAgain(error: unknown): Promise<string> {
    const isRefused = hasCode(error, "invalid_credentials");
    const code = isRefused && (await register(client, username, password, tickets.register));
    if (!code) throw error;
    // A repetition of this browser's sign-up also returns a code, but writes nothing.
    const { proof } = await provePassword(username, password, admission).catch(
      explainInterruption(MAY_BE_SET),
    );
    if (readClaims(proof.token).sub === subject) throw error;
    return code;
  }

  async function writePassword(): Promise<string | undefined> {
    if (!subject) {
      return (await register(client, username, password, tickets.register)) ?? resetPassword();
    }
    const reset = resetPassword();
    if (!reset) throw new FormError(formatText("error-recovery-code-required"));
    return reset.catch(registerAgain);
  }

  const recoveryCode = await writePassword().catch(
    explainWrongCredentials(oldCode ? WRONG_CODE : formatText("error-password-not-set")),
  );
  if (recoveryCode) onNewCode(recoveryCode);
  const login = startSession(username, password, { link }, admission);
  const result = await (recoveryCode
    ? login.catch(explainFailedLogin(IS_SET))
    : login
        .catch((error: unknown) => {
          throw hasCode(error, "invalid_credentials") ? new ExistingPasswordError() : error;
        })
        .catch(explainInterruption(formatText("state-password-exists"))));
  return { ...result, recoveryCode: result.recoveryCode ?? recoveryCode };
}

/** Returns `earlier` if it has used `oldCode`, which the operators would then call wrong. */
export async function recover(
  email: string,
  oldCode: string,
  password: string,
  earlier?: CompletedReset,
): Promise<CompletedReset> {
  const { username, canRecover } = await post("recovery/start", { email });
  if (!canRecover) throw new FormError(formatText("error-recovery-needs-link"));
  if (earlier?.username === username && earlier.oldCode === oldCode) {
    if (earlier.password === password) return earlier;
    throw new FormError(formatText("error-recovery-code-used"));
  }
  await checkNewPassword(password, email);
  const recoveryCode = await resetByCode(username, oldCode, password).catch(
    explainWrongCredentials(WRONG_CODE),
  );
  return { username, oldCode, password, recoveryCode };
}

/** The result has `refusal` if the service admits no login with the new password yet. */
export async function logInAfterReset({ username, password, recoveryCode }: CompletedReset) {
  try {
    const result = await startSession(username, password);
    return { ...result, recoveryCode: result.recoveryCode ?? recoveryCode };
  } catch (error) {
    if (!hasCode(error, "suspended", "link_required", "new_password_required", "throttled"))
      return explainFailedLogin(IS_SET)(error);
    return { refusal: (error as ApiError).code };
  }
}

/** Returns the new code and its serial number. */
export async function replaceRecoveryCode(username: string, password: string) {
  const client = await loadClient();
  const { ticket, codeSerial } = await post("account/code-ticket", { username });
  // If this report is lost, the service tells the user that a newer code may exist.
  const reportOutcome = (isCreated: boolean) =>
    void post("account/code-outcome", { username, codeSerial, isCreated }).catch(console.warn);
  try {
    const { recoveryCode } = await client.replaceRecoveryCode(username, password, { ticket });
    reportOutcome(true);
    return { recoveryCode, codeSerial };
  } catch (error) {
    if (!hasCode(error, "outcome_unknown")) reportOutcome(false);
    return explainUnknownOutcome(formatText("state-code-may-be-replaced"))(error);
  }
}

/** Without `code`, the user confirms one that the page does not show, whose backup then stays. */
export async function confirmRecoveryCode(account: AccountSummary, code?: string) {
  const { username, codeSerial } = account;
  await post("account/confirm-code", { codeSerial, username });
  if (code) await (await loadClient()).confirmRecoveryCode(username, code);
}

/** The client applies its rules only in a write, which its last rule stops before it sends anything. */
async function checkPasswordRules(username: string, password: string, ticket?: string) {
  let isAccepted = false;
  const client = await createClient({ check: () => ((isAccepted = true), "only the rules apply") });
  await client.register(username, password, { ticket }).catch((error: unknown) => {
    if (!isAccepted) throw error;
  });
}

/** Returns the recovery code, or `undefined` if the username is already registered. */
async function register(client: Client, username: string, password: string, ticket?: string) {
  try {
    return (await client.register(username, password, { ticket })).recoveryCode;
  } catch (error) {
    if (!hasCode(error, "conflict")) explainUnknownOutcome(MAY_BE_SET)(error);
    return undefined;
  }
}

/** Returns the new recovery code. */
async function resetByCode(username: string, oldCode: string, password: string, ticket?: string) {
  const receipt = await (
    await loadClient()
  )
    .reset(username, oldCode, password, { ticket })
    .catch(explainUnknownOutcome(MAY_BE_SET));
  return receipt.recoveryCode;
}

/** Returns the new recovery code. Any other write voids a ticket, and the client then asks again. */
async function resetByTicket(link: string, username: string, password: string): Promise<string> {
  const ticket = async () => (await post("link/claim", { link })).tickets.reset ?? "";
  const client = await loadClient();
  const receipt = await client
    .reset(username, undefined, password, { ticket })
    .catch(explainHourlyCap(link))
    .catch(explainUnknownOutcome(MAY_BE_SET));
  return receipt.recoveryCode;
}
