/** The `result` that the command line prints for the same failure. */
export type ErrorCode =
  /** A wrong password, recovery code or ticket, an unknown username, or a rejected token. */
  | "invalid_credentials"
  /** An argument was rejected, and nothing was written. */
  | "invalid_input"
  /** The account is at its guess limit. See `retryAfterSeconds`. */
  | "throttled"
  /** No three operators completed the request. Nothing changed. */
  | "unavailable"
  /** The write may or may not take effect. The operators decide it within seconds. */
  | "outcome_unknown"
  /** The username is taken, or another write won. */
  | "conflict";

/** The cause of a failure, where an application answers differently within one `ErrorCode`. */
export type ErrorSubcode =
  | "invalid_username"
  | "invalid_password"
  | "password_too_short"
  | "weak_password"
  | "malformed_recovery_code"
  | "ticket_required"
  | "ticket_superseded"
  | "ticket_expired"
  | "invalid_ticket"
  | "registrar_limited"
  | "storage_failed"
  | "username_taken"
  | "unreadable_account_key"
  | "wrong_account_key_id";

/** The failure of any operation. Its message contains no secret. */
export class SplitpassError extends Error {
  override readonly name = "SplitpassError";
  readonly code: ErrorCode;
  declare readonly subcode?: ErrorSubcode;
  /** With `throttled`: the time until three operators accept a login. */
  declare readonly retryAfterSeconds?: number;
  /** With `outcome_unknown`: the account's recovery code if the write takes effect. Not enumerable. */
  declare readonly recoveryCode?: string;

  constructor(
    code: ErrorCode,
    message: string,
    {
      recoveryCode,
      ...details
    }: Pick<SplitpassError, "subcode" | "retryAfterSeconds" | "recoveryCode"> = {},
  ) {
    super(message);
    this.code = code;
    Object.assign(this, details);
    Object.defineProperty(this, "recoveryCode", { value: recoveryCode });
  }
}

/** @internal */
export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
