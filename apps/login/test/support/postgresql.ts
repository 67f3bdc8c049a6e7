import { spawn } from "node:child_process";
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
  const server = spawn("postgres", args, { ...options, stdio: "ignore" });
  const exit = once(server, "exit");
  const url = `postgres://login@127.0.0.1:${port}/postgres`;
  await waitUntil("PostgreSQL accepts connections", () => {
    const client = new pg.Client(url);
    return client.connect().then(
      () => client.end().then(() => true),
      () => false,
    );
  });
  const stop = async () => {
    server.kill("SIGQUIT");
    await exit;
  };
  return { url, stop };
}
