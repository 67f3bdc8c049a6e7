import { type ErrorSubcode, SplitpassError } from "splitpass";

import { type Api, ApiError } from "../protocol.js";
import { answerHeader, openChallenge } from "./challenge.js";
import { formatText } from "./texts.js";

const TIMEOUT_MS = 30_000;
const PROBE_TIMEOUT_MS = 3000;
const NETWORK_MESSAGE = formatText("error-network");

const CAP_WINDOW_MINUTES = 60;

const MESSAGES: Record<ApiError["code"] | SplitpassError["code"], string> = {
  invalid_request: formatText("error-invalid-request"),
  invalid_input: formatText("error-invalid-input"),
  invalid_address: formatText("error-invalid-address"),
  invalid_credentials: formatText("error-invalid-credentials"),
  login_required: formatText("error-login-required"),
  forbidden_origin: formatText("error-forbidden-origin"),
  cookies_required: formatText("error-cookies-required"),
  link_required: formatText("error-link-required"),
  new_password_required: formatText("error-new-password-required"),
  challenge_required: formatText("error-challenge-required"),
  not_granted: formatText("error-not-granted"),
  suspended: formatText("error-suspended"),
  invalid_link: formatText("error-invalid-link"),
  link_claimed: formatText("error-link-claimed"),
  address_taken: formatText("error-address-taken"),
  code_replaced: formatText("error-code-replaced"),
  wrong_code: formatText("error-wrong-code"),
  wrong_passkey: formatText("error-wrong-passkey"),
  codes_limited: formatText("error-codes-limited"),
  ceremony_expired: formatText("error-ceremony-expired"),
  fresh_login_required: formatText("error-fresh-login-required"),
  factor_required: formatText("error-factor-required"),
  too_many_factors: formatText("error-too-many-factors"),
  throttled: formatText("error-throttled"),
  rate_limited: formatText("error-rate-limited"),
  internal_error: formatText("error-internal"),
  unavailable: formatText("error-unavailable"),
  outcome_unknown: formatText("error-outcome-unknown"),
  conflict: formatText("error-conflict"),
};

const INPUT_KEYS: Partial<Record<ErrorSubcode, string>> = {
  password_too_short: "input-password-too-short",
  weak_password: "input-weak-password",
  invalid_password: "input-invalid-password",
  malformed_recovery_code: "input-malformed-recovery-code",
};

/** An error whose message is for the user. */
export class FormError extends Error {}

/** A failure that has left a flow in `state`. */
export class InterruptionError extends FormError {
  constructor(
    readonly state: string,
    cause: string,
  ) {
    super(formatText("interrupted", { state, cause }));
  }
}

/** No response arrived, so the request may or may not have been executed. */
class NetworkError extends FormError {
  constructor() {
    super(NETWORK_MESSAGE);
  }
}

/** Names the application of the page's flow, for the account's events. */
let clientHeader = {};

export function setReturnPath(returnPath: string): void {
  const clientId = new URL(returnPath, location.origin).searchParams.get("client");
  clientHeader = clientId ? { "login-client": encodeURIComponent(clientId) } : {};
}

export async function post<Path extends keyof Api>(
  path: Path,
  body: Api[Path][0],
): Promise<Api[Path][1]> {
  const reply = await fetch(`/api/${path}`, {
    method: "POST",
    headers: { "content-type": "application/json", ...clientHeader, ...answerHeader },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  })
    .then(async (response) => ({ isOk: response.ok, body: (await response.json()) as unknown }))
    .catch((error: unknown) => {
      // A proxy's error page is no JSON.
      throw error instanceof SyntaxError ? new ApiError("unavailable") : new NetworkError();
    });
  if (reply.isOk) return reply.body as Api[Path][1];
  const {
    code = "unavailable",
    detail,
    challengeUrl,
  } = reply.body as Partial<ApiError> & { challengeUrl?: string };
  if (challengeUrl) openChallenge(challengeUrl);
  throw new ApiError(code, detail);
}

export function hasCode(error: unknown, ...codes: (keyof typeof MESSAGES)[]): boolean {
  return (
    (error instanceof ApiError || error instanceof SplitpassError) && codes.includes(error.code)
  );
}

/** Returns a rejection handler that gives wrong credentials a more specific message. */
export function explainWrongCredentials(message: string): (error: unknown) => never {
  return (error) => {
    throw hasCode(error, "invalid_credentials") ? new FormError(message) : error;
  };
}

/** Returns whether `error` is a failure of the network or the service, and not an answer. */
export function isInterruption(error: unknown): boolean {
  return (
    error instanceof NetworkError ||
    hasCode(error, "unavailable", "outcome_unknown", "internal_error", "rate_limited", "throttled")
  );
}

/** Returns a rejection handler that tells the user the `state` in which an interruption left a flow. */
export function explainInterruption(state: string): (error: unknown) => never {
  return (error) => {
    if (!isInterruption(error)) throw error;
    const cause = hasCode(error, "rate_limited", "throttled")
      ? formatText("cause-limit", { delay: formatDelay(error) })
      : formatText("cause-failure");
    throw new InterruptionError(state, cause);
  };
}

/** Returns a rejection handler that tells a throttled user the delay and the `alternative`. */
export function explainThrottling(alternative: string): (error: unknown) => never {
  return (error) => {
    if (!hasCode(error, "throttled")) throw error;
    throw new FormError(
      `${MESSAGES.throttled} ${formatText("retry-later-or", { delay: formatDelay(error), alternative })}`,
    );
  };
}

/** Returns a rejection handler that tells the holder of `link` the delay at the operators' cap. */
export function explainHourlyCap(link: string): (error: unknown) => Promise<never> {
  return async (error) => {
    if (!(error instanceof SplitpassError) || error.subcode !== "registrar_limited") throw error;
    const reply = await post("link/cap-delay", { link }).catch(() => undefined);
    throw new FormError(describeHourlyCap(reply?.minuteCount));
  };
}

function describeHourlyCap(count = CAP_WINDOW_MINUTES): string {
  return formatText("error-hourly-cap", { delay: formatText("delay-minutes", { count }) });
}

function formatDelay(error: unknown): string {
  const seconds = error instanceof SplitpassError ? error.retryAfterSeconds : undefined;
  if (seconds === undefined) return formatText("delay-unknown");
  return formatText("delay-minutes", { count: Math.max(1, Math.ceil(seconds / 60)) });
}

/** Returns a rejection handler for the login after a new password, whose `state` no error undoes. */
export function explainFailedLogin(state: string): (error: unknown) => Promise<never> {
  return async (error) => {
    if (isInterruption(error)) explainInterruption(state)(error);
    let cause = await describeError(error);
    if (hasCode(error, "invalid_credentials")) {
      cause = formatText("cause-changed-elsewhere");
    } else if (hasCode(error, "invalid_link")) {
      cause = formatText("cause-link-ended");
    }
    throw new FormError(`${state} ${cause}`);
  };
}

/** As `explainInterruption`, for a write to the cluster, whose other errors mean no change. */
export function explainUnknownOutcome(state: string): (error: unknown) => never {
  return (error) => {
    if (hasCode(error, "outcome_unknown")) explainInterruption(state)(error);
    throw error;
  };
}

function describeInputError({ subcode, message }: SplitpassError): string {
  const reason = `${message.replace(/^./, (letter) => letter.toUpperCase())}.`;
  const count = Number(/\d+/.exec(message));
  return formatText((subcode && INPUT_KEYS[subcode]) ?? "input-other", { reason, count });
}

export async function describeError(error: unknown): Promise<string> {
  if (error instanceof FormError) return error.message;
  if (hasCode(error, "throttled"))
    return `${MESSAGES.throttled} ${formatText("retry-later", { delay: formatDelay(error) })}`;
  if (error instanceof ApiError)
    return error.detail ? formatText(error.detail) : MESSAGES[error.code];
  if (!(error instanceof SplitpassError)) console.error(error);
  else if (error.subcode === "registrar_limited") return describeHourlyCap();
  else if (error.code === "invalid_input") return describeInputError(error);
  else if (error.code !== "unavailable") return MESSAGES[error.code];
  // The library cannot tell an outage of the operators from one of the user's network.
  return fetch("/healthz", {
    cache: "no-store",
    signal: AbortSignal.timeout(PROBE_TIMEOUT_MS),
  }).then(
    () => MESSAGES.unavailable,
    () => NETWORK_MESSAGE,
  );
}
