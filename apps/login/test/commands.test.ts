// The service's command line: its configuration, the import of users, and the development command.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { once } from "node:events";
import { statSync, writeFileSync } from "node:fs";
import { connect } from "node:net";
import { join } from "node:path";
import { describe, it } from "node:test";

import { launchBrowser } from "../../../sdk/test/support/browser.js";
import {
  createTemporaryDirectory,
  PASSWORD,
  reservePorts,
  startServer,
  TIMEOUT_MS,
  waitUntil,
} from "../../../sdk/test/support/processes.js";
import { connectToDatabase } from "./support/database.js";
import { submitForm, waitForResult } from "./support/device.js";
import { APP_DIRECTORY, SERVER_PROGRAM } from "./support/server.js";

const CONFIG = {
  origin: "https://login.example",
  mail: { url: "smtp://127.0.0.1", from: "login@example.com" },
  relay: "http://127.0.0.1",
  clients: [],
};

function createProject(configText = JSON.stringify(CONFIG)) {
  const directory = createTemporaryDirectory();
  const write = (name: string, content: string | Buffer) =>
    writeFileSync(join(directory, name), content);
  const run = (...args: string[]) =>
    spawnSync(SERVER_PROGRAM, args, {
      cwd: directory,
      encoding: "utf8",
    });
  write("login.json", configText);
  return { directory, write, run, setup: run("create-secrets") };
}

function importUsers(...contents: (string | Buffer)[]) {
  return importWithOptions([], ...contents);
}

async function importWithOptions(options: string[], ...contents: (string | Buffer)[]) {
  const { directory, write, run } = createProject();
  const results = contents.map((content) => {
    write("users.csv", content);
    return run("import-users", "users.csv", ...options);
  });
  await using database = connectToDatabase(join(directory, "login.sqlite"));
  const rows = await database.selectFrom("accounts").selectAll().orderBy("id").execute();
  return {
    ...results.at(-1),
    rows: rows.map((row) => `${row.id} ${row.email} ${row.is_email_verified}`),
    suspendedIds: rows.filter((row) => row.is_suspended).map(({ id }) => id),
  };
}

describe("the configuration", () => {
  it("may have a byte-order mark, and its secrets are private and never replaced", () => {
    const { directory, run, setup } = createProject(`\ufeff${JSON.stringify(CONFIG)}\r\n`);
    assert.equal(setup.status, 0);
    assert.equal(statSync(join(directory, "secrets.json")).mode & 0o077, 0);
    assert.match(run("create-secrets").stderr, /secrets.json: File exists/);
  });

  it("is refused with the file and the cause", () => {
    for (const [text, pattern] of [
      [JSON.stringify({ ...CONFIG, databse: "" }), /unknown field `databse`/],
      [JSON.stringify({ ...CONFIG, origin: "http://login.example" }), /expected https/],
      ['{"secret": hunter2}', /^(?!.*hunter2).*JSON syntax error/s],
    ] as const) {
      const { status, stderr } = createProject(text).setup;
      assert.equal(status, 1);
      assert.match(stderr, /login.json is invalid/);
      assert.match(stderr, pattern);
    }
  });
});

describe("import-users", () => {
  const text = "id,email,email_verified\n1,Zoë@Example.com,true\n2,b@example.com,\n";
  const expectedRows = ["1 zoë@example.com 1", "2 b@example.com 0"];

  it("reads files as spreadsheets and databases export them", async () => {
    for (const variant of [
      text,
      `\ufeff${text.replaceAll("\n", "\r\n").replaceAll(",", ";")};;\r\n\r\n`,
      Buffer.from(`\ufeff${text.replaceAll(",", "\t").normalize("NFD")}`, "utf16le"),
      'Hash, ID ,EMAIL,email_verified\n"$a,b;c","1", zoë@example.com ,t\nx,2,b@example.com,f',
    ]) {
      const { rows, stdout } = await importUsers(text, variant);
      assert.deepEqual([stdout, rows], ["0 added, 2 already present, 0 rejected\n", expectedRows]);
    }
  });

  it("reads every file that `splitpass import` reads", async () => {
    const hash = "$argon2id$v=19$m=65536,t=3,p=4$c2FsdHNhbHQ$ZGlnZXN0";
    const csv = `Users\nid,hash,email\nauth0|aa11,${hash},a@example.com\nb;c\td,x,\n`;
    assert.deepEqual((await importUsers(csv)).rows, ["auth0|aa11 a@example.com 0"]);
    const users = [{ localId: "7", email: "b@example.com", emailVerified: true }];
    const { rows } = await importUsers(JSON.stringify({ users }, null, 2));
    assert.deepEqual(rows, ["7 b@example.com 1"]);
  });

  it("suspends the users whom the old system has disabled", async () => {
    const createJson = (...members: object[]) =>
      JSON.stringify({
        users: members.map((member, id) => ({ id, email: `${id}@example.com`, ...member })),
      });
    const createCsv = (header: string, ...values: string[]) =>
      header + values.map((value, id) => `${id},${id}@example.com,${value}\n`).join("");
    const firebaseValues = ["true", "false", ""].map((flag) => `true${",".repeat(24)}${flag},,`);
    const lockoutEnd = new Date(Date.now() + 300_000).toISOString();
    for (const content of [
      createJson({ disabled: true }, { disabled: false }, {}),
      createJson({ enabled: false }, { enabled: true }, {}),
      createCsv("", ...firebaseValues),
      createCsv("Id,Email,LockoutEnd\n", "9999-12-31 23:59:59.9999999 +00:00", lockoutEnd, "NULL"),
      createCsv("Id,Email,LockoutEnd\n", "infinity", "2020-01-01 00:00:00+00", ""),
      createCsv("Id,Email,LockoutEndDateUtc\n", "2200-01-01 00:00:00.000", lockoutEnd, ""),
      createCsv("Id,Email,LockoutEnd\n", "31/12/9999 23:59:59 +00:00", "01.02.2020 10:00", "\\N"),
      createCsv(
        "Id,Email,LockoutEnd\n",
        "12/31/9999 11:59:59 PM +00:00",
        "13-01-2020",
        "-infinity",
      ),
      createCsv(
        "Id,Email,LockoutEnd\n",
        "10000-01-01 00:00:00+00",
        "0000-00-00 00:00:00",
        "2021-05-05T10:00:00+00",
      ),
      createCsv("id,email,disabled\n", "Y", "N", "NULL"),
      createCsv("id,email,enabled\n", "n", "y", "1"),
      createCsv("id,email,is_active\n", "f", "t", "yes"),
      createCsv("id,email,deactivated\n", "1", "0", ""),
      createCsv("id,email,banned_until\n", lockoutEnd, "2020-01-01 00:00:00+00", ""),
      createJson({ blocked: true }, { blocked: false }, {}),
    ]) {
      const { rows, suspendedIds } = await importUsers(content);
      assert.deepEqual([rows.length, suspendedIds], [3, ["0"]], content);
    }
  });

  it("rejects a ban of a user who is already imported without one", async () => {
    const createCsv = (flag: boolean) => `id,email,disabled\n1,a@example.com,${flag}\n`;
    const result = await importUsers(createCsv(false), createCsv(true));
    assert.equal(result.status, 1);
    assert.match(result.stderr ?? "", /:2: .*run suspend-account/);
    const { stdout } = await importUsers(createCsv(true), createCsv(true));
    assert.equal(stdout, "0 added, 1 already present, 0 rejected\n");
  });

  it("rejects a row whose ban it cannot read", async () => {
    const rows = ["banned,1,", ",nein,", ",1,2958465", ",1,31/12/99", ",1,forever", ",NULL,"];
    const csv = rows.map((flags, id) => `${id},${id}@example.com,${flags}\n`).join("");
    const result = await importUsers(`id,email,disabled,enabled,lockout_end\n${csv}`);
    assert.deepEqual([result.status, result.rows], [1, []]);
    assert.match(result.stderr ?? "", /:2: `disabled`.*:3: `enabled`.*:4: `lockout_end`/s);
    assert.match(result.stderr ?? "", /:7: `enabled` is null/);
  });

  it("rejects a user with a second factor or a required action by name, unless that is ignored", async () => {
    const users = [
      { credentials: [{ type: "password" }, { type: "otp" }] },
      { credentials: [{ type: "webauthn" }] },
      { requiredActions: ["UPDATE_PASSWORD"] },
      { mfaInfo: [{ phoneInfo: "+15550100" }] },
      { TwoFactorEnabled: true },
      { credentials: [{ type: "password" }], requiredActions: [], totp: false },
    ].map((members, id) => ({ id, email: `${id}@example.com`, ...members }));
    const result = await importUsers(JSON.stringify({ users }));
    assert.deepEqual([result.status, result.rows], [1, ["5 5@example.com 0"]]);
    const names = result.stderr?.match(/(?<=^users.csv:1: `)[^`]+/gm) ?? [];
    assert.deepEqual(names, [
      "credentials.otp",
      "credentials.webauthn",
      "requiredActions.UPDATE_PASSWORD",
      "mfaInfo",
      "TwoFactorEnabled",
    ]);
    const options = ["--ignore-columns", names.slice(1).join()];
    const { rows } = await importWithOptions(options, JSON.stringify({ users }));
    assert.deepEqual(
      rows.map((row) => row[0]),
      ["1", "2", "3", "4", "5"],
    );
  });

  it("refuses an unknown column, unless it is ignored", async () => {
    const csv = "id,email,gesperrt,plan\n1,a@example.com,1,free\n";
    const { status, rows, stderr } = await importUsers(csv);
    assert.deepEqual([status, rows], [1, []]);
    assert.match(stderr ?? "", /--ignore-columns 'gesperrt,plan'/);
    const options = ["--ignore-columns=gesperrt", "--ignore-columns=plan"];
    assert.deepEqual((await importWithOptions(options, csv)).rows, ["1 a@example.com 0"]);
  });

  it("gives no id the address of a later row than its first", async () => {
    const firstRows = "1,a@example.com\n2,\n3,nobody\n4,a@example.com\n";
    const laterRows = [2, 3, 4].map((id) => `${id},${id}@example.com\n`).join("");
    const { rows, stderr } = await importUsers(`id,email\n${firstRows}${laterRows}`);
    assert.deepEqual(rows, ["1 a@example.com 0"]);
    assert.equal(stderr?.match(/an earlier row with this `id` was rejected/g)?.length, 3);
  });

  it("gives no user another's address after an unclosed quotation mark", async () => {
    const csv = 'id,name,email\n1,"Al,a@example.com\n2,Bo,b@example.com\n3,Cy",c@example.com\n';
    const { rows, status, stderr } = await importUsers(csv);
    assert.deepEqual([status, rows], [1, []]);
    assert.match(stderr ?? "", /^users.csv:2-4: .*unclosed/);
  });

  it("names each bad row, and imports the others", async () => {
    const badRows = [
      "3,B@example.com,",
      "2,c@example.com,",
      "4,nobody,",
      ",d@example.com,",
      "1.2E+11,e@example.com,",
      "5,f@example.com,a,b",
    ];
    const { rows, status, stderr } = await importUsers(text + badRows.join("\n"));
    assert.deepEqual([status, rows], [1, expectedRows]);
    assert.deepEqual(stderr?.match(/(?<=^users.csv:)\d+/gm)?.sort(), [
      "4",
      "5",
      "6",
      "7",
      "8",
      "9",
    ]);
  });

  it("refuses a file without the columns, and text that is not Unicode", async () => {
    assert.match((await importUsers("id,address\n1,a@b.c\n")).stderr ?? "", /`id` and `email`/);
    assert.match((await importUsers(Buffer.from(text, "latin1"))).stderr ?? "", /:2: .*UTF-8/);
  });
});

describe("the development command", () => {
  it("serves a sign-up through its inbox, and leaves nothing running", async (context) => {
    const [port, basePort] = [await reservePorts(), await reservePorts()] as [number, number];
    const args = [
      join(APP_DIRECTORY, "dist/development/main.js"),
      `--dir=${createTemporaryDirectory()}`,
      `--port=${port}`,
      `--base-port=${basePort}`,
    ];
    const { stop } = await startServer(process.execPath, args, /Ctrl-C/, {});
    context.after(stop);
    const browser = await launchBrowser();
    context.after(() => browser.close());
    const page = await browser.newPage();
    page.setDefaultTimeout(TIMEOUT_MS);

    await page.goto(`http://localhost:${port}/sign-up`);
    await submitForm(page, "Send the link", { "E-mail address": "alice@example.com" });
    assert.equal(await waitForResult(page), "Check your e-mail");
    const link = page.getByRole("link", { name: "/link#" });
    await waitUntil("the link arrives", () =>
      page.goto(`http://localhost:${port + 1}`).then(() => link.count()),
    );
    await page.goto(await link.innerText());
    await submitForm(page, "Create the account", { "New password": PASSWORD });
    assert.equal(await waitForResult(page), "Save your recovery code");

    const response = await fetch(`http://127.0.0.1:${port + 4}/v1/show-account`, {
      method: "POST",
      headers: { authorization: "Bearer development" },
      body: JSON.stringify({ account: "alice@example.com" }),
    });
    assert.match(await response.text(), /"registered"/);
    const metrics = await fetch(`http://127.0.0.1:${port + 5}/metrics`);
    const metricsText = await metrics.text();
    assert.match(metricsText, /splitpass_login_attempts_total/);
    assert.match(metricsText, /^splitpass_relay_listed_links\S* 1$/m);

    // A browser opens connections in advance, and may never send a request on them.
    await once(connect(port, "localhost").resume(), "connect");
    assert.ok((await fetch(`http://localhost:${port}/healthz`)).ok);
    assert.equal(await stop(), 0);
    await assert.rejects(fetch(`http://127.0.0.1:${basePort + 2}/readyz`));
  });
});
