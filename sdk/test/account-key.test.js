// The account key in Node.js, against five node processes.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { inspect } from "node:util";

import { Client, createFileStorage, TicketIssuer, Verifier } from "splitpass";

import {
  createTemporaryDirectory,
  NEW_PASSWORD,
  PASSWORD,
  SDK_DIRECTORY,
  TestCluster,
  TIMEOUT_MS,
} from "./support/processes.js";

let cluster, options, client, issuer;

before(async () => {
  cluster = await TestCluster.start("--argon2=minimal");
  options = { cluster: cluster.document, timeoutMs: TIMEOUT_MS };
  client = await createDevice();
  const registrarKey = cluster.readFile("registrar.key");
  issuer = await TicketIssuer.create({ ...options, registrarKey });
});
after(() => cluster.stop());

function createDevice(storage = createFileStorage(createTemporaryDirectory())) {
  return Client.create({ ...options, storage });
}

function issueTicket(username, action = "recovery-code") {
  return { ticket: issuer.issueTicket(username, action) };
}

async function fetchKeyStatus(username, password = PASSWORD) {
  return (await client.loginWithAccountKey(username, password)).accountKey;
}

test("the key equals the command line's, and differs between audiences", async () => {
  await client.registerWithAccountKey("alice", PASSWORD);
  const { current } = await fetchKeyStatus("alice");
  const output = cluster.runClient(["login", "alice", "--account-key"], PASSWORD);
  assert.equal(Buffer.from(current.key).toString("hex"), output.account_key);
  assert.equal(current.keyId, output.key_id);

  const verifier = await Verifier.create({ ...options, audience: "shop" });
  const challenge = await verifier.createChallenge();
  const login = { audience: "shop", challenge };
  const { accountKey } = await client.loginWithAccountKey("alice", PASSWORD, login);
  assert.notDeepEqual(accountKey.current.key, current.key);
  assert.equal(accountKey.current.keyId, current.keyId);
  // A back end cannot obtain another audience's key by naming that audience in its challenge.
  await assert.rejects(client.loginWithAccountKey("alice", PASSWORD, { challenge }), {
    code: "invalid_input",
  });
});

test("only the explicit call returns a key, and a serialized session lacks it", async () => {
  await client.registerWithAccountKey("bob", PASSWORD);
  assert.equal((await client.login("bob", PASSWORD)).accountKey, undefined);
  const session = await client.loginWithAccountKey("bob", PASSWORD);
  assert.equal(session.accountKey.current.key.length, 32);
  assert.doesNotMatch(JSON.stringify(session) + inspect(session), /accountKey|keyId/);
  assert.equal(cluster.verifyLogin(session).result, "ok");
});

test("the key outlasts a change, a reset by code and a new code, but no provider's reset", async () => {
  const { recoveryCode } = await client.registerWithAccountKey("carol", PASSWORD);
  const expected = await fetchKeyStatus("carol");
  assert.equal(expected.status, "available");
  await client.changePassword("carol", PASSWORD, NEW_PASSWORD);
  assert.deepEqual(await fetchKeyStatus("carol", NEW_PASSWORD), expected);
  await client.reset("carol", recoveryCode, PASSWORD);
  await client.replaceRecoveryCode("carol", PASSWORD, issueTicket("carol"));
  assert.deepEqual(await fetchKeyStatus("carol"), expected);

  await client.reset("carol", undefined, PASSWORD, issueTicket("carol", "reset"));
  const { keyId } = expected.current;
  assert.deepEqual(await fetchKeyStatus("carol"), { status: "destroyed", keyId });
});

test("an existing account creates a key, and rotates it once for each ID", async () => {
  await client.register("dave", PASSWORD);
  await client.replaceRecoveryCode("dave", PASSWORD, issueTicket("dave"));
  assert.deepEqual(await fetchKeyStatus("dave"), { status: "absent" });
  await client.createAccountKey("dave", PASSWORD, issueTicket("dave"));
  const { current: first } = await fetchKeyStatus("dave");

  const rotateKey = (keyId) =>
    client.rotateAccountKey("dave", PASSWORD, keyId, issueTicket("dave"));
  await rotateKey(first.keyId);
  const rotated = await fetchKeyStatus("dave");
  assert.deepEqual(rotated.previous, first);
  assert.notDeepEqual(rotated.current.key, first.key);
  await rotateKey(first.keyId);
  await assert.rejects(rotateKey("00".repeat(32)), { subcode: "wrong_account_key_id" });
  for (const keyId of ["key", undefined]) {
    await assert.rejects(rotateKey(keyId), { code: "invalid_input", message: /^keyId/ });
  }
  assert.deepEqual(await fetchKeyStatus("dave"), rotated);
});

test("each call backs up its new code before it writes, and the code recovers the key", async () => {
  const items = new Map();
  let isFull;
  const device = await createDevice({
    get: (key) => items.get(key),
    set(key, value) {
      if (isFull) throw new Error("the quota is exceeded");
      items.set(key, value);
    },
  });
  let status, receipt;
  const writes = [
    () => device.registerWithAccountKey("erin", PASSWORD),
    () => device.createAccountKey("erin", PASSWORD, issueTicket("erin")),
    () => device.rotateAccountKey("erin", PASSWORD, status.current.keyId, issueTicket("erin")),
  ];
  for (const [index, write] of writes.entries()) {
    isFull = true;
    await assert.rejects(write(), { subcode: "storage_failed" });
    isFull = false;
    receipt = await write();
    assert.equal(receipt.version, index + 1);
    const session = await device.loginWithAccountKey("erin", PASSWORD);
    assert.equal(session.recoveryCode, receipt.recoveryCode);
    await device.confirmRecoveryCode("erin", receipt.recoveryCode);
    assert.equal((await device.login("erin", PASSWORD)).recoveryCode, undefined);
    status = session.accountKey;
  }
  await client.reset("erin", receipt.recoveryCode, NEW_PASSWORD);
  assert.deepEqual(await fetchKeyStatus("erin", NEW_PASSWORD), status);
});

test("a repeated registration returns the same code, unless the first had no key", async () => {
  const receipt = await client.registerWithAccountKey("frank", PASSWORD);
  assert.deepEqual(await client.registerWithAccountKey("frank", PASSWORD), receipt);
  await client.register("grace", PASSWORD);
  await assert.rejects(client.registerWithAccountKey("grace", PASSWORD), { code: "conflict" });
});

test("the guide's example decrypts its note after a change", async () => {
  const guide = readFileSync(join(SDK_DIRECTORY, "../docs/guide/account-key.md"), "utf8");
  const code = guide.match(/```js\n(.*?)```/s)[1].replaceAll('"alice"', '"reader"');
  const lines = [];
  const AsyncFunction = (async () => {}).constructor;
  await new AsyncFunction("client", "console", code)(client, { log: (line) => lines.push(line) });
  assert.deepEqual(lines, ["a note"]);
});
