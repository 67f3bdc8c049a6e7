// The flows of a user who has an account, with each database.

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";

import type { Page } from "playwright-core";

import {
  createAddress,
  createCookies,
  CONCURRENCY,
  type DatabaseName,
  DATABASES,
  Deployment,
  NEW_PASSWORD,
  PASSWORD,
  waitUntil,
} from "./support/deployment.js";
import {
  type Device,
  readSubject,
  submitForm,
  waitForHeading,
  waitForResult,
} from "./support/device.js";
import { createAttack } from "./support/journeys.js";

const WRONG_CREDENTIALS = "error: The address or the password is wrong.";

async function tryLogin(device: Device, email: string, password: string): Promise<string> {
  const page = await device.open("/login");
  await submitForm(page, "Log in", { "E-mail address": email, Password: password });
  return device.continueFlow(page);
}

/** Checks that the relying party's access token and the service's session have both ended. */
async function assertLoggedOut(device: Device, applicationPage: Page): Promise<void> {
  await applicationPage.reload();
  assert.equal(await applicationPage.locator("#subject").count(), 0);
  assert.equal(await waitForResult(await device.openApplication()), "Log in");
}

function defineTests(database: DatabaseName): void {
  const deployment = new Deployment();
  before(() => deployment.start({ database }));
  after(() => deployment.stop());

  /** Returns a user who is logged in to the relying party on `other`, and signed up on `device`. */
  async function signUpTwice(device: Device, other: Device) {
    const user = await deployment.signUp(device);
    return { ...user, otherPage: await other.logIn(user.email, PASSWORD) };
  }

  describe("each flow", { concurrency: CONCURRENCY }, () => {
    it("ends other sessions with a password change, and keeps the recovery code", async () => {
      await using device = await deployment.createDevice();
      await using other = await deployment.createDevice();
      const { email, subject, recoveryCode = "", otherPage } = await signUpTwice(device, other);
      const page = await device.open("/account/password");
      const fields = { "Current password": "a wrong password", "New password": NEW_PASSWORD };
      await submitForm(page, "Change the password", fields);
      assert.equal(await waitForResult(page), "error: The current password is wrong.");
      await submitForm(page, "Change the password", { "Current password": PASSWORD }, 2);
      assert.equal(await waitForResult(page), "Your password was changed");

      await assertLoggedOut(other, otherPage);
      assert.equal(await readSubject(await device.openApplication()), subject);
      assert.equal(await tryLogin(other, email, PASSWORD), WRONG_CREDENTIALS);
      assert.equal(await tryLogin(other, email, NEW_PASSWORD), "Your account");
      await deployment.waitForMessage(email, "Your password was changed");

      const recoveryPage = await other.open("/recover");
      await submitForm(recoveryPage, "Set the password", {
        "E-mail address": email,
        "Recovery code": recoveryCode,
        "New password": PASSWORD,
      });
      assert.equal(await other.continueFlow(recoveryPage), "Your account");
      assert.equal(other.savedCodes.length, 1);
      assert.equal(await waitForResult(await device.open("/account")), "Log in");
    });

    it("ends sessions when another client changes the password", async () => {
      await using device = await deployment.createDevice();
      const { email } = await deployment.signUp(device);
      const page = await device.openApplication();
      await readSubject(page);
      const client = await deployment.createClient();
      await client.changePassword(await deployment.getUsername(email), PASSWORD, NEW_PASSWORD);
      await assertLoggedOut(device, page);
    });

    it("logs out here, and then everywhere", async () => {
      await using device = await deployment.createDevice();
      await using other = await deployment.createDevice();
      const { email, subject, otherPage } = await signUpTwice(device, other);
      const page = await device.openApplication();
      await page.getByRole("link", { name: "Log out" }).click();
      await submitForm(page, "Log out");
      assert.equal(await waitForResult(page), "Example application");
      await assertLoggedOut(device, page);
      await otherPage.reload();
      assert.equal(await readSubject(otherPage), subject);

      await device.logIn(email, PASSWORD);
      await page.goto(`${deployment.origin}/account`);
      await submitForm(page, "Log out everywhere");
      assert.equal(await waitForResult(page), "You are logged out");
      await assertLoggedOut(other, otherPage);
    });

    it("changes the address after a confirmation, and keeps the subject", async () => {
      await using device = await deployment.createDevice();
      await using other = await deployment.createDevice();
      const { email, subject, otherPage } = await signUpTwice(device, other);
      const earlierLink = await deployment.requestLink("forgot-password", email);
      const newEmail = createAddress();
      const page = await device.open("/account/address");
      const fields = { "New e-mail address": newEmail, Password: PASSWORD };
      await page.goto(await device.requestLink(page, newEmail, undefined, fields));
      assert.equal(await tryLogin(device, newEmail, PASSWORD), WRONG_CREDENTIALS);
      await submitForm(page, "Use this address", { Password: PASSWORD });
      assert.equal(await waitForResult(page), "Your account");

      await deployment.waitForMessage(email, "Your address was changed");
      await waitForHeading(await other.open(earlierLink), "This link did not work");
      await assertLoggedOut(other, otherPage);
      const applicationPage = await other.logIn(newEmail.toUpperCase(), PASSWORD);
      assert.equal(await readSubject(applicationPage), subject);
      assert.equal(await applicationPage.locator("#email").innerText(), newEmail);

      await using successor = await deployment.createDevice();
      assert.equal(await tryLogin(successor, email, PASSWORD), WRONG_CREDENTIALS);
      assert.notEqual((await deployment.signUp(successor, email)).subject, subject);
      await page.goto(`${deployment.origin}/account/address`);
      await page.goto(await device.requestLink(page, newEmail));
      await submitForm(page, "Log in", { Password: PASSWORD });
      const oldFields = { "New e-mail address": email, Password: PASSWORD };
      await page.goto(await device.requestLink(page, email, undefined, oldFields));
      await submitForm(page, "Use this address", { Password: PASSWORD });
      assert.equal(await waitForResult(page), "error: This address already has an account.");
    });

    for (const isInterrupted of [false, true]) {
      it(`deletes an account${isInterrupted ? " despite a network cut" : ""}`, async () => {
        await using device = await deployment.createDevice();
        await using other = await deployment.createDevice();
        const { email, subject, otherPage } = await signUpTwice(device, other);
        const username = await deployment.getUsername(email);
        const page = await device.open("/account/delete");
        if (isInterrupted) void device.network.cutAfter((path) => path.endsWith("/delete"));
        await submitForm(page, "Delete the account", { Password: PASSWORD }, 2);
        assert.match(await waitForResult(page), isInterrupted ? /^error/ : /was deleted$/);
        await assertLoggedOut(other, otherPage);
        await deployment.waitForMessage(email, "Your account was deleted");

        // Spares the delay with which the service has scheduled its cleanup.
        const scheduled = deployment.database
          .updateTable("accounts")
          .where("cleanup_time", "is not", null);
        await scheduled.where("id", "=", subject).set({ cleanup_time: 0 }).execute();
        const isFree = async () => (await deployment.getUsername(email)) === username;
        await waitUntil("the username is free", isFree);
        const login = (await deployment.createClient()).login(username, PASSWORD, {
          challenge: await deployment.post("challenge", {}),
        });
        await assert.rejects(login, { code: "invalid_credentials" });
        assert.notEqual((await deployment.signUp(other, email)).subject, subject);
      });
    }

    it("offers a new recovery code if the first was left in another browser", async () => {
      await using device = await deployment.createDevice();
      await using other = await deployment.createDevice();
      const email = createAddress();
      const firstPage = await device.open(await deployment.requestLink("sign-up", email));
      await submitForm(firstPage, "Create the account", { "New password": PASSWORD });
      const firstCode = await firstPage.locator("code").innerText();

      const page = await other.open("/login");
      await submitForm(page, "Log in", { "E-mail address": email, Password: PASSWORD });
      await page.getByRole("link", { name: "Create a new code" }).click();
      await page.goto(await other.requestLink(page, email));
      await submitForm(page, "Log in", { Password: PASSWORD });
      assert.equal(await waitForResult(page), "Create a new recovery code");
      await submitForm(page, "Create the code", { Password: PASSWORD });
      assert.equal(await other.continueFlow(page), "Your account");

      await submitForm(firstPage, "I have saved it");
      assert.match(await waitForResult(firstPage), /^error: (A newer recovery code|Your session)/);
      const [client, username] = [
        await deployment.createClient(),
        await deployment.getUsername(email),
      ];
      await assert.rejects(client.reset(username, firstCode, NEW_PASSWORD), {
        code: "invalid_credentials",
      });
      await client.reset(username, other.savedCodes[0] ?? "", NEW_PASSWORD);
    });

    it("admits a throttled browser with the recovery code", async () => {
      await using device = await deployment.createDevice();
      const { email, recoveryCode } = await deployment.createUser();
      await (await createAttack(deployment, email)).guessUntilThrottled();
      const page = await device.open("/login");
      await submitForm(page, "Log in", { "E-mail address": email, Password: PASSWORD });
      await submitForm(page, "Use the code", { "Recovery code": recoveryCode });
      assert.equal(await waitForResult(page), "Your account");
    });

    it("gives a link to one of many simultaneous claimants", async () => {
      const email = createAddress();
      const link = new URL(await deployment.requestLink("sign-up", email)).hash.slice(1);
      const claim = () => deployment.post("link/claim", { link }, createCookies());
      const replies = await Promise.all(Array.from({ length: 16 }, claim));
      assert.equal(replies.filter(({ tickets }) => tickets).length, 1);
    });

    it("redeems an authorization code once, also in simultaneous requests", async () => {
      const agent = await deployment.logIn(await deployment.createUser());
      const destination = await agent.authorize();
      const replies = await Promise.all(
        Array.from({ length: 16 }, () => agent.redeem(destination)),
      );
      const [tokens, ...others] = replies.filter(({ error }) => error !== "invalid_grant");
      assert.ok(tokens?.id_token && others.length === 0);
      assert.equal((await agent.redeem(destination)).error, "invalid_grant");
      assert.equal((await agent.fetchUserinfo(tokens)).status, 401);
    });

    it("asks again for prompt=login, and switches accounts", async () => {
      await using device = await deployment.createDevice();
      const [first, second] = [await deployment.signUp(device), await deployment.createUser()];
      assert.equal(await readSubject(await device.openApplication("?prompt=none")), first.subject);
      const page = await device.openApplication("?prompt=login");
      await submitForm(page, "Log in", { "E-mail address": second.email, Password: PASSWORD });
      assert.equal(await readSubject(page), second.subject);
    });
  });

  it("keeps accounts, sessions and links across a restart", async () => {
    await using device = await deployment.createDevice();
    const { subject } = await deployment.signUp(device);
    const email = createAddress();
    await deployment.post("mail", { kind: "sign-up", email, returnPath: "" });
    await deployment.stopInstances();
    await deployment.startInstances();
    assert.equal(await readSubject(await device.openApplication()), subject);
    await waitForHeading(
      await device.open(await deployment.waitForLink(email, 0)),
      "Choose a password",
    );
  });
}

describe("accounts", { concurrency: true }, () => {
  for (const database of DATABASES)
    describe(`in ${database}`, { concurrency: 1 }, () => defineTests(database));
});
