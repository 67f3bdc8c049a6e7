// The steps that follow a migration or a deletion. Each is repeated until it has succeeded.

import { setTimeout as sleep } from "node:timers/promises";

import type { Token } from "splitpass";

import type { AccountRow } from "./accounts.js";
import { logError } from "./log.js";
import type { Service } from "./service.js";
import { deleteExpiredItems } from "./store.js";

const INTERVAL_MS = 5000;
const RETRY_DELAY_MS = 600_000;
const BATCH_SIZE = 100;

export async function runCleanup(service: Service, signal: AbortSignal): Promise<void> {
  while (!signal.aborted) {
    await deleteExpiredItems(service.database)
      .then(() => cleanUpAccounts(service))
      .catch((error) => logError("the cleanup failed", error));
    await sleep(INTERVAL_MS, undefined, { signal }).catch(() => undefined);
  }
}

export async function finishMigration(service: Service, id: string, deletionKey?: string) {
  if (!service.legacy) return;
  await service.legacy.deleteAccount(id, deletionKey);
  const query = service.database.updateTable("accounts").where("id", "=", id);
  await query.set({ has_legacy_account: 0 }).execute();
}

async function cleanUpAccounts(service: Service): Promise<void> {
  const { database } = service;
  const time = Date.now();
  const retryTime = time + RETRY_DELAY_MS;
  const dueIds = database.selectFrom("accounts").select("id").where("cleanup_time", "<=", time);
  // Moving `cleanup_time` also keeps other instances away from these rows.
  const rows = await database
    .updateTable("accounts")
    .set({ cleanup_time: retryTime })
    .where("id", "in", dueIds.limit(BATCH_SIZE))
    .where("cleanup_time", "<=", time)
    .returningAll()
    .execute();
  const cleanUpAccount = async (row: AccountRow) => {
    if (row.has_legacy_account) await finishMigration(service, row.id);
    if (row.deletion_token)
      await finishDeletion(service, row, JSON.parse(row.deletion_token) as Token);
    const query = database.updateTable("accounts").where("id", "=", row.id);
    await query.where("cleanup_time", "=", retryTime).set({ cleanup_time: null }).execute();
  };
  for (const result of await Promise.allSettled(rows.map(cleanUpAccount))) {
    if (result.status === "rejected") logError("cannot clean up an account yet", result.reason);
  }
}

/** Without the `erase` action, a record that the page did not delete keeps its username reserved. */
async function finishDeletion({ cluster, database }: Service, row: AccountRow, token: Token) {
  let { username } = row;
  if (!(await cluster.verifier.isCurrent(token))) {
    username = null;
  } else if (username && cluster.isGranted("erase")) {
    await cluster.eraseAccount(username);
    username = null;
  }
  const changes = { username, subject: null, deletion_token: null };
  await database.updateTable("accounts").where("id", "=", row.id).set(changes).execute();
}
