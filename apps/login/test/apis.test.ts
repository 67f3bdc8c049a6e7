// Access tokens for APIs, through openid-client and jose.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { calculateJwkThumbprint, createRemoteJWKSet, decodeJwt, exportJWK, jwtVerify } from "jose";
import * as oidc from "openid-client";

import {
  CLIENT_SECRET,
  DATABASES,
  type DatabaseName,
  Deployment,
  waitUntil,
} from "./support/deployment.js";
import { RelyingParty } from "./support/openid-client.js";
import { UserAgent } from "./support/user-agent.js";

const [ORDERS, BILLING, ADMIN] = ["https://orders.example/", "urn:billing", "urn:admin"];
const APIS = [
  { resource: ORDERS, scopes: ["orders:read", "orders:write", "orders:delete", "audit"] },
  {
    resource: BILLING,
    scopes: ["billing:read", "audit"],
    signingAlgorithm: "ES256",
    tokenLifetimeSeconds: 120,
  },
  { resource: ADMIN, scopes: ["admin"] },
];
const resources = {
  [ORDERS]: ["orders:read", "orders:write", "audit"],
  [BILLING]: ["billing:read", "audit"],
};

function defineTests(database: DatabaseName): void {
  const deployment = new Deployment();
  let shop: RelyingParty;
  const connect = async (id: string) => (await RelyingParty.discover(deployment, id)).config;
  before(async () => {
    await deployment.start({ database, hasBrowser: false });
    const { clients } = deployment.config;
    const backEnd = { client_secret: CLIENT_SECRET, grant_types: ["client_credentials"] };
    const api = { client_secret: CLIENT_SECRET, grant_types: [] };
    clients.push(
      { ...clients[0], client_id: "shop", resources },
      { ...clients[0], client_id: "online", resources, grant_types: ["authorization_code"] },
      { ...backEnd, client_id: "job", resources },
      { ...backEnd, client_id: "bound", resources, dpop_bound_access_tokens: true },
      { ...api, client_id: "orders", introspection_resources: [ORDERS] },
      { ...api, client_id: "billing", introspection_resources: [BILLING] },
    );
    await deployment.restartInstances({ apis: APIS });
    shop = await RelyingParty.discover(deployment, "shop");
  });
  after(() => deployment.stop());

  async function createSession() {
    const user = await deployment.createUser();
    return { user, agent: await deployment.logIn(user) };
  }

  /** Checks `token` as RFC 9068 asks of an API. */
  function verifyToken(token: string, audience: string) {
    const keys = createRemoteJWKSet(new URL(shop.config.serverMetadata().jwks_uri ?? ""));
    const requiredClaims = ["sub", "client_id", "iat", "exp", "jti"];
    const options = { issuer: deployment.origin, audience, typ: "at+jwt", requiredClaims };
    return jwtVerify(token, keys, options);
  }

  async function introspect(clientId: string, token = "") {
    return oidc.tokenIntrospection(await connect(clientId), token);
  }

  it("a token has its API's audience and scopes, and serves the userinfo endpoint", async () => {
    const { user, agent } = await createSession();
    const scope = "openid email orders:read";
    const tokens = await shop.obtainTokens(agent, { scope, resource: ORDERS });
    const { payload, protectedHeader } = await verifyToken(tokens.access_token, ORDERS);
    assert.deepEqual(
      [protectedHeader.alg, payload.sub, payload.client_id, payload.scope, tokens.scope],
      ["RS256", user.subject, "shop", scope, scope],
    );
    assert.deepEqual([Number(payload.exp) - Number(payload.iat), tokens.expires_in], [600, 600]);
    assert.deepEqual([payload.auth_time, payload.amr], [tokens.claims()?.auth_time, ["pwd"]]);
    assert.equal(payload.acr, "urn:splitpass:acr:password");
    const claims = await oidc.fetchUserInfo(shop.config, tokens.access_token, user.subject);
    assert.equal(claims.email, user.email);
    await assert.rejects(verifyToken(tokens.access_token, BILLING), { claim: "aud" });
    const scopes = shop.config.serverMetadata().scopes_supported?.slice(3);
    assert.deepEqual(scopes, [...new Set(APIS.flatMap((api) => api.scopes))]);
  });

  it("a scope selects its API, and without openid the token serves only that", async () => {
    const { agent } = await createSession();
    const destination = await agent.authorize({ client_id: "shop", scope: "billing:read" });
    const tokens = await agent.redeem(destination, "shop");
    const { payload, protectedHeader } = await verifyToken(tokens.access_token ?? "", BILLING);
    assert.deepEqual(
      [protectedHeader.alg, payload.aud, Number(payload.exp) - Number(payload.iat)],
      ["ES256", BILLING, 120],
    );
    assert.equal(tokens.id_token, undefined);
    assert.equal((await agent.fetchUserinfo(tokens)).error, "insufficient_scope");
  });

  it("one grant gives a token for each of its APIs, and never more than it has", async () => {
    const { agent } = await createSession();
    const scope = "openid offline_access orders:read billing:read audit";
    const query = agent.createAuthorizationQuery({ client_id: "shop", scope, resource: ORDERS });
    query.append("resource", BILLING);
    const callback = await agent.navigate(`/oidc/authorize?${query}`);
    // The refusal leaves the code unused.
    assert.equal((await agent.redeem(callback, "shop")).error, "invalid_target");
    const checks = { pkceCodeVerifier: "v".repeat(43) };
    const tokens = await oidc.authorizationCodeGrant(shop.config, callback.url, checks, {
      resource: ORDERS,
    });
    assert.equal(tokens.scope, "openid offline_access orders:read audit");
    const refresh = (parameters: Record<string, string>) =>
      oidc.refreshTokenGrant(shop.config, tokens.refresh_token ?? "", parameters);
    for (const [parameters, audience, expected] of [
      [{ resource: BILLING }, BILLING, "openid offline_access billing:read audit"],
      [{ scope: "orders:read" }, ORDERS, "orders:read"],
      [{ scope: "audit", resource: BILLING }, BILLING, "audit"],
    ] as const) {
      const { access_token } = await refresh(parameters);
      assert.equal((await verifyToken(access_token, audience)).payload.scope, expected);
    }
    assert.doesNotMatch((await refresh({ scope: "openid" })).access_token, /\./);
    for (const [parameters, error] of [
      [{}, "invalid_target"],
      [{ resource: ADMIN }, "invalid_target"],
      [{ scope: "orders:write" }, "invalid_scope"],
      [{ scope: "audit" }, "invalid_scope"],
      [{ scope: "email orders:read" }, "invalid_scope"],
      [{ scope: "orders:read", resource: BILLING }, "invalid_scope"],
    ] as const) {
      await assert.rejects(refresh(parameters), { error }, JSON.stringify(parameters));
    }
  });

  it("a request for anything that it would not get is an error", async () => {
    const { agent } = await createSession();
    for (const [parameters, error] of [
      [{ resource: ADMIN }, "invalid_target"],
      [{ resource: "https://orders.example" }, "invalid_target"],
      [{ scope: "openid orders:delete" }, "invalid_scope"],
      [{ scope: "openid profile" }, "invalid_scope"],
      [{ scope: "openid audit" }, "invalid_scope"],
      [{ scope: "openid billing:read", resource: ORDERS }, "invalid_scope"],
      [{ scope: "", resource: ORDERS }, "invalid_scope"],
      [{ audience: ORDERS }, "invalid_request"],
      [{ claims: '{"userinfo":{"name":null}}' }, "invalid_request"],
      [{ client_id: "online", scope: "openid offline_access" }, "invalid_scope"],
      [{ client_id: "example", resource: ORDERS }, "invalid_target"],
      [{ client_id: "example", scope: "openid orders:read" }, "invalid_scope"],
    ] as const) {
      const { url } = await agent.authorize({ client_id: "shop", ...parameters });
      assert.equal(url.searchParams.get("error"), error, JSON.stringify(parameters));
    }
  });

  it("a client without new members may request unknown scopes, which the log reports", async () => {
    const { agent } = await createSession();
    const party = await RelyingParty.discover(deployment);
    const changes = { scope: "openid profile offline_access", resource: "urn:unknown" };
    const tokens = await party.obtainTokens(agent, changes);
    assert.deepEqual([tokens.scope, tokens.refresh_token], ["openid", undefined]);
    assert.doesNotMatch(tokens.access_token, /\./);
    await waitUntil("the log names the client", () =>
      deployment.readLog().some((it) => it.client === "example" && it.parameter === "scope"),
    );
  });

  it("only a token's client and its API can introspect it, until its session ends", async () => {
    const { user, agent } = await createSession();
    const tokens = await shop.obtainTokens(agent, { scope: "openid offline_access orders:read" });
    const opaque = await shop.obtainTokens(agent);
    const expected = { active: true, token_type: "Bearer", ...decodeJwt(tokens.access_token) };
    assert.deepEqual(await introspect("orders", tokens.access_token), expected);
    assert.deepEqual(await introspect("shop", tokens.access_token), expected);
    for (const [token, tokenType, scope] of [
      [opaque.access_token, "Bearer", "openid"],
      [tokens.refresh_token, undefined, tokens.scope],
    ]) {
      const answer = await introspect("shop", token);
      assert.deepEqual(
        [answer.active, answer.sub, answer.token_type, answer.scope],
        [true, user.subject, tokenType, scope],
      );
      assert.deepEqual(await introspect("orders", token), { active: false });
    }
    assert.deepEqual(await introspect("billing", tokens.access_token), { active: false });
    for (const client_id of ["native", "orders"]) {
      const form = { client_id, token: tokens.access_token };
      assert.equal((await agent.postForm("/oidc/introspect", form)).status, 401);
    }

    await agent.post("account/logout", { isEverywhere: false });
    for (const token of [tokens.access_token, tokens.refresh_token, opaque.access_token]) {
      assert.deepEqual(await introspect("shop", token), { active: false });
    }
  });

  it("no other JWT is an access token, and an access token is no hint", async () => {
    const { agent } = await createSession();
    const tokens = await shop.obtainTokens(agent, { scope: "openid orders:read" });
    const [header, , signature] = tokens.access_token.split(".");
    const claims = JSON.stringify({ ...decodeJwt(tokens.access_token), scope: "openid email" });
    const changed = [header, Buffer.from(claims).toString("base64url"), signature].join(".");
    for (const token of [changed, tokens.id_token, "a.b.c", "unknown"]) {
      assert.deepEqual(await introspect("shop", token), { active: false });
      assert.equal((await agent.fetchUserinfo({ access_token: token })).status, 401);
    }
    const changes = { id_token_hint: tokens.access_token };
    await assert.rejects(shop.obtainTokens(agent, changes), { error: "invalid_request" });
  });

  it("revoking a JWT ends its grant, and only its client can", async () => {
    const { agent } = await createSession();
    const tokens = await shop.obtainTokens(agent, { scope: "openid offline_access orders:read" });
    await assert.rejects(oidc.tokenRevocation(await connect("orders"), tokens.access_token));
    await oidc.tokenRevocation(shop.config, tokens.access_token);
    assert.equal((await introspect("orders", tokens.access_token)).active, false);
    const refresh = oidc.refreshTokenGrant(shop.config, tokens.refresh_token ?? "");
    await assert.rejects(refresh, { error: "invalid_grant" });
  });

  it("client credentials give a token without a user, which can be revoked", async () => {
    const job = await connect("job");
    const tokens = await oidc.clientCredentialsGrant(job, { resource: BILLING });
    assert.deepEqual([tokens.id_token, tokens.refresh_token], [undefined, undefined]);
    const { payload } = await verifyToken(tokens.access_token, BILLING);
    assert.deepEqual(
      [payload.sub, payload.client_id, payload.scope, payload.auth_time, payload.acr],
      ["job", "job", "billing:read audit", undefined, undefined],
    );
    const other = await oidc.clientCredentialsGrant(job, { scope: "billing:read" });
    assert.equal(other.scope, "billing:read");
    assert.equal((await new UserAgent(deployment).fetchUserinfo(other)).status, 403);
    await oidc.tokenRevocation(job, tokens.access_token);
    assert.equal((await introspect("billing", tokens.access_token)).active, false);
    assert.equal((await introspect("billing", other.access_token)).active, true);

    for (const [clientId, parameters, error] of [
      ["job", {}, "invalid_target"],
      ["job", { resource: ADMIN }, "invalid_target"],
      ["job", { scope: "orders:delete" }, "invalid_scope"],
      ["job", { scope: "openid orders:read" }, "invalid_scope"],
      ["shop", { scope: "orders:read" }, "unauthorized_client"],
      ["bound", { scope: "orders:read" }, "invalid_grant"],
    ] as const) {
      const request = oidc.clientCredentialsGrant(await connect(clientId), parameters);
      await assert.rejects(request, { error }, JSON.stringify(parameters));
    }
  });

  it("a DPoP token names its key", async () => {
    const [{ user, agent }, pair] = [await createSession(), await oidc.randomDPoPKeyPair()];
    const [bound, scope] = [await connect("bound"), "orders:read"];
    const cnf = { jkt: await calculateJwkThumbprint(await exportJWK(pair.publicKey)) };
    const options = { DPoP: oidc.getDPoPHandle(shop.config, pair) };
    const userTokens = await shop.obtainTokens(agent, { scope: `openid ${scope}` }, options);
    const clientOptions = { DPoP: oidc.getDPoPHandle(bound, pair) };
    const clientTokens = await oidc.clientCredentialsGrant(bound, { scope }, clientOptions);
    for (const { access_token } of [userTokens, clientTokens]) {
      const answer = await introspect("orders", access_token);
      assert.deepEqual([answer.token_type, answer.cnf], ["DPoP", cnf]);
    }
    await oidc.fetchUserInfo(shop.config, userTokens.access_token, user.subject, options);
    assert.equal((await agent.fetchUserinfo(userTokens)).status, 401);
  });

  it("a token is inactive after its lifetime", async () => {
    const job = await connect("job");
    const brief = await oidc.clientCredentialsGrant(job, { resource: BILLING });
    const lasting = await oidc.clientCredentialsGrant(job, { resource: ORDERS });
    await deployment.stopInstances();
    await deployment.startInstances(121_000);
    assert.equal((await introspect("job", brief.access_token)).active, false);
    assert.equal((await introspect("job", lasting.access_token)).active, true);
    await deployment.restartInstances();
  });

  it("no client gets ID tokens whose audience is an API", async () => {
    const setClient = (changes: object) => {
      const metadata = { ...deployment.config.clients[0], client_id: ADMIN, ...changes };
      writeFileSync(join(deployment.directory, "client.json"), JSON.stringify(metadata));
      const configPath = deployment.writeConfig({});
      return deployment.runCommand("set-client", "client.json", `--config=${configPath}`);
    };
    await assert.rejects(setClient({}), { stderr: /client_id: an API has this resource/ });
    await setClient({ grant_types: [], introspection_resources: [ADMIN] });
  });

  it("a grant ends when its client loses one of its scopes", async () => {
    const { agent } = await createSession();
    const tokens = await agent.obtainTokens();
    const { clients } = deployment.config;
    await deployment.restartInstances({
      clients: clients.with(0, { ...clients[0], scope: "openid offline_access" }),
    });
    const { error } = await agent.refresh(tokens);
    await deployment.restartInstances({ clients });
    assert.equal(error, "invalid_grant");
  });

  it("a reload adds an API, takes access away, and lets no client pose as a user", async () => {
    const { user, agent } = await createSession();
    const tokens = await shop.obtainTokens(agent, { scope: "openid offline_access orders:write" });
    const clients = deployment.config.clients.map((client) =>
      client.client_id === "shop" ? { ...client, resources: { "urn:new": [] } } : client,
    );
    const job = clients.find((client) => client.client_id === "job");
    clients.push({ ...job, client_id: user.subject });
    deployment.reloadInstances({ apis: [...APIS, { resource: "urn:new" }], clients });
    const isActive = async () => (await introspect("orders", tokens.access_token)).active;
    await waitUntil("the instance reloads", async () => !(await isActive()));
    const refresh = oidc.refreshTokenGrant(shop.config, tokens.refresh_token ?? "");
    await assert.rejects(refresh, { error: "invalid_grant" });
    const request = oidc.clientCredentialsGrant(await connect(user.subject), { resource: ORDERS });
    await assert.rejects(request, { error: "unauthorized_client" });
  });
}

describe("APIs", { concurrency: true }, () => {
  for (const name of DATABASES) describe(`in ${name}`, { concurrency: 1 }, () => defineTests(name));
});
