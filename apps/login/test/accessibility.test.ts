// Checks every view with axe-core, in both colour schemes and at a width of 320 pixels.

import assert from "node:assert/strict";
import { after, before, it } from "node:test";

import { checkView } from "./support/accessibility.js";
import { createAddress, Deployment, PASSWORD } from "./support/deployment.js";
import { submitForm, waitForHeading, waitForResult } from "./support/device.js";

const deployment = new Deployment();
before(() => deployment.start({ database: "SQLite" }));
after(() => deployment.stop());

it("has accessible views, and a login that needs only the keyboard", async () => {
  await using device = await deployment.createDevice();
  const email = createAddress();
  const page = await device.open("/sign-up");
  await checkView(page, "Create an account");
  const link = await device.requestLink(page, email, undefined, { "E-mail address": email });
  await checkView(page, "Check your e-mail");
  assert.equal(await page.evaluate("document.activeElement.textContent"), "Check your e-mail");
  await page.goto(link);
  await checkView(page, "Choose a password");
  await submitForm(page, "Create the account", { "New password": PASSWORD });
  await checkView(page, "Save your recovery code");
  assert.equal(await device.continueFlow(page), "Your account");

  for (const [url, title] of Object.entries({
    "/account": "Your account",
    "/account/sessions": "Your sessions and applications",
    "/account/password": "Change your password",
    "/account/address": "Change your e-mail address",
    "/account/recovery-code": "Create a new recovery code",
    "/account/delete": "Delete your account",
    "/forgot-password": "Forgot your password?",
    "/recover": "Use your recovery code",
    "/request-reset": "Ask support for a reset",
    "/link#unknown": "This link did not work",
    "/oidc/authorize": "This request failed",
    "/unknown": "Page not found",
  })) {
    await page.goto(deployment.origin + url);
    await checkView(page, title);
  }

  await page.goto(`${deployment.origin}/login`);
  await page.waitForFunction(() => document.activeElement?.tagName === "H1");
  await page.keyboard.press("Tab");
  await page.keyboard.type(email);
  await page.keyboard.press("Tab");
  await page.keyboard.type("a wrong password\n");
  await page.getByRole("alert").waitFor();
  await checkView(page, "Log in");
  await page.keyboard.press("ControlOrMeta+A");
  await page.keyboard.type(`${PASSWORD}\n`);
  await waitForHeading(page, "Your account");

  await page.goto(`${deployment.applicationUrl}/login`);
  await page.getByRole("link", { name: "Log out" }).click();
  await checkView(page, "Log out?");

  await using other = await deployment.createDevice();
  const otherPage = await other.open("/login");
  const fields = { "E-mail address": email, Password: "a wrong password" };
  do await submitForm(otherPage, "Log in", fields);
  while ((await waitForResult(otherPage)).includes("password is wrong"));
  await checkView(otherPage, "Too many wrong passwords");
});
