import { spawn, type SpawnOptions } from "node:child_process";
import { once } from "node:events";
import { chownSync } from "node:fs";

import pg from "pg";

import { createTemporaryDirectory, waitUntil } from "../../../../sdk/test/support/processes.js";
import { runProgram } from "./programs.js";

const NOBODY_ID = 65534;

/** Starts a PostgreSQL server with a new data directory. */
export async function startPostgresql(port: number) {
  const directory = createTemporaryDirectory();
  const user = process.getuid?.() === 0 ? { uid: NOBODY_ID, gid: NOBODY_ID } : undefined;
  if (user) chownSync(directory, user.uid, user.gid);
  const options = { ...user, cwd: directory };
  const settings = ["--username=login", "--auth=trust", "--encoding=UTF8", "--locale=C"];
  await runProgram("initdb", [...settings, "--no-sync", "data"], options);

  const args = ["-D", "data", "-h", "127.0.0.1", "-p", String(port), "-k", ""];
  const url = `postgres://login@127.0.0.1:${port}/postgres`;
  let stopServer = await startServer(args, options, url);
  async function restartAsStandby(): Promise<void> {
    await stopServer("SIGINT");
    await runProgram("touch", ["data/standby.signal"], options);
    stopServer = await startServer(args, options, url);
  }
  return { url, stop: () => stopServer("SIGQUIT"), restartAsStandby };
}

/** Returns the function that stops the server. */
async function startServer(args: string[], options: SpawnOptions, url: string) {
  const server = spawn("postgres", args, { ...options, stdio: "ignore" });
  const exit = once(server, "exit");
  await waitUntil("PostgreSQL accepts connections", () => {
    const client = new pg.Client(url);
    return client.connect().then(
      () => client.end().then(() => true),
      () => false,
    );
  });
  return async (signal: NodeJS.Signals) => {
    server.kill(signal);
    await exit;
  };
}
