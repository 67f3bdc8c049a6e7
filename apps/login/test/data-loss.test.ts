// After `accept-data-loss`, the cluster issues the generations of lost passwords again.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { after, before, it } from "node:test";

import { BINARY } from "../../../sdk/test/support/processes.js";
import { Deployment, NEW_PASSWORD, PASSWORD, type User, waitUntil } from "./support/deployment.js";
import { runProgram } from "./support/programs.js";
import { type Tokens, UserAgent } from "./support/user-agent.js";

const LOST_PASSWORD = "a password that is lost";

const deployment = new Deployment();
/** Each has a session and tokens under its last, lost password. */
let victims: Record<"link" | "code" | "twice", User & { agent: UserAgent; tokens: Tokens }>;
/** Each has changed its password and logged out. Only the first one's change is lost. */
let loggedOutUsers: Record<"lost" | "kept", User>;

async function changePassword(user: User, changeCount: number) {
  const [client, username] = [
    await deployment.createClient(),
    await deployment.getUsername(user.email),
  ];
  for (let index = 0; index < changeCount; index++) {
    await client.changePassword(username, index === 0 ? PASSWORD : LOST_PASSWORD, LOST_PASSWORD);
  }
  const agent = await deployment.logIn({ ...user, password: LOST_PASSWORD });
  return { ...user, agent, tokens: await agent.obtainTokens() };
}

async function changePasswordAndLogOut(user: User): Promise<User> {
  const { agent } = await changePassword(user, 1);
  await agent.post("account/logout", { isEverywhere: false });
  return user;
}

async function readCodeSerial({ subject }: User): Promise<number> {
  const query = deployment.database.selectFrom("accounts").select("code_serial");
  return (await query.where("id", "=", subject).executeTakeFirstOrThrow()).code_serial;
}

before(async () => {
  await deployment.start({ database: "SQLite", hasBrowser: false });
  const { cluster } = deployment;
  const createUser = () => deployment.createUser();
  const [link, code, twice] = [await createUser(), await createUser(), await createUser()];
  const [lost, kept] = [await createUser(), await changePasswordAndLogOut(await createUser())];
  await cluster.waitForReplication();
  await cluster.stopOperators(4, 5);
  loggedOutUsers = { lost: await changePasswordAndLogOut(lost), kept };
  victims = {
    link: await changePassword(link, 1),
    code: await changePassword(code, 1),
    twice: await changePassword(twice, 2),
  };

  await cluster.stopOperators(1, 2, 3);
  const getPath = (operator: number) => join(cluster.directory, `operator-${operator}`);
  for (const operator of [1, 2, 3]) {
    rmSync(join(getPath(operator), "node-1/data"), { recursive: true });
  }
  const acceptLoss = (operator: number) =>
    waitUntil(`operator ${operator} accepts the loss`, () =>
      runProgram(BINARY, [
        "operator",
        `--dir=${getPath(operator)}`,
        "accept-data-loss",
        "--yes",
      ]).then(
        () => true,
        () => false,
      ),
    );
  await Promise.all([cluster.startOperators(1, 2, 3, 4, 5), ...[1, 2, 3].map(acceptLoss)]);
});
after(() => deployment.stop());

it("accepts the previous password, whose generation is lower", async () => {
  const { agent, tokens, ...user } = victims.twice;
  const owner = await deployment.logIn(user);
  const ownTokens = await owner.obtainTokens();
  assert.equal((await agent.fetchUserinfo(tokens)).status, 401);
  assert.equal((await owner.fetchUserinfo(ownTokens)).status, 200);
});

it("takes a reset by link with the lost generation for a new password", async () => {
  const { agent, tokens, ...user } = victims.link;
  // This ends the only session that shows which password the service has recorded.
  assert.equal((await agent.fetchUserinfo(tokens)).status, 401);
  const [owner, codeSerial] = [new UserAgent(deployment), await readCodeSerial(user)];
  const link = await deployment.requestLinkToken("forgot-password", user.email);
  const { username, tickets } = await owner.post("link/claim", link);
  const client = await deployment.createClient();
  await client.reset(username, undefined, NEW_PASSWORD, { ticket: tickets.reset });
  await owner.post("login", { ...(await deployment.prove(username, NEW_PASSWORD)), ...link });
  assert.equal(await readCodeSerial(user), codeSerial + 1);
});

it("ends only the old sessions after a reset by code with the lost generation", async () => {
  const { agent, tokens, ...user } = victims.code;
  const client = await deployment.createClient();
  await client.reset(await deployment.getUsername(user.email), user.recoveryCode, NEW_PASSWORD);
  const owner = await deployment.logIn({ ...user, password: NEW_PASSWORD });
  const ownTokens = await owner.obtainTokens();
  assert.equal((await agent.fetchUserinfo(tokens)).status, 401);
  assert.equal((await owner.fetchUserinfo(ownTokens)).status, 200);
});

it("takes a reset by code with the lost generation for a new password, without a session", async () => {
  const user = loggedOutUsers.lost;
  const [client, codeSerial] = [await deployment.createClient(), await readCodeSerial(user)];
  await client.reset(await deployment.getUsername(user.email), user.recoveryCode, NEW_PASSWORD);
  for (let index = 0; index < 2; index++) {
    await deployment.logIn({ ...user, password: NEW_PASSWORD });
    assert.equal(await readCodeSerial(user), codeSerial + 1);
  }
});

it("does not take a password that survived the loss for a new one", async () => {
  const user = loggedOutUsers.kept;
  const codeSerial = await readCodeSerial(user);
  await deployment.logIn({ ...user, password: LOST_PASSWORD });
  assert.equal(await readCodeSerial(user), codeSerial);
});
