import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { extname, join } from "node:path";

import { chromium } from "playwright-core";

import { runCommand, TIMEOUT_MS } from "./processes.js";

const CONTENT_TYPES = {
  ".html": "text/html",
  ".js": "text/javascript",
  ".wasm": "application/wasm",
};

/** Starts headless Chromium. It trusts the node certificates of `cluster`, and no other. */
export function launchBrowser(cluster) {
  const hashKey = (operator) => {
    const certificate = new X509Certificate(
      cluster.readFile(`operator-${operator}/node-1/node.pem`),
    );
    const key = certificate.publicKey.export({ type: "spki", format: "der" });
    return createHash("sha256").update(key).digest("base64");
  };
  const args = cluster
    ? [`--ignore-certificate-errors-spki-list=${[1, 2, 3, 4, 5].map(hashKey)}`]
    : [];
  return chromium.launch({
    executablePath: process.env.CHROMIUM ?? runCommand("which", ["chromium"]).trim(),
    args,
  });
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

/** Serves the files in `directory`, and an empty page for any other path. */
export async function serveDirectory(directory) {
  const server = createServer(async (request, response) => {
    const path = new URL(request.url, "http://localhost").pathname.replace(/\/$/, "/index.html");
    const body = await readFile(join(directory, path)).catch(() => "<!doctype html>");
    response.setHeader("content-type", CONTENT_TYPES[extname(path)] ?? "text/plain").end(body);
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
