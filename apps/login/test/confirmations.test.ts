// What a browser has gained by a link ends with the account's sessions.

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";

import {
  CONCURRENCY,
  createAddress,
  Deployment,
  NEW_PASSWORD,
  PASSWORD,
  type User,
} from "./support/deployment.js";
import { submitForm, waitForResult } from "./support/device.js";

const deployment = new Deployment();
before(() => deployment.start({ database: "SQLite" }));
after(() => deployment.stop());

/** Each ends the user's sessions from elsewhere, and returns the password that then works. */
const ENDINGS: Record<string, (user: User & { username: string }) => Promise<string>> = {
  async "a logout everywhere"(user) {
    await (await deployment.logIn(user)).post("account/logout", { isEverywhere: true });
    return PASSWORD;
  },
  async "end-sessions"({ email }) {
    await deployment.runCommand("end-sessions", email);
    return PASSWORD;
  },
  async "a new password"({ email, username }) {
    await (await deployment.createClient()).changePassword(username, PASSWORD, NEW_PASSWORD);
    await deployment.logIn({ email, password: NEW_PASSWORD });
    return NEW_PASSWORD;
  },
};

describe("a confirmation by link", { concurrency: CONCURRENCY }, () => {
  for (const [action, button, fields] of [
    ["address", "Send the link", { "New e-mail address": createAddress(), Password: PASSWORD }],
    ["recovery-code", "Create the code", { Password: PASSWORD }],
    ["delete", "Delete the account", { Password: PASSWORD }],
    [
      "password",
      "Change the password",
      { "Current password": PASSWORD, "New password": NEW_PASSWORD },
    ],
  ] as const) {
    it(`lets no open form of /account/${action} succeed after a logout everywhere`, async () => {
      await using device = await deployment.createDevice();
      const user = await deployment.createConfirmedLogin();
      await device.adoptCookies(user.agent);
      const page = await device.open(`/account/${action}`);
      await ENDINGS["a logout everywhere"]?.(user);
      await submitForm(page, button, fields);
      assert.match(await waitForResult(page), /^error: Your session has ended/);
      await deployment.logIn(user);
    });
  }

  for (const [name, endSessions] of Object.entries(ENDINGS)) {
    it(`does not return with the next login after ${name}`, async () => {
      const { agent, ...user } = await deployment.createConfirmedLogin();
      const password = await endSessions(user);
      const requestAddress = async () => {
        const proof = await deployment.prove(user.username, password);
        return (await agent.post("account/address", { ...proof, email: createAddress() })).code;
      };
      assert.equal(await requestAddress(), "login_required");
      await deployment.logIn({ ...user, password }, agent);
      assert.equal(await requestAddress(), "link_required");
      assert.equal((await agent.post("account/code-ticket", {})).code, "link_required");
    });

    it(`leaves no link to a new address after ${name}, but leaves the owner's links`, async () => {
      const { agent, ...user } = await deployment.createConfirmedLogin();
      const [email, proof] = [createAddress(), await deployment.prove(user.username, PASSWORD)];
      await agent.post("account/address", { ...proof, email });
      const link = new URL(await deployment.waitForLink(email, 0)).hash.slice(1);
      const resetLink = await deployment.requestLinkToken("forgot-password", user.email);
      const password = await endSessions(user);
      const login = { ...(await deployment.prove(user.username, password)), link };
      assert.equal((await agent.post("login", login)).code, "invalid_link");
      assert.ok((await agent.post("link/claim", resetLink)).tickets.reset);
    });
  }

  it("outlasts a new password of its own browser", async () => {
    const { agent, ...user } = await deployment.createConfirmedLogin();
    await (await deployment.createClient()).changePassword(user.username, PASSWORD, NEW_PASSWORD);
    await deployment.logIn({ ...user, password: NEW_PASSWORD }, agent);
    assert.ok((await agent.post("account/code-ticket", {})).ticket);
  });
});
