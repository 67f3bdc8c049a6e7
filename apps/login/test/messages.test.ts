// A page that cannot finish a step says why, and names the next one.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { sql } from "kysely";

import { BINARY, runCommand } from "../../../sdk/test/support/processes.js";
import {
  CONCURRENCY,
  createAddress,
  Deployment,
  NEW_PASSWORD,
  PASSWORD,
} from "./support/deployment.js";
import { readSubject, submitForm, waitForHeading, waitForResult } from "./support/device.js";
import { createAttack } from "./support/journeys.js";
import { runProgram } from "./support/programs.js";

const deployment = new Deployment();
const registrarKeyFile = join(deployment.directory, "registrar.key");
const publicKey = runCommand(BINARY, ["setup", "registrar-key", registrarKeyFile], {}).trim();
const clusterArguments = [`--add-registrar=${publicKey}=register,admit,reset`];
before(() => deployment.start({ database: "SQLite", clusterArguments, registrarKeyFile }));
after(() => deployment.stop());

describe("a page", { concurrency: CONCURRENCY }, () => {
  it("sends a throttled account's new address to the requesting browser, where it works", async () => {
    await using device = await deployment.createDevice();
    await using other = await deployment.createDevice();
    const [{ email }, newEmail] = [await deployment.signUp(device), createAddress()];
    const page = await device.open("/account/address");
    const fields = { "New e-mail address": newEmail, Password: PASSWORD };
    const link = await device.requestLink(page, newEmail, undefined, fields);
    await (await createAttack(deployment, email)).guessUntilThrottled();
    const otherPage = await other.open(link);
    await submitForm(otherPage, "Use this address", { Password: PASSWORD });
    assert.match(
      await waitForResult(otherPage),
      /in \d+ minutes, or open this link in the browser from which/,
    );
    await page.goto(link);
    await submitForm(page, "Use this address", { Password: PASSWORD });
    assert.equal(await waitForResult(page), "Your account");
    assert.equal(await page.locator("b").innerText(), newEmail);
  });

  it("offers to try again after a cut in the check of its link", async () => {
    await using device = await deployment.createDevice();
    const url = await deployment.requestLink("sign-up", createAddress());
    void device.network.cutAfter((path) => path === "/api/link/inspect");
    const page = await device.open(url);
    await page.getByRole("alert").getByText("cannot be reached").waitFor();
    device.network.restore();
    await submitForm(page, "Try again");
    await page.getByRole("heading", { name: "Choose a password" }).waitFor();
  });

  it("continues to the application after its question about the recovery code", async () => {
    await using device = await deployment.createDevice();
    const { email, subject } = await deployment.createUser();
    const account = deployment.database.updateTable("accounts").where("id", "=", subject);
    await account.set({ requested_code_serial: 2 }).execute();
    const page = await device.openApplication();
    await submitForm(page, "Log in", { "E-mail address": email, Password: PASSWORD });
    await waitForHeading(page, "Do you have your recovery code?");
    await page.goto(
      await page
        .getByRole("link", { name: "Ask me next time" })
        .evaluate((link: HTMLAnchorElement) => link.href),
    );
    assert.equal(await waitForResult(page), "Example application");
  });

  it("says that another browser has a link, whether it was opened before or after", async () => {
    await using device = await deployment.createDevice();
    await using other = await deployment.createDevice();
    const link = await deployment.requestLink("sign-up", createAddress());
    const [page, earlierPage] = [await device.open(link), await other.open(link)];
    await waitForHeading(earlierPage, "Choose a password");
    await submitForm(page, "Create the account", { "New password": "short" });
    assert.match(await waitForResult(page), /^error/);
    await submitForm(earlierPage, "Create the account", { "New password": PASSWORD });
    for (const otherPage of [earlierPage, await other.open(link)]) {
      await waitForHeading(otherPage, "This link did not work");
      assert.match(await otherPage.getByRole("alert").innerText(), /^Another browser/);
    }
  });

  it("gives an owner whose own guesses throttle a change the delay and a reset", async () => {
    await using device = await deployment.createDevice();
    const { email } = await deployment.signUp(device);
    const page = await device.open("/account/password");
    const fields = { "Current password": "a wrong password", "New password": NEW_PASSWORD };
    let result;
    do {
      await submitForm(page, "Change the password", fields);
      result = await waitForResult(page);
    } while (result.endsWith("password is wrong."));
    assert.match(result, /Try again in \d\d minutes, or .*"Forgot your password\?"/);
    await page.getByRole("link", { name: "Forgot your password?" }).click();
    await page.waitForURL(/forgot-password/);
    await page.goto(await device.requestLink(page, email, undefined, { "E-mail address": email }));
    await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
    assert.equal(await device.continueFlow(page), "Your account");
  });

  it("refuses the address or the current password as a new password", async () => {
    await using device = await deployment.createDevice();
    const { email, recoveryCode } = await deployment.createUser();
    await device.adoptCookies(await deployment.logIn({ email, password: PASSWORD }));
    const [change, reset] = [
      ["/account/password", "Change the password", { "Current password": PASSWORD }],
      ["/recover", "Set the password", { "E-mail address": email, "Recovery code": recoveryCode }],
    ] as const;
    for (const [url, button, fields, password, expected] of [
      [...change, PASSWORD.replace(" ", "\u00a0"), "current one"],
      [...change, email, "e-mail address"],
      [...reset, `${email.toUpperCase()} `, "e-mail address"],
      [
        await deployment.requestLink("forgot-password", email),
        "Set the password",
        {},
        email,
        "e-mail address",
      ],
    ] as const) {
      const page = await device.open(url);
      await submitForm(page, button, { ...fields, "New password": password });
      assert.equal(
        await waitForResult(page),
        `error: Choose a password other than your ${expected}.`,
      );
    }
    await deployment.logIn({ email, password: PASSWORD });
  });

  for (const isReloaded of [false, true]) {
    it(`leads back to the application after its request has ended${isReloaded ? " and a reload" : ""}`, async () => {
      await using device = await deployment.createDevice();
      const { email, subject } = await deployment.createUser();
      const page = await device.openApplication();
      await waitForHeading(page, "Log in");
      // The cookie of a request expires with it.
      await device.context.clearCookies({ domain: "localhost", name: /^(?!login-browser$)/ });
      await page.route("**/api/login", (route) => {
        const body = route.request().postDataJSON() as object;
        return route.continue({ postData: { ...body, authorizationRequest: "expired" } });
      });
      if (isReloaded) await page.reload();
      await submitForm(page, "Log in", { "E-mail address": email, Password: PASSWORD });
      await page.getByRole("link", { name: /^Continue to/ }).click();
      await page.getByRole("link", { name: "Log in" }).click();
      assert.equal(await readSubject(page), subject);
    });
  }
});

it("a reset at the operators' cap names the delay and the recovery code, which works", async () => {
  await using device = await deployment.createDevice();
  const { email, recoveryCode } = await deployment.createUser();
  await using otherDevice = await deployment.createDevice();
  const other = await deployment.createUser();
  const otherPage = await otherDevice.open(
    await deployment.requestLink("forgot-password", other.email),
  );
  await submitForm(otherPage, "Set the password", { "New password": NEW_PASSWORD });
  assert.equal(await otherDevice.continueFlow(otherPage), "Your account");
  for (const operator of [1, 2, 3, 4, 5]) {
    const directory = join(deployment.cluster.directory, `operator-${operator}`);
    await runProgram(BINARY, [
      "operator",
      `--dir=${directory}`,
      "limit-registrar",
      publicKey,
      "--hourly-cap=0",
    ]);
  }
  const page = await device.open(await deployment.requestLink("forgot-password", email));
  for (const [statement, expected] of [
    [sql`UPDATE items SET value = ${String(Date.now() - 40 * 60_000)}`, /in (19|20) minutes/],
    [sql`DELETE FROM items`, /in 60 minutes/],
  ] as const) {
    await sql`${statement} WHERE key LIKE 'reset-minute:%'`.execute(deployment.database);
    await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
    const message = await waitForResult(page);
    assert.match(message, /hourly limit.*recovery code/);
    assert.match(message, expected);
  }
  await page.goto(`${deployment.origin}/recover`);
  await submitForm(page, "Set the password", {
    "E-mail address": email,
    "Recovery code": recoveryCode,
    "New password": NEW_PASSWORD,
  });
  assert.equal(await device.continueFlow(page), "Your account");
});
