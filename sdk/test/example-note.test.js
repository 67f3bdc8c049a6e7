// The example application's encrypted note, in Chromium against `splitpass demo --web`.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";

import axe from "axe-core";
import { Client, createFileStorage, TicketIssuer } from "splitpass";

import { launchBrowser, openPage, submitForm } from "./support/browser.js";
import {
  BINARY,
  createTemporaryDirectory,
  NEW_PASSWORD,
  PASSWORD,
  startWebDemo,
  TIMEOUT_MS,
  waitUntil,
} from "./support/processes.js";

const NOTE = "The safe's code is 7–3–1 \u{1F511}";
let demo, browser, client, issuer;

before(async () => {
  const env = { ...process.env, TMPDIR: createTemporaryDirectory() };
  [demo, browser] = await Promise.all([startWebDemo(BINARY, [], { env }), launchBrowser()]);
  const [clusterDirectory] = readdirSync(env.TMPDIR);
  const readFile = (name) => readFileSync(join(env.TMPDIR, clusterDirectory, name), "utf8");
  const options = { cluster: readFile("cluster.json"), timeoutMs: TIMEOUT_MS };
  const storage = createFileStorage(createTemporaryDirectory());
  client = await Client.create({ ...options, storage });
  issuer = await TicketIssuer.create({ ...options, registrarKey: readFile("registrar.key") });
});
after(() => Promise.all([browser.close(), demo.stop()]));

function issueTicket(username, action) {
  return { ticket: issuer.issueTicket(username, action) };
}

async function signUpWithNote(username) {
  const page = await openPage(browser, `${demo.url}/#sign-up`);
  await submitForm(page, "Sign up", { Username: username, Password: PASSWORD });
  assert.match(await submitForm(page, "Save", { "Private note": NOTE }), /^Saved/);
  return page;
}

/** Logs in on `page`, or on a new device. */
async function logIn(Username, Password, page) {
  page ??= await openPage(browser, demo.url);
  assert.equal(await submitForm(page, "Log in", { Username, Password }), "You are logged in.");
  return page;
}

/** Returns the note, or the reason why the page has locked it. */
async function readNote(page) {
  await page.locator("#account").waitFor();
  const isLocked = await page.locator("#note").isHidden();
  return isLocked ? page.locator("#note-lock").innerText() : page.locator("#note").inputValue();
}

/** Reloads `page` with a back end that returns `transform` of the stored note. */
async function reloadWithNote(page, transform) {
  const replaceNote = async (route) => {
    const session = await (await route.fetch()).json();
    await route.fulfill({ json: { ...session, note: transform(session.note) } });
  };
  await page.route("**/api/session", replaceNote, { times: 1 });
  await page.reload();
}

function hasNoteKeys(page) {
  return page.evaluate(async () => Boolean(await (await import("/api.js")).loadNoteKeys()));
}

test("the note outlasts a change and a reset by code, and the back end cannot read it", async () => {
  const page = await signUpWithNote("alice");
  const code = await page.locator("#recovery-code").textContent();
  const { note } = await (await page.request.get(`${demo.url}/api/session`)).json();
  const [keyId, ciphertext] = note.split(".");
  assert.equal(
    keyId,
    (await client.loginWithAccountKey("alice", PASSWORD)).accountKey.current.keyId,
  );
  assert.ok(!Buffer.from(ciphertext, "base64").includes("safe"));

  await page.locator("summary").click();
  const change = { "Current password": PASSWORD, "New password": NEW_PASSWORD };
  assert.match(await submitForm(page, "Change password", change), /^Your password is changed/);
  await page.reload();
  assert.equal(await readNote(page), NOTE);
  assert.equal(await readNote(await logIn("alice", NEW_PASSWORD)), NOTE);

  const other = await openPage(browser, `${demo.url}/#reset`);
  const reset = { Username: "alice", "Recovery code": code, "New password": PASSWORD };
  assert.match(await submitForm(other, "Reset password", reset), /^Your password is reset/);
  assert.equal(await readNote(other), NOTE);
  assert.deepEqual([...page.errors, ...other.errors], []);
});

test("a provider's reset is reported, and a later key needs the user's consent", async () => {
  const page = await signUpWithNote("bob");
  await submitForm(page, "Log out");
  await client.reset("bob", undefined, NEW_PASSWORD, issueTicket("bob", "reset"));
  await logIn("bob", NEW_PASSWORD, page);
  assert.match(await readNote(page), /has destroyed your encryption key/);
  assert.ok(await page.locator("#new-note-form").isHidden());
  await submitForm(page, "Log out");

  await client.createAccountKey("bob", NEW_PASSWORD, issueTicket("bob", "recovery-code"));
  // A new device has only the note's key ID.
  const other = await logIn("bob", NEW_PASSWORD);
  assert.match(await readNote(other), /replaced, so your note cannot be decrypted/);
  await other.evaluate(axe.source);
  assert.deepEqual((await other.evaluate(() => globalThis.axe.run())).violations, []);
  assert.match(await submitForm(other, "Delete the note and start a new one"), /is deleted/);
  assert.match(await submitForm(other, "Save", { "Private note": "second" }), /^Saved/);

  // The first device has its own pin, and its consent keeps the other's note.
  assert.match(await readNote(await logIn("bob", NEW_PASSWORD, page)), /since your last login/);
  assert.ok(await page.locator("#new-note-form").isHidden());
  assert.match(await submitForm(page, "Use the new key"), /now uses the new key/);
  assert.equal(await readNote(page), "second");
});

test("a browser's pin outlasts an erasure, which changes the subject and drops the note", async () => {
  const page = await signUpWithNote("frank");
  await submitForm(page, "Log out");
  await client.delete("frank", undefined, issueTicket("frank", "erase"));
  await client.registerWithAccountKey("frank", NEW_PASSWORD);
  assert.match(await readNote(await logIn("Frank", NEW_PASSWORD, page)), /since your last login/);
});

test("a rotation keeps the note, and an altered note is refused", async () => {
  const page = await signUpWithNote("carol");
  await submitForm(page, "Log out");
  const { keyId } = (await client.loginWithAccountKey("carol", PASSWORD)).accountKey.current;
  await client.rotateAccountKey("carol", PASSWORD, keyId, issueTicket("carol", "recovery-code"));
  assert.equal(await readNote(await logIn("carol", PASSWORD, page)), NOTE);
  await reloadWithNote(page, (note) => note.replace(".", ".AAAA"));
  assert.match(await readNote(page), /has been altered/);
});

test("an account without a key cannot save a note", async () => {
  await client.register("dave", PASSWORD);
  assert.match(await readNote(await logIn("dave", PASSWORD)), /has no encryption key/);
});

test("the key leaves the browser when its session ends", async () => {
  const [first, second] = [await signUpWithNote("erin"), await logIn("erin", PASSWORD)];
  const third = await logIn("erin", PASSWORD);
  assert.ok(await hasNoteKeys(first));
  await submitForm(first, "Log out");
  assert.ok(!(await hasNoteKeys(first)));

  await client.changePassword("erin", PASSWORD, NEW_PASSWORD);
  assert.match(await submitForm(second, "Save"), /the session has ended/);
  await third.reload();
  for (const page of [second, third]) {
    await waitUntil("the page deletes its keys", async () => !(await hasNoteKeys(page)));
  }
});
