// The databases of earlier releases open whole. Release 0.2.0 wrote `fixtures/version-2`, commit
// 339ba26 `version-3` and release 0.4.1 `version-4`, with sessions of a hundred years. Each
// `postgresql.sql` has the statements with which they created their tables. Never regenerate them.

import assert from "node:assert/strict";
import { randomUUID, type webcrypto } from "node:crypto";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { type RawBuilder, sql } from "kysely";

import { createTemporaryDirectory } from "../../../sdk/test/support/processes.js";
import { connectToDatabase, type Database, findItem, getItemKey } from "./support/database.js";
import {
  type DatabaseName,
  DATABASES,
  Deployment,
  PASSWORD,
  waitUntil,
} from "./support/deployment.js";
import { createDpopProof } from "./support/dpop.js";
import { type Tokens, UserAgent } from "./support/user-agent.js";

const ENDED = ["login", undefined, "invalid_grant"];
const REVOKED = ["account", undefined, "invalid_grant"];

type Login = Tokens & { cookie: string };

function getFixturePath(version: number, name: string): string {
  return join(import.meta.dirname, `fixtures/version-${version}`, name);
}

/** Opening the fixture itself could change it. */
function copyFixture(version: number): string {
  const path = join(createTemporaryDirectory(), "login.sqlite");
  copyFileSync(getFixturePath(version, "login.sqlite"), path);
  return path;
}

function readContents<LoginName extends string, TextName extends string, Rest = object>(
  version: number,
) {
  return JSON.parse(readFileSync(getFixturePath(version, "contents.json"), "utf8")) as {
    time: number;
    user: { email: string; subject: string };
  } & Record<LoginName | "live" | "revoked" | "ended" | "deleted", Login> &
    Record<TextName | "signUpLink", string> &
    Rest;
}

function listAccounts(database: Database) {
  return database.selectFrom("accounts").selectAll().orderBy("id").execute();
}

/** Asserts that each live account has its `earlierRows` values, and those of `getNewColumns`. */
async function assertAccountsKept(
  database: Database,
  earlierRows: Awaited<ReturnType<typeof listAccounts>>,
  getNewColumns: (row: (typeof earlierRows)[number]) => object = () => ({}),
): Promise<void> {
  const rows = (await listAccounts(database)).filter(({ email }) => email);
  assert.deepEqual(
    rows,
    earlierRows
      .filter(({ email }) => email)
      .map((row, index) => ({ ...rows[index], ...row, ...getNewColumns(row) })),
  );
}

function defineTests(databaseName: DatabaseName): void {
  const deployment = new Deployment();
  /** The fixtures' clusters are gone, so their sessions get this token. */
  let token: string;
  before(async () => {
    await deployment.start({ database: databaseName, hasBrowser: false });
    const { email } = await deployment.createUser();
    token = JSON.stringify(
      (await deployment.prove(await deployment.getUsername(email), PASSWORD)).token,
    );
    const { clients } = deployment.config;
    clients.push({ ...clients[0], client_id: "shop" });
  });
  after(() => deployment.stop());

  /** Restarts the service at `time`, on a copy of a fixture after `edit`. Returns its database. */
  async function openFixture(version: 2 | 3 | 4, time: number, edit?: RawBuilder<unknown>) {
    let location = copyFixture(version);
    await using fixture = connectToDatabase(location);
    const update =
      version === 2
        ? sql`UPDATE items SET value = json_replace(value, '$.token', json(${token})) WHERE key LIKE 'session:%'`
        : sql`UPDATE sessions SET token = ${token}`;
    await update.execute(fixture);
    await edit?.execute(fixture);
    if (databaseName === "PostgreSQL") {
      const name = `fixture_${randomUUID().slice(0, 8)}`;
      await sql`CREATE DATABASE ${sql.id(name)}`.execute(deployment.database);
      location = new URL(name, deployment.config.database).href;
      await using copy = connectToDatabase(location);
      const schema = readFileSync(getFixturePath(version, "postgresql.sql"), "utf8");
      await sql.raw(schema).execute(copy);
      for (const [, table] of schema.matchAll(/^create table (?:if not exists )?"?(\w+)/gim)) {
        const rows = await fixture
          .selectFrom(table as "items")
          .selectAll()
          .execute();
        if (rows.length > 0)
          await copy
            .insertInto(table as "items")
            .values(rows)
            .execute();
      }
    }
    const earlierAccounts = await listAccounts(fixture);
    await deployment.stopInstances();
    deployment.config.database = location;
    await deployment.startInstances(time - Date.now());
    return Object.assign(connectToDatabase(location), { earlierAccounts });
  }

  /** Returns the page of a login's cookie, the subject of its access token and the error of a refresh. */
  async function listAnswers(agent: UserAgent, login: Login, client_id = "example") {
    agent.cookies.set("login-session", { value: login.cookie, path: "/" });
    const { page } = await agent.navigate("/account");
    const { sub } = await agent.fetchUserinfo(login);
    const { refresh_token = "" } = login;
    const { error } = await agent.requestTokens({
      client_id,
      grant_type: "refresh_token",
      refresh_token,
    });
    return [page?.name, sub, error];
  }

  it("accounts, sessions, tokens and links of version 2 keep their state", async () => {
    const contents = readContents<never, "resetLink">(2);
    await using upgraded = await openFixture(2, contents.time);
    const accounts = upgraded.earlierAccounts;
    await assertAccountsKept(upgraded, accounts, () => ({
      is_suspended: 0,
      is_change_pending: 0,
      is_link_required: 0,
      legacy_row_key: null,
      is_reset_guarded: 0,
      is_id_replaced: 0,
      requested_code_serial: 0,
    }));
    const deletedId = accounts.find((row) => !row.email)?.id ?? assert.fail();
    await waitUntil("the deleted account's id is replaced", async () =>
      (await listAccounts(upgraded)).every(({ id }) => id !== deletedId),
    );
    assert.equal((await listAccounts(upgraded)).length, accounts.length);
    const sessionQuery = upgraded.selectFrom("sessions").select("token");
    assert.deepEqual(await sessionQuery.where("account_id", "=", deletedId).execute(), []);
    writeFileSync(join(deployment.directory, "users.csv"), `id,email\n${deletedId},a@example.com`);
    const option = `--config=${deployment.writeConfig({})}`;
    const { stdout } = await deployment.runCommand("import-users", "users.csv", option);
    assert.equal(stdout, "0 added, 1 already present, 0 rejected\n");
    for (const row of await sessionQuery.where("account_id", "is not", null).execute()) {
      assert.equal(String(row.token), token);
    }

    const agent = new UserAgent(deployment);
    assert.deepEqual(await listAnswers(agent, contents.ended), ENDED);
    assert.deepEqual(await listAnswers(agent, contents.deleted), ENDED);
    assert.deepEqual(await listAnswers(agent, contents.revoked), REVOKED);
    assert.deepEqual(await listAnswers(agent, contents.live), [
      "account",
      contents.user.subject,
      undefined,
    ]);
    const refreshed = await agent.refresh(contents.live);
    await agent.post("account/logout", { isEverywhere: false });
    assert.deepEqual(await listAnswers(agent, contents.live), ENDED);
    await deployment.notices.waitForNotice(refreshed);

    const inspect = async (link: string) => (await agent.post("link/inspect", { link })).email;
    assert.equal(await inspect(contents.resetLink), contents.user.email);
    assert.equal(await inspect(contents.signUpLink), "new@example.com");
  });

  it("a token that had ended with oidc-provider's session of version 2 stays ended", async () => {
    const { time } = readContents(2);
    await using original = connectToDatabase(copyFixture(2));
    const query = original.selectFrom("items").select("key");
    const rows = await query.where("value", "like", '%"expiresWithSession":true%').execute();
    const countTokens = async (edit?: RawBuilder<unknown>) => {
      await using upgraded = await openFixture(2, time, edit);
      return (await Promise.all(rows.map(({ key }) => findItem(upgraded, key)))).filter(Boolean)
        .length;
    };
    assert.ok((await countTokens()) > 0);
    // What a logout from one application left of the session.
    const logout = sql`UPDATE items SET value = json_remove(value, '$.authorizations.example')
      WHERE key LIKE 'oidc-Session:%'`;
    assert.equal(await countTokens(logout), 0);
  });

  it("the rows of version 3 keep their state", async () => {
    const contents = readContents<"suspended", "claimedLink" | "claimant">(3);
    await using upgraded = await openFixture(3, contents.time);
    await assertAccountsKept(upgraded, upgraded.earlierAccounts, (row) => ({
      is_reset_guarded: row.is_link_required,
      is_id_replaced: 0,
      requested_code_serial: 0,
    }));
    assert.equal(
      (await findItem(upgraded, getItemKey("decoys", "parts-per-million")))?.counter,
      600_000,
    );

    const agent = new UserAgent(deployment);
    await assertSessionsKept(agent, contents, "shop");
    await assertLinksKept(agent, contents);
  });

  async function assertSessionsKept(
    agent: UserAgent,
    contents: ReturnType<typeof readContents<"suspended", never>>,
    clientId?: string,
  ) {
    for (const login of [contents.ended, contents.suspended, contents.deleted]) {
      assert.deepEqual(await listAnswers(agent, login, clientId), ENDED);
    }
    assert.deepEqual(await listAnswers(agent, contents.revoked, clientId), REVOKED);
    assert.deepEqual(await listAnswers(agent, contents.live, clientId), [
      "account",
      contents.user.subject,
      undefined,
    ]);
    await agent.post("account/logout", { isEverywhere: false });
    assert.deepEqual(await listAnswers(agent, contents.live, clientId), ENDED);
    await deployment.notices.waitForNotice(contents.live);
  }

  async function assertLinksKept(
    agent: UserAgent,
    contents: Record<"signUpLink" | "claimedLink" | "claimant", string>,
  ) {
    const claim = async (link: string) => (await agent.post("link/claim", { link })).code;
    assert.equal(await claim(contents.signUpLink), undefined);
    assert.equal(await claim(contents.claimedLink), "link_claimed");
    agent.cookies.set("login-browser", { value: contents.claimant, path: "/" });
    assert.equal(await claim(contents.claimedLink), undefined);
  }

  it("a logout ends a link and a permit of version 3", async () => {
    const contents = readContents<never, "claimedLink" | "claimant">(3);
    await using upgraded = await openFixture(3, contents.time);
    const agent = new UserAgent(deployment);
    agent.cookies.set("login-browser", { value: contents.claimant, path: "/" });
    const link = { link: contents.claimedLink };
    assert.equal((await agent.post("link/inspect", link)).code, undefined);
    await agent.post("account/logout", { isEverywhere: false });
    assert.equal((await agent.post("link/claim", link)).code, "invalid_link");
    const permits = upgraded.selectFrom("items").select("key").where("key", "like", "permit:%");
    assert.deepEqual(await permits.execute(), []);
  });

  describe("of version 4", () => {
    const contents = readContents<
      "suspended",
      | "lookupKey"
      | "claimedLink"
      | "claimant"
      | "addressLink"
      | "noticeAddress"
      | `${"used" | "rotated" | "bound"}RefreshToken`
      | "boundAccessToken",
      { dpopKey: webcrypto.JsonWebKey; unsentAddresses: string[] }
    >(4);
    // The release was killed during its attempts to send mail, whose leases last a minute.
    const time = contents.time + 90_000;
    let upgraded: Awaited<ReturnType<typeof openFixture>>;
    before(async () => {
      const path = join(deployment.directory, "secrets.json");
      const secrets = JSON.parse(readFileSync(path, "utf8")) as object;
      writeFileSync(path, JSON.stringify({ ...secrets, lookupKey: contents.lookupKey }));
      upgraded = await openFixture(4, time);
    });
    after(() => upgraded.destroy());

    async function refresh(refresh_token = "", headers = {}): Promise<Tokens> {
      const parameters = { client_id: "native", grant_type: "refresh_token", refresh_token };
      return JSON.parse(
        (await new UserAgent(deployment).postForm("/oidc/token", parameters, headers)).body,
      ) as Tokens;
    }

    it("accounts, sessions, tokens and links keep their state", async () => {
      await assertAccountsKept(upgraded, upgraded.earlierAccounts);
      const agent = new UserAgent(deployment);
      await assertSessionsKept(agent, contents);
      const { email } = await agent.post("link/inspect", { link: contents.addressLink });
      assert.equal(email, "moved@example.com");
      await assertLinksKept(agent, contents);
    });

    it("unsent mail and logout notices are sent", async () => {
      for (const email of contents.unsentAddresses) {
        const link = new URL(await deployment.waitForLink(email, 0)).hash.slice(1);
        assert.equal((await new UserAgent(deployment).post("link/inspect", { link })).email, email);
      }
      await waitUntil("the notice arrives", () =>
        deployment
          .listMessages(contents.noticeAddress)
          .some(({ subject }) => /recovery code/.test(subject)),
      );
      await deployment.notices.waitForNotice(contents.ended);
    });

    it("a public client's token rotates, and its predecessor then ends the grant", async () => {
      const tokens = await refresh((await refresh(contents.rotatedRefreshToken)).refresh_token);
      assert.equal(
        (await new UserAgent(deployment).fetchUserinfo(tokens)).sub,
        contents.user.subject,
      );
      assert.equal((await refresh(contents.usedRefreshToken)).error, "invalid_grant");
      assert.equal((await refresh(tokens.refresh_token)).error, "invalid_grant");
    });

    it("tokens stay bound to their DPoP key", async () => {
      const { status } = await new UserAgent(deployment).fetchUserinfo({
        access_token: contents.boundAccessToken,
      });
      assert.equal(status, 401);
      assert.ok((await refresh(contents.boundRefreshToken)).error);
      const claims = {
        htm: "POST",
        htu: `${deployment.origin}/oidc/token`,
        iat: Math.floor(time / 1000),
      };
      const dpop = await createDpopProof(contents.dpopKey, claims);
      assert.equal((await refresh(contents.boundRefreshToken, { dpop })).error, undefined);
    });
  });
}

describe("a database", { concurrency: true }, () => {
  for (const name of DATABASES) describe(`in ${name}`, { concurrency: 1 }, () => defineTests(name));
});
