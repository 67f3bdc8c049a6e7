// Browsers and Node.js through a relay behind real nginx, with the shipped configuration.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Client, Verifier } from "splitpass";

import { callClient, createClient, ENGINES } from "./support/browser.js";
import {
  createTemporaryDirectory,
  PASSWORD,
  SDK_DIRECTORY,
  TestCluster,
  TIMEOUT_MS,
  waitUntil,
} from "./support/processes.js";

const SERVED_DATAGRAMS = 'splitpass_packets_total{source="unvalidated",result="served"}';
const directory = createTemporaryDirectory();
let cluster, nginx, origin;

before(async () => {
  cluster = await TestCluster.start("--argon2=1024,3,4");
  cluster.runClient(["register", "alice"], PASSWORD);
  const address = `127.0.0.1:${cluster.relayPort + 1}`;
  origin = `http://${address}`;
  const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
  writeFileSync(
    join(directory, "nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; events {}
    http {
      access_log off;
      ${temporaryPaths.map((name) => `${name}_temp_path ${name};`).join(" ")}
      types { text/html html; text/javascript js; application/wasm wasm; }
      upstream splitpass_relay { server 127.0.0.1:${cluster.relayPort}; keepalive 256; }
      server {
        listen ${address};
        root ${SDK_DIRECTORY}/dist;
        location = / { default_type text/html; return 200 "<!doctype html>"; }
        include ${SDK_DIRECTORY}/../deploy/nginx-relay.conf;
      }
    }`,
  );
  nginx = spawn("nginx", ["-p", directory, "-c", "nginx.conf", "-e", "error.log"], {
    stdio: "inherit",
  });
  await waitUntil("nginx listens", () =>
    fetch(origin).then(
      ({ ok }) => ok,
      () => false,
    ),
  );
});
after(() => {
  nginx.kill();
  return cluster.stop();
});

async function withPausedOperators(run) {
  cluster.sendSignal("SIGSTOP", 1, 4);
  try {
    await run();
  } finally {
    cluster.sendSignal("SIGCONT", 1, 4);
  }
}

for (const [engineName, launch] of Object.entries(ENGINES)) {
  test(`${engineName} logs in through the relay with two operators paused`, async (context) => {
    context.after((await cluster.startRelay()).stop);
    // This browser trusts no node's certificate, so the relay is its only route.
    const browser = await launch();
    context.after(() => browser.close());
    const page = await browser.openPage(origin);
    await createClient(page, { cluster: cluster.document, relay: "/splitpass" });
    await withPausedOperators(async () => {
      assert.deepEqual((await callClient(page, "login", "alice", PASSWORD)).operators, [2, 3, 5]);
      assert.equal((await callClient(page, "register", engineName, PASSWORD)).version, 1);
      const { code } = await callClient(page, "login", engineName, "wrong password");
      assert.equal(code, "invalid_credentials");
    });
  });

  test(`${engineName} logs in directly when the relay is paused or dead`, async (context) => {
    const browser = await launch(cluster);
    context.after(() => browser.close());
    const relay = await cluster.startRelay();
    context.after(() => relay.sendSignal("SIGKILL"));
    for (const signal of ["SIGSTOP", "SIGKILL"]) {
      relay.sendSignal(signal);
      const page = await browser.openPage(origin);
      await createClient(page, { cluster: cluster.document, relay: "/splitpass" });
      await withPausedOperators(async () => {
        assert.deepEqual((await callClient(page, "login", "alice", PASSWORD)).operators, [2, 3, 5]);
      });
    }
  });
}

for (const transport of ["datagram", "relay", "https"]) {
  test(`a client and a verifier in Node.js work with transport "${transport}"`, async (context) => {
    const relay = await cluster.startRelay();
    context.after(relay.stop);
    const common = { cluster: cluster.document, timeoutMs: TIMEOUT_MS, storage: new Map() };
    const options = { ...common, relay: `${origin}/splitpass/`, transport };
    const [client, verifier] = [await Client.create(options), await Verifier.create(options)];
    const countDatagrams = async () => (await cluster.readMetrics(SERVED_DATAGRAMS))[1];
    const earlierCount = await countDatagrams();
    await withPausedOperators(async () => {
      const challenge = await verifier.createChallenge();
      const { token } = await verifier.verify(await client.login("alice", PASSWORD, { challenge }));
      assert.ok(await verifier.isCurrent(token));
    });
    assert.equal((await countDatagrams()) > earlierCount, transport === "datagram");

    await relay.stop();
    const timeoutMs = transport === "relay" ? 1000 : TIMEOUT_MS;
    const login = (await Client.create({ ...options, timeoutMs })).login("alice", PASSWORD);
    await (transport === "relay" ? assert.rejects(login, { code: "unavailable" }) : login);
  });
}
