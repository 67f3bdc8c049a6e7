// The storage in `docs/guide/browsers.md`, in WebKitGTK: Safari's engine, and its build for Linux.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import express from "express";

import { callClient, createClient, ISOLATION_HEADERS } from "./support/browser.js";
import {
  PASSWORD,
  SDK_DIRECTORY,
  TestCluster,
  TIMEOUT_MS,
  waitUntil,
} from "./support/processes.js";
import { createProject } from "./support/project.js";

const DRIVER = process.env.WEBKIT_DRIVER;

/** Returns the one page of a WebDriver session, with `goto` and `evaluate`. */
async function launchWebKit(context, port) {
  const options = { detached: true, stdio: "ignore" };
  const driver = spawn("xvfb-run", ["--auto-servernum", DRIVER, `--port=${port}`], options);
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

async function serveGuideFiles(context) {
  const guide = readFileSync(join(SDK_DIRECTORY, "../docs/guide/browsers.md"), "utf8");
  const blocks = [...guide.matchAll(/^`(\S+)`, for .*:\n\n```js\n([^]*?)^```/gm)];
  const imports = { splitpass: "/node_modules/splitpass/dist/browser/index.js" };
  const page = `<!doctype html><script type="importmap">${JSON.stringify({ imports })}</script>`;
  const files = Object.fromEntries(blocks.map(([, name, text]) => [name, text]));
  const directory = createProject({ ...files, "index.html": page }, ["express"]);
  const { deviceCookies } = await import(join(directory, "device-cookies.js"));
  const setHeaders = (response) => response.set(ISOLATION_HEADERS);
  const server = express()
    .use(deviceCookies, express.static(directory, { setHeaders }))
    .listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

const skip = !DRIVER && "WEBKIT_DRIVER does not name WebKitWebDriver";

test(
  "the guide's storage keeps the device key when WebKit loses localStorage",
  { skip },
  async (context) => {
    const cluster = await TestCluster.start("--argon2=1024,3,4");
    context.after(() => cluster.stop());
    const relay = await cluster.startRelay();
    context.after(relay.stop);
    const [url, page] = await Promise.all([
      serveGuideFiles(context),
      launchWebKit(context, cluster.relayPort + 1),
    ]);
    const callAfterErasure = async (method, hasGuideStorage) => {
      await page.goto(url);
      await page.evaluate(async (hasGuideStorage) => {
        localStorage.clear();
        if (hasGuideStorage)
          globalThis.options = { storage: (await import("/storage.js")).storage };
      }, hasGuideStorage);
      const options = { cluster: cluster.document, developmentRelay: relay.url };
      assert.equal(await createClient(page, options, "splitpass"), null);
      return callClient(page, method, "alice", PASSWORD);
    };

    assert.equal((await callAfterErasure("register", true)).version, 1);
    await cluster.waitForReplication();
    let guessCount = 0;
    await waitUntil(
      "guesses throttle the account",
      () => cluster.runClient(["login", "alice"], `guess ${guessCount++}`).result === "throttled",
    );
    assert.equal((await callAfterErasure("login", false)).code, "throttled");
    assert.equal((await callAfterErasure("login", true)).operators.length, 3);
  },
);
