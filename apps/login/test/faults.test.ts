// Faults of the service's surroundings: its log, its database's file and a client.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, openSync, writeFileSync } from "node:fs";
import { createServer, type ServerResponse } from "node:http";
import { join } from "node:path";
import { after, before, it } from "node:test";

import { Deployment } from "./support/deployment.js";
import { ROOT_DIRECTORY, SERVER_PROGRAM } from "./support/server.js";

const deployment = new Deployment();
before(() => deployment.start({ database: "SQLite", hasBrowser: false }));
after(() => deployment.stop());

for (const fault of ["has no reader", "is full"]) {
  const skip = fault === "is full" && !existsSync("/dev/full");
  it(`serves while its log ${fault}`, { skip }, async (context) => {
    const port = deployment.sparePort + 1;
    const log = fault === "is full" ? openSync("/dev/full", "w") : "pipe";
    const child = spawn(SERVER_PROGRAM, ["serve", "--config", deployment.writeConfig({ port })], {
      cwd: ROOT_DIRECTORY,
      stdio: ["ignore", "pipe", log],
    });
    const exit = once(child, "exit");
    context.after(() => (child.kill("SIGKILL"), exit));
    await Promise.race([once(child.stdout ?? assert.fail(), "data"), exit]);
    child.stderr?.destroy();
    for (let count = 0; count < 10; count++) {
      const options = { method: "POST", headers: { connection: "close" } };
      assert.equal((await fetch(`http://127.0.0.1:${port}/api/lookup`, options)).status, 403);
    }
  });
}

it("creates a missing database only on request", async () => {
  const option = `--config=${deployment.writeConfig({ database: "missing.sqlite" })}`;
  const showAccount = () => deployment.runCommand("show-account", "a@example.com", option);
  await assert.rejects(showAccount(), { stderr: /missing\.sqlite does not exist/ });
  await assert.rejects(deployment.runCommand("serve", option), { stderr: /does not exist/ });
  await assert.rejects(deployment.runCommand("create-secrets", option), { stderr: /exists/ });
  const path = join(deployment.directory, "missing.sqlite");
  assert.ok(!existsSync(path));
  writeFileSync(path, "");
  await assert.rejects(showAccount(), { stderr: /has no tables/ });
  await deployment.runCommand("create-database", option);
  await assert.rejects(showAccount(), { stderr: /no account has/ });
});

it("sends a client's logout notice while another client's is unanswered", async (context) => {
  const server = createServer(() => undefined);
  await once(server.listen(deployment.sparePort, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const { clients } = deployment.config;
  const backchannel_logout_uri = `http://127.0.0.1:${deployment.sparePort}/`;
  const hungClient = { ...clients[0], client_id: "hung", backchannel_logout_uri };
  await deployment.restartInstances({ clients: [...clients, hungClient] });

  const user = await deployment.createUser();
  async function isDeliveredBeforeTimeout(): Promise<boolean> {
    const [first, second] = [await deployment.logIn(user), await deployment.logIn(user)];
    await first.redeem(await first.authorize({ client_id: "hung" }), "hung");
    const tokens = await second.obtainTokens();
    const request = once(server, "request");
    await first.post("account/logout", { isEverywhere: false });
    const [, response] = (await request) as [unknown, ServerResponse];
    await second.post("account/logout", { isEverywhere: false });
    await deployment.notices.waitForNotice(tokens);
    return !response.closed;
  }
  // A busy machine can miss the timeout of 2.5 s, but a service that waits for it never precedes it.
  for (let count = 1; !(await isDeliveredBeforeTimeout()); count++) assert.ok(count < 5);
});
