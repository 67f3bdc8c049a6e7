// Offline grants through openid-client, and their pages in Chromium.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, before, describe, it } from "node:test";

import { decodeJwt } from "jose";
import { sql } from "kysely";
import * as oidc from "openid-client";

import { checkView } from "./support/accessibility.js";
import {
  createAddress,
  DATABASES,
  type DatabaseName,
  Deployment,
  NATIVE_REDIRECT_URI,
  NEW_PASSWORD,
  PASSWORD,
  type User,
  waitUntil,
} from "./support/deployment.js";
import { submitForm, waitForHeading, waitForResult } from "./support/device.js";
import { getSessionId } from "./support/notices.js";
import { RelyingParty } from "./support/openid-client.js";
import { CODE_VERIFIER, type Tokens, type UserAgent } from "./support/user-agent.js";

const OFFLINE = { scope: "openid email offline_access" };
const RESOURCE = "urn:notes";
const HOUR_MS = 3_600_000;
const LIST_TITLE = "Your sessions and applications";

function defineTests(database: DatabaseName): void {
  const deployment = new Deployment();
  const loopbackServer = createServer((_, response) =>
    response.setHeader("content-type", "text/html").end("<h1>Return to the app</h1>"),
  );
  /** A public client with a claimed HTTPS URI, the same on loopback, and a confidential one. */
  let app: RelyingParty, desktopApp: RelyingParty, backEnd: RelyingParty;
  before(async () => {
    await deployment.start({ database });
    const { clients } = deployment.config;
    const claimedUri = "https://app.example/callback";
    clients.push(
      { ...clients[0], client_id: "back-end", offline_lifetime_hours: 2 },
      {
        client_id: "single-page",
        token_endpoint_auth_method: "none",
        grant_types: ["authorization_code", "refresh_token"],
        redirect_uris: [`http://127.0.0.1:${deployment.sparePort}/callback`],
        refresh_grace_seconds: 0,
      },
      {
        ...clients[1],
        client_id: "app",
        client_name: "Notes <i>",
        redirect_uris: [claimedUri, NATIVE_REDIRECT_URI, "http://127.0.0.1/callback"],
        offline_lifetime_hours: 2,
        resources: { [RESOURCE]: ["notes"] },
      },
    );
    const apis = [{ resource: RESOURCE, scopes: ["notes"] }];
    await deployment.restartInstances({ apis, sessionLifetimeHours: 1 });
    await once(loopbackServer.listen(deployment.sparePort, "127.0.0.1"), "listening");
    deployment.routes.otherPorts.push(deployment.sparePort);
    const { config } = await RelyingParty.discover(deployment, "app", oidc.None());
    app = new RelyingParty(config, claimedUri);
    desktopApp = new RelyingParty(config, `http://127.0.0.1:${deployment.sparePort}/callback`);
    backEnd = await RelyingParty.discover(deployment, "back-end");
  });
  after(() => (loopbackServer.close(), deployment.stop()));

  async function createGrant(party = app, changes = OFFLINE) {
    const user = await deployment.createUser();
    const agent = await deployment.logIn(user);
    return { user, agent, tokens: await party.obtainTokens(agent, changes) };
  }

  function refresh({ refresh_token = "" }: Tokens, party = app) {
    return oidc.refreshTokenGrant(party.config, refresh_token);
  }

  function assertRefused(tokens: Tokens, party = app): Promise<void> {
    return assert.rejects(refresh(tokens, party), { error: "invalid_grant" });
  }

  async function countOfflineRows({ subject }: User): Promise<number> {
    const query = sql`SELECT id FROM sessions
        WHERE account_id = ${subject} AND offline_client_id IS NOT NULL
      UNION ALL SELECT id FROM grants WHERE account_id = ${subject} AND id = sid`;
    return (await query.execute(deployment.database)).rows.length;
  }

  async function readList(agent: UserAgent) {
    const { page } = await agent.navigate("/account/sessions");
    return page?.name === "sessions" ? page.list : assert.fail(page?.name);
  }

  it("a grant outlives the browser's logout, of which its client gets one notice", async () => {
    const { user, agent, tokens } = await createGrant(backEnd);
    const online = await backEnd.obtainTokens(agent);
    const unchanged = await agent.obtainTokens();
    await agent.post("account/logout", { isEverywhere: false });
    await deployment.notices.waitForNotice(tokens);
    assert.equal((await agent.fetchUserinfo(online)).status, 401);
    assert.equal((await agent.refresh(unchanged)).error, "invalid_grant");
    assert.equal((await agent.fetchUserinfo(tokens)).sub, user.subject);
    const successor = await refresh(tokens, backEnd);
    assert.equal(getSessionId(successor), getSessionId(tokens));
    assert.equal(successor.claims()?.auth_time, tokens.claims()?.auth_time);

    assert.equal(await countOfflineRows(user), 2);
    await oidc.tokenRevocation(backEnd.config, successor.refresh_token ?? "");
    await assertRefused(successor, backEnd);
    await waitUntil("the rows are deleted", async () => (await countOfflineRows(user)) === 0);
    assert.deepEqual(new Set(deployment.notices.acceptedIds), new Set([getSessionId(tokens)]));
  });

  const changePassword = async ({ email }: User) => {
    const client = await deployment.createClient();
    await client.changePassword(await deployment.getUsername(email), PASSWORD, NEW_PASSWORD);
  };
  for (const [cause, endGrants] of Object.entries<(user: User) => Promise<unknown>>({
    "a logout everywhere": async (user) =>
      (await deployment.logIn(user)).post("account/logout", { isEverywhere: true }),
    "another program's change of the password": changePassword,
    "a login with a new password": async (user) => {
      await changePassword(user);
      await deployment.logIn({ ...user, password: NEW_PASSWORD });
    },
    "a suspension": ({ email }) => deployment.runCommand("suspend-account", email),
    "a required new password": ({ email }) => deployment.runCommand("require-new-password", email),
    "a deletion": async (user) => {
      const proof = await deployment.prove(await deployment.getUsername(user.email), PASSWORD);
      await (await deployment.logIn(user)).post("account/delete", proof);
    },
  })) {
    it(`a grant ends with ${cause}`, async () => {
      const { user, agent, tokens } = await createGrant();
      await agent.post("account/logout", { isEverywhere: false });
      const successor = await refresh(tokens);
      await endGrants(user);
      await assertRefused(successor);
      assert.equal((await agent.fetchUserinfo(successor)).status, 401);
      await waitUntil("the rows are deleted", async () => (await countOfflineRows(user)) === 0);
    });
  }

  it("no grant outlives a logout everywhere that races its code", async () => {
    const user = await deployment.createUser();
    for (let round = 0; round < 5; round++) {
      const agent = await deployment.logIn(user);
      const codes = [];
      for (let index = 0; index < 8; index++) {
        codes.push(await agent.authorize({ client_id: "back-end", ...OFFLINE }));
      }
      const redemptions = codes.map((code) => agent.redeem(code, "back-end"));
      await Promise.race(redemptions);
      await agent.post("account/logout", { isEverywhere: true });
      for (const tokens of await Promise.all(redemptions)) {
        if (tokens.error) assert.equal(tokens.error, "invalid_grant");
        else await assertRefused(tokens, backEnd);
      }
    }
    await waitUntil("the rows are deleted", async () => (await countOfflineRows(user)) === 0);
  });

  it("a code gives one grant, which its reuse ends for good", async () => {
    const user = await deployment.createUser();
    const agent = await deployment.logIn(user);
    const code = await agent.authorize({ client_id: "back-end", ...OFFLINE });
    const replies = await Promise.all(
      Array.from({ length: 8 }, () => agent.redeem(code, "back-end")),
    );
    const successes = replies.filter(({ error }) => error !== "invalid_grant");
    assert.equal(successes.length, 1);
    await assertRefused(successes[0] ?? {}, backEnd);
    await waitUntil("the rows are deleted", async () => (await countOfflineRows(user)) === 0);
    assert.equal((await agent.redeem(code, "back-end")).error, "invalid_grant");
  });

  it("a client's 51st grant ends the least recently used one", async () => {
    const { agent, tokens } = await createGrant(backEnd);
    const [otherClient, used] = [
      await app.obtainTokens(agent, OFFLINE),
      await refresh(tokens, backEnd),
    ];
    const unused = [];
    for (let count = 0; count < 50; count++)
      unused.push(await backEnd.obtainTokens(agent, OFFLINE));
    await assertRefused(unused[0] ?? {}, backEnd);
    for (const kept of [used, unused[1] ?? {}]) await refresh(kept, backEnd);
    await refresh(otherClient);
    const { grants, isTruncated } = await readList(agent);
    assert.deepEqual([grants.length, isTruncated], [50, true]);
  });

  it("a single-page application refreshes from its origin, until the logout", async () => {
    await using device = await deployment.createDevice();
    const agent = await deployment.logIn(await deployment.createUser());
    await device.adoptCookies(agent);
    const client = { client_id: "single-page", redirect_uri: desktopApp.redirectUri };
    const query = agent.createAuthorizationQuery({ ...client, ...OFFLINE });
    const page = await device.open(`/oidc/authorize?${query}`);
    const requestTokens = (parameters: Record<string, string>) =>
      page.evaluate(
        async ([url, form]) =>
          (
            await fetch(url, { method: "POST", body: new URLSearchParams(form) })
          ).json() as Promise<Tokens>,
        [`${deployment.origin}/oidc/token`, { ...client, ...parameters }] as const,
      );
    const redeemCode = () => {
      const code = new URL(page.url()).searchParams.get("code") ?? assert.fail(page.url());
      return requestTokens({
        grant_type: "authorization_code",
        code,
        code_verifier: CODE_VERIFIER,
      });
    };
    const tryRefresh = ({ refresh_token = "" }: Tokens) =>
      requestTokens({ grant_type: "refresh_token", refresh_token });
    const reused = await redeemCode();
    assert.equal((await tryRefresh(reused)).error, undefined);
    assert.equal((await tryRefresh(reused)).error, "invalid_grant");

    await page.goto(`${deployment.origin}/oidc/authorize?${query}`);
    const successor = await tryRefresh(await redeemCode());
    assert.equal(successor.error, undefined);
    await agent.post("account/logout", { isEverywhere: false });
    assert.equal((await tryRefresh(successor)).error, "invalid_grant");
  });

  it("a native app gets a grant after a login or a click, on any loopback port", async () => {
    await using device = await deployment.createDevice();
    const { email, subject } = await deployment.createUser();
    const login = { "E-mail address": email, Password: PASSWORD };
    for (const [button, fields] of [["Log in", login], ["Continue"], ["Cancel"]] as const) {
      const { url, redeem } = await desktopApp.createRequest(OFFLINE);
      const page = await device.open(url.href);
      if (!fields) await checkView(page, "Continue to Notes <i>?");
      await submitForm(page, button, fields);
      await waitForHeading(page, "Return to the app");
      const tokens = redeem(new URL(page.url()));
      if (button === "Cancel") await assert.rejects(tokens, { error: "access_denied" });
      else assert.equal((await refresh(await tokens)).claims()?.sub, subject);
    }
  });

  it("an app's own scheme gets no grant without that request's click", async () => {
    const { user, agent } = await createGrant();
    const party = new RelyingParty(app.config, NATIVE_REDIRECT_URI);
    const silent = party.obtainTokens(agent, { ...OFFLINE, prompt: "none" });
    await assert.rejects(silent, { error: "consent_required" });
    const [first, second] = [
      await party.createRequest(OFFLINE),
      await party.createRequest(OFFLINE),
    ];
    const [own, other] = [await agent.navigate(first.url), await agent.navigate(second.url)];
    const requestId = own.page?.name === "consent" ? own.page.requestId : assert.fail();
    const answer = { requestId, isGranted: true };
    const stale = await agent.post("consent", { ...answer, email: createAddress() });
    assert.equal(stale.code, "login_required");
    await agent.post("consent", { ...answer, email: user.email });
    assert.equal((await agent.navigate(other.url)).page?.name, "consent");
    await refresh(await first.redeem((await agent.navigate(own.url)).url));
  });

  it("a user sees the sessions and grants, and ends each alone", async () => {
    const { user, agent, tokens } = await createGrant();
    const [otherTokens, online] = [
      await backEnd.obtainTokens(agent, OFFLINE),
      await agent.obtainTokens(),
    ];
    const successor = await refresh(tokens);
    await using device = await deployment.createDevice();
    await device.adoptCookies(await deployment.logIn(user));
    const page = await device.open("/account");
    await page.getByRole("link", { name: LIST_TITLE }).click();
    await checkView(page, LIST_TITLE);
    assert.equal(
      await page.locator("p#provider-reset").innerText(),
      "Example has never reset your password.",
    );
    const grant = page.getByRole("group", { name: "Notes <i>" });
    assert.match(await grant.innerText(), /127\.0\.0\.1\s+Last renewed: .+\s+Expires: /);
    await grant.getByRole("button", { name: "End access" }).click();
    await grant.waitFor({ state: "detached" });
    await assertRefused(successor);
    assert.equal((await agent.fetchUserinfo(online)).status, 200);

    await waitForHeading(page, LIST_TITLE);
    const session = page
      .getByRole("group", { name: "Another browser" })
      .filter({ hasText: "Notes" });
    await session.getByRole("button", { name: "Log out" }).click();
    await session.waitFor({ state: "detached" });
    assert.equal((await agent.fetchUserinfo(online)).status, 401);
    await deployment.notices.waitForNotice(online);
    await refresh(otherTokens, backEnd);
    await page.getByRole("group", { name: "This browser" }).waitFor();
    const { stdout } = await deployment.runCommand("show-account", user.email);
    assert.match(stdout, /session_ended[^]*grant_ended/);
  });

  it("nobody ends another account's session or grant", async () => {
    const [own, other] = [await createGrant(), await createGrant()];
    const expected = await readList(other.agent);
    for (const { id } of [...expected.sessions, ...expected.grants]) {
      assert.deepEqual(await own.agent.post("account/end-session", { id }), {});
      assert.equal((await deployment.post("account/end-session", { id })).code, "login_required");
    }
    assert.deepEqual(await readList(other.agent), expected);
    assert.equal(expected.grants.length, 1);
  });

  it("the list shows the provider's last reset, also after a later change", async () => {
    const user = await deployment.createUser();
    await using device = await deployment.createDevice();
    const startTime = Date.now();
    const page = await device.open(await deployment.requestLink("forgot-password", user.email));
    await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
    await device.continueFlow(page);
    await page.goto(`${deployment.origin}/account/sessions`);
    assert.equal(await waitForResult(page), LIST_TITLE);
    const text = await page.locator("#provider-reset").innerText();
    assert.match(text, /^Last reset by Example: .*20\d\d.* That reset set your current password/);

    const [client, username] = [
      await deployment.createClient(),
      await deployment.getUsername(user.email),
    ];
    await client.changePassword(username, NEW_PASSWORD, PASSWORD);
    const { providerReset } = await readList(await deployment.logIn(user));
    assert.equal(providerReset?.isCurrentPassword, false);
    assert.ok(startTime <= Number(providerReset.time) && Number(providerReset.time) <= Date.now());
  });

  describe("as time passes", () => {
    async function setClockOffset(offsetMs: number): Promise<void> {
      await deployment.stopInstances();
      await deployment.startInstances(offsetMs);
    }
    after(() => deployment.restartInstances());

    it("a refresh can be retried for a minute, and a later reuse ends the grant", async () => {
      const [reused, kept, confidential] = [
        await createGrant(),
        await createGrant(),
        await createGrant(backEnd),
      ];
      const unchanged = await reused.agent.obtainTokens();
      const [, keptSuccessor] = [await refresh(reused.tokens), await refresh(kept.tokens)];
      await refresh(confidential.tokens, backEnd);
      const introspect = () =>
        oidc.tokenIntrospection(backEnd.config, confidential.tokens.refresh_token ?? "");
      assert.equal((await introspect()).active, true);
      await reused.agent.refresh(unchanged);
      await setClockOffset(35_000);
      const successor = await refresh(reused.tokens);

      // The retry has not extended the period.
      await setClockOffset(61_000);
      await assertRefused(reused.tokens);
      await assertRefused(successor);
      assert.equal((await introspect()).active, false);
      await assertRefused(confidential.tokens, backEnd);
      await refresh(keptSuccessor);
      assert.equal((await reused.agent.refresh(unchanged)).error, undefined);
      const { stdout } = await deployment.runCommand("show-account", reused.user.email);
      assert.match(stdout, /refresh_token_reused/);
    });

    it("a grant outlives its session's expiry, and ends with its own", async () => {
      await setClockOffset(0);
      const { agent, tokens } = await createGrant(app, { scope: "openid offline_access notes" });
      const expiryTime = (await readList(agent)).grants[0]?.expiryTime ?? 0;
      assert.ok(Math.abs(expiryTime - Date.now() - 2 * HOUR_MS) < 60_000);
      await setClockOffset(2 * HOUR_MS - 300_000);
      assert.equal((await agent.navigate("/account")).page?.name, "login");
      const successor = await refresh(tokens);
      assert.equal(decodeJwt(successor.access_token).exp, Math.floor(expiryTime / 1000));
      await setClockOffset(2 * HOUR_MS);
      await assertRefused(successor);
    });
  });
}

describe("offline access", { concurrency: true }, () => {
  for (const name of DATABASES) describe(`in ${name}`, { concurrency: 1 }, () => defineTests(name));
});
