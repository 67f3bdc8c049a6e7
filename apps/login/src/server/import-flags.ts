// The columns of `import-users` that say whether a user's address is verified, or the user is banned.

/** ASP.NET Identity locks a user out for minutes after wrong passwords. A longer lockout is a ban. */
const MAX_LOCKOUT_MS = 86_400_000;
/** How databases export an absent value. */
const NULL_PATTERN = /^(|null|\\n)$/i;

/** A value that has no certain meaning. The message names its column. */
export class FlagError extends Error {}

/** Reads the columns `email_verified`, `disabled`, `enabled` and `lockout_end`. */
export function parseFlags([
  verified = "",
  disabled = "",
  enabled = "",
  lockoutEnd = "",
]: string[]) {
  const isSuspended =
    parseBoolean("disabled", disabled) === true ||
    parseBoolean("enabled", enabled) === false ||
    isBan(lockoutEnd);
  return {
    is_email_verified: parseBoolean("email_verified", verified) ? 1 : 0,
    is_suspended: isSuspended ? 1 : 0,
  } as const;
}

function parseBoolean(name: string, text: string): boolean | undefined {
  if (NULL_PATTERN.test(text)) return undefined;
  if (/^(-?1|1\.0|t|true|y|yes)$/i.test(text)) return true;
  if (/^(0|0\.0|f|false|n|no)$/i.test(text)) return false;
  throw new FlagError(`\`${name}\` must be true or false, yes or no, 1 or 0, or empty`);
}

function isBan(lockoutEnd: string): boolean {
  // PostgreSQL's earliest time, and MySQL's zero date.
  if (NULL_PATTERN.test(lockoutEnd) || /^(-infinity$|0000-00-00)/.test(lockoutEnd)) return false;
  if (lockoutEnd === "infinity") return true;
  const times = listReadings(lockoutEnd).map(Date.parse).filter(Number.isFinite);
  const verdicts = new Set(times.map((time) => time > Date.now() + MAX_LOCKOUT_MS));
  if (verdicts.size === 1) return verdicts.has(true);
  throw new FlagError("`lockout_end` is no date, or an ambiguous one; export it like 2030-12-31");
}

/** Returns each date that `text` may mean, since the day may precede the month or follow it. */
function listReadings(text: string): string[] {
  const match = /^(\d\d?)[-./](\d\d?)[-./](\d{4})\b(.*)$/.exec(text);
  if (!match) {
    const hasYear = /^\d{4,5}[-./]\d\d?[-./]\d|[a-z]{3}.*\b\d{4}\b/i.test(text);
    // After a `T`, `Date.parse` accepts no offset without minutes.
    return hasYear ? [text.replace(/(?<=\d)T(?=\d)/, " ")] : [];
  }
  const [, first = "", second = "", year = "", time = ""] = match;
  return [`${year}/${first}/${second}${time}`, `${year}/${second}/${first}${time}`];
}
