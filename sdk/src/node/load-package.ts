import { SplitpassError } from "../error.js";

/** `name` is not a literal, so that a bundler does not require the package. */
export async function loadPackage<T>(name: string, reason: string): Promise<T> {
  try {
    return (await import(/* @vite-ignore */ /* webpackIgnore: true */ name)) as T;
  } catch (error) {
    const message = `${reason}; run \`npm install ${name}\` (${String(error)})`;
    throw new SplitpassError("unavailable", message);
  }
}
