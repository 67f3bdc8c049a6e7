import { Client, SplitpassError, type TicketAction, TicketIssuer, Verifier } from "splitpass";

import { type Config, readTextFile } from "./config.js";
import type { Database } from "./database.js";
import { formatCluster, mergeCluster } from "./parsers.js";
import { PERMANENT_LIFETIME_MS, Store } from "./store.js";

/** The page asks for a ticket when its form is submitted, and uses it at once. */
const TICKET_OPTIONS = { lifetimeSeconds: 300 };
/** How long a user waits before an outage is reported. A check takes one round trip. */
const OPERATOR_TIMEOUT_MS = 4000;
/** One more than the number of operators that may be malicious. */
const QUORUM_SIZE = 3;

export async function openCluster(config: Config, database: Database) {
  const cluster = readTextFile(config.clusterFile);
  const registrarKey = readTextFile(config.registrarKeyFile);
  const store = new Store<string>(database, "verifier");
  const documents = new Store<string>(database, "cluster");
  let document = addUpdates(cluster, await documents.get("document"));
  const options = { audience: config.origin, store, timeoutMs: OPERATOR_TIMEOUT_MS };
  const verifier = await Verifier.create({ ...options, cluster: document });
  let issuer = await TicketIssuer.create({ cluster, registrarKey });
  const isGranted = (action: TicketAction) => issuer.actions.includes(action);

  function checkActions(): void {
    for (const action of issuer.isChangeRequired
      ? (["register", "change"] as const)
      : (["register"] as const)) {
      if (!isGranted(action)) {
        throw new Error(
          `${config.clusterFile} does not give the registrar key the action ${action}`,
        );
      }
    }
  }
  checkActions();

  let operatorSources = "";
  let adoptedBytes: Uint8Array = new Uint8Array();

  async function applyDocument(): Promise<void> {
    operatorSources = listOperatorSources(document).join(" ");
    issuer = await TicketIssuer.create({ cluster: document, registrarKey });
  }
  await applyDocument();

  /** Adopts the updates that the verifier has accepted. Throws while the key lacks a required action. */
  async function adoptUpdates(): Promise<void> {
    const bytes = verifier.pollCluster();
    if (Buffer.compare(bytes, adoptedBytes) === 0) return;
    document = formatCluster(bytes);
    await applyDocument();
    // A restart must not return to the settings of `clusterFile`. Another instance may be ahead.
    const newest = addUpdates(document, await documents.get("document"));
    await documents.set("document", newest, PERMANENT_LIFETIME_MS);
    checkActions();
    adoptedBytes = bytes;
  }

  /** Returns `undefined` if the key lacks `action`, or if the cluster does not need the ticket. */
  function issueTicket(username: string, action: TicketAction): string | undefined {
    const isUsable = action === "change" ? issuer.isChangeRequired : isGranted(action);
    return isUsable ? issuer.issueTicket(username, action, TICKET_OPTIONS) : undefined;
  }

  let client: Promise<Client> | undefined;
  const getClient = () =>
    (client ??= Client.create({
      cluster: document,
      storage: { get: () => undefined, set: () => undefined },
    }));

  /** Voids the account's earlier tickets for writes. Does nothing if the key lacks `reset`. */
  async function revokeTickets(username: string): Promise<void> {
    const ticket = issueTicket(username, "reset");
    if (ticket) await (await getClient()).revokeTickets(username, { ticket });
  }

  /** Succeeds also if `username` is free. */
  async function eraseAccount(username: string, ticket: string): Promise<void> {
    await (await getClient()).delete(username, undefined, { ticket }).catch((error: unknown) => {
      const isFree =
        error instanceof SplitpassError && error.code === "invalid_credentials" && !error.subcode;
      if (!isFree) throw error;
    });
  }

  return {
    get document() {
      return document;
    },
    get operatorSources() {
      return operatorSources;
    },
    get isChangeRequired() {
      return issuer.isChangeRequired;
    },
    verifier,
    adoptUpdates,
    isGranted,
    issueTicket,
    revokeTickets,
    eraseAccount,
  };
}

/** Returns `document` with the signed updates of `stored`, which may be forged or another cluster's. */
function addUpdates(document: string, stored: string | undefined): string {
  try {
    return stored ? mergeCluster(document, stored) : document;
  } catch {
    return document;
  }
}

/**
 * Returns the sources of a content security policy for the nodes of `document`. A policy cannot name an
 * IPv6 address. It allows all of HTTPS if no quorum can do without those.
 */
export function listOperatorSources(document: string): string[] {
  const { genesis, operator_updates: updates = [] } = JSON.parse(document) as {
    genesis: { operators: unknown[] };
    operator_updates?: unknown[];
  };
  const origins = genesis.operators.map((operator, index) =>
    listOrigins([operator, updates[index]]),
  );
  const isUnnamed = (origin: string) => origin.includes("[");
  if (origins.filter((list) => list.some(isUnnamed)).length >= QUORUM_SIZE) return ["https:"];
  return [...new Set(origins.flat())].filter((origin) => !isUnnamed(origin));
}

/** Returns the origins of the nodes that a part of `cluster.json` names. */
function listOrigins(part: unknown): string[] {
  const origins: string[] = [];
  JSON.stringify(part, (key, value: unknown) => {
    const url = `https://${key === "client_address" ? String(value) : ""}`;
    if (/^https:\/\/[a-z\d.:[\]-]+$/i.test(url) && URL.canParse(url))
      origins.push(new URL(url).origin);
    return value;
  });
  return origins;
}
