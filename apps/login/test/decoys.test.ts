// Which unknown addresses are reported as pending while imported users move.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { open } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { findItem, getItemKey } from "./support/database.js";
import {
  createAddress,
  type DatabaseName,
  DATABASES,
  Deployment,
  waitUntil,
} from "./support/deployment.js";
import { createLegacyUser } from "./support/legacy.js";
import { runProgram } from "./support/programs.js";
import { UserAgent } from "./support/user-agent.js";

const FRACTION_KEY = getItemKey("decoys", "parts-per-million");

const legacyUsers = Array.from({ length: 10 }, (_, index) => createLegacyUser(index));
const addresses = Array.from({ length: 200 }, createAddress);

function defineTests(database: DatabaseName): void {
  const deployment = new Deployment();
  before(() =>
    deployment.start({ database, legacyUsers, derivesDecoyFraction: true, hasBrowser: false }),
  );
  after(() => deployment.stop());

  /** Returns the decoys among `addresses`, on which all instances must agree. */
  async function listDecoys(): Promise<string[]> {
    const lists = [];
    for (const port of deployment.routes.instancePorts) {
      const agent = new UserAgent({ ...deployment, routes: { instancePorts: [port] } });
      const decoys = [];
      for (const email of addresses) {
        const { code, isLegacy } = await agent.post("lookup", { email });
        assert.equal(code, undefined);
        if (isLegacy) decoys.push(email);
      }
      lists.push(decoys);
      assert.deepEqual(decoys, lists[0]);
    }
    return lists[0] ?? [];
  }

  /** Leaves `pendingCount` users pending, and runs the job, as each start does. */
  async function setPendingCount(pendingCount: number): Promise<void> {
    for (const [index, { id }] of legacyUsers.entries()) {
      const isPending = index < pendingCount;
      await deployment.database
        .updateTable("accounts")
        .set({ has_legacy_account: isPending ? 1 : 0, subject: isPending ? null : id })
        .where("id", "=", id)
        .execute();
    }
    await deployment.restartInstances();
  }

  /** For a database in which only the ten `legacyUsers` have moved, and at least 1,000 have not. */
  async function assertFractionIsExact(): Promise<void> {
    await waitUntil("the fraction is that of the pending users", async () => {
      const { length } = await deployment.database.selectFrom("accounts").select("id").execute();
      const item = await findItem(deployment.database, FRACTION_KEY);
      return item?.counter === Math.round((1e6 * (length - legacyUsers.length)) / length);
    });
    assert.ok((await listDecoys()).length > 0.9 * addresses.length);
  }

  function restartWithFraction(decoyFraction: number | undefined): Promise<void> {
    const legacy = deployment.config.legacy ?? assert.fail("legacy is not configured");
    return deployment.restartInstances({ legacy: { ...legacy, decoyFraction } });
  }

  it("falls below 1 with the first move, before the job runs", async () => {
    assert.deepEqual(await listDecoys(), addresses);
    const query = deployment.database.updateTable("accounts");
    const firstUser = query.where("id", "=", legacyUsers[0]?.id ?? "");
    await firstUser.set({ subject: "moved" }).execute();
    assert.ok((await listDecoys()).length < addresses.length);
    await firstUser.set({ subject: null }).execute();
    const items = deployment.database.updateTable("items");
    await items.set({ counter: 1e6 }).where("key", "=", FRACTION_KEY).execute();
  });

  it("follows the pending users downwards only, unless it is configured", async () => {
    assert.deepEqual(await listDecoys(), addresses);
    await setPendingCount(8);
    const earlierDecoys = await listDecoys();
    await setPendingCount(2);
    const decoys = await listDecoys();
    assert.ok(decoys.every((email) => earlierDecoys.includes(email)));

    await setPendingCount(9);
    assert.deepEqual(await listDecoys(), decoys);

    await restartWithFraction(0.8);
    assert.deepEqual(await listDecoys(), earlierDecoys);
    await restartWithFraction(0.2);
    assert.deepEqual(await listDecoys(), decoys);
    await restartWithFraction(0);
    await restartWithFraction(undefined);
    assert.deepEqual(await listDecoys(), []);
  });

  it("keeps the answers of 0.2.0 in a database that has logins", async () => {
    await setPendingCount(9);
    await restartWithFraction(0.5);
    const expectedDecoys = await listDecoys();
    await deployment.stopInstances();
    const deletion = deployment.database.deleteFrom("items").where("key", "=", FRACTION_KEY);
    assert.equal((await deletion.executeTakeFirstOrThrow()).numDeletedRows, 1n);
    await restartWithFraction(undefined);
    assert.deepEqual(await listDecoys(), expectedDecoys);
  });

  it("rises with the pending users when more are imported", async () => {
    await setPendingCount(1);
    const earlierCount = (await listDecoys()).length;
    const rows = Array.from({ length: 90 }, (_, index) => `new-${index},${createAddress()}\n`);
    const path = join(deployment.directory, "more-users.csv");
    writeFileSync(path, `id,email\n${rows.join("")}`);
    await deployment.runCommand("import-users", path);
    assert.ok(earlierCount < 60 && (await listDecoys()).length > 140);
  });

  it("rises with each batch of an import that is still running", async () => {
    const { database, directory } = deployment;
    await database.deleteFrom("accounts").where("id", "like", "new-%").execute();
    await setPendingCount(0);
    const path = join(directory, "users.fifo");
    await runProgram("mkfifo", [path], {});
    const command = deployment.runCommand("import-users", path);
    const input = await open(path, "w");
    try {
      // The reader waits for its first MiB.
      const formatRow = (_: unknown, id: number) =>
        `new-${id},new-${id}@example.com,${"x".repeat(500)}\n`;
      await input.writeFile(`id,email,note\n${Array.from({ length: 2500 }, formatRow).join("")}`);
      const query = database.selectFrom("accounts").select("id").where("id", "=", "new-0");
      await waitUntil("the first batch is added", () => query.executeTakeFirst());
      await assertFractionIsExact();
    } finally {
      await input.close();
      await command;
    }
  });

  it("is 0 without a pending user, and rises also with an import that fails midway", async () => {
    await deployment.database.deleteFrom("accounts").where("id", "like", "new-%").execute();
    await setPendingCount(0);
    assert.equal((await listDecoys()).length, 0);

    const users = Array.from({ length: 2500 }, (_, id) => ({ id, email: `${id}@example.com` }));
    const path = join(deployment.directory, "truncated.json");
    writeFileSync(path, JSON.stringify(users).slice(0, -9));
    await assert.rejects(deployment.runCommand("import-users", path), { stderr: /truncated/ });
    await assertFractionIsExact();
  });

  it("is below 1 while under a hundredth of the users have moved", async () => {
    const moved = deployment.database.updateTable("accounts").set({ subject: "moved" });
    await moved.where("id", "in", ["0", "1", "2", "3", "4", "5", "6", "7"]).execute();
    await deployment.restartInstances();
    // 18 of 2,010 accounts are not pending. All of 3,000 addresses are decoys once in 10^11 runs.
    for (let count = 0; (await deployment.post("lookup", { email: createAddress() })).isLegacy;) {
      assert.ok(++count < 3000, "every unknown address is reported as pending");
    }
  });
}

describe("the decoy fraction", { concurrency: true }, () => {
  for (const name of DATABASES) describe(`in ${name}`, { concurrency: 1 }, () => defineTests(name));
});
