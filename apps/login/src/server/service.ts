import { EventEmitter } from "node:events";

import { Accounts } from "./accounts.js";
import { openCluster } from "./cluster.js";
import { type Config, readSecrets } from "./config.js";
import { type Database, openDatabase } from "./database.js";
import { type EventType, recordEvent } from "./events.js";
import { openLegacyAccounts } from "./legacy.js";
import { Links } from "./links.js";
import { Outbox } from "./outbox.js";
import { Sessions } from "./sessions.js";

export type Service = Awaited<ReturnType<typeof openService>>;

/** The only access to the database during a transaction, because SQLite has one connection. */
export interface Transaction {
  database: Database;
  accounts: Accounts;
  links: Links;
  sessions: Sessions;
  outbox: Outbox;
  /** Records an event after the commit. */
  addEvent: (accountId: string | undefined, type: EventType) => void;
}

export async function openService(config: Config) {
  const secrets = readSecrets(config.secretsFile);
  const database = await openDatabase(config.database);
  const cluster = await openCluster(config, database);
  const legacy = await openLegacyAccounts(config, database, cluster.document);
  /** Emits `change` when a message may have become due. */
  const outboxEvents = new EventEmitter();

  function bindTables(database: Database) {
    const accounts = new Accounts(database, secrets.lookupKey);
    return {
      database,
      accounts,
      links: new Links(config.origin, database, accounts),
      sessions: new Sessions(config, database, cluster.verifier, secrets.lookupKey),
      outbox: new Outbox(database, secrets.lookupKey),
    };
  }
  const tables = bindTables(database);

  /** Commits all changes and messages of `run`, or none if it throws. `source` is that of its events. */
  async function runTransaction<T>(source: string, run: (transaction: Transaction) => Promise<T>) {
    const events: Parameters<Transaction["addEvent"]>[] = [];
    const { result, outbox } = await database.transaction().execute(async (transaction) => {
      const bound = bindTables(transaction);
      const result = await run({ ...bound, addEvent: (...event) => events.push(event) });
      return { result, outbox: bound.outbox };
    });
    for (const event of events) await recordEvent(tables, ...event, source);
    if (outbox.hasAdded) outboxEvents.emit("change");
    return result;
  }

  return { ...tables, config, secrets, cluster, legacy, outboxEvents, runTransaction };
}
