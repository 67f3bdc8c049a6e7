// A cluster that requires a ticket for every change, and grants neither `reset` nor `erase`.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, it } from "node:test";

import { BINARY, runCommand } from "../../../sdk/test/support/processes.js";
import {
  createAddress,
  createCookies,
  Deployment,
  NEW_PASSWORD,
  PASSWORD,
} from "./support/deployment.js";
import { submitForm, waitForResult } from "./support/device.js";
import { runProgram } from "./support/programs.js";

const deployment = new Deployment();
before(() => {
  const registrarKeyFile = join(deployment.directory, "registrar.key");
  const publicKey = runCommand(BINARY, ["setup", "registrar-key", registrarKeyFile], {}).trim();
  const clusterArguments = [
    `--add-registrar=${publicKey}=register,admit,recovery-code,change`,
    "--require-change-ticket=true",
  ];
  return deployment.start({ database: "SQLite", clusterArguments, registrarKeyFile });
});
after(() => deployment.stop());

it("gives a password alone no ticket, new address or deletion", async () => {
  const username = await deployment.getUsername((await deployment.createUser()).email);
  const prove = () => deployment.prove(username, PASSWORD);
  const cookies = createCookies();
  await deployment.post("login", await prove(), cookies);
  for (const reply of [
    await deployment.post("account/change-ticket", {}, cookies),
    await deployment.post(
      "account/address",
      { ...(await prove()), email: createAddress() },
      cookies,
    ),
    await deployment.post("account/delete", await prove(), cookies),
  ]) {
    assert.deepEqual(reply, { code: "link_required" });
  }
});

it("changes the password and deletes the account after a link", async () => {
  await using device = await deployment.createDevice();
  const { email } = await deployment.createUser();
  const username = await deployment.getUsername(email);
  const page = await device.open("/account/password");
  await submitForm(page, "Log in", { "E-mail address": email, Password: PASSWORD });
  assert.equal(await waitForResult(page), "Confirm that it is you");
  await page.goto(await device.requestLink(page, email));
  await submitForm(page, "Log in", { Password: PASSWORD });
  const fields = { "Current password": PASSWORD, "New password": NEW_PASSWORD };
  await submitForm(page, "Change the password", fields);
  assert.equal(await waitForResult(page), "Your password was changed");

  await page.goto(`${deployment.origin}/account/delete`);
  await submitForm(page, "Delete the account", { Password: NEW_PASSWORD });
  assert.equal(await waitForResult(page), "Your account was deleted");
  await assert.rejects(deployment.prove(username, NEW_PASSWORD), { code: "invalid_credentials" });
});

it("resets a password on the approval of three operators", async () => {
  await using device = await deployment.createDevice();
  const { email } = await deployment.createUser();
  const link = await deployment.requestLink("forgot-password", email);
  const page = await device.open(link);
  await page.getByRole("link", { name: "I have no recovery code" }).click();
  await submitForm(page, "Create a reset key", { "E-mail address": email });
  assert.equal(await waitForResult(page), "Send your reset key to support");
  const [code = "", resetKey = ""] = await page.locator("code").allInnerTexts();

  const { stdout } = await deployment.runCommand("show-account", email, "--json");
  const { username } = JSON.parse(stdout) as { username: string };
  for (const operator of [1, 3, 5]) {
    const directory = join(deployment.cluster.directory, `operator-${operator}`);
    const args = ["approve-reset", username, `--reset-key=${resetKey}`, `--dir=${directory}`];
    await runProgram(BINARY, ["operator", ...args]);
  }
  await page.goto(link);
  await submitForm(page, "Set the password", {
    "Recovery code": code,
    "New password": NEW_PASSWORD,
  });
  assert.equal(await device.continueFlow(page), "Your account");
});

it("asks for the recovery code of an interrupted sign-up whose password is forgotten", async () => {
  await using device = await deployment.createDevice();
  const email = createAddress();
  const link = await deployment.requestLinkToken("sign-up", email);
  const { username, tickets } = await deployment.post("link/claim", link, createCookies());
  const client = await deployment.createClient();
  const { recoveryCode } = await client.register(username, PASSWORD, { ticket: tickets.register });

  const page = await device.open(await deployment.requestLink("forgot-password", email));
  await submitForm(page, "Create the account", { "New password": NEW_PASSWORD });
  assert.match(await waitForResult(page), /already chosen a password.*recovery code/);
  await page.getByRole("link", { name: "I have no recovery code" }).waitFor();
  await submitForm(page, "Create the account", { "Recovery code": recoveryCode });
  assert.equal(await device.continueFlow(page), "Your account");
});

it("resets a password with a link and the recovery code together", async () => {
  await using device = await deployment.createDevice();
  const { email, recoveryCode = "" } = await deployment.createUser();
  const page = await device.open("/recover");
  const fields = { "Recovery code": recoveryCode, "New password": NEW_PASSWORD };
  await submitForm(page, "Set the password", { "E-mail address": email, ...fields });
  assert.match(await waitForResult(page), /^error: .*by e-mail/);
  await page.goto(`${deployment.origin}/forgot-password`);
  await page.goto(await device.requestLink(page, email, undefined, { "E-mail address": email }));
  await submitForm(page, "Set the password", fields);
  assert.equal(await device.continueFlow(page), "Your account");
  assert.equal(device.savedCodes.length, 1);
});

it("takes a link and the recovery code for a required new password, and refuses the old one", async () => {
  await using device = await deployment.createDevice();
  const { email, recoveryCode = "" } = await deployment.createUser();
  await deployment.runCommand("require-new-password", email);
  const page = await device.open(await deployment.requestLink("forgot-password", email));
  const submitPassword = (password: string) =>
    submitForm(page, "Set the password", {
      "Recovery code": recoveryCode,
      "New password": password,
    });
  await submitPassword(PASSWORD);
  assert.equal(await waitForResult(page), "error: Choose a password other than your current one.");
  await submitPassword(NEW_PASSWORD);
  assert.equal(await device.continueFlow(page), "Your account");
});
