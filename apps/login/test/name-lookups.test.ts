// Node.js runs two `dns.lookup` calls at a time and cancels none, so other servers' names get only one.

import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { syncBuiltinESMExports } from "node:module";
import type { AddressInfo } from "node:net";
import { it } from "node:test";

import express from "express";

import type { Config } from "../src/server/config.js";
import { CONNECTION_COUNT, Mailer } from "../src/server/mail.js";
import { createRelayRouter } from "../src/server/relay.js";

it("unanswered names of the mail server and the relay occupy one lookup", async (context) => {
  let lookupCount = 0;
  context.mock.method(dns.promises, "lookup", () => new Promise(() => (lookupCount += 1)));
  const { lookup } = dns;
  context.mock.method(dns, "lookup", (...args: Parameters<typeof lookup>) =>
    args[0].endsWith(".test") ? (lookupCount += 1) : lookup(...args),
  );
  const error = new Error("no reply");
  const failQuery = (_: string, callback: (error: Error) => void) => callback(error);
  for (const method of ["resolve4", "resolve6"] as const) {
    context.mock.method(dns.Resolver.prototype, method, failQuery);
    context.mock.method(dns.promises.Resolver.prototype, method, () => Promise.reject(error));
  }
  syncBuiltinESMExports();

  const server = express().use(createRelayRouter("http://relay.test")).listen(0, "127.0.0.1");
  await once(server, "listening");
  const mail = { url: "smtp://mail.test?connectionTimeout=1000", from: "login@example.com" };
  const mailer = new Mailer({ name: "Example", origin: "http://localhost", mail } as Config);
  context.after(() => (mailer.close(), server.close().closeAllConnections()));

  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}/relay/v2/relay`;
  const sendRequests = async () => {
    const [failure, response] = await Promise.all([
      mailer.send({ to: "user@example.com", template: "deleted" }),
      fetch(url, { method: "POST", body: "request" }),
    ]);
    assert.deepEqual([failure?.isPermanent, response.status], [false, 502]);
  };
  await Promise.all(Array.from({ length: CONNECTION_COUNT }, sendRequests));
  assert.equal(lookupCount, 1);
});
