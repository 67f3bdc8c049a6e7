// The browser build in Chromium, over HTTPS and CORS directly to five node processes.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Client, createFileStorage } from "splitpass";

import { launchBrowser, openPage, serveDirectory } from "./support/browser.js";
import {
  createTemporaryDirectory,
  PASSWORD,
  SDK_DIRECTORY,
  TestCluster,
  TIMEOUT_MS,
} from "./support/processes.js";

let cluster, browser, url;

before(async () => {
  cluster = await TestCluster.start("--argon2=1024,3,4");
  [browser, url] = [
    await launchBrowser(cluster),
    await serveDirectory(join(SDK_DIRECTORY, "dist")),
  ];
});
after(() => Promise.all([browser.close(), cluster.stop()]));

/** Returns a page with the globals `client` and `replies`. */
async function openClientPage(prepare = () => {}) {
  const page = await openPage(browser, url);
  await prepare(page);
  await page.evaluate(
    async (options) => {
      const { Client } = await import("/browser/index.js");
      const replies = (globalThis.replies = []);
      const onReply = (reply) => replies.push(reply);
      globalThis.client = await Client.create({ ...options, ...globalThis.options, onReply });
    },
    { cluster: cluster.document, timeoutMs: TIMEOUT_MS },
  );
  return page;
}

/** Returns the method's result, or the members of its error. */
function callClient(page, ...call) {
  return page.evaluate(([method, ...args]) => {
    return globalThis.client[method](...args)?.catch((error) => ({
      ...error,
      message: error.message,
    }));
  }, call);
}

test("an account of the CLI, the browser or Node.js logs in from all three", async () => {
  const page = await openClientPage();
  const storage = createFileStorage(createTemporaryDirectory());
  const node = await Client.create({ cluster: cluster.document, timeoutMs: TIMEOUT_MS, storage });
  const clients = {
    cli: (method, username, password) => cluster.runClient([method, username], password),
    browser: (...call) => callClient(page, ...call),
    node: (method, ...args) => node[method](...args),
  };
  const buildPassword = (accent, letter = "\uff41") =>
    `caf${accent} ${letter} "'\\\u{1f9e0} \ud55c `;

  for (const [name, register] of Object.entries(clients)) {
    assert.equal(
      (await register("register", `Z\u00f6e-${name}`, buildPassword("\u00e9"))).version,
      1,
    );
    const subjects = new Set();
    for (const logIn of Object.values(clients)) {
      const session = await logIn(
        "login",
        `\uff3aO\u0308E-${name}`,
        buildPassword("e\u0301").normalize("NFD"),
      );
      const verified = cluster.verifyLogin(session);
      assert.equal(
        verified.session_key,
        session.session_key ?? Buffer.from(session.sessionKey).toString("hex"),
      );
      subjects.add(verified.subject);
    }
    assert.equal(subjects.size, 1);
    for (const password of [buildPassword("\u00e9", "a"), buildPassword("\u00e9").trim()]) {
      assert.equal(
        (await callClient(page, "login", `z\u00f6e-${name}`, password)).code,
        "invalid_credentials",
      );
    }
  }
});

test("a login after preconnect opens no connection and sends no preflight request", async () => {
  cluster.runClient(["register", "alice"], PASSWORD);
  const page = await openClientPage();
  const session = await page.context().newCDPSession(page);
  const [methods, connections] = [new Set(), new Set()];
  await session.send("Network.enable");
  session.on("Network.requestWillBeSent", ({ request }) => {
    if (request.url.startsWith("https:")) methods.add(request.method);
  });
  session.on("Network.responseReceived", ({ response }) => {
    if (response.url.startsWith("https:")) connections.add(response.connectionId);
  });

  for (let count = 0; count < 3; count++) await callClient(page, "preconnect", "alice");
  await page.waitForFunction(() => globalThis.replies.length === 5);
  assert.equal(connections.size, 5);
  assert.equal(page.workers().length, 1);
  const reusedFlags = [];
  session.on("Network.responseReceived", ({ response }) =>
    reusedFlags.push(response.connectionReused),
  );
  assert.equal((await callClient(page, "login", "alice", PASSWORD)).operators.length, 3);
  assert.deepEqual(reusedFlags.slice(0, 3), [true, true, true]);
  assert.deepEqual([...methods], ["POST"]);
});

test("a precompiled module replaces the download", async () => {
  const page = await openClientPage(async (page) => {
    await page.evaluate(async () => {
      globalThis.options = {
        wasm: await WebAssembly.compileStreaming(fetch("/generated/splitpass_bg.wasm")),
      };
    });
    await page.route("**/*.wasm", (route) => route.abort());
  });
  assert.equal((await callClient(page, "register", "bob", PASSWORD)).version, 1);
});

test("a worker that cannot load is reported as such", async () => {
  const page = await openClientPage((page) => page.route("**/worker.js", (route) => route.abort()));
  const { code, message } = await callClient(page, "register", "carol", PASSWORD);
  assert.deepEqual(
    [code, message],
    ["unavailable", "the Argon2 worker failed: its script did not load"],
  );
  await page.unrouteAll();
  assert.equal((await callClient(page, "register", "carol", PASSWORD)).version, 1);
});

test("a final sigma and right-to-left marks give the CLI's account", async () => {
  const page = await openClientPage();
  for (const [registered, typed] of [
    ["Νικος", "ΝΙΚΟΣ"],
    ["\u0645\u0651\u064e\u062f", "\u0645\u064e\u0651\u062f"],
  ]) {
    assert.equal(cluster.runClient(["register", registered], PASSWORD).version, 1);
    assert.ok((await callClient(page, "login", typed, PASSWORD)).token);
  }
});

test("an engine older than Unicode 14.0 accepts only ASCII", async () => {
  const page = await openClientPage((page) =>
    page.evaluate(() => {
      String.prototype.normalize = function () {
        return String(this);
      };
    }),
  );
  assert.equal((await callClient(page, "register", "ascii", PASSWORD)).version, 1);
  for (const credentials of [
    ["zoe\u0308", PASSWORD],
    ["zoe", `${PASSWORD}e\u0301`],
  ]) {
    assert.equal((await callClient(page, "register", ...credentials)).code, "invalid_input");
  }
});

test("operations work where localStorage throws", async () => {
  const page = await openClientPage((page) =>
    page.evaluate(() => void Object.defineProperty(globalThis, "localStorage", { value: null })),
  );
  assert.equal((await callClient(page, "register", "dave", PASSWORD)).version, 1);
  assert.equal((await callClient(page, "login", "dave", PASSWORD)).operators.length, 3);
});

test("a throttled reply is readable across origins, and the recovery code admits a new device", async () => {
  const { recovery_code: recoveryCode } = cluster.runClient(["register", "erin"], PASSWORD);
  const page = await openClientPage();
  let result;
  for (let count = 0; count <= 20 && result?.code !== "throttled"; count++) {
    result = await callClient(page, "login", "erin", `wrong password ${count}`);
  }
  assert.ok(result.retryAfterSeconds > 3000, JSON.stringify(result));
  assert.equal(
    (await callClient(page, "login", "erin", PASSWORD, { recoveryCode })).operators.length,
    3,
  );
});
