import type { Request } from "express";

import { Accounts } from "./accounts.js";
import { openCluster } from "./cluster.js";
import { type Config, readSecrets } from "./config.js";
import { openDatabase } from "./database.js";
import { type EventType, getSource, recordEvent } from "./events.js";
import { openLegacyAccounts } from "./legacy.js";
import { Links } from "./links.js";
import { Mailer } from "./mail.js";
import { Sessions } from "./sessions.js";

export type Service = Awaited<ReturnType<typeof openService>>;

export async function openService(config: Config) {
  const secrets = readSecrets(config.secretsFile);
  const database = await openDatabase(config.database);
  const cluster = await openCluster(config, database);
  const accounts = new Accounts(database, secrets.lookupKey);
  const legacy = await openLegacyAccounts(config, database, cluster.document);
  return {
    config,
    secrets,
    database,
    cluster,
    accounts,
    legacy,
    sessions: new Sessions(config, database, cluster.verifier, secrets.lookupKey),
    links: new Links(config.origin, database, accounts),
    mailer: new Mailer(config),
    recordEvent: (accountId: string, type: EventType, request: Request) =>
      recordEvent({ accounts, database }, accountId, type, getSource(request)),
  };
}
