import Sqlite from "better-sqlite3";
import type { Request } from "express";
import { LegacyAccounts } from "splitpass";

import { Accounts } from "./accounts.js";
import { openCluster } from "./cluster.js";
import { type Config, readSecrets, readTextFile } from "./config.js";
import { openDatabase } from "./database.js";
import { type EventType, getSource, recordEvent } from "./events.js";
import { Links } from "./links.js";
import { Mailer } from "./mail.js";
import { Sessions } from "./sessions.js";

export type Service = Awaited<ReturnType<typeof openService>>;

export async function openService(config: Config) {
  const secrets = readSecrets(config.secretsFile);
  const database = await openDatabase(config.database);
  const cluster = await openCluster(config, database);
  const accounts = new Accounts(database, secrets.lookupKey);
  const legacy =
    config.legacy &&
    (await LegacyAccounts.open({
      cluster: cluster.document,
      migrationKey: readTextFile(config.legacy.migrationKeyFile),
      table: new Sqlite(config.legacy.table, { fileMustExist: true }),
      decoyFraction: config.legacy.decoyFraction,
      registrarKey: readTextFile(config.registrarKeyFile),
    }));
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
      recordEvent(database, accountId, type, getSource(request)),
  };
}
