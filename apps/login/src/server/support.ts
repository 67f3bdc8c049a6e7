// The commands of support staff. They need the service's files and database, but no running instance.

import {
  type Account,
  Accounts,
  createAddressChanges,
  findAddressProblem,
  incrementColumn,
  isCodeSaved,
  isUnmoved,
  normalizeAddress,
} from "./accounts.js";
import { openCluster } from "./cluster.js";
import { type Config, readSecrets } from "./config.js";
import { type Database, openDatabase } from "./database.js";
import { type EventType, listEvents, recordEvent } from "./events.js";
import { selectValidSessions } from "./sessions.js";

/** Per category of events, and for sessions. */
const MAX_LISTED_COUNT = 20;

export interface CommandResult {
  json: object;
  text: string;
}

interface Context {
  config: Config;
  database: Database;
  accounts: Accounts;
  account: Account;
}

const END_SESSIONS = { session_epoch: incrementColumn("session_epoch") };
const END_LINKS = { link_epoch: incrementColumn("link_epoch") };
/** A ticket can be used before its revocation arrives, so the service refuses the password that it sets. */
const DISTRUST_TICKETS = { is_link_required: 1, is_reset_guarded: 1 } as const;

/** Each command's first operand is the account's address. */
const COMMANDS = {
  "show-account": showAccount,

  "suspend-account": (context: Context) =>
    changeAccount(
      context,
      { ...END_SESSIONS, ...END_LINKS, ...DISTRUST_TICKETS, is_suspended: 1 },
      "suspended",
      "Suspended the account, and ended its sessions and links.",
    ),

  /**
   * A thief of the mailbox may have requested links during the suspension. An import suspends
   * without `DISTRUST_TICKETS`.
   */
  "resume-account": (context: Context) =>
    changeAccount(
      context,
      { ...END_LINKS, ...(context.account.is_suspended && DISTRUST_TICKETS), is_suspended: 0 },
      "resumed",
      "The account can log in again.",
    ),

  "end-sessions": (context: Context) =>
    changeAccount(context, END_SESSIONS, "sessions_ended", "Ended the account's sessions."),

  /** For a user who has lost the mailbox, so it needs no link. */
  async "set-address"(context: Context, text = "") {
    const email = parseAddress(text);
    const problem = findAddressProblem(email);
    if (problem) throw new Error(`NEW is invalid. ${problem}`);
    const { account, config, database } = context;
    const { lookupKey } = readSecrets(config.secretsFile);
    const vacateAddress = (transaction: Database) =>
      new Accounts(transaction, lookupKey).vacateAddress(email);
    if (email === account.email || !(await database.transaction().execute(vacateAddress))) {
      throw new Error(`an account already has the address ${email}`);
    }
    return changeAccount(
      context,
      { ...createAddressChanges(email), ...DISTRUST_TICKETS, is_email_verified: 0 },
      "address_changed",
      "Changed the address, and ended the account's sessions and links.",
    );
  },
};

export type SupportCommand = keyof typeof COMMANDS;

export async function runSupportCommand(
  config: Config,
  name: SupportCommand,
  [address = "", operand]: string[],
): Promise<CommandResult> {
  const email = parseAddress(address);
  const database = await openDatabase(config.database);
  try {
    const accounts = new Accounts(database, readSecrets(config.secretsFile).lookupKey);
    const { account } = await accounts.lookUp(email);
    if (!account) throw new Error(`no account has the address ${email}`);
    return await COMMANDS[name]({ config, database, accounts, account }, operand);
  } finally {
    await database.destroy();
  }
}

function parseAddress(text: string): string {
  const address = normalizeAddress(text);
  if (!address) throw new Error(`${JSON.stringify(text)} is not an e-mail address`);
  return address;
}

async function changeAccount(
  { accounts, account, config, database }: Context,
  changes: Parameters<Accounts["update"]>[1],
  event: EventType,
  text: string,
): Promise<CommandResult> {
  const row = await accounts.update(account.id, changes);
  if (!row) throw new Error("the account has just been deleted");
  await recordEvent({ accounts, database }, row.id, event, "support");
  const json = { result: event, subject: row.id, email: row.email };
  try {
    if (event !== "resumed" && changes.is_reset_guarded) {
      await (await openCluster(config, database)).revokeTickets(account.username);
    }
    return { json, text };
  } catch (error) {
    const warning =
      "The account's tickets are not revoked, and can replace its password for five minutes. " +
      `Run suspend-account to try again. Cause: ${(error as Error).message}`;
    return { json: { ...json, warning }, text: `${text}\n${warning}` };
  }
}

async function showAccount({
  config,
  database,
  accounts,
  account,
}: Context): Promise<CommandResult> {
  const { verifier } = await openCluster(config, database);
  const summary = {
    email: account.email,
    subject: account.id,
    pseudonym: accounts.derivePseudonym(account.id),
    username: account.username,
    audit_account_id: verifier.getAccountId(account.username),
    state: describeState(account),
    email_verified: account.is_email_verified === 1,
    recovery_code_saved: account.code_serial > 0 && isCodeSaved(account),
  };
  const events = await listEvents(database, account.id, MAX_LISTED_COUNT);
  const lists = {
    sessions: await listSessions(database, account.id),
    ...Object.fromEntries(
      Object.entries(events).map(([category, rows]) => [
        category,
        rows.map((row) => ({ ...row, time: formatTime(row.time) })),
      ]),
    ),
  };
  const lines = Object.entries(summary).map(([name, value]) => `${name.padEnd(20)} ${value}`);
  for (const [name, rows] of Object.entries(lists)) {
    lines.push("", `${name}:${rows.length === 0 ? " none" : ""}`);
    lines.push(...rows.map((row) => `  ${Object.values(row).join("  ")}`));
  }
  return { json: { ...summary, ...lists }, text: lines.join("\n") };
}

function describeState(account: Account): string {
  if (account.is_suspended) return "suspended";
  if (isUnmoved(account)) return "imported";
  return account.subject ? "active" : "signing_up";
}

async function listSessions(database: Database, accountId: string) {
  const rows = await selectValidSessions(database)
    .select(["sessions.id", "login_time", "source"])
    .where("account_id", "=", accountId)
    .orderBy("login_time", "desc")
    .limit(MAX_LISTED_COUNT)
    .execute();
  return Promise.all(
    rows.map(async ({ id, login_time, source }) => {
      const query = database.selectFrom("grants").select("client_id").distinct();
      const grants = await query.where("session_id", "=", id).execute();
      const applications = grants.map(({ client_id }) => client_id);
      return { time: formatTime(login_time), source: source ?? "unknown", applications };
    }),
  );
}

function formatTime(time: number): string {
  return new Date(time).toISOString();
}
