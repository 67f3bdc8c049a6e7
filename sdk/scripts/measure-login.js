// Times logins in Chromium against five local nodes with the default Argon2 profile, and finds the
// longest time that the page's main thread is blocked. Usage: node measure-login.js [PAGE_COUNT]

import { join } from "node:path";

import { launchBrowser, openPage, serveDirectory } from "../test/support/browser.js";
import { PASSWORD, SDK_DIRECTORY, TestCluster } from "../test/support/processes.js";

const LOGINS_PER_PAGE = 4;

/** Runs in a new page. A block is the interval between two ticks of a 1 ms timer. */
async function measurePage({ cluster, password, loginCount }) {
  let [longestBlockMs, previousTime] = [0, performance.now()];
  const timer = setInterval(() => {
    longestBlockMs = Math.max(longestBlockMs, performance.now() - previousTime);
    previousTime = performance.now();
  }, 1);
  const measure = async (run) => {
    const startTime = performance.now();
    await run();
    return performance.now() - startTime;
  };

  let client;
  const createMs = await measure(async () => {
    client = await (await import("/browser/index.js")).Client.create({ cluster });
  });
  client.preconnect("alice");
  await new Promise((resolve) => setTimeout(resolve, 1000));
  const loginMs = [];
  while (loginMs.length < loginCount)
    loginMs.push(await measure(() => client.login("alice", password)));
  clearInterval(timer);
  return { createMs, loginMs, longestBlockMs };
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
const results = [];
while (results.length < Number(process.argv[2] ?? 10)) {
  const page = await openPage(browser, url);
  const input = { cluster: cluster.document, password: PASSWORD, loginCount: LOGINS_PER_PAGE };
  results.push(await page.evaluate(measurePage, input));
  await page.context().close();
}
await Promise.all([browser.close(), cluster.stop()]);
console.table({
  "import and Client.create, ms": summarize(results.map(({ createMs }) => createMs)),
  "first login of a page, ms": summarize(results.map(({ loginMs }) => loginMs[0])),
  "later logins, ms": summarize(results.flatMap(({ loginMs }) => loginMs.slice(1))),
  "longest block of a page, ms": summarize(results.map(({ longestBlockMs }) => longestBlockMs)),
});
