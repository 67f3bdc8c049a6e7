// The packed archive outside the checkout, installed and used as `docs/guide/integration.md` says.

import assert from "node:assert/strict";
import { copyFileSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { delimiter, dirname, join } from "node:path";
import { after, before, test } from "node:test";

import { launchBrowser, openPage } from "./support/browser.js";
import {
  BINARY,
  createTemporaryDirectory,
  PASSWORD,
  reservePorts,
  runCommand,
  SDK_DIRECTORY,
  startServer,
} from "./support/processes.js";

/**
 * Stops further growth. The package misses its target of 320 KB: `journal/npm-package-size.md` says
 * where the bytes are.
 */
const MAX_PACKAGE_BYTES = 418_600;
const cwd = createTemporaryDirectory();
const env = {
  ...process.env,
  PATH: `${dirname(BINARY)}${delimiter}${process.env.PATH}`,
  XDG_STATE_HOME: createTemporaryDirectory(),
  npm_config_prefer_offline: "true",
  npm_config_audit: "false",
};
const servers = [];
let browser, basePort, pageUrl, relayUrl;

/** Runs the lines of a code block. With a `pattern`, the last line is a server that prints it. */
async function runShell(block, pattern) {
  const lines = block.trim().split("\n");
  const serverLine = pattern && lines.pop();
  for (const line of lines) runCommand("bash", ["-c", line], { cwd, env });
  if (!pattern) return undefined;
  servers.push(await startServer("bash", ["-c", `exec ${serverLine}`], pattern, { cwd, env }));
  return servers.at(-1).match[0].trim();
}

/** Runs the guide's `npm install` with the versions in `sdk/package-lock.json`, not the latest. */
async function installLockedVersions(block) {
  const lockPath = join(cwd, "package-lock.json");
  copyFileSync(join(SDK_DIRECTORY, "package-lock.json"), lockPath);
  const { packages } = JSON.parse(readFileSync(lockPath, "utf8"));
  const addVersion = (name) => `${name}@${packages[`node_modules/${name}`].version}`;
  await runShell(block.replace(/\b(express|vite)\b/g, addVersion));
}

async function signUpAndLogIn(url, username) {
  const page = await openPage(browser, url);
  await page.getByLabel("Username").fill(username);
  await page.getByLabel("Password").fill(PASSWORD);
  await page.getByRole("button", { name: "Sign up" }).click();
  assert.match(await page.locator("p:not(:empty)").textContent(), /^Save your recovery code/);
  await page.getByRole("button", { name: "Log in" }).click();
  const message = await page.locator("p", { hasNotText: "recovery code" }).textContent();
  assert.deepEqual(page.errors, []);
  return message;
}

before(async () => {
  // `scripts/test` has run the build, and other tests are reading its output.
  const packArguments = [
    "pack",
    "--silent",
    "--ignore-scripts",
    "--pack-destination",
    createTemporaryDirectory(),
  ];
  const archiveName = runCommand("npm", packArguments, { cwd: SDK_DIRECTORY }).trim();
  env.SPLITPASS_PACKAGE = join(packArguments.at(-1), archiveName);

  basePort = await reservePorts();
  const ports = { 7400: basePort, 7600: basePort + 20, 3000: basePort + 21 };
  const guide = readFileSync(join(SDK_DIRECTORY, "../docs/guide/integration.md"), "utf8").replace(
    /\b(7400|7600|3000)\b/g,
    (port) => ports[port],
  );
  const blocks = [...guide.matchAll(/(?:^`(.+)`:\n\n)?^```\w+\n([^]*?)^```/gm)];
  const [, install, startCluster, startApplication, ...others] = blocks
    .filter(([, name]) => !name)
    .map(([, , text]) => text);
  assert.deepEqual(others, []);

  await installLockedVersions(install);
  await runShell(startCluster, /nodes are ready/);
  relayUrl = readFileSync(join(cwd, "cluster/relay.url"), "utf8");
  for (const [, name, text] of blocks) if (name) writeFileSync(join(cwd, name), text);
  pageUrl = await runShell(startApplication, /http:\S+\n/);
  browser = await launchBrowser();
});
after(() => Promise.all([browser?.close(), ...servers.map(({ stop }) => stop())]));

test("the archive has at most 418.6 KB", () => {
  const { size } = statSync(env.SPLITPASS_PACKAGE);
  assert.ok(size <= MAX_PACKAGE_BYTES, `the archive has ${size} bytes`);
});

test("the range of each peer dependency admits only the tested release line", () => {
  // `argon2` 0.45 crashes Node.js 20.
  const manifest = JSON.parse(readFileSync(join(SDK_DIRECTORY, "package.json"), "utf8"));
  for (const [name, range] of Object.entries(manifest.peerDependencies)) {
    assert.equal(range, manifest.devDependencies[name]);
  }
});

test("the archive has its README and licences", () => {
  const readFile = (name) => readFileSync(join(cwd, "node_modules/splitpass", name), "utf8");
  assert.match(readFile("README.md"), /^# splitpass/);
  assert.match(readFile("LICENSE-APACHE"), /Apache License/);
  assert.match(readFile("LICENSE-MIT"), /Permission is hereby granted/);
  assert.match(readFile("dist/THIRD-PARTY-LICENSES"), /^# .*curve25519-dalek/m);
});

test("the guide's Vite production build reaches a verified login", async () => {
  assert.match(await signUpAndLogIn(pageUrl, "alice"), /^Logged in as [0-9a-f]{32}$/);
});

/** Opens the guide's page with the form filled in. */
async function openForm(username) {
  const page = await openPage(browser, pageUrl);
  await page.getByLabel("Username").fill(username);
  await page.getByLabel("Password").fill(PASSWORD);
  return page;
}

async function expectWorkingCode(page, username) {
  const code = await page.locator("code:not(:empty)").textContent();
  const options = ["--cluster", "cluster/cluster.json", "--password-stdin", "--timeout", "60"];
  runCommand(BINARY, ["reset", username, ...options], { cwd, env, input: `${code}\n${PASSWORD}` });
}

test("another user's failed login clears an unconfirmed recovery code", async () => {
  const page = await openForm("first");
  await page.getByRole("button", { name: "Sign up" }).click();
  await page.locator("code:not(:empty)").waitFor();
  await page.getByLabel("Username").fill("second");
  await page.getByRole("button", { name: "Log in" }).click();
  await page.getByText("is incorrect").waitFor();
  assert.equal(await page.locator("code").textContent(), "");
});

test("both submissions of a double click on Sign up show the account's code", async () => {
  const page = await openForm("double");
  const messages = page.evaluate(() => {
    const texts = [];
    return new Promise((resolve) => {
      const status = document.querySelector("p");
      const record = () => texts.push(status.textContent) === 2 && resolve(texts);
      new MutationObserver(record).observe(status, { childList: true });
    });
  });
  await page.getByRole("button", { name: "Sign up" }).dblclick();
  assert.deepEqual(await messages, Array(2).fill("Save your recovery code."));
  await expectWorkingCode(page, "double");
});

test("the guide's page uses the relay address that `splitpass dev` prints", () => {
  assert.ok(readFileSync(join(cwd, "main.js"), "utf8").includes(`relay: "${relayUrl}"`));
});

test("an old unconfirmed code outlasts a double click on Log in", async () => {
  const page = await openForm("late");
  // Operators correct a client's clock, so the backup is made 11 minutes old by a slow clock.
  await page.evaluate(() => {
    const getTime = Date.now;
    Date.now = () => getTime() - 660_000;
  });
  await page.getByRole("button", { name: "Sign up" }).click();
  const code = await page.locator("code:not(:empty)").textContent();
  for (const method of ["dblclick", "click"]) {
    await page.reload();
    await page.getByLabel("Username").fill("late");
    await page.getByLabel("Password").fill(PASSWORD);
    await page.getByRole("button", { name: "Log in" })[method]();
    await page.getByText("Logged in as").waitFor();
    assert.equal(await page.locator("code:not(:empty)").textContent(), code);
  }
});

test("the guide's page shows progress and then an error if its back end hangs", async () => {
  const page = await openForm("waiting");
  await page.route("**/challenge", () => {});
  await page.getByRole("button", { name: "Log in" }).click();
  await page.getByText("Working…").waitFor();
  assert.match(await page.locator("p:not(:empty)").textContent(), /timed out/);
  assert.equal(await page.locator("output").textContent(), "");
});

test("after a network cut during Sign up, a reloaded page gets the account's code", async () => {
  const page = await openForm("offline");
  // Requests are sealed, but only a write is this large.
  const minWriteBytes = 5000;
  const committed = new Promise((resolve) => {
    void page.route(`${relayUrl}/**`, async (route) => {
      if (route.request().postDataBuffer().length < minWriteBytes) return route.continue();
      // The write commits, but the page gets no reply.
      resolve(await route.fetch().catch(() => undefined));
    });
  });
  await page.getByRole("button", { name: "Sign up" }).click();
  await committed;
  await page.reload();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.getByLabel("Username").fill("offline");
  await page.getByLabel("Password").fill(PASSWORD);
  await page.getByRole("button", { name: "Sign up" }).click();
  await expectWorkingCode(page, "offline");
});

test("the guide's page also works under Vite's development server", async () => {
  const config = { server: { proxy: { "^/(challenge|login)$": pageUrl } } };
  writeFileSync(join(cwd, "proxy.config.js"), `export default ${JSON.stringify(config)}`);
  const command = `env NO_COLOR=1 node_modules/.bin/vite --config proxy.config.js --port ${basePort + 22}`;
  assert.match(await signUpAndLogIn(await runShell(command, /http:\S+\n/), "bob"), /^Logged in as/);
});

for (const [module, resolution] of [
  ["nodenext", "nodenext"],
  ["esnext", "bundler"],
  ["esnext", "node10"],
]) {
  test(`both entry points type-check with moduleResolution ${resolution}`, () => {
    const program = `
      import { Client } from "splitpass";
      import { Verifier, type VerifiedSession } from "splitpass/server";
      const login = await (await Client.create({ cluster: {} })).login("alice", "password");
      export const session: VerifiedSession = await (await Verifier.create({ cluster: {} })).verify(login);
    `;
    writeFileSync(join(cwd, "types.ts"), program);
    const options = `--module ${module} --moduleResolution ${resolution} --ignoreDeprecations 6.0`;
    checkTypes("types.ts", options);
  });
}

test("the server's entry point type-checks without the DOM library", () => {
  writeFileSync(join(cwd, "server-types.ts"), `export { Verifier } from "splitpass/server";`);
  checkTypes("server-types.ts", "--module nodenext --lib es2022");
});

function checkTypes(name, options) {
  const typeRoots = join(SDK_DIRECTORY, "node_modules/@types");
  const args = `--noEmit --strict ${options} --types node --typeRoots`.split(" ");
  runCommand(join(SDK_DIRECTORY, "node_modules/.bin/tsc"), [...args, typeRoots, name], { cwd });
}

test("without a home directory, a Node.js program logs in and warns", () => {
  // `os.homedir` throws for a user without `HOME` and without an entry in the password database.
  const program = `
    import { readFileSync } from "node:fs";
    import { syncBuiltinESMExports } from "node:module";
    import os from "node:os";
    os.homedir = () => { throw new Error("uv_os_homedir returned ENOENT"); };
    syncBuiltinESMExports();
    console.warn = console.log;
    const { Client } = await import("splitpass");
    const cluster = readFileSync("cluster/cluster.json", "utf8");
    const client = await Client.create({ cluster, timeoutMs: 60_000 });
    console.log((await client.login("alice", "${PASSWORD}")).operators.length);
    await client.register("homeless", "${PASSWORD}").catch((error) => console.log(error.subcode));
  `;
  writeFileSync(join(cwd, "no-home.js"), program);
  const output = runCommand("node", ["no-home.js"], { cwd, env: { ...env, XDG_STATE_HOME: "" } });
  assert.match(output, /^splitpass: .*no home directory.*\n3\nstorage_failed\n$/);
});

test("a Node.js program with a precompiled module type-checks, logs in and exits", () => {
  const program = `
    import { readFileSync, rmSync } from "node:fs";
    import { Client, Verifier } from "splitpass";
    const location = new URL(import.meta.resolve("splitpass/splitpass.wasm"));
    const wasm = await WebAssembly.compile(readFileSync(location));
    rmSync(location);
    const cluster = JSON.parse(readFileSync("cluster/cluster.json", "utf8"));
    const client = await Client.create({ cluster, wasm, timeoutMs: 60_000 });
    const verifier = await Verifier.create({ cluster });
    await client.register("carol", "${PASSWORD}");
    const session = await client.login("carol", "${PASSWORD}", { challenge: await verifier.createChallenge() });
    console.log(Buffer.compare((await verifier.verify(session)).sessionKey, session.sessionKey));
    // @ts-expect-error: the password is missing.
    await client.login("carol").catch(() => {});
  `;
  writeFileSync(join(cwd, "program.js"), program);
  checkTypes("program.js", "--checkJs --module nodenext");
  assert.equal(runCommand("node", ["program.js"], { cwd, env, timeout: 50_000 }), "0\n");
});
