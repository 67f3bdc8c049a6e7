// What the pages say when another tab, another browser or support acts in the middle of a flow.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import type { Page } from "playwright-core";

import { BINARY, runCommand } from "../../../sdk/test/support/processes.js";
import { isCodeSettled } from "../src/protocol.js";
import {
  CONCURRENCY,
  createAddress,
  Deployment,
  NEW_PASSWORD,
  PASSWORD,
  waitUntil,
} from "./support/deployment.js";
import { type Device, submitForm, waitForHeading, waitForResult } from "./support/device.js";
import { createLegacyUser } from "./support/legacy.js";

const THIRD_PASSWORD = "a third long password";

/** Submits a form whose request to `path` or its response is lost, and returns the page's message. */
async function submitWithCut(
  device: Device,
  cut: { path: string; isExecuted: boolean },
  ...form: [page: Page, button: string, fields: object]
): Promise<string> {
  void device.network.cutAfter((path) => path === cut.path, cut.isExecuted);
  await submitForm(...form);
  const result = await waitForResult(form[0]);
  assert.ok(device.network.isCut, result);
  device.network.restore();
  return result;
}

/** Signs up on `device`, and leaves the recovery code unconfirmed. */
async function signUpWithoutConfirmation(device: Device) {
  const email = createAddress();
  const page = await device.open(await device.deployment.requestLink("sign-up", email));
  await submitForm(page, "Create the account", { "New password": PASSWORD });
  return { email, code: await page.locator("code").innerText() };
}

async function openResetLink(device: Device, email: string): Promise<Page> {
  return device.open(await device.deployment.requestLink("forgot-password", email));
}

async function assertCodeWorks(deployment: Deployment, email: string, code = ""): Promise<void> {
  const client = await deployment.createClient();
  await client.reset(await deployment.getUsername(email), code, "the last long password");
}

/** Deletes the account's record at the operators, as another program would. */
async function deleteRecord(deployment: Deployment, email: string): Promise<void> {
  await (await deployment.createClient()).delete(await deployment.getUsername(email), PASSWORD);
}

describe("with every action", { concurrency: CONCURRENCY }, () => {
  const deployment = new Deployment();
  const legacyUser = createLegacyUser(0);
  before(() => deployment.start({ database: "SQLite", legacyUsers: [legacyUser] }));
  after(() => deployment.stop());

  async function createLoggedInDevice() {
    const [user, device] = [
      await deployment.createConfirmedLogin(),
      await deployment.createDevice(),
    ];
    await device.adoptCookies(user.agent);
    return Object.assign(device, user);
  }

  async function requestAddress(
    user: Awaited<ReturnType<typeof createLoggedInDevice>>,
    email: string,
  ) {
    const linkCount = deployment.listLinks(email).length;
    const proof = await deployment.prove(user.username, PASSWORD);
    await user.agent.post("account/address", { ...proof, email });
    return user.open(await deployment.waitForLink(email, linkCount));
  }

  it("an imported user gets in by link after a suspension", async () => {
    await using device = await deployment.createDevice();
    const { email, password } = legacyUser;
    for (const name of ["suspend-account", "resume-account"])
      await deployment.runCommand(name, email);
    const page = await device.open("/login");
    await submitForm(page, "Log in", { "E-mail address": email, Password: password });
    assert.equal(await waitForResult(page), "Confirm that it is you");
    await page.goto(await device.requestLink(page, email));
    await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
    assert.equal(await device.continueFlow(page), "Your account");
  });

  it("a link that has set a password does not work after a login and a logout", async () => {
    await using device = await deployment.createDevice();
    const { email } = await deployment.createUser();
    const page = await openResetLink(device, email);
    const cut = { path: "/api/login", isExecuted: false };
    const fields = { "New password": NEW_PASSWORD };
    assert.match(await submitWithCut(device, cut, page, "Set the password", fields), /was set/);
    const otherPage = await device.open("/account");
    await submitForm(otherPage, "Log in", { "E-mail address": email, Password: NEW_PASSWORD });
    assert.equal(await device.continueFlow(otherPage), "Your account");
    await submitForm(otherPage, "Log out");
    await waitForResult(otherPage);

    await submitForm(page, "Set the password", { "New password": THIRD_PASSWORD });
    assert.equal(await waitForResult(page), "This link did not work");
    await deployment.logIn({ email, password: NEW_PASSWORD });
  });

  it("a link that loses to another after its write says what it has done", async () => {
    await using device = await deployment.createDevice();
    await using other = await deployment.createDevice();
    const { email } = await deployment.createUser();
    const [page, otherPage] = [
      await openResetLink(device, email),
      await openResetLink(other, email),
    ];
    await page.route("**/api/login", async (route) => {
      await submitForm(otherPage, "Set the password", { "New password": "short" });
      await waitForResult(otherPage);
      await route.continue();
    });
    await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
    assert.match(await waitForResult(page), /password was set.*another one may have replaced/);
    await submitForm(otherPage, "Set the password", { "New password": THIRD_PASSWORD });
    assert.equal(await other.continueFlow(otherPage), "Your account");
    await assertCodeWorks(deployment, email, other.savedCodes[0]);
  });

  it("a reset to the password of an unconfirmed sign-up gives a new code and ends sessions", async () => {
    await using device = await deployment.createDevice();
    const { email, code } = await signUpWithoutConfirmation(device);
    const agent = await deployment.logIn({ email, password: PASSWORD });
    const page = await openResetLink(device, email);
    await submitForm(page, "Set the password", { "New password": PASSWORD });
    assert.equal(await device.continueFlow(page), "Your account");
    assert.notEqual(device.savedCodes[0], code);
    assert.equal((await agent.navigate("/account")).page?.name, "login");
    await assertCodeWorks(deployment, email, device.savedCodes[0]);
  });

  it("a reset succeeds while guesses throttle an unconfirmed sign-up's browser", async () => {
    await using device = await deployment.createDevice();
    const { email } = await signUpWithoutConfirmation(device);
    const page = await device.open("/login");
    for (let count = 0, result = ""; result !== "Too many wrong passwords"; count++) {
      assert.ok(count <= 20, result);
      await submitForm(page, "Log in", { "E-mail address": email, Password: `guess ${count}` });
      result = await waitForResult(page);
    }
    await page.goto(await deployment.requestLink("forgot-password", email));
    await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
    assert.equal(await device.continueFlow(page), "Your account");
  });

  it("a reset registers an account whose record another program has deleted", async () => {
    await using device = await deployment.createDevice();
    const { email } = await deployment.createUser();
    await deleteRecord(deployment, email);
    const page = await openResetLink(device, email);
    await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
    assert.equal(await device.continueFlow(page), "Your account");
    await assertCodeWorks(deployment, email, device.savedCodes[0]);
  });

  it("a finished reset tells a second, different password that the first was set", async () => {
    await using device = await deployment.createDevice();
    const page = await openResetLink(device, (await deployment.createUser()).email);
    const cut = { path: "/api/login", isExecuted: true };
    await submitWithCut(device, cut, page, "Set the password", { "New password": NEW_PASSWORD });
    await submitForm(page, "Set the password", { "New password": THIRD_PASSWORD });
    assert.match(await waitForResult(page), /^error: Your password was set by an earlier/);
    await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
    assert.equal(await device.continueFlow(page), "Your account");
  });

  it("a request for a code that was never created leaves the shown one valid", async () => {
    await using device = await createLoggedInDevice();
    const page = await device.open("/account/recovery-code");
    await submitForm(page, "Create the code", { Password: PASSWORD });
    const code = await page.locator("code").innerText();
    const otherPage = await device.open("/account/recovery-code");
    const cut = { path: "/api/account/code-ticket", isExecuted: true };
    await submitWithCut(device, cut, otherPage, "Create the code", { Password: PASSWORD });
    await page.reload();
    assert.equal(await page.locator("code").innerText(), code);
    await submitForm(page, "I have saved it");
    assert.equal(await waitForResult(page), "Your account");
    assert.match(await page.locator(".notice").innerText(), /unknown whether it was created/);
    await assertCodeWorks(deployment, device.email, code);
  });

  it("a request for a code that the operators refuse leaves the saved one current", async () => {
    await using device = await createLoggedInDevice();
    const page = await device.open("/account/recovery-code");
    // The operators refuse the ticket of another account.
    const { ticket } = await (
      await deployment.createConfirmedLogin()
    ).agent.post("account/code-ticket", {});
    await page.route("**/api/account/code-ticket", async (route) => {
      const reply = await device.agent.post("account/code-ticket", {});
      await route.fulfill({ json: { ...reply, ticket } });
    });
    await submitForm(page, "Create the code", { Password: PASSWORD });
    assert.match(await waitForResult(page), /^error/);
    await waitUntil("the saved code is current again", async () => {
      const { page } = await device.agent.navigate("/account");
      return page?.name === "account" && isCodeSettled(page.account);
    });
  });

  it("a lost deletion is not inferred from a password that another browser has changed", async () => {
    await using device = await createLoggedInDevice();
    const page = await device.open("/account/delete");
    const cut = { path: "/api/account/delete", isExecuted: false };
    const message = await submitWithCut(device, cut, page, "Delete the account", {
      Password: PASSWORD,
    });
    assert.match(message, /may have been deleted/);
    await (await deployment.createClient()).changePassword(device.username, PASSWORD, NEW_PASSWORD);
    await submitForm(page, "Delete the account");
    assert.equal(await waitForResult(page), "error: The password is wrong.");
  });

  it("an executed deletion is reported after its password has been erased", async () => {
    await using device = await createLoggedInDevice();
    const page = await device.open("/account/delete");
    const cut = { path: "/api/account/delete", isExecuted: true };
    await submitWithCut(device, cut, page, "Delete the account", { Password: PASSWORD });
    await (await deployment.createClient()).delete(device.username, PASSWORD);
    await submitForm(page, "Delete the account");
    assert.equal(await waitForResult(page), "Your account was deleted");
  });

  it("an address that was refused as taken can be used once it is free", async () => {
    await using device = await createLoggedInDevice();
    const other = await deployment.createConfirmedLogin();
    const page = await requestAddress(device, other.email);
    await submitForm(page, "Use this address", { Password: PASSWORD });
    assert.equal(await waitForResult(page), "error: This address already has an account.");
    await other.agent.post("account/delete", await deployment.prove(other.username, PASSWORD));
    await submitForm(page, "Use this address");
    assert.equal(await waitForResult(page), "Your account");
    assert.equal(await page.locator("b").innerText(), other.email);
  });

  it("an address link that was refused and then ended is not taken for a success", async () => {
    await using device = await createLoggedInDevice();
    const page = await requestAddress(device, (await deployment.createUser()).email);
    await submitForm(page, "Use this address", { Password: PASSWORD });
    assert.match(await waitForResult(page), /already has an account/);
    await deployment.runCommand("resume-account", device.email);
    await submitForm(page, "Use this address");
    assert.equal(await waitForResult(page), "This link did not work");
  });

  it("another tab shows a new address", async () => {
    await using device = await createLoggedInDevice();
    const [accountPage, email] = [await device.open("/account"), createAddress()];
    await waitForHeading(accountPage, "Your account");
    await submitForm(await requestAddress(device, email), "Use this address", {
      Password: PASSWORD,
    });
    await accountPage.getByText(email).waitFor();
  });

  it("a reset by code of a suspended account says that it was set, and shows the new code", async () => {
    await using device = await deployment.createDevice();
    const { email, recoveryCode } = await deployment.createUser();
    await deployment.runCommand("suspend-account", email);
    const page = await device.open("/recover");
    await submitForm(page, "Set the password", {
      "E-mail address": email,
      "Recovery code": recoveryCode,
      "New password": NEW_PASSWORD,
    });
    assert.equal(await waitForResult(page), "This account is suspended");
    assert.match(await page.locator("main").innerText(), /Your password was set/);
    await assertCodeWorks(deployment, email, await page.locator("code").innerText());
  });
});

describe("without `reset`", { concurrency: CONCURRENCY }, () => {
  const deployment = new Deployment();
  before(() => {
    const registrarKeyFile = join(deployment.directory, "registrar.key");
    const publicKey = runCommand(BINARY, ["setup", "registrar-key", registrarKeyFile], {}).trim();
    const clusterArguments = [`--add-registrar=${publicKey}`];
    return deployment.start({ database: "SQLite", clusterArguments, registrarKeyFile });
  });
  after(() => deployment.stop());

  it("a reset to the password of an unconfirmed sign-up needs the right code", async () => {
    await using device = await deployment.createDevice();
    const { email, code } = await signUpWithoutConfirmation(device);
    const page = await openResetLink(device, email);
    for (const wrongCode of ["nonsense", (await deployment.createUser()).recoveryCode]) {
      await submitForm(page, "Set the password", {
        "Recovery code": wrongCode,
        "New password": PASSWORD,
      });
      assert.match(await waitForResult(page), /^error: .*recovery code/i);
    }
    await submitForm(page, "Set the password", { "Recovery code": code });
    assert.equal(await device.continueFlow(page), "Your account");
    await assertCodeWorks(deployment, email, device.savedCodes[0]);
  });
});
