// Times logins in Chromium against five local nodes with the default Argon2 profile, and finds the
// longest time that the page's main thread is blocked. Usage: node measure-login.js [PAGE_COUNT]

import { join } from "node:path";

import { launchBrowser, openPage, serveDirectory } from "../test/support/browser.js";
import { PASSWORD, SDK_DIRECTORY, TestCluster } from "../test/support/processes.js";

const LOGINS_PER_PAGE = 4;

/** Runs in a new page. A block is the interval between two ticks of a timer, at least 4 ms. */
async function measurePage({ cluster, password, loginCount, shouldPreconnect, typingMs }) {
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
    return { durationMs: tickTime - startTime, blockMs };
  };

  await sleep(1000); // Chromium is still starting the page's process.
  let client;
  const creation = await measure(async () => {
    client = await (await import("/browser/index.js")).Client.create({ cluster });
  });
  await sleep(typingMs / 10); // The user moves to the password field.
  const preconnection = await measure(() => shouldPreconnect && client.preconnect("alice"));
  await sleep(typingMs); // The user types the password.
  const logins = [];
  while (logins.length < loginCount)
    logins.push(await measure(() => client.login("alice", password)));
  return { creation, preconnection, logins };
}

function summarize(values) {
  const sorted = values.toSorted((a, b) => a - b).map(Math.round);
  return {
    count: sorted.length,
    min: sorted[0],
    median: sorted[sorted.length >> 1],
    max: sorted.at(-1),
  };
}

const cluster = await TestCluster.start();
const browser = await launchBrowser(cluster);
const url = await serveDirectory(join(SDK_DIRECTORY, "dist"));
cluster.runClient(["register", "alice"], PASSWORD);
async function measureNewPage(options) {
  const page = await openPage(browser, url);
  const input = {
    cluster: cluster.document,
    password: PASSWORD,
    loginCount: 1,
    typingMs: 1000,
    ...options,
  };
  const result = await page.evaluate(measurePage, input);
  await page.context().close();
  return result;
}
const [results, unconnectedResults, immediateResults] = [[], [], []];
while (results.length < Number(process.argv[2] ?? 10)) {
  results.push(await measureNewPage({ loginCount: LOGINS_PER_PAGE, shouldPreconnect: true }));
  unconnectedResults.push(await measureNewPage({}));
  immediateResults.push(await measureNewPage({ typingMs: 0 }));
}
await Promise.all([browser.close(), cluster.stop()]);
const phases = {
  "import and create": results.map(({ creation }) => creation),
  preconnect: results.map(({ preconnection }) => preconnection),
  "first login of a page": results.map(({ logins }) => logins[0]),
  "first login without preconnect": unconnectedResults.map(({ logins }) => logins[0]),
  "login immediately after create": immediateResults.map(({ logins }) => logins[0]),
  "later logins": results.flatMap(({ logins }) => logins.slice(1)),
};
const rows = Object.entries(phases).flatMap(([name, samples]) => [
  [`${name}, ms`, summarize(samples.map(({ durationMs }) => durationMs))],
  [`${name}: longest block, ms`, summarize(samples.map(({ blockMs }) => blockMs))],
]);
console.table(Object.fromEntries(rows));
