// Logins that start and never finish are counted, slow their source down, and can need a challenge.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { after, before, describe, it } from "node:test";

import { createAddress, DATABASES, Deployment, PASSWORD, waitUntil } from "./support/deployment.js";
import { submitForm, waitForHeading, waitForResult } from "./support/device.js";
import { UserAgent } from "./support/user-agent.js";

const ALLOWANCE = 6;
const SECRET = "the-secret-of-the-hook";
const trustedProxies = ["loopback"];

/** Posts as `source`. Its requests take turns at the instances. */
function createSource(deployment: Deployment, source: string) {
  const agent = new UserAgent(deployment);
  const headers = { origin: deployment.origin, "x-forwarded-for": source };
  const send = (path: string, body: object) => agent.send(path, headers, JSON.stringify(body));
  const lookUp = (email = createAddress()) => send("/api/lookup", { email });
  async function logIn(email: string, expectedCode?: string) {
    const { username } = JSON.parse((await lookUp(email)).body) as { username: string };
    const { status, body } = await send("/api/login", await deployment.prove(username, PASSWORD));
    assert.equal((JSON.parse(body) as { code?: string }).code, expectedCode);
    assert.equal(status === 200, !expectedCode);
  }
  /** Returns how many lookups precede the first refusal. */
  async function exhaustAllowance() {
    let count = 0;
    while ((await lookUp()).status === 200) assert.ok(++count < 100);
    return count;
  }
  return { send, lookUp, logIn, exhaustAllowance };
}

function openLogin(deployment: Deployment, source: string) {
  return deployment.createDevice({ extraHTTPHeaders: { "x-forwarded-for": source } });
}

function readCount(deployment: Deployment, result: string): Promise<number> {
  return deployment.readMetric(`attempts_total{result="${result}"}`);
}

function waitForOutcomes(deployment: Deployment) {
  return waitUntil("each start has an outcome", async () => {
    const counts = ["started", "finished", "unfinished"].map((it) => readCount(deployment, it));
    const [started, finished = 0, unfinished = 0] = await Promise.all(counts);
    return started === finished + unfinished;
  });
}

for (const database of DATABASES) {
  describe(`the count on ${database}`, () => {
    const deployment = new Deployment();
    before(async () => {
      await deployment.start({ database });
      await deployment.restartInstances({ trustedProxies, attempts: { timeoutSeconds: 10 } });
    });
    after(() => deployment.stop());

    it("has each unfinished login without a report, and none that has finished", async () => {
      const [victim, user] = [await deployment.createUser(), await deployment.createUser()];
      const [attacker, office] = ["192.0.2.1", "192.0.2.2"].map((it) =>
        createSource(deployment, it),
      );
      assert.ok(attacker && office);
      await office.logIn(user.email);
      await using device = await openLogin(deployment, "192.0.2.3");
      await device.context.route("**/api/report", (route) => route.abort());
      const page = await device.openApplication();
      await submitForm(page, "Log in", { "E-mail address": victim.email, Password: "a typo" });
      assert.equal(await waitForResult(page), "error: The address or the password is wrong.");
      for (let index = 0; index < 24; index++) await attacker.lookUp(victim.email);
      await attacker.send("/api/recovery/start", { email: victim.email });
      await attacker.lookUp();
      // Neither the attacker's own login nor the owner's finishes a guess.
      await attacker.logIn(user.email);
      await office.logIn(victim.email);

      await waitForOutcomes(deployment);
      assert.equal(await readCount(deployment, "finished"), 3);
      assert.equal(await readCount(deployment, "unfinished"), 27);
      const series = 'events_total{type="unfinished_login"}';
      await waitUntil("the events exist", async () => (await deployment.readMetric(series)) === 26);
      const events = await deployment.database
        .selectFrom("events")
        .select(["account_id", "source"])
        .where("type", "=", "unfinished_login")
        .execute();
      assert.deepEqual(events.map((it) => `${it.account_id} ${it.source}`).sort(), [
        ...Array<string>(25).fill(`${victim.subject} 192.0.2.1`),
        `${victim.subject} 192.0.2.3`,
      ]);
      assert.ok((await readCount(deployment, "repeated_for_account")) > 0);
      const log = deployment.readLog();
      const { pseudonym } = log.find(({ type }) => type === "unfinished_login") ?? {};
      const warning = log.find(({ message }) => /of an account have not/.test(String(message)));
      assert.ok(pseudonym && warning?.pseudonym === pseudonym);
    });

    it("has no correct password of an account that needs a new one", async () => {
      const { email } = await deployment.createUser();
      await deployment.runCommand("require-new-password", email);
      const oldCount = await readCount(deployment, "unfinished");
      await createSource(deployment, "192.0.2.4").logIn(email, "new_password_required");
      await waitForOutcomes(deployment);
      assert.equal(await readCount(deployment, "unfinished"), oldCount);
      assert.equal(await deployment.readMetric('events_total{type="flagged_login"}'), 1);
    });
  });
}

describe("a source with many unfinished logins", () => {
  const deployment = new Deployment();
  const calls: Record<string, unknown>[] = [];
  let hookUrl = "";
  /** Replaces the mock's decision. */
  let hookReply: string | undefined;
  /** A hook, and the page of its challenge. */
  const hook = createServer((request, response) => {
    if (request.method === "GET") {
      const returnUrl = new URL(request.url ?? "", hookUrl).searchParams.get("return_to");
      const link = `<a href="${returnUrl}#challenge-answer=solved">Solve it</a>`;
      return void response.setHeader("content-type", "text/html").end(link);
    }
    void json(request).then((body) => {
      const call = body as { answer?: string };
      calls.push({ ...call, authorization: request.headers.authorization });
      const action = call.answer === "solved" ? "allow" : "challenge";
      response.end(hookReply ?? JSON.stringify({ action, url: `${hookUrl}/challenge` }));
    });
  });
  const configure = (hook?: object) =>
    deployment.restartInstances({
      trustedProxies,
      attempts: { allowance: ALLOWANCE, hook: hook && { url: hookUrl, secret: SECRET, ...hook } },
    });

  before(async () => {
    await deployment.start({ database: "SQLite" });
    hookUrl = `http://127.0.0.1:${deployment.sparePort}`;
    deployment.routes.otherPorts.push(deployment.sparePort);
    await once(hook.listen(deployment.sparePort, "127.0.0.1"), "listening");
  });
  after(async () => {
    await deployment.stop();
    hook.close().closeAllConnections();
  });

  it("is slowed alike for each address, and locks no account", async () => {
    await configure();
    const { email } = await deployment.createUser();
    const attacker = createSource(deployment, "192.0.2.1");
    for (let index = 0; index < ALLOWANCE; index++) {
      assert.equal((await attacker.lookUp(email)).status, 200);
    }
    for (const path of ["lookup", "recovery/start", "legacy/check"]) {
      for (const address of [email, createAddress()]) {
        const body = { email: address, password: PASSWORD };
        const { status, headers } = await attacker.send(`/api/${path}`, body);
        assert.deepEqual([status, headers["retry-after"]], [429, "200"]);
      }
    }
    await using slowed = await openLogin(deployment, "192.0.2.1");
    const page = await slowed.openApplication();
    await submitForm(page, "Log in", { "E-mail address": email, Password: PASSWORD });
    assert.match(await waitForResult(page), /too many requests from your network/);
    await using owner = await openLogin(deployment, "192.0.2.2");
    await owner.logIn(email, PASSWORD);
    assert.equal(await readCount(deployment, "slowed"), 7);
    const warnings = deployment.readLog().filter(({ result }) => result === "slowed");
    assert.deepEqual(
      warnings.map(({ source }) => source),
      ["192.0.2.1/32"],
    );
  });

  it("earns further starts once for each account that it logs in to", async () => {
    const [{ email }, source] = [
      await deployment.createUser(),
      createSource(deployment, "192.0.2.3"),
    ];
    for (let index = 1; index < ALLOWANCE; index++) await source.lookUp();
    for (let index = 0; index < 3; index++) await source.logIn(email);
    assert.equal(await source.exhaustAllowance(), 4);
  });

  it("loses the relay if it guesses there without a lookup, but can still log in", async () => {
    const [{ email }, source] = [
      await deployment.createUser(),
      createSource(deployment, "127.0.0.1"),
    ];
    let count = 0;
    while ((await source.send("/relay/v2/relay", {})).status === 400) assert.ok(++count < 100);
    assert.ok(count >= 10 * ALLOWANCE, `${count} requests`);
    assert.equal(await readCount(deployment, "relay_slowed"), 1);
    await using device = await deployment.createDevice();
    await device.logIn(email, PASSWORD);
    assert.ok((await readCount(deployment, "relay_slowed")) > 1);
  });

  it("gets the hook's challenge, after which its user logs in despite the slowdown", async () => {
    await configure({ threshold: ALLOWANCE });
    const { email } = await deployment.createUser();
    const attacker = createSource(deployment, "192.0.2.5");
    assert.equal(await attacker.exhaustAllowance(), ALLOWANCE);
    for (const path of ["lookup", "recovery/start", "legacy/check"]) {
      const { body } = await attacker.send(`/api/${path}`, { email, password: PASSWORD });
      const challengeUrl = `${hookUrl}/challenge`;
      assert.deepEqual(JSON.parse(body), { code: "challenge_required", challengeUrl });
    }
    assert.deepEqual(calls[1], {
      source: "192.0.2.5",
      unfinishedCount: ALLOWANCE,
      userAgent: null,
      answer: null,
      authorization: `Bearer ${SECRET}`,
    });

    await using device = await openLogin(deployment, "192.0.2.5");
    const page = await device.openApplication();
    await submitForm(page, "Log in", { "E-mail address": email, Password: PASSWORD });
    await page.getByRole("link", { name: "Solve it" }).click();
    await waitForHeading(page, "Log in");
    assert.equal(new URL(page.url()).hash, "");
    await submitForm(page, "Log in", { "E-mail address": email, Password: "a typo" });
    assert.equal(await waitForResult(page), "error: The address or the password is wrong.");
    await submitForm(page, "Log in", { Password: PASSWORD });
    assert.equal(await device.continueFlow(page), "Example application");
  });

  it("keeps its allowance while the hook fails, unless that is required", async () => {
    for (const isRequired of [false, true]) {
      await configure({ threshold: 0, isRequired });
      for (hookReply of ["<html>", '{"action":"challenge","url":"javascript:alert(1)"}']) {
        const { status } = await createSource(deployment, "192.0.2.6").lookUp();
        assert.equal(status, isRequired ? 503 : 200);
      }
      assert.equal(await readCount(deployment, "hook_failed"), 2);
    }
    hookReply = '{"action":"continue"}';
    assert.equal(await createSource(deployment, "192.0.2.6").exhaustAllowance(), ALLOWANCE);
  });
});
