// A database of migration 006 opens whole. Never regenerate `fixtures/version-6` after its release.

import assert from "node:assert/strict";
import { once } from "node:events";
import { copyFileSync, existsSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { it } from "node:test";

import { sql } from "kysely";

import { connectToDatabase } from "./support/database.js";
import { DATABASES, Deployment, PASSWORD, waitUntil } from "./support/deployment.js";
import { submitProof, TotpApp } from "./support/factors.js";
import { type Contents, FIXTURE_DIRECTORY, OFFLINE_CLIENT } from "./support/fixture.js";
import { UserAgent } from "./support/user-agent.js";

const readFixture = (name: string) => readFileSync(join(FIXTURE_DIRECTORY, name), "utf8");

/** Returns the location of a copy. */
async function restoreFixture({ config, database, directory }: Deployment): Promise<string> {
  if (!config.database) {
    copyFileSync(join(FIXTURE_DIRECTORY, "login.sqlite"), join(directory, "fixture.sqlite"));
    return join(directory, "fixture.sqlite");
  }
  await sql`CREATE DATABASE fixture`.execute(database);
  const location = new URL("fixture", config.database).href;
  await using copy = connectToDatabase(location);
  await sql.raw(readFixture("postgresql.sql")).execute(copy);
  return location;
}

const skip = !existsSync(FIXTURE_DIRECTORY) && "run test/support/create-fixture.ts";

for (const database of DATABASES) {
  it(
    `sessions, grants, factors, clients, flags and events keep their state in ${database}`,
    { skip },
    async (context) => {
      const contents =
        (JSON.parse(readFixture("contents.json")) as Record<string, Contents>)[database] ??
        assert.fail();
      const deployment = new Deployment();
      context.after(() => deployment.stop());
      await deployment.start({ database, hasBrowser: false });
      // The fixture's cluster is gone, so its sessions and one account get this user's password.
      const user = await deployment.createUser();
      const username = await deployment.getUsername(user.email);
      const token = Buffer.from(JSON.stringify((await deployment.prove(username, PASSWORD)).token));
      const { subject } = await deployment.database
        .selectFrom("accounts")
        .select("subject")
        .executeTakeFirstOrThrow();
      await deployment.stopInstances();
      const location = await restoreFixture(deployment);
      await using fixture = connectToDatabase(location);
      await sql`UPDATE sessions SET token = ${token},
      expiry_time = expiry_time + ${Date.now() - contents.time}`.execute(fixture);
      await sql`UPDATE accounts SET username = ${username}, subject = ${subject}
      WHERE email = ${contents.protectedAddress}`.execute(fixture);

      let received = "";
      const receiver = createServer((request, response) => {
        void text(request).then((body) => ((received += body), response.end()));
      });
      await once(receiver.listen(deployment.sparePort, "127.0.0.1"), "listening");
      context.after(() => receiver.close().closeAllConnections());
      const url = `http://127.0.0.1:${deployment.sparePort}/`;
      const webhooks = [{ name: "all", url, secrets: [`whsec_${"A".repeat(32)}`] }];
      const secretsPath = join(deployment.directory, "secrets.json");
      const secrets = JSON.parse(readFileSync(secretsPath, "utf8")) as object;
      writeFileSync(secretsPath, JSON.stringify({ ...secrets, lookupKey: contents.lookupKey }));
      const retention = { eventRetentionDays: 36_500, auditRetentionDays: 36_500 };
      Object.assign(deployment.config, { database: location, webhooks, ...retention });
      deployment.writeConfig({}, "login");

      // A login needs the cluster's time.
      await deployment.startInstances();
      const agent = new UserAgent(deployment);
      await agent.post("login", await deployment.prove(username, PASSWORD));
      const app = new TotpApp(Buffer.from(contents.totpKey, "hex"));
      app.createCode();
      await submitProof(agent, app.createCode());
      assert.equal((await agent.navigate("/account")).page?.name, "account");
      await waitUntil("the erasure's event arrives", () => received.includes('"deleted"'));
      assert.ok(received.includes(contents.erasedSubject));

      // An offline token holds its expiry.
      await deployment.stopInstances();
      await deployment.startInstances(contents.time - Date.now());
      agent.cookies.set("login-session", { value: contents.cookie, path: "/" });
      assert.match(JSON.stringify(await agent.navigate("/account")), new RegExp(contents.email));
      for (const [client_id, refresh_token] of [
        ["example", contents.refreshToken],
        [OFFLINE_CLIENT.client_id, contents.offlineToken],
      ] as const) {
        const parameters = { client_id, grant_type: "refresh_token", refresh_token };
        const tokens = await agent.requestTokens(parameters);
        assert.equal((await agent.fetchUserinfo(tokens)).sub, contents.subject);
      }
      const account = await deployment.runCommand("show-account", contents.flaggedAddress);
      assert.match(account.stdout, /new_password_required true/);
      assert.match((await deployment.runCommand("list-audit-entries")).stdout, /erase-account/);
    },
  );
}
