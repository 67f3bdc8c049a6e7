// Each method and algorithm that discovery advertises, through openid-client, and each with bad proofs.

import assert from "node:assert/strict";
import { hash, randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, before, describe, it } from "node:test";

import { calculateJwkThumbprint, exportJWK, generateKeyPair, type JWK, SignJWT } from "jose";
import * as oidc from "openid-client";

import { DATABASES, type DatabaseName, Deployment } from "./support/deployment.js";
import { createDpopProof } from "./support/dpop.js";
import { OFFLINE_PARAMETERS, RelyingParty } from "./support/openid-client.js";
import { type Tokens, UserAgent } from "./support/user-agent.js";

const SECRET = "a secret of 64 bytes, with a colon: and a plus sign + and a % too!";
const KEY_ALGORITHMS = ["RS256", "PS256", "ES256", "Ed25519", "EdDSA"];
const DPOP_ALGORITHMS = ["ES256", "Ed25519", "EdDSA"];
const SECRET_METHODS = {
  client_secret_basic: oidc.ClientSecretBasic,
  client_secret_post: oidc.ClientSecretPost,
  client_secret_jwt: oidc.ClientSecretJwt,
};

const keyPairs = await Promise.all(
  KEY_ALGORITHMS.map(async (alg) => {
    const { privateKey, publicKey } = await generateKeyPair(alg);
    return { alg, privateKey, publicKey, jwk: { ...(await exportJWK(publicKey)), kid: alg } };
  }),
);
const jwks = { keys: keyPairs.map(({ jwk }) => jwk) };
/** The library names Ed25519's algorithm in one way. */
const setAlgorithm = (alg: string) => ({
  [oidc.modifyAssertion]: (header: object) => void Object.assign(header, { alg }),
});

function defineTests(database: DatabaseName): void {
  const deployment = new Deployment();
  const keyServer = createServer((_, response) =>
    response.setHeader("content-type", "application/json").end(JSON.stringify(jwks)),
  );
  let agent: UserAgent;
  let subject: string;
  before(async () => {
    await once(keyServer.listen(0, "127.0.0.1"), "listening");
    const jwks_uri = `http://127.0.0.1:${(keyServer.address() as { port: number }).port}/`;
    const keyClient = { token_endpoint_auth_method: "private_key_jwt", client_secret: undefined };
    const clientVariants = [
      ...Object.keys(SECRET_METHODS).map((name) => ({
        client_id: name,
        client_secret: SECRET,
        token_endpoint_auth_method: name,
      })),
      { client_id: "jwks", ...keyClient, jwks },
      { client_id: "jwks_uri", ...keyClient, jwks_uri },
      { client_id: "none", token_endpoint_auth_method: "none", client_secret: undefined },
    ];
    await deployment.start({ database, hasBrowser: false, clientVariants });
    const user = await deployment.createUser();
    [agent, subject] = [await deployment.logIn(user), user.subject];
  });
  after(() => (keyServer.close().closeAllConnections(), deployment.stop()));

  async function runFlow(party: RelyingParty, options?: oidc.DPoPOptions) {
    const { refresh_token = "" } = await party.obtainTokens(agent, OFFLINE_PARAMETERS, options);
    const tokens = await oidc.refreshTokenGrant(party.config, refresh_token, undefined, options);
    await oidc.fetchUserInfo(party.config, tokens.access_token, subject, options);
    await oidc.tokenRevocation(party.config, tokens.refresh_token ?? refresh_token);
    await assert.rejects(oidc.fetchUserInfo(party.config, tokens.access_token, subject, options), {
      status: 401,
    });
    return tokens;
  }

  /** Returns the error of a refresh with a wrong token, which is `invalid_grant` after the authentication. */
  async function tryAuthentication(parameters: Record<string, string>, headers = {}) {
    const body = { grant_type: "refresh_token", refresh_token: "x", ...parameters };
    return (JSON.parse((await agent.postForm("/oidc/token", body, headers)).body) as Tokens).error;
  }

  for (const [name, createAuthentication] of Object.entries(SECRET_METHODS)) {
    it(`${name} works with the secret only`, async () => {
      await runFlow(await RelyingParty.discover(deployment, name, createAuthentication(SECRET)));
      const wrong = await RelyingParty.discover(
        deployment,
        name,
        createAuthentication(`${SECRET}x`),
      );
      await assert.rejects(wrong.obtainTokens(agent), { status: 401 });
      assert.equal(await tryAuthentication({ client_id: name }), "invalid_client");
    });
  }

  it("openid-client's default method works for a client with the default metadata", async () => {
    const metadata = { client_secret: SECRET };
    const execute = [oidc.allowInsecureRequests];
    const config = await oidc.discovery(
      new URL(deployment.origin),
      "client_secret_basic",
      metadata,
      undefined,
      { execute },
    );
    await runFlow(new RelyingParty(config, `${deployment.applicationUrl}/callback`));
  });

  it("a public client needs PKCE, also with a nonce", async () => {
    const party = await RelyingParty.discover(deployment, "none", oidc.None());
    await runFlow(party);
    const changes = { code_challenge: "", code_challenge_method: "" };
    await assert.rejects(party.obtainTokens(agent, changes), { error: "invalid_request" });
  });

  for (const { alg, privateKey } of keyPairs) {
    it(`private_key_jwt works with ${alg}, from jwks and from jwks_uri`, async () => {
      const authentication = oidc.PrivateKeyJwt({ key: privateKey, kid: alg }, setAlgorithm(alg));
      for (const id of ["jwks", "jwks_uri"])
        await runFlow(await RelyingParty.discover(deployment, id, authentication));
    });
  }

  it("an assertion works once, at any instance, and only with its own claims and key", async () => {
    const ownKey = keyPairs.find(({ alg }) => alg === "ES256")?.privateKey ?? assert.fail();
    const seconds = Math.floor(Date.now() / 1000);
    const sign = (changes = {}, key: CryptoKey | Uint8Array = ownKey, alg = "ES256") =>
      new SignJWT({
        iss: "jwks",
        sub: "jwks",
        aud: deployment.origin,
        jti: randomUUID(),
        exp: seconds + 120,
        ...changes,
      })
        .setProtectedHeader({ alg })
        .sign(key);
    const client_assertion_type = "urn:ietf:params:oauth:client-assertion-type:jwt-bearer";
    const present = (client_assertion: string) =>
      tryAuthentication({ client_id: "jwks", client_assertion_type, client_assertion });
    const assertion = await sign({ aud: `${deployment.origin}/oidc/token` });
    const errors = await Promise.all(Array.from({ length: 8 }, () => present(assertion)));
    assert.deepEqual(
      errors.filter((error) => error !== "invalid_client"),
      ["invalid_grant"],
    );
    for (const [name, invalid] of Object.entries({
      audience: sign({ aud: "https://other.example" }),
      issuer: sign({ iss: "jwks_uri" }),
      expiry: sign({ exp: seconds - 600 }),
      "no expiry": sign({ exp: undefined }),
      "no id": sign({ jti: undefined }),
      key: sign({}, (await generateKeyPair("ES256")).privateKey),
      algorithm: sign({}, Buffer.from(JSON.stringify(jwks)), "HS256"),
    })) {
      assert.equal(await present(await invalid), "invalid_client", name);
    }
  });

  for (const { alg, ...keyPair } of keyPairs.filter(({ alg }) => DPOP_ALGORITHMS.includes(alg))) {
    it(`DPoP works with ${alg}`, async () => {
      const party = await RelyingParty.discover(deployment, "none", oidc.None());
      const DPoP = oidc.getDPoPHandle(party.config, keyPair, setAlgorithm(alg));
      assert.equal((await runFlow(party, { DPoP })).token_type, "dpop");
    });
  }

  it("a token or a code that is bound by DPoP needs a fresh proof of its key", async () => {
    const party = await RelyingParty.discover(deployment, "none", oidc.None());
    const [own, other] = [
      await oidc.randomDPoPKeyPair("ES256", { extractable: true }),
      await oidc.randomDPoPKeyPair("ES256", { extractable: true }),
    ];
    const [ownKey, otherKey] = [await exportJWK(own.privateKey), await exportJWK(other.privateKey)];
    const useKey = (keyPair: oidc.CryptoKeyPair) => ({
      DPoP: oidc.getDPoPHandle(party.config, keyPair),
    });
    const parameters = { ...OFFLINE_PARAMETERS, dpop_jkt: await calculateJwkThumbprint(ownKey) };
    for (const options of [undefined, useKey(other)]) {
      await assert.rejects(party.obtainTokens(agent, parameters, options), { status: 400 });
    }
    const { access_token, refresh_token = "" } = await party.obtainTokens(
      agent,
      parameters,
      useKey(own),
    );

    const claims = {
      htm: "GET",
      htu: `${deployment.origin}/oidc/userinfo`,
      ath: hash("sha256", access_token, "base64url"),
    };
    const prove = (changes = {}, key: JWK = ownKey, header = {}) =>
      createDpopProof(key, { ...claims, ...changes }, header);
    const getStatus = async (dpop: string) =>
      (await agent.send("/oidc/userinfo", { authorization: `DPoP ${access_token}`, dpop })).status;
    const proof = await prove();
    assert.deepEqual([await getStatus(proof), await getStatus(proof)], [200, 401]);
    for (const [name, invalid] of Object.entries({
      method: prove({ htm: "POST" }),
      url: prove({ htu: `${deployment.origin}/oidc/token` }),
      token: prove({ ath: hash("sha256", "x", "base64url") }),
      "no token": prove({ ath: undefined }),
      past: prove({ iat: 1 }),
      future: prove({ iat: 2 ** 32 }),
      type: prove({}, ownKey, { typ: "JWT" }),
      key: prove({}, otherKey),
      signature: prove({}, otherKey, { jwk: await exportJWK(own.publicKey) }),
    })) {
      assert.equal(await getStatus(await invalid), 401, name);
    }
    assert.equal((await agent.fetchUserinfo({ access_token })).status, 401);
    for (const options of [undefined, useKey(other)]) {
      await assert.rejects(
        oidc.refreshTokenGrant(party.config, refresh_token, undefined, options),
        { status: 400 },
      );
    }
    await oidc.refreshTokenGrant(party.config, refresh_token, undefined, useKey(own));
  });

  for (const alg of ["ES256", "PS256"]) {
    it(`a client that asks for ${alg} gets it`, async () => {
      const { clients } = deployment.config;
      const metadata = { id_token_signed_response_alg: alg };
      await deployment.restartInstances({
        clients: [...clients, { ...clients[0], client_id: alg, ...metadata }],
      });
      await runFlow(await RelyingParty.discover(deployment, alg, undefined, metadata));
    });
  }

  it("discovery advertises only what these tests, `conformance`, `apis`, `branding` and `step-up` exercise", async () => {
    const metadata = (await RelyingParty.discover(deployment)).config.serverMetadata();
    const features = Object.entries(metadata).filter(
      ([name, value]) => name.endsWith("_supported") && value,
    );
    const sortLists = (entries: [string, unknown][]) =>
      Object.fromEntries(
        entries.map(([name, value]) => [
          name.replace("_supported", ""),
          Array.isArray(value) ? value.toSorted() : value,
        ]),
      );
    assert.deepEqual(
      sortLists(features),
      sortLists(
        Object.entries({
          scopes: OFFLINE_PARAMETERS.scope.split(" "),
          claims: ["sub", "email", "email_verified", "sid", "auth_time", "iss", "acr", "amr"],
          acr_values: ["urn:splitpass:acr:password", "urn:splitpass:acr:mfa", "phr"],
          subject_types: ["public"],
          ui_locales: ["de", "en"],
          response_types: ["code"],
          response_modes: ["query", "fragment", "form_post"],
          grant_types: ["authorization_code", "refresh_token", "client_credentials"],
          code_challenge_methods: ["S256"],
          id_token_signing_alg_values: ["RS256", "PS256", "ES256"],
          token_endpoint_auth_methods: [...Object.keys(SECRET_METHODS), "private_key_jwt", "none"],
          token_endpoint_auth_signing_alg_values: ["HS256", ...KEY_ALGORITHMS],
          dpop_signing_alg_values: DPOP_ALGORITHMS,
          authorization_response_iss_parameter: true,
          backchannel_logout: true,
          backchannel_logout_session: true,
        }),
      ),
    );
  });
}

describe("clients", { concurrency: true }, () => {
  for (const name of DATABASES) describe(`in ${name}`, { concurrency: 1 }, () => defineTests(name));
});
