// A confirmed request for a link gets its message, whatever fails afterwards.

import assert from "node:assert/strict";
import { once } from "node:events";
import { Readable } from "node:stream";
import { after, afterEach, before, describe, it } from "node:test";

import { sql } from "kysely";
import { SMTPServer } from "smtp-server";

import { MAILS_PER_ADDRESS, MAILS_PER_NEW_ADDRESS } from "./support/config.js";
import {
  createAddress,
  type DatabaseName,
  DATABASES,
  Deployment,
  PASSWORD,
  waitUntil,
} from "./support/deployment.js";
import { TcpProxy } from "./support/proxy.js";
import { UserAgent } from "./support/user-agent.js";

const MINUTE_MS = 60_000;

function defineServerTests(): void {
  const deployment = new Deployment();
  before(() => deployment.start({ database: "SQLite", hasBrowser: false }));
  after(() => deployment.stop());

  const setUrl = (url: string) =>
    deployment.restartInstances({ mail: { ...deployment.config.mail, url } });

  it("goes to a host name with the connection options of mail.url", async () => {
    const { port } = new URL(deployment.config.mail.url);
    for (const option of ["localAddress=127.0.0.1", "connectionTimeout=0"]) {
      await setUrl(`smtp://localhost:${port}?${option}`);
      await deployment.requestLink("sign-up", createAddress());
    }
  });

  it("is retried unless the server refuses its recipient", async () => {
    await setUrl(`smtp://127.0.0.1:${deployment.sparePort}`);
    const readCount = (result: string) =>
      deployment.readMetric(`messages_total{result="${result}"}`);
    for (const [hook, responseCode, text, isPermanent] of [
      ["onRcptTo", 550, "5.1.1 no such user", true],
      ["onRcptTo", 450, "try again", false],
      ["onMailFrom", 530, "authentication required", false],
      ["onMailFrom", 553, "the sender is not verified", false],
      ["onRcptTo", 530, "authentication required", false],
      ["onRcptTo", 554, "5.7.1 relay access denied", false],
      ["onRcptTo", 550, "5.1.0 Sender address rejected", false],
      ["onRcptTo", 550, "relay not permitted", false],
      ["onData", 554, "the daily quota is exceeded", false],
    ] as const) {
      const refuse = (input: object, _: unknown, callback: (error: Error) => void) => {
        if (input instanceof Readable) input.resume();
        callback(Object.assign(new Error(text), { responseCode }));
      };
      const options = { disabledCommands: ["AUTH", "STARTTLS"], closeTimeout: 1, [hook]: refuse };
      const server = new SMTPServer(options).on("error", () => undefined);
      await once(server.listen(deployment.sparePort, "127.0.0.1"), "listening");
      const [lostCount, deferredCount] = [await readCount("lost"), await readCount("deferred")];
      await deployment.post("mail", { kind: "sign-up", email: createAddress(), returnPath: "" });
      await waitUntil(
        "the attempt has ended",
        async () =>
          (await readCount("lost")) + (await readCount("deferred")) > lostCount + deferredCount,
      );
      await deployment.database.deleteFrom("messages").execute();
      await new Promise<void>((resolve) => server.close(resolve));
      assert.equal((await readCount("lost")) > lostCount, isPermanent, `${hook}: ${text}`);
    }
  });
}

function defineTests(database: DatabaseName): void {
  const deployment = new Deployment();
  let proxy: TcpProxy;
  before(async () => {
    await deployment.start({ database, hasBrowser: false });
    const { mail } = deployment.config;
    proxy = await new TcpProxy(Number(new URL(mail.url).port)).listen(deployment.sparePort);
    const url = `smtp://127.0.0.1:${deployment.sparePort}`;
    await deployment.restartInstances({ mail: { ...mail, url } });
  });
  afterEach(() => void (proxy.isRefusing = false));
  after(() => deployment.stop().finally(() => proxy[Symbol.asyncDispose]()));

  const requestMail = (email: string) =>
    deployment.post("mail", { kind: "sign-up", email, returnPath: "" });

  /** Uses up the quota of a new address while the mail server is down. */
  async function requestDuringOutage(): Promise<string> {
    const email = createAddress();
    Object.assign(proxy, { isRefusing: true, refusalCount: 0 }).resetConnections();
    for (let count = 0; count < MAILS_PER_ADDRESS; count++) {
      assert.deepEqual(await requestMail(email), {});
    }
    await waitUntil("the attempts have failed", () => proxy.refusalCount >= MAILS_PER_ADDRESS);
    return email;
  }

  async function assertLinkWorks(email: string, index: number): Promise<void> {
    const link = new URL(await deployment.waitForLink(email, index)).hash.slice(1);
    assert.equal((await deployment.post("link/inspect", { link })).email, email);
  }

  it("is sent after a crash during an outage of half an hour", async () => {
    const email = await requestDuringOutage();
    await deployment.killInstances();
    proxy.isRefusing = false;
    await deployment.startInstances(30 * MINUTE_MS);
    try {
      for (let index = 0; index < MAILS_PER_ADDRESS; index++) await assertLinkWorks(email, index);
    } finally {
      await deployment.restartInstances();
    }
  });

  it("does not count against the quota once it is abandoned", async () => {
    const email = await requestDuringOutage();
    await deployment.database.updateTable("messages").set({ request_time: 0 }).execute();
    const query = deployment.database.selectFrom("messages").select("id");
    await waitUntil("the messages are abandoned", async () => !(await query.executeTakeFirst()));
    proxy.isRefusing = false;
    await requestMail(email);
    await assertLinkWorks(email, 0);
  });

  it("does not count against the quota once its link is claimed", async () => {
    const email = createAddress();
    for (let count = 0; count <= MAILS_PER_ADDRESS; count++) {
      const link = await deployment.requestLinkToken("sign-up", email);
      assert.ok((await new UserAgent(deployment).post("link/claim", link)).tickets);
    }
  });

  it("is repeated if the mail server's connection has become silent", async () => {
    for (let count = 0; count < 4; count++)
      await deployment.requestLink("sign-up", createAddress());
    await deployment.createUser();
    for (const connection of proxy.connections) connection.isSilent = true;
    const email = createAddress();
    await requestMail(email);
    await assertLinkWorks(email, 0);
    proxy.resetConnections();
  });

  it("is not confirmed unless it is stored", async () => {
    const renameTable = (from: string, to: string) =>
      sql`ALTER TABLE ${sql.id(from)} RENAME TO ${sql.id(to)}`.execute(deployment.database);
    await renameTable("messages", "unavailable");
    const reply = await requestMail(createAddress());
    await renameTable("unavailable", "messages");
    assert.deepEqual(reply, { code: "internal_error" });
  });

  it("to one new address has a bound for all accounts together", async () => {
    const email = createAddress();
    const codes = [];
    while (codes.length <= MAILS_PER_NEW_ADDRESS) {
      const { username, agent } = await deployment.createConfirmedLogin();
      for (let count = 0; count < MAILS_PER_ADDRESS; count++) {
        const proof = await deployment.prove(username, PASSWORD);
        codes.push((await agent.post("account/address", { ...proof, email })).code);
      }
    }
    assert.equal(codes.indexOf("rate_limited"), MAILS_PER_NEW_ADDRESS);
  });
}

describe("a message", { concurrency: true }, () => {
  describe("to each mail server", { concurrency: 1 }, defineServerTests);
  for (const database of DATABASES) {
    describe(`in ${database}`, { concurrency: 1 }, () => defineTests(database));
  }
});
