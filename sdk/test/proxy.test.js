// A client and a verifier in Node.js, and the command line, behind a forward proxy that requires a password.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { after, before, test } from "node:test";
import { promisify } from "node:util";

import { createProxy } from "proxy";

import {
  BINARY,
  createTemporaryDirectory,
  PASSWORD,
  SDK_DIRECTORY,
  TestCluster,
  TIMEOUT_MS,
} from "./support/processes.js";

const PROGRAM = `
  import { Client, Verifier } from "splitpass";
  const options = { ...JSON.parse(process.argv[1]), transport: "https", storage: new Map() };
  const [client, verifier] = [await Client.create(options), await Verifier.create(options)];
  const challenge = await verifier.createChallenge();
  const { token } = await verifier.verify(await client.login("alice", "${PASSWORD}", { challenge }));
  console.log(await verifier.isCurrent(token));`;
let cluster;

before(async () => {
  cluster = await TestCluster.start("--argon2=minimal");
  cluster.runClient(["register", "alice"], PASSWORD);
});
after(() => cluster.stop());

/** Returns the proxy's address, and the target of each tunnel that it has authorized. */
async function startProxy(context) {
  const proxy = createProxy();
  const targets = [];
  proxy.authenticate = ({ headers, url }) =>
    headers["proxy-authorization"] === `Basic ${btoa("user:p@ss")}` && targets.push(url) > 0;
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.close());
  return { address: `127.0.0.1:${proxy.address().port}`, targets };
}

async function logIn(variables, timeoutMs = TIMEOUT_MS) {
  const options = JSON.stringify({ cluster: cluster.document, timeoutMs });
  const args = ["--input-type=module", "--eval", PROGRAM, options];
  const processOptions = { cwd: SDK_DIRECTORY, env: variables };
  return (await promisify(execFile)(process.execPath, args, processOptions)).stdout;
}

for (const name of ["HTTPS_PROXY", "https_proxy"]) {
  test(`requests go through the proxy in ${name}`, async (context) => {
    const { address, targets } = await startProxy(context);
    assert.equal(await logIn({ [name]: `http://user:p%40ss@${address}` }), "true\n");
    assert.ok(new Set(targets).size >= 3, `the tunnels lead to ${targets}`);
  });
}

test("requests to a host in NO_PROXY bypass the proxy", async (context) => {
  const { address, targets } = await startProxy(context);
  const variables = { HTTPS_PROXY: `http://user:p%40ss@${address}`, NO_PROXY: "a.test,127.0.0.1" };
  assert.equal(await logIn(variables), "true\n");
  assert.deepEqual(targets, []);
});

test("no request bypasses a proxy that refuses it, and the error has no password", async (context) => {
  const { address } = await startProxy(context);
  await assert.rejects(
    logIn({ HTTPS_PROXY: `http://user:incorrect@${address}` }, 2000),
    (error) => {
      assert.match(error.stderr, /code: 'unavailable'/);
      assert.doesNotMatch(error.stderr, /incorrect/);
      return true;
    },
  );
});

test("the command line's requests go through the proxy too", async (context) => {
  const { address, targets } = await startProxy(context);
  const args = [
    "login",
    "alice",
    "--password-stdin",
    "--transport=https",
    `--timeout=${TIMEOUT_MS / 1000}`,
  ];
  args.push("--cluster", cluster.clusterPath, "--state-dir", createTemporaryDirectory());
  const env = { HTTPS_PROXY: `http://user:p%40ss@${address}` };
  const login = promisify(execFile)(BINARY, args, { env });
  login.child.stdin.end(`${PASSWORD}\n`);
  await login;
  assert.ok(new Set(targets).size >= 3, `the tunnels lead to ${targets}`);
});
