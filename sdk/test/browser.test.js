// The browser build in Chromium and Firefox, over HTTPS and CORS directly to five node processes that
// have a public certificate.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { Client, createFileStorage } from "splitpass";

import {
  callClient,
  createClient,
  ENGINES,
  ISOLATION_HEADERS,
  serveDirectory,
} from "./support/browser.js";
import {
  BINARY,
  createTemporaryDirectory,
  PASSWORD,
  runCommand,
  SDK_DIRECTORY,
  TestCluster,
  TIMEOUT_MS,
  waitUntil,
} from "./support/processes.js";

const DIST_DIRECTORY = join(SDK_DIRECTORY, "dist");

for (const [engineName, launch] of Object.entries(ENGINES))
  describe(engineName, () => {
    let cluster, browser;

    before(async () => {
      cluster = await TestCluster.start("--argon2=1024,3,4");
      browser = await launch(cluster);
    });
    after(() => Promise.all([browser.close(), cluster.stop()]));

    /** Returns a page with a client. `prepare` runs in the page before that exists. */
    async function openClientPage({ prepare = () => {}, ...serverOptions } = {}) {
      const page = await browser.openPage(await serveDirectory(DIST_DIRECTORY, serverOptions));
      await page.evaluate(prepare);
      assert.equal(await createClient(page, { cluster: cluster.document }), undefined);
      return page;
    }

    test("a page that closes after its login has refreshed the credential", async (context) => {
      const cluster = await TestCluster.start("--argon2=1024,3,4");
      const browser = await launch(cluster);
      context.after(() => Promise.all([browser.close(), cluster.stop()]));
      cluster.runClient(["register", "alice"], PASSWORD);
      for (const step of ["prepare", "activate"]) {
        runCommand(BINARY, [
          "operator",
          "--dir",
          join(cluster.directory, "operator-1"),
          "rotate",
          step,
        ]);
      }
      const page = await browser.openPage(await serveDirectory(DIST_DIRECTORY));
      assert.equal(await createClient(page, { cluster: cluster.document }), undefined);
      await page.evaluate(async (password) => {
        await globalThis.client.login("alice", password);
        // As after a navigation, no further request leaves.
        globalThis.fetch = () => new Promise(() => {});
      }, PASSWORD);
      const change = cluster.runClient(["passwd", "alice"], `${PASSWORD}\n${PASSWORD}`);
      assert.equal(change.version, 3);
    });

    test("the account key equals the command line's", async () => {
      const page = await openClientPage();
      await callClient(page, "registerWithAccountKey", "keyholder", PASSWORD);
      const key = await page.evaluate(async (password) => {
        const session = await globalThis.client.loginWithAccountKey("keyholder", password);
        return [...session.accountKey.current.key];
      }, PASSWORD);
      const output = cluster.runClient(["login", "keyholder", "--account-key"], PASSWORD);
      assert.equal(Buffer.from(key).toString("hex"), output.account_key);
    });

    test("an account of the CLI, the browser or Node.js logs in from all three", async () => {
      const page = await openClientPage();
      const storage = createFileStorage(createTemporaryDirectory());
      const node = await Client.create({
        cluster: cluster.document,
        timeoutMs: TIMEOUT_MS,
        storage,
      });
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

    if (engineName === "Chromium")
      test("preconnect opens the five connections, and a login sends no preflight request", async () => {
        cluster.runClient(["register", "alice"], PASSWORD);
        const page = await openClientPage();
        const session = await page.context().newCDPSession(page);
        const [methods, responses] = [new Set(), []];
        await session.send("Network.enable");
        session.on("Network.requestWillBeSent", ({ request }) => {
          if (request.url.startsWith("https:")) methods.add(request.method);
        });
        session.on("Network.responseReceived", ({ response }) => {
          if (response.url.startsWith("https:")) responses.push(response);
        });

        for (let count = 0; count < 3; count++) await callClient(page, "preconnect", "alice");
        await waitUntil("five nodes reply", () => responses.length === 5);
        assert.equal(new Set(responses.map(({ connectionId }) => connectionId)).size, 5);
        assert.equal((await callClient(page, "login", "alice", PASSWORD)).operators.length, 3);
        assert.deepEqual(
          responses.slice(5, 8).map((response) => response.connectionReused),
          [true, true, true],
        );
        assert.deepEqual([...methods], ["POST"]);
      });

    test("an isolated page with four cores hashes in four workers, and any other page in one", async () => {
      cluster.runClient(["register", "lanes"], PASSWORD);
      const prepare = () => {
        Object.defineProperty(navigator, "hardwareConcurrency", { value: 4 });
        globalThis.workerCount = 0;
        globalThis.Worker = class extends Worker {
          index = globalThis.workerCount++;
        };
      };
      for (const [headers, expectedCount] of [
        [ISOLATION_HEADERS, 4],
        [undefined, 1],
      ]) {
        const page = await openClientPage({ prepare, headers });
        assert.ok((await callClient(page, "login", "lanes", PASSWORD)).token);
        assert.equal(await page.evaluate(() => globalThis.workerCount), expectedCount);
      }
    });

    test("preconnect and the start of a login open the database of the default storage", async () => {
      // A login that fails reads no backup of a recovery code.
      for (const call of [
        ["preconnect", "nobody"],
        ["login", "nobody", PASSWORD],
      ]) {
        const page = await openClientPage();
        const countDatabases = () =>
          page.evaluate(async () => (await indexedDB.databases()).length);
        assert.equal(await countDatabases(), 0);
        await callClient(page, ...call);
        await waitUntil(`${call[0]} has created the database`, countDatabases);
      }
    });

    test("a precompiled module replaces the download", async () => {
      let downloadCount = 0;
      const page = await openClientPage({
        prepare: async () => {
          const wasm = await WebAssembly.compileStreaming(fetch("/generated/splitpass_bg.wasm"));
          globalThis.options = { wasm };
        },
        isBlocked: (path) => path.endsWith(".wasm") && downloadCount++ > 0,
      });
      assert.equal((await callClient(page, "register", "bob", PASSWORD)).version, 1);
    });

    test("a worker that fails to load while offline does not fail the next login", async () => {
      cluster.runClient(["register", "carol"], PASSWORD);
      let isOffline = true;
      const page = await openClientPage({
        prepare: () => {
          globalThis.failure = new Promise((resolve) => {
            globalThis.Worker = class extends Worker {
              listener = this.addEventListener("error", () => resolve());
            };
          });
        },
        isBlocked: (path) => isOffline && path.endsWith("worker.js"),
      });
      await page.evaluate(() => globalThis.failure);
      isOffline = false;
      assert.ok((await callClient(page, "login", "carol", PASSWORD)).token);
    });

    test("scripts on a second origin need the worker option, which the error names", async () => {
      const headers = { "access-control-allow-origin": "*" };
      const entryUrl = `${await serveDirectory(DIST_DIRECTORY, { headers })}/browser/index.js`;
      const page = await browser.openPage(await serveDirectory(DIST_DIRECTORY));
      await createClient(page, { cluster: cluster.document }, entryUrl);
      const { name, code, message } = await callClient(page, "register", "origin", PASSWORD);
      assert.deepEqual([name, code], ["SplitpassError", "unavailable"]);
      assert.match(message, /^the Argon2 worker failed: .* The worker option/);
      await createClient(
        page,
        { cluster: cluster.document, worker: "/browser/worker.js" },
        entryUrl,
      );
      assert.equal((await callClient(page, "register", "origin", PASSWORD)).version, 1);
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
      const prepare = () => {
        String.prototype.normalize = function () {
          return String(this);
        };
      };
      const page = await openClientPage({ prepare });
      assert.equal((await callClient(page, "register", "ascii", PASSWORD)).version, 1);
      for (const credentials of [
        ["zoe\u0308", PASSWORD],
        ["zoe", `${PASSWORD}e\u0301`],
      ]) {
        assert.equal((await callClient(page, "register", ...credentials)).code, "invalid_input");
      }
    });

    test("operations work where localStorage throws", async () => {
      const prepare = () => void Object.defineProperty(globalThis, "localStorage", { value: null });
      const page = await openClientPage({ prepare });
      assert.equal((await callClient(page, "register", "dave", PASSWORD)).version, 1);
      assert.equal((await callClient(page, "login", "dave", PASSWORD)).operators.length, 3);
    });

    test("a throttled reply is readable across origins, and the recovery code admits a new device", async () => {
      const { recovery_code: recoveryCode } = cluster.runClient(["register", "erin"], PASSWORD);
      await cluster.waitForReplication();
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
  });

test("a browser without WebAssembly gets an error that says so", async (context) => {
  const browser = await ENGINES.Firefox(undefined, { "javascript.options.wasm": false });
  context.after(() => browser.close());
  const page = await browser.openPage(await serveDirectory(DIST_DIRECTORY));
  const { name, message } = await createClient(page, { cluster: {} });
  assert.equal(name, "SplitpassError");
  assert.match(message, /^WebAssembly is disabled/);
});
