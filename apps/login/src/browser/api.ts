import { SplitpassError } from "splitpass";

import { type Api, ApiError } from "../protocol.js";

const TIMEOUT_MS = 30_000;
const PROBE_TIMEOUT_MS = 3000;
const NETWORK_MESSAGE = "The service cannot be reached. Check your connection and try again.";

/** The operators' cap is per sliding hour, and they do not say when it has room again. */
const CAP_MESSAGE =
  "The service has reached its hourly limit for this step, and nothing was changed. Try again in an hour with a new link, or use your recovery code now.";

const MESSAGES: Record<ApiError["code"] | SplitpassError["code"], string> = {
  invalid_request: "The request was invalid. Check what you entered.",
  invalid_input: "Check what you entered.",
  invalid_address: "Enter an e-mail address, such as name@example.com.",
  invalid_credentials: "The address or the password is wrong.",
  login_required: "Your session has ended. Reload the page to log in.",
  forbidden_origin: "Open this page at the service's own address.",
  cookies_required: "Allow cookies for this site, and reload the page.",
  link_required: "This step needs a confirmation by e-mail. Reload the page to get one.",
  new_password_required: 'You need a new password. Choose one with "Forgot your password?".',
  not_granted: "This service does not offer that.",
  suspended: "This account is suspended. Contact support.",
  invalid_link: "This link has expired or was already used.",
  link_claimed: "Another browser has begun to use this link. Continue there, or get a new link.",
  address_taken: "This address already has an account.",
  code_replaced: "A newer recovery code has replaced this one. Save the newer one instead.",
  wrong_code: "The code is wrong, or it was already used.",
  wrong_passkey: "This passkey or security key was not accepted.",
  codes_limited: "There were too many wrong codes. Use another kind of factor, or try again later.",
  ceremony_expired: "This step has expired. Reload the page to start again.",
  fresh_login_required: "This step needs a fresh login. Reload the page.",
  factor_required: "This service requires a second factor. Add another one first.",
  too_many_factors: "You have too many factors. Remove one first.",
  throttled: "There were too many wrong passwords for this account.",
  rate_limited: "There were too many requests from your network. Try again later.",
  internal_error: "The service failed. Try again.",
  unavailable: "The service is temporarily unavailable. Try again in a minute.",
  outcome_unknown: "The service did not confirm this step. Submit the same entries again.",
  conflict: "The account was changed at the same time elsewhere. Try again.",
};

/** An error whose message is for the user. */
export class FormError extends Error {}

/** A failure that has left a flow in `state`. */
export class InterruptionError extends FormError {
  constructor(
    readonly state: string,
    cause: string,
  ) {
    super(`${state} ${cause} Submit the form again to finish.`);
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
    headers: { "content-type": "application/json", ...clientHeader },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  })
    .then(async (response) => ({ isOk: response.ok, body: (await response.json()) as unknown }))
    .catch((error: unknown) => {
      // A proxy's error page is no JSON.
      throw error instanceof SyntaxError ? new ApiError("unavailable") : new NetworkError();
    });
  if (reply.isOk) return reply.body as Api[Path][1];
  const { code = "unavailable", detail } = reply.body as Partial<ApiError>;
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
      ? `There were too many attempts, so wait ${formatDelay(error)}.`
      : "The connection or the service failed.";
    throw new InterruptionError(state, cause);
  };
}

/** Returns a rejection handler that tells a throttled user the delay and the `alternative`. */
export function explainThrottling(alternative: string): (error: unknown) => never {
  return (error) => {
    if (!hasCode(error, "throttled")) throw error;
    throw new FormError(
      `${MESSAGES.throttled} Try again in ${formatDelay(error)}, or ${alternative}.`,
    );
  };
}

function formatDelay(error: unknown): string {
  const seconds = error instanceof SplitpassError ? error.retryAfterSeconds : undefined;
  if (seconds === undefined) return "a few minutes";
  return seconds <= 60 ? "a minute" : `${Math.ceil(seconds / 60)} minutes`;
}

/** Returns a rejection handler for the login after a new password, whose `state` no error undoes. */
export function explainFailedLogin(state: string): (error: unknown) => Promise<never> {
  return async (error) => {
    if (isInterruption(error)) explainInterruption(state)(error);
    let cause = await describeError(error);
    if (hasCode(error, "invalid_credentials")) {
      cause = "It no longer works, because the account has just been changed elsewhere.";
    } else if (hasCode(error, "invalid_link")) {
      cause = "But this link has ended, and another one may have replaced the password.";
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

export async function describeError(error: unknown): Promise<string> {
  if (error instanceof FormError) return error.message;
  if (hasCode(error, "throttled"))
    return `${MESSAGES.throttled} Try again in ${formatDelay(error)}.`;
  if (error instanceof ApiError) return error.detail ?? MESSAGES[error.code];
  if (!(error instanceof SplitpassError)) console.error(error);
  else if (error.subcode === "registrar_limited") return CAP_MESSAGE;
  else if (error.code === "invalid_input") {
    return `${error.message.replace(/^./, (letter) => letter.toUpperCase())}.`;
  } else if (error.code !== "unavailable") return MESSAGES[error.code];
  // The library cannot tell an outage of the operators from one of the user's network.
  return fetch("/healthz", {
    cache: "no-store",
    signal: AbortSignal.timeout(PROBE_TIMEOUT_MS),
  }).then(
    () => MESSAGES.unavailable,
    () => NETWORK_MESSAGE,
  );
}
