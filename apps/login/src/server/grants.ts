// The applications that use each session, and the notices that they get when it ends.

import { type Selectable, sql } from "kysely";
import type Provider from "oidc-provider";

import { incrementColumn } from "./accounts.js";
import { createSecret } from "./config.js";
import type { Database, GrantTable } from "./database.js";
import { logError, writeLog } from "./log.js";
import { createCounter } from "./metrics.js";
import type { Session } from "./sessions.js";
import { Store } from "./store.js";

const BATCH_SIZE = 500;
/** Bounds the open connections to applications that do not answer. */
const MAX_SENDING_COUNT = 4 * BATCH_SIZE;
/** The nth retry waits n² times as long, so the last attempt is after about 12 hours. */
const RETRY_DELAY_MS = 5000;
const MAX_NOTICE_COUNT = 30;

const countNotice = createCounter(
  "logout_notices",
  "Attempts to send a back-channel logout notice",
  "result",
  ["delivered", "failed", "abandoned"],
);

/**
 * Returns the id of a new grant. Each authorization has its own, because a revocation ends all tokens
 * of a grant. `lifetimeMs` is absent if it may get a refresh token.
 */
export async function createGrant(
  database: Database,
  session: Session,
  clientId: string,
  lifetimeMs?: number,
): Promise<string> {
  const expiryTime = lifetimeMs === undefined ? null : Date.now() + lifetimeMs;
  const id = createSecret();
  // If a logout has just deleted the session, no row is inserted and the code will be refused.
  await sql`
    INSERT INTO grants (id, session_id, sid, account_id, client_id, expiry_time)
    SELECT ${id}, id, id, account_id, ${clientId}, ${sql.lit(expiryTime)} FROM sessions
    WHERE id = ${session.id}`.execute(database);
  // The new row suffices for the client's logout notice.
  await database
    .deleteFrom("grants")
    .where((where) => where.and({ session_id: session.id, client_id: clientId }))
    .where("expiry_time", "<", Date.now())
    .execute();
  return id;
}

/** Keeps the row, because the application may still have a session of its own. */
export async function revokeGrant(database: Database, id: string): Promise<void> {
  await database.updateTable("grants").set({ is_revoked: 1 }).where("id", "=", id).execute();
}

type Grant = Selectable<GrantTable>;

/** Notifies the clients of ended sessions, and deletes the grants. */
export class GrantFinisher {
  /** One task per batch and client, so that a client that hangs delays no other. */
  readonly #tasks = new Set<Promise<void>>();
  #sendingCount = 0;

  constructor(
    private readonly database: Database,
    private readonly provider: Provider,
  ) {}

  /** Starts the due notices without waiting for them. Returns whether more are due. */
  async startBatch(): Promise<boolean> {
    while (this.#sendingCount >= MAX_SENDING_COUNT) await Promise.race(this.#tasks);
    const batch = await leaseGrants(this.database);
    for (const clientId of new Set(batch.map((grant) => grant.client_id))) {
      const grants = batch.filter((grant) => grant.client_id === clientId);
      this.#sendingCount += grants.length;
      const task: Promise<void> = finishGrants(this.database, this.provider, grants)
        .catch((error) => logError("cannot delete the grants of ended sessions", error))
        .finally(() => {
          this.#sendingCount -= grants.length;
          this.#tasks.delete(task);
        });
      this.#tasks.add(task);
    }
    return batch.length === BATCH_SIZE;
  }

  async waitForTasks(): Promise<void> {
    await Promise.all(this.#tasks);
  }
}

function leaseGrants(database: Database): Promise<Grant[]> {
  const time = Date.now();
  const dueIds = database
    .selectFrom("grants")
    .select("id")
    .where("session_id", "is", null)
    .where("notice_time", "<=", time);
  const delayFactor = sql`(notice_count + 1) * (notice_count + 1)`;
  // Moving `notice_time` also keeps other instances away from these rows.
  return database
    .updateTable("grants")
    .set({
      notice_count: incrementColumn("notice_count"),
      notice_time: sql`${sql.lit(time)} + ${sql.lit(RETRY_DELAY_MS)} * ${delayFactor}`,
    })
    .where("id", "in", dueIds.limit(BATCH_SIZE))
    .where("notice_time", "<=", time)
    .returningAll()
    .execute();
}

/** `grants` are those of one client, which gets one notice per session. */
async function finishGrants(database: Database, provider: Provider, grants: Grant[]) {
  const finishedSids = new Set<string>();
  const sendNotice = async (grant: Grant) => {
    const client = await provider.Client.find(grant.client_id);
    try {
      if (client?.backchannelLogoutUri) {
        await (client as typeof client & LogoutSender).backchannelLogout(
          grant.account_id,
          grant.sid,
        );
        countNotice("delivered");
      }
    } catch (error) {
      const result = grant.notice_count < MAX_NOTICE_COUNT ? "failed" : "abandoned";
      countNotice(result);
      const fields = { client: grant.client_id, sid: grant.sid, error: String(error) };
      writeLog("warn", `logout notice ${result}`, fields);
      if (result === "failed") return;
    }
    finishedSids.add(grant.sid);
  };
  const notices = new Map(grants.map((grant) => [grant.sid, grant]));
  await Promise.all([...notices.values()].map(sendNotice));
  const finishedIds = grants.filter((grant) => finishedSids.has(grant.sid)).map(({ id }) => id);
  if (finishedIds.length > 0) {
    for (const model of ["AuthorizationCode", "AccessToken", "RefreshToken"]) {
      await new Store(database, `oidc-${model}`).deleteByTags(finishedIds);
    }
    await database.deleteFrom("grants").where("id", "in", finishedIds).execute();
  }
}

/** The type definitions of oidc-provider omit this method of a client. */
interface LogoutSender {
  backchannelLogout(sub: string, sid: string): Promise<void>;
}
