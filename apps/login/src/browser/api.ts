import { SplitpassError } from "splitpass";

import { type Api, ApiError } from "../protocol.js";

const TIMEOUT_MS = 30_000;

const MESSAGES: Record<ApiError["code"] | SplitpassError["code"], string> = {
  invalid_request: "The request was invalid. Check what you entered.",
  invalid_input: "Check what you entered.",
  invalid_address: "Enter an e-mail address, such as name@example.com.",
  invalid_credentials: "The address or the password is wrong.",
  login_required: "Your session has ended. Reload the page to log in.",
  forbidden_origin: "Open this page at the service's own address.",
  cookies_required: "Allow cookies for this site, and reload the page.",
  link_required: "This step needs a confirmation by e-mail. Reload the page to get one.",
  not_granted: "This service does not offer that.",
  invalid_link: "This link has expired or was already used.",
  address_taken: "This address already has an account.",
  code_replaced: "A newer recovery code has replaced this one. Do not keep it.",
  throttled: "There were too many wrong passwords for this account. Try again later.",
  rate_limited: "There were too many requests from your network. Try again later.",
  internal_error: "The service failed. Try again.",
  unavailable: "The service cannot be reached. Check your connection and try again.",
  outcome_unknown: "The connection was lost midway. Submit the same entries again to finish.",
  conflict: "The account was changed at the same time elsewhere. Try again.",
};

/** An error whose message is for the user. */
export class FormError extends Error {}

export async function post<Path extends keyof Api>(
  path: Path,
  body: Api[Path][0],
): Promise<Api[Path][1]> {
  const reply = await fetch(`/api/${path}`, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  })
    .then(async (response) => ({ isOk: response.ok, body: (await response.json()) as unknown }))
    .catch(() => ({ isOk: false, body: {} }));
  if (reply.isOk) return reply.body as Api[Path][1];
  throw new ApiError((reply.body as Partial<ApiError>).code ?? "unavailable");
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

export function describeError(error: unknown): string {
  if (error instanceof FormError) return error.message;
  if (error instanceof SplitpassError && error.code === "invalid_input") {
    return `${error.message.replace(/^./, (letter) => letter.toUpperCase())}.`;
  }
  if (error instanceof ApiError || error instanceof SplitpassError) return MESSAGES[error.code];
  console.error(error);
  return MESSAGES.unavailable;
}
