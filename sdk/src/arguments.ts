// Checks of the arguments that WebAssembly would otherwise coerce silently.

import { SplitpassError } from "./error.js";

const MAX_INTEGER = 2 ** 31 - 1;

/** A lone surrogate encodes as U+FFFD, so two different passwords would be equal. */
export function checkText(name: string, value: unknown): string {
  if (typeof value !== "string" || !value.isWellFormed()) {
    throw new SplitpassError("invalid_input", `${name} must be a well-formed string`);
  }
  return value;
}

export function checkOptionalText(name: string, value: unknown): string | undefined {
  return value === undefined ? undefined : checkText(name, value);
}

export function checkInteger<T extends number | undefined>(
  name: string,
  value: T,
  minimum: number,
  maximum = MAX_INTEGER,
): T {
  if (value !== undefined && !(Number.isInteger(value) && value >= minimum && value <= maximum)) {
    const message = `${name} must be an integer from ${minimum} to ${maximum}`;
    throw new SplitpassError("invalid_input", message);
  }
  return value;
}
