// Another program can change a password while no session of the account is used. An application that
// relies on logout notices then learns of it only from this job.

import type { Token } from "splitpass";

import { createSecret } from "./config.js";
import type { Service } from "./service.js";
import { selectValidSessions } from "./sessions.js";

/** At one batch a second, an instance checks 72,000 sessions an hour. */
const BATCH_SIZE = 20;
const MIN_PASS_DURATION_MS = 60_000;

/** Returns a function that visits the next sessions, in a cycle, and ends the grants of replaced passwords. */
export function createSessionChecker({ cluster, config, database }: Service) {
  const clientIds = config.clients
    .filter((client) => client.backchannel_logout_uri)
    .map((client) => client.client_id);
  // With a random start, frequent restarts leave out no session.
  let lastId = createSecret();
  let nextPassTime = 0;

  // The session itself ends at its next use. Until then, `lost-passwords.ts` may need its token.
  async function checkSession({ id, token }: { id: string; token: string }): Promise<void> {
    if (await cluster.verifier.isCurrent(JSON.parse(token) as Token)) return;
    const unchangedIds = database
      .selectFrom("sessions")
      .select("id")
      .where((where) => where.and({ id, token }));
    const query = database.updateTable("grants").where("session_id", "in", unchangedIds);
    await query.set({ session_id: null }).execute();
  }

  return async () => {
    if (clientIds.length === 0) return;
    if (lastId === "") {
      if (performance.now() < nextPassTime) return;
      nextPassTime = performance.now() + MIN_PASS_DURATION_MS;
    }
    const ids = await database
      .selectFrom("grants")
      .select("session_id")
      .distinct()
      .where("session_id", ">", lastId)
      .orderBy("session_id")
      .limit(BATCH_SIZE)
      .execute()
      .then((rows) => rows.map((row) => row.session_id ?? ""));
    lastId = ids[BATCH_SIZE - 1] ?? "";
    if (ids.length === 0) return;
    const notifiedIds = database
      .selectFrom("grants")
      .select("session_id")
      .where("session_id", "in", ids)
      .where("client_id", "in", clientIds);
    const query = selectValidSessions(database).select(["sessions.id", "token"]);
    const sessions = await query.where("sessions.id", "in", notifiedIds).execute();
    await Promise.all(sessions.map(checkSession));
  };
}
