// See scripts/measure-page.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createSecureServer } from "node:http2";
import { connect, createServer, type Socket } from "node:net";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import type { BrowserContext } from "playwright-core";

import { launchBrowser } from "../../../sdk/test/support/browser.js";
import { Deployment, PASSWORD } from "../test/support/deployment.js";
import { startInstance } from "../test/support/server.js";
import { UserAgent } from "../test/support/user-agent.js";

const { values } = parseArgs({
  options: {
    "round-trip-ms": { type: "string", default: "40" },
    mbps: { type: "string", default: "25" },
    count: { type: "string", default: "15" },
    trace: { type: "boolean" },
  },
});
const [roundTripMs, bytesPerMs] = [Number(values["round-trip-ms"]), Number(values.mbps) * 125];
/** The times at which the upload and the download have sent all that is queued. */
const idleTimes: [number, number] = [0, 0];

/** Forwards through the browser's link. It charges TCP's handshake, but has no slow start. */
function startLink(port: number, targetPort: number): void {
  const forward = (source: Socket, target: Socket, direction: 0 | 1, startTime: number) => {
    let queue = Promise.resolve();
    const deliver = (byteCount: number, run: () => void) => {
      idleTimes[direction] =
        Math.max(idleTimes[direction], performance.now()) + byteCount / bytesPerMs;
      const time = Math.max(idleTimes[direction], startTime) + roundTripMs / 2;
      queue = queue
        .then(() => (time > performance.now() ? sleep(time - performance.now()) : undefined))
        .then(run);
    };
    source
      .setNoDelay()
      .on("error", () => undefined)
      .on("close", () => deliver(0, () => target.destroy()));
    source.on("data", (chunk) => {
      for (let offset = 0; offset < chunk.length; offset += 4096) {
        const part = chunk.subarray(offset, offset + 4096);
        deliver(part.length, () => target.write(part));
      }
    });
  };
  createServer((client) => {
    const server = connect(targetPort, "127.0.0.1");
    forward(client, server, 0, performance.now() + roundTripMs);
    forward(server, client, 1, 0);
  }).listen(port, "127.0.0.1");
}

const deployment = new Deployment();
await deployment.start({ database: "PostgreSQL", hasBrowser: false, argon2Profile: "default" });
const { email } = await deployment.createUser();
const listPort = (offset: number) => deployment.sparePort + offset;
const [origin, applicationUrl] = [
  `https://127.0.0.1:${listPort(0)}`,
  `https://localhost:${listPort(1)}`,
];
const tls = {
  certificateFile: join(deployment.cluster.directory, "public.pem"),
  keyFile: join(deployment.cluster.directory, "public.key"),
};
const clients = [
  { ...deployment.config.clients[0], redirect_uris: [`${applicationUrl}/callback`] },
];
await deployment.restartInstances({ origin, clients });
// The application redeems its code at a plain instance, as one nearby would on an open connection.
const path = deployment.writeConfig({ port: listPort(2), tls });
const instance = await startInstance(path, process.stderr.fd);
const backEnd = new UserAgent({ origin, applicationUrl, routes: deployment.routes });
const times = { redirect: 0, token: 0 };
const certificate = { cert: readFileSync(tls.certificateFile), key: readFileSync(tls.keyFile) };
const application = createSecureServer(certificate, (request, response) => {
  const url = new URL(request.url, applicationUrl);
  if (url.pathname === "/callback") {
    void backEnd.redeem({ url }).then(({ id_token }) => {
      assert.ok(id_token);
      times.token = performance.now();
      application.emit("token");
      response.end();
    });
  } else if (url.pathname === "/login") {
    times.redirect = performance.now() + roundTripMs / 2;
    const location = `${origin}/oidc/authorize?${backEnd.createAuthorizationQuery()}`;
    response.writeHead(303, { location }).end();
  } else response.writeHead(204).end();
}).listen(listPort(3), "127.0.0.1");
startLink(listPort(0), listPort(2));
startLink(listPort(1), listPort(3));

/** Returns the time from the redirect's arrival to the application's token. */
async function measureLogin(context: BrowserContext): Promise<number> {
  await context.clearCookies();
  const page = await context.newPage();
  if (values.trace) {
    const print = (event: string, url: string) =>
      console.log((performance.now() - times.redirect).toFixed(0), event, new URL(url).pathname);
    page
      .on("request", (it) => print(">", it.url()))
      .on("requestfinished", (it) => print("<", it.url()));
  }
  await sleep(500);
  await Promise.all([
    once(application, "token"),
    page.goto(`${applicationUrl}/login`, { waitUntil: "commit" }),
  ]);
  await page.close();
  return times.token - times.redirect;
}

const samples = { cold: new Array<number>(), warm: new Array<number>() };
for (let index = 0; index < Number(values.count); index++) {
  const browser = await launchBrowser(deployment.cluster);
  const context = await browser.newContext();
  // As a password manager does, it submits the form as soon as that exists.
  await context.addInitScript(
    ([email, password]) => {
      new MutationObserver((_, observer) => {
        const form = document.forms[0];
        if (!form) return;
        observer.disconnect();
        for (const [index, input] of [...form.querySelectorAll("input")].entries())
          input.value = index ? password : email;
        form.requestSubmit();
      }).observe(document, { childList: true, subtree: true });
    },
    [email, PASSWORD] as const,
  );
  samples.cold.push(await measureLogin(context));
  samples.warm.push(await measureLogin(context));
  await browser.close();
}
for (const [name, list] of Object.entries(samples)) {
  const sorted = list.map(Math.round).sort((left, right) => left - right);
  console.log(
    `${name}: median ${sorted[list.length >> 1]} ms, from ${sorted[0]} to ${sorted.at(-1)}`,
  );
}
await instance.stop();
await deployment.stop();
process.exit();
