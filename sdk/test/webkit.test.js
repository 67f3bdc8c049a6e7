// The default storage in WebKitGTK: Safari's engine, and its build for Linux.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";

import express from "express";
import { handleDeviceCookies } from "splitpass";

import { callClient, createClient, ISOLATION_HEADERS, launchWebKit } from "./support/browser.js";
import { PASSWORD, TestCluster, waitUntil } from "./support/processes.js";
import { createProject } from "./support/project.js";

const DRIVER = process.env.WEBKIT_DRIVER;

async function servePage(context) {
  const imports = { splitpass: "/node_modules/splitpass/dist/browser/index.js" };
  const page = `<!doctype html><script type="importmap">${JSON.stringify({ imports })}</script>`;
  const setHeaders = (response) => response.set(ISOLATION_HEADERS);
  const files = express.static(createProject({ "index.html": page }), { setHeaders });
  const server = express().use(handleDeviceCookies, files).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

test("handleDeviceCookies answers only its own paths, methods and sizes", async (context) => {
  const origin = await servePage(context);
  const url = `${origin}/.well-known/splitpass/ab/cd.device`;
  const put = (body, headers) => fetch(url, { method: "PUT", body, headers });
  const [cookie] = (await put("key")).headers.getSetCookie();
  assert.match(cookie, /; Path=\/.well-known\/splitpass\/ab\/cd.device;.*HttpOnly.*Secure/);
  const copy = await fetch(url, { headers: { cookie: `a=b; ${cookie.split(";")[0]}` } });
  assert.equal(await copy.text(), "key");
  assert.equal((await put("x".repeat(1025))).status, 413);
  assert.equal((await put("key", { "sec-fetch-site": "same-site" })).status, 403);
  assert.equal((await fetch(url, { method: "POST" })).status, 405);
  assert.equal((await fetch(`${url};Domain=example.com`)).status, 404);
});

const skip = !DRIVER && "WEBKIT_DRIVER does not name WebKitWebDriver";

test(
  "the default storage keeps the device key when WebKit loses localStorage",
  { skip },
  async (context) => {
    const cluster = await TestCluster.start("--argon2=1024,3,4");
    context.after(() => cluster.stop());
    const relay = await cluster.startRelay();
    context.after(relay.stop);
    const [url, page] = await Promise.all([
      servePage(context),
      launchWebKit(context, cluster.relayPort + 1),
    ]);
    const callAfterErasure = async (method, hasOwnStorage) => {
      await page.goto(url);
      await page.evaluate(async (hasOwnStorage) => {
        localStorage.clear();
        await new Promise((resolve) => (indexedDB.deleteDatabase("splitpass").onsuccess = resolve));
        if (hasOwnStorage) globalThis.options = { storage: new Map() };
      }, hasOwnStorage);
      const options = { cluster: cluster.document, relay: relay.url, transport: "relay" };
      assert.equal(await createClient(page, options, "splitpass"), null);
      return callClient(page, method, "alice", PASSWORD);
    };

    assert.equal((await callAfterErasure("register", false)).version, 1);
    await cluster.waitForReplication();
    let guessCount = 0;
    await waitUntil(
      "guesses throttle the account",
      () => cluster.runClient(["login", "alice"], `guess ${guessCount++}`).result === "throttled",
    );
    assert.equal((await callAfterErasure("login", true)).code, "throttled");
    assert.equal((await callAfterErasure("login", false)).operators.length, 3);
  },
);
