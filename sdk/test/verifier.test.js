// The verifier in Node.js, against five node processes that require registration grants.

import assert from "node:assert/strict";
import { Socket } from "node:dgram";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setImmediate, setTimeout } from "node:timers/promises";

import { createLocalJWKSet, flattenedVerify, generalVerify } from "jose";
import { Client, createFileStorage, TicketIssuer, Verifier } from "splitpass";

import {
  BINARY,
  createTemporaryDirectory,
  NEW_PASSWORD,
  PASSWORD,
  runCommand,
  TestCluster,
  TIMEOUT_MS,
  waitUntil,
} from "./support/processes.js";

let cluster, options, client, verifier, storage;

before(async () => {
  cluster = await TestCluster.start("--argon2=minimal", "--sign-up=grant");
  options = { cluster: cluster.document, timeoutMs: TIMEOUT_MS };
  storage = createFileStorage(createTemporaryDirectory());
  client = await Client.create({ ...options, storage });
  verifier = await Verifier.create({ ...options, audience: "shop" });
  await register("alice");
});
after(() => cluster.stop());

async function register(username, permittedUsername = username) {
  const registrarKey = cluster.readFile("registrar.key");
  const issuer = await TicketIssuer.create({ ...options, registrarKey });
  const ticket = issuer.issueTicket(permittedUsername, "register");
  return client.register(username, PASSWORD, { ticket });
}

async function logIn(username = "alice", issuer = verifier) {
  const challenge = await issuer.createChallenge();
  return client.login(username, PASSWORD, { challenge, audience: "shop" });
}

/** Returns a store whose entries outlast every test. */
function createStore() {
  const entries = new Map();
  return {
    add: (key, value) => !entries.has(key) && Boolean(entries.set(key, value)),
    get: async (key) => entries.get(key),
    delete: (key) => entries.delete(key),
  };
}

function expectRejection(promise, message) {
  return assert.rejects(promise, { code: "invalid_credentials", message });
}

test("registration needs a ticket for the same username", async () => {
  await expectRejection(client.register("bob", PASSWORD), /ticket/);
  await expectRejection(register("bob", "carol"), /not signed for this username/);
  await register("bob", "BOB");
});

test("a burst of checks or logins lets the event loop run before all have started", async (t) => {
  const { token } = await logIn();
  // One reply of a remote storage can complete the reads of many logins.
  let response;
  const get = () => (response ??= setTimeout(1000).then(() => void (response = setImmediate())));
  const remoteClient = await Client.create({ ...options, storage: { get, set() {} } });
  response = undefined;
  const logInWith = (client, prefix) => (_, index) =>
    expectRejection(client.login(`${prefix}-${index}`, PASSWORD), /password/);
  for (const [count, start] of [
    [1000, async () => assert.equal(await verifier.isCurrent(token), true)],
    [100, logInWith(client, "unknown")],
    [100, logInWith(remoteClient, "remote")],
  ]) {
    const { mock } = t.mock.method(Socket.prototype, "send");
    const results = Promise.all(Array.from({ length: count }, start));
    while (mock.callCount() === 0) await setImmediate();
    const sendCount = mock.callCount();
    await results;
    mock.restore();
    assert.ok(sendCount < count, `${sendCount} datagrams left in one iteration`);
  }
});

test("a login is accepted once, also when it arrives twice at the same time", async () => {
  const session = await logIn();
  const results = await Promise.allSettled([verifier.verify(session), verifier.verify(session)]);
  assert.deepEqual(
    results.map(({ status }) => status),
    ["fulfilled", "rejected"],
  );
  assert.deepEqual(results[0].value.sessionKey, session.sessionKey);
  await expectRejection(verifier.verify(session), /used/);
});

test("altered and malformed requests are rejected, and do not use up the challenge", async () => {
  const [{ token, proof }, other] = [await logIn(), await logIn()];
  const [first, second] = token.signatures;
  for (const [request, message] of [
    [{ token, proof: other.proof }, /proof/],
    [{ token, proof: "zz" }, /proof/],
    [{ token }, /proof/],
    [{ token, proof, username: "bob" }, /username/],
    [{ token, proof, username: null }, /username/],
    [{ token: { ...token, signatures: other.token.signatures }, proof }, /signature/],
    [{ token: { ...token, signatures: [first, second, first] }, proof }, /operator/],
    [{ token: { ...token, signatures: [first, second] }, proof }, /malformed/],
    [{ token: { ...token, payload: "A".repeat(1 << 20) }, proof }, /malformed/],
    [null, /malformed/],
  ]) {
    await expectRejection(verifier.verify(request), message);
  }
  await verifier.verify({ token, proof, username: "ALICE" });
});

test("verifiers with one store share challenges, but not audiences", async () => {
  const store = createStore();
  const create = (audience) => Verifier.create({ ...options, store, audience });
  const [first, second, other] = await Promise.all(["shop", "shop", "bank"].map(create));
  const session = await logIn("alice", first);
  await expectRejection(other.verify(session), /audience/);
  await second.verify(session);
  await expectRejection(first.verify(session), /used/);
});

test("the static key verifies the CLI's login once, and only where it is configured", async () => {
  const login = cluster.runClient(["login", "alice"], PASSWORD);
  await expectRejection((await Verifier.create(options)).verify(login), /challenge/);
  const applicationKey = cluster.readFile("application.key");
  await assert.rejects(Verifier.create({ ...options, applicationKey }), {
    code: "invalid_input",
    message: /store: an application key needs/,
  });
  const keyOptions = { ...options, applicationKey, store: createStore() };
  const verifier = await Verifier.create(keyOptions);
  assert.equal(
    Buffer.from((await verifier.verify(login)).sessionKey).toString("hex"),
    login.session_key,
  );
  await expectRejection(verifier.verify(login), /used/);
  await expectRejection((await Verifier.create(keyOptions)).verify(login), /used/);
});

test("a token from a second ahead is accepted, but not one beyond the tolerance", async (context) => {
  const session = await logIn();
  const { iat } = JSON.parse(Buffer.from(session.token.payload, "base64url"));
  const clock = context.mock.method(Date, "now", () => (iat - 36) * 1000);
  await expectRejection(verifier.verify(session), /ahead/);
  clock.mock.mockImplementation(() => (iat - 1) * 1000);
  await verifier.verify(session);
});

test("jose verifies each of the three signatures", async () => {
  const [{ token, operators }, other] = [await logIn(), await logIn()];
  const keys = createLocalJWKSet(verifier.getJwks());
  for (const [index, signature] of token.signatures.entries()) {
    const { protectedHeader } = await flattenedVerify(
      { ...signature, payload: token.payload },
      keys,
    );
    assert.equal(protectedHeader.kid.split(".")[0], String(operators[index]));
  }
  assert.equal(JSON.parse(Buffer.from((await generalVerify(token, keys)).payload)).aud, "shop");
  await assert.rejects(generalVerify({ ...token, payload: other.token.payload }, keys));
});

test("isCurrent is false once a change is acknowledged", async () => {
  await register("dave");
  const { token } = await verifier.verify(await logIn("dave"));
  assert.equal(await verifier.isCurrent(token), true);
  await client.changePassword("dave", PASSWORD, NEW_PASSWORD);
  assert.equal(await verifier.isCurrent(token), false);
});

test("a login that is held back across a change is refused", async () => {
  await register("erin");
  const session = await logIn("erin");
  await client.changePassword("erin", PASSWORD, NEW_PASSWORD);
  await expectRejection(verifier.verify(session), /changed/);
});

test("the client's audience is its own setting, and not the challenge's", async () => {
  const challenge = await verifier.createChallenge();
  const logInAt = async (audience, challenge) =>
    (await Client.create({ ...options, storage, audience })).login("alice", PASSWORD, {
      challenge,
    });
  for (const audience of ["forum", undefined]) {
    await assert.rejects(logInAt(audience, challenge), {
      code: "invalid_input",
      message: /"shop", but the client's audience option/,
    });
  }
  const relabeled = await logInAt("forum", { ...challenge, audience: "forum" });
  await expectRejection(verifier.verify(relabeled), /audience/);
  await verifier.verify(await logInAt("shop", challenge));
});

test("a failing store makes the verifier unavailable", async () => {
  const add = () => {
    throw new Error("connection lost");
  };
  const verifier = await Verifier.create({
    ...options,
    store: { ...createStore(), add },
  });
  await assert.rejects(verifier.createChallenge(), {
    code: "unavailable",
    message: /lost/,
  });
});

test("the verifier and the client follow a key rotation, and the client saves it", async () => {
  const initialKeyCount = verifier.getJwks().keys.length;
  const oldSession = await client.login("alice", PASSWORD);
  for (const operator of [1, 2, 3]) {
    const directory = join(cluster.directory, `operator-${operator}`);
    for (const step of ["prepare", "activate"]) {
      runCommand(BINARY, ["operator", "--dir", directory, "rotate", step]);
    }
  }
  await verifier.verify(await logIn());
  assert.ok(verifier.getJwks().keys.length > initialKeyCount);
  await waitUntil("the client saves cluster.json", async () => {
    await logIn();
    return storage.get(`${cluster.document.cluster_id}/cluster.bin`);
  });
  client = await Client.create({ ...options, storage });
  await verifier.verify(await logIn());

  // A verifier that starts from the first cluster.json must not accept a retired key even once.
  const applicationKey = cluster.readFile("application.key");
  const verifyOldSession = async () =>
    (await Verifier.create({ ...options, applicationKey, store: createStore() })).verify(
      oldSession,
    );
  await verifyOldSession();
  const signerDirectory = join(cluster.directory, `operator-${oldSession.operators[0]}`);
  runCommand(BINARY, ["operator", "--dir", signerDirectory, "rotate", "retire", "--immediately"]);
  await expectRejection(verifyOldSession(), /retired/);
  assert.equal(await verifier.isCurrent(oldSession.token), true);
});
