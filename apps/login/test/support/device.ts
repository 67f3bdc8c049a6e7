import assert from "node:assert/strict";

import type { BrowserContext, BrowserContextOptions, Locator, Page } from "playwright-core";

import { TIMEOUT_MS } from "../../../../sdk/test/support/processes.js";
import type { Deployment } from "./deployment.js";
import { Network } from "./network.js";
import type { UserAgent } from "./user-agent.js";

/** A browser profile with its own cookies, storage and network. */
export class Device {
  /** Exceptions and policy violations of its pages. */
  readonly errors: string[] = [];
  /** The recovery codes that the user has saved, in order. */
  readonly savedCodes: string[] = [];

  private constructor(
    readonly deployment: Deployment,
    readonly context: BrowserContext,
    readonly network: Network,
  ) {}

  static async create(deployment: Deployment, options?: BrowserContextOptions): Promise<Device> {
    const network = new Network(deployment.routes);
    const proxy = { server: await network.listen(), bypass: "<-loopback>" };
    const context = await deployment.browser.newContext({ proxy, ...options });
    context.setDefaultTimeout(TIMEOUT_MS);
    const device = new Device(deployment, context, network);
    context.on("weberror", (error) => device.errors.push(error.error().message));
    context.on("console", (message) => {
      if (message.text().includes("Content Security Policy")) device.errors.push(message.text());
    });
    return device;
  }

  async [Symbol.asyncDispose](): Promise<void> {
    await this.context.close();
    this.network.close();
    assert.deepEqual(this.errors, []);
  }

  /** Continues the session of `agent`, which saves the time of a login in the browser. */
  async adoptCookies({ cookies }: UserAgent): Promise<void> {
    const url = this.deployment.origin;
    await this.context.addCookies(
      [...cookies].map(([name, { value }]) => ({ name, value, url, sameSite: "Lax" })),
    );
  }

  /** Erases what the service's scripts have stored, as Safari does after a week. */
  async eraseStorage(page: Page): Promise<void> {
    const devTools = await this.context.newCDPSession(page);
    const parameters = { origin: this.deployment.origin, storageTypes: "local_storage,indexeddb" };
    await devTools.send("Storage.clearDataForOrigin", parameters);
  }

  /** Opens a URL, or a path of the service, in a new tab. */
  async open(url: string): Promise<Page> {
    const page = await this.context.newPage();
    await page.goto(new URL(url, this.deployment.origin).href);
    return page;
  }

  /** Opens the relying party's login, which leads to the service. */
  openApplication(query = ""): Promise<Page> {
    return this.open(`${this.deployment.applicationUrl}/login${query}`);
  }

  /** Logs in to the relying party, and returns its page. */
  async logIn(email: string, password: string): Promise<Page> {
    const page = await this.openApplication();
    await submitForm(page, "Log in", { "E-mail address": email, Password: password });
    assert.equal(await this.continueFlow(page), "Example application");
    return page;
  }

  /** Submits the page's request for a link, and returns the link that arrives for `email`. */
  async requestLink(page: Page, email: string, button = "Send the link", fields = {}) {
    const messageCount = this.deployment.listLinks(email).length;
    await submitForm(page, button, fields);
    await waitForHeading(page, "Check your e-mail");
    return this.deployment.waitForLink(email, messageCount);
  }

  /** Waits for a submitted form's result, saves any recovery code, and returns the last heading. */
  async continueFlow(page: Page): Promise<string> {
    const heading = await waitForResult(page);
    if (heading !== "Save your recovery code") return heading;
    this.savedCodes.push(await page.locator("code").innerText());
    await submitForm(page, "I have saved it");
    return waitForResult(page);
  }
}

export async function fillForm(page: Page, fields: Record<string, string>): Promise<void> {
  for (const [label, value] of Object.entries(fields)) {
    await page.getByLabel(label, { exact: true }).fill(value);
  }
}

/** Marks the view as submitted, so that `waitForResult` can tell the next one from it. */
export async function submitForm(page: Page, name: string, fields = {}, clickCount = 1) {
  await fillForm(page, fields);
  const button = page.getByRole("button", { name, exact: true });
  await waitForElement(button);
  await page.locator("h1, [role=alert]").evaluateAll((elements) => {
    for (const element of elements) element.setAttribute("data-submitted", "");
  });
  await button.click({ clickCount });
}

/** Returns the heading of the next view, or `error: ` and the form's message. */
export async function waitForResult(page: Page): Promise<string> {
  const element = page.locator(":is(h1, form [role=alert]):not([data-submitted])").first();
  await waitForElement(element);
  return element.evaluate((node) => (node.tagName === "H1" ? "" : "error: ") + node.textContent);
}

export function waitForHeading(page: Page, name: string): Promise<void> {
  return waitForElement(page.getByRole("heading", { name, exact: true }));
}

export async function readSubject(page: Page): Promise<string> {
  const element = page.locator("#subject");
  await waitForElement(element);
  return element.innerText();
}

/**
 * Also waits for the element's document to load, because the parser adds an element before its text.
 * The error of a timeout has the page's URL and text.
 */
async function waitForElement(element: Locator): Promise<void> {
  const page = element.page();
  try {
    await element.waitFor();
  } catch (cause) {
    const text = await page.locator("body").innerText().catch(String);
    throw new Error(`${String(element)} is not on ${page.url()}, which has: ${text}`, { cause });
  }
  await page.waitForLoadState();
}
