// The settings in the table of `docs/guide/browsers.md`, with the real bundlers.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { build } from "esbuild";

import { callClient, launchBrowser, openPage, serveDirectory } from "./support/browser.js";
import {
  PASSWORD,
  reservePorts,
  runCommand,
  startServer,
  TestCluster,
  TIMEOUT_MS,
} from "./support/processes.js";
import { createProject } from "./support/project.js";

const WORKER_ENTRY = { in: "splitpass/worker.js", out: "argon2" };
/** The guide's policy. The pages contact the operators directly. */
const POLICY =
  "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; connect-src 'self' https:";
let cluster, browser, optionsJson;

before(async () => {
  cluster = await TestCluster.start("--argon2=1024,3,4");
  cluster.runClient(["register", "alice"], PASSWORD);
  browser = await launchBrowser(cluster);
  optionsJson = JSON.stringify({ cluster: cluster.document, timeoutMs: TIMEOUT_MS });
});
after(() => Promise.all([browser.close(), cluster.stop()]));

/** Returns a program whose `logIn(extraOptions)` resolves to "ok" or to a description of its error. */
const buildProgram = (names, body) => `
  import { ${names} } from "splitpass";
  import wasm from "splitpass/splitpass.wasm";
  async function logIn(extraOptions) {
    try {
      const options = { ...${optionsJson}, ...extraOptions, storage: new Map() };
      const client = await Client.create(options);
      ${body}
      return "ok";
    } catch (error) {
      return error.name + ": " + error.message;
    }
  }
  const logInThrice = async (worker) => [await logIn(), await logIn({ wasm }), await logIn({ wasm, worker })];
`;

function expectAdviceThenSuccess([withoutOptions, withWasm, withBoth]) {
  assert.match(withoutOptions, /^SplitpassError: .* The wasm option/s);
  assert.match(withWasm, /^SplitpassError: .* The worker option/s);
  assert.equal(withBoth, "ok");
}

/** Returns the output directory. The project has no `node_modules` afterwards. */
async function bundleWithEsbuild(program, options) {
  const directory = createProject({ "main.js": program });
  const entryPoints = ["main.js", WORKER_ENTRY];
  const common = { bundle: true, outdir: "out", logLevel: "error" };
  await build({ absWorkingDir: directory, entryPoints, ...common, ...options });
  rmSync(join(directory, "node_modules"), { recursive: true });
  return join(directory, "out");
}

for (const format of ["esm", "iife"]) {
  test(`a page that esbuild has bundled as ${format} names the two options, and works with them`, async () => {
    const program = buildProgram("Client", `await client.login("alice", "${PASSWORD}");`);
    const directory = await bundleWithEsbuild(
      `${program} globalThis.results = logInThrice("/argon2.js");`,
      { format, loader: { ".wasm": "file" } },
    );
    const headers = { "content-security-policy": POLICY };
    const page = await openPage(browser, await serveDirectory(directory, { headers }));
    await page.addScriptTag({ url: "/main.js", type: format === "esm" ? "module" : undefined });
    expectAdviceThenSuccess(await page.evaluate(() => globalThis.results));
  });
}

for (const [format, extension] of [
  ["esm", ".mjs"],
  ["cjs", ".cjs"],
]) {
  test(`a back end that esbuild has bundled as ${format} names the two options, and works with them`, async () => {
    const program = buildProgram(
      "Client, Verifier",
      `const verifier = await Verifier.create(options);
      const challenge = await verifier.createChallenge();
      await verifier.verify(await client.login("alice", "${PASSWORD}", { challenge }));`,
    );
    const cwd = await bundleWithEsbuild(
      `${program} logInThrice("./argon2${extension}").then(JSON.stringify).then(console.log);`,
      {
        format,
        platform: "node",
        target: "node20",
        outExtension: { ".js": extension },
        loader: { ".wasm": "binary" },
      },
    );
    expectAdviceThenSuccess(JSON.parse(runCommand("node", [`main${extension}`], { cwd })));
  });
}

/** Builds and starts a Next.js application with a login page and a route that verifies. */
async function startNextApplication(context, config) {
  // Next.js itself needs inline scripts.
  const value = POLICY.replace("script-src", "script-src 'unsafe-inline'");
  const routes = [{ source: "/:path*", headers: [{ key: "content-security-policy", value }] }];
  const files = {
    "next.config.js": `export default {
      ...${JSON.stringify({ ...config, experimental: { cpus: 1 } })},
      headers: async () => ${JSON.stringify(routes)},
    }`,
    "app/layout.js": "export default ({ children }) => <html><body>{children}</body></html>;",
    "app/page.js": `
      "use client";
      import { useEffect } from "react";
      import { Client } from "splitpass";
      export default function Page() {
        useEffect(() => void (globalThis.loading = Client.create(${optionsJson})), []);
        return <p>Log in</p>;
      }`,
    "app/login/route.js": `
      import { Verifier } from "splitpass";
      let verifier;
      export async function POST(request) {
        try {
          verifier ??= await Verifier.create(${optionsJson});
          const login = await request.json();
          return Response.json(await (login ? verifier.verify(login) : verifier.createChallenge()));
        } catch ({ name, message }) {
          return Response.json({ name, message });
        }
      }`,
  };
  const cwd = createProject(files, ["next", "react", "react-dom"]);
  const options = { cwd, env: { ...process.env, NEXT_TELEMETRY_DISABLED: "1", NO_COLOR: "1" } };
  const next = "node_modules/next/dist/bin/next";
  runCommand("node", [next, "build", "--webpack"], options);
  const port = await reservePorts();
  const args = [next, "start", "--hostname=127.0.0.1", `--port=${port}`];
  const server = await startServer("node", args, /Ready/, options);
  // After SIGTERM, Next.js waits forever for a connection that the browser has opened but not used.
  context.after(() => server.sendSignal("SIGKILL"));
  return `http://127.0.0.1:${port}`;
}

async function postLogin(url, login = null) {
  return (await fetch(`${url}/login`, { method: "POST", body: JSON.stringify(login) })).json();
}

test("Next.js with webpack logs in from a page and verifies in a route", async (context) => {
  const url = await startNextApplication(context, { serverExternalPackages: ["splitpass"] });
  const page = await openPage(browser, url);
  await page.waitForFunction(() => "loading" in globalThis);
  await page.evaluate(async () => void (globalThis.client = await globalThis.loading));
  const session = await callClient(page, "login", "alice", PASSWORD, {
    challenge: await postLogin(url),
  });
  assert.match((await postLogin(url, session)).subject, /^[0-9a-f]{32}$/);
});

test("a Next.js route that bundles the package gets an error that names the option", async (context) => {
  const { name, message } = await postLogin(await startNextApplication(context, {}));
  assert.equal(name, "SplitpassError");
  assert.match(message, /The wasm option/);
});
