// Second factors at the API: no flow gets past one, and each proof works once.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { sql } from "kysely";

import {
  createAddress,
  DATABASES,
  Deployment,
  NEW_PASSWORD,
  waitUntil,
} from "./support/deployment.js";
import {
  addSecurityKey,
  addTotp,
  createProtectedUser,
  enterPassword,
  exportCredentials,
  readFactorsPage,
  SecurityKey,
  submitProof,
  TotpApp,
} from "./support/factors.js";
import { UserAgent } from "./support/user-agent.js";

const WRONG_CODES_PER_DAY = 12;

for (const database of DATABASES) {
  describe(`second factors in ${database}`, { concurrency: 4 }, () => {
    const deployment = new Deployment();
    const clientVariants = [{ client_id: "offline", offline_lifetime_hours: 24 }];
    before(() => deployment.start({ database, hasBrowser: false, clientVariants }));
    after(() => deployment.stop());

    /** Tries everything that a session allows. */
    async function assertHasNoSession(agent: UserAgent): Promise<void> {
      assert.equal((await agent.authorize()).page?.name, "login");
      const { url } = await agent.authorize({ prompt: "none" });
      assert.equal(url.searchParams.get("error"), "login_required");
      for (const path of ["/account", "/account/factors", "/save-code"]) {
        assert.equal((await agent.navigate(path)).page?.name, "login", path);
      }
      for (const { code } of [
        await agent.post("account/factors/start", { kind: "totp" }),
        await agent.post("account/factors/remove", { id: "any" }),
        await agent.post("account/factors/backup-codes", {}),
        await agent.post("account/change-ticket", {}),
        await agent.post("account/code-ticket", {}),
        await agent.post("account/logout", { isEverywhere: true }),
      ]) {
        assert.equal(code, "login_required");
      }
    }

    async function assertNeedsFactor(agent: UserAgent, code?: string): Promise<void> {
      await assertHasNoSession(agent);
      assert.equal(await submitProof(agent, code), "ok");
      assert.ok((await agent.obtainTokens()).id_token);
    }

    async function listEvents(accountId: string): Promise<string[]> {
      const rows = await deployment.database
        .selectFrom("events")
        .selectAll()
        .where("account_id", "=", accountId)
        .execute();
      return rows.map(({ type }) => type);
    }

    async function readRows(accountId: string) {
      const query = sql<{ id: string; kind: string; secret: string }>`
        SELECT * FROM factors WHERE account_id = ${accountId}`;
      return (await query.execute(deployment.database)).rows;
    }

    it("gives the password alone no session, code, new address or deletion", async () => {
      const user = await createProtectedUser(deployment);
      const agent = new UserAgent(deployment);
      const { page } = await agent.authorize();
      const authorizationRequest = page?.name === "login" ? page.authorizationRequest : undefined;
      assert.ok(authorizationRequest);
      await agent.post("link/claim", await deployment.requestLinkToken("login", user.email));
      await enterPassword(deployment, user, agent, { authorizationRequest });
      assert.ok(!agent.cookies.has("login-session"));
      const prove = () => deployment.prove(user.username, user.password);
      const request = { ...(await prove()), email: createAddress() };
      assert.equal((await agent.post("account/address", request)).code, "login_required");
      assert.equal((await agent.post("account/delete", await prove())).code, "login_required");
      await assertNeedsFactor(agent, user.app.createCode());
    });

    it("gives a factor alone no session", async () => {
      const user = await createProtectedUser(deployment);
      await enterPassword(deployment, user);
      const agent = new UserAgent(deployment);
      assert.equal(await submitProof(agent, user.app.createCode()), "login_required");
    });

    it("asks for the factor after a login link", async () => {
      const user = await createProtectedUser(deployment);
      const link = await deployment.requestLinkToken("login", user.email);
      const agent = await enterPassword(deployment, user, undefined, link);
      await assertNeedsFactor(agent, user.app.createCode());
    });

    for (const kind of ["forgot-password", "sign-up"] as const) {
      it(`asks for the factor after a reset by a ${kind} link`, async () => {
        const { email, username, app } = await createProtectedUser(deployment);
        const [agent, client] = [new UserAgent(deployment), await deployment.createClient()];
        const link = await deployment.requestLinkToken(kind, email);
        const { tickets } = await agent.post("link/claim", link);
        await client.reset(username, undefined, NEW_PASSWORD, { ticket: tickets.reset });
        await enterPassword(deployment, { email, password: NEW_PASSWORD }, agent, link);
        await assertNeedsFactor(agent, app.createCode());
      });
    }

    it("asks for the factor after a required new password, which ends a pending login", async () => {
      const user = await createProtectedUser(deployment);
      const { email, username, app, backupCodes } = user;
      const agent = await enterPassword(deployment, user);
      await deployment.runCommand("require-new-password", email);
      assert.equal(await submitProof(agent, backupCodes[0]), "login_required");
      const link = await deployment.requestLinkToken("forgot-password", email);
      const { tickets } = await agent.post("link/claim", link);
      const client = await deployment.createClient();
      await client.reset(username, undefined, NEW_PASSWORD, { ticket: tickets.reset });
      await enterPassword(deployment, { email, password: NEW_PASSWORD }, agent, link);
      await assertNeedsFactor(agent, app.createCode());
    });

    it("gives a deleted account's pending login and grants nothing of the address's next account", async () => {
      const user = await createProtectedUser(deployment);
      const pending = await enterPassword(deployment, user);
      const parameters = { client_id: "offline", scope: "openid offline_access" };
      const tokens = await user.agent.redeem(await user.agent.authorize(parameters), "offline");
      await deployment.runCommand("erase-account", user.email);
      await pending.post("link/claim", await deployment.requestLinkToken("sign-up", user.email));
      assert.equal(await submitProof(pending, user.backupCodes[0]), "login_required");
      await assertHasNoSession(pending);
      assert.equal((await pending.fetchUserinfo(tokens)).status, 401);
      await waitUntil("no row names the account", async () => {
        const tables = await deployment.database.introspection.getTables();
        const readTable = ({ name }: { name: string }) =>
          sql`SELECT * FROM ${sql.id(name)}`.execute(deployment.database);
        return !JSON.stringify(await Promise.all(tables.map(readTable))).includes(user.subject);
      });
    });

    it("asks an imported user for the factor after a sign-up link, which needs no old password", async () => {
      const [id, email] = [crypto.randomUUID(), createAddress()];
      const app = new TotpApp(Buffer.from("AbCdEfGhIj0123456789"));
      const credentials = exportCredentials(app, new SecurityKey(deployment.origin), [
        "A".repeat(12),
      ]);
      const path = join(deployment.directory, `${id}.json`);
      writeFileSync(path, JSON.stringify({ users: [{ id, email, credentials }] }));
      await deployment.runCommand("import-users", path);
      const [agent, client] = [new UserAgent(deployment), await deployment.createClient()];
      const link = await deployment.requestLinkToken("sign-up", email);
      const { username, tickets } = await agent.post("link/claim", link);
      await client.register(username, NEW_PASSWORD, { ticket: tickets.register });
      await enterPassword(deployment, { email, password: NEW_PASSWORD }, agent, link);
      await assertNeedsFactor(agent, app.createCode());
    });

    it("lets support remove all factors, on record", async () => {
      const user = await createProtectedUser(deployment);
      await deployment.runCommand("remove-factors", user.email);
      await assertHasNoSession(user.agent);
      assert.deepEqual(await readRows(user.subject), []);
      assert.ok((await listEvents(user.subject)).includes("factors_reset"));
      await deployment.waitForMessage(user.email, "A second factor was removed");
      await deployment.logIn(user, user.agent);
      const { code } = await user.agent.post("account/factors/start", { kind: "totp" });
      assert.equal(code, "link_required");
    });

    it("asks for the factor after a reset by the recovery code", async () => {
      const { email, username, recoveryCode, app } = await createProtectedUser(deployment);
      await (await deployment.createClient()).reset(username, recoveryCode, NEW_PASSWORD);
      const agent = await enterPassword(deployment, { email, password: NEW_PASSWORD });
      await assertNeedsFactor(agent, app.createCode());
    });

    it("asks for the factor after a new address, by a link or by support", async () => {
      const user = await createProtectedUser(deployment);
      const [email, lastEmail] = [createAddress(), createAddress()];
      const proof = await deployment.prove(user.username, user.password);
      assert.deepEqual(await user.agent.post("account/address", { ...proof, email }), {});
      const link = new URL(await deployment.waitForLink(email, 0)).hash.slice(1);
      const agent = await enterPassword(deployment, user, undefined, { link });
      await assertNeedsFactor(agent, user.app.createCode());
      await deployment.runCommand("set-address", email, lastEmail);
      await enterPassword(deployment, { ...user, email: lastEmail }, agent);
      await assertNeedsFactor(agent, user.backupCodes[0]);
    });

    it("ends a pending login with a logout, the account's sessions and a suspension", async () => {
      const user = await createProtectedUser(deployment);
      for (const endLogin of [
        (agent: UserAgent) => agent.post("account/logout", { isEverywhere: false }),
        () => deployment.runCommand("end-sessions", user.email),
        () => deployment.runCommand("suspend-account", user.email),
      ]) {
        const agent = await enterPassword(deployment, user);
        assert.equal((await agent.navigate("/second-factor")).page?.name, "second-factor");
        await endLogin(agent);
        assert.equal(await submitProof(agent, user.backupCodes[0]), "login_required");
        assert.equal((await agent.navigate("/second-factor")).page?.name, "login");
      }
    });

    it("starts no pending login that began before its browser's logout", async () => {
      const { username, password, agent } = await createProtectedUser(deployment);
      const proof = await deployment.prove(username, password);
      await agent.post("account/logout", { isEverywhere: false });
      assert.equal((await agent.post("login", proof)).code, "login_required");
    });

    it("does not complete one account's login with another's factor, or in its tab", async () => {
      const [victim, thief] = await Promise.all([
        createProtectedUser(deployment),
        createProtectedUser(deployment),
      ]);
      await addSecurityKey(victim.agent, deployment.origin);
      const key = await addSecurityKey(thief.agent, deployment.origin);
      const ownProof = await key.createProof(thief.agent);
      const agent = await enterPassword(deployment, victim, thief.agent);
      assert.equal(await submitProof(agent, thief.backupCodes[0]), "wrong_code");
      assert.equal(await submitProof(agent, ownProof), "ceremony_expired");
      assert.equal(await submitProof(agent, await key.createProof(agent)), "wrong_passkey");
      // The tab of the thief's own session raises only that.
      const { email } = await agent.post("factor/verify", {
        ...ownProof,
        username: thief.username,
      });
      assert.equal(email, thief.email);
      assert.equal((await agent.fetchUserinfo(await agent.obtainTokens())).sub, thief.subject);
    });

    it("accepts each code once, also from concurrent browsers at all instances", async () => {
      const user = await createProtectedUser(deployment);
      for (const code of [user.app.createCode(), user.backupCodes[0]]) {
        const agents = await Promise.all([0, 1, 2, 3].map(() => enterPassword(deployment, user)));
        const results = await Promise.all(agents.map((agent) => submitProof(agent, code)));
        assert.deepEqual(results.sort(), ["ok", "wrong_code", "wrong_code", "wrong_code"]);
      }
      await deployment.waitForMessage(user.email, "A backup code was used");
      const { factors } = await readFactorsPage(user.agent);
      assert.deepEqual(
        factors.map(({ kind, codeCount }) => [kind, codeCount]),
        [
          ["totp", null],
          ["backup-codes", 9],
        ],
      );
    });

    it("refuses the enrollment's code at a login, and its ceremony a second time", async () => {
      const user = await deployment.createConfirmedLogin();
      const { ceremony, setup } = await user.agent.post("account/factors/start", { kind: "totp" });
      const app = TotpApp.fromBase32(setup?.key ?? "");
      const add = async (code: string, name = "") =>
        (await user.agent.post("account/factors/add", { name, ceremony, code })).code;
      const code = app.createCode();
      assert.equal(await add(app.createWrongCode()), "wrong_code");
      assert.equal(await add(code, "é".repeat(65)), "invalid_request");
      assert.equal(await add(code, "a\0b"), "invalid_request");
      assert.equal(await add(code, "é".repeat(64)), undefined);
      assert.equal(await add(code), "ceremony_expired");
      assert.equal(await submitProof(await enterPassword(deployment, user), code), "wrong_code");
    });

    it("limits an account's wrong codes at all instances, also after a new password", async () => {
      const user = await createProtectedUser(deployment);
      const key = await addSecurityKey(user.agent, deployment.origin);
      const agents = await Promise.all([0, 1, 2, 3].map(() => enterPassword(deployment, user)));
      const guesses = agents.flatMap((agent) =>
        Array.from({ length: 8 }, () => submitProof(agent, user.app.createWrongCode())),
      );
      const results = await Promise.all(guesses);
      const countResults = (code: string) => results.filter((it) => it === code).length;
      assert.equal(countResults("wrong_code"), WRONG_CODES_PER_DAY);
      assert.equal(countResults("codes_limited"), results.length - WRONG_CODES_PER_DAY);
      await deployment.waitForMessage(user.email, "Too many wrong codes were entered");
      const events = await listEvents(user.subject);
      assert.equal(events.filter((type) => type === "wrong_factor").length, WRONG_CODES_PER_DAY);

      await (await deployment.createClient()).reset(user.username, user.recoveryCode, NEW_PASSWORD);
      const logIn = () => enterPassword(deployment, { ...user, password: NEW_PASSWORD });
      const agent = await logIn();
      assert.equal(await submitProof(agent, await key.createProof(agent)), "ok");
      assert.equal(await submitProof(await logIn(), user.backupCodes[0]), "ok");
      assert.equal(await submitProof(await logIn(), user.app.createCode()), "codes_limited");
    });

    it("accepts no app's code under the looser limit of backup codes", async () => {
      const user = await createProtectedUser(deployment);
      const [agent, code] = [await enterPassword(deployment, user), user.app.createCode()];
      for (const longCode of [`000${code}`, `${code}000`, `${code}éé`]) {
        assert.equal(await submitProof(agent, longCode), "wrong_code");
      }
      assert.equal(await submitProof(agent, code), "ok");
    });

    it("limits wrong backup codes", async () => {
      const user = await createProtectedUser(deployment);
      const agent = await enterPassword(deployment, user);
      const guesses = Array.from({ length: 15 }, () => submitProof(agent, "AAAA-AAAA-AAAA"));
      assert.ok((await Promise.all(guesses)).includes("codes_limited"));
    });

    it("refuses a replayed, phished, untouched, foreign or cloned passkey", async () => {
      const user = await deployment.createConfirmedLogin();
      const key = await addSecurityKey(user.agent, deployment.origin);
      const agent = await enterPassword(deployment, user);
      const impostor = Object.assign(new SecurityKey(deployment.origin), { id: key.id });
      for (const proof of [
        await key.createProof(agent, { origin: "http://localhost:1" }),
        await key.createProof(agent, { flags: 0 }),
        await impostor.createProof(agent),
        { ...(await key.createProof(agent)), credential: key.sign("A".repeat(43)) },
      ]) {
        assert.equal(await submitProof(agent, proof), "wrong_passkey");
      }
      await assertHasNoSession(agent);
      const proof = await key.createProof(agent);
      const otherAgent = await enterPassword(deployment, user);
      assert.equal(await submitProof(otherAgent, proof), "ceremony_expired");
      assert.equal(await submitProof(agent, proof), "ok");
      await enterPassword(deployment, user, agent);
      assert.equal(await submitProof(agent, proof), "ceremony_expired");
      key.counter = 5;
      assert.equal(await submitProof(agent, await key.createProof(agent)), "ok");
      assert.equal(
        await submitProof(otherAgent, await key.createProof(otherAgent)),
        "wrong_passkey",
      );
    });

    it("accepts an RSA passkey, as Windows Hello creates one, beside another", async () => {
      const user = await deployment.createConfirmedLogin();
      await addSecurityKey(user.agent, deployment.origin);
      const key = await addSecurityKey(user.agent, deployment.origin, true);
      const agent = await enterPassword(deployment, user);
      assert.equal(await submitProof(agent, await key.createProof(agent)), "ok");
    });

    it("starts the session with another code after a lost response", async () => {
      const user = await createProtectedUser(deployment);
      const agent = await enterPassword(deployment, user);
      assert.equal(await submitProof(agent, user.backupCodes[0]), "ok");
      agent.cookies.delete("login-session");
      await assertNeedsFactor(agent, user.backupCodes[1]?.toLowerCase().replaceAll("-", " "));
    });

    it("enrolls no factor above the session's level without an e-mailed link", async () => {
      const user = await deployment.createUser();
      const agent = await deployment.logIn(user);
      for (const kind of ["totp", "passkey"] as const) {
        assert.equal((await agent.post("account/factors/start", { kind })).code, "link_required");
      }
      assert.equal((await agent.post("account/factors/backup-codes", {})).code, "invalid_request");

      const protectedUser = await createProtectedUser(deployment);
      const phisher = await enterPassword(deployment, protectedUser);
      assert.equal(await submitProof(phisher, protectedUser.app.createCode()), "ok");
      const { code } = await phisher.post("account/factors/start", { kind: "passkey" });
      assert.equal(code, "link_required");
      assert.deepEqual((await readFactorsPage(phisher)).kindsNeedingLink, ["passkey"]);
      assert.deepEqual((await addTotp(phisher)).backupCodes, []);
      await addTotp(phisher);
      const reply = await phisher.post("account/factors/start", { kind: "totp" });
      assert.equal(reply.code, "too_many_factors");
    });

    it("removes no passkey for a code's session without an e-mailed link", async () => {
      const user = await createProtectedUser(deployment);
      await addSecurityKey(user.agent, deployment.origin);
      const phisher = await enterPassword(deployment, user);
      assert.equal(await submitProof(phisher, user.app.createCode()), "ok");
      const { factors } = await readFactorsPage(phisher);
      const removeFactor = async (kind: string) => {
        const id = factors.find((it) => it.kind === kind)?.id ?? "";
        return (await phisher.post("account/factors/remove", { id })).code;
      };
      assert.equal(await removeFactor("passkey"), "link_required");
      assert.equal(await removeFactor("totp"), undefined);
      assert.equal(await removeFactor("passkey"), "link_required");
      await phisher.post("link/claim", await deployment.requestLinkToken("login", user.email));
      assert.equal(await removeFactor("passkey"), undefined);
    });

    it("changes factors only after a fresh login, which includes a factor", async () => {
      const user = await createProtectedUser(deployment);
      const { agent, subject } = user;
      const id = (await readFactorsPage(agent)).factors[0]?.id ?? "";
      const { ceremony, setup } = await agent.post("account/factors/start", { kind: "totp" });
      const code = TotpApp.fromBase32(setup?.key ?? "").createCode();
      await sql`UPDATE sessions SET login_time = login_time - 901000
        WHERE account_id = ${subject}`.execute(deployment.database);
      await enterPassword(deployment, user, agent);
      for (const reply of [
        await agent.post("account/factors/start", { kind: "totp" }),
        await agent.post("account/factors/add", { name: "", ceremony, code }),
        await agent.post("account/factors/remove", { id }),
        await agent.post("account/factors/backup-codes", {}),
      ]) {
        assert.equal(reply.code, "fresh_login_required");
      }
      assert.equal(await submitProof(agent, user.app.createCode()), "ok");
      const { backupCodes } = await agent.post("account/factors/backup-codes", {});
      const otherAgent = await enterPassword(deployment, user);
      assert.equal(await submitProof(otherAgent, user.backupCodes[0]), "wrong_code");
      assert.equal(await submitProof(otherAgent, backupCodes[0]), "ok");
    });

    it("ends the other sessions, their tokens and a copied cookie with the first factor", async () => {
      const user = await deployment.createConfirmedLogin();
      const thief = await deployment.logIn(user);
      const [stolenTokens, ownTokens] = [
        await thief.obtainTokens(),
        await user.agent.obtainTokens(),
      ];
      const offlineParameters = { client_id: "offline", scope: "openid offline_access" };
      const offlineTokens = await thief.redeem(await thief.authorize(offlineParameters), "offline");
      const refreshOffline = () =>
        thief.requestTokens({
          client_id: "offline",
          grant_type: "refresh_token",
          refresh_token: offlineTokens.refresh_token ?? "",
        });
      assert.equal((await refreshOffline()).error, undefined);
      const unredeemedCode = await thief.authorize();
      const copy = new UserAgent(deployment);
      for (const [name, cookie] of user.agent.cookies) copy.cookies.set(name, cookie);
      await addTotp(user.agent);
      assert.equal((await thief.refresh(stolenTokens)).error, "invalid_grant");
      assert.equal((await refreshOffline()).error, "invalid_grant");
      assert.equal((await thief.redeem(unredeemedCode)).error, "invalid_grant");
      await assertHasNoSession(thief);
      await assertHasNoSession(copy);
      assert.equal((await user.agent.refresh(ownTokens)).error, undefined);
      await deployment.waitForMessage(user.email, "A second factor was added");
    });

    it("gives no lasting session to a login that races the first factor", async () => {
      const { username, password, agent } = await deployment.createConfirmedLogin();
      const proofs = [];
      while (proofs.length < 8) proofs.push(await deployment.prove(username, password));
      const enrollment = addTotp(agent);
      const thieves = [];
      for (const proof of proofs) {
        thieves.push(new UserAgent(deployment));
        await thieves.at(-1)?.post("login", proof);
      }
      await enrollment;
      for (const thief of thieves) assert.equal((await thief.authorize()).page?.name, "login");
    });

    it("ends the other sessions with a removal, and the backup codes with the last one", async () => {
      const user = await createProtectedUser(deployment);
      const { agent } = user;
      const key = await addSecurityKey(agent, deployment.origin);
      const lostDevice = await enterPassword(deployment, user);
      assert.equal(await submitProof(lostDevice, await key.createProof(lostDevice)), "ok");
      const removeFactor = async (kind: string) => {
        const { factors } = await readFactorsPage(agent);
        const id = factors.find((it) => it.kind === kind)?.id ?? "";
        assert.deepEqual(await agent.post("account/factors/remove", { id }), {});
      };
      await removeFactor("passkey");
      await assertHasNoSession(lostDevice);
      await enterPassword(deployment, user, lostDevice);
      assert.equal((await lostDevice.post("factor/challenge", {})).code, "wrong_passkey");
      await removeFactor("totp");
      assert.deepEqual((await readFactorsPage(agent)).factors, []);
      await deployment.logIn(user);
      await deployment.waitForMessage(user.email, "A second factor was removed");
    });

    it("stores each secret encrypted for its own row, and deletes it with the account", async () => {
      const [user, thief] = await Promise.all([
        createProtectedUser(deployment),
        createProtectedUser(deployment),
      ]);
      const rows = await readRows(user.subject);
      const stored = Buffer.concat(rows.map(({ secret }) => Buffer.from(secret, "base64url")));
      assert.equal(rows.length, 2);
      for (const plaintext of [user.app.key, user.app.key.join(), "hashes"]) {
        assert.ok(!stored.includes(plaintext) && !JSON.stringify(rows).includes(String(plaintext)));
      }
      await sql`UPDATE factors SET account_id = ${user.subject}
        WHERE account_id = ${thief.subject}`.execute(deployment.database);
      const agent = await enterPassword(deployment, user);
      assert.equal(await submitProof(agent, thief.app.createCode()), "internal_error");
      const proof = await deployment.prove(user.username, user.password);
      assert.equal((await user.agent.post("account/delete", proof)).code, undefined);
      assert.deepEqual(await readRows(user.subject), []);
    });
  });
}
