import { mkdir, open, readFile, rename, rm, writeFile } from "node:fs/promises";
import { homedir } from "node:os";
import { dirname, join } from "node:path";

import type { DeviceStorage } from "../types.js";

/** Stores one file per item, in the layout of the command line's `--state-dir`. */
export function createFileStorage(directory: string = getStateDirectory()): DeviceStorage {
  return {
    async get(key) {
      try {
        return await readFile(join(directory, key));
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

function getStateDirectory(): string {
  const root =
    process.platform === "darwin"
      ? join(homedir(), "Library", "Application Support")
      : process.env.XDG_STATE_HOME || join(homedir(), ".local", "state");
  return join(root, "splitpass");
}
