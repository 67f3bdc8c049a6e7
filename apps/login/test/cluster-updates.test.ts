// The service follows the signed updates of `cluster.json` without a restart.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, it } from "node:test";

import { Client } from "splitpass";

import { BINARY, runCommand } from "../../../sdk/test/support/processes.js";
import { findItem, getItemKey } from "./support/database.js";
import {
  createCookies,
  Deployment,
  NEW_PASSWORD,
  PASSWORD,
  waitUntil,
} from "./support/deployment.js";
import { runProgram } from "./support/programs.js";

const deployment = new Deployment();
const registrarKeyFile = join(deployment.directory, "registrar.key");
const publicKey = runCommand(BINARY, ["setup", "registrar-key", registrarKeyFile], {}).trim();
before(() => {
  const clusterArguments = [`--add-registrar=${publicKey}=register`];
  return deployment.start({
    database: "SQLite",
    clusterArguments,
    registrarKeyFile,
    hasBrowser: false,
  });
});
after(() => deployment.stop());

function runOperator(operator: number, ...args: string[]) {
  const directory = join(deployment.cluster.directory, `operator-${operator}`);
  return runProgram(BINARY, ["operator", `--dir=${directory}`, ...args]);
}

function fetchCluster(): Promise<Response> {
  return fetch(`${deployment.origin}/cluster.json`, { headers: { connection: "close" } });
}

it("adopts a new node and new actions while it is idle, and keeps them across a restart", async () => {
  const user = await deployment.createUser();
  const cookies = createCookies();
  const username = await deployment.getUsername(user.email);
  await deployment.post("login", await deployment.prove(username, PASSWORD), cookies);
  assert.deepEqual(await deployment.post("account/change-ticket", {}, cookies), {});

  const address = `127.0.0.1:${deployment.sparePort}`;
  await runOperator(5, "add-node", `${address},127.0.0.1:${deployment.sparePort + 1}`);
  const proposal = join(deployment.directory, "proposal.json");
  const changes = [
    `--add-registrar=${publicKey}=register,change,reset`,
    "--require-change-ticket=true",
  ];
  await runOperator(1, "propose-settings", proposal, ...changes);
  for (const operator of [2, 3]) await runOperator(operator, "sign", proposal, "--yes");
  await runOperator(1, "apply", proposal);

  let cluster = "";
  await waitUntil("the service serves both updates", async () => {
    cluster = await (await fetchCluster()).text();
    const { settings_updates } = JSON.parse(cluster) as { settings_updates: unknown[] };
    return settings_updates.length === 1 && cluster.includes(address);
  });
  const policy = (await fetchCluster()).headers.get("content-security-policy") ?? "";
  assert.equal((await fetchCluster()).headers.get("content-encoding"), "gzip");
  const origins = /connect-src ([^;]*)/.exec(policy)?.[1]?.split(" ") ?? [];
  assert.equal(origins.length, 7);
  assert.ok(origins.includes(`https://${address}`), policy);

  assert.deepEqual(await deployment.post("account/change-ticket", {}, cookies), {
    code: "link_required",
  });
  const link = new URL(await deployment.requestLink("forgot-password", user.email)).hash.slice(1);
  const { tickets } = await deployment.post("link/claim", { link }, cookies);
  const storage = { get: () => undefined, set: () => undefined };
  const client = await Client.create({ cluster, storage, timeoutMs: 60_000 });
  await client.reset(username, undefined, NEW_PASSWORD, { ticket: tickets.reset });
  await deployment.logIn({ email: user.email, password: NEW_PASSWORD });

  await deployment.restartInstances();
  const agent = await deployment.logIn({ email: user.email, password: NEW_PASSWORD });
  const proof = await deployment.prove(username, NEW_PASSWORD);
  assert.deepEqual(await agent.post("account/delete", proof), { code: "link_required" });
  assert.ok((await (await fetchCluster()).text()).includes(address));
});

it("serves no update from its database that the operators have not signed", async () => {
  await deployment.stopInstances();
  const key = getItemKey("cluster", "document");
  const { value: document } = (await findItem(deployment.database, key)) ?? assert.fail();
  const forged = document.replace(
    `127.0.0.1:${deployment.sparePort}`,
    `localhost:${deployment.sparePort}`,
  );
  assert.notEqual(forged, document);
  await deployment.database
    .updateTable("items")
    .set("value", forged)
    .where("key", "=", key)
    .execute();
  await deployment.startInstances();
  assert.doesNotMatch(await (await fetchCluster()).text(), /localhost/);
});

/** Returns the sources of `connect-src` in the login page's header and in its document. */
async function fetchPagePolicies() {
  const response = await fetch(`${deployment.origin}/login`, { headers: { connection: "close" } });
  const parseSources = (text: string | null) =>
    /connect-src 'self' ([^;"]*)/.exec(text ?? "")?.[1]?.split(" ") ?? [];
  return {
    header: parseSources(response.headers.get("content-security-policy")),
    document: parseSources(await response.text()),
  };
}

it("lets no single operator open the page's content security policy to all hosts", async () => {
  const hosts = Array.from({ length: 8 }, (_, index) => `${"a".repeat(60)}.`.repeat(3) + index);
  const addresses = ["[::1]", ...hosts.map((host) => `${host}x.localhost`)];
  for (const [index, host] of addresses.entries()) {
    await runOperator(4, "add-node", `${host}:443,127.0.0.1:${deployment.sparePort + 2 + index}`);
  }
  const clusterFile = join(deployment.cluster.directory, "operator-4", "cluster.json");
  await deployment.restartInstances({ clusterFile });
  const { header, document } = await fetchPagePolicies();
  assert.deepEqual(header, ["https:"]);
  for (const host of addresses.slice(1)) assert.ok(document.includes(`https://${host}`), host);
  assert.ok(document.every((source) => source.startsWith("https://")));
});
