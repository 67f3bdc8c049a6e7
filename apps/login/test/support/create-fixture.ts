// Usage: apps/login/scripts/test test/support/create-fixture.ts
// Writes `fixtures/version-6`, a database of each kind that `upgrade-6.test.ts` opens. Run it only
// while migration 006 is unreleased.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";

import { sql } from "kysely";

import { CLIENT_SECRET, DATABASES, Deployment } from "./deployment.js";
import { createProtectedUser } from "./factors.js";
import { type Contents, FIXTURE_DIRECTORY, OFFLINE_CLIENT } from "./fixture.js";
import { runProgram } from "./programs.js";

async function createContents(deployment: Deployment): Promise<Contents> {
  const { directory, applicationUrl } = deployment;
  // No server listens there, so every event stays undelivered.
  const url = `http://127.0.0.1:${deployment.sparePort}/`;
  const webhooks = [{ name: "all", url, secrets: [`whsec_${"A".repeat(32)}`] }];
  const client = { ...OFFLINE_CLIENT, client_secret: CLIENT_SECRET };
  const metadata = { ...client, redirect_uris: [`${applicationUrl}/callback`] };
  writeFileSync(join(directory, "client.json"), JSON.stringify(metadata));
  await deployment.runCommand("set-client", "client.json");
  await deployment.restartInstances({ webhooks });

  const { email, subject, ...user } = await deployment.createUser();
  const agent = await deployment.logIn({ email, ...user });
  const { refresh_token: refreshToken } = await agent.obtainTokens();
  const parameters = { client_id: client.client_id, scope: "openid offline_access" };
  const offlineTokens = await agent.redeem(await agent.authorize(parameters), client.client_id);
  const [flagged, erased] = [await deployment.createUser(), await deployment.createUser()];
  await deployment.runCommand("require-new-password", flagged.email);
  await deployment.runCommand("erase-account", erased.email);
  const protectedUser = await createProtectedUser(deployment);
  const secrets = JSON.parse(readFileSync(join(directory, "secrets.json"), "utf8")) as Contents;
  return {
    time: Date.now(),
    lookupKey: secrets.lookupKey,
    email,
    subject,
    cookie: agent.cookies.get("login-session")?.value ?? assert.fail(),
    refreshToken: refreshToken ?? assert.fail(),
    offlineToken: offlineTokens.refresh_token ?? assert.fail(),
    flaggedAddress: flagged.email,
    erasedSubject: erased.subject,
    protectedAddress: protectedUser.email,
    totpKey: protectedUser.app.key.toString("hex"),
  };
}

rmSync(FIXTURE_DIRECTORY, { recursive: true, force: true });
mkdirSync(FIXTURE_DIRECTORY);
const contents: Record<string, Contents> = {};
for (const database of DATABASES) {
  const deployment = new Deployment();
  try {
    await deployment.start({ database, hasBrowser: false });
    contents[database] = await createContents(deployment);
    await deployment.stopInstances();
    if (deployment.config.database) {
      const options = ["--inserts", "--no-owner", "--no-privileges"];
      const { stdout } = await runProgram("pg_dump", [...options, deployment.config.database]);
      // These lines are for psql, or for the dump's version of PostgreSQL.
      const script = stdout.replace(/^(\\|--|SET |SELECT pg_catalog).*\n|^\n/gm, "");
      writeFileSync(join(FIXTURE_DIRECTORY, "postgresql.sql"), script);
    } else {
      const path = sql.lit(join(FIXTURE_DIRECTORY, "login.sqlite"));
      await sql`VACUUM INTO ${path}`.execute(deployment.database);
    }
  } finally {
    await deployment.stop();
  }
}
writeFileSync(join(FIXTURE_DIRECTORY, "contents.json"), `${JSON.stringify(contents, null, 2)}\n`);
