// A full disk or a reader that has gone loses lines, and must not end the service.
process.stderr.on("error", () => undefined);

/**
 * Writes one line of JSON to standard error. No field may hold an e-mail address, a secret,
 * or an account's id, which may be an address.
 */
export function writeLog(level: "info" | "warn" | "error", message: string, fields?: object): void {
  const line = JSON.stringify({ time: new Date().toISOString(), level, message, ...fields });
  process.stderr.write(`${line}\n`);
}

/** Logs only the stack, because an error's other members can hold a request or a row. */
export function logError(message: string, error: unknown): void {
  writeLog("error", message, { error: error instanceof Error ? error.stack : String(error) });
}
