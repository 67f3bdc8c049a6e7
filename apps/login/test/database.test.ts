// Starts that are interrupted or share a database, and a PostgreSQL server that stops accepting writes.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { Kysely, sql } from "kysely";
import pg from "pg";

import { createTemporaryDirectory } from "../../../sdk/test/support/processes.js";
import { Accounts } from "../src/server/accounts.js";
import {
  connectToPostgresql,
  connectToSqlite,
  createDatabase,
  openDatabase,
} from "../src/server/database.js";
import { listMissingMigrations, migrateDatabase } from "../src/server/migrator.js";
import { ConfiguredPostgresDialect } from "../src/server/transactions.js";
import { Deployment, waitUntil } from "./support/deployment.js";
import { startPostgresql } from "./support/postgresql.js";
import { TcpProxy } from "./support/proxy.js";

async function assertOpens(location: string): Promise<void> {
  await createDatabase(location);
  await using database = await openDatabase(location);
  assert.deepEqual(await listMissingMigrations(database), []);
  await database.selectFrom("accounts").select("requested_code_serial").limit(1).execute();
}

describe("SQLite", () => {
  const createPath = () => join(createTemporaryDirectory(), "login.sqlite");

  it("keeps nothing of a migration that fails at any statement", async () => {
    const path = createPath();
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
    await assertOpens(path);
  });

  for (const name of ["001-create-tables", "003-require-links-and-replace-deleted-ids"]) {
    it(`opens after an earlier release's crash before its record of ${name}`, async () => {
      const path = createPath();
      await using database = connectToSqlite(path);
      await migrateDatabase(database, name);
      await sql`DELETE FROM kysely_migration WHERE name = ${name}`.execute(database);
      await assertOpens(path);
    });
  }

  it("refuses a later release's database", async () => {
    const path = createPath();
    await createDatabase(path);
    await using database = await openDatabase(path);
    await sql`INSERT INTO kysely_migration VALUES ('999-later', '')`.execute(database);
    await assert.rejects(openDatabase(path), /999-later, which is of a later release/);
  });
});

describe("PostgreSQL", () => {
  const deployment = new Deployment();
  before(() => deployment.start({ database: "PostgreSQL", hasBrowser: false }));
  after(() => deployment.stop());

  const runSql = (text: string) => sql.raw(text).execute(deployment.database);
  const getUrl = (changes: Partial<URL>) =>
    Object.assign(new URL(deployment.config.database ?? ""), changes).href;
  const startProxy = () =>
    new TcpProxy(Number(new URL(getUrl({})).port)).listen(deployment.sparePort);

  it("needs no lock for a command on a current database", { timeout: 60_000 }, async () => {
    const { email } = await deployment.createUser();
    await using holder = connectToPostgresql(getUrl({}), false);
    await holder.transaction().execute(async (transaction) => {
      await sql`SELECT pg_advisory_xact_lock(3853314791062309107)`.execute(transaction);
      await deployment.runCommand("suspend-account", email);
    });
  });

  it("ends the migration of an instance that is cut off", { timeout: 60_000 }, async () => {
    await runSql("CREATE DATABASE interrupted");
    await using proxy = await startProxy();
    const cut = new Promise<void>((resolve) => {
      proxy.onRequest = (connection, chunk) => {
        if (chunk.includes('create table "items"')) resolve(void (connection.isSilent = true));
      };
    });
    const port = String(deployment.sparePort);
    await using stalled = connectToPostgresql(getUrl({ port, pathname: "/interrupted" }), false);
    const failure = assert.rejects(migrateDatabase(stalled));
    await cut;
    await Promise.all([1, 2, 3].map(() => assertOpens(getUrl({ pathname: "/interrupted" }))));
    proxy.resetConnections();
    await failure;
  });

  it("creates its tables in its own schema beside another deployment's", async () => {
    await deployment.createUser();
    await runSql(`CREATE SCHEMA production; CREATE ROLE staging LOGIN;
      CREATE SCHEMA staging AUTHORIZATION staging`);
    for (const changes of [
      { search: "options=-c search_path=production" },
      { username: "staging" },
    ]) {
      await assert.rejects(openDatabase(getUrl(changes)), /has no tables/);
      await createDatabase(getUrl(changes));
      await using database = await openDatabase(getUrl(changes));
      assert.deepEqual(await database.selectFrom("accounts").select("id").execute(), []);
    }
  });

  it("keeps its tables when an empty schema comes first in its search path", async () => {
    const { subject } = await deployment.createUser();
    await runSql("CREATE SCHEMA empty");
    await using database = await openDatabase(
      getUrl({ search: "options=-c search_path=empty,public" }),
    );
    await database
      .selectFrom("accounts")
      .select("id")
      .where("id", "=", subject)
      .executeTakeFirstOrThrow();
  });

  it("stores no event of an account whose deletion is about to commit", async () => {
    const { email, subject } = await deployment.createUser();
    const query = deployment.database.selectFrom("events").select("type");
    const findReport = () =>
      query
        .where((where) => where.and({ account_id: subject, type: "reported_throttled" }))
        .executeTakeFirst();
    let report: Promise<unknown> | undefined;
    await deployment.database.transaction().execute(async (transaction) => {
      await new Accounts(transaction, "").update(subject, { email: null, cleanup_time: null });
      report = deployment.post("report", { email, failure: "throttled" });
      await waitUntil("the report waits or is stored", async () => {
        const { rows } = await runSql("SELECT FROM pg_locks WHERE NOT granted");
        return rows.length > 0 || findReport();
      });
    });
    await report;
    assert.equal(await findReport(), undefined);
  });

  it("locks no account for a reported failure, which anyone can send", async () => {
    const { email, subject } = await deployment.createUser();
    let report: Promise<unknown> | undefined;
    await deployment.database.transaction().execute(async (transaction) => {
      await sql`LOCK TABLE events`.execute(transaction);
      report = deployment.post("report", { email, failure: "throttled" });
      const waiters = `SELECT FROM pg_stat_activity
        WHERE wait_event_type = 'Lock' AND query LIKE 'insert into "events"%'`;
      await waitUntil("the report waits", async () => (await runSql(waiters)).rows.length > 0);
      await sql`SELECT FROM accounts WHERE id = ${subject} FOR UPDATE NOWAIT`.execute(transaction);
    });
    await report;
  });

  it("has its timeouts in a transaction on a connection that has lost its settings", async () => {
    await using database = connectToPostgresql(getUrl({}), true);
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
    const pool = new pg.Pool({ connectionString: getUrl({}), max: 1 });
    const dialect = new ConfiguredPostgresDialect({ pool }, "SELECT 1 / 0");
    await using database = new Kysely({ dialect });
    const result = database.transaction().execute(() => Promise.resolve());
    await assert.rejects(result, { code: "22012" });
    await sql`SELECT`.execute(database);
  });

  it("closes a connection that cannot write", async () => {
    await using database = connectToPostgresql(getUrl({}), true);
    const deleteNothing = () => database.deleteFrom("items").where("key", "=", "").execute();
    await sql`SET default_transaction_read_only = on`.execute(database);
    await assert.rejects(deleteNothing(), { code: "25006" });
    await deleteNothing();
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
