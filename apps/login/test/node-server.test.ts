// The modules of the Node.js server, in the cases that no request or command can arrange.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { Kysely, sql } from "kysely";
import pg from "pg";

import { cleanUpAccounts } from "../src/server/cleanup.js";
import { listOperatorSources } from "../src/server/cluster.js";
import { readConfig } from "../src/server/config.js";
import { connectToPostgresql, connectToSqlite } from "../src/server/database.js";
import { migrateDatabase } from "../src/server/migrator.js";
import { createAdapter } from "../src/server/oidc-adapter.js";
import { openService } from "../src/server/service.js";
import { ConfiguredPostgresDialect } from "../src/server/transactions.js";
import { Deployment, NEW_PASSWORD, PASSWORD, waitUntil } from "./support/deployment.js";
import { IS_NODE_SERVER } from "./support/server.js";
import { UserAgent } from "./support/user-agent.js";

describe("the Node.js server", { skip: !IS_NODE_SERVER }, () => {
  const deployment = new Deployment();
  before(() => deployment.start({ database: "PostgreSQL", hasBrowser: false }));
  after(() => deployment.stop());
  const getUrl = () => deployment.config.database ?? "";

  it("names every valid address, and allows HTTPS only if three operators need it", () => {
    const listSources = (...operators: string[][]) => {
      const nodes = operators.map((list) => list.map((client_address) => ({ client_address })));
      const document = {
        genesis: { operators: nodes.map((list) => list.slice(0, 1)) },
        operator_updates: nodes.map((list) => list.slice(1)),
      };
      return listOperatorSources(JSON.stringify(document));
    };
    const malformed = ["b;c.example:443", "*:443", "[:443"];
    const [named, unnamed] = [["a.example:8443"], ["[::1]:8443"]];
    assert.deepEqual(listSources(named, malformed, unnamed, unnamed), ["https://a.example:8443"]);
    assert.deepEqual(listSources(named, unnamed, unnamed, unnamed), ["https:"]);
  });

  it("keeps nothing of a migration that fails at any statement", async () => {
    const path = join(deployment.directory, "failing.sqlite");
    for (let failingIndex = 0; ; failingIndex++) {
      await using database = connectToSqlite(path);
      let queryCount = 0;
      const failing = database.withPlugin({
        transformQuery: ({ node }) => (queryCount++ === failingIndex ? assert.fail("crash") : node),
        transformResult: ({ result }) => Promise.resolve(result),
      });
      const error = await migrateDatabase(failing).catch((error: Error) => error);
      if (!error) break;
      assert.equal(error.message, "crash");
      assert.deepEqual((await sql`SELECT name FROM sqlite_schema`.execute(database)).rows, []);
    }
  });

  it("has its timeouts in a transaction on a connection that has lost its settings", async () => {
    await using database = connectToPostgresql(getUrl(), true);
    // A pooler in transaction mode runs each transaction on any of its server connections.
    await sql`RESET ALL`.execute(database);
    const query = sql`SELECT current_setting('statement_timeout') AS statement,
      current_setting('idle_in_transaction_session_timeout') AS idle`;
    assert.deepEqual((await query.execute(database)).rows, [{ statement: "0", idle: "0" }]);
    const { rows } = await database
      .transaction()
      .execute((transaction) => query.execute(transaction));
    assert.deepEqual(rows, [{ statement: "5s", idle: "5s" }]);
  });

  it("rolls back a transaction whose setup fails", async () => {
    const pool = new pg.Pool({ connectionString: getUrl(), max: 1 });
    const dialect = new ConfiguredPostgresDialect({ pool }, "SELECT 1 / 0");
    await using database = new Kysely({ dialect });
    const result = database.transaction().execute(() => Promise.resolve());
    await assert.rejects(result, { code: "22012" });
    await sql`SELECT`.execute(database);
  });

  it("closes a connection that cannot write", async () => {
    await using database = connectToPostgresql(getUrl(), true);
    const deleteNothing = () => database.deleteFrom("items").where("key", "=", "").execute();
    await sql`SET default_transaction_read_only = on`.execute(database);
    await assert.rejects(deleteNothing(), { code: "25006" });
    await deleteNothing();
  });

  it("answers a plain userinfo call as oidc-provider answers any other", async () => {
    await using database = connectToPostgresql(getUrl(), false);
    const user = await deployment.createUser();
    const agent = await deployment.logIn(user);
    const obtain = async (scope: string) => agent.redeem(await agent.authorize({ scope }));
    const obtainEdited = async (changes: object) => {
      const { access_token = "" } = await obtain("openid email");
      const adapter = createAdapter(database, "AccessToken");
      await adapter.upsert(access_token, { ...(await adapter.find(access_token)), ...changes }, 60);
      return access_token;
    };
    const { access_token: token, refresh_token: refreshToken } = await agent.obtainTokens();
    for (const [accessToken, expectedStatus] of [
      [token, 200],
      [(await obtain("openid")).access_token, 200],
      [refreshToken, 401],
      [await obtainEdited({ scope: "email" }), 403],
      [await obtainEdited({ exp: 1 }), 401],
      [await obtainEdited({ jkt: "key" }), 401],
      [await obtainEdited({ clientId: "removed" }), 401],
      [await obtainEdited({ grantId: "unknown" }), 401],
    ] as const) {
      const answers = [];
      for (const path of ["/oidc/userinfo", "/oidc/userinfo?other"]) {
        const { status, headers, body } = await agent.send(path, {
          authorization: `Bearer ${accessToken}`,
        });
        answers.push([status, headers["content-type"], headers["cache-control"], JSON.parse(body)]);
      }
      assert.deepEqual(answers[0], answers[1]);
      assert.equal(answers[0]?.[0], expectedStatus);
    }
  });

  it("erases no later account of an address when a paused cleanup resumes", async () => {
    const { email, username, agent } = await deployment.createConfirmedLogin();
    await agent.post("account/delete", await deployment.prove(username, PASSWORD));
    await deployment.stopInstances();
    const update = deployment.database.updateTable("accounts").set({ cleanup_time: 0 });
    const makeDue = () => update.where("username", "=", username).execute();
    const paused = await openService(readConfig(deployment.writeConfig({})));
    const { eraseAccount } = paused.cluster;
    let isResumed = false;
    paused.cluster.eraseAccount = async (...args) => {
      await makeDue();
      await deployment.startInstances();
      await waitUntil(
        "the username is free",
        async () => (await deployment.getUsername(email)) === username,
      );
      const browser = new UserAgent(deployment);
      const { tickets } = await browser.post(
        "link/claim",
        await deployment.requestLinkToken("sign-up", email),
      );
      await (
        await deployment.createClient()
      ).register(username, NEW_PASSWORD, { ticket: tickets.register });
      await deployment.logIn({ email, password: NEW_PASSWORD }, browser);
      isResumed = true;
      return eraseAccount(...args);
    };
    await makeDue();
    await cleanUpAccounts(paused).finally(() => paused.database.destroy());
    assert.ok(isResumed);
    await deployment.logIn({ email, password: NEW_PASSWORD });
  });
});
