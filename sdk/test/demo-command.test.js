// `splitpass demo --web` as a command. `scripts/test-install` also runs this on an installed binary.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdirSync, writeFileSync } from "node:fs";
import { request } from "node:http";
import { join } from "node:path";
import { test } from "node:test";

import {
  BINARY,
  createTemporaryDirectory,
  SDK_DIRECTORY,
  startWebDemo,
} from "./support/processes.js";

test("without a built SDK, the message names the command that builds it", () => {
  const directory = createTemporaryDirectory();
  mkdirSync(join(directory, "scripts"));
  writeFileSync(join(directory, "scripts/build"), "");
  const { status, stderr } = spawnSync(BINARY, ["demo", "--web", "--sdk", directory], {
    encoding: "utf8",
  });
  assert.equal(status, 1);
  assert.equal(stderr.trim().split("\n").at(-1).trim(), join(directory, "scripts/build"));
});

test("the demo serves only loopback pages, and leaves no node running", async (context) => {
  const demo = await startWebDemo(BINARY, ["--sdk", SDK_DIRECTORY]);
  context.after(demo.stop);
  const getStatus = (url, method, headers) =>
    new Promise((resolve, reject) => {
      const options = { method, headers, family: 4 };
      request(url, options, (response) => resolve(response.resume().statusCode))
        .on("error", reject)
        .end();
    });
  for (const [url, method] of [
    [`${demo.url}/splitpass/browser/index.js`, "GET"],
    [`${demo.url}/demo/operators`, "GET"],
  ]) {
    assert.equal(await getStatus(url, method, { origin: "http://localhost:5173" }), 200);
    assert.equal(await getStatus(url, method, { origin: "https://localhost.example" }), 403);
    assert.equal(await getStatus(url, method, { host: "rebound.example" }), 403);
  }

  const { cluster } = await (await fetch(`${demo.url}/api/config`)).json();
  const port = Number(
    JSON.parse(cluster).genesis.operators[0].nodes[0].client_address.split(":")[1],
  );
  const probeUrl = `http://127.0.0.1:${port + 2}/livez`;
  assert.ok((await fetch(probeUrl)).ok);
  assert.equal(await demo.stop(), 0);
  await assert.rejects(fetch(probeUrl));
});
