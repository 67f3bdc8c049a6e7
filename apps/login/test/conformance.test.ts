// Cases written from the OpenID Foundation's test plans Basic OP, RP-Initiated Logout and Back-Channel
// Logout. They are no certification. Unlike in those plans, a request needs PKCE or a nonce.

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  createRemoteJWKSet,
  decodeJwt,
  generateKeyPair,
  jwtVerify,
  SignJWT,
  UnsecuredJWT,
} from "jose";
import * as oidc from "openid-client";

import { CLIENT_SECRET, Deployment } from "./support/deployment.js";
import { OFFLINE_PARAMETERS, RelyingParty } from "./support/openid-client.js";
import { UserAgent } from "./support/user-agent.js";

const deployment = new Deployment();
let party: RelyingParty;
let otherParty: RelyingParty;
before(async () => {
  await deployment.start({
    database: "SQLite",
    hasBrowser: false,
    clientVariants: [{ client_id: "other" }],
  });
  party = await RelyingParty.discover(deployment);
  otherParty = await RelyingParty.discover(deployment, "other");
});
after(() => deployment.stop());

async function createSession() {
  const user = await deployment.createUser();
  return { user, agent: await deployment.logIn(user) };
}

describe("Basic OP", { concurrency: 4 }, () => {
  it("a login gives an ID token with a published key's id, and uncached responses", async () => {
    const [user, agent] = [await deployment.createUser(), new UserAgent(deployment)];
    const { url, redeem } = await party.createRequest({ state: "x".repeat(128) });
    const waiting = await agent.navigate(url);
    assert.equal(waiting.page?.name, "login");
    await deployment.logIn(user, agent);
    const response = (await agent.navigate(waiting.url)).url;
    assert.equal(response.searchParams.get("iss"), deployment.origin);
    const tokens = await redeem(response);
    assert.deepEqual([tokens.claims()?.sub, tokens.token_type], [user.subject, "bearer"]);
    assert.ok(tokens.expires_in);
    const jwksUrl = new URL(party.config.serverMetadata().jwks_uri ?? "");
    const { protectedHeader } = await jwtVerify(tokens.id_token ?? "", createRemoteJWKSet(jwksUrl));
    assert.equal(protectedHeader.alg, "RS256");
    const { keys } = (await (await fetch(jwksUrl)).json()) as { keys: Record<string, string>[] };
    assert.ok(keys.some(({ kid }) => kid && kid === protectedHeader.kid));
    assert.ok(keys.every((key) => !("d" in key || "k" in key)));
    const { headers } = await agent.postForm("/oidc/token", {});
    assert.match(headers["cache-control"] ?? "", /no-store/);
  });

  for (const [name, changes] of Object.entries<Record<string, string>>({
    "no nonce": { nonce: "" },
    "no state": { state: "" },
    "display=page": { display: "page" },
    "display=popup": { display: "popup" },
    "an unknown parameter": { extra: "foobar" },
    login_hint: { login_hint: "buffy@example.com" },
    ui_locales: { ui_locales: "se" },
    claims_locales: { claims_locales: "se" },
    acr_values: {
      acr_values: "urn:splitpass:acr:password urn:splitpass:acr:mfa phr",
    },
    "an essential claim": {
      claims: '{"userinfo":{"name":{"essential":true}}}',
    },
    "prompt=none": { prompt: "none" },
    "response_mode=query": { response_mode: "query" },
    "a state and a nonce of any characters": { state: '<"&+%2F é#>', nonce: '"\\ é' },
  })) {
    it(`a request with ${name} succeeds`, async () => {
      const { user, agent } = await createSession();
      assert.equal((await party.obtainTokens(agent, changes)).claims()?.sub, user.subject);
    });
  }

  it("a confidential client needs a nonce or PKCE, and cannot add PKCE later", async () => {
    const { agent } = await createSession();
    const changes = { code_challenge: "", code_challenge_method: "" };
    await party.obtainTokens(agent, changes);
    await assert.rejects(party.obtainTokens(agent, { ...changes, nonce: "" }), {
      error: "invalid_request",
    });
    const destination = await agent.navigate((await party.createRequest(changes)).url);
    assert.equal((await agent.redeem(destination)).error, "invalid_grant");
  });

  it("each scope gives only its claims, in any order", async () => {
    const { user, agent } = await createSession();
    for (const scope of [
      "openid",
      "openid profile",
      "openid address phone",
      "email openid",
      "openid profile email address phone",
    ]) {
      const { access_token } = await party.obtainTokens(agent, { scope });
      assert.deepEqual(await oidc.fetchUserInfo(party.config, access_token, user.subject), {
        sub: user.subject,
        ...(scope.includes("email") && { email: user.email, email_verified: true }),
      });
    }
  });

  it("userinfo takes its token in a POST's header or body, and challenges without one", async () => {
    const { user, agent } = await createSession();
    const { access_token } = await party.obtainTokens(agent);
    for (const { body } of [
      await agent.postForm("/oidc/userinfo", {}, { authorization: `Bearer ${access_token}` }),
      await agent.postForm("/oidc/userinfo", { access_token }),
    ]) {
      assert.deepEqual(JSON.parse(body), { sub: user.subject });
    }
    const { status, headers } = await agent.send("/oidc/userinfo", { authorization: "Bearer x" });
    assert.equal(status, 401);
    assert.match(headers["www-authenticate"] ?? "", /Bearer .*error="invalid_token"/);
  });

  for (const [name, changes, error] of [
    ["no response_type", { response_type: "" }, /^(invalid_request|unsupported_response_type)$/],
    ["plain PKCE", { code_challenge_method: "plain" }, /^invalid_request$/],
    ["prompt=none and no session", { prompt: "none" }, /^login_required$/],
    ["prompt=none login", { prompt: "none login" }, /^invalid_request$/],
    ["a request object", { request: new UnsecuredJWT({}).encode() }, /^request_not_supported$/],
    [
      "a request_uri",
      { request_uri: "https://client.example/request" },
      /^request_uri_not_supported$/,
    ],
  ] as const) {
    it(`a request with ${name} returns an error and its state`, async () => {
      const { url, redeem } = await party.createRequest(changes);
      await assert.rejects(redeem((await new UserAgent(deployment).navigate(url)).url), { error });
    });
  }

  it("an unlisted redirect URI or client gets an error page, and no redirect", async () => {
    const { agent } = await createSession();
    const uri = party.redirectUri;
    for (const changes of [
      ...[`${uri}/x`, `${uri}?x=1`, `${uri}#x`, uri.toUpperCase()].map((redirect_uri) => ({
        redirect_uri,
      })),
      { client_id: "unknown" },
    ]) {
      const { page } = await agent.navigate((await party.createRequest(changes)).url);
      assert.equal(page?.name, "message", JSON.stringify(changes));
    }
  });

  const LOGIN_DEMANDS: Record<string, string>[] = [
    { prompt: "login" },
    { max_age: "1" },
    { prompt: "select_account" },
  ];
  for (const changes of LOGIN_DEMANDS) {
    it(`${String(new URLSearchParams(changes))} shows the login page, and gives its time`, async () => {
      const { user, agent } = await createSession();
      const getLoginTime = async () =>
        (await party.obtainTokens(agent, { max_age: "10000" })).claims()?.auth_time ?? NaN;
      const firstTime = await getLoginTime();
      // `auth_time` counts seconds.
      await sleep(1100);
      assert.equal(await getLoginTime(), firstTime);
      const { url, redeem } = await party.createRequest(changes);
      const waiting = await agent.navigate(url);
      assert.equal(waiting.page?.name, "login");
      await deployment.logIn(user, agent);
      await redeem((await agent.navigate(waiting.url)).url);
      assert.ok((await getLoginTime()) > firstTime);
    });
  }

  it("prompt=none accepts the hint of the session's user, and of no other", async () => {
    const [own, other] = [await createSession(), await createSession()];
    const { id_token = "" } = await party.obtainTokens(own.agent);
    const changes = { prompt: "none", id_token_hint: id_token };
    assert.equal((await party.obtainTokens(own.agent, changes)).claims()?.sub, own.user.subject);
    await assert.rejects(party.obtainTokens(other.agent, changes), { error: "login_required" });
  });

  it("a request can be a POST, and its response a fragment or a form", async () => {
    const { agent } = await createSession();
    const posted = await party.createRequest({ response_mode: "fragment" });
    const { headers } = await agent.postForm(
      "/oidc/authorize",
      Object.fromEntries(posted.url.searchParams),
    );
    const { url } = await agent.navigate(headers.location ?? assert.fail());
    assert.equal(url.search, "");
    await posted.redeem(new URL(url.href.replace("#", "?")));

    const request = await party.createRequest({ response_mode: "form_post" });
    const { body } = await agent.send(request.url, { accept: "text/html" });
    const fields = [...body.matchAll(/<input [^>]*name="(\w+)" value="([^"]*)"/g)];
    const form = new URLSearchParams(
      fields.map(([, name = "", value = ""]): [string, string] => [name, value]),
    );
    await request.redeem(new Request(party.redirectUri, { method: "POST", body: form }));
  });

  it("a code works only for its client and redirect URI, and its reuse ends its tokens", async () => {
    const { agent } = await createSession();
    assert.equal((await agent.redeem(await agent.authorize(), "other")).error, "invalid_grant");
    const { url, redeem } = await party.createRequest();
    const moved = (await agent.navigate(url)).url;
    moved.pathname = "/other";
    await assert.rejects(redeem(moved), { error: "invalid_grant" });
    const response = (await agent.navigate(url)).url;
    const tokens = await redeem(response);
    await assert.rejects(redeem(response), { error: "invalid_grant" });
    assert.equal((await agent.fetchUserinfo(tokens)).status, 401);
  });

  it("a refresh keeps the ID token's claims, cannot widen its scope, and needs its client", async () => {
    const { agent } = await createSession();
    const first = await party.obtainTokens(agent, {
      ...OFFLINE_PARAMETERS,
      scope: "openid offline_access",
      max_age: "600",
    });
    const token = first.refresh_token ?? assert.fail();
    const second = await oidc.refreshTokenGrant(party.config, token);
    for (const name of ["iss", "sub", "aud", "auth_time", "sid"]) {
      assert.deepEqual(second.claims()?.[name], first.claims()?.[name] ?? assert.fail(name), name);
    }
    assert.notEqual(second.access_token, first.access_token);
    await assert.rejects(oidc.refreshTokenGrant(party.config, token, { scope: "openid email" }), {
      error: "invalid_scope",
    });
    await assert.rejects(oidc.refreshTokenGrant(otherParty.config, token), {
      error: "invalid_grant",
    });
    await oidc.tokenRevocation(otherParty.config, token).catch(() => undefined);
    await oidc.refreshTokenGrant(party.config, token);
    await oidc.tokenRevocation(party.config, token);
    await assert.rejects(oidc.refreshTokenGrant(party.config, token), { error: "invalid_grant" });
  });

  it("no token works as one of another kind", async () => {
    const { agent } = await createSession();
    const { access_token, refresh_token, id_token } = await agent.obtainTokens();
    const code = (await agent.authorize()).url.searchParams.get("code") ?? assert.fail();
    for (const token of [refresh_token, id_token, code]) {
      assert.equal((await agent.fetchUserinfo({ access_token: token })).status, 401);
    }
    for (const token of [access_token, id_token, code]) {
      assert.equal((await agent.refresh({ refresh_token: token })).error, "invalid_grant");
    }
  });
});

describe("RP-Initiated Logout", { concurrency: 4 }, () => {
  type Changes = Record<string, string | undefined>;
  const signHint = async (hint: string, alg: string, key: CryptoKey | Uint8Array) =>
    new SignJWT(decodeJwt(hint)).setProtectedHeader({ alg }).sign(key);
  /** Each has the changes to a complete request, and the query of its redirect, if it has one. */
  const CASES: [string, (hint: string, uri: string) => Changes | Promise<Changes>, string?][] = [
    ["all parameters", () => ({}), "?state=s"],
    ["no state", () => ({ state: undefined }), ""],
    ["no redirect URI", () => ({ post_logout_redirect_uri: undefined })],
    ["an unlisted redirect URI", (_, uri) => ({ post_logout_redirect_uri: `${uri}x` })],
    [
      "a query added to the redirect URI",
      (_, uri) => ({ post_logout_redirect_uri: `${uri}?foo=bar` }),
    ],
    ["no hint", () => ({ id_token_hint: undefined })],
    ["only a state", () => ({ id_token_hint: undefined, post_logout_redirect_uri: undefined })],
    ["an unsigned hint", (hint) => ({ id_token_hint: new UnsecuredJWT(decodeJwt(hint)).encode() })],
    [
      "a hint under the client's secret",
      async (hint) => ({
        id_token_hint: await signHint(hint, "HS256", Buffer.from(CLIENT_SECRET)),
      }),
    ],
    [
      "a hint under another key",
      async (hint) => ({
        id_token_hint: await signHint(hint, "RS256", (await generateKeyPair("RS256")).privateKey),
      }),
    ],
    ["a client_id and an invalid hint", () => ({ id_token_hint: "text", client_id: "example" })],
  ];
  for (const [name, getChanges, query] of CASES) {
    it(`with ${name} asks the user, and ${query === undefined ? "stays" : "returns"}`, async () => {
      const { agent } = await createSession();
      const { id_token: hint = "" } = await party.obtainTokens(agent);
      const uri = `${deployment.applicationUrl}/`;
      const url = new URL(party.config.serverMetadata().end_session_endpoint ?? "");
      const parameters = {
        id_token_hint: hint,
        post_logout_redirect_uri: uri,
        state: "s",
        ...(await getChanges(hint, uri)),
      };
      for (const [key, value] of Object.entries(parameters))
        if (value) url.searchParams.set(key, value);
      const { page } = await agent.navigate(url);
      assert.deepEqual(page, {
        name: "logout",
        ...(query !== undefined && { returnUrl: uri + query }),
      });
      await party.obtainTokens(agent, { prompt: "none" });
      await agent.post("account/logout", { isEverywhere: false });
      await assert.rejects(party.obtainTokens(agent, { prompt: "none" }), {
        error: "login_required",
      });
      const { url: end } = await agent.navigate(url);
      assert.equal(end.href, query === undefined ? `${deployment.origin}/logged-out` : uri + query);
    });
  }
});

it("Back-Channel Logout sends a token with the ID token's sub and sid", async () => {
  const metadata = party.config.serverMetadata();
  assert.ok(metadata.backchannel_logout_supported && metadata.backchannel_logout_session_supported);
  const { user, agent } = await createSession();
  const tokens = await party.obtainTokens(agent);
  await agent.post("account/logout", { isEverywhere: false });
  const token = await deployment.notices.waitForNotice(tokens);
  const { payload } = await jwtVerify(token, createRemoteJWKSet(new URL(metadata.jwks_uri ?? "")), {
    issuer: deployment.origin,
    audience: "example",
    subject: user.subject,
    typ: "logout+jwt",
    algorithms: ["RS256"],
    requiredClaims: ["iat", "exp", "jti", "sid", "events"],
  });
  assert.ok(!("nonce" in payload));
});
