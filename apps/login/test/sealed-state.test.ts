// Authorization requests, codes and tokens travel sealed. Their limits, and a change of their keys.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { decodeJwt } from "jose";
import { sql } from "kysely";

import { waitForLockWaiter } from "./support/database.js";
import {
  type DatabaseName,
  DATABASES,
  Deployment,
  NEW_PASSWORD,
  PASSWORD,
  waitUntil,
} from "./support/deployment.js";
import { type Destination, UserAgent } from "./support/user-agent.js";

function defineTests(deployment: Deployment, database: DatabaseName): void {
  /** Makes the requests of the login page, and returns its response. */
  async function submitLogin(agent: UserAgent, email: string, { page }: Destination) {
    const proof = await deployment.prove(await deployment.getUsername(email), PASSWORD);
    const authorizationRequest = page?.name === "login" ? page.authorizationRequest : assert.fail();
    return agent.post("login", { ...proof, authorizationRequest });
  }

  async function reload(changes: object): Promise<void> {
    const path = join(deployment.directory, "secrets.json");
    writeFileSync(path, JSON.stringify({ ...JSON.parse(readFileSync(path, "utf8")), ...changes }));
    const countReloads = () =>
      deployment.readLog().filter(({ message }) => String(message).includes("reload")).length;
    const expectedCount = countReloads() + deployment.routes.instancePorts.length;
    deployment.signalInstances("SIGHUP");
    await waitUntil("each instance has reloaded", () => countReloads() === expectedCount);
  }

  it("a login's response has the code, and ends its request", async () => {
    const [user, agent] = [await deployment.createUser(), new UserAgent(deployment)];
    const destination = await agent.authorize({ state: "a&b" });
    const url = new URL((await submitLogin(agent, user.email, destination)).location ?? "");
    assert.equal(url.searchParams.get("state"), "a&b");
    assert.equal((await agent.fetchUserinfo(await agent.redeem({ url }))).sub, user.subject);
    assert.equal((await agent.navigate(destination.url)).page?.name, "account");
  });

  /** Returns a login's own code, which the operators' lease covers for the next seconds. */
  async function obtainLeasedCode() {
    const [user, agent] = [await deployment.createUser(), new UserAgent(deployment)];
    const { location = "" } = await submitLogin(agent, user.email, await agent.authorize());
    return { user, agent, callback: { url: new URL(location) } };
  }

  it("a login's code is redeemed once, also by concurrent requests", async () => {
    const { agent, callback } = await obtainLeasedCode();
    const results = await Promise.all(Array.from({ length: 8 }, () => agent.redeem(callback)));
    const successes = results.filter(({ error }) => error !== "invalid_grant");
    assert.equal(successes.length, 1);
    assert.equal((await agent.fetchUserinfo(successes[0] ?? {})).status, 401);
  });

  for (const [cause, statement] of Object.entries({
    "the session's end": "sessions SET account_id = NULL WHERE account_id",
    "the session's expiry": "sessions SET expiry_time = 0 WHERE account_id",
    "the end of the account's epoch": "accounts SET session_epoch = session_epoch + 1 WHERE id",
    "the account's deletion": "accounts SET email = NULL WHERE id",
  })) {
    it(`a login's code is refused after ${cause}`, async () => {
      const { user, agent, callback } = await obtainLeasedCode();
      await sql`UPDATE ${sql.raw(statement)} = ${user.subject}`.execute(deployment.database);
      assert.equal((await agent.redeem(callback)).error, "invalid_grant");
    });
  }

  it("a login's code is refused after another program's change of the password", async () => {
    const { user, agent, callback } = await obtainLeasedCode();
    const username = await deployment.getUsername(user.email);
    await (await deployment.createClient()).changePassword(username, PASSWORD, NEW_PASSWORD);
    assert.equal((await agent.redeem(callback)).error, "invalid_grant");
  });

  it("a login as another user than the hint's gives an error", async () => {
    const [first, second] = [await deployment.createUser(), await deployment.createUser()];
    const { id_token = "" } = await (await deployment.logIn(first)).obtainTokens();
    const agent = new UserAgent(deployment);
    const destination = await agent.authorize({ id_token_hint: id_token });
    const { email, location } = await submitLogin(agent, second.email, destination);
    assert.deepEqual([email, location], [second.email, undefined]);
    const { url } = await agent.navigate(destination.url);
    assert.equal(url.searchParams.get("error"), "login_required");
  });

  it("a request that exceeds a cookie keeps its state and nonce", async () => {
    const [user, agent] = [await deployment.createUser(), new UserAgent(deployment)];
    const [state, nonce] = [randomBytes(3000).toString("hex"), randomBytes(1000).toString("hex")];
    const destination = await agent.authorize({ state, nonce });
    for (const { value } of agent.cookies.values()) assert.ok(value.length <= 1024);
    await submitLogin(agent, user.email, destination);
    const callback = await agent.navigate(destination.url);
    assert.equal(callback.url.searchParams.get("state"), state);
    assert.equal(decodeJwt((await agent.redeem(callback)).id_token ?? "").nonce, nonce);
  });

  it("no sealed value serves another purpose", async () => {
    const agent = await deployment.logIn(await deployment.createUser());
    const { access_token = "", refresh_token = "" } = await agent.obtainTokens();
    const code = (await agent.authorize()).url.searchParams.get("code") ?? "";
    for (const text of [code, refresh_token]) {
      assert.equal((await agent.fetchUserinfo({ access_token: text })).status, 401);
    }
    for (const text of [code, access_token]) {
      assert.equal((await agent.refresh({ refresh_token: text })).error, "invalid_grant");
    }
  });

  it("userinfo refuses a token without openid, an expired one, and a removed client's", async () => {
    const agent = await deployment.logIn(await deployment.createUser());
    const emailTokens = await agent.redeem(await agent.authorize({ scope: "email" }));
    assert.equal(emailTokens.id_token, undefined);
    assert.equal((await agent.fetchUserinfo(emailTokens)).status, 403);

    const [tokens, unredeemed] = [await agent.obtainTokens(), await agent.authorize()];
    await deployment.stopInstances();
    await deployment.startInstances(3_601_000);
    assert.equal((await agent.fetchUserinfo(tokens)).status, 401);
    assert.equal((await agent.redeem(unredeemed)).error, "invalid_grant");

    const { clients } = deployment.config;
    await deployment.restartInstances({ clients: clients.slice(1) });
    assert.equal((await agent.fetchUserinfo(tokens)).status, 401);
    await deployment.restartInstances({ clients });
    assert.equal((await agent.fetchUserinfo(tokens)).status, 200);
  });

  it("a rotation of cookieKeys keeps refresh tokens, and a new lookupKey is refused", async () => {
    const agent = await deployment.logIn(await deployment.createUser());
    const tokens = await agent.obtainTokens();
    const text = readFileSync(join(deployment.directory, "secrets.json"), "utf8");
    const { cookieKeys, lookupKey } = JSON.parse(text) as {
      cookieKeys: string[];
      lookupKey: string;
    };
    const newKey = randomBytes(32).toString("base64url");
    await reload({ cookieKeys: [newKey], lookupKey: newKey });
    assert.equal(
      await deployment.readMetric("reload_failed"),
      deployment.routes.instancePorts.length,
    );
    assert.equal((await agent.fetchUserinfo(tokens)).status, 200);

    await reload({ cookieKeys: [newKey, ...cookieKeys], lookupKey });
    assert.equal((await agent.fetchUserinfo(tokens)).status, 200);
    await reload({ cookieKeys: [newKey] });
    assert.equal(await deployment.readMetric("reload_failed"), 0);
    assert.equal((await agent.fetchUserinfo(tokens)).status, 401);
    assert.equal((await agent.fetchUserinfo(await agent.refresh(tokens))).status, 200);
  });

  if (database === "SQLite") return;

  it("a redemption waits for a logout that has detached the session's grants", async () => {
    const { subject, ...user } = await deployment.createUser();
    const agent = await deployment.logIn(user);
    const destination = await agent.authorize();
    const logout = await deployment.database.startTransaction().execute();
    await sql`UPDATE sessions SET account_id = NULL WHERE account_id = ${subject}`.execute(logout);
    const redemption = agent.redeem(destination);
    await Promise.race([redemption, waitForLockWaiter(deployment.database, "%INTO grants%")]);
    await logout.commit().execute();
    assert.equal((await redemption).error, "invalid_grant");
  });
}

for (const database of DATABASES) {
  describe(`in ${database}`, () => {
    const deployment = new Deployment();
    before(() => deployment.start({ database, hasBrowser: false }));
    after(() => deployment.stop());
    defineTests(deployment, database);
  });
}
