// The example application calls its API, which has Authlib's stock validator.

import assert from "node:assert/strict";
import { after, before, it } from "node:test";

import * as oidc from "openid-client";

import { Deployment, PASSWORD } from "./support/deployment.js";
import { submitForm, waitForHeading } from "./support/device.js";
import { attachAuthenticator } from "./support/factors.js";
import { RelyingParty } from "./support/openid-client.js";

const [RESOURCE, OTHER_RESOURCE] = ["urn:example:orders", "urn:other"];
const deployment = new Deployment();
before(async () => {
  await deployment.start({ database: "SQLite" });
  const scopes = ["orders:read", "orders:write"];
  const client = {
    ...deployment.config.clients[0],
    grant_types: ["authorization_code", "client_credentials"],
    resources: { [RESOURCE]: scopes, [OTHER_RESOURCE]: scopes },
  };
  const apis = [RESOURCE, OTHER_RESOURCE].map((resource) => ({ resource, scopes }));
  await deployment.restartInstances({ apis, clients: [client] });
});
after(() => deployment.stop());

it("gets a token for the API, and calls it for the user", async () => {
  await using device = await deployment.createDevice();
  const { email, subject } = await deployment.createUser();
  const page = await device.logIn(email, PASSWORD);
  await page.getByRole("link", { name: "Call the API", exact: true }).click();
  await waitForHeading(page, "The API answered 200");
  const expected = { owner: subject, orders: ["A teapot"] };
  assert.deepEqual(JSON.parse(await page.locator("pre").innerText()), expected);
  await page.getByRole("link", { name: "Back" }).click();
  assert.equal(await page.locator("#email").innerText(), email);
});

it("steps up when the API asks for a second factor, unless the user cancels", async () => {
  await using device = await deployment.createDevice();
  const { agent, subject } = await deployment.createConfirmedLogin();
  await device.adoptCookies(agent);
  const page = await device.openApplication();
  await attachAuthenticator(page);
  const link = page.getByRole("link", { name: "Call the API with a second factor" });
  await link.click();
  await page.getByText("Cancel the login").click();
  await page.getByText("unmet_authentication_requirements").waitFor();

  await page.goto(deployment.applicationUrl);
  await link.click();
  for (const button of ["Add a passkey or security key", "Add it", "I have saved them"]) {
    await submitForm(page, button);
  }
  await waitForHeading(page, "The API answered 200");
  const expected = { owner: subject, invoices: ["12.00 for a teapot"] };
  assert.deepEqual(JSON.parse(await page.locator("pre").innerText()), expected);
});

it("has an API that needs its own audience and scope", async () => {
  const { config } = await RelyingParty.discover(deployment);
  for (const [path, resource, scope, expected] of [
    ["orders", RESOURCE, "orders:read", 200],
    ["orders", RESOURCE, "orders:write", 403],
    ["orders", OTHER_RESOURCE, "orders:read", 401],
    ["invoices", RESOURCE, "orders:read", 401],
  ] as const) {
    const { access_token } = await oidc.clientCredentialsGrant(config, { resource, scope });
    const headers = { authorization: `Bearer ${access_token}` };
    const { status } = await fetch(`${deployment.applicationUrl}/api/${path}`, { headers });
    assert.equal(status, expected, `${path} ${resource} ${scope}`);
  }
});
