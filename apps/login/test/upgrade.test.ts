// The databases of earlier releases open whole. Release 0.2.0 wrote `fixtures/version-2`, and commit
// 339ba26 `fixtures/version-3`, with sessions of a hundred years. Never regenerate them.

import assert from "node:assert/strict";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { sql } from "kysely";

import { createTemporaryDirectory } from "../../../sdk/test/support/processes.js";
import { isLive } from "../src/server/accounts.js";
import { connectToPostgresql, connectToSqlite, openDatabase } from "../src/server/database.js";
import { migrateDatabase } from "../src/server/migrator.js";
import { Store } from "../src/server/store.js";
import { DATABASES, Deployment, PASSWORD, waitUntil } from "./support/deployment.js";
import { type Tokens, UserAgent } from "./support/user-agent.js";

type Login = Tokens & { cookie: string };

function getFixturePath(version: number, name: string): string {
  return join(import.meta.dirname, `fixtures/version-${version}`, name);
}

function readContents<LoginName extends string, TextName extends string>(version: number) {
  return JSON.parse(readFileSync(getFixturePath(version, "contents.json"), "utf8")) as {
    time: number;
    user: { email: string; subject: string };
  } & Record<LoginName | "live" | "revoked" | "ended" | "deleted", Login> &
    Record<TextName | "signUpLink", string>;
}

/**
 * Returns the location of a database with the fixture's rows, and its accounts. The fixture's cluster is
 * gone, so its sessions get `token`.
 */
async function loadFixture(deployment: Deployment, version: 2 | 3, token: object) {
  const path = join(deployment.directory, "fixture.sqlite");
  copyFileSync(getFixturePath(version, "login.sqlite"), path);
  await using fixture = connectToSqlite(path);
  const text = JSON.stringify(token);
  const update =
    version === 2
      ? sql`UPDATE items SET value = json_replace(value, '$.token', json(${text})) WHERE key LIKE 'session:%'`
      : sql`UPDATE sessions SET token = ${text}`;
  await update.execute(fixture);
  const accounts = await fixture.selectFrom("accounts").selectAll().orderBy("id").execute();
  if (!deployment.config.database) return { location: path, accounts };

  await sql`CREATE DATABASE upgraded`.execute(deployment.database);
  const location = deployment.config.database.replace(/postgres$/, "upgraded");
  await using copy = connectToPostgresql(location, false);
  const lastName =
    version === 2 ? "001-create-tables" : "003-require-links-and-replace-deleted-ids";
  await migrateDatabase(copy, lastName);
  const laterTables = version === 2 ? [] : (["sessions", "grants", "events"] as const);
  for (const table of ["accounts", "items", ...laterTables] as const) {
    const rows = await fixture.selectFrom(table).selectAll().execute();
    await copy.insertInto(table).values(rows).execute();
  }
  return { location, accounts };
}

it("a token that had ended with oidc-provider's session of version 2 stays ended", async () => {
  const countSessionBoundTokens = async (hasSession: boolean) => {
    const path = join(createTemporaryDirectory(), "login.sqlite");
    copyFileSync(getFixturePath(2, "login.sqlite"), path);
    await using database = connectToSqlite(path);
    const query = database.selectFrom("items").select("key");
    const keys = await query.where("value", "like", '%"expiresWithSession":true%').execute();
    // What a logout from one application left of the session.
    const value = sql<string>`json_remove(value, '$.authorizations.example')`;
    const update = database
      .updateTable("items")
      .set({ value })
      .where("key", "like", "oidc-Session:%");
    if (!hasSession) await update.execute();
    await migrateDatabase(database);
    return (
      await query
        .where(
          "key",
          "in",
          keys.map(({ key }) => key),
        )
        .execute()
    ).length;
  };
  assert.ok((await countSessionBoundTokens(true)) > 0);
  assert.equal(await countSessionBoundTokens(false), 0);
});

for (const database of DATABASES) {
  describe(`in ${database}`, () => {
    const deployment = new Deployment();
    before(() => deployment.start({ database, hasBrowser: false }));
    after(() => deployment.stop());
    const contents = readContents<never, "resetLink">(2);

    it("accounts, sessions, tokens and links of version 2 keep their state", async () => {
      const { email } = await deployment.createUser();
      const { token } = await deployment.prove(await deployment.getUsername(email), PASSWORD);
      const { location, accounts } = await loadFixture(deployment, 2, token);
      await deployment.stopInstances();
      deployment.config.database = location;
      await deployment.startInstances(contents.time - Date.now());

      await using upgraded =
        database === "SQLite" ? connectToSqlite(location) : connectToPostgresql(location, false);
      const query = upgraded.selectFrom("accounts").selectAll().orderBy("id");
      const newColumns = {
        is_suspended: 0,
        is_change_pending: 0,
        is_link_required: 0,
        legacy_row_key: null,
        is_reset_guarded: 0,
        is_id_replaced: 0,
        requested_code_serial: 0,
      };
      assert.deepEqual(
        await query.where("email", "is not", null).execute(),
        accounts.filter(isLive).map((row) => ({ ...row, ...newColumns })),
      );
      const deletedId = accounts.find((row) => !row.email)?.id ?? assert.fail();
      await waitUntil(
        "the deleted account's id is replaced",
        async () => !(await query.where("id", "=", deletedId).executeTakeFirst()),
      );
      assert.equal((await query.execute()).length, accounts.length);
      const sessionQuery = upgraded.selectFrom("sessions").select("id");
      assert.deepEqual(await sessionQuery.where("account_id", "=", deletedId).execute(), []);
      writeFileSync(
        join(deployment.directory, "users.csv"),
        `id,email\n${deletedId},a@example.com`,
      );
      writeFileSync(join(deployment.directory, "login.json"), JSON.stringify(deployment.config));
      const { stdout } = await deployment.runCommand("import-users", "users.csv");
      assert.equal(stdout, "0 added, 1 already present, 0 rejected\n");
      const sessions = await upgraded.selectFrom("sessions").select("token").execute();
      for (const row of sessions) assert.equal(row.token, JSON.stringify(token));

      const agent = new UserAgent(deployment);
      async function listAnswers(login: Login) {
        agent.cookies.set("login-session", { value: login.cookie, path: "/" });
        const { page } = await agent.navigate("/account");
        const { sub } = await agent.fetchUserinfo(login);
        return [page?.name, sub, (await agent.refresh(login)).error];
      }
      const refusals = [undefined, "invalid_grant"];
      assert.deepEqual(await listAnswers(contents.ended), ["login", ...refusals]);
      assert.deepEqual(await listAnswers(contents.deleted), ["login", ...refusals]);
      assert.deepEqual(await listAnswers(contents.revoked), ["account", ...refusals]);
      assert.deepEqual(await listAnswers(contents.live), [
        "account",
        contents.user.subject,
        undefined,
      ]);
      const refreshed = await agent.refresh(contents.live);
      await agent.post("account/logout", { isEverywhere: false });
      assert.deepEqual(await listAnswers(contents.live), ["login", ...refusals]);
      await deployment.notices.waitForNotice(refreshed);

      const inspect = async (link: string) => (await agent.post("link/inspect", { link })).email;
      assert.equal(await inspect(contents.resetLink), contents.user.email);
      assert.equal(await inspect(contents.signUpLink), "new@example.com");
    });
  });

  it(`in ${database}, the rows of version 3 keep their state`, async (context) => {
    const contents = readContents<"suspended", "claimedLink" | "claimant">(3);
    const deployment = new Deployment();
    context.after(() => deployment.stop());
    await deployment.start({ database, hasBrowser: false });
    const { email } = await deployment.createUser();
    const { token } = await deployment.prove(await deployment.getUsername(email), PASSWORD);
    const { location, accounts } = await loadFixture(deployment, 3, token);
    await deployment.stopInstances();
    deployment.config.database = location;
    const { clients } = deployment.config;
    clients.push({ ...clients[0], client_id: "shop" });
    await deployment.startInstances(contents.time - Date.now());

    await using upgraded = await openDatabase(location);
    const query = upgraded.selectFrom("accounts").selectAll().orderBy("id");
    assert.deepEqual(
      await query.where("email", "is not", null).execute(),
      accounts.filter(isLive).map((row) => ({
        ...row,
        is_reset_guarded: row.is_link_required,
        is_id_replaced: 0,
        requested_code_serial: 0,
      })),
    );
    assert.equal((await new Store(upgraded, "decoys").find("parts-per-million"))?.counter, 600_000);

    const agent = new UserAgent(deployment);
    async function listAnswers(login: Login) {
      agent.cookies.set("login-session", { value: login.cookie, path: "/" });
      return [
        (await agent.navigate("/account")).page?.name,
        (await agent.fetchUserinfo(login)).sub,
      ];
    }
    for (const login of [contents.ended, contents.suspended, contents.deleted]) {
      assert.deepEqual(await listAnswers(login), ["login", undefined]);
    }
    assert.deepEqual(await listAnswers(contents.revoked), ["account", undefined]);
    assert.deepEqual(await listAnswers(contents.live), ["account", contents.user.subject]);
    await agent.post("account/logout", { isEverywhere: false });
    assert.deepEqual(await listAnswers(contents.live), ["login", undefined]);
    await deployment.notices.waitForNotice(contents.live);

    const claim = async (link: string) => (await agent.post("link/claim", { link })).code;
    assert.equal(await claim(contents.signUpLink), undefined);
    assert.equal(await claim(contents.claimedLink), "invalid_link");
    agent.cookies.set("login-browser", { value: contents.claimant, path: "/" });
    assert.equal(await claim(contents.claimedLink), undefined);
  });

  it(`in ${database}, a logout ends a link and a permit of version 3`, async (context) => {
    const contents = readContents<never, "claimedLink" | "claimant">(3);
    const deployment = new Deployment();
    context.after(() => deployment.stop());
    await deployment.start({ database, hasBrowser: false });
    const { location } = await loadFixture(deployment, 3, {});
    await deployment.stopInstances();
    deployment.config.database = location;
    await deployment.startInstances(contents.time - Date.now());

    const agent = new UserAgent(deployment);
    agent.cookies.set("login-browser", { value: contents.claimant, path: "/" });
    const link = { link: contents.claimedLink };
    assert.equal((await agent.post("link/inspect", link)).code, undefined);
    await agent.post("account/logout", { isEverywhere: false });
    assert.equal((await agent.post("link/claim", link)).code, "invalid_link");
    await using upgraded = await openDatabase(location);
    const permits = upgraded.selectFrom("items").select("key").where("key", "like", "permit:%");
    assert.deepEqual(await permits.execute(), []);
  });
}
