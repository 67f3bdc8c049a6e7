// A public client's refresh token rotates. A retry gets new tokens, and a reuse ends the grant.

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";

import { DATABASES, Deployment, NATIVE_REDIRECT_URI } from "./support/deployment.js";
import { TcpProxy } from "./support/proxy.js";
import { CODE_VERIFIER, type Tokens, UserAgent } from "./support/user-agent.js";

const CLIENT = { client_id: "native", redirect_uri: NATIVE_REDIRECT_URI };

for (const database of DATABASES) {
  describe(`a public client's refresh in ${database}`, () => {
    const deployment = new Deployment();
    before(() => deployment.start({ database, hasBrowser: false }));
    after(() => deployment.stop());

    async function requestTokens(parameters: Record<string, string>): Promise<Tokens> {
      const { body } = await new UserAgent(deployment).postForm("/oidc/token", parameters);
      return JSON.parse(body) as Tokens;
    }

    async function obtainTokens(agent?: UserAgent): Promise<Tokens> {
      agent ??= await deployment.logIn(await deployment.createUser());
      const scope = "openid offline_access";
      const { url } = await agent.authorize({ ...CLIENT, scope, prompt: "consent" });
      const code = url.searchParams.get("code") ?? assert.fail(url.href);
      const grant_type = "authorization_code";
      return requestTokens({ ...CLIENT, grant_type, code, code_verifier: CODE_VERIFIER });
    }

    function tryRefresh({ refresh_token = "" }: Tokens): Promise<Tokens> {
      return requestTokens({ client_id: "native", grant_type: "refresh_token", refresh_token });
    }

    async function refresh(tokens: Tokens): Promise<Tokens> {
      const successor = await tryRefresh(tokens);
      assert.equal(successor.error, undefined);
      assert.notEqual(successor.refresh_token ?? assert.fail(), tokens.refresh_token);
      assert.equal((await new UserAgent(deployment).fetchUserinfo(successor)).status, 200);
      return successor;
    }

    async function assertEndsGrant(reused: Tokens, current: Tokens): Promise<void> {
      assert.equal((await tryRefresh(reused)).error, "invalid_grant");
      assert.equal((await tryRefresh(current)).error, "invalid_grant");
      assert.equal((await new UserAgent(deployment).fetchUserinfo(current)).status, 401);
    }

    it("can be repeated after each lost response", async () => {
      let tokens = await obtainTokens();
      for (let count = 0; count < 3; count++) {
        await refresh(tokens);
        await refresh(tokens);
        tokens = await refresh(tokens);
      }
    });

    it("keeps the retry's tokens valid if the first request arrives after it", async () => {
      const tokens = await obtainTokens();
      const received = await refresh(tokens);
      await refresh(tokens);
      await refresh(await refresh(received));
    });

    it("ends the grant if a token returns after its successor was used", async () => {
      const tokens = await obtainTokens();
      await assertEndsGrant(tokens, await refresh(await refresh(tokens)));
    });

    it("ends the grant if two holders continue from one token", async () => {
      const tokens = await obtainTokens();
      const [owner, thief] = [await refresh(tokens), await refresh(tokens)];
      await assertEndsGrant(owner, await refresh(thief));
    });

    it("accepts at most one of a token's successors in simultaneous requests", async () => {
      const tokens = await obtainTokens();
      const successors = await Promise.all(Array.from({ length: 8 }, () => refresh(tokens)));
      const replies = await Promise.all(successors.map(tryRefresh));
      assert.ok(replies.filter(({ error }) => error !== "invalid_grant").length <= 1);
    });

    if (database === "SQLite") return;

    it("can be repeated after its database connection breaks at any statement", async () => {
      const url = new URL(deployment.config.database ?? "");
      await using proxy = await new TcpProxy(Number(url.port)).listen(deployment.sparePort);
      url.port = String(deployment.sparePort);
      await deployment.restartInstances({ database: url.href });
      const agent = await deployment.logIn(await deployment.createUser());
      let failureCount = 0;
      // The Node.js server's refresh sends about 20 chunks, among those of the background jobs.
      for (let lastIndex = 0; lastIndex < 30; lastIndex++) {
        const tokens = await refresh(await obtainTokens(agent));
        let index = 0;
        proxy.onRequest = ({ client }) => void (index++ === lastIndex && client.destroy());
        const { error } = await tryRefresh(tokens);
        proxy.onRequest = undefined;
        assert.notEqual(error, "invalid_grant");
        if (index > lastIndex) failureCount++;
        await refresh(await refresh(tokens));
      }
      assert.ok(failureCount > 0);
      await deployment.stopInstances();
    });
  });
}
