// Requests that overlap, or that follow another browser's or support's action, in each database.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { BINARY, runCommand } from "../../../sdk/test/support/processes.js";
import {
  CONCURRENCY,
  createAddress,
  type DatabaseName,
  DATABASES,
  Deployment,
  NEW_PASSWORD,
  PASSWORD,
  waitUntil,
} from "./support/deployment.js";
import { createLegacyUser } from "./support/legacy.js";
import { getSessionId } from "./support/notices.js";
import { UserAgent } from "./support/user-agent.js";

/** Commits a change between the service's deletion and the cleanup, and returns after the cleanup. */
async function deleteBesideChange(deployment: Deployment) {
  const { email, subject, username, agent } = await deployment.createConfirmedLogin();
  await agent.post("account/delete", await deployment.prove(username, PASSWORD));
  await (await deployment.createClient()).changePassword(username, PASSWORD, NEW_PASSWORD);
  const { database } = deployment;
  await database
    .updateTable("accounts")
    .set({ cleanup_time: 0 })
    .where("id", "=", subject)
    .execute();
  const query = database.selectFrom("accounts").select("id").where("username", "=", username);
  const pendingQuery = query.where("cleanup_time", "is not", null);
  await waitUntil("the cleanup has ended", async () => !(await pendingQuery.executeTakeFirst()));
  return { email, username };
}

function defineTests(database: DatabaseName): void {
  const deployment = new Deployment();
  const legacyUsers = [createLegacyUser(0), createLegacyUser(1)] as const;
  const bannedUser = { ...createLegacyUser(2), isDisabled: true };
  before(() =>
    deployment.start({ database, legacyUsers: [...legacyUsers, bannedUser], hasBrowser: false }),
  );
  after(() => deployment.stop());

  /** Claims a new link in a new browser, and returns the remaining steps of its page. */
  async function claimLink(kind: "sign-up" | "forgot-password", email: string) {
    const agent = new UserAgent(deployment);
    const link = await deployment.requestLinkToken(kind, email);
    const { username, tickets } = await agent.post("link/claim", link);
    const client = await deployment.createClient();
    return {
      agent,
      link,
      username,
      register: (password: string) =>
        client.register(username, password, { ticket: tickets.register }),
      reset: (password: string) =>
        client.reset(username, undefined, password, { ticket: tickets.reset }),
      logIn: async (password: string) =>
        agent.post("login", { ...(await deployment.prove(username, password)), ...link }),
    };
  }

  async function assertLinkEnded({ agent, link }: Awaited<ReturnType<typeof claimLink>>) {
    assert.equal((await agent.post("link/claim", link)).code, "invalid_link");
  }

  it("sends a logout notice after another program's change, although no session is used", async () => {
    const changed = await deployment.createConfirmedLogin();
    const unchanged = await deployment.createConfirmedLogin();
    const changedTokens = await changed.agent.obtainTokens();
    const unchangedTokens = await unchanged.agent.obtainTokens();
    const client = await deployment.createClient();
    await client.changePassword(changed.username, PASSWORD, NEW_PASSWORD);
    // An instance checks the sessions at its start, and then every minute.
    await deployment.restartInstances();
    await deployment.notices.waitForNotice(changedTokens);
    assert.equal((await unchanged.agent.fetchUserinfo(unchangedTokens)).sub, unchanged.subject);
    assert.ok(!deployment.notices.tokens.has(getSessionId(unchangedTokens)));
  });

  it("warns of unrevoked tickets at a suspension without operators, but not at its end", async () => {
    const { email } = await deployment.createUser();
    await deployment.cluster.stopOperators(1, 2, 3);
    try {
      assert.match((await deployment.runCommand("suspend-account", email)).stdout, /not revoked/);
      const { stdout } = await deployment.runCommand("resume-account", email);
      assert.equal(stdout, "The account can log in again.\n");
    } finally {
      await deployment.cluster.startOperators(1, 2, 3);
    }
  });

  describe("a transition", { concurrency: CONCURRENCY }, () => {
    for (const [index, command] of ["suspend-account", "set-address"].entries()) {
      it(`gives a legacy password no ticket after ${command}`, async () => {
        const { id, password, ...user } = legacyUsers[index] ?? assert.fail();
        const email = command === "set-address" ? createAddress() : user.email;
        if (command === "set-address") await deployment.runCommand(command, user.email, email);
        else
          for (const name of [command, "resume-account"]) await deployment.runCommand(name, email);
        const reply = await new UserAgent(deployment).post("legacy/check", { email, password });
        assert.deepEqual(reply, { code: "link_required" });

        const owner = await claimLink("forgot-password", email);
        await owner.register(NEW_PASSWORD);
        await owner.logIn(NEW_PASSWORD);
        assert.equal((await owner.agent.fetchUserinfo(await owner.agent.obtainTokens())).sub, id);
      });
    }

    it("gives a legacy password no ticket after the import's suspension ends", async () => {
      const { email, password } = bannedUser;
      await deployment.runCommand("resume-account", email);
      const reply = await new UserAgent(deployment).post("legacy/check", { email, password });
      assert.deepEqual(reply, { code: "link_required" });
    });

    it("gives overlapping logins of one browser one session", async () => {
      const user = await deployment.createUser();
      const [slowTab, fastTab] = [new UserAgent(deployment), new UserAgent(deployment)];
      slowTab.cookies.set("login-browser", fastTab.cookies.get("login-browser") ?? assert.fail());
      await deployment.logIn(user, fastTab);
      const tokens = await fastTab.obtainTokens();
      await deployment.logIn(user, slowTab);
      assert.equal((await slowTab.fetchUserinfo(tokens)).status, 200);
      await slowTab.post("account/logout", { isEverywhere: false });
      assert.equal((await slowTab.fetchUserinfo(tokens)).status, 401);
      await deployment.notices.waitForNotice(tokens);
    });

    it("leaves one session after simultaneous logins of two users in one browser", async () => {
      const users = [await deployment.createUser(), await deployment.createUser()];
      const agent = new UserAgent(deployment);
      const proofs = [];
      for (const { email } of [...users, ...users, ...users]) {
        proofs.push(await deployment.prove(await deployment.getUsername(email), PASSWORD));
      }
      for (const { code } of await Promise.all(proofs.map((proof) => agent.post("login", proof)))) {
        assert.equal(code, undefined);
      }
      const subjects = users.map(({ subject }) => subject);
      const query = deployment.database.selectFrom("sessions").select("id");
      const countSessions = async () =>
        (await query.where("account_id", "in", subjects).execute()).length;
      // Each sign-up has left one in a browser of its own.
      assert.equal(await countSessions(), 3);
      await agent.post("account/logout", { isEverywhere: false });
      assert.equal(await countSessions(), 2);
    });

    it("lets only the last claimed link finish, and no other overwrite it", async () => {
      const email = createAddress();
      const first = await claimLink("sign-up", email);
      await first.register(PASSWORD);
      const second = await claimLink("sign-up", email);
      assert.equal((await first.logIn(PASSWORD)).code, "invalid_link");
      await assertLinkEnded(first);
      const { recoveryCode } = await second.reset(NEW_PASSWORD);
      assert.equal((await second.logIn(NEW_PASSWORD)).email, email);
      await assert.rejects(first.reset(PASSWORD), { subcode: "ticket_superseded" });
      await (await deployment.createClient()).reset(second.username, recoveryCode, PASSWORD);
    });

    for (const isOwnBrowser of [true, false]) {
      const browser = isOwnBrowser ? "its own" : "another";
      it(`ends a link whose password logs in without it, in ${browser} browser`, async () => {
        const { email } = await deployment.createUser();
        const flow = await claimLink("forgot-password", email);
        await flow.reset(NEW_PASSWORD);
        await deployment.logIn(
          { email, password: NEW_PASSWORD },
          isOwnBrowser ? flow.agent : undefined,
        );
        await assertLinkEnded(flow);
      });
    }

    it("keeps a claimed link through a thief's password change", async () => {
      const { email } = await deployment.createUser();
      const flow = await claimLink("forgot-password", email);
      await (await deployment.createClient()).changePassword(flow.username, PASSWORD, NEW_PASSWORD);
      await deployment.logIn({ email, password: NEW_PASSWORD });
      assert.ok((await flow.agent.post("link/claim", flow.link)).tickets.reset);
    });

    it("ends a browser's claimed link and its permit at its logout", async () => {
      const user = await deployment.createUser();
      const flow = await claimLink("forgot-password", user.email);
      await deployment.logIn(user, flow.agent);
      await flow.agent.post("account/logout", { isEverywhere: false });
      await assertLinkEnded(flow);
      await deployment.logIn(user, flow.agent);
      assert.equal((await flow.agent.post("account/code-ticket", {})).code, "link_required");
    });

    for (const command of ["suspend-account", "set-address"]) {
      it(`keeps the password against a ticket from before ${command}`, async () => {
        const { email } = await deployment.createUser();
        const thief = await claimLink("forgot-password", email);
        const operands = command === "set-address" ? [email, createAddress()] : [email];
        await deployment.runCommand(command, ...operands);
        await assert.rejects(thief.reset("the thief's own"), { subcode: "ticket_superseded" });
        await deployment.prove(thief.username, PASSWORD);
      });
    }

    it("keeps the password against a ticket from before the owner's new address", async () => {
      const { email, username, agent } = await deployment.createConfirmedLogin();
      const thief = await claimLink("forgot-password", email);
      const newEmail = createAddress();
      const proof = await deployment.prove(username, PASSWORD);
      await agent.post("account/address", { ...proof, email: newEmail });
      const link = new URL(await deployment.waitForLink(newEmail, 0)).hash.slice(1);
      const reply = await agent.post("login", {
        ...(await deployment.prove(username, PASSWORD)),
        link,
      });
      assert.equal(reply.email, newEmail);
      await assert.rejects(thief.reset("the thief's own"), { subcode: "ticket_superseded" });
    });

    it("admits no reset by a ticket that a suspension has not revoked, also after the owner's link", async () => {
      const { email } = await deployment.createUser();
      const username = await deployment.getUsername(email);
      await (await deployment.createClient()).changePassword(username, PASSWORD, NEW_PASSWORD);
      const thief = await claimLink("forgot-password", email);
      for (const name of ["suspend-account", "resume-account"])
        await deployment.runCommand(name, email);
      const ticket = await deployment.issueTicket(username, "reset");
      const link = await deployment.requestLinkToken("login", email);
      const login = { ...(await deployment.prove(username, NEW_PASSWORD)), ...link };
      assert.equal((await new UserAgent(deployment).post("login", login)).email, email);

      await (
        await deployment.createClient()
      ).reset(username, undefined, "the thief's own", { ticket });
      const proof = await deployment.prove(username, "the thief's own");
      assert.equal((await thief.agent.post("login", proof)).code, "link_required");
    });

    it("gives the address of an unfinished sign-up to another account", async () => {
      const { username, agent } = await deployment.createConfirmedLogin();
      const [email, otherEmail] = [createAddress(), createAddress()];
      const signUps = [await claimLink("sign-up", email), await claimLink("sign-up", otherEmail)];
      await agent.post("account/address", {
        ...(await deployment.prove(username, PASSWORD)),
        email,
      });
      const link = new URL(await deployment.waitForLink(email, 1)).hash.slice(1);
      const reply = await agent.post("login", {
        ...(await deployment.prove(username, PASSWORD)),
        link,
      });
      assert.equal(reply.email, email);
      await deployment.runCommand("set-address", email, otherEmail);
      assert.equal(await deployment.getUsername(otherEmail), username);
      for (const signUp of signUps) await assertLinkEnded(signUp);
    });

    it("erases a deleted account's record whose password has changed meanwhile", async () => {
      const { email, username } = await deleteBesideChange(deployment);
      await assert.rejects(deployment.prove(username, NEW_PASSWORD), {
        code: "invalid_credentials",
      });
      assert.equal(await deployment.getUsername(email), username);
    });

    it("deletes an account's links to a new address with it", async () => {
      const { subject, username, agent } = await deployment.createConfirmedLogin();
      const email = createAddress();
      await agent.post("account/address", {
        ...(await deployment.prove(username, PASSWORD)),
        email,
      });
      await deployment.waitForLink(email, 0);
      await agent.post("account/delete", await deployment.prove(username, PASSWORD));
      const query = deployment.database.selectFrom("items").select("key");
      assert.deepEqual(await query.where("value", "like", `%${subject}%`).execute(), []);
    });

    it("deletes the token of an account's last new password with it", async () => {
      const { username, ...user } = await deployment.createConfirmedLogin();
      await (await deployment.createClient()).changePassword(username, PASSWORD, NEW_PASSWORD);
      const query = deployment.database.selectFrom("items").select("key");
      const countTokens = async () =>
        (await query.where("key", "like", "password-login:%").execute()).length;
      const initialCount = await countTokens();
      const agent = await deployment.logIn({ ...user, password: NEW_PASSWORD });
      assert.equal(await countTokens(), initialCount + 1);
      await agent.post("account/delete", await deployment.prove(username, NEW_PASSWORD));
      assert.equal(await countTokens(), initialCount);
    });

    it("revokes only the tokens of one authorization, and sends one notice for all", async () => {
      const agent = await deployment.logIn(await deployment.createUser());
      const [earlier, later] = [await agent.obtainTokens(), await agent.obtainTokens()];
      const replayed = await agent.authorize();
      const replayedTokens = await agent.redeem(replayed);
      await agent.requestTokens({ token: earlier.access_token ?? "" }, "/oidc/revoke");
      assert.equal((await agent.redeem(replayed)).error, "invalid_grant");
      const statuses = [];
      for (const tokens of [earlier, replayedTokens, later, await agent.refresh(later)]) {
        statuses.push((await agent.fetchUserinfo(tokens)).status);
      }
      assert.deepEqual(statuses, [401, 401, 200, 200]);

      await agent.post("account/logout", { isEverywhere: false });
      const sid = getSessionId(later);
      const query = deployment.database.selectFrom("grants").select("id").where("sid", "=", sid);
      await waitUntil("the grants are deleted", async () => !(await query.executeTakeFirst()));
      assert.equal(deployment.notices.acceptedIds.filter((id) => id === sid).length, 1);
    });

    it("deletes a session's expired grants, but none with a refresh token", async () => {
      const agent = await deployment.logIn(await deployment.createUser());
      const tokens = await agent.obtainTokens();
      const sid = getSessionId(tokens);
      for (let count = 0; count < 3; count++) {
        const update = deployment.database.updateTable("grants").where("sid", "=", sid);
        await update.set({ expiry_time: 0 }).where("expiry_time", "is not", null).execute();
        await agent.redeem(await agent.authorize());
      }
      const query = deployment.database.selectFrom("grants").select("id").where("sid", "=", sid);
      assert.equal((await query.execute()).length, 2);
      assert.ok((await agent.refresh(tokens)).access_token);
    });
  });
}

describe("transitions", { concurrency: true }, () => {
  for (const database of DATABASES) {
    describe(`in ${database}`, { concurrency: 1 }, () => defineTests(database));
  }
});

it("without `erase`, gives a deleted account's address a username that is free", async (context) => {
  const deployment = new Deployment();
  context.after(() => deployment.stop());
  const registrarKeyFile = join(deployment.directory, "registrar.key");
  const publicKey = runCommand(BINARY, ["setup", "registrar-key", registrarKeyFile], {}).trim();
  const clusterArguments = [`--add-registrar=${publicKey}`];
  await deployment.start({
    database: "SQLite",
    clusterArguments,
    registrarKeyFile,
    hasBrowser: false,
  });
  const { email } = await deleteBesideChange(deployment);
  await (await deployment.createClient()).register(await deployment.getUsername(email), PASSWORD);
});
