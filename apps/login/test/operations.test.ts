// What those who run the service need: support commands, events, metrics, logs, logout notices, and
// a database that fails.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { connect, createServer, type Socket } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { after, before, describe, it } from "node:test";

import Sqlite from "better-sqlite3";
import { createRemoteJWKSet, jwtVerify } from "jose";
import { sql } from "kysely";

import { connectToDatabase, waitForLockWaiter } from "./support/database.js";
import {
  APP_DIRECTORY,
  CONCURRENCY,
  type DatabaseName,
  DATABASES,
  Deployment,
  NEW_PASSWORD,
  PASSWORD,
  type User,
  waitUntil,
} from "./support/deployment.js";
import { submitForm, waitForResult } from "./support/device.js";
import { createLegacyUser, type LegacyUser } from "./support/legacy.js";
import { getSessionId } from "./support/notices.js";
import { type Tokens, UserAgent } from "./support/user-agent.js";

type Report = Record<"subject" | "username" | "audit_account_id" | "pseudonym" | "state", string> &
  Record<
    "logins" | "failures" | "links" | "changes",
    Record<"time" | "type" | "source", string>[]
  > & {
    sessions: { source: string; applications: string[] }[];
  };

function defineTests(database: DatabaseName): void {
  const deployment = new Deployment();
  const [legacyUser, pendingUser] = [createLegacyUser(0), createLegacyUser(1)];
  const addressIdUser = { ...createLegacyUser(2), id: "Address.As.Id@example.com" };
  const legacyUsers = [legacyUser, pendingUser, addressIdUser];
  const hasBrowser = database === "SQLite";
  before(() => deployment.start({ database, legacyUsers, hasBrowser }));
  after(() => deployment.stop());

  async function runJson<T = Report>(...args: string[]): Promise<T> {
    return JSON.parse((await deployment.runCommand(...args, "--json")).stdout) as T;
  }

  async function prove({ email }: User, password = PASSWORD) {
    return deployment.prove(await deployment.getUsername(email), password);
  }

  async function countEvents(subject: string): Promise<number> {
    // A login's event is in its session's row until that ends.
    const query = sql`SELECT 1 FROM events WHERE account_id = ${subject}
      UNION ALL SELECT 1 FROM sessions WHERE account_id = ${subject} AND is_event_pending = 1`;
    return (await query.execute(deployment.database)).rows.length;
  }

  /** Makes the table of an instance that is away while `user` moves. */
  async function copyTable(user: LegacyUser) {
    const line = legacyUsers.indexOf(user) + 2;
    const table = new Sqlite(join(deployment.directory, "legacy.sqlite"));
    const query = table.prepare("SELECT parameters ->> 'salt' FROM pending WHERE line = ?");
    const salt = query.pluck().get(line) as string;
    const copyPath = join(deployment.directory, `copy-${line}.sqlite`);
    await table.backup(copyPath).finally(() => table.close());
    return { salt, copyPath };
  }

  async function waitForErasure(salt: string, table: string): Promise<void> {
    assert.ok(readFileSync(table).includes(salt));
    await deployment.restartInstances({ legacy: { migrationKeyFile: "migration.key", table } });
    await waitUntil("the salt is erased", () => !readFileSync(table).includes(salt));
  }

  describe("support", { concurrency: CONCURRENCY }, () => {
    it("sees an account's identifiers, sessions and events", async () => {
      const user = await deployment.createUser();
      const agent = await deployment.logIn(user);
      const username = await deployment.getUsername(user.email);
      await agent.post("account/change-ticket", {});
      await (await deployment.createClient()).changePassword(username, PASSWORD, NEW_PASSWORD);
      await deployment.logIn({ ...user, password: NEW_PASSWORD }, agent);
      await agent.obtainTokens();
      for (let count = 0; count < 30; count++) {
        await agent.post("report", { email: user.email, failure: "wrong_password" });
      }
      await waitUntil(
        "the failures are stored",
        async () => (await countEvents(user.subject)) === 35,
      );

      const report = await runJson("show-account", user.email.toUpperCase());
      const { token } = await prove(user, NEW_PASSWORD);
      const { acc } = JSON.parse(Buffer.from(token.payload, "base64url").toString()) as {
        acc: string;
      };
      const { subject, audit_account_id: auditId, state, sessions, changes } = report;
      assert.deepEqual(
        [subject, report.username, auditId, state],
        [user.subject, username, acc, "active"],
      );
      const summaries = sessions.map(({ source, applications }) => [source, ...applications]);
      assert.deepEqual(summaries, [["127.0.0.1", "example"]]);
      assert.deepEqual(
        changes.map(({ type }) => type),
        ["password_changed", "registered"],
      );
      assert.deepEqual([report.logins.length, report.failures.length], [3, 20]);
      const { stdout } = await deployment.runCommand("show-account", user.email);
      assert.match(stdout, /^changes:\n {2}\d{4}-\S+Z {2}password_changed {2}127\.0\.0\.1$/m);
      await assert.rejects(runJson("show-account", "nobody@example.com"), {
        code: 1,
        stderr: /no account has/,
      });
    });

    it("suspends an account until it resumes it", async () => {
      const user = await deployment.createUser();
      const agent = await deployment.logIn(user);
      const tokens = await agent.obtainTokens();
      const result = await runJson("suspend-account", user.email);
      assert.deepEqual(result, { result: "suspended", subject: user.subject, email: user.email });

      assert.equal((await agent.fetchUserinfo(tokens)).status, 401);
      await deployment.notices.waitForNotice(tokens);
      const link = new URL(await deployment.requestLink("forgot-password", user.email)).hash.slice(
        1,
      );
      for (const reply of [
        await agent.post("login", await prove(user)),
        await agent.post("account/delete", await prove(user)),
        await agent.post("link/claim", { link }),
      ]) {
        assert.deepEqual(reply, { code: "suspended" });
      }
      const { state, failures } = await runJson("show-account", user.email);
      assert.deepEqual([state, failures[0]?.type], ["suspended", "suspended_login"]);

      await runJson("resume-account", user.email);
      assert.equal((await agent.refresh(tokens)).error, "invalid_grant");
      await deployment.logIn(user, agent);
    });

    it("ends, with a suspension, what a browser has gained by a link", async () => {
      const user = await deployment.createUser();
      const agent = new UserAgent(deployment);
      const requestLink = async () => ({
        link: new URL(await deployment.requestLink("login", user.email)).hash.slice(1),
      });
      await agent.post("link/claim", await requestLink());
      await runJson("suspend-account", user.email);
      const laterLink = await requestLink();
      await runJson("resume-account", user.email);
      await deployment.logIn(user, agent);
      const change = { ...(await prove(user)), email: `new-${user.email}` };
      const replies = [
        await agent.post("account/address", change),
        await agent.post("link/claim", laterLink),
      ];
      assert.deepEqual(replies, [{ code: "link_required" }, { code: "invalid_link" }]);
    });

    for (const command of ["suspend-account", "set-address"]) {
      it(`admits no password that a ticket sets which ${command} has not revoked`, async () => {
        const user = await deployment.createUser();
        const [thief, owner] = [new UserAgent(deployment), new UserAgent(deployment)];
        const claimReset = async (agent: UserAgent) => {
          const url = await deployment.requestLink("forgot-password", user.email);
          const link = new URL(url).hash.slice(1);
          const { username, tickets } = await agent.post("link/claim", { link });
          return async (password: string) => {
            const client = await deployment.createClient();
            const ticket =
              agent === thief ? await deployment.issueTicket(username, "reset") : tickets.reset;
            await client.reset(username, undefined, password, { ticket });
            return agent.post("login", await prove(user, password));
          };
        };
        const resetAsThief = await claimReset(thief);
        if (command === "set-address") {
          await runJson(command, user.email, `new-${user.email}`);
          user.email = `new-${user.email}`;
        } else {
          await runJson(command, user.email);
          await runJson("resume-account", user.email);
        }
        await deployment.logIn(user, owner);
        const { page } = await owner.navigate("/account/password");
        const change = await owner.post("account/change-ticket", {});
        assert.deepEqual(await resetAsThief("the thief's own"), { code: "link_required" });
        assert.deepEqual(change, { code: "link_required" });
        assert.ok(page?.name === "account" && page.needsLink);

        const { username } = await (await claimReset(owner))(NEW_PASSWORD);
        await (await deployment.createClient()).changePassword(username, NEW_PASSWORD, PASSWORD);
        await deployment.logIn(user);
      });
    }

    it(
      "offers a link to an owner who uses the recovery code after a suspension",
      { skip: !hasBrowser && "needs a browser" },
      async () => {
        await using device = await deployment.createDevice();
        const { email, recoveryCode } = await deployment.createUser();
        await runJson("suspend-account", email);
        await runJson("resume-account", email);
        const page = await device.open("/recover");
        await submitForm(page, "Set the password", {
          "E-mail address": email,
          "Recovery code": recoveryCode,
          "New password": NEW_PASSWORD,
        });
        assert.equal(await waitForResult(page), "Confirm that it is you");
        await page.goto(await device.requestLink(page, email));
        await submitForm(page, "Log in", { Password: NEW_PASSWORD });
        assert.equal(await device.continueFlow(page), "Your account");
        const [username, client] = [
          await deployment.getUsername(email),
          await deployment.createClient(),
        ];
        await client.reset(username, device.savedCodes[0] ?? assert.fail(), PASSWORD);
      },
    );

    it("keeps only the latest failures of a flood", async () => {
      const { email, subject } = await deployment.createUser();
      const agent = new UserAgent(deployment);
      for (let count = 0; count < 300; count++) {
        await agent.post("report", { email, failure: "wrong_password" });
      }
      await agent.post("report", { email, failure: "throttled" });
      await waitUntil("the last failure is stored", async () => {
        const { failures } = await runJson("show-account", email);
        return failures.some(({ type }) => type === "reported_throttled");
      });
      assert.ok((await countEvents(subject)) < 150);
    });

    it("suspends an imported user, and sees its wrong passwords", async () => {
      const { email, password, id } = legacyUser;
      const agent = new UserAgent(deployment);
      await agent.post("legacy/check", { email, password: "wrong" });
      await waitUntil("the failure is stored", () => countEvents(id));
      const { state, failures } = await runJson("show-account", email);
      assert.deepEqual([state, failures[0]?.type], ["imported", "wrong_legacy_password"]);
      await runJson("suspend-account", email);
      assert.deepEqual(await agent.post("legacy/check", { email, password }), {
        code: "suspended",
      });
    });

    it(
      "sees the wrong passwords that the page reports",
      { skip: !hasBrowser && "needs a browser" },
      async () => {
        await using device = await deployment.createDevice();
        const { email, subject } = await deployment.createUser();
        const page = await device.open("/login");
        await submitForm(page, "Log in", { "E-mail address": email, Password: NEW_PASSWORD });
        await waitForResult(page);
        await waitUntil("the failure is stored", async () => (await countEvents(subject)) === 3);
        const { failures } = await runJson("show-account", email);
        assert.equal(failures[0]?.type, "reported_wrong_password");
      },
    );

    it("loses events after their retention, and with their account", async () => {
      const user = await deployment.createUser();
      for (const dayCount of [89, 91]) {
        const event = {
          time: Date.now() - dayCount * 86_400_000,
          type: "login",
          source: "",
        } as const;
        await deployment.database
          .insertInto("events")
          .values({ account_id: user.subject, ...event })
          .execute();
      }
      await waitUntil("one event is deleted", async () => (await countEvents(user.subject)) === 3);
      await (await deployment.logIn(user)).post("account/delete", await prove(user));
      assert.equal(await countEvents(user.subject), 0);
    });
  });

  describe("a logout notice", { concurrency: true }, () => {
    const endings: Record<string, (user: User, agent: UserAgent) => Promise<unknown>> = {
      "end-sessions": ({ email }) => runJson("end-sessions", email),
      "a deletion": async (user, agent) => agent.post("account/delete", await prove(user)),
      "the expiry": ({ subject }) =>
        deployment.database
          .updateTable("sessions")
          .set({ expiry_time: 0 })
          .where("account_id", "=", subject)
          .execute(),
      async "another client's new password"({ email }, agent) {
        const client = await deployment.createClient();
        await client.changePassword(await deployment.getUsername(email), PASSWORD, NEW_PASSWORD);
        await agent.navigate("/account");
      },
    };
    for (const [name, endSession] of Object.entries(endings)) {
      it(`follows ${name}`, async () => {
        const user = await deployment.createUser();
        const agent = await deployment.logIn(user);
        const tokens = await agent.obtainTokens();
        await endSession(user, agent);
        const keys = createRemoteJWKSet(new URL("/oidc/jwks", deployment.origin));
        const expected = { issuer: deployment.origin, audience: "example", typ: "logout+jwt" };
        const { payload } = await jwtVerify(
          await deployment.notices.waitForNotice(tokens),
          keys,
          expected,
        );
        assert.equal(payload.sub, user.subject);
        assert.deepEqual(payload.events, {
          "http://schemas.openid.net/event/backchannel-logout": {},
        });
        assert.equal((await agent.fetchUserinfo(tokens)).status, 401);
      });
    }

    it("is repeated after a failure, and is also sent for a revoked grant", async () => {
      const agent = await deployment.logIn(await deployment.createUser());
      const tokens = await agent.obtainTokens();
      await agent.requestTokens({ token: tokens.refresh_token ?? "" }, "/oidc/revoke");
      assert.equal((await agent.fetchUserinfo(tokens)).status, 401);
      const sid = getSessionId(tokens);
      deployment.notices.refusedIds.add(sid);
      await agent.post("account/logout", { isEverywhere: false });
      await deployment.notices.waitForNotice(tokens);
      const query = deployment.database.selectFrom("grants").select("id").where("sid", "=", sid);
      await waitUntil("the grant is deleted", async () => (await query.execute()).length === 0);
    });
  });

  it("gives each of many concurrent userinfo calls its own, current answer", async () => {
    const createLogin = async () => {
      const user = await deployment.createUser();
      const agent = await deployment.logIn(user);
      return { user, agent, tokens: await agent.obtainTokens() };
    };
    const logins = await Promise.all(Array.from({ length: 4 }, createLogin));
    const callUntilLogout = async ({ user, agent, tokens }: (typeof logins)[number]) => {
      let [answerCount, isLoggedOut] = [0, false];
      const runLoop = async () => {
        for (;;) {
          const wasLoggedOut = isLoggedOut;
          const { status, sub } = await agent.fetchUserinfo(tokens);
          if (status === 401 && answerCount >= 100) return;
          assert.deepEqual([status, sub, wasLoggedOut], [200, user.subject, false]);
          if (++answerCount !== 100) continue;
          await agent.post("account/logout", { isEverywhere: false });
          isLoggedOut = true;
        }
      };
      await Promise.all(Array.from({ length: 25 }, runLoop));
    };
    await Promise.all(logins.map(callUntilLogout));
  });

  it("answers userinfo calls beside a token with a NUL character in its claims", async () => {
    const agent = await deployment.logIn(await deployment.createUser());
    const tokens = [await agent.obtainTokens()];
    for (const acr_values of ["\0", "\\u"].map((it) => `urn:splitpass:acr:password ${it}`)) {
      tokens.push(await agent.redeem(await agent.authorize({ acr_values })));
    }
    const listStatuses = async (token: Tokens) => {
      const calls = Array.from({ length: 20 }, () => agent.fetchUserinfo(token));
      return [...new Set((await Promise.all(calls)).map(({ status }) => status))];
    };
    // Calls share a query only on established connections.
    await Promise.all(tokens.map(listStatuses));
    assert.deepEqual(await Promise.all(tokens.map(listStatuses)), [[200], [200], [200]]);
  });

  it("has every metric that an alert names, on the private port only", async () => {
    const text = (await deployment.readMetrics()).join("\n");
    const rules = readFileSync(
      join(APP_DIRECTORY, "../../deploy/monitoring/login/alerts.yml"),
      "utf8",
    );
    const selectors = rules.match(/\bsplitpass_login_\w+(\{(result|type)="\w+"\})?/g);
    for (const selector of selectors ?? assert.fail())
      assert.ok(text.includes(`\n${selector}`), selector);
    for (const series of [
      'events_total{type="login"}',
      'session_checks_total{result="replaced"}',
      'logout_notices_total{result="failed"}',
      'request_duration_seconds_count{route="oidc:userinfo",status="401"}',
      'request_duration_seconds_count{route="/api/login",status="403"}',
    ]) {
      const values = text
        .split("\n")
        .filter((line) => line.startsWith(`splitpass_login_${series} `));
      assert.ok(
        values.some((line) => !line.endsWith(" 0")),
        series,
      );
    }
    assert.equal((await fetch(`${deployment.origin}/metrics`)).status, 404);
  });

  it("keeps no trace of a deleted user's imported id, and no import revives it", async () => {
    const { id, email } = addressIdUser;
    const { salt, copyPath } = await copyTable(addressIdUser);
    const agent = new UserAgent(deployment);
    const { ticket } = await agent.post("legacy/check", addressIdUser);
    const { username, pseudonym } = await runJson("show-account", email);
    await (await deployment.createClient()).register(username, PASSWORD, { ticket });
    await deployment.logIn({ email, password: PASSWORD }, agent);
    const tokens = await agent.obtainTokens();
    assert.equal((await agent.fetchUserinfo(tokens)).sub, id);
    deployment.notices.refusedIds.add(getSessionId(tokens));
    await agent.post("account/delete", await deployment.prove(username, PASSWORD));
    const query = deployment.database.updateTable("accounts").where("id", "=", id);
    await query.set({ cleanup_time: 0 }).execute();

    for (const table of ["accounts", "sessions", "grants", "events", "items"] as const) {
      await waitUntil(`the table ${table} lacks the id`, async () => {
        const rows = await deployment.database.selectFrom(table).selectAll().execute();
        return !JSON.stringify(rows).includes(id);
      });
    }
    assert.ok(!readFileSync(deployment.logPath, "utf8").includes(id));
    const lines = deployment.readLog().filter((line) => line.pseudonym === pseudonym);
    assert.deepEqual(
      lines.map(({ type }) => type),
      ["registered", "login", "deleted"],
    );
    const { stdout } = await deployment.runCommand("import-users", "users.csv");
    assert.equal(stdout, "0 added, 3 already present, 0 rejected\n");
    await assert.rejects(runJson("show-account", email), { stderr: /no account has/ });
    await waitForErasure(salt, copyPath);
  });

  it("logs outcomes, and no address", () => {
    const lines = deployment.readLog();
    assert.ok(lines.some(({ type, pseudonym, source }) => type === "login" && pseudonym && source));
    assert.ok(lines.some(({ route, code }) => route === "/api/login" && code === "suspended"));
    assert.ok(lines.some(({ route, code }) => route === "oidc:token" && code === "invalid_grant"));
    assert.doesNotMatch(readFileSync(deployment.logPath, "utf8"), /@example/);
  });

  it("erases a moved user's salt in each instance's copy of the table", async () => {
    const { salt, copyPath } = await copyTable(legacyUser);
    const agent = new UserAgent(deployment);
    await runJson("resume-account", legacyUser.email);
    const url = await deployment.requestLink("forgot-password", legacyUser.email);
    const link = new URL(url).hash.slice(1);
    const { username, tickets } = await agent.post("link/claim", { link });
    const client = await deployment.createClient();
    await client.register(username, PASSWORD, { ticket: tickets.register });
    await deployment.logIn({ email: legacyUser.email, password: PASSWORD }, agent);

    await waitForErasure(salt, copyPath);
    assert.ok((await agent.post("legacy/check", pendingUser)).ticket);
  });

  if (database === "SQLite") return;

  it("releases the locks of an instance that stalls in a transaction", async () => {
    const { email, username, agent } = await deployment.createConfirmedLogin();
    const proof = await deployment.prove(username, PASSWORD);
    let deletion: Promise<{ code?: string }> | undefined;
    await deployment.database.transaction().execute(async (transaction) => {
      // The deletion locks the account before it adds its message.
      await sql`LOCK TABLE messages`.execute(transaction);
      deletion = agent.post("account/delete", proof);
      await waitForLockWaiter(deployment.database, "%insert into%messages%");
      deployment.signalInstances("SIGSTOP");
    });
    await waitUntil("the sessions are ended", () =>
      runJson("end-sessions", email).catch(() => false),
    ).finally(() => deployment.signalInstances("SIGCONT"));
    assert.equal((await deletion)?.code, "internal_error");
    await deployment.logIn({ email, password: PASSWORD });
  });

  it("fails only the request whose database connection breaks, stalls or waits for a lock", async (context) => {
    const url = new URL(deployment.config.database ?? "");
    const databasePort = Number(url.port);
    /** What happens to the next connection that carries a look-up of an address. */
    let injectFault: ((sockets: Socket[]) => void) | undefined;
    const proxy = createServer((client) => {
      const server = connect(databasePort, "127.0.0.1");
      client.on("data", (data) => {
        if (!data.includes("lookup@example.com")) return;
        injectFault?.([client, server]);
        injectFault = undefined;
      });
      pipeline(client, server, client, () => server.destroy());
    });
    await once(proxy.listen(deployment.sparePort, "127.0.0.1"), "listening");
    context.after(() => proxy.close());
    url.port = String(deployment.sparePort);
    await deployment.restartInstances({ database: url.href });
    const lookUp = async () =>
      (await deployment.post("lookup", { email: "lookup@example.com" })).code;

    for (const fault of [
      (sockets: Socket[]) => sockets.forEach((socket) => socket.resetAndDestroy()),
      (sockets: Socket[]) => sockets.forEach((socket) => socket.destroy()),
      (sockets: Socket[]) => sockets.forEach((socket) => socket.unpipe()),
    ]) {
      injectFault = fault;
      assert.equal(await lookUp(), "internal_error");
      for (let count = 0; count < 5; count++) assert.equal(await lookUp(), undefined);
    }
    await using other = connectToDatabase(url.href);
    const transaction = await other.startTransaction().execute();
    await sql`LOCK TABLE accounts`.execute(transaction);
    assert.equal(await lookUp(), "internal_error");
    await transaction.rollback().execute();
    assert.equal(await lookUp(), undefined);
  });
}

describe("operations", { concurrency: true }, () => {
  for (const database of DATABASES) {
    describe(`in ${database}`, { concurrency: 1 }, () => defineTests(database));
  }
});
