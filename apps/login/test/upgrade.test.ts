// The database of release 0.2.0 opens whole. That release wrote `fixtures/version-2`, with sessions
// of a hundred years. Never regenerate it.

import assert from "node:assert/strict";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { sql } from "kysely";

import { isLive } from "../src/server/accounts.js";
import { connectToPostgresql, connectToSqlite } from "../src/server/database.js";
import { migrateDatabase } from "../src/server/migrations.js";
import { DATABASES, Deployment, PASSWORD, waitUntil } from "./support/deployment.js";
import { type Tokens, UserAgent } from "./support/user-agent.js";

const DIRECTORY = join(import.meta.dirname, "fixtures/version-2");
type Login = Tokens & { cookie: string };
const contents = JSON.parse(readFileSync(join(DIRECTORY, "contents.json"), "utf8")) as {
  time: number;
  user: { email: string; subject: string };
} & Record<"live" | "revoked" | "ended" | "deleted", Login> &
  Record<"resetLink" | "signUpLink", string>;

/** Returns the location of a database with the fixture's rows, and its accounts. */
async function loadFixture(deployment: Deployment) {
  const path = join(deployment.directory, "version-2.sqlite");
  copyFileSync(join(DIRECTORY, "login.sqlite"), path);
  await using fixture = connectToSqlite(path);
  const accounts = await fixture.selectFrom("accounts").selectAll().orderBy("id").execute();
  if (!deployment.config.database) return { location: path, accounts };

  await sql`CREATE DATABASE upgraded`.execute(deployment.database);
  const location = deployment.config.database.replace(/postgres$/, "upgraded");
  await using copy = connectToPostgresql(location, false);
  await migrateDatabase(copy, "001-create-tables");
  await copy.insertInto("accounts").values(accounts).execute();
  const items = await fixture.selectFrom("items").selectAll().execute();
  await copy.insertInto("items").values(items).execute();
  return { location, accounts };
}

for (const database of DATABASES) {
  describe(`in ${database}`, () => {
    const deployment = new Deployment();
    before(() => deployment.start({ database, hasBrowser: false }));
    after(() => deployment.stop());

    it("accounts, sessions, tokens and links of version 2 keep their state", async () => {
      const { email } = await deployment.createUser();
      const { token } = await deployment.prove(await deployment.getUsername(email), PASSWORD);
      const { location, accounts } = await loadFixture(deployment);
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
      // The fixture's cluster is gone, so its tokens are replaced by one of this cluster.
      const sessions = await upgraded.selectFrom("sessions").select("token").execute();
      for (const row of sessions) assert.match(row.token, /^\{"payload":"[\w-]+","signatures":/);
      await upgraded
        .updateTable("sessions")
        .set({ token: JSON.stringify(token) })
        .execute();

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
      await agent.post("account/logout", { isEverywhere: false });
      assert.deepEqual(await listAnswers(contents.live), ["login", ...refusals]);

      const inspect = async (link: string) => (await agent.post("link/inspect", { link })).email;
      assert.equal(await inspect(contents.resetLink), contents.user.email);
      assert.equal(await inspect(contents.signUpLink), "new@example.com");
    });
  });
}
