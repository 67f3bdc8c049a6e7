import { readFileSync } from "node:fs";
import { mkdir, open, rename, rm, writeFile } from "node:fs/promises";
import { homedir } from "node:os";
import { dirname, isAbsolute, join } from "node:path";

import type { DeviceStorage } from "../types.js";

/** A login works and warns. A write that must save a recovery code fails with this reason. */
const UNWRITABLE_STORAGE: DeviceStorage = {
  get: () => undefined,
  set() {
    throw new Error("there is no home directory; pass createFileStorage(directory) as storage");
  },
  delete: () => undefined,
};

/** Stores one file per item, in the layout of the command line's `--state-dir`. */
export function createFileStorage(directory = findStateDirectory()): DeviceStorage {
  if (directory === undefined) return UNWRITABLE_STORAGE;
  return {
    // The files are small, so a read costs less than a task for the thread pool.
    get(key) {
      try {
        return readFileSync(join(directory, key));
      } catch (error) {
        if ((error as NodeJS.ErrnoException).code === "ENOENT") return undefined;
        throw error;
      }
    },
    async set(key, value) {
      const path = join(directory, key);
      const temporaryPath = `${path}.${crypto.randomUUID()}`;
      await mkdir(dirname(path), { recursive: true });
      await writeFile(temporaryPath, value, { mode: 0o600, flush: true });
      await rename(temporaryPath, path);
      if (process.platform === "win32") return;
      const parent = await open(dirname(path));
      await parent.sync().finally(() => parent.close());
    },
    delete: (key) => rm(join(directory, key), { force: true }),
  };
}

function findStateDirectory(): string | undefined {
  const { XDG_STATE_HOME = "" } = process.env;
  const isMacOs = process.platform === "darwin";
  if (!isMacOs && isAbsolute(XDG_STATE_HOME)) return join(XDG_STATE_HOME, "splitpass");
  try {
    const root = join(homedir(), isMacOs ? "Library/Application Support" : ".local/state");
    return isAbsolute(root) ? join(root, "splitpass") : undefined;
  } catch {
    // `homedir` throws if `HOME` is unset and the user has no entry in the password database.
    return undefined;
  }
}
