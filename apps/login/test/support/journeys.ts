// Five ways to reach the relying party. The tests run each of them under every fault.

import assert from "node:assert/strict";

import type { Page } from "playwright-core";
import type { Client, SplitpassError } from "splitpass";

import type { MailKind } from "../../src/protocol.js";
import { createAddress, type Deployment, NEW_PASSWORD, PASSWORD } from "./deployment.js";
import { type Device, submitForm, waitForResult } from "./device.js";
import type { LegacyUser } from "./legacy.js";

/** floor(5L/3) for the default L of 12. */
const GUESS_BOUND = 20;

/** A user who has come as far as the last form. */
export interface Journey {
  email: string;
  /** The password that works at the end. */
  password: string;
  /** Absent if the journey creates it. */
  subject?: string;
  /** Present if the journey keeps the recovery code. Otherwise the user must get a new one. */
  recoveryCode?: string;
  page: Page;
  button: string;
  fields: Record<string, string>;
  /** Further checks at the end. */
  verify?: () => Promise<void>;
}

/** With `isDirect`, a link is requested without its pages, which saves time. */
type StartJourney = (
  device: Device,
  legacyUsers: LegacyUser[],
  isDirect?: boolean,
) => Promise<Journey>;

export const JOURNEYS: Record<string, StartJourney> = {
  async "a sign-up"(device, _, isDirect) {
    const email = createAddress();
    const page = await openLink(device, "sign-up", email, isDirect);
    const fields = { "New password": PASSWORD };
    return { email, password: PASSWORD, page, button: "Create the account", fields };
  },

  async "a login"(device) {
    const user = await device.deployment.createUser();
    const fields = { "E-mail address": user.email, Password: PASSWORD };
    return { ...user, page: await device.openApplication(), button: "Log in", fields };
  },

  async "an imported user's move"(device, legacyUsers) {
    const { id, email, password } = legacyUsers.pop() ?? assert.fail("no legacy user is left");
    const { deployment } = device;
    async function verify() {
      assert.equal((await deployment.post("lookup", { email })).isLegacy, false);
      const { code } = await deployment.post("legacy/check", { email, password });
      assert.equal(code, "invalid_credentials");
    }
    const page = await device.openApplication();
    const fields = { "E-mail address": email, Password: password };
    return { email, password, subject: id, page, button: "Log in", fields, verify };
  },

  async "a reset by e-mail"(device, _, isDirect) {
    const { email, subject, recoveryCode = "" } = await device.deployment.createUser();
    async function verify() {
      const username = await device.deployment.getUsername(email);
      const reset = (await device.deployment.createClient()).reset(
        username,
        recoveryCode,
        PASSWORD,
      );
      await assert.rejects(reset, { code: "invalid_credentials" });
    }
    const page = await openLink(device, "forgot-password", email, isDirect);
    const fields = { "New password": NEW_PASSWORD };
    return {
      email,
      password: NEW_PASSWORD,
      subject,
      page,
      button: "Set the password",
      fields,
      verify,
    };
  },

  async "a login under attack"(device, _, isDirect) {
    const user = await device.deployment.createUser();
    const attack = await createAttack(device.deployment, user.email);
    await attack.guessUntilThrottled();
    const page = await openLink(device, "login", user.email, isDirect);
    async function verify() {
      const guessCount = attack.getGuessCount();
      await attack.guessUntilThrottled();
      assert.equal(
        attack.getGuessCount(),
        guessCount,
        "the owner's login gave the attacker guesses",
      );
    }
    return { ...user, page, button: "Log in", fields: { Password: PASSWORD }, verify };
  },
};

/** Goes from the relying party's login to the page of an e-mailed link. */
async function openLink(device: Device, kind: MailKind, email: string, isDirect?: boolean) {
  if (isDirect) return device.open(await device.deployment.requestLink(kind, email));
  const page = await device.openApplication();
  if (kind === "login") {
    await submitForm(page, "Log in", { "E-mail address": email, Password: PASSWORD });
    assert.equal(await waitForResult(page), "Too many wrong passwords");
    await page.goto(await device.requestLink(page, email, "Send me a link"));
  } else {
    await page.locator(`a[href^="/${kind}"]`).click();
    await page.waitForURL(/return=/);
    await page.goto(await device.requestLink(page, email, undefined, { "E-mail address": email }));
  }
  return page;
}

const attackersByDeployment = new WeakMap<Deployment, Promise<Client[]>>();

/** Guesses through every set of three running operators, which is how to get the most guesses. */
export async function createAttack(deployment: Deployment, email: string) {
  const operatorSets = [123, 145, 234, 125, 345, 124, 135, 245, 134, 235].map((digits) =>
    [...String(digits)].map(Number),
  );
  const attackers =
    attackersByDeployment.get(deployment) ??
    Promise.all(operatorSets.map((operators) => deployment.createClient(operators)));
  attackersByDeployment.set(deployment, attackers);
  const username = await deployment.getUsername(email);
  const challenge = await deployment.post("challenge", {});
  let guessCount = 0;

  async function guessUntilThrottled(): Promise<void> {
    let clients = (await attackers).filter(
      (_, index) => !operatorSets[index]?.includes(deployment.stoppedOperator ?? 0),
    );
    while (clients.length > 0) {
      for (const client of clients) {
        const login = client.login(username, `guess ${guessCount}`, { challenge });
        const { code } = await login.then(
          () => assert.fail(),
          (error: SplitpassError) => error,
        );
        assert.match(code, /^(throttled|invalid_credentials)$/);
        if (code === "throttled") clients = clients.filter((other) => other !== client);
        else assert.ok(++guessCount <= GUESS_BOUND, "the guess bound was exceeded");
      }
    }
    assert.ok(guessCount > 0);
  }
  return { guessUntilThrottled, getGuessCount: () => guessCount };
}
