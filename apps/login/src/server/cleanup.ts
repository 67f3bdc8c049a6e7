// The service's background jobs. Each step is repeated until it has succeeded.

import { setTimeout as sleep } from "node:timers/promises";

import type Provider from "oidc-provider";

import type { AccountRow } from "./accounts.js";
import { GrantFinisher } from "./grants.js";
import { createSessionChecker } from "./idle-sessions.js";
import { lowerDecoyFraction } from "./legacy.js";
import { logError } from "./log.js";
import { createCounter } from "./metrics.js";
import type { Service } from "./service.js";

const RETRY_DELAY_MS = 600_000;
const BATCH_SIZE = 100;
/** Keeps each deletion well within the statement timeout. */
const DELETION_BATCH_SIZE = 5000;

const countFailure = createCounter("job_failures", "Failed runs of background jobs", "task", [
  "expiry",
  "accounts",
  "grants",
  "sessions",
  "decoys",
  "cluster",
  "salts",
]);

export async function runCleanup(service: Service, provider: Provider, signal: AbortSignal) {
  /** `run` returns `true` if it has left work that is due. */
  async function repeatJob(
    name: Parameters<typeof countFailure>[0],
    intervalMs: number,
    run: () => Promise<boolean | void>,
  ): Promise<void> {
    while (!signal.aborted) {
      const hasMore = await run().catch((error) => {
        countFailure(name);
        logError(`the job ${name} failed`, error);
      });
      await sleep(hasMore ? 0 : intervalMs, undefined, { signal }).catch(() => undefined);
    }
  }
  const grantFinisher = new GrantFinisher(service.database, provider);
  await Promise.all([
    repeatJob("expiry", 5000, () => deleteExpiredRows(service)),
    repeatJob("accounts", 5000, () => cleanUpAccounts(service)),
    repeatJob("grants", 1000, () => grantFinisher.startBatch()),
    repeatJob("sessions", 1000, createSessionChecker(service)),
    repeatJob("cluster", 10_000, () => service.cluster.adoptUpdates()),
    repeatJob("decoys", 60_000, () => lowerDecoyFraction(service.config, service.database)),
    service.legacy && repeatJob("salts", 1000, service.legacy.eraseSalts),
  ]);
  await grantFinisher.waitForTasks();
}

async function deleteExpiredRows({ config, database }: Service): Promise<boolean> {
  let hasMore = false;
  for (const [table, column, time] of [
    ["items", "expiry_time", Date.now()],
    ["sessions", "expiry_time", Date.now()],
    ["events", "time", Date.now() - config.eventRetentionDays * 86_400_000],
  ] as const) {
    const query = database.selectFrom(table).select(`${column} as time`).where(column, "<=", time);
    const last = await query
      .orderBy(column)
      .limit(1)
      .offset(DELETION_BATCH_SIZE)
      .executeTakeFirst();
    await database
      .deleteFrom(table)
      .where(column, "<=", last?.time ?? time)
      .execute();
    hasMore ||= last !== undefined;
  }
  return hasMore;
}

export async function finishMigration(service: Service, id: string, deletionKey?: string) {
  if (!service.legacy) return;
  await service.legacy.deleteAccount(id, deletionKey);
  const query = service.database.updateTable("accounts").where("id", "=", id);
  await query.set({ has_legacy_account: 0 }).execute();
}

export async function cleanUpAccounts(service: Service): Promise<boolean> {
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
    const id = row.email ? row.id : await finishDeletion(service, row);
    const query = database.updateTable("accounts").set({ cleanup_time: null });
    await query.where("id", "=", id).where("cleanup_time", "=", retryTime).execute();
  };
  for (const result of await Promise.allSettled(rows.map(cleanUpAccount))) {
    if (result.status === "rejected") logError("cannot clean up an account yet", result.reason);
  }
  return rows.length === BATCH_SIZE;
}

/** Returns the row's final id. It replaces the id first, because the operators may refuse to erase. */
async function finishDeletion(service: Service, row: AccountRow): Promise<string> {
  const { accounts, database, legacy } = service;
  const id = row.is_id_replaced ? row.id : accounts.derivePseudonym(row.id);
  if (!row.is_id_replaced) {
    // A deletion by 0.2.0 left its sessions, and one by a later release could miss an event.
    for (const table of ["sessions", "events"] as const) {
      await database.deleteFrom(table).where("account_id", "=", row.id).execute();
    }
    // Other copies of the import's table may still have the salt.
    const tombstone = { id, is_id_replaced: 1, legacy_row_key: legacy?.getRowKey(row.id) } as const;
    await database
      .updateTable("accounts")
      .set({ ...tombstone, subject: null, deletion_token: null })
      .where("id", "=", row.id)
      .execute();
  }
  if (row.username) await freeUsername(service, id, row.username);
  return id;
}

/**
 * Frees a deleted account's username once the operators have shown that its record is gone. Without
 * the `erase` action they cannot, because a changed password looks like a deleted one.
 */
async function freeUsername({ cluster, database }: Service, id: string, username: string) {
  const ticket = cluster.issueTicket(username, "erase");
  if (!ticket) return;
  // The ticket is older than this check, so it cannot erase a later holder of the username.
  const query = database.selectFrom("accounts").select("id").where("username", "=", username);
  if ((await query.executeTakeFirst())?.id !== id) return;
  await cluster.eraseAccount(username, ticket);
  await database.updateTable("accounts").set({ username: null }).where("id", "=", id).execute();
}
