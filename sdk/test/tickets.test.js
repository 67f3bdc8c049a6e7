// Tickets in Node.js, against five node processes that require them for sign-up and changes.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Client, createFileStorage, TicketIssuer, Verifier } from "splitpass";

import {
  createTemporaryDirectory,
  NEW_PASSWORD,
  PASSWORD,
  TestCluster,
  TIMEOUT_MS,
} from "./support/processes.js";

const REJECTION = { code: "invalid_credentials" };

let cluster, options, client, issuer;

before(async () => {
  const settings = ["--argon2=minimal", "--sign-up=grant", "--require-change-ticket=true"];
  cluster = await TestCluster.start(...settings);
  options = { cluster: cluster.document, timeoutMs: TIMEOUT_MS };
  client = await createDevice();
  issuer = await TicketIssuer.create({
    ...options,
    registrarKey: cluster.readFile("registrar.key"),
  });
});
after(() => cluster.stop());

function createDevice() {
  return Client.create({ ...options, storage: createFileStorage(createTemporaryDirectory()) });
}

function issue(username, action) {
  return { ticket: issuer.issueTicket(username, action) };
}

test("tickets permit a registration, a change and a new recovery code", async () => {
  await assert.rejects(client.register("alice", PASSWORD, issue("bob", "register")), REJECTION);
  await client.register("alice", PASSWORD, issue("alice", "register"));
  await assert.rejects(client.changePassword("alice", PASSWORD, NEW_PASSWORD), /requires a ticket/);
  await client.changePassword("alice", PASSWORD, NEW_PASSWORD, issue("alice", "change"));
  const ticket = issue("alice", "recovery-code");
  const { recoveryCode } = await client.replaceRecoveryCode("alice", NEW_PASSWORD, ticket);
  assert.equal((await client.login("alice", NEW_PASSWORD)).recoveryCode, recoveryCode);
  await client.reset("alice", recoveryCode, PASSWORD, issue("alice", "change"));
  await client.delete("alice", PASSWORD, issue("alice", "change"));
});

test("a reset ticket works once and shows in tokens, and an erase ticket deletes", async () => {
  await client.register("carol", PASSWORD, issue("carol", "register"));
  const ticket = issue("carol", "reset");
  const { version } = await client.reset("carol", undefined, NEW_PASSWORD, ticket);
  await assert.rejects(client.reset("carol", undefined, PASSWORD, ticket), REJECTION);
  const verifier = await Verifier.create(options);
  const challenge = await verifier.createChallenge();
  const { claims } = await verifier.verify(
    await client.login("carol", NEW_PASSWORD, { challenge }),
  );
  assert.equal(claims.rst, version);
  await client.delete("carol", undefined, issue("carol", "erase"));
  await assert.rejects(client.login("carol", NEW_PASSWORD), REJECTION);
});

test("a ticket function replaces a reset or erase ticket that a write has voided", async () => {
  await client.register("erin", PASSWORD, { ticket: () => issuer.issueTicket("erin", "register") });
  for (const [action, write] of [
    ["reset", (ticket) => client.reset("erin", undefined, NEW_PASSWORD, { ticket })],
    ["erase", (ticket) => client.delete("erin", undefined, { ticket })],
  ]) {
    const tickets = [issuer.issueTicket("erin", action)];
    await (await createDevice()).reset("erin", undefined, PASSWORD, issue("erin", "reset"));
    await assert.rejects(write(tickets[0]), { ...REJECTION, subcode: "ticket_superseded" });
    let callCount = 0;
    const repeatTicket = () => (callCount++, tickets[0]);
    await assert.rejects(write(repeatTicket), { subcode: "ticket_superseded" });
    assert.equal(callCount, 4);
    await write(async () => tickets.pop() ?? issuer.issueTicket("erin", action));
  }
});

test("an admit ticket lets a new device in to a throttled account", async () => {
  await client.register("dave", PASSWORD, issue("dave", "register"));
  await cluster.waitForReplication();
  const device = await createDevice();
  for (let index = 0; index < 6; index++) {
    await assert.rejects(device.login("dave", "wrong"), REJECTION);
  }
  await assert.rejects(device.login("dave", PASSWORD), { code: "throttled" });
  await device.login("dave", PASSWORD, issue("dave", "admit"));
});

test("the issuer reports its powers, and bad arguments are named", async () => {
  assert.deepEqual([issuer.actions.length, issuer.isChangeRequired], [6, true]);
  assert.throws(() => issuer.issueTicket("alice", "rename"), /action: expected register/);
  await assert.rejects(TicketIssuer.create({ ...options, registrarKey: "" }), /registrarKey/);
  await assert.rejects(client.login("alice", PASSWORD, { ticket: "abc" }), /ticket is truncated/);
  await assert.rejects(client.delete("alice", undefined), /password must be/);
});
