/** Prints only the stack, because an error's other members can hold a request or a row. */
export function logError(context: string, error: unknown): void {
  const details = error instanceof Error ? error.stack : String(error);
  console.error(`${new Date().toISOString()} error: ${context}: ${details}`);
}
