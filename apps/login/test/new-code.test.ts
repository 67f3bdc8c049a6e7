// A reset uses up the recovery code, so the page must show the new one even if no login follows.

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";

import type { Page } from "playwright-core";

import { CONCURRENCY, Deployment, NEW_PASSWORD, PASSWORD } from "./support/deployment.js";
import { submitForm, waitForResult } from "./support/device.js";

const THIRD_PASSWORD = "a third long password";

const deployment = new Deployment();
before(() => deployment.start({ database: "SQLite" }));
after(() => deployment.stop());

async function assertShowsValidCode(page: Page, email: string): Promise<void> {
  const [code = assert.fail(await page.locator("main").innerText())] = await page
    .locator("code")
    .allInnerTexts();
  const client = await deployment.createClient();
  await client.reset(await deployment.getUsername(email), code, "the last long password");
}

describe("the new recovery code", { concurrency: CONCURRENCY }, () => {
  it("is shown if the owner's wrong passwords throttle the login after the reset", async () => {
    await using device = await deployment.createDevice();
    const { email } = await deployment.signUp(device);
    const page = await device.open("/login");
    const guess = async () => {
      await submitForm(page, "Log in", { "E-mail address": email, Password: "a wrong password" });
      return waitForResult(page);
    };
    while ((await guess()) !== "Too many wrong passwords");
    await page.goto(await deployment.requestLink("forgot-password", email));
    await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
    assert.equal(await device.continueFlow(page), "Your account");
    await submitForm(page, "Log out");
    await waitForResult(page);
    await page.goto(`${deployment.origin}/login`);
    await guess();

    await page.goto(`${deployment.origin}/recover`);
    await submitForm(page, "Set the password", {
      "E-mail address": email,
      "Recovery code": device.savedCodes.at(-1),
      "New password": THIRD_PASSWORD,
    });
    if ((await waitForResult(page)).startsWith("error")) {
      await submitForm(page, "Set the password");
      assert.doesNotMatch(await waitForResult(page), /code is wrong/);
    }
    await assertShowsValidCode(page, email);
  });

  for (const code of ["internal_error", "rate_limited", "invalid_credentials", "invalid_link"]) {
    for (const evidence of ["the old code", "a link"]) {
      it(`is shown if the login after a reset by ${evidence} fails with ${code}`, async () => {
        await using device = await deployment.createDevice();
        const { email, recoveryCode } = await deployment.createUser();
        const isLink = evidence === "a link";
        const page = await device.open(
          isLink ? await deployment.requestLink("forgot-password", email) : "/recover",
        );
        await page.route("**/api/login", (route) => route.fulfill({ status: 400, json: { code } }));
        await submitForm(page, "Set the password", {
          ...(!isLink && { "E-mail address": email, "Recovery code": recoveryCode }),
          "New password": NEW_PASSWORD,
        });
        assert.match(await waitForResult(page), /^error: Your password was set/);
        await assertShowsValidCode(page, email);
      });
    }
  }

  it("stays on the page if its link has ended before the next submission", async () => {
    await using device = await deployment.createDevice();
    const { email } = await deployment.createUser();
    const page = await device.open(await deployment.requestLink("forgot-password", email));
    await page.route("**/api/login", (route) => route.abort());
    await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
    await waitForResult(page);
    await deployment.runCommand("resume-account", email);
    await submitForm(page, "Set the password");
    assert.equal(await waitForResult(page), "This link did not work");
    await assertShowsValidCode(page, email);
  });

  for (const evidence of ["the new code", "a link"]) {
    it(`is no longer called valid after a second reset by ${evidence} with an unknown outcome`, async () => {
      await using device = await deployment.createDevice();
      const { email, recoveryCode } = await deployment.createUser();
      const isLink = evidence === "a link";
      const page = await device.open(
        isLink ? await deployment.requestLink("forgot-password", email) : "/recover",
      );
      await page.route("**/api/login", (route) => route.abort());
      await submitForm(page, "Set the password", {
        ...(!isLink && { "E-mail address": email, "Recovery code": recoveryCode }),
        "New password": NEW_PASSWORD,
      });
      await waitForResult(page);
      const firstCode = await page.locator("code").innerText();

      // An earlier cut precedes the write, and so changes nothing.
      for (let cutIndex = 0, result = ""; !result.includes("may have been set"); cutIndex++) {
        assert.match(await page.locator("main").innerText(), /Save this new recovery code/);
        let index = 0;
        void device.network.cutAfter((path) => !path.startsWith("/api/") && index++ === cutIndex);
        await submitForm(page, "Set the password", {
          ...(!isLink && { "Recovery code": firstCode }),
          "New password": THIRD_PASSWORD,
        });
        result = await waitForResult(page);
        assert.ok(device.network.isCut, result);
        device.network.restore();
      }
      const text = await page.locator("main").innerText();
      assert.match(text, /may have replaced this recovery code/);
      assert.doesNotMatch(text, /Save this new recovery code/);
      // It is still the valid one if the write did not commit.
      assert.equal(await page.locator("code").innerText(), firstCode);

      await submitForm(page, "Set the password");
      assert.match(await waitForResult(page), /^error: Your password was set/);
      assert.match(await page.locator("main").innerText(), /Save this new recovery code/);
      await assertShowsValidCode(page, email);
    });
  }

  it("stays on the page, which does not call the old one wrong, after another password", async () => {
    await using device = await deployment.createDevice();
    const { email, recoveryCode } = await deployment.createUser();
    const page = await device.open("/recover");
    await page.route("**/api/login", (route) => route.abort());
    const fields = { "E-mail address": email, "Recovery code": recoveryCode };
    await submitForm(page, "Set the password", { ...fields, "New password": NEW_PASSWORD });
    await waitForResult(page);
    await submitForm(page, "Set the password", { "New password": PASSWORD });
    assert.match(await waitForResult(page), /^error: An earlier submission has used this/);
    await assertShowsValidCode(page, email);
  });
});
