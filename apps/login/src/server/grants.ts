// The applications that use each session, and the notices that they get when it ends.

import { sql } from "kysely";
import type Provider from "oidc-provider";

import { incrementColumn } from "./accounts.js";
import { createSecret } from "./config.js";
import type { Database } from "./database.js";
import { writeLog } from "./log.js";
import { createCounter } from "./metrics.js";
import type { Session } from "./sessions.js";
import { Store } from "./store.js";

const BATCH_SIZE = 500;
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

/** Notifies the clients of ended sessions, and deletes the grants. Returns whether more are due. */
export async function finishGrants(database: Database, provider: Provider): Promise<boolean> {
  const time = Date.now();
  const dueIds = database
    .selectFrom("grants")
    .select("id")
    .where("session_id", "is", null)
    .where("notice_time", "<=", time);
  const delayFactor = sql`(notice_count + 1) * (notice_count + 1)`;
  // Moving `notice_time` also keeps other instances away from these rows.
  const grants = await database
    .updateTable("grants")
    .set({
      notice_count: incrementColumn("notice_count"),
      notice_time: sql`${sql.lit(time)} + ${sql.lit(RETRY_DELAY_MS)} * ${delayFactor}`,
    })
    .where("id", "in", dueIds.limit(BATCH_SIZE))
    .where("notice_time", "<=", time)
    .returningAll()
    .execute();

  const getNoticeKey = (grant: (typeof grants)[number]) => `${grant.sid} ${grant.client_id}`;
  const finishedKeys = new Set<string>();
  const sendNotice = async (grant: (typeof grants)[number]) => {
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
    finishedKeys.add(getNoticeKey(grant));
  };
  const notices = new Map(grants.map((grant) => [getNoticeKey(grant), grant]));
  await Promise.all([...notices.values()].map(sendNotice));
  const finishedIds = grants
    .filter((grant) => finishedKeys.has(getNoticeKey(grant)))
    .map(({ id }) => id);
  if (finishedIds.length > 0) {
    for (const model of ["AuthorizationCode", "AccessToken", "RefreshToken"]) {
      await new Store(database, `oidc-${model}`).deleteByTags(finishedIds);
    }
    await database.deleteFrom("grants").where("id", "in", finishedIds).execute();
  }
  return grants.length === BATCH_SIZE;
}

/** The type definitions of oidc-provider omit this method of a client. */
interface LogoutSender {
  backchannelLogout(sub: string, sid: string): Promise<void>;
}
