// Legacy accounts in Node.js, on a table that `splitpass import` wrote.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";

// The module `node:sqlite`, for the versions of Node.js that lack it.
import { DatabaseSync } from "@photostructure/sqlite";
import { LegacyAccounts } from "splitpass";

import {
  BINARY,
  createTemporaryDirectory,
  runCommand,
  SDK_DIRECTORY,
  TestCluster,
  TIMEOUT_MS,
} from "./support/processes.js";

const DATA_DIRECTORY = join(SDK_DIRECTORY, "../crates/splitpass-import/tests/data");
const VECTORS_PATH = join(DATA_DIRECTORY, "hashes.jsonl");
const VECTORS = readFileSync(VECTORS_PATH, "utf8").trim().split("\n").map(JSON.parse);
const INVALID_CREDENTIALS = { code: "invalid_credentials" };

let cluster, options, legacy, importRows, directory;

before(async () => {
  // The default Argon2 profile shows that both languages omit it.
  cluster = await TestCluster.start(
    "--argon2=default",
    "--sign-up=grant",
    "--require-change-ticket=true",
  );
  directory = createTemporaryDirectory();
  const [keyPath, tablePath] = ["migration.key", "table"].map((name) => join(directory, name));
  const args = ["--json", "--digest-length=16", "--cluster", cluster.clusterPath];
  args.push("--migration-key", keyPath, "--table", tablePath);
  args.push("--registrar-key", join(cluster.directory, "registrar.key"));
  args.push("--firebase-hash-config", join(DATA_DIRECTORY, "firebase-hash-config.txt"));
  importRows = (path = VECTORS_PATH) => JSON.parse(runCommand(BINARY, ["import", path, ...args]));
  importRows();
  options = {
    cluster: cluster.document,
    timeoutMs: TIMEOUT_MS,
    migrationKey: readFileSync(keyPath, "utf8"),
    table: new DatabaseSync(tablePath),
    registrarKey: readFileSync(join(cluster.directory, "registrar.key"), "utf8"),
  };
  legacy = await LegacyAccounts.open(options);
});
after(() => cluster.stop());

test("the hashes of other implementations accept their password and no other", async () => {
  for (const { id, password } of VECTORS) {
    assert.equal(await legacy.isPending(id), true, id);
    await assert.doesNotReject(legacy.checkPassword(id, password), id);
    await assert.rejects(legacy.checkPassword(id, `!${password}`), INVALID_CREDENTIALS, id);
  }
});

test("a hash from Firebase works, and its deletion leaves its salt in no file", async () => {
  importRows(join(DATA_DIRECTORY, "firebase.json"));
  await legacy.checkPassword("firebase-1", "user1password");
  await assert.rejects(legacy.checkPassword("firebase-1", "other"), INVALID_CREDENTIALS);
  const salt = Buffer.from("42xEC+ixf3L2lw==", "base64").toString("hex");
  // Closing a file in this process would release SQLite's locks on it.
  const hasSalt = () => spawnSync("grep", ["-rq", salt, directory]).status === 0;
  assert.ok(hasSalt());
  await legacy.deleteAccount("firebase-1");
  assert.ok(!hasSalt());
});

test("a reader of the table blocks neither the thread nor a legacy account's deletion", async () => {
  const [path, copyPath] = ["reader.csv", "copy"].map((name) => join(directory, name));
  const { hash, password } = VECTORS[0];
  writeFileSync(path, `id;hash\nreader;${hash}\n`);
  importRows(path);
  options.table.exec(`VACUUM INTO '${copyPath}'`);
  const { deletionKey } = await legacy.checkPassword("reader", password);
  const reader = new DatabaseSync(join(directory, "table"));
  reader.exec("BEGIN; SELECT count(*) FROM moved");
  const deletion = legacy.deleteAccount("reader", deletionKey);
  // A deletion that waited on this thread would have failed before the reader ends.
  reader.close();
  await deletion;
  const copy = await LegacyAccounts.open({ ...options, table: new DatabaseSync(copyPath) });
  await assert.rejects(copy.checkPassword("reader", password), INVALID_CREDENTIALS);
  rmSync(copyPath);
});

test("no deleted salt of a large table stays in unused space", async () => {
  // In version 1 of the table, SQLite 3.53 left about a dozen of these salts.
  const path = join(createTemporaryDirectory(), "table");
  options.table.prepare("VACUUM INTO ?").run(path);
  const table = new DatabaseSync(path);
  const accounts = await LegacyAccounts.open({ ...options, table });
  table.exec(`
    WITH RECURSIVE lines(line) AS (SELECT 1 UNION ALL SELECT line + 1 FROM lines LIMIT 200000)
    INSERT INTO pending
      SELECT randomblob(16), printf('%80s', iif(line % 2, 'deleted', 'kept')), 0, line FROM lines;
    DELETE FROM pending WHERE source = 0 AND line % 2`);
  await accounts.deleteAccount("nobody");
  table.close();
  const bytes = readFileSync(path);
  assert.deepEqual([bytes.includes(" deleted"), bytes.includes(" kept")], [false, true]);
});

test("bcrypt reads exactly 72 bytes, and an id may be padded", async () => {
  const { id, password } = VECTORS.find(({ id }) => id.endsWith("300 bytes"));
  await legacy.checkPassword(`\u0085 ${id}\t`, Buffer.from(password).subarray(0, 72));
  await assert.rejects(legacy.checkPassword(id, password.slice(0, 71)), INVALID_CREDENTIALS);
});

test("a user who has moved stays so, with or without the deletion key", async () => {
  const [deleted, interrupted] = VECTORS;
  const savedRows = options.table.prepare("SELECT key, parameters FROM pending").all();
  const { deletionKey } = await legacy.checkPassword(deleted.id, deleted.password);
  const withoutKey = await LegacyAccounts.open({ ...options, registrarKey: undefined });
  await assert.rejects(withoutKey.deleteAccount(deleted.id, deletionKey), /registrarKey/);
  await legacy.deleteAccount(deleted.id, deletionKey);
  await legacy.deleteAccount(deleted.id, deletionKey);
  await legacy.deleteAccount(interrupted.id);
  assert.equal(importRows().moved_count, 2);
  for (const { id, password } of [deleted, interrupted]) {
    assert.equal(await legacy.isPending(id), false);
    await assert.rejects(legacy.checkPassword(id, password), INVALID_CREDENTIALS);
  }

  // With the salts of a backup, only the account that the cluster still has is usable.
  const insert = options.table.prepare("INSERT OR IGNORE INTO pending VALUES (?, ?, 0, 0)");
  for (const { key, parameters } of savedRows) insert.run(key, parameters);
  await assert.rejects(legacy.checkPassword(deleted.id, deleted.password), INVALID_CREDENTIALS);
  await legacy.checkPassword(interrupted.id, interrupted.password);
});

test("an unknown id has a stable report, and is throttled as a known one is", async () => {
  const listReports = async () => {
    const accounts = await LegacyAccounts.open(options);
    return Promise.all(Array.from({ length: 2000 }, (_, index) => accounts.isPending(`${index}`)));
  };
  const reports = await listReports();
  assert.deepEqual(await listReports(), reports);
  assert.ok(Math.abs(reports.filter(Boolean).length - 1000) < 150);
  assert.equal(await legacy.isPending(`${reports.indexOf(true)}`, 0), false);
  assert.equal(await legacy.isPending(`${reports.indexOf(false)}`, 1), true);
  legacy.eraseSalt(legacy.getRowKey("removed"));
  assert.equal(await legacy.isPending("removed", 1), false);

  const codes = [];
  while (codes.at(-1) !== "throttled" && codes.length <= 20) {
    codes.push(await legacy.checkPassword("nobody", VECTORS[0].password).catch(({ code }) => code));
  }
  assert.deepEqual([...new Set(codes)], ["invalid_credentials", "throttled"]);
});

test("a locked, read-only or closed table makes each call unavailable", async () => {
  const path = join(createTemporaryDirectory(), "table");
  options.table.prepare("VACUUM INTO ?").run(path);
  const [table, writer] = [new DatabaseSync(path), new DatabaseSync(path)];
  const accounts = await LegacyAccounts.open({ ...options, table });
  const expect = (message) => ({ name: "SplitpassError", code: "unavailable", message });
  table.exec("PRAGMA busy_timeout = 0");
  writer.exec("BEGIN EXCLUSIVE");
  await assert.rejects(accounts.deleteAccount("nobody"), expect(/locked/));
  await assert.rejects(LegacyAccounts.open({ ...options, table }), expect(/locked/));
  writer.close();
  table.exec("PRAGMA query_only = ON");
  await assert.rejects(accounts.deleteAccount("nobody"), expect(/readonly/));
  table.exec("PRAGMA query_only = OFF");
  // SQLite ends the transaction itself after this error, as it may on a full disk.
  table.exec(`CREATE TEMP TRIGGER fault BEFORE INSERT ON moved
    BEGIN SELECT RAISE(ROLLBACK, 'disk is full'); END`);
  await assert.rejects(accounts.deleteAccount("nobody"), expect(/disk is full/));
  table.exec("DROP TRIGGER fault");
  await accounts.deleteAccount("nobody");
  table.exec("CREATE TEMP VIEW pending AS SELECT x'00' AS key, '{' AS parameters");
  await assert.rejects(accounts.checkPassword("nobody", "other"), expect(/malformed/));
  table.close();
  await assert.rejects(accounts.isPending("nobody"), expect(/not open/));
  await assert.rejects(accounts.checkPassword("nobody", "other"), expect(/not open/));
});

test("wrong files and arguments are invalid input", async () => {
  const otherKey = options.migrationKey.replace(/[0-9a-f]{64}/, "0".repeat(64));
  for (const [change, message] of [
    [{ migrationKey: otherKey }, /another migration key or cluster/],
    [{ migrationKey: cluster.readFile("registrar.key") }, /migrationKey/],
    [{ table: "legacy.table" }, /table must be a connection/],
    [{ table: new DatabaseSync(":memory:") }, /table must be a connection/],
    [{ decoyFraction: 50 }, /decoyFraction/],
  ]) {
    const expected = { code: "invalid_input", message };
    await assert.rejects(LegacyAccounts.open({ ...options, ...change }), expected);
  }
  await assert.rejects(legacy.isPending(7), { code: "invalid_input" });
  await assert.rejects(legacy.checkPassword("a", "x".repeat(65537)), { code: "invalid_input" });
});
