// Each flow is cut at each of its requests, whose response is then lost. The requests that change the
// service's database are also lost unexecuted. The page must then say what is true, and the same form
// must finish the flow.

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Page } from "playwright-core";
import type { SplitpassError } from "splitpass";

import {
  CONCURRENCY,
  createAddress,
  Deployment,
  NEW_PASSWORD,
  PASSWORD,
  type User,
} from "./deployment.js";
import { type Device, fillForm, submitForm, waitForResult } from "./device.js";
import { createAttack } from "./journeys.js";
import { createLegacyUser } from "./legacy.js";

const CHANGING_PATH_PATTERN = /^\/api\/(login|mail|account)/;

const deployment = new Deployment();
const legacyUsers = Array.from({ length: 40 }, (_, index) => createLegacyUser(index));

/** A user who has come as far as a form. */
interface Flow {
  url: string;
  button: string;
  fields?: Record<string, string>;
  /** The heading at the end, after any recovery code has been saved. */
  heading: string;
  /** Whether the flow has had its effect. Absent if a user would not notice a repetition. */
  isDone?: () => Promise<boolean>;
  /** The address whose new recovery code the user must have at the end. */
  codeOwner?: string;
}

async function hasPassword(email: string, password: string): Promise<boolean> {
  return deployment.prove(await deployment.getUsername(email), password).then(
    () => true,
    ({ code }: SplitpassError) => (assert.equal(code, "invalid_credentials"), false),
  );
}

async function hasAccount(email: string): Promise<boolean> {
  const query = deployment.database.selectFrom("accounts").select("id").where("email", "=", email);
  return (await query.executeTakeFirst()) !== undefined;
}

/** Returns a user who is logged in on `device`, and has just confirmed that by a link. */
async function logIn(device: Device) {
  const user = await deployment.createUser();
  const agent = await deployment.logIn(user);
  const link = new URL(await deployment.requestLink("login", user.email)).hash.slice(1);
  await agent.post("link/claim", { link });
  await device.adoptCookies(agent);
  return { ...user, agent };
}

function createLogin({ email, password }: Pick<User, "email" | "password">): Flow {
  const fields = { "E-mail address": email, Password: password };
  return { url: "/login", button: "Log in", fields, heading: "Your account" };
}

async function createLogout(device: Device, url: string, button: string): Promise<Flow> {
  const { agent } = await logIn(device);
  const isDone = async () => (await agent.navigate("/account")).page?.name === "login";
  return { url, button, heading: "You are logged out", isDone };
}

const FLOWS: Record<string, (device: Device) => Promise<Flow>> = {
  async "a sign-up"() {
    const email = createAddress();
    return {
      url: await deployment.requestLink("sign-up", email),
      button: "Create the account",
      fields: { "New password": PASSWORD },
      heading: "Your account",
      isDone: () => hasPassword(email, PASSWORD),
      codeOwner: email,
    };
  },

  "a login": async () => createLogin(await deployment.createUser()),

  "an imported user's move"() {
    const user = legacyUsers.pop() ?? assert.fail("no legacy user is left");
    return Promise.resolve({ ...createLogin(user), codeOwner: user.email });
  },

  async "a login under attack"() {
    const { email } = await deployment.createUser();
    await (await createAttack(deployment, email)).guessUntilThrottled();
    const url = await deployment.requestLink("login", email);
    return { url, button: "Log in", fields: { Password: PASSWORD }, heading: "Your account" };
  },

  async "a request for a link"() {
    const { email } = await deployment.createUser();
    const fields = { "E-mail address": email };
    return {
      url: "/forgot-password",
      button: "Send the link",
      fields,
      heading: "Check your e-mail",
    };
  },

  async "a reset by link"() {
    const { email } = await deployment.createUser();
    return {
      url: await deployment.requestLink("forgot-password", email),
      button: "Set the password",
      fields: { "New password": NEW_PASSWORD },
      heading: "Your account",
      isDone: () => hasPassword(email, NEW_PASSWORD),
      codeOwner: email,
    };
  },

  async "a reset by recovery code"() {
    const { email, recoveryCode = "" } = await deployment.createUser();
    return {
      url: "/recover",
      button: "Set the password",
      fields: {
        "E-mail address": email,
        "Recovery code": recoveryCode,
        "New password": NEW_PASSWORD,
      },
      heading: "Your account",
      isDone: () => hasPassword(email, NEW_PASSWORD),
      codeOwner: email,
    };
  },

  async "a change of password"(device) {
    const { email } = await logIn(device);
    return {
      url: "/account/password",
      button: "Change the password",
      fields: { "Current password": PASSWORD, "New password": NEW_PASSWORD },
      heading: "Your password was changed",
      isDone: () => hasPassword(email, NEW_PASSWORD),
    };
  },

  async "a new recovery code"(device) {
    const { email } = await logIn(device);
    const [url, fields] = ["/account/recovery-code", { Password: PASSWORD }];
    return { url, button: "Create the code", fields, heading: "Your account", codeOwner: email };
  },

  async "a request for a new address"(device) {
    await logIn(device);
    const fields = { "New e-mail address": createAddress(), Password: PASSWORD };
    return {
      url: "/account/address",
      button: "Send the link",
      fields,
      heading: "Check your e-mail",
    };
  },

  async "the confirmation of a new address"(device) {
    const [{ email, agent }, newEmail] = [await logIn(device), createAddress()];
    const proof = await deployment.prove(await deployment.getUsername(email), PASSWORD);
    await agent.post("account/address", { ...proof, email: newEmail });
    return {
      url: await deployment.waitForLink(newEmail, 0),
      button: "Use this address",
      fields: { Password: PASSWORD },
      heading: "Your account",
      isDone: () => hasAccount(newEmail),
    };
  },

  async "a deletion"(device) {
    const { email } = await logIn(device);
    return {
      url: "/account/delete",
      button: "Delete the account",
      fields: { Password: PASSWORD },
      heading: "Your account was deleted",
      isDone: async () => !(await hasAccount(email)),
    };
  },

  "a logout": (device) => createLogout(device, "/oidc/logout", "Log out"),

  "a logout everywhere": (device) => createLogout(device, "/account", "Log out everywhere"),
};

/** A message that names no effect tells the user that there was none. */
async function assertTrue(message: string, { isDone }: Flow): Promise<void> {
  assert.match(message, /try again|Submit the form again/);
  if (!isDone || / may /.test(message)) return;
  assert.equal(await isDone(), / was (set|changed)/.test(message), message);
}

/** Follows the pages to the flow's end, as a user would. */
async function followPages(device: Device, page: Page, flow: Flow): Promise<void> {
  for (let button = flow.button; ;) {
    const result = await waitForResult(page);
    if (result === flow.heading) return;
    // The first submission ended the session, without which the second cannot know that it did.
    if (flow.button === "Log out everywhere" && result.includes("session has ended")) return;
    if (result === "Save your recovery code") {
      device.savedCodes.push(await page.locator("code").innerText());
      button = "I have saved it";
    } else {
      assert.ok(device.network.isCut, result);
      device.network.restore();
      await assertTrue(result, button === flow.button ? flow : { ...flow, isDone: undefined });
    }
    await submitForm(page, button);
  }
}

/** Returns whether the flow had a request with the index `cutIndex`. */
async function runFlow(name: string, cutIndex: number, isExecuted: boolean): Promise<boolean> {
  await using device = await deployment.createDevice();
  const flow = await (FLOWS[name] ?? assert.fail())(device);
  await device.context.clock.install();
  const page = await device.open(flow.url);
  await page.getByRole("button", { name: flow.button, exact: true }).waitFor();
  await fillForm(page, flow.fields ?? {});
  let requestCount = 0;
  const isLast = (path: string) =>
    (isExecuted || CHANGING_PATH_PATTERN.test(path)) && requestCount++ === cutIndex;
  const cut = device.network.cutAfter(isLast, isExecuted);
  // Spares the wait for the client's timeout.
  void cut.then(async () => {
    while (device.network.isCut) {
      await sleep(100);
      if (device.network.isCut)
        await page.clock.fastForward(2000).catch(() => device.network.restore());
    }
  });
  await submitForm(page, flow.button);
  await followPages(device, page, flow);
  device.network.restore();

  assert.equal((await flow.isDone?.()) ?? true, true);
  if (!flow.heading.includes("deleted") && !flow.heading.includes("logged out")) {
    await page.goto(`${deployment.origin}/account`);
    assert.equal(await page.locator(".notice").count(), 0, "the page misses the recovery code");
  }
  if (flow.codeOwner) {
    const [client, username] = [
      await deployment.createClient(),
      await deployment.getUsername(flow.codeOwner),
    ];
    await client.reset(username, device.savedCodes.at(-1) ?? "", "a third long password");
  }
  return requestCount > cutIndex;
}

/** Defines the tests of every third flow, from `firstIndex`. One process would take three times as long. */
export function defineInterruptionTests(firstIndex: 0 | 1 | 2): void {
  before(() => deployment.start({ database: "SQLite", legacyUsers }));
  after(() => deployment.stop());
  describe("a cut at any request", { concurrency: CONCURRENCY }, () => {
    for (const name of Object.keys(FLOWS).filter((_, index) => index % 3 === firstIndex)) {
      for (const isExecuted of [true, false]) {
        it(`of ${name} that loses the ${isExecuted ? "response" : "request"}`, async (context) => {
          let cutIndex = 0;
          while (await runFlow(name, cutIndex, isExecuted)) cutIndex++;
          assert.ok(cutIndex > 0);
          context.diagnostic(`${cutIndex} cuts`);
        });
      }
    }
  });
}
