// The service under settings that administrators really use: its own, and PostgreSQL's.

import assert from "node:assert/strict";
import { pbkdf2 } from "node:crypto";
import { after, before, describe, it } from "node:test";
import { promisify } from "node:util";

import { sql } from "kysely";

import { createAddress, Deployment, PASSWORD, waitUntil } from "./support/deployment.js";
import { createLegacyUser } from "./support/legacy.js";
import { UserAgent } from "./support/user-agent.js";

const POOL_SIZE = 4;

function defineFileTests(): void {
  const deployment = new Deployment();
  const legacyUser = createLegacyUser(0);
  before(async () => {
    const digest = await promisify(pbkdf2)(legacyUser.password, "salt", 1e6, 32, "sha256");
    const hash = `pbkdf2_sha256$1000000$salt$${digest.toString("base64")}`;
    await deployment.start({
      database: "SQLite",
      hasBrowser: false,
      legacyUsers: [{ ...legacyUser, hash }],
    });
  });
  after(() => deployment.stop());

  it("names a client_id that occurs twice", async () => {
    const { clients } = deployment.config;
    const path = deployment.writeConfig({
      port: deployment.sparePort,
      clients: [...clients, clients[1]],
    });
    await assert.rejects(deployment.runCommand("serve", `--config=${path}`), { stderr: /native/ });
  });

  it("adopts new clients at SIGHUP, and keeps them if the next file is invalid", async () => {
    const agent = await deployment.logIn(await deployment.createUser());
    const { clients } = deployment.config;
    const isKnown = async (client_id: string) =>
      (await agent.authorize({ client_id })).url.searchParams.has("code");
    const added = { ...clients[0], client_id: "added" };
    deployment.reloadInstances({ clients: [...clients, added] });
    await waitUntil("the client is known", () => isKnown("added"));
    deployment.reloadInstances({ clients: [added, added] });
    await waitUntil("the error is logged", () =>
      deployment
        .readLog()
        .some((line) => line.level === "error" && JSON.stringify(line).includes("added")),
    );
    assert.ok((await isKnown("added")) && (await isKnown("example")));
    deployment.reloadInstances({ clients });
    await waitUntil("the client is unknown", async () => !(await isKnown("added")));
  });

  it("lets no login wait for the expensive hashes of imported users", async () => {
    const user = await deployment.createUser();
    let checkedCount = 0;
    // An unknown address costs as much as an imported user.
    const checks = Array.from({ length: 100 }, async () => {
      const { code } = await deployment.post("legacy/check", {
        email: createAddress(),
        password: PASSWORD,
      });
      if (code === "invalid_credentials") checkedCount++;
    });
    const results = Promise.allSettled(checks);
    await waitUntil("the first hash is computed", () => checkedCount > 0);
    assert.ok((await (await deployment.logIn(user)).obtainTokens()).id_token);
    assert.ok(checkedCount < 50, `the login waited for ${checkedCount} hashes`);
    await deployment.killInstances();
    await results;
  });
}

function defineDatabaseTests(): void {
  const deployment = new Deployment();
  before(() => deployment.start({ database: "PostgreSQL", hasBrowser: false }));
  after(() => deployment.stop());
  const runSql = (text: string) => sql.raw(text).execute(deployment.database);

  for (const level of ["serializable", "repeatable read"]) {
    it(`completes simultaneous logins with default_transaction_isolation = ${level}`, async () => {
      await runSql(`ALTER DATABASE postgres SET default_transaction_isolation = '${level}'`);
      await deployment.restartInstances();
      const user = await deployment.createUser();
      const logIn = async (isNew: boolean) => {
        const agent = await deployment.logIn(isNew ? await deployment.createUser() : user);
        assert.equal((await agent.refresh(await agent.obtainTokens())).error, undefined);
        assert.deepEqual(await agent.post("account/logout", { isEverywhere: false }), {});
      };
      for (let count = 0; count < 3; count++) {
        await Promise.all(Array.from({ length: 8 }, (_, index) => logIn(index % 2 === 0)));
      }
      await runSql("ALTER DATABASE postgres RESET default_transaction_isolation");
    });
  }

  it("confirms no write and keeps to its pool while a synchronous standby is absent", async () => {
    await runSql("CREATE ROLE service SUPERUSER LOGIN");
    const database = Object.assign(new URL(deployment.config.database ?? ""), {
      username: "service",
    }).href;
    await deployment.restartInstances({ database, databasePoolSize: POOL_SIZE });
    const user = await deployment.createUser();
    const setStandby = async (name: string) => {
      await runSql(`ALTER SYSTEM SET synchronous_standby_names = '${name}'`);
      await runSql("SELECT pg_reload_conf()");
    };
    const countRows = async (condition: string) =>
      (await runSql(`SELECT FROM pg_stat_activity WHERE ${condition}`)).rows.length;
    const agent = new UserAgent(deployment);
    const requestMail = async () =>
      (await agent.post("mail", { kind: "sign-up", email: createAddress(), returnPath: "" })).code;
    await setStandby("absent");
    await waitUntil(
      "a commit waits",
      () => (void requestMail(), countRows("wait_event = 'SyncRep'")),
    );
    // The service abandons the first round's statements, and the second needs their connections.
    for (let round = 0; round < 2; round++) {
      for (const code of await Promise.all(Array.from({ length: 4 * POOL_SIZE }, requestMail))) {
        assert.match(code ?? "success", /^(unavailable|internal_error)$/);
      }
      const count = await countRows("usename = 'service'");
      assert.ok(
        count <= POOL_SIZE * deployment.routes.instancePorts.length,
        `${count} connections`,
      );
    }
    await setStandby("");
    await waitUntil("a login succeeds", () => deployment.logIn(user).catch(() => false));
  });
}

describe("the service", { concurrency: true }, () => {
  describe("with its own files", { concurrency: 1 }, defineFileTests);
  describe("with PostgreSQL", { concurrency: 1 }, defineDatabaseTests);
});
