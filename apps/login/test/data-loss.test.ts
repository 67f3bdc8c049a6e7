// After `accept-data-loss`, the cluster issues the generations of lost passwords again.

import assert from "node:assert/strict";
import { copyFileSync, renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import { after, before, it } from "node:test";

import { BINARY, runCommand } from "../../../sdk/test/support/processes.js";
import {
  createCookies,
  Deployment,
  NEW_PASSWORD,
  PASSWORD,
  type User,
  waitUntil,
} from "./support/deployment.js";
import { runProgram } from "./support/programs.js";
import { type Tokens, UserAgent } from "./support/user-agent.js";

const LOST_PASSWORD = "a password that is lost";

const deployment = new Deployment();
/** Each has a session and tokens under its last, lost password. */
let victims: Record<"link" | "code" | "twice", User & { agent: UserAgent; tokens: Tokens }>;
/** Each has changed its password and logged out. Only the last one's change survives the loss. */
let loggedOutUsers: Record<"lost" | "overlap" | "kept", User>;
/** Operators 1 to 3 have signed the stored token of each one's password, which survives the loss. */
let dormantUsers: Record<"rotation" | "replacement", User>;

function getOperatorPath(operator: number, name = ""): string {
  return join(deployment.cluster.directory, `operator-${operator}`, name);
}

function runOperator(operator: number, ...args: string[]) {
  return runProgram(BINARY, ["operator", `--dir=${getOperatorPath(operator)}`, ...args]);
}

/** Repeats a command, which refuses while a node is starting or recovering. */
function retryOperator(operator: number, ...args: string[]): Promise<void> {
  return waitUntil(`operator ${operator} completes ${args.join(" ")}`, () =>
    runOperator(operator, ...args).then(
      () => true,
      () => false,
    ),
  );
}

async function createDormantUser(): Promise<User> {
  const user = await deployment.createUser();
  const username = await deployment.getUsername(user.email);
  await (await deployment.createClient()).changePassword(username, PASSWORD, NEW_PASSWORD);
  const challenge = await deployment.post("challenge", {});
  const client = await deployment.createClient([1, 2, 3]);
  const { token, proof } = await client.login(username, NEW_PASSWORD, { challenge });
  const answer = await deployment.post("login", { username, token, proof }, createCookies());
  assert.equal(answer.email, user.email);
  return { ...user, password: NEW_PASSWORD };
}

async function assertPasswordIsKnown(user: User): Promise<void> {
  const query = deployment.database.selectFrom("accounts").select(["code_serial", "session_epoch"]);
  const readRow = () => query.where("id", "=", user.subject).executeTakeFirstOrThrow();
  const initialRow = await readRow();
  await deployment.logIn(user);
  assert.deepEqual(await readRow(), initialRow);
}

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
  const overlap = await createUser();
  dormantUsers = { rotation: await createDormantUser(), replacement: await createDormantUser() };
  await cluster.waitForReplication();
  await cluster.stopOperators(4, 5);
  loggedOutUsers = {
    lost: await changePasswordAndLogOut(lost),
    overlap: await changePasswordAndLogOut(overlap),
    kept,
  };
  victims = {
    link: await changePassword(link, 1),
    code: await changePassword(code, 1),
    twice: await changePassword(twice, 2),
  };

  await cluster.stopOperators(1, 2, 3);
  for (const operator of [1, 2, 3]) {
    rmSync(getOperatorPath(operator, "node-1/data"), { recursive: true });
  }
  const acceptLoss = (operator: number) => retryOperator(operator, "accept-data-loss", "--yes");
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

it("records a password with the lost generation once for overlapping logins", async () => {
  const user = loggedOutUsers.overlap;
  const [client, codeSerial] = [await deployment.createClient(), await readCodeSerial(user)];
  const username = await deployment.getUsername(user.email);
  await client.reset(username, user.recoveryCode, NEW_PASSWORD);
  const logins = [];
  for (let index = 0; index < 3; index++) {
    const proof = await deployment.prove(username, NEW_PASSWORD);
    logins.push({ agent: new UserAgent(deployment), proof });
  }
  await Promise.all(logins.map(({ agent, proof }) => agent.post("login", proof)));
  assert.equal(await readCodeSerial(user), codeSerial + 1);
  for (const { agent } of logins) {
    assert.equal((await agent.navigate("/account")).page?.name, "account");
  }
});

it("does not take a password that survived the loss for a new one", async () => {
  const user = loggedOutUsers.kept;
  const codeSerial = await readCodeSerial(user);
  await deployment.logIn({ ...user, password: LOST_PASSWORD });
  assert.equal(await readCodeSerial(user), codeSerial);
});

it("does not take a password for a new one after a key of its stored token is retired", async () => {
  const restartNode = async () => {
    await deployment.cluster.stopOperators(1);
    await deployment.cluster.startOperators(1);
  };
  await runOperator(1, "rotate", "prepare");
  await restartNode();
  await retryOperator(1, "rotate", "activate");
  await retryOperator(1, "rotate", "retire", "--immediately");
  await restartNode();
  await assertPasswordIsKnown(dormantUsers.rotation);
});

it("does not take a password for a new one after a signer of its stored token is replaced", async () => {
  const { cluster, directory } = deployment;
  const [newPath, proposal] = [join(directory, "new"), join(directory, "proposal.json")];
  const runSetup = (...args: string[]) =>
    runCommand(BINARY, ["setup", ...args, `--dir=${newPath}`], { input: `${PASSWORD} backup\n` });
  await cluster.stopOperators(2);
  const template = `--node-template=${getOperatorPath(2, "node-template.toml")}`;
  runSetup("init", "--operator=2", `--node=127.0.0.1:${cluster.getPort(2)}`, template);
  await retryOperator(3, "propose-replacement", proposal, `--entry=${newPath}/entry-2.json`);
  for (const operator of [4, 5]) await runOperator(operator, "sign", proposal, "--yes");
  await runOperator(5, "apply", proposal);
  runSetup(
    "rejoin",
    proposal,
    `--cluster=${getOperatorPath(5, "cluster.json")}`,
    "--password-stdin",
  );
  copyFileSync(getOperatorPath(2, "node-1/node.toml"), join(newPath, "node-1/node.toml"));
  rmSync(getOperatorPath(2), { recursive: true });
  renameSync(newPath, getOperatorPath(2));
  await cluster.startOperators(2);
  await assertPasswordIsKnown(dormantUsers.replacement);
});
