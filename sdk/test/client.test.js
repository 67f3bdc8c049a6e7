// The client in Node.js, against five node processes.

import assert from "node:assert/strict";
import { subscribe, unsubscribe } from "node:diagnostics_channel";
import { readdirSync, readFileSync, statSync } from "node:fs";
import { join } from "node:path";
import { after, before, mock, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";
import { Worker } from "node:worker_threads";

import { Client, createFileStorage, SplitpassError } from "splitpass";

import {
  BINARY,
  createTemporaryDirectory,
  NEW_PASSWORD,
  PASSWORD,
  runCommand,
  TestCluster,
  TIMEOUT_MS,
} from "./support/processes.js";

let cluster, client;

function createClient(options) {
  const storage = createFileStorage(createTemporaryDirectory());
  return Client.create({ cluster: cluster.document, timeoutMs: TIMEOUT_MS, storage, ...options });
}

function expectCode(code, promise, message = /./) {
  return assert.rejects(promise, { name: "SplitpassError", code, message });
}

before(async () => {
  cluster = await TestCluster.start("--argon2=minimal");
  client = await createClient();
});
after(() => cluster.stop());

test("register, change, reset and delete", async () => {
  const { recoveryCode } = await client.register("alice", PASSWORD);
  await expectCode("conflict", client.register("Alice", NEW_PASSWORD));
  assert.deepEqual(await client.changePassword("alice", PASSWORD, NEW_PASSWORD), { version: 2 });
  await expectCode("invalid_credentials", client.login("alice", PASSWORD));
  assert.equal((await client.login("alice", NEW_PASSWORD)).sessionKey.length, 32);
  assert.notEqual((await client.reset("alice", recoveryCode, PASSWORD)).recoveryCode, recoveryCode);
  await expectCode("invalid_credentials", client.reset("alice", recoveryCode, NEW_PASSWORD));
  assert.deepEqual(await client.delete("alice", PASSWORD), { version: 4 });
  await expectCode("invalid_credentials", client.login("alice", PASSWORD));
});

test("a code is returned again until it is confirmed, and no write precedes its backup", async () => {
  const items = new Map();
  const storage = { get: (key) => items.get(key), set: (key, value) => void items.set(key, value) };
  const device = await createClient({ storage });
  const receipt = await device.register("olga", PASSWORD);
  assert.deepEqual(await device.register("olga", PASSWORD), receipt);
  const session = await device.login("olga", PASSWORD);
  assert.equal(session.recoveryCode, receipt.recoveryCode);
  assert.ok(!JSON.stringify(session).includes(receipt.recoveryCode));
  await device.confirmRecoveryCode("olga");
  await expectCode("conflict", device.register("olga", PASSWORD));

  storage.set = () => Promise.reject(new Error("the quota is exceeded"));
  const reset = (client) => client.reset("olga", receipt.recoveryCode, NEW_PASSWORD);
  await expectCode("invalid_input", reset(device), /`storage`.*the quota is exceeded/);
  assert.equal((await reset(client)).version, 2);
});

test("the confirmation of a used code keeps the backup of its successor", async () => {
  const { recoveryCode: usedCode } = await client.register("ursula", PASSWORD);
  const { recoveryCode } = await client.reset("ursula", usedCode, PASSWORD);
  await client.confirmRecoveryCode("ursula", usedCode);
  assert.equal((await client.login("ursula", PASSWORD)).recoveryCode, recoveryCode);
  await client.confirmRecoveryCode("ursula", recoveryCode);
  assert.equal((await client.login("ursula", PASSWORD)).recoveryCode, undefined);
});

test("an old code outlasts an aborted login and a completed one", async (context) => {
  let controller;
  const device = await createClient({ onReply: () => controller?.abort() });
  const { recoveryCode } = await device.register("vera", PASSWORD);
  const getTime = Date.now;
  context.mock.method(Date, "now", () => getTime() + 660_000);
  controller = new AbortController();
  await assert.rejects(device.login("vera", PASSWORD, { signal: controller.signal }), {
    name: "AbortError",
  });
  // An aborted operation continues for at most 2 s.
  await sleep(2100);
  for (let index = 0; index < 2; index++) {
    assert.equal((await device.login("vera", PASSWORD)).recoveryCode, recoveryCode);
  }
});

test("an aborted login starts no refresh", async (context) => {
  const cluster = await TestCluster.start("--argon2=minimal");
  context.after(() => cluster.stop());
  cluster.runClient(["register", "alice"], PASSWORD);
  const directory = join(cluster.directory, "operator-1");
  for (const step of ["prepare", "activate"]) {
    runCommand(BINARY, ["operator", "--dir", directory, "rotate", step]);
  }
  const controller = new AbortController();
  const device = await createClient({
    cluster: cluster.document,
    onReply: () => controller.abort(),
  });
  await assert.rejects(device.login("alice", PASSWORD, { signal: controller.signal }), {
    name: "AbortError",
  });
  await sleep(2100);
  assert.equal((await device.changePassword("alice", PASSWORD, NEW_PASSWORD)).version, 2);
});

test("three operators approve a reset", async () => {
  await client.register("bob", PASSWORD);
  const { resetKey, recoveryCode } = client.requestReset("bob");
  await expectCode("invalid_credentials", client.reset("bob", recoveryCode, NEW_PASSWORD));
  for (const operator of [1, 2, 3]) {
    const directory = join(cluster.directory, `operator-${operator}`);
    runCommand(BINARY, [
      "operator",
      "--dir",
      directory,
      "approve-reset",
      "bob",
      "--reset-key",
      resetKey,
    ]);
  }
  assert.equal((await client.reset("bob", recoveryCode, NEW_PASSWORD)).version, 2);
});

test("the policy applies only to a new password, and nothing is truncated", async () => {
  const password = "x1".repeat(36);
  await client.register("carol", `${password}a`);
  await expectCode("invalid_credentials", client.login("carol", `${password}b`));
  const strict = await createClient({ passwordPolicy: { minimumLength: 256 } });
  await expectCode("invalid_input", strict.register("carol2", password), /fewer than 256/);
  await strict.changePassword("carol", `${password}a`, "\u{1f9e0}".repeat(256));

  await expectCode("invalid_input", client.register("carol2", "password1"), /commonly used/);
  await (
    await createClient({ passwordPolicy: { rejectCommon: false } })
  ).register("carol2", "password1");
  await client.login("carol2", "password1");
});

test("only `migration` waives the cluster's minimum, and an application can add a check", async () => {
  const register = async (passwordPolicy, password) =>
    (await createClient({ passwordPolicy })).register("Pat ", password);
  const lax = { minimumLength: 1, rejectCommon: false };
  await expectCode("invalid_input", register(lax, "abc"), /fewer than 8/);
  const check = async (password, username) => password === PASSWORD && `breached by ${username}`;
  await expectCode("invalid_input", register({ check }, PASSWORD), /^breached by pat$/);
  const failing = { check: () => Promise.reject(new Error("offline")) };
  await expectCode("invalid_input", register(failing, PASSWORD), /passwordPolicy.check.*offline/);
  await register({ migration: true, check }, "abc\u200b");
  await client.login("pat", "abc\u200b");
});

test("invalid arguments are refused before any request", async () => {
  const replies = [];
  const client = await createClient({ onReply: (reply) => replies.push(reply) });
  for (const password of [
    "",
    "x".repeat(1 << 20),
    "lone \ud800 surrogate",
    "a\0b",
    undefined,
    12345678,
  ]) {
    await expectCode("invalid_input", client.login("alice", password), /password/);
  }
  for (const username of ["", "a b", null]) {
    await expectCode("invalid_input", client.login(username, PASSWORD), /username/);
  }
  await expectCode("invalid_input", client.login("alice", PASSWORD, { challenge: {} }), /nonce/);
  await expectCode("invalid_input", client.reset("alice", "123", PASSWORD), /recovery code/);
  assert.deepEqual(replies, []);
  // The client asks for a newer `cluster.json`, which may list the audience.
  await expectCode(
    "invalid_input",
    client.login("alice", PASSWORD, { audience: "x" }),
    /audience "x"/,
  );
  // A login's start would follow three replies, and get three more.
  assert.ok(replies.length <= 5, `${replies.length} replies`);
});

test("invalid options are refused by name", async () => {
  const { genesis, ...others } = cluster.document;
  for (const [options, message] of [
    [{ cluster: undefined }, /cluster/],
    [{ cluster: { ...others, genesys: genesis } }, /genesys/],
    [{ cluster: { ...cluster.document, format_version: 99 } }, /version 99/],
    [{ timeoutMs: -1 }, /timeoutMs/],
    [{ operators: [1, 2, 259] }, /operators/],
    [{ operators: [1, 2, 2] }, /operators/],
    [{ relay: "/relay" }, /relay must be an HTTP or HTTPS URL/],
    [{ relay: "localhost:7600" }, /relay must be an HTTP or HTTPS URL/],
    [{ transport: "udp" }, /transport must be/],
    [{ transport: "relay" }, /needs the relay option/],
  ]) {
    await expectCode("invalid_input", createClient(options), message);
  }
  await createClient({
    cluster: `\ufeff${cluster.readFile("cluster.json").replaceAll("\n", "\r\n")}`,
  });
});

test("a malformed cluster.json is refused with the path to the value", async () => {
  for (const [modify, message] of [
    [({ settings }) => (settings.guess_limit = 1.5), /settings\.guess_limit: .*1\.5.*expected u32/],
    [({ settings }) => (settings.guess_limit = -1), /guess_limit: .*-1.*expected u32/],
    [({ settings }) => (settings.guess_limit = "12"), /guess_limit: .*string.*expected u32/],
    [({ settings }) => (settings.guess_limit += 2 ** 32), /guess_limit: invalid value.*u32/],
    [({ settings }) => delete settings.guess_limit, /settings: missing field `guess_limit`/],
    [({ settings }) => (settings.sign_up = "closed"), /sign_up: unknown variant/],
    [({ settings }) => (settings.registrars = {}), /registrars: .*map, expected a sequence/],
    [({ operators }) => operators.push(operators[0]), /operators: too many elements/],
    [({ operators }) => (operators[2].keys = null), /operators\[2\]\.keys: .*null, expected/],
    [({ settings }) => (settings.guess_limit += 1), /the file was edited/],
  ]) {
    const document = structuredClone(cluster.document);
    modify(document.genesis);
    await expectCode("invalid_input", createClient({ cluster: document }), message);
  }
  await expectCode("invalid_input", createClient({ cluster: "{" }), /not JSON/);
});

test("every kind of update in cluster.json is parsed, and then verified", async () => {
  const { settings, operators } = cluster.document.genesis;
  const [entry] = operators;
  const predecessor = "00".repeat(32);
  const signatures = [{ operator: 1, key_epoch: 0, signature: "00".repeat(64) }];
  const changes = Object.entries({
    add_keys: entry.keys,
    activate_keys: 1,
    retire_keys_before: 1,
    put_nodes: entry.nodes,
    remove_node: 1,
    set_shard_map: entry.shard_map,
    replace: entry,
  }).map(([kind, value]) => {
    const update = { operator: 1, predecessor, change: { [kind]: value } };
    return { operator_updates: [[{ update, signatures }], [], [], [], []] };
  });
  changes.push({ settings_updates: [{ update: { predecessor, settings }, signatures }] });
  for (const change of changes) {
    const creation = createClient({ cluster: { ...cluster.document, ...change } });
    await expectCode("invalid_input", creation, /is not the latest update/);
  }
});

test("the device key is saved privately, in the CLI's format", async () => {
  const directory = createTemporaryDirectory();
  await (await createClient({ storage: createFileStorage(directory) })).register("dave", PASSWORD);
  const [name] = readdirSync(join(directory, cluster.document.cluster_id));
  assert.equal(statSync(join(directory, cluster.document.cluster_id, name)).mode & 0o777, 0o600);

  await cluster.waitForReplication();
  let error;
  for (let count = 0; count <= 20 && error?.code !== "throttled"; count++) {
    error = await client.login("dave", `wrong password ${count}`).catch((error) => error);
  }
  await expectCode("throttled", client.login("dave", PASSWORD));
  await (await createClient({ storage: createFileStorage(directory) })).login("dave", PASSWORD);
  const options = ["--cluster", cluster.clusterPath, "--state-dir", directory, "--password-stdin"];
  runCommand(BINARY, ["login", "dave", ...options], { input: PASSWORD });
});

test("concurrent operations share the workers", async () => {
  const usernames = Array.from({ length: 24 }, (_, index) => `user${index}`);
  await Promise.all(
    usernames.map((username) => client.register(username, `${username} ${PASSWORD}`)),
  );
  await Promise.all(usernames.map((username) => client.login(username, `${username} ${PASSWORD}`)));
});

test("an aborted call rejects while operators are paused", async (context) => {
  const reason = new Error("the user left");
  await assert.rejects(
    client.login("erin", PASSWORD, { signal: AbortSignal.abort(reason) }),
    reason,
  );
  cluster.sendSignal("SIGSTOP", 1, 2, 3);
  context.after(() => cluster.sendSignal("SIGCONT", 1, 2, 3));
  await assert.rejects(client.login("erin", PASSWORD, { signal: AbortSignal.timeout(100) }), {
    name: "TimeoutError",
  });
});

test("an abort at any reply either prevents the write or is ignored, and costs no guess", async () => {
  await client.register("frank", "password number 0");
  const outcomes = new Set();
  let [version, controller, remainingCount] = [1];
  const onReply = () => --remainingCount === 0 && controller.abort();
  const aborting = await createClient({ onReply });
  // A change has 25 replies. The first ten aborts would exhaust the guess limit.
  for (let replyCount = 1; replyCount <= 24; replyCount++) {
    [controller, remainingCount] = [new AbortController(), replyCount];
    const passwords = [version - 1, version].map((number) => `password number ${number}`);
    const change = aborting.changePassword("frank", ...passwords, { signal: controller.signal });
    const outcome = await change.then(
      () => "ok",
      ({ name }) => name,
    );
    outcomes.add(outcome);
    version += Number(outcome === "ok");
    await sleep(200);
    await (await createClient()).login("frank", `password number ${version - 1}`);
  }
  assert.deepEqual([...outcomes], ["AbortError", "ok"]);
});

test("Argon2's time does not count toward timeoutMs", async () => {
  await client.register("slow", PASSWORD);
  const timeoutMs = 3000;
  const { postMessage } = Worker.prototype;
  const delay = mock.method(Worker.prototype, "postMessage", function (message, transfer) {
    setTimeout(() => postMessage.call(this, message, transfer), message.profile ? timeoutMs : 0);
  });
  const login = (await createClient({ timeoutMs })).login("slow", PASSWORD);
  await login.finally(() => delay.mock.restore());
  assert.ok(delay.mock.calls.some((call) => call.arguments[0].profile));
});

test("nodes of another cluster give no sealed reply", async () => {
  const directory = join(createTemporaryDirectory(), "cluster");
  runCommand(BINARY, ["dev", "--init-only", "--dir", directory, `--base-port=${cluster.basePort}`]);
  const replies = [];
  const other = await createClient({
    cluster: readFileSync(join(directory, "cluster.json"), "utf8"),
    onReply: (reply) => replies.push(reply),
    timeoutMs: 2000,
  });
  await expectCode("unavailable", other.login("alice", PASSWORD), /transport keys/);
  assert.deepEqual(
    replies.filter(({ error }) => !error),
    [],
  );
});

test("a logged error does not show its recovery code", () => {
  const error = new SplitpassError("outcome_unknown", "message", { recoveryCode: "SECRET" });
  assert.equal(error.recoveryCode, "SECRET");
  assert.doesNotMatch(inspect(error) + JSON.stringify(error), /SECRET/);
});

test("concurrent logins share at most 16 UDP sockets", async () => {
  const device = await createClient({ transport: "datagram" });
  const usernames = Array.from({ length: 60 }, (_, index) => `socket-user-${index}`);
  for (const username of usernames) await device.register(username, PASSWORD);
  let [openCount, maxOpenCount] = [0, 0];
  const countSocket = ({ socket }) => {
    maxOpenCount = Math.max(maxOpenCount, ++openCount);
    socket.on("close", () => openCount--);
  };
  subscribe("udp.socket", countSocket);
  // The second logins carry priority tokens, which move the fields that identify a request.
  for (let round = 0; round < 2; round++) {
    await Promise.all(usernames.map((username) => device.login(username, PASSWORD)));
  }
  unsubscribe("udp.socket", countSocket);
  assert.ok(maxOpenCount > 0 && maxOpenCount <= 16, `${maxOpenCount} sockets`);
});

test("two stopped operators do not stop a login, and three give `unavailable`", async () => {
  await client.register("grace", PASSWORD);
  await cluster.stopOperators(1, 4);
  assert.deepEqual((await client.login("grace", PASSWORD)).operators, [2, 3, 5]);
  await cluster.stopOperators(5);
  const login = (await createClient({ timeoutMs: 2000 })).login("grace", PASSWORD);
  await expectCode("unavailable", login, /operator 1: .*ECONNREFUSED/);
});
