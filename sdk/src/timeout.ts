/** A local step gets at least this long, also if `timeoutMs` is shorter. */
const MIN_TIMEOUT_MS = 5000;

/** Rejects unless `result` settles within `timeoutMs`. `subject` begins the error's message. */
export async function limitDuration<T>(
  result: T | Promise<T>,
  subject: string,
  timeoutMs = 10_000,
): Promise<T> {
  const delayMs = Math.max(timeoutMs, MIN_TIMEOUT_MS);
  let timer;
  const timeout = new Promise<never>((_, reject) => {
    timer = setTimeout(() => reject(new Error(`${subject} took over ${delayMs} ms`)), delayMs);
  });
  try {
    return await Promise.race([result, timeout]);
  } finally {
    clearTimeout(timer);
  }
}
