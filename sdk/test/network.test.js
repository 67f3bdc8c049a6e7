// Node.js's connections: name servers that do not answer, distant dual-stack hosts, frozen proxies.

import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { syncBuiltinESMExports } from "node:module";
import net from "node:net";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "splitpass";

import { PASSWORD, TestCluster, TIMEOUT_MS, waitUntil } from "./support/processes.js";

const LOOPBACK = { address: "127.0.0.1", family: 4 };
let cluster, relay;

before(async () => {
  cluster = await TestCluster.start("--argon2=minimal");
  cluster.runClient(["register", "alice"], PASSWORD);
  relay = await cluster.startRelay();
});
after(() => Promise.all([relay.stop(), cluster.stop()]));

function createClient(options) {
  const storage = new Map();
  return Client.create({ cluster: cluster.document, timeoutMs: TIMEOUT_MS, storage, ...options });
}

async function logInThroughRelay(host, timeoutMs = 10_000) {
  const url = `http://${host}:${cluster.relayPort}`;
  const client = await createClient({ relay: url, transport: "relay", timeoutMs });
  return client.login("alice", PASSWORD);
}

/** Replaces the system's resolver, and the direct queries, for names that end in `.test`. */
function mockResolver(context, lookUp, query = () => Promise.reject(new Error("no reply"))) {
  const { lookup } = dns;
  // A real lookup ends at some time, so none outlasts its test.
  const end = new Promise((_, reject) => context.after(() => reject(new Error("no reply"))));
  end.catch(() => undefined);
  const findAddresses = async (host) =>
    host.endsWith(".test") ? Promise.race([lookUp(host), end]) : [LOOPBACK];
  context.mock.method(dns.promises, "lookup", findAddresses);
  context.mock.method(dns, "lookup", (host, options, callback) => {
    if (!host.endsWith(".test")) return lookup(host, options, callback);
    findAddresses(host).then((addresses) => callback(null, addresses), callback);
  });
  context.mock.method(dns.promises.Resolver.prototype, "resolve4", query);
  context.mock.method(dns.promises.Resolver.prototype, "resolve6", async () => []);
  syncBuiltinESMExports();
  context.after(() => {
    context.mock.restoreAll();
    syncBuiltinESMExports();
  });
}

test("concurrent calls share one lookup of a name that gets no answer", async (context) => {
  let lookupCount = 0;
  mockResolver(context, () => new Promise(() => (lookupCount += 1)));
  const logins = [1, 2, 3].map(() => logInThroughRelay("down.test", 1500));
  await Promise.all(logins.map((login) => assert.rejects(login, { code: "unavailable" })));
  assert.equal(lookupCount, 1);
});

test("a name resolves while other names occupy the system's resolver", async (context) => {
  mockResolver(
    context,
    () => new Promise(() => {}),
    async () => [LOOPBACK.address],
  );
  await logInThroughRelay("queued.test");
});

test("unanswered names leave a thread to the application, and an answered one goes first", async (context) => {
  const lookups = [];
  mockResolver(
    context,
    (host) => new Promise((resolve, reject) => lookups.push({ host, resolve, reject })),
    (host) => (host === "local.test" ? Promise.resolve([]) : new Promise(() => {})),
  );
  const hosts = ["down-1.test", "down-2.test", "down-3.test"];
  const logins = hosts.map((host) => logInThroughRelay(host, 1000));
  await Promise.all(logins.map((login) => assert.rejects(login, { code: "unavailable" })));
  await assert.rejects(logInThroughRelay("local.test", 1000), { code: "unavailable" });
  assert.equal(lookups.length, 1);
  lookups[0].reject(new Error("no reply"));
  await waitUntil("the next lookup starts", () => lookups.length > 1);
  assert.equal(lookups[1].host, "local.test");
  lookups[1].resolve([LOOPBACK]);
  await logInThroughRelay("local.test");
});

test("a name keeps its last address while its name server is down", async (context) => {
  let isDown = false;
  mockResolver(context, () => (isDown ? new Promise(() => {}) : [LOOPBACK]));
  const url = `http://flaky.test:${cluster.basePort + 21}`;
  const client = await createClient({ relay: url, transport: "relay", timeoutMs: 200 });
  await assert.rejects(client.login("alice", PASSWORD), { code: "unavailable" });
  isDown = true;
  await sleep(1100);
  await logInThroughRelay("flaky.test");
});

test("a distant IPv4 address connects although the IPv6 address fails at once", async (context) => {
  // The relay does not listen on ::1.
  mockResolver(context, () => [LOOPBACK, { address: "::1", family: 6 }]);
  const probe = net.connect(cluster.relayPort, LOOPBACK.address);
  await once(probe, "connect");
  const prototype = Object.getPrototypeOf(probe._handle);
  probe.destroy();
  const { connect } = prototype;
  context.mock.method(prototype, "connect", function (request, ...args) {
    const { oncomplete } = request;
    request.oncomplete = (...result) => setTimeout(() => oncomplete.apply(request, result), 400);
    return connect.call(this, request, ...args);
  });
  await logInThroughRelay("distant.test");
});

test("a call succeeds although all idle connections have fallen silent", async (context) => {
  const [pairs, loginCount] = [[], 40];
  const firewall = net.createServer((socket) => {
    const upstream = net.connect(cluster.relayPort, LOOPBACK.address);
    for (const end of [socket, upstream]) end.on("error", () => undefined);
    pairs.push([socket, upstream]);
    // No request is answered before each has a connection of its own.
    if (pairs.length < loginCount) return;
    for (const [front, back] of pairs.slice(pairs.length === loginCount ? 0 : -1)) {
      front.pipe(back).pipe(front);
    }
  });
  await once(firewall.listen(0, LOOPBACK.address), "listening");
  context.after(() => {
    for (const socket of pairs.flat()) socket.destroy();
    firewall.close();
  });
  const url = `http://${LOOPBACK.address}:${firewall.address().port}`;
  const client = await createClient({ relay: url, transport: "relay" });
  const fail = (_, index) =>
    assert.rejects(client.login(`nobody-${index}`, PASSWORD), { code: "invalid_credentials" });
  await Promise.all(Array.from({ length: loginCount }, fail));
  // The logins' background requests would open connections that work.
  await sleep(1500);
  let droppedByteCount = 0;
  for (const [socket, upstream] of pairs) {
    socket.unpipe(upstream);
    socket.on("data", (bytes) => (droppedByteCount += bytes.length)).resume();
  }
  // All clients of a process share its connections.
  const nextClient = await createClient({ relay: url, transport: "relay", timeoutMs: 10_000 });
  await nextClient.login("alice", PASSWORD);
  assert.ok(droppedByteCount > 0, "the login took no silent connection");
});

/** Returns the URL of a link to the relay with the given round trip, and its idle connections. */
async function openSlowLink(context, getRoundTripMs = () => 900) {
  const sockets = new Set();
  const link = net.createServer((socket) => {
    const upstream = net.connect(cluster.relayPort, LOOPBACK.address);
    for (const end of [socket, upstream]) end.on("error", () => undefined);
    sockets.add(socket.on("close", () => sockets.delete(socket) && upstream.destroy()));
    socket.pipe(upstream);
    upstream.on("data", (bytes) => setTimeout(() => socket.write(bytes), getRoundTripMs()));
  });
  await once(link.listen(0, LOOPBACK.address), "listening");
  context.after(() => {
    for (const socket of sockets) socket.destroy();
    link.close();
  });
  const url = `http://${LOOPBACK.address}:${link.address().port}`;
  const client = await createClient({ relay: url, transport: "relay", timeoutMs: 30_000 });
  const fail = (_, index) =>
    assert.rejects(client.login(`distant-${index}`, PASSWORD), { code: "invalid_credentials" });
  await Promise.all(Array.from({ length: 20 }, fail));
  // The logins' background requests must end first.
  await sleep(1500);
  return { url, byteCounts: new Map([...sockets].map((socket) => [socket, socket.bytesRead])) };
}

test("idle connections stay open on a slow link", async (context) => {
  const { url, byteCounts } = await openSlowLink(context);
  await (await createClient({ relay: url, transport: "relay" })).login("alice", PASSWORD);
  const idleSockets = [...byteCounts.keys()].filter((it) => it.bytesRead === byteCounts.get(it));
  assert.ok(idleSockets.length > 0, "no connection was idle");
  assert.equal(idleSockets.filter((socket) => socket.destroyed).length, 0);
});

test("the connections of cancelled requests stay open on a slow link", async (context) => {
  const { url, byteCounts } = await openSlowLink(context);
  const client = await createClient({ relay: url, transport: "relay", timeoutMs: 300 });
  await assert.rejects(client.login("alice", PASSWORD), { code: "unavailable" });
  await sleep(2000);
  const usedSockets = [...byteCounts.keys()].filter((it) => it.bytesRead > byteCounts.get(it));
  assert.ok(usedSockets.length > 0, "no connection was reused");
  assert.equal(usedSockets.filter((socket) => socket.destroyed).length, 0);
});

test("a call succeeds although the connections of a slow link have fallen silent", async (context) => {
  let roundTripMs = 2600;
  const { url, byteCounts } = await openSlowLink(context, () => roundTripMs);
  roundTripMs = 0;
  // The responses that are still under way must arrive first.
  await sleep(2600);
  for (const socket of byteCounts.keys()) socket.unpipe().resume();
  const client = await createClient({ relay: url, transport: "relay", timeoutMs: 10_000 });
  await client.login("alice", PASSWORD);
  const usedSockets = [...byteCounts.keys()].filter((it) => it.bytesRead > byteCounts.get(it));
  assert.ok(usedSockets.length > 0, "the login took no silent connection");
});

test("a returning device proves its priority token in the ClientHello", async (context) => {
  const storage = new Map();
  await (await createClient({ storage, transport: "datagram" })).login("alice", PASSWORD);
  await cluster.stopOperators(1);
  const hellos = [];
  const mock = net.createServer((socket) => {
    socket.on("error", () => undefined);
    socket.on("data", (bytes) => hellos.push(bytes.toString("latin1")) && socket.end());
  });
  await once(mock.listen(cluster.getPort(1), LOOPBACK.address), "listening");
  context.after(async () => {
    await once(mock.close(), "close");
    await cluster.startOperators(1);
  });
  await (await createClient({ storage, transport: "https" })).login("alice", PASSWORD);
  await waitUntil("the mock has a ClientHello", () => hellos.length > 0);
  assert.match(hellos.join(""), /http\/1\.1.splitpass-priority\/[0-9a-f]{184}/s);
});

test("a failed call closes the connections that a proxy has not answered", async (context) => {
  const sockets = new Set();
  let connectionCount = 0;
  const proxy = net.createServer((socket) => {
    connectionCount += 1;
    sockets.add(socket.resume().on("close", () => sockets.delete(socket)));
  });
  await once(proxy.listen(0, LOOPBACK.address), "listening");
  const environment = process.env;
  process.env = { HTTPS_PROXY: `http://${LOOPBACK.address}:${proxy.address().port}` };
  context.after(() => {
    process.env = environment;
    for (const socket of sockets) socket.destroy();
    proxy.close();
  });
  const client = await createClient({ transport: "https", timeoutMs: 2000 });
  await assert.rejects(client.login("alice", PASSWORD), { code: "unavailable" });
  const startTime = performance.now();
  await waitUntil("the client closes", () => connectionCount > 0 && sockets.size === 0);
  assert.ok(performance.now() - startTime < 20_000);
});
