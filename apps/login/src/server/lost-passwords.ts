// After its operators accept a loss of data, the cluster issues the generations of lost passwords
// again. So a generation that is not above the recorded one may still be a new password.

import type { Claims, Token } from "splitpass";

import { ApiError } from "../protocol.js";
import type { Service } from "./service.js";
import { selectValidSessions } from "./sessions.js";

/** See "Accepting a loss" in `docs/internals/recovery.md`. */
const MIN_LOSS_EPOCH = 2 ** 30;
const EXCLUDED_EPOCH = 2 ** 32 - 1;
/** The most by which a loss epoch is behind this service's clock at the loss. */
const LOSS_EPOCH_LAG_S = 180;

/**
 * Returns the generation that is recorded for `username`, if its password is lost and is not that of
 * the verified login. It may ask the operators, so call it outside a transaction.
 */
export async function findLostGeneration(
  { cluster, database }: Service,
  username: string,
  { token, claims }: { token: Token; claims: Claims },
): Promise<number | undefined> {
  const checkToken = (checked: Token) =>
    cluster.verifier.isCurrent(checked).catch(() => {
      throw new ApiError("unavailable");
    });
  const row = await database
    .selectFrom("accounts")
    .select(["id", "generation"])
    .where("username", "=", username)
    .executeTakeFirst();
  if (!row || claims.gen > row.generation) return undefined;
  // The row was recorded before this check, which no later password would pass.
  if (claims.gen < row.generation) return (await checkToken(token)) ? row.generation : undefined;

  const lossTime = getLossTime(claims);
  if (lossTime === undefined) return undefined;
  const session = await selectValidSessions(database)
    .select("token")
    .where("account_id", "=", row.id)
    .where("login_time", "<", lossTime)
    .orderBy("login_time")
    .executeTakeFirst();
  const isLost =
    session && !(await checkToken(JSON.parse(session.token) as Token)) && (await checkToken(token));
  return isLost ? row.generation : undefined;
}

/** Returns whether the login's password is from a reset by ticket that may repeat a lost generation. */
export function isResetAfterLoss(claims: Claims): boolean {
  return claims.rst === claims.gen && getLossTime(claims) !== undefined;
}

/**
 * Returns a time after the last loss, in milliseconds since 1970. Returns `undefined` without a loss,
 * or if the account's last write kept its password, which ends earlier sessions without a new one.
 */
function getLossTime({ own, ver, gen }: Claims): number | undefined {
  const epoch = Math.max(...own.filter((value) => value !== EXCLUDED_EPOCH));
  return epoch >= MIN_LOSS_EPOCH && ver === gen ? (epoch + LOSS_EPOCH_LAG_S) * 1000 : undefined;
}
