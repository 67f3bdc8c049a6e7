// The administrative API, against its OpenAPI description and the commands.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { type IncomingMessage, request } from "node:http";
import { connect } from "node:net";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { sql } from "kysely";
import * as oidc from "openid-client";

import { TIMEOUT_MS } from "../../../sdk/test/support/processes.js";
import {
  ADMINISTRATION_CONFIG,
  AdministrationClient,
  description,
  DESCRIPTION_PATH,
  getToken,
  ROLES,
} from "./support/administration.js";
import {
  createAddress,
  DATABASES,
  Deployment,
  NEW_PASSWORD,
  waitUntil,
} from "./support/deployment.js";
import { createProtectedUser, enterPassword, submitProof } from "./support/factors.js";
import { RelyingParty } from "./support/openid-client.js";
import { UserAgent } from "./support/user-agent.js";

type Entry = Record<"id" | "actor" | "source" | "operation" | "target" | "result", string | null>;
type History = Record<"logins" | "changes" | "sessions" | "factors", Record<string, unknown>[]>;

/** As in `administration/server.rs`. */
const MAX_CALL_COUNT = 32;
const MAX_CONNECTION_COUNT = 512;
const ANONYMOUS_REQUEST = "GET /openapi.yaml HTTP/1.1\r\nhost: localhost\r\n\r\n";
const NAMES = Object.keys(description.paths).map((path) => path.replace("/v1/", ""));

for (const database of DATABASES) {
  describe(database, () => {
    const deployment = new Deployment();
    const api = new AdministrationClient(deployment);
    before(async () => {
      await deployment.start({ database, hasBrowser: false });
      await assert.rejects(fetch(`${api.origin}/openapi.yaml`), "the API is off by default");
      await deployment.restartInstances({ administration: ADMINISTRATION_CONFIG });
    });
    after(() => deployment.stop());

    async function listEntries(count: number) {
      const { entries } = await api.call<{ entries: Entry[] }>("list-audit-entries");
      const formatEntry = (it: Entry) => [it.actor, it.source, it.operation, it.target, it.result];
      return entries
        .slice(1, count + 1)
        .reverse()
        .map(formatEntry);
    }

    it("serves its description, which has each command that needs a database", async () => {
      const response = await fetch(`${api.origin}/openapi.yaml`);
      assert.equal(await response.text(), readFileSync(DESCRIPTION_PATH, "utf8"));
      const { stdout } = await deployment.runCommand("--help");
      const commands = stdout.match(/(?<=^ {2})[a-z][a-z-]+/gm) ?? [];
      const expected = commands.filter((name) => !/^(create-|serve$|help$)/.test(name));
      assert.deepEqual(NAMES.toSorted(), expected.toSorted());
    });

    it("needs a token of the role that the description names", async () => {
      for (const name of NAMES) {
        for (const token of ["", "wrong", ADMINISTRATION_CONFIG.tokens[2]?.sha256]) {
          assert.equal((await api.call(name, "", token)).code, "unauthorized");
        }
        const index = ROLES.indexOf(description.paths[`/v1/${name}`]?.post["x-role"] ?? "reader");
        for (const role of ROLES) {
          const { code } = await api.call(name, "[", getToken(role));
          assert.equal(code, ROLES.indexOf(role) < index ? "forbidden" : "invalid_request", name);
        }
      }
      const headers = { authorization: `Bearer ${getToken("administrator")}` };
      const response = await fetch(`${deployment.origin}/v1/list-clients`, {
        method: "POST",
        headers,
      });
      assert.equal(response.status, 404);
    });

    it("runs only a POST with a bearer token, and lets no cache store the response", async () => {
      for (const [method, scheme, expected] of [
        ["POST", "bearer", 200],
        ["POST", "Basic", 401],
        ["GET", "Bearer", 404],
      ] as const) {
        const headers = { authorization: `${scheme} ${getToken("reader")}`, connection: "close" };
        const response = await fetch(`${api.origin}/v1/list-clients`, { method, headers });
        assert.deepEqual(
          [response.status, response.headers.get("cache-control")],
          [expected, "no-store"],
        );
      }
    });

    it("accepts a token of create-token after a reload, until the next one removes it", async () => {
      const { stdout } = await deployment.runCommand("create-token", "--json");
      const { token, sha256 } = JSON.parse(stdout) as Record<"token" | "sha256", string>;
      const tokens = [...ADMINISTRATION_CONFIG.tokens, { name: "new", role: "reader", sha256 }];
      const isAccepted = async () => !(await api.call("list-clients", undefined, token)).code;
      deployment.reloadInstances({ administration: { tokens } });
      await waitUntil("the token is accepted", isAccepted);
      deployment.reloadInstances({ administration: ADMINISTRATION_CONFIG });
      await waitUntil("the token is refused", async () => !(await isAccepted()));
    });

    it("refuses to send tokens over a network without TLS", async () => {
      const administration = { ...ADMINISTRATION_CONFIG, host: "0.0.0.0", port: 1 };
      const path = deployment.writeConfig({ administration });
      await assert.rejects(
        deployment.runCommand("list-clients", `--config=${path}`),
        /allowsPlainHttp/,
      );
    });

    it("finds an account by each identifier, as the command does", async () => {
      const { email } = await deployment.createUser();
      const { stdout } = await deployment.runCommand("show-account", email, "--json");
      const expected = JSON.parse(stdout) as Record<string, string>;
      for (const [by, account = ""] of Object.entries({
        email: email.toUpperCase(),
        sub: expected.subject,
        pseudonym: expected.pseudonym,
        audit_account_id: expected.audit_account_id,
      })) {
        assert.deepEqual(await api.call("show-account", { account, by }), expected);
        const output = await deployment.runCommand("show-account", account, `--by=${by}`, "--json");
        assert.equal(output.stdout, stdout);
        const other = account.replace(/^./, account.startsWith("0") ? "1" : "0");
        assert.equal((await api.call("show-account", { account: other, by })).code, "not_found");
      }
      assert.match(
        (await api.call("show-account", { email })).message ?? "",
        /unknown field `email`/,
      );
    });

    it("changes an account, and audits each call and command without its address", async () => {
      const [user, other] = [await deployment.createUser(), await deployment.createUser()];
      const [query, email] = [{ account: user.subject, by: "sub" }, createAddress()];
      const { pseudonym } = await api.call("show-account", query);
      const tokens = await (await deployment.logIn(user)).obtainTokens();
      const callAsSupport = (name: string, changes = {}) =>
        api.call(name, { ...query, ...changes }, getToken("support"));
      assert.equal((await callAsSupport("end-sessions")).result, "sessions_ended");
      await deployment.notices.waitForNotice(tokens);
      await callAsSupport("suspend-account");
      assert.equal((await callAsSupport("show-account")).state, "suspended");
      await deployment.runCommand("resume-account", user.email);
      assert.equal((await callAsSupport("set-address", { email: other.email })).code, "conflict");
      assert.equal((await callAsSupport("set-address", { email })).email, email);
      await callAsSupport("erase-account");
      await callAsSupport("resume-account", { account: "nobody" });
      const entries = await listEntries(8);
      assert.deepEqual(entries[3]?.slice(1), ["command", "resume-account", pseudonym, "ok"]);
      assert.deepEqual(
        entries.toSpliced(3, 1),
        [
          ["end-sessions", pseudonym, "ok"],
          ["suspend-account", pseudonym, "ok"],
          ["show-account", pseudonym, "ok"],
          ["set-address", pseudonym, "conflict"],
          ["set-address", pseudonym, "ok"],
          ["erase-account", null, "forbidden"],
          ["resume-account", null, "not_found"],
        ].map((entry) => ["support-1", "127.0.0.1", ...entry]),
      );
      await callAsSupport("resume-account");
      await deployment.logIn({ ...user, email });
      await waitUntil("the log has the call", () =>
        deployment
          .readLog()
          .some((line) => line.operation === "set-address" && line.target === pseudonym),
      );
    });

    it("changes nothing that it cannot audit", async () => {
      const { email } = await deployment.createUser();
      await sql`ALTER TABLE audit_entries RENAME TO hidden`.execute(deployment.database);
      const { code } = await api.call("suspend-account", { account: email });
      await sql`ALTER TABLE hidden RENAME TO audit_entries`.execute(deployment.database);
      assert.equal(code, "internal_error");
      assert.equal((await api.call("show-account", { account: email })).state, "active");
    });

    it("exports every event, and erases every row that names the account", async () => {
      const user = await deployment.createUser();
      const [query, agent] = [{ account: user.email }, await deployment.logIn(user)];
      const tokens = await agent.obtainTokens();
      const rows = Array.from({ length: 30 }, (_, index) => ({
        account_id: user.subject,
        time: Date.now() - index,
        type: "login",
        source: "192.0.2.1",
      }));
      await deployment.database.insertInto("events").values(rows).execute();
      await sql`INSERT INTO messages VALUES ('unsent', ${JSON.stringify({ to: user.email })}, 0, 9e15)`.execute(
        deployment.database,
      );
      assert.equal((await api.call<History>("show-account", query)).logins.length, 20);
      const exported = await api.call<History>("export-account", query);
      assert.equal(exported.logins.length, 32);
      assert.deepEqual(exported.sessions[0]?.applications, ["example"]);

      assert.equal((await api.call("erase-account", query)).result, "deleted");
      assert.equal((await agent.refresh(tokens)).error, "invalid_grant");
      await deployment.notices.waitForNotice(tokens);
      const pattern = new RegExp(
        `${user.email}|${user.subject}|"username":"${String(exported.username)}"`,
      );
      await waitUntil("no row names the account", async () => {
        const tables = await deployment.database.introspection.getTables();
        const readTable = ({ name }: { name: string }) =>
          sql`SELECT * FROM ${sql.id(name)}`.execute(deployment.database);
        return !pattern.test(JSON.stringify(await Promise.all(tables.map(readTable))));
      });
      await assert.rejects(deployment.prove(exported.username as string, user.password));
      const { existing_count } = await api.call(
        "import-users",
        `id,email\n${user.subject},${user.email}`,
      );
      assert.equal(existing_count, 1);
    });

    it("imports users, and requires new passwords", async () => {
      const csv = "\ufeffid;email;plan\r\n1;one@example.com;a\r\n2;nobody;b\r\n";
      assert.match((await api.call("import-users", csv)).message ?? "", /plan/);
      assert.deepEqual(await api.call("import-users?ignore_columns=plan,other", csv), {
        added_count: 1,
        existing_count: 0,
        rejected_count: 1,
        rejections: [{ line: 3, reason: "the column email holds no address" }],
      });
      const byList = await api.call("require-new-passwords-by-list?dry_run=true", csv);
      assert.deepEqual([byList.column, byList.flagged_count], ["email", 1]);
      const selection = { changed_before: "2020-01-01" };
      const misplaced = await api.call("require-new-passwords-by-date?dry_run=true", selection);
      assert.equal(misplaced.code, "invalid_request");
      assert.equal((await api.call("require-new-passwords-by-date", selection)).flagged_count, 1);
      const { email } = await deployment.createUser();
      await api.call("require-new-password", { account: email });
      assert.equal(
        (await api.call("show-account", { account: email })).new_password_required,
        true,
      );
    });

    it("adds, replaces and removes a client at every instance, without a restart", async () => {
      const metadata = {
        client_id: "shop",
        redirect_uris: [`${deployment.applicationUrl}/callback`],
      };
      const agent = await deployment.logIn(await deployment.createUser());
      const waitForClient = (isKnown: boolean) =>
        waitUntil("all instances agree", async () => {
          // The instances take turns.
          const authorize = () => new UserAgent(deployment).authorize({ client_id: "shop" });
          const ports = deployment.routes.instancePorts;
          const pages = await Promise.all(ports.map(() => agent.authorize({ client_id: "shop" })));
          pages.push(await authorize());
          return pages.every(({ page }) => (page?.name !== "message") === isKnown);
        });
      const { client_secret } = await api.call<{ client_secret: string }>("set-client", metadata);
      const logIn = async () => {
        const secret = oidc.ClientSecretBasic(client_secret);
        const application = await RelyingParty.discover(deployment, "shop", secret);
        return application.obtainTokens(agent);
      };
      await waitForClient(true);
      assert.equal((await logIn()).claims()?.aud, "shop");

      const renamed = { ...metadata, client_name: "Shop" };
      writeFileSync(
        join(deployment.directory, "shop.json"),
        `\ufeff${JSON.stringify(renamed)}\r\n`,
      );
      assert.match((await deployment.runCommand("set-client", "shop.json")).stdout, /replaced/);
      await deployment.restartInstances();
      const tokens = await logIn();
      const { clients } = await api.call<{ clients: object[] }>("list-clients");
      assert.deepEqual(clients.at(-1), { source: "database", metadata: renamed });
      const { rows } = await sql`SELECT * FROM clients`.execute(deployment.database);
      assert.doesNotMatch(
        JSON.stringify([clients, rows]),
        new RegExp(`client_secret"|${client_secret}`),
      );

      const invalid = await api.call("set-client", { ...metadata, redirect_uris: ["/callback"] });
      assert.match(invalid.message ?? "", /redirect_uris\[0\]/);
      assert.equal(
        (await api.call("set-client", { ...metadata, client_id: "example" })).code,
        "conflict",
      );
      assert.equal((await api.call("set-client", " ".repeat(1 << 17))).code, "too_large");
      assert.equal((await api.call("remove-client", { client_id: "shop" })).result, "removed");
      await waitForClient(false);
      assert.equal((await agent.fetchUserinfo(tokens)).status, 401);
    });

    it("ends a removed client's grants, also if a later client gets its ID", async () => {
      const metadata = {
        ...deployment.config.clients[0],
        client_id: "app",
        offline_lifetime_hours: 1,
      };
      const user = await deployment.createUser();
      const agent = await deployment.logIn(user);
      await api.call("set-client", metadata);
      await deployment.restartInstances();
      const application = await RelyingParty.discover(deployment, "app");
      const [online, offline, other] = [
        await application.obtainTokens(agent),
        await application.obtainTokens(agent, { scope: "openid offline_access" }),
        await agent.obtainTokens(),
      ];
      await api.call("remove-client", { client_id: "app" });
      assert.equal((await api.call("remove-client", { client_id: "app" })).code, "not_found");
      await api.call("set-client", metadata);
      await deployment.restartInstances();
      const refresh = oidc.refreshTokenGrant(application.config, offline.refresh_token ?? "");
      await assert.rejects(refresh, { error: "invalid_grant" });
      assert.equal((await agent.fetchUserinfo(online)).status, 401);
      assert.equal((await agent.refresh(other)).error, undefined);
      assert.deepEqual(
        (await api.call("show-account", { account: user.email })).offline_grants,
        [],
      );
    });

    it("suspends an account while a reader's calls wait for their bodies", async (context) => {
      const { email } = await deployment.createUser();
      const headers = { authorization: `Bearer ${getToken("reader")}`, expect: "100-continue" };
      const startCall = () => {
        const call = request(`${api.origin}/v1/show-account`, { method: "POST", headers });
        context.after(() => call.on("error", () => {}).destroy());
        return once(call, "continue", { signal: AbortSignal.timeout(TIMEOUT_MS) });
      };
      await Promise.all(Array.from({ length: MAX_CALL_COUNT }, startCall));
      await startCall();
      assert.equal((await api.call("suspend-account", { account: email })).result, "suspended");
    });

    it("serves a caller beside any number of connections without a token", async (context) => {
      const { hostname, port } = new URL(api.origin);
      const headers = { authorization: `Bearer ${getToken("reader")}`, expect: "100-continue" };
      const earlierCall = request(`${api.origin}/v1/list-clients`, { method: "POST", headers });
      await once(earlierCall, "continue");
      for (let index = 0; index <= MAX_CONNECTION_COUNT; index++) {
        const socket = connect(Number(port), hostname).on("error", () => {});
        // The requests keep the connection from its idle timeout.
        const timer = setInterval(() => socket.write(ANONYMOUS_REQUEST), 2000);
        context.after(() => (clearInterval(timer), socket.destroy()));
        socket.write(ANONYMOUS_REQUEST);
        await once(socket, "data", { signal: AbortSignal.timeout(TIMEOUT_MS) });
      }
      assert.equal((await api.call("list-clients")).code, undefined);
      const [response] = (await once(earlierCall.end("{}"), "response")) as [IncomingMessage];
      assert.equal(response.resume().statusCode, 200);
    });

    it("holds one file in memory at a time", async () => {
      const name = "require-new-passwords-by-list?dry_run=true";
      const headers = {
        authorization: `Bearer ${getToken("administrator")}`,
        expect: "100-continue",
      };
      const call = request(`${api.origin}/v1/${name}`, { method: "POST", headers });
      await once(call, "continue");
      const { code } = await api.call(name, createAddress());
      const [response] = (await once(call.end(createAddress()), "response")) as [IncomingMessage];
      assert.deepEqual([code, response.resume().statusCode], ["conflict", 200]);
    });

    it("selects by date among more accounts than one statement scans", async () => {
      await sql`WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 45000)
        INSERT INTO accounts (id, email, username, subject, password_time)
        SELECT 'scan-' || n, 'scan-' || n || '@example.com', 'scan-' || n, 'scan', n % 9 FROM numbers`.execute(
        deployment.database,
      );
      const select = (dry_run: boolean) =>
        api.call("require-new-passwords-by-date", {
          changed_before: "1970-01-01T00:00:00.002Z",
          dry_run,
        });
      const [dryRun, result] = [await select(true), await select(false)];
      const { rows } = await sql<{ id: string; is_new_password_required: number }>`
        SELECT id, is_new_password_required FROM accounts WHERE email IS NOT NULL`.execute(
        deployment.database,
      );
      await sql`DELETE FROM accounts WHERE subject = 'scan'`.execute(deployment.database);
      assert.deepEqual({ ...dryRun, dry_run: false }, result);
      assert.deepEqual(
        [result.flagged_count, result.skipped_count],
        [10_000, rows.length - 10_000],
      );
      for (const { id, is_new_password_required } of rows.filter(({ id }) =>
        id.startsWith("scan-"),
      ))
        assert.equal(is_new_password_required, Number(Number(id.slice(5)) % 9 < 2), id);
    });

    it("lists audit entries in pages, and deletes them after auditRetentionDays", async () => {
      const formatId = (time: number) => time.toString(16).padStart(11, "0");
      const [keptTime, expiredTime] = [399, 401].map((days) => Date.now() - days * 86_400_000) as [
        number,
        number,
      ];
      const times = [expiredTime, ...Array.from({ length: 600 }, (_, index) => keptTime + index)];
      const values = times.map(
        (time) => sql`(${formatId(time)}, ${time}, 'old', '', 'list-clients')`,
      );
      await sql`INSERT INTO audit_entries (id, time, actor, source, operation) VALUES ${sql.join(values)}`.execute(
        deployment.database,
      );
      await deployment.restartInstances();
      await waitUntil("the expired entry is deleted", async () => {
        const reply = await api.call<{ entries: Entry[] }>("list-audit-entries", {
          before: formatId(keptTime),
        });
        return reply.entries.length === 0;
      });
      type Page = { entries: Entry[]; next: string | null };
      const first = await api.call<Page>("list-audit-entries", {
        before: formatId(keptTime + 600),
      });
      const second = await api.call<Page>("list-audit-entries", { before: first.next });
      const ids = [...first.entries, ...second.entries].map(({ id }) => id);
      assert.deepEqual([ids, second.next], [times.slice(1).map(formatId).reverse(), null]);
    });

    it("serves the other clients when a reload invalidates a stored one", async () => {
      const resources = { "urn:removed": [] };
      await deployment.restartInstances({ apis: [{ resource: "urn:removed" }] });
      await api.call("set-client", {
        ...deployment.config.clients[0],
        client_id: "outdated",
        resources,
      });
      await api.call("set-client", { ...deployment.config.clients[0], client_id: "valid" });
      await deployment.restartInstances({ apis: [] });
      const application = await RelyingParty.discover(deployment, "valid");
      await application.obtainTokens(await deployment.logIn(await deployment.createUser()));
      for (const client_id of ["outdated", "valid"]) await api.call("remove-client", { client_id });
    });

    it("audits a dry run as one", async () => {
      const changed_before = "2001-01-01T00:00:00Z";
      await api.call("require-new-passwords-by-date", { changed_before, dry_run: true });
      await api.call("require-new-passwords-by-list?dry_run=true", createAddress());
      await api.call(
        `require-new-passwords-by-list?changed_before=${changed_before}`,
        createAddress(),
      );
      const targets = (await listEntries(3)).map((entry) => entry[3]);
      assert.deepEqual(targets, [`${changed_before} dry_run`, "dry_run", changed_before]);
    });

    it("exports the provider's last reset, and the number of unused backup codes", async () => {
      const { email, username, backupCodes } = await createProtectedUser(deployment);
      const ticket = await deployment.issueTicket(username, "reset");
      const [client, startTime] = [await deployment.createClient(), Date.now()];
      await client.reset(username, undefined, NEW_PASSWORD, { ticket });
      const agent = await enterPassword(deployment, { email, password: NEW_PASSWORD });
      assert.equal(await submitProof(agent, backupCodes[0]), "ok");
      const exported = await api.call<History>("export-account", { account: email });
      assert.ok(Date.parse(String(exported.provider_reset_time)) >= startTime);
      assert.deepEqual(
        exported.factors.map((factor) => factor.unused_code_count),
        [null, 9],
      );
    });

    it("removes an account's second factors", async () => {
      const user = await createProtectedUser(deployment);
      const query = { account: user.email };
      const { factors } = await api.call<{ factors: { kind: string }[] }>("export-account", query);
      assert.ok(factors.some(({ kind }) => kind === "totp"));
      assert.equal((await api.call("remove-factors", query)).result, "factors_reset");
      assert.equal((await api.call("remove-factors", query)).code, "conflict");
      assert.deepEqual((await api.call("show-account", query)).factors, []);
      await deployment.logIn(user);
    });

    it("has had a successful call of every operation", () => {
      assert.deepEqual([...api.calledPaths].sort(), Object.keys(description.paths).sort());
    });
  });
}
