// The levels that applications and the provider require, and the claims that report them.

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";

import { decodeJwt } from "jose";

import type { ConfigFile } from "./support/config.js";
import { DATABASES, Deployment, waitUntil } from "./support/deployment.js";
import {
  addSecurityKey,
  addTotp,
  createProtectedUser,
  enterPassword,
  MFA_ACR,
  PASSWORD_ACR,
  readFactorsPage,
  submitProof,
} from "./support/factors.js";
import { RelyingParty } from "./support/openid-client.js";
import { type Destination, type Tokens, UserAgent } from "./support/user-agent.js";

const UNMET = "unmet_authentication_requirements";

function readClaims({ id_token, error }: Tokens) {
  const { acr, amr } = decodeJwt(id_token ?? assert.fail(error));
  return [acr, amr];
}

function readStepUp({ page, url }: Destination) {
  return (page?.name === "factors" && page.stepUp) || assert.fail(`${url.href} is no step-up`);
}

for (const database of DATABASES) {
  describe(`levels in ${database}`, () => {
    const deployment = new Deployment();
    const clientVariants = [
      { client_id: "bank", minimum_acr: MFA_ACR },
      { client_id: "mail", default_acr_values: [MFA_ACR] },
    ];
    before(() => deployment.start({ database, hasBrowser: false, clientVariants }));
    after(() => deployment.stop());

    it("steps a session up to each level, and keeps each grant's own", async () => {
      const { agent } = await deployment.createConfirmedLogin();
      const passwordTokens = await agent.obtainTokens();
      assert.deepEqual(readClaims(passwordTokens), [PASSWORD_ACR, ["pwd"]]);

      let stepUp = readStepUp(await agent.authorize({ acr_values: MFA_ACR }));
      assert.deepEqual(readStepUp(await agent.navigate(stepUp.returnPath)), stepUp);
      await addTotp(agent);
      const tokens = await agent.redeem(await agent.navigate(stepUp.returnPath));
      assert.deepEqual(readClaims(tokens), [MFA_ACR, ["pwd", "otp", "mfa"]]);

      stepUp = readStepUp(await agent.authorize({ acr_values: "phr" }));
      await addSecurityKey(agent, deployment.origin);
      const amr = ["pwd", "pop", "mfa"];
      assert.deepEqual(readClaims(await agent.redeem(await agent.navigate(stepUp.returnPath))), [
        "phr",
        amr,
      ]);
      const party = await RelyingParty.discover(deployment);
      const levels = [PASSWORD_ACR, MFA_ACR, "phr"];
      assert.deepEqual(party.config.serverMetadata().acr_values_supported, levels);
      for (const [acr_values, expected] of [
        ["", "phr"],
        [MFA_ACR, MFA_ACR],
        [`unknown ${PASSWORD_ACR} ${MFA_ACR}`, MFA_ACR],
      ] as const) {
        const claims = (await party.obtainTokens(agent, { acr_values })).claims();
        assert.deepEqual([claims?.acr, claims?.amr], [expected, amr]);
      }
      assert.deepEqual(readClaims(await agent.refresh(passwordTokens)), [PASSWORD_ACR, ["pwd"]]);
    });

    it("raises a code's session only with a passkey", async () => {
      const user = await createProtectedUser(deployment);
      const key = await addSecurityKey(user.agent, deployment.origin);
      const agent = await enterPassword(deployment, user);
      assert.equal(await submitProof(agent, user.app.createCode()), "ok");
      const { returnPath } = readStepUp(await agent.authorize({ acr_values: "phr" }));
      assert.equal(await submitProof(agent, user.backupCodes[0]), "fresh_login_required");
      readStepUp(await agent.navigate(returnPath));
      assert.equal(await submitProof(agent, await key.createProof(agent)), "ok");
      assert.equal(readClaims(await agent.redeem(await agent.navigate(returnPath)))[0], "phr");
    });

    it("answers a level that cannot be met with an error", async () => {
      const agent = await deployment.logIn(await deployment.createUser());
      const readError = ({ url }: Destination) => url.searchParams.get("error");
      assert.equal(readError(await agent.authorize({ acr_values: "gold 2" })), UNMET);
      const silent = await agent.authorize({ acr_values: MFA_ACR, prompt: "none" });
      assert.equal(readError(silent), "interaction_required");
      const { returnPath } = readStepUp(await agent.authorize({ acr_values: MFA_ACR }));
      assert.equal(readError(await agent.navigate(returnPath.replace(/\?.*/, "/decline"))), UNMET);
      assert.equal((await agent.navigate(returnPath)).page?.name, "account");
    });

    it("refuses a level in the parameter claims, which it would not enforce", async () => {
      const agent = await deployment.logIn(await deployment.createUser());
      const readError = async (claims: object | string) => {
        const text = typeof claims === "string" ? claims : JSON.stringify(claims);
        return (await agent.authorize({ claims: text })).url.searchParams.get("error");
      };
      for (const acr of [{ essential: true, values: [MFA_ACR] }, { value: "phr" }]) {
        assert.equal(await readError({ id_token: { acr } }), UNMET);
      }
      assert.equal(await readError('{"id_token":{"acr":{"value":"phr"'), "invalid_request");
      assert.equal(await readError({ id_token: { acr: { essential: true }, email: null } }), null);
    });

    it("lets a request lower a client's default, but not its minimum", async () => {
      const user = await deployment.createUser();
      const agent = new UserAgent(deployment);
      const { page, url } = await agent.authorize({ client_id: "bank", acr_values: PASSWORD_ACR });
      const authorizationRequest = page?.name === "login" ? page.authorizationRequest : undefined;
      assert.ok(authorizationRequest);
      const proof = await deployment.prove(await deployment.getUsername(user.email), user.password);
      const { email, location } = await agent.post("login", { ...proof, authorizationRequest });
      assert.deepEqual([email, location], [user.email, undefined]);
      assert.equal(readStepUp(await agent.navigate(url)).acr, MFA_ACR);
      assert.equal(readStepUp(await agent.authorize({ client_id: "mail" })).acr, MFA_ACR);
      const response = await agent.authorize({ client_id: "mail", acr_values: PASSWORD_ACR });
      assert.equal(readClaims(await agent.redeem(response, "mail"))[0], PASSWORD_ACR);
    });

    it("takes both factors anew for prompt=login, and keeps the session until then", async () => {
      const user = await createProtectedUser(deployment);
      const { agent } = user;
      const tokens = await agent.obtainTokens();
      await enterPassword(deployment, user, agent);
      const { url } = await agent.authorize({ prompt: "login" });
      assert.equal(await submitProof(agent, user.backupCodes[0]), "ok");
      assert.equal((await agent.navigate(url)).page?.name, "login", "the password is too old");
      await enterPassword(deployment, user, agent);
      assert.equal((await agent.navigate(url)).page?.name, "login", "the factor is too old");
      assert.equal((await agent.refresh(tokens)).error, undefined);
      assert.equal(await submitProof(agent, user.backupCodes[1]), "ok");
      assert.equal(readClaims(await agent.redeem(await agent.navigate(url)))[0], MFA_ACR);
      assert.equal((await agent.refresh(tokens)).error, undefined);
    });

    it("lowers the session's level with the removal of the last factor", async () => {
      const { agent } = await createProtectedUser(deployment);
      const id = (await readFactorsPage(agent)).factors[0]?.id ?? "";
      assert.deepEqual(await agent.post("account/factors/remove", { id }), {});
      readStepUp(await agent.authorize({ acr_values: MFA_ACR }));
    });

    it("keeps the last factor once a reload has made it required", async () => {
      const { agent } = await createProtectedUser(deployment);
      const id = (await readFactorsPage(agent)).factors[0]?.id ?? "";
      const reload = async (factors: ConfigFile["factors"]) => {
        const countReloads = () =>
          deployment.readLog().filter((it) => it.message === "reloaded").length;
        const count = countReloads() + deployment.routes.instancePorts.length;
        deployment.reloadInstances({ factors });
        await waitUntil("all instances reload", () => countReloads() === count);
      };
      await reload({ minimumAcr: MFA_ACR });
      const { code } = await agent.post("account/factors/remove", { id });
      await reload({});
      assert.equal(code, "factor_required");
    });

    it("applies the provider's new settings, also to earlier sessions, requests and tokens", async () => {
      const { agent, ...user } = await deployment.createConfirmedLogin();
      const [tokens, response] = [await agent.obtainTokens(), await agent.authorize()];
      const otherAgent = new UserAgent(deployment);
      const { url } = await otherAgent.authorize();
      await deployment.restartInstances({ factors: { minimumAcr: MFA_ACR, wrongCodesPerDay: 1 } });
      assert.equal((await agent.refresh(tokens)).error, "invalid_grant");
      assert.equal((await agent.redeem(response)).error, "invalid_grant");
      await deployment.logIn(user, otherAgent);
      readStepUp(await otherAgent.navigate(url));
      readStepUp(await agent.authorize());
      const { app } = await addTotp(agent);
      assert.equal(readClaims(await agent.refresh(await agent.obtainTokens()))[0], MFA_ACR);
      const id = (await readFactorsPage(agent)).factors[0]?.id ?? "";
      assert.equal((await agent.post("account/factors/remove", { id })).code, "factor_required");
      await enterPassword(deployment, user, otherAgent);
      assert.equal(await submitProof(otherAgent, app.createWrongCode()), "wrong_code");
      assert.equal(await submitProof(otherAgent, app.createCode()), "codes_limited");
    });
  });
}
