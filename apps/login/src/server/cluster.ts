import { Client, type TicketAction, TicketIssuer, Verifier } from "splitpass";

import { type Config, readTextFile } from "./config.js";
import type { Database } from "./database.js";
import { Store } from "./store.js";

/** The page asks for a ticket when its form is submitted, and uses it at once. */
const TICKET_OPTIONS = { lifetimeSeconds: 300 };
/** How long a user waits before an outage is reported. A check takes one round trip. */
const OPERATOR_TIMEOUT_MS = 4000;

export async function openCluster(config: Config, database: Database) {
  const cluster = readTextFile(config.clusterFile);
  const registrarKey = readTextFile(config.registrarKeyFile);
  const store = new Store<string>(database, "verifier");
  const options = { cluster, audience: config.origin, store, timeoutMs: OPERATOR_TIMEOUT_MS };
  const verifier = await Verifier.create(options);
  const issuer = await TicketIssuer.create({ cluster, registrarKey });
  const isGranted = (action: TicketAction) => issuer.actions.includes(action);

  const { isChangeRequired } = issuer;
  for (const action of isChangeRequired
    ? (["register", "change"] as const)
    : (["register"] as const)) {
    if (!isGranted(action)) {
      throw new Error(`${config.clusterFile} does not give the registrar key the action ${action}`);
    }
  }

  /** Returns `undefined` if the key lacks `action`, or if the cluster does not need the ticket. */
  function issueTicket(username: string, action: TicketAction): string | undefined {
    const isUsable = action === "change" ? isChangeRequired : isGranted(action);
    return isUsable ? issuer.issueTicket(username, action, TICKET_OPTIONS) : undefined;
  }

  let eraser: Promise<Client> | undefined;
  async function eraseAccount(username: string): Promise<void> {
    eraser ??= Client.create({ cluster, storage: { get: () => undefined, set: () => undefined } });
    await (await eraser).delete(username, undefined, { ticket: issueTicket(username, "erase") });
  }

  return {
    document: cluster,
    operatorOrigins: listOperatorOrigins(cluster),
    verifier,
    isChangeRequired,
    isGranted,
    issueTicket,
    eraseAccount,
  };
}

/** Returns the origin of every node that the genesis document or an update names. */
function listOperatorOrigins(cluster: string): string[] {
  const origins = new Set<string>();
  JSON.parse(cluster, (key, value: unknown) => {
    if (key === "client_address") origins.add(new URL(`https://${String(value)}`).origin);
    return value;
  });
  return [...origins];
}
