// The steps behind the forms. Each flow can be repeated after a failure at any point.

import { Client } from "splitpass";

import { type AccountSummary, ApiError, type LoginContext } from "../protocol.js";
import {
  explainInterruption,
  explainUnknownOutcome,
  explainWrongCredentials,
  FormError,
  hasCode,
  post,
} from "./api.js";
import { announceSession } from "./tab.js";

export interface LoginResult {
  account: AccountSummary;
  /** Present until the user has confirmed that it is saved. */
  recoveryCode?: string;
}

/** What a correct legacy password gives. */
export interface Migration {
  username: string;
  ticket: string;
  deletionKey: string;
}

interface Admission {
  recoveryCode?: string;
  ticket?: string;
}

const MAY_BE_SET = "Your password may have been set.";
const explainFailedLogin = explainInterruption("Your password was set.");

/** The username of each link that a login has presented, and so may have spent. */
const presentedLinks = new Map<string, string>();

let loadingClient: Promise<Client> | undefined;

export function loadClient(): Promise<Client> {
  return (loadingClient ??= createClient().catch((error: unknown) => {
    loadingClient = undefined;
    throw error;
  }));
}

async function createClient(passwordPolicy?: { migration: boolean }): Promise<Client> {
  const response = await fetch("/cluster.json");
  if (!response.ok) throw new ApiError("unavailable");
  const cluster = await response.text();
  return Client.create({ cluster, audience: location.origin, relay: "/relay", passwordPolicy });
}

/** Logs in to the cluster, and returns what the service needs to verify that. */
export async function provePassword(username: string, password: string, admission?: Admission) {
  const client = await loadClient();
  const challenge = await post("challenge", {});
  const session = await client.login(username, password, { challenge, ...admission });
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
  if (context?.link) presentedLinks.set(context.link, username);
  const account = await post("login", { ...proof, ...context });
  announceSession(username);
  return { account, recoveryCode };
}

export async function logOut(isEverywhere = false, username?: string): Promise<void> {
  await post("account/logout", { isEverywhere, username }).catch(
    explainInterruption("You may still be logged in."),
  );
  announceSession(null);
}

/** Runs a link's flow. If only the response to its login was lost, a plain login finishes it. */
export async function redeemLink(
  link: string,
  password: string,
  runFlow: () => Promise<LoginResult>,
) {
  const username = presentedLinks.get(link);
  return runFlow().catch((error: unknown) => {
    if (!username || !hasCode(error, "invalid_link")) throw error;
    return startSession(username, password);
  });
}

export async function logInByLink(link: string, password: string) {
  const { username, tickets } = await post("link/claim", { link });
  return startSession(username, password, { link }, { ticket: tickets.admit });
}

/** Returns a `Migration` if the legacy password is correct, but Splitpass cannot accept it. */
export async function logIn(email: string, password: string, recoveryCode?: string) {
  const { username, isLegacy } = await post("lookup", { email });
  // The only request that carries a password. It never follows a failed login.
  const legacy = isLegacy
    ? await post("legacy/check", { email, password }).catch((error: unknown) => {
        // An interrupted move may already have registered another password.
        if (!hasCode(error, "invalid_credentials")) throw error;
      })
    : undefined;
  if (!legacy) return startSession(username, password, {}, { recoveryCode });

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
    explainWrongCredentials("You have already chosen another password. Log in with that one."),
  );
  return { ...result, recoveryCode: recoveryCode ?? result.recoveryCode };
}

/** Sets a password on the strength of a link: by a registration, a ticket or the recovery code. */
export async function setPassword(link: string, password: string, oldCode?: string) {
  const { username, tickets } = await post("link/claim", { link });
  let recoveryCode = await register(await loadClient(), username, password, tickets.register);
  if (oldCode) recoveryCode ??= await resetByCode(username, oldCode, password, tickets.change);
  if (tickets.reset) recoveryCode ??= await resetByTicket(link, username, password);
  const result = await startSession(username, password, { link }, { ticket: tickets.admit })
    .catch(explainWrongCredentials("You have already chosen a password. Enter that one."))
    .catch(explainFailedLogin);
  return { ...result, recoveryCode: recoveryCode ?? result.recoveryCode };
}

export async function recover(email: string, oldCode: string, password: string) {
  const { username, canRecover } = await post("recovery/start", { email });
  if (!canRecover) throw new FormError("This service needs a confirmation by e-mail for that.");
  const recoveryCode = await resetByCode(username, oldCode, password);
  return { ...(await startSession(username, password).catch(explainFailedLogin)), recoveryCode };
}

export async function confirmRecoveryCode({ username, codeSerial }: AccountSummary) {
  await post("account/confirm-code", { codeSerial, username });
  await (await loadClient()).confirmRecoveryCode(username);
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
    .catch(explainWrongCredentials("The address or the recovery code is wrong."))
    .catch(explainUnknownOutcome(MAY_BE_SET));
  return receipt.recoveryCode;
}

/** Returns the new recovery code. Any other write voids a ticket, and the client then asks again. */
async function resetByTicket(link: string, username: string, password: string): Promise<string> {
  const ticket = async () => (await post("link/claim", { link })).tickets.reset ?? "";
  const client = await loadClient();
  const receipt = await client
    .reset(username, undefined, password, { ticket })
    .catch(explainUnknownOutcome(MAY_BE_SET));
  return receipt.recoveryCode;
}
