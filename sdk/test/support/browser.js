import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { extname, join } from "node:path";

import { chromium } from "playwright-core";
import puppeteer from "puppeteer-core";

import { runCommand, TIMEOUT_MS, waitUntil } from "./processes.js";

const CONTENT_TYPES = {
  ".html": "text/html",
  ".js": "text/javascript",
  ".wasm": "application/wasm",
};

const locateProgram = (name) => runCommand("which", [name]).trim();
export const locateChromium = () => process.env.CHROMIUM ?? locateProgram("chromium");
export const locateFirefox = () => process.env.FIREFOX ?? locateProgram("firefox-esr");

/** Starts headless Chromium. It trusts the public certificate of `cluster`, but no node's own. */
export function launchBrowser(cluster) {
  const args = [];
  if (cluster) {
    const { publicKey } = new X509Certificate(cluster.readFile("public.pem"));
    const key = publicKey.export({ type: "spki", format: "der" });
    const hash = createHash("sha256").update(key).digest("base64");
    args.push(`--ignore-certificate-errors-spki-list=${hash}`);
  }
  return chromium.launch({
    executablePath: locateChromium(),
    args,
  });
}

/**
 * Each function starts a browser for `cluster`, and returns `close()` and `openPage(url)`. A page is a
 * new device, and has `evaluate(function, argument)` and `close()`.
 */
export const ENGINES = {
  async Chromium(cluster) {
    const browser = await launchBrowser(cluster);
    return { openPage: (url) => openPage(browser, url), close: () => browser.close() };
  },

  // Playwright drives only its own build of Firefox.
  async Firefox(cluster, extraPrefsFirefox) {
    const browser = await puppeteer.launch({
      browser: "firefox",
      executablePath: locateFirefox(),
      acceptInsecureCerts: cluster !== undefined,
      extraPrefsFirefox,
      timeout: TIMEOUT_MS,
    });
    const openPage = async (url) => {
      const page = await (await browser.createBrowserContext()).newPage();
      await page.goto(url, { timeout: TIMEOUT_MS });
      return page;
    };
    return { openPage, close: () => browser.close() };
  },
};

/** Returns the one page of a WebDriver session, with `goto` and `evaluate`. */
export async function launchWebKit(context, port) {
  const options = { detached: true, stdio: "ignore" };
  const driver = spawn(
    "xvfb-run",
    ["--auto-servernum", process.env.WEBKIT_DRIVER, `--port=${port}`],
    options,
  );
  context.after(() => process.kill(-driver.pid));
  const post = async (path, body) => {
    const request = { method: "POST", body: JSON.stringify(body) };
    const response = await fetch(`http://127.0.0.1:${port}${path}`, request);
    const { value } = await response.json();
    assert.ok(response.ok, JSON.stringify(value));
    return value;
  };
  await waitUntil("WebKitWebDriver listens", () =>
    fetch(`http://127.0.0.1:${port}/status`).catch(() => false),
  );
  const capabilities = { alwaysMatch: { timeouts: { script: TIMEOUT_MS } } };
  const session = `/session/${(await post("/session", { capabilities })).sessionId}`;
  return {
    goto: (url) => post(`${session}/url`, { url }),
    evaluate: (run, argument = null) =>
      post(`${session}/execute/sync`, {
        script: `return (${run})(...arguments)`,
        args: [argument],
      }),
  };
}

/** Opens `url` as a new device. `page.errors` collects its exceptions and policy violations. */
export async function openPage(browser, url, options) {
  const page = await (await browser.newContext(options)).newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  page.errors = [];
  page.on("pageerror", (error) => page.errors.push(error.message));
  page.on("console", (message) => {
    if (message.text().includes("Content Security Policy")) page.errors.push(message.text());
  });
  await page.goto(url);
  return page;
}

/** Gives `page` the global `client`, or returns the members of the error. */
export function createClient(page, options, entryUrl = "/browser/index.js") {
  const create = async ([options, entryUrl]) => {
    try {
      const { Client } = await import(entryUrl);
      globalThis.client = await Client.create({ ...options, ...globalThis.options });
      return undefined;
    } catch (error) {
      return { ...error, message: error.message };
    }
  };
  return page.evaluate(create, [{ timeoutMs: TIMEOUT_MS, ...options }, entryUrl]);
}

/** Returns the result of a method of the page's `client`, or the members of its error. */
export function callClient(page, ...call) {
  return page.evaluate(([method, ...args]) => {
    return globalThis.client[method](...args)?.then(
      (result) => ({ ...result, sessionKey: [...(result.sessionKey ?? [])] }),
      (error) => ({ ...error, message: error.message }),
    );
  }, call);
}

/** The headers that make a page cross-origin isolated. */
export const ISOLATION_HEADERS = {
  "cross-origin-opener-policy": "same-origin",
  "cross-origin-embedder-policy": "require-corp",
};

/**
 * Serves the files in `directory` with `headers`, and an empty page for any other path. It drops the
 * connection of a request whose path `isBlocked`.
 */
export async function serveDirectory(directory, { headers, isBlocked } = {}) {
  const server = createServer(async (request, response) => {
    const path = new URL(request.url, "http://localhost").pathname.replace(/\/$/, "/index.html");
    if (isBlocked?.(path)) return void request.destroy();
    const body = await readFile(join(directory, path)).catch(() => "<!doctype html>");
    const contentType = CONTENT_TYPES[extname(path)] ?? "text/plain";
    response.writeHead(200, { "content-type": contentType, ...headers }).end(body);
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

/** Fills the visible form of the example page, submits it, and returns the page's message. */
export async function submitForm(page, buttonName, fields = {}) {
  const button = page.getByRole("button", { name: buttonName, exact: true });
  const form = page.locator("form").filter({ has: button });
  for (const [label, value] of Object.entries(fields)) {
    await form.getByLabel(label, { exact: true }).fill(value);
  }
  await button.click();
  return page.locator("#status:not(:empty), #error:not(:empty)").textContent();
}
