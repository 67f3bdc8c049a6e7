// Starts that are interrupted or share a database, and a PostgreSQL server that stops accepting writes.

import assert from "node:assert/strict";
import { copyFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { sql } from "kysely";

import { connectToDatabase, countLockWaiters, waitForLockWaiter } from "./support/database.js";
import { Deployment, PASSWORD, waitUntil } from "./support/deployment.js";
import { startPostgresql } from "./support/postgresql.js";
import { TcpProxy } from "./support/proxy.js";

const deployment = new Deployment();
before(() => deployment.start({ database: "PostgreSQL", hasBrowser: false }));
after(() => deployment.stop());

let configCount = 0;

function runCommand(database: string, ...args: string[]) {
  const path = deployment.writeConfig({ database }, `database-${configCount++}`);
  return deployment.runCommand(...args, `--config=${path}`);
}

async function assertOpens(location: string): Promise<void> {
  await runCommand(location, "create-database");
  await assert.rejects(runCommand(location, "end-sessions", "a@example.com"), {
    stderr: /no account has/,
  });
}

describe("SQLite", () => {
  for (const [version, name] of [
    [2, "001-create-tables"],
    [3, "003-require-links-and-replace-deleted-ids"],
  ]) {
    it(`opens after an earlier release's crash before its record of ${name}`, async () => {
      const path = join(deployment.directory, `${name}.sqlite`);
      copyFileSync(join(import.meta.dirname, `fixtures/version-${version}/login.sqlite`), path);
      await using database = connectToDatabase(path);
      // The first migration precedes all rows.
      for (const table of version === 2 ? (["accounts", "items"] as const) : []) {
        await database.deleteFrom(table).execute();
      }
      const { numAffectedRows } =
        await sql`DELETE FROM kysely_migration WHERE name = ${name}`.execute(database);
      assert.equal(numAffectedRows, 1n);
      await assertOpens(path);
    });
  }

  it("refuses a later release's database", async () => {
    const path = join(deployment.directory, "later.sqlite");
    await assertOpens(path);
    await using database = connectToDatabase(path);
    await sql`INSERT INTO kysely_migration VALUES ('999-later', '')`.execute(database);
    await assert.rejects(runCommand(path, "end-sessions", "a@example.com"), {
      stderr: /999-later, which is of a later release/,
    });
  });
});

describe("PostgreSQL", () => {
  const runSql = (text: string) => sql.raw(text).execute(deployment.database);
  const getUrl = (changes: Partial<URL>) =>
    Object.assign(new URL(deployment.config.database ?? ""), changes).href;
  const startProxy = () =>
    new TcpProxy(Number(new URL(getUrl({})).port)).listen(deployment.sparePort);

  it("needs no lock for a command on a current database", { timeout: 60_000 }, async () => {
    const { email } = await deployment.createUser();
    await deployment.database.transaction().execute(async (transaction) => {
      await sql`SELECT pg_advisory_xact_lock(3853314791062309107)`.execute(transaction);
      await deployment.runCommand("suspend-account", email);
    });
  });

  it("ends the migration of an instance that is cut off", { timeout: 60_000 }, async () => {
    await runSql("CREATE DATABASE interrupted");
    await using proxy = await startProxy();
    const cut = new Promise<void>((resolve) => {
      proxy.onRequest = (connection, chunk) => {
        if (/create table[^(]*items/i.test(String(chunk)))
          resolve(void (connection.isSilent = true));
      };
    });
    const port = String(deployment.sparePort);
    const failure = assert.rejects(
      runCommand(getUrl({ port, pathname: "/interrupted" }), "create-database"),
    );
    await cut;
    await Promise.all([1, 2, 3].map(() => assertOpens(getUrl({ pathname: "/interrupted" }))));
    proxy.resetConnections();
    await failure;
  });

  it("creates its tables in its own schema beside another deployment's", async () => {
    const { email } = await deployment.createUser();
    await runSql(`CREATE SCHEMA production; CREATE ROLE staging LOGIN;
      CREATE SCHEMA staging AUTHORIZATION staging`);
    for (const changes of [
      { search: "options=-c search_path=production" },
      { username: "staging" },
    ]) {
      const endSessions = () => runCommand(getUrl(changes), "end-sessions", email);
      await assert.rejects(endSessions(), { stderr: /has no tables/ });
      await runCommand(getUrl(changes), "create-database");
      await assert.rejects(endSessions(), { stderr: /no account has/ });
    }
  });

  it("keeps its tables when an empty schema comes first in its search path", async () => {
    const { email } = await deployment.createUser();
    await runSql("CREATE SCHEMA empty");
    await runCommand(
      getUrl({ search: "options=-c search_path=empty,public" }),
      "end-sessions",
      email,
    );
  });

  it("stores no event of an account whose deletion is about to commit", async (context) => {
    const { email, subject, username, agent } = await deployment.createConfirmedLogin();
    const proof = await deployment.prove(username, PASSWORD);
    const query = deployment.database.selectFrom("events").select("type");
    const findReport = () =>
      query
        .where((where) => where.and({ account_id: subject, type: "reported_throttled" }))
        .executeTakeFirst();
    await runSql(`
      CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
      CREATE CONSTRAINT TRIGGER delay_commit AFTER UPDATE ON accounts INITIALLY DEFERRED
        FOR EACH ROW WHEN (new.email IS NULL) EXECUTE FUNCTION delay_commit()`);
    context.after(() => runSql("DROP FUNCTION delay_commit CASCADE"));
    const requests: Promise<{ code?: string }>[] = [];
    await deployment.database.transaction().execute(async (transaction) => {
      await sql`SELECT pg_advisory_xact_lock(1)`.execute(transaction);
      requests.push(agent.post("account/delete", proof));
      await waitForLockWaiter(deployment.database, "%commit%");
      requests.push(deployment.post("report", { email, failure: "throttled" }));
      await waitUntil(
        "the report waits or is stored",
        async () => (await countLockWaiters(deployment.database)) > 1 || findReport(),
      );
    });
    for (const { code } of await Promise.all(requests)) assert.equal(code, undefined);
    assert.equal(await findReport(), undefined);
  });

  it("locks no account for a reported failure, which anyone can send", async () => {
    const { email, subject } = await deployment.createUser();
    let report: Promise<unknown> | undefined;
    await deployment.database.transaction().execute(async (transaction) => {
      await sql`LOCK TABLE events`.execute(transaction);
      report = deployment.post("report", { email, failure: "throttled" });
      await waitForLockWaiter(deployment.database, "%insert into%events%");
      await sql`SELECT FROM accounts WHERE id = ${subject} FOR UPDATE NOWAIT`.execute(transaction);
    });
    await report;
  });

  it("is unhealthy while its address leads to a standby, and recovers", async (context) => {
    const user = await deployment.createUser();
    const primaryPort = Number(new URL(getUrl({})).port);
    const standby = await startPostgresql(deployment.sparePort + 1);
    await assertOpens(standby.url);
    await standby.restartAsStandby();
    context.after(standby.stop);
    await using proxy = await startProxy();
    await deployment.restartInstances({ database: getUrl({ port: String(deployment.sparePort) }) });
    const isHealthy = async (port: number) => (await fetch(`http://127.0.0.1:${port}/healthz`)).ok;

    Object.assign(proxy, { targetPort: deployment.sparePort + 1 }).resetConnections();
    for (const port of deployment.routes.instancePorts) {
      for (let count = 0; count < 20; count++) assert.equal(await isHealthy(port), false);
    }
    proxy.targetPort = primaryPort;
    for (const port of deployment.routes.instancePorts) {
      await waitUntil("the instance is healthy", () => isHealthy(port));
    }
    for (let count = 0; count < 4; count++) await deployment.logIn(user);
    await deployment.stopInstances();
  });
});
