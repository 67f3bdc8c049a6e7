// After its operators accept a loss of data, the cluster issues the generations of lost passwords
// again. So a generation that is not above the recorded one may still be a new password.

import type { Claims, Token } from "splitpass";

import { ApiError } from "../protocol.js";
import type { AccountRow } from "./accounts.js";
import type { Database } from "./database.js";
import type { Service } from "./service.js";
import { selectValidSessions } from "./sessions.js";
import { PERMANENT_LIFETIME_MS, Store } from "./store.js";

/** The login that showed an account's password for the first time. */
interface PasswordLogin {
  generation: number;
  loginTime: number;
  token: Token;
}

/** See "Accepting a loss" in `docs/internals/recovery.md`. */
const MIN_LOSS_EPOCH = 2 ** 30;
const EXCLUDED_EPOCH = 2 ** 32 - 1;
/** The most by which a loss epoch is behind this service's clock at the loss. */
const LOSS_EPOCH_LAG_S = 180;

/** Keeps `token` beyond its session, so that the operators can say whether its password was lost. */
export function savePasswordLogin(database: Database, account: AccountRow, token: Token) {
  const { id, generation } = account;
  const store = new Store<PasswordLogin>(database, "password-login");
  return store.set(id, { generation, loginTime: Date.now(), token }, PERMANENT_LIFETIME_MS);
}

/** Returns a token of the recorded password from before `lossTime`. */
async function findEarlierToken(
  database: Database,
  { id, generation }: Pick<AccountRow, "id" | "generation">,
  lossTime: number,
): Promise<Token | undefined> {
  const login = await new Store<PasswordLogin>(database, "password-login").get(id);
  if (login?.generation === generation) return login.loginTime < lossTime ? login.token : undefined;
  // An account's first password, or one that an earlier release recorded, has only its sessions.
  const session = await selectValidSessions(database)
    .select("token")
    .where("account_id", "=", id)
    .where("login_time", "<", lossTime)
    .orderBy("login_time")
    .executeTakeFirst();
  return session && (JSON.parse(session.token) as Token);
}

/**
 * Returns the row of `username`, if its recorded password is lost and is not that of the verified
 * login. It may ask the operators, so call it outside a transaction. The result holds only while the
 * account has that `session_epoch`, which each recorded password increments.
 */
export async function findLostPassword(
  { cluster, database }: Service,
  username: string,
  { token, claims }: { token: Token; claims: Claims },
): Promise<Pick<AccountRow, "session_epoch"> | undefined> {
  const checkToken = (checked: Token) =>
    cluster.verifier.isCurrent(checked).catch(() => {
      throw new ApiError("unavailable");
    });
  const row = await database
    .selectFrom("accounts")
    .select(["id", "generation", "session_epoch"])
    .where("username", "=", username)
    .executeTakeFirst();
  if (!row || claims.gen > row.generation) return undefined;
  // The row was recorded before this check, which no later password would pass.
  if (claims.gen < row.generation) return (await checkToken(token)) ? row : undefined;

  const lossTime = getLossTime(claims);
  if (lossTime === undefined) return undefined;
  const earlierToken = await findEarlierToken(database, row, lossTime);
  const isLost = earlierToken && !(await checkToken(earlierToken)) && (await checkToken(token));
  return isLost ? row : undefined;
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
