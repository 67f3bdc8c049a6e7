// The example application, which users copy.

import assert from "node:assert/strict";
import { after, before, it } from "node:test";

import { createAddress, Deployment, PASSWORD } from "./support/deployment.js";
import { readSubject, submitForm, waitForHeading, waitForResult } from "./support/device.js";

const deployment = new Deployment();
before(() => deployment.start({ database: "SQLite" }));
after(() => deployment.stop());

it("stays logged in if the user declines the logout", async () => {
  await using device = await deployment.createDevice();
  const { email, subject } = await deployment.createUser();
  const page = await device.logIn(email, PASSWORD);
  await page.getByRole("link", { name: "Log out" }).click();
  await submitForm(page, "Stay logged in");
  assert.equal(await waitForResult(page), "Example application");
  assert.deepEqual(await page.locator("#subject").allInnerTexts(), [subject]);
});

it("replaces an expired access token while the session lasts", async () => {
  await using device = await deployment.createDevice();
  const { email, subject } = await deployment.createUser();
  const page = await device.logIn(email, PASSWORD);
  deployment.setTokenClockOffset(3600);
  await page.reload();
  assert.deepEqual(await page.locator("#subject").allInnerTexts(), [subject]);

  await deployment.runCommand("end-sessions", email);
  deployment.setTokenClockOffset(7200);
  assert.equal((await page.reload())?.status(), 200);
  assert.equal(await page.locator("p").innerText(), "Log in");
});

it("finishes a sign-up across a restart of the browser", async () => {
  await using device = await deployment.createDevice();
  const [page, email] = [await device.openApplication(), createAddress()];
  await page.getByRole("link", { name: "Create an account" }).click();
  await page.waitForURL(/sign-up/);
  const url = await device.requestLink(page, email, undefined, { "E-mail address": email });
  for (const { name, expires } of await device.context.cookies()) {
    if (expires < 0) await device.context.clearCookies({ name });
  }
  await page.goto(url);
  await submitForm(page, "Create the account", { "New password": PASSWORD });
  await device.continueFlow(page);
  assert.deepEqual(await page.locator("#email").allInnerTexts(), [email]);
});

it("reports an outage that begins before its token request", async () => {
  await using device = await deployment.createDevice();
  const agent = await deployment.logIn(await deployment.createUser());
  await device.adoptCookies(agent);
  const response = await device.context.request.get(`${deployment.applicationUrl}/login`, {
    maxRedirects: 0,
  });
  const { url } = await agent.navigate(response.headers().location ?? assert.fail());
  const tokens = await agent.obtainTokens();
  await deployment.cluster.stopOperators(1, 2, 3);
  await agent.waitForOutage(tokens);
  const page = await device.open(url.href);
  assert.equal(await waitForResult(page), "Temporarily unavailable");

  await deployment.cluster.startOperators(1, 2, 3);
  await page.reload();
  await waitForHeading(page, "Example application");
  await page.getByRole("link", { name: "Log in" }).click();
  assert.ok(await readSubject(page));
});
