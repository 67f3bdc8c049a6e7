// Every call settles, and every failure is a `SplitpassError`.

import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import { Client, Verifier } from "splitpass";

import {
  createTemporaryDirectory,
  PASSWORD,
  TestCluster,
  TIMEOUT_MS,
} from "./support/processes.js";

const TEST_OPTIONS = { timeout: TIMEOUT_MS };
let cluster;

before(async () => {
  cluster = await TestCluster.start("--argon2=minimal");
  cluster.runClient(["register", "alice"], PASSWORD);
});
after(() => cluster.stop());

function createClient(options) {
  const storage = new Map();
  return Client.create({ cluster: cluster.document, timeoutMs: TIMEOUT_MS, storage, ...options });
}

function expectCode(code, promise, message = /./) {
  return assert.rejects(promise, { name: "SplitpassError", code, message });
}

// It comes first, because the process's clients share their running workers.
test("a login fails if its worker never starts", TEST_OPTIONS, async () => {
  const worker = join(createTemporaryDirectory(), "worker.mjs");
  writeFileSync(worker, "Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);");
  const login = (await createClient({ worker, timeoutMs: 5000 })).login("alice", PASSWORD);
  await expectCode("unavailable", login, /the worker's start took over 5000 ms/);
  const client = await createClient({ worker: new URL("../dist/node/worker.js", import.meta.url) });
  await client.login("alice", PASSWORD);
});

test("calls settle if the storage never answers", TEST_OPTIONS, async (context) => {
  context.mock.method(console, "warn", () => {});
  const hang = () => new Promise(() => {});
  const client = await createClient({ storage: { get: hang, set: hang }, timeoutMs: 5000 });
  await client.login("alice", PASSWORD);
  await assert.rejects(client.register("bob", PASSWORD), { subcode: "storage_failed" });
});

test("finished calls leave no listener on a shared signal", async () => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = runInNewContext("gc");
  const [client, controller] = [
    await createClient({ onReply: () => collectGarbage() }),
    new AbortController(),
  ];
  const { signal } = controller;
  await Promise.all([1, 2, 3].map(() => client.login("alice", PASSWORD, { signal })));
  assert.deepEqual(getEventListeners(signal, "abort"), []);
  controller.abort();
});

test("a token that is no JWS object is invalid_credentials", async () => {
  const verifier = await Verifier.create({ cluster: cluster.document, timeoutMs: TIMEOUT_MS });
  const challenge = await verifier.createChallenge();
  const { token, proof } = await (await createClient()).login("alice", PASSWORD, { challenge });
  for (const malformed of [
    JSON.parse("[".repeat(20_000) + "]".repeat(20_000)),
    1n,
    [token.payload, token.signatures],
    { ...token, signatures: token.signatures.map((it) => [it.protected, it.signature]) },
  ]) {
    await expectCode("invalid_credentials", verifier.verify({ token: malformed, proof }));
    assert.equal(await verifier.isCurrent(malformed), false);
  }
  await verifier.verify({ token, proof });
});

test("options of the wrong type are invalid_input, and null is no option", async () => {
  const client = await createClient();
  for (const options of [{ challenge: false }, { challenge: 0 }, { signal: {} }]) {
    await expectCode("invalid_input", client.login("alice", PASSWORD, options));
  }
  await client.login("alice", PASSWORD, null);
  await expectCode("invalid_credentials", client.delete("alice", "wrong password", null));
  await expectCode("invalid_input", Client.create());
  await expectCode("invalid_input", Verifier.create(null));
  await expectCode("invalid_input", createClient({ operators: "123" }));
});
