// The main flows in Firefox and WebKit. Playwright drives only its own builds of those, so these tests
// use the page's DOM.

import assert from "node:assert/strict";
import { after, before, describe, it, type TestContext } from "node:test";

import { ENGINES, launchWebKit } from "../../../sdk/test/support/browser.js";
import {
  createAddress,
  Deployment,
  NEW_PASSWORD,
  PASSWORD,
  waitUntil,
} from "./support/deployment.js";
import { createAttack } from "./support/journeys.js";
import { createLegacyUser } from "./support/legacy.js";

interface Tab {
  goto(url: string): Promise<unknown>;
  evaluate<Result, Argument>(
    run: (argument: Argument) => Result,
    argument?: Argument,
  ): Promise<Result>;
}

const deployment = new Deployment();
const legacyUsers = [createLegacyUser(0), createLegacyUser(1)];
before(() => deployment.start({ database: "SQLite", legacyUsers }));
after(() => deployment.stop());

const LAUNCHERS: Record<string, (context: TestContext) => Promise<Tab>> = {
  async Firefox(context) {
    const browser = await ENGINES.Firefox(deployment.cluster);
    context.after(browser.close);
    return (await browser.openPage(deployment.applicationUrl)) as Tab;
  },
  WebKit: (context) => launchWebKit(context, deployment.sparePort) as Promise<Tab>,
};

/** Returns the text of the first element that matches `selector` and `pattern`, once there is one. */
async function waitForText(tab: Tab, selector: string, pattern = /./): Promise<string> {
  let texts: string[] = [];
  const listTexts = (selector: string) =>
    [...document.querySelectorAll(selector)].map((node) => node.textContent);
  await waitUntil(`${selector} matches ${pattern}`, async () => {
    // A navigation ends the evaluation.
    texts = await tab.evaluate(listTexts, selector).catch(() => []);
    return texts.some((text) => pattern.test(text));
  }).catch(async (cause: unknown) => {
    throw new Error(`the page has: ${(await tab.evaluate(listTexts, "body")).join()}`, { cause });
  });
  return texts.find((text) => pattern.test(text)) ?? "";
}

/** `fields` has the values by the names of the inputs. */
async function submitForm(tab: Tab, button: string, fields: Record<string, string> = {}) {
  await waitForText(tab, "form button", new RegExp(`^${button}$`));
  await tab.evaluate(
    ({ button, fields }) => {
      const element = [...document.querySelectorAll("button")].find(
        (node) => node.textContent === button,
      );
      for (const [name, value] of Object.entries(fields))
        Object.assign(element?.form?.elements.namedItem(name) ?? {}, { value });
      setTimeout(() => element?.click());
    },
    { button, fields },
  );
}

async function saveCode(tab: Tab): Promise<string> {
  const code = await waitForText(tab, "code");
  await submitForm(tab, "I have saved it");
  return code;
}

async function runFlows(tab: Tab): Promise<void> {
  const { origin, applicationUrl } = deployment;
  const logIn = async (email: string, password: string) => {
    await tab.goto(`${applicationUrl}/login`);
    await submitForm(tab, "Log in", { email, "current-password": password });
  };
  const logOut = async () => {
    await tab.goto(`${applicationUrl}/logout`);
    await submitForm(tab, "Log out");
    await waitForText(tab, "h1", /^Example application$/);
  };
  const email = createAddress();
  await tab.goto(await deployment.requestLink("sign-up", email));
  await submitForm(tab, "Create the account", { "new-password": PASSWORD });
  const code = await waitForText(tab, "code");
  await tab.evaluate(() => void setTimeout(() => location.reload()));
  await waitUntil("the page has reloaded", () =>
    tab
      .evaluate(
        () =>
          (performance.getEntriesByType("navigation")[0] as PerformanceNavigationTiming).type ===
          "reload",
      )
      .catch(() => false),
  );
  assert.equal(await saveCode(tab), code);
  await waitForText(tab, "h1", /^Your account$/);
  await tab.goto(`${applicationUrl}/login`);
  const subject = await waitForText(tab, "#subject");

  await tab.goto(`${origin}/account/password`);
  await submitForm(tab, "Change the password", {
    "current-password": PASSWORD,
    "new-password": NEW_PASSWORD,
  });
  await waitForText(tab, "h1", /was changed$/);
  await logOut();
  await logIn(email, PASSWORD);
  await waitForText(tab, "[role=alert]", /password is wrong/);
  // The device key admits this browser.
  await (await createAttack(deployment, email)).guessUntilThrottled();
  await logIn(email, NEW_PASSWORD);
  assert.equal(await waitForText(tab, "#subject"), subject);

  await tab.goto(`${origin}/recover`);
  await submitForm(tab, "Set the password", { email, code, "new-password": PASSWORD });
  await saveCode(tab);
  await waitForText(tab, "h1", /^Your account$/);
  await tab.goto(await deployment.requestLink("forgot-password", email));
  await submitForm(tab, "Set the password", { "new-password": NEW_PASSWORD });
  await saveCode(tab);
  await waitForText(tab, "h1", /^Your account$/);
  await tab.goto(`${origin}/account/delete`);
  await submitForm(tab, "Delete the account", { "current-password": NEW_PASSWORD });
  await waitForText(tab, "h1", /was deleted$/);

  const imported = legacyUsers.pop() ?? assert.fail();
  await logIn(imported.email, imported.password);
  await saveCode(tab);
  assert.equal(await waitForText(tab, "#subject"), imported.id);
}

describe(
  "a sign-up, logins, a change, resets, a deletion and a move",
  { concurrency: true },
  () => {
    for (const [name, launch] of Object.entries(LAUNCHERS)) {
      const skip =
        name === "WebKit" && !process.env.WEBKIT_DRIVER && "WebKitWebDriver is not installed";
      it(`succeed in ${name}`, { skip }, async (context) => runFlows(await launch(context)));
    }
  },
);
