// Times whole logins against five local nodes with the default Argon2 profile, alternating with those
// of `@serenity-kit/opaque`, whose server runs in the same thread without a network.
// Usage: [taskset -c CORES] node measure-login.js [PAGE_COUNT [ENGINE...]]
// SPLITPASS_DIST and SPLITPASS_BINARY select another build. NODE_CORES, a list for `taskset -c`, moves
// the nodes off the client's cores.

import { cpSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { pathToFileURL } from "node:url";

import puppeteer from "puppeteer-core";

import {
  ISOLATION_HEADERS,
  locateChromium,
  locateFirefox,
  serveDirectory,
} from "../test/support/browser.js";
import {
  createTemporaryDirectory,
  PASSWORD,
  runCommand,
  SDK_DIRECTORY,
  TestCluster,
} from "../test/support/processes.js";

/** Chromium refuses to start its sandbox as root. */
const SANDBOX_ARGUMENTS = process.getuid?.() === 0 ? ["--no-sandbox"] : [];
const BROWSER_OPTIONS = {
  Chromium: () => ({
    executablePath: locateChromium(),
    headless: "shell",
    args: SANDBOX_ARGUMENTS,
  }),
  Firefox: () => ({ executablePath: locateFirefox(), browser: "firefox" }),
};

/** Runs in a new page or process. A block is the interval between two ticks of a 4 ms timer. */
async function measurePage({ entryUrl, peerUrl, cluster, password, typingMs }) {
  const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));
  const measure = async (run) => {
    const startTime = performance.now();
    let [blockMs, tickTime] = [0, startTime];
    const recordTick = () => {
      blockMs = Math.max(blockMs, performance.now() - tickTime);
      tickTime = performance.now();
    };
    const timer = setInterval(recordTick, 4);
    await run();
    recordTick();
    clearInterval(timer);
    await sleep(100);
    return { durationMs: tickTime - startTime, blockMs };
  };

  await sleep(500); // The browser is still starting the page's process.
  const client = await (await import(entryUrl)).Client.create({ cluster });
  const logIn = () => client.login("alice", password);
  if (typingMs === 0) return { immediate: [await measure(logIn)] };
  client.preconnect("alice");
  await sleep(typingMs);
  const samples = { first: [await measure(logIn)], later: [], peer: [] };

  // The peer's default is the same profile. Its registration also warms its code and memory.
  const peer = await import(peerUrl);
  await peer.ready;
  const account = { serverSetup: peer.server.createSetup(), userIdentifier: "alice" };
  const registration = peer.client.startRegistration({ password });
  const response = peer.server.createRegistrationResponse({ ...account, ...registration });
  const record = peer.client.finishRegistration({ password, ...registration, ...response });
  const logInToPeer = () => {
    const start = peer.client.startLogin({ password });
    const reply = peer.server.startLogin({ ...account, ...record, ...start });
    const finish = peer.client.finishLogin({ password, ...start, ...reply });
    if (peer.server.finishLogin({ ...reply, ...finish }).sessionKey !== finish.sessionKey) {
      throw new Error("the peer's session keys differ");
    }
  };
  while (samples.later.length < 3) {
    samples.peer.push(await measure(logInToPeer));
    samples.later.push(await measure(logIn));
  }
  return samples;
}

/** Prints the median and maximum of each case, and the median's ratio to the peer's. */
async function measureCases(name, runPage) {
  const results = [];
  for (let count = 0; count < Number(process.argv[2] ?? 10); count++) {
    for (const typingMs of [1000, 0]) {
      results.push(await runPage({ cluster: cluster.document, password: PASSWORD, typingMs }));
    }
  }
  const listValues = (key, member = "durationMs") =>
    results.flatMap((result) => result[key] ?? []).map((sample) => Math.round(sample[member]));
  const getMedian = (key) => listValues(key).sort((a, b) => a - b)[listValues(key).length >> 1];
  const keys = ["first", "later", "immediate"];
  const describe = (key) =>
    `${key} ${getMedian(key)} (${Math.round((100 * getMedian(key)) / getMedian("peer"))}%, max ${Math.max(...listValues(key))})`;
  const blockMs = Math.max(...keys.flatMap((key) => listValues(key, "blockMs")));
  console.log(
    `${name}, ms: peer ${getMedian("peer")}, ${keys.map(describe).join(", ")}, block ${blockMs}`,
  );
}

/** The nodes inherit `cores` from this thread, and size their thread pools by it. */
async function startCluster(cores) {
  if (cores === undefined) return TestCluster.start();
  const runTaskset = (...args) => runCommand("taskset", ["-pc", ...args, String(process.pid)]);
  const clientCores = runTaskset().trim().split(" ").at(-1);
  runTaskset(cores);
  return TestCluster.start().finally(() => runTaskset(clientCores));
}

const directory = createTemporaryDirectory();
const peerPath = join(SDK_DIRECTORY, "node_modules/@serenity-kit/opaque/esm/index.js");
cpSync(process.env.SPLITPASS_DIST ?? join(SDK_DIRECTORY, "dist"), directory, { recursive: true });
cpSync(peerPath, join(directory, "peer.js"));
writeFileSync(join(directory, "package.json"), '{"type": "module"}');
const cluster = await startCluster(process.env.NODE_CORES);
cluster.runClient(["register", "alice"], PASSWORD);

const engineNames =
  process.argv.length > 3 ? process.argv.slice(3) : ["Node.js", ...Object.keys(BROWSER_OPTIONS)];
for (const name of engineNames) {
  if (name === "Node.js") {
    const base = pathToFileURL(directory);
    const urls = { entryUrl: `${base}/node/index.js`, peerUrl: `${base}/peer.js` };
    await measureCases(name, (input) => {
      const program = `(${measurePage})(${JSON.stringify({ ...input, ...urls })}).then(JSON.stringify).then(console.log)`;
      const env = { ...process.env, XDG_STATE_HOME: createTemporaryDirectory() };
      return JSON.parse(runCommand(process.execPath, ["--eval", program], { env }));
    });
    continue;
  }
  // With `networkEnabled`, the browser would spend the client's cores on reporting each request.
  const options = { acceptInsecureCerts: true, networkEnabled: false };
  const browser = await puppeteer.launch({ ...BROWSER_OPTIONS[name](), ...options });
  for (const headers of [ISOLATION_HEADERS, undefined]) {
    const url = await serveDirectory(directory, { headers });
    await measureCases(`${name}${headers ? ", isolated" : ""}`, async (input) => {
      const context = await browser.createBrowserContext();
      const page = await context.newPage();
      await page.goto(url);
      const urls = { entryUrl: `${url}/browser/index.js`, peerUrl: `${url}/peer.js` };
      return page.evaluate(measurePage, { ...input, ...urls }).finally(() => context.close());
    });
  }
  await browser.close();
}
await cluster.stop();
