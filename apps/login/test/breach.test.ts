// Answering a breach: required new passwords, and the check at a range service.

import assert from "node:assert/strict";
import { hash } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer, type IncomingMessage } from "node:http";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { sql } from "kysely";

import { BINARY } from "../../../sdk/test/support/processes.js";
import { waitForLockWaiter } from "./support/database.js";
import {
  CONCURRENCY,
  createAddress,
  type DatabaseName,
  DATABASES,
  Deployment,
  NEW_PASSWORD,
  PASSWORD,
  type User,
} from "./support/deployment.js";
import { type Device, submitForm, waitForResult } from "./support/device.js";
import { createLegacyUser } from "./support/legacy.js";
import { runProgram } from "./support/programs.js";
import { UserAgent } from "./support/user-agent.js";

const REQUIRED = "You need a new password";
const OLD_PASSWORD_ERROR = "error: Choose a password other than your current one.";
const BREACHED_PASSWORD = "a breached pass phrase, café";
const BREACHED_ERROR = /^error: This password has appeared in a data breach/;
const LEGACY_USERS = [0, 1, 2].map((index) => createLegacyUser(index));

type Login = Pick<User, "email" | "password">;

function defineTests(database: DatabaseName): void {
  const deployment = new Deployment();
  before(() => deployment.start({ database, legacyUsers: LEGACY_USERS }));
  after(() => deployment.stop());

  async function runJson(...args: string[]) {
    const { stdout } = await deployment.runCommand(...args, "--json");
    return JSON.parse(stdout) as Record<string, unknown>;
  }

  function flagList(content: string | Buffer, ...options: string[]) {
    const path = join(deployment.directory, `${crypto.randomUUID()}.csv`);
    writeFileSync(path, content);
    return runJson("require-new-passwords-by-list", path, ...options);
  }

  async function isFlagged({ email }: Login) {
    return (await runJson("show-account", email)).new_password_required;
  }

  /** Returns the page of the link that a login with the old password leads to. */
  async function openLink(device: Device, { email, password }: Login) {
    const page = await device.openApplication();
    await submitForm(page, "Log in", { "E-mail address": email, Password: password });
    assert.equal(await waitForResult(page), REQUIRED);
    await page.goto(await device.requestLink(page, email));
    return page;
  }

  async function replacePassword(user: Login): Promise<void> {
    await using device = await deployment.createDevice();
    const page = await openLink(device, user);
    await submitForm(page, "Set the password", { "New password": user.password.normalize() });
    assert.equal(await waitForResult(page), OLD_PASSWORD_ERROR);
    await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
    assert.equal(await device.continueFlow(page), "Example application");
    await deployment.logIn({ ...user, password: NEW_PASSWORD });
    await assert.rejects(deployment.logIn(user));
  }

  describe("a required new password", { concurrency: CONCURRENCY }, () => {
    it("ends sessions and grants, needs a link, and is not the old one", async () => {
      const user = await deployment.createUser();
      const agent = await deployment.logIn(user);
      const tokens = await agent.obtainTokens();
      await deployment.runCommand("require-new-password", user.email);
      assert.equal((await agent.navigate("/account")).page?.name, "login");
      assert.equal((await agent.refresh(tokens)).error, "invalid_grant");
      await deployment.notices.waitForNotice(tokens);
      await replacePassword(user);
    });

    it("is asked of an imported user who has not moved", async () => {
      const [user = assert.fail()] = LEGACY_USERS;
      assert.equal((await flagList(`sub\n${user.id}\n`)).flagged_count, 1);
      await replacePassword(user);
    });

    it("is not met by a link alone, or by a password that no link has set", async () => {
      const user = await deployment.createUser();
      const [username, agent] = [
        await deployment.getUsername(user.email),
        new UserAgent(deployment),
      ];
      const earlyProof = await deployment.prove(username, PASSWORD);
      await deployment.runCommand("require-new-password", user.email);
      assert.ok((await agent.post("login", earlyProof)).code);
      const logIn = async (password: string, link = {}) =>
        (await agent.post("login", { ...(await deployment.prove(username, password)), ...link }))
          .code;
      const loginLink = await deployment.requestLinkToken("login", user.email);
      const passwordLink = await deployment.requestLinkToken("forgot-password", user.email);
      for (const link of [{}, loginLink, passwordLink]) {
        assert.equal(await logIn(PASSWORD, link), "new_password_required");
      }
      await (await deployment.createClient()).changePassword(username, PASSWORD, NEW_PASSWORD);
      for (const link of [{}, loginLink]) {
        assert.equal(await logIn(NEW_PASSWORD, link), "new_password_required");
      }
    });

    it("is not met by setting the old one with the recovery code", async () => {
      const { email, recoveryCode = "" } = await deployment.createUser();
      await deployment.runCommand("require-new-password", email);
      await using device = await deployment.createDevice();
      const page = await device.open("/recover");
      const fields = { "E-mail address": email, "Recovery code": recoveryCode };
      await submitForm(page, "Set the password", { ...fields, "New password": PASSWORD });
      assert.equal(await waitForResult(page), REQUIRED);
      assert.notEqual(await page.locator("code").innerText(), recoveryCode);
      await page.goto(await device.requestLink(page, email));
      await submitForm(page, "Set the password", { "New password": PASSWORD });
      assert.equal(await waitForResult(page), OLD_PASSWORD_ERROR);
    });

    it("survives typos, and an interruption after it is set", async () => {
      const user = await deployment.createUser();
      await deployment.runCommand("require-new-password", user.email);
      await using device = await deployment.createDevice();
      const page = await openLink(device, user);
      // More than the guess limit.
      for (let index = 0; index < 13; index++) {
        await submitForm(page, "Set the password", { "New password": `short${index}` });
        assert.match(await waitForResult(page), /^error: .* 8 /);
      }
      const cut = device.network.cutAfter((path) => path === "/api/login", false);
      await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
      await cut;
      assert.match(await waitForResult(page), /^error: Your password was set/);
      device.network.restore();
      await page.reload();
      await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
      assert.equal(await device.continueFlow(page), "Example application");
    });

    it("is required by a list in any spelling, which names its bad rows", async () => {
      const user = await deployment.createUser();
      const { email, subject } = user;
      const { pseudonym } = await runJson("show-account", email);
      for (const content of [
        `${email}\n${email.toUpperCase()}`,
        `\ufeffLeaked accounts\r\n\r\nID;E-Mail;\r\n7; ${email} ;\r\n;;\r\n`,
        Buffer.from(`\ufeffname\tsub\r\n"A, B"\t${subject}\r\n`, "utf16le"),
        `pseudonym\n${String(pseudonym).toUpperCase()}\n`,
      ]) {
        const { flagged_count, unknown_count } = await flagList(content, "--dry-run");
        assert.deepEqual([flagged_count, unknown_count], [1, 0]);
      }
      await assert.rejects(flagList(`${subject}\n`), /header has one of the columns `sub`/);
      assert.equal(await isFlagged(user), false);
      await assert.rejects(flagList(`email\nnobody\n${createAddress()}\n${email}\n`), {
        stderr: /csv:2: `email` is not an e-mail address/,
        stdout: /"flagged_count":1,.*"unknown_lines":\[3\]/,
      });
      assert.equal(await isFlagged(user), true);
    });
  });

  if (database === "PostgreSQL") {
    it("ends a login between a flag and its commit, and notifies its application", async () => {
      const [user, other] = [await deployment.createUser(), await deployment.createUser()];
      await deployment.database
        .deleteFrom("sessions")
        .where("account_id", "=", user.subject)
        .execute();
      await deployment.database.updateTable("accounts").set("cleanup_time", null).execute();
      const agent = new UserAgent(deployment);
      const { flagging, tokens } = await deployment.database
        .transaction()
        .execute(async (transaction) => {
          await sql`LOCK events IN SHARE MODE`.execute(transaction);
          const flagging = flagList(`${user.email}\n${other.email}`);
          await waitForLockWaiter(deployment.database, "INSERT INTO events%$3, $4 FROM accounts%");
          return { flagging, tokens: await (await deployment.logIn(user, agent)).obtainTokens() };
        });
      await flagging;
      assert.equal((await agent.refresh(tokens)).error, "invalid_grant");
      await deployment.notices.waitForNotice(tokens);
    });
  }

  it("selects by the date of the last change, which an imported password lacks", async () => {
    const [early, changed] = [await deployment.createUser(), await deployment.createUser()];
    const time = new Date().toISOString();
    const [late, moved = assert.fail()] = [await deployment.createUser(), LEGACY_USERS[1]];
    await deployment.runCommand("require-new-password", changed.email);
    await replacePassword(changed);
    await using device = await deployment.createDevice();
    await device.logIn(moved.email, moved.password);
    const list = await flagList(`${late.email}\n`, `--changed-before=${time}`);
    assert.deepEqual([list.flagged_count, list.skipped_count], [0, 1]);
    await runJson("require-new-passwords-by-date", time);
    const flags = await Promise.all([early, changed, late, moved].map(isFlagged));
    assert.deepEqual(flags, [true, false, false, true]);
    assert.equal((await runJson("require-new-passwords-by-date", time)).flagged_count, 0);
    for (const text of ["2999-01-01", "01/02/2020", "2020-01-01T10:00"]) {
      await assert.rejects(
        runJson("require-new-passwords-by-date", text),
        /future|expected a date/,
      );
    }
  });

  it("takes an operator's list of the accounts that a rotation has not reached", async () => {
    const [dormant, imported = assert.fail()] = [await deployment.createUser(), LEGACY_USERS[2]];
    await deployment.database.updateTable("accounts").set("is_new_password_required", 0).execute();
    await deployment.cluster.waitForReplication();
    const directory = `--dir=${join(deployment.cluster.directory, "operator-1")}`;
    const runOperator = (...args: string[]) => runProgram(BINARY, ["operator", directory, ...args]);
    await runOperator("rotate", "prepare");
    await runOperator("rotate", "activate");
    const current = await deployment.createUser();
    await flagList((await runOperator("list-outdated-accounts")).stdout);
    const flags = await Promise.all([dormant, imported, current].map(isFlagged));
    assert.deepEqual(flags, [true, true, false]);
    await replacePassword(dormant);
  });

  it("checks each new password at a range service, which gets only a prefix", async (context) => {
    const computeHash = (password: string) => hash("sha1", password).toUpperCase();
    const requests: IncomingMessage[] = [];
    let status = 200;
    const server = createServer((request, response) => {
      if (request.method === "GET") requests.push(request);
      const headers = { "access-control-allow-origin": "*", "access-control-allow-headers": "*" };
      const lines = Object.entries({ [BREACHED_PASSWORD]: 3, [NEW_PASSWORD]: 0 })
        .filter(([password]) => request.url === `/range/${computeHash(password).slice(0, 5)}`)
        .map(([password, count]) => `${computeHash(password).slice(5)}:${count}`);
      response.writeHead(request.method === "GET" ? status : 204, headers);
      response.end([`${"0".repeat(35)}:1`, ...lines].join("\r\n"));
    });
    await once(server.listen(deployment.sparePort, "127.0.0.1"), "listening");
    context.after(() => server.close().closeAllConnections());
    deployment.routes.otherPorts.push(deployment.sparePort);
    const rangeUrl = `http://127.0.0.1:${deployment.sparePort}/range/`;
    await deployment.restartInstances({ breachedPasswords: { rangeUrl } });

    await using device = await deployment.createDevice();
    const page = await device.open(await deployment.requestLink("sign-up", createAddress()));
    const submitPassword = async (button: string, password: string, fields = {}) => {
      await submitForm(page, button, { ...fields, "New password": password });
      return device.continueFlow(page);
    };
    const decomposed = BREACHED_PASSWORD.normalize("NFD");
    assert.match(await submitPassword("Create the account", decomposed), BREACHED_ERROR);
    assert.equal(await submitPassword("Create the account", NEW_PASSWORD), "Your account");
    assert.deepEqual(
      requests.map(({ url, headers }) => [
        url,
        headers["add-padding"],
        headers.cookie,
        headers.referer,
      ]),
      [BREACHED_PASSWORD, NEW_PASSWORD].map((password) => [
        `/range/${computeHash(password).slice(0, 5)}`,
        "true",
        undefined,
        undefined,
      ]),
    );
    await page.goto(`${deployment.origin}/recover`);
    const code = { "E-mail address": createAddress(), "Recovery code": device.savedCodes[0] };
    assert.match(await submitPassword("Set the password", BREACHED_PASSWORD, code), BREACHED_ERROR);
    const changePassword = async (current: string, password: string) => {
      await page.goto(`${deployment.origin}/account/password`);
      return submitPassword("Change the password", password, { "Current password": current });
    };
    assert.match(await changePassword(NEW_PASSWORD, BREACHED_PASSWORD), BREACHED_ERROR);
    status = 503;
    assert.equal(await changePassword(NEW_PASSWORD, PASSWORD), "Your password was changed");
    await deployment.restartInstances({ breachedPasswords: { rangeUrl, isRequired: true } });
    assert.match(await changePassword(PASSWORD, NEW_PASSWORD), /^error: .*could not be checked/);
  });
}

for (const database of DATABASES) describe(database, () => defineTests(database));
