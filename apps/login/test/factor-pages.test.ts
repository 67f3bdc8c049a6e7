// Second factors in Chromium, with its virtual authenticator. axe-core checks each view.

import assert from "node:assert/strict";
import { pbkdf2Sync } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import type { Page } from "playwright-core";

import { checkView } from "./support/accessibility.js";
import {
  CONCURRENCY,
  DATABASES,
  Deployment,
  NEW_PASSWORD,
  PASSWORD,
} from "./support/deployment.js";
import { readSubject, submitForm, waitForHeading, waitForResult } from "./support/device.js";
import {
  addSecurityKey,
  attachAuthenticator,
  createProtectedUser,
  enterPassword,
  exportCredentials,
  MFA_ACR,
  readFactorsPage,
  SecurityKey,
  submitProof,
  TotpApp,
} from "./support/factors.js";
import { createLegacyUser, importLegacyFile } from "./support/legacy.js";
import { UserAgent } from "./support/user-agent.js";

const PROMPT = "Use your second factor";
const TOTP_LABEL = "Code from your authenticator app";
const PASSKEY_BUTTON = "Use a passkey or security key";

async function submitAndExpect(page: Page, button: string, expected: string, fields = {}) {
  await submitForm(page, button, fields);
  assert.equal(await waitForResult(page), expected);
}

function enterCredentials(page: Page, email: string, password = PASSWORD): Promise<void> {
  return submitAndExpect(page, "Log in", PROMPT, { "E-mail address": email, Password: password });
}

for (const database of DATABASES) {
  describe(`the pages of second factors in ${database}`, { concurrency: CONCURRENCY }, () => {
    const deployment = new Deployment();
    before(() => deployment.start({ database, legacyUsers: [createLegacyUser(0)] }));
    after(() => deployment.stop());
    /** The views are the same with both databases. */
    const check = database === "SQLite" ? checkView : waitForHeading;

    async function openAuthorization(page: Page, acr_values: string): Promise<void> {
      const query = new UserAgent(deployment).createAuthorizationQuery({ acr_values });
      await page.goto(`${deployment.origin}/oidc/authorize?${query}`);
    }

    async function waitForResponse(page: Page, action: Promise<unknown>): Promise<URL> {
      const request = page.waitForRequest(`${deployment.applicationUrl}/callback?*`);
      await action;
      return new URL((await request).url());
    }

    it("adds, lists, uses and removes each kind of factor", async () => {
      await using device = await deployment.createDevice();
      const { email, agent } = await deployment.createConfirmedLogin();
      await device.adoptCookies(agent);
      const page = await device.open("/account");
      await attachAuthenticator(page);
      await page.getByRole("link", { name: "Second factors" }).click();
      await waitForHeading(page, "Second factors");
      await submitForm(page, "Add an authenticator app");
      await check(page, "Add an authenticator app");
      const app = TotpApp.fromBase32(await page.locator("code").innerText());
      const wrongCode = { [TOTP_LABEL]: app.createWrongCode() };
      await submitAndExpect(
        page,
        "Add it",
        "error: The code is wrong, or it was already used.",
        wrongCode,
      );
      await submitForm(page, "Add it", { [TOTP_LABEL]: app.createCode(), Name: "<b>Phone</b>" });
      await check(page, "Save your backup codes");
      const backupCodes = (await page.locator("code").innerText()).split("\n");
      assert.equal(backupCodes.length, 10);
      await submitAndExpect(page, "I have saved them", "Second factors");
      await submitForm(page, "Add a passkey or security key");
      await check(page, "Add a passkey or security key");
      await submitAndExpect(page, "Add it", "Second factors");
      await check(page, "Second factors");
      const names = ["<b>Phone</b>", "Backup codes", "Passkey or security key"];
      assert.deepEqual(await page.locator("li bdi").allInnerTexts(), names);
      await submitForm(page, "Add a passkey or security key");
      await submitAndExpect(
        page,
        "Add it",
        "error: Your account already has a passkey on this device or key.",
      );

      for (const [button, fields] of [
        [PASSKEY_BUTTON, {}],
        ["Continue", { [TOTP_LABEL]: app.createCode() }],
        ["Use the backup code", { "Backup code": backupCodes[0] }],
      ] as const) {
        await device.context.clearCookies();
        await page.goto(`${deployment.applicationUrl}/login`);
        await enterCredentials(page, email);
        if (button === "Continue") await page.reload();
        if (button === "Use the backup code") {
          await page.getByText("I want to use a backup code").click();
          await check(page, PROMPT);
        }
        await submitAndExpect(page, button, "Example application", fields);
      }

      await page.goto(`${deployment.origin}/account/factors`);
      await submitAndExpect(page, `Remove ${names[2]}`, "Confirm that it is you");
      await page.goto(await device.requestLink(page, email));
      await submitAndExpect(page, "Log in", PROMPT, { Password: PASSWORD });
      await page.getByText("I want to use a backup code").click();
      await submitAndExpect(page, "Use the backup code", "Second factors", {
        "Backup code": backupCodes[1],
      });
      for (const name of [names[0], names[2]]) {
        await submitForm(page, `Remove ${name}`);
        await check(page, "Remove this factor?");
        await submitAndExpect(page, "Remove it", "Second factors");
      }
      assert.equal(await page.locator("li").count(), 0);
    });

    it("steps up by a link and a new passkey, or returns an error", async () => {
      await using device = await deployment.createDevice();
      const user = await deployment.createUser();
      await device.adoptCookies(await deployment.logIn(user));
      const page = await device.open("/account");
      await attachAuthenticator(page);
      await openAuthorization(page, MFA_ACR);
      await check(page, "Add a second factor");
      const refusal = await waitForResponse(page, page.getByText("Cancel the login").click());
      assert.equal(refusal.searchParams.get("error"), "unmet_authentication_requirements");
      await page.waitForURL(/callback/);

      await openAuthorization(page, "phr");
      await submitAndExpect(page, "Add a passkey or security key", "Confirm that it is you");
      await page.goto(await device.requestLink(page, user.email));
      await submitAndExpect(page, "Log in", "Add a second factor", { Password: PASSWORD });
      await submitForm(page, "Add a passkey or security key");
      await submitAndExpect(page, "Add it", "Save your backup codes");
      const url = await waitForResponse(page, submitForm(page, "I have saved them"));
      assert.ok((await new UserAgent(deployment).redeem({ url })).id_token);
    });

    it("steps a code's session up with a passkey", async () => {
      await using device = await deployment.createDevice();
      const user = await createProtectedUser(deployment);
      const page = await device.open("/login");
      await attachAuthenticator(page, await addSecurityKey(user.agent, deployment.origin));
      await openAuthorization(page, "phr");
      await enterCredentials(page, user.email);
      await submitForm(page, "Continue", { [TOTP_LABEL]: user.app.createCode() });
      await check(page, "Use your passkey");
      const url = await waitForResponse(page, submitForm(page, PASSKEY_BUTTON));
      assert.ok(url.searchParams.has("code"));
    });

    it("asks for the factor after a reset and a change, and shows the recovery code", async () => {
      await using device = await deployment.createDevice();
      const { email, app, backupCodes } = await createProtectedUser(deployment);
      const page = await device.open(await deployment.requestLink("forgot-password", email));
      await submitAndExpect(page, "Set the password", PROMPT, { "New password": NEW_PASSWORD });
      const recoveryCode = await page.locator("code").innerText();
      await waitForHeading(await device.open("/account"), "Log in");
      await submitForm(page, "Continue", { [TOTP_LABEL]: app.createCode() });
      assert.equal(await device.continueFlow(page), "Your account");
      assert.deepEqual(device.savedCodes, [recoveryCode]);

      await page.goto(`${deployment.origin}/account/password`);
      const fields = { "Current password": NEW_PASSWORD, "New password": PASSWORD };
      await submitAndExpect(page, "Change the password", PROMPT, fields);
      await page.getByText("I want to use a backup code").click();
      await submitAndExpect(page, "Use the backup code", "Your password was changed", {
        "Backup code": backupCodes[0],
      });
    });

    it("asks for a fresh login before a change", async () => {
      await using device = await deployment.createDevice();
      const { agent, app, subject } = await createProtectedUser(deployment);
      await deployment.database
        .updateTable("sessions")
        .set({ login_time: Date.now() - 901_000 })
        .where("account_id", "=", subject)
        .execute();
      await device.adoptCookies(agent);
      const page = await device.open("/account/factors");
      await submitForm(page, "Create new backup codes");
      await check(page, "Log in again");
      await submitAndExpect(page, "Log in", PROMPT, { Password: PASSWORD });
      await submitAndExpect(page, "Continue", "Second factors", { [TOTP_LABEL]: app.createCode() });
      await submitAndExpect(page, "Create new backup codes", "Save your backup codes");
    });

    it("carries Keycloak's factors over, and asks for one at the first login", async () => {
      await using device = await deployment.createDevice();
      const options = { algorithm: "sha256", digitCount: 8, periodSeconds: 60 };
      const app = new TotpApp(Buffer.from("AbCdEfGhIj0123456789"), options);
      const key = new SecurityKey(deployment.origin);
      const salt = Buffer.alloc(16, 1);
      const value = pbkdf2Sync(PASSWORD, salt, 1000, 64, "sha256").toString("base64");
      const credentials = [
        {
          type: "password",
          secretData: JSON.stringify({ value, salt: salt.toString("base64") }),
          credentialData: JSON.stringify({ hashIterations: 1000, algorithm: "pbkdf2-sha256" }),
        },
        ...exportCredentials(app, key, ["O0I1ABCD2345"]),
      ];
      const user = { id: "keycloak-1", email: "keycloak@example.com", totp: true, credentials };
      const writeUsers = (...users: object[]) =>
        writeFileSync(join(deployment.directory, "realm.json"), JSON.stringify({ users }));
      writeUsers(user);
      await assert.rejects(importLegacyFile(deployment, "realm.json"), {
        stderr: /--with-factors/,
      });
      await importLegacyFile(deployment, "realm.json", "--with-factors");
      await deployment.runCommand("import-users", "realm.json");

      const page = await device.openApplication();
      await attachAuthenticator(page, key);
      await enterCredentials(page, user.email);
      await submitForm(page, PASSKEY_BUTTON);
      assert.equal(await device.continueFlow(page), "Example application");
      assert.equal(await readSubject(page), user.id);
      for (const code of [app.createCode(), "O0I1-ABCD-2345"]) {
        const agent = await enterPassword(deployment, { email: user.email, password: PASSWORD });
        assert.equal(await submitProof(agent, code), "ok");
        const names = (await readFactorsPage(agent)).factors.map(({ name }) => name);
        assert.deepEqual(names, ["Old phone", "Old key", ""]);
      }

      const { id, email } = createLegacyUser(0);
      const shortKey = exportCredentials(new TotpApp(Buffer.from("short")), key, []);
      writeUsers(
        { ...user, id, email },
        { id: "2", email: "2@example.com", credentials: shortKey },
      );
      await assert.rejects(deployment.runCommand("import-users", "realm.json"), {
        stdout: /0 added, 0 already present, 2 rejected/,
        stderr: /`credentials.otp` has a malformed secret.*has an account without one/s,
      });
    });
  });
}
