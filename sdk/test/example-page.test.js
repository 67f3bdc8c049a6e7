// The example application in Chromium, as `splitpass demo --web` serves it: five node processes,
// the default Argon2 profile, and no exception for any certificate.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import axe from "axe-core";

import { launchBrowser, openPage, submitForm } from "./support/browser.js";
import { NEW_PASSWORD, PASSWORD, startWebDemo, waitUntil } from "./support/processes.js";

const LOGGED_IN = "You are logged in.";
const INCORRECT = "The username or password is incorrect.";
let demo, browser;

before(async () => ([demo, browser] = await Promise.all([startWebDemo(), launchBrowser()])));
after(() => Promise.all([browser.close(), demo.stop()]));

async function signUp(username, options) {
  const page = await openPage(browser, `${demo.url}/#sign-up`, options);
  const message = await submitForm(page, "Sign up", { Username: username, Password: PASSWORD });
  assert.equal(message, "Your account is created.");
  return page;
}

function logIn(page, username, password) {
  return submitForm(page, "Log in", { Username: username, Password: password });
}

async function controlOperators(page, action, operators, expectedRunningCount) {
  for (const operator of operators) {
    await page.getByRole("button", { name: `${action} operator ${operator}` }).click();
  }
  await page.getByText(`${expectedRunningCount} of 5 running`).waitFor();
}

function listSigners(page) {
  return page.locator(".signed .index").allTextContents();
}

test("sign-up, logout, a wrong password and a login", async () => {
  const page = await signUp("alice");
  const subject = await page.locator("#account-subject").textContent();
  assert.equal(await submitForm(page, "Log out"), "You are logged out.");
  assert.equal(await logIn(page, "alice", NEW_PASSWORD), INCORRECT);
  assert.equal(await logIn(page, "nobody", PASSWORD), INCORRECT);
  assert.equal(await logIn(page, "ALICE", PASSWORD), LOGGED_IN);
  assert.equal(await page.locator("#account-name").textContent(), "alice");
  assert.equal(await page.locator("#account-subject").textContent(), subject);
  assert.equal((await listSigners(page)).length, 3);
  assert.deepEqual(page.errors, []);
});

test("sign-up explains a taken username, a short password and a common one", async () => {
  await signUp("bob");
  const page = await openPage(browser, `${demo.url}/#sign-up`);
  const submit = (Username, Password) => submitForm(page, "Sign up", { Username, Password });
  assert.equal(await submit("Bob", NEW_PASSWORD), "The username is taken.");
  assert.match(await submit("bob2", "short"), /fewer than 8 characters/);
  assert.match(await submit("bob2", "Password1"), /commonly used/);
});

test("wrong guesses throttle a new device, but not the owner's after a reload", async () => {
  const [owner, guesser] = [await signUp("carol"), await openPage(browser, demo.url)];
  await submitForm(owner, "Log out");
  let [message, guessCount] = [INCORRECT, 0];
  while (message === INCORRECT && guessCount <= 20) {
    message = await logIn(guesser, "carol", `wrong password ${guessCount++}`);
  }
  assert.match(message, /^Too many wrong guesses. Try again in \d+ min.$/);
  assert.match(await logIn(guesser, "carol", PASSWORD), /^Too many wrong guesses/);
  await owner.reload();
  assert.equal(await logIn(owner, "carol", PASSWORD), LOGGED_IN);

  const code = await owner.locator("#recovery-code").textContent();
  assert.equal(await submitForm(guesser, "Log in", { "Recovery code": code }), LOGGED_IN);
});

test("a change revokes the old password and the other sessions", async () => {
  const [page, other] = [await signUp("dave"), await openPage(browser, demo.url)];
  assert.equal(await logIn(other, "dave", PASSWORD), LOGGED_IN);
  await page.locator("summary").click();
  const fields = { "Current password": PASSWORD, "New password": NEW_PASSWORD };
  assert.match(await submitForm(page, "Change password", fields), /^Your password is changed/);
  assert.match(await submitForm(page, "Save"), /^Saved/);
  assert.match(await submitForm(other, "Save"), /the session has ended/);
  assert.equal(await logIn(other, "dave", PASSWORD), INCORRECT);
  assert.equal(await logIn(other, "dave", NEW_PASSWORD), LOGGED_IN);
});

test("the page is cross-origin isolated, so Argon2's lanes run in parallel", async () => {
  assert.ok(await (await openPage(browser, demo.url)).evaluate(() => crossOriginIsolated));
});

test("a change is reported even if the login after it fails", async () => {
  const page = await signUp("heidi");
  await page.route("**/api/challenge", (route) => route.abort(), { times: 1 });
  await page.locator("summary").click();
  const fields = { "Current password": PASSWORD, "New password": NEW_PASSWORD };
  assert.match(
    await submitForm(page, "Change password", fields),
    /is changed.*Log in with the new/,
  );
  assert.equal(await logIn(page, "heidi", NEW_PASSWORD), LOGGED_IN);
});

test("the recovery code resets the password", async () => {
  const code = await (await signUp("erin")).locator("#recovery-code").textContent();
  const page = await openPage(browser, demo.url);
  await page.getByRole("link", { name: "Forgot your password?" }).click();
  const fields = { Username: "erin", "Recovery code": code, "New password": NEW_PASSWORD };
  assert.match(await submitForm(page, "Reset password", fields), /^Your password is reset/);
  assert.notEqual(await page.locator("#recovery-code").textContent(), code);
});

test("logins continue with one operator paused and with two stopped, but not with three", async () => {
  const page = await signUp("frank");
  const logInAgain = async () => {
    await submitForm(page, "Log out");
    return logIn(page, "frank", PASSWORD);
  };
  await controlOperators(page, "Pause", [1], 4);
  assert.equal(await logInAgain(), LOGGED_IN);
  assert.ok(!(await listSigners(page)).includes("1"));
  assert.equal(await page.locator(".result").first().textContent(), "No reply");
  await controlOperators(page, "Resume", [1], 5);

  await controlOperators(page, "Stop", [2, 4], 3);
  assert.equal(await logInAgain(), LOGGED_IN);
  assert.deepEqual(await listSigners(page), ["1", "3", "5"]);
  await controlOperators(page, "Stop", [5], 2);
  assert.match(await logInAgain(), /^Fewer than three operators answered/);
  await controlOperators(page, "Start", [2, 4, 5], 5);
  assert.equal(await logIn(page, "frank", PASSWORD), LOGGED_IN);
});

test("a tab cannot overwrite the note of a user who logged in in another tab", async () => {
  const first = await signUp("ivan");
  const second = await first.context().newPage();
  // The first tab misses the second one's messages, as a frozen tab does.
  await second.addInitScript(() => (BroadcastChannel.prototype.postMessage = () => {}));
  await second.goto(demo.url);
  await submitForm(second, "Log out");
  assert.equal(await submitForm(first, "Save"), "The session has ended.");
  assert.equal(await logIn(first, "ivan", PASSWORD), LOGGED_IN);

  await second.locator("#account-name", { hasText: "ivan" }).waitFor();
  await submitForm(second, "Log out");
  await second.getByRole("link", { name: "Create an account" }).click();
  await submitForm(second, "Sign up", { Username: "judy", Password: PASSWORD });
  assert.match(await submitForm(second, "Save", { "Private note": "Judy's" }), /^Saved/);
  assert.match(await submitForm(first, "Save", { "Private note": "Ivan's" }), /was not saved/);
  assert.equal(await first.locator("#recovery-code").textContent(), "");
  await second.reload();
  await second.locator("#account-name", { hasText: "judy" }).waitFor();
  assert.equal(await second.locator("#note").inputValue(), "Judy's");
});

test("a logout or another user's login in a second tab clears the first", async () => {
  const first = await signUp("olga");
  await submitForm(first, "Save", { "Private note": "Olga's" });
  const second = await first.context().newPage();
  await second.goto(demo.url);
  await submitForm(second, "Log out");
  await first.getByRole("heading", { name: "Log in" }).waitFor();
  assert.equal(await first.locator("#note").inputValue(), "");
  assert.equal(await first.locator("#recovery-code").textContent(), "");
  assert.equal(await first.evaluate(() => sessionStorage.length), 0);
  await second.getByRole("link", { name: "Create an account" }).click();
  await submitForm(second, "Sign up", { Username: "paul", Password: PASSWORD });
  await first.locator("#account-name", { hasText: "paul" }).waitFor();
});

test("a reload shows an unsaved recovery code again, but not a saved one", async () => {
  const page = await signUp("quinn");
  const code = await page.locator("#recovery-code").textContent();
  await page.reload();
  assert.equal(await page.locator("#recovery-code:not(:empty)").textContent(), code);
  await submitForm(page, "I have saved it");
  await page.reload();
  await page.locator("#account-name:not(:empty)").waitFor();
  assert.equal(await page.locator("#recovery-code").textContent(), "");
});

test("a logout needs no operator, also after a reload", async () => {
  const page = await signUp("rita");
  await controlOperators(page, "Stop", [1, 2, 3], 2);
  await page.reload();
  await page.getByRole("heading", { name: "Your session cannot be checked" }).waitFor();
  const message = await submitForm(page, "Log out");
  await controlOperators(page, "Start", [1, 2, 3], 5);
  assert.equal(message, "You are logged out.");
  assert.equal(await (await page.request.get(`${demo.url}/api/session`)).json(), null);
});

test("the back end keeps the device key of a browser from Apple in a cookie", async () => {
  const page = await openPage(browser, demo.url);
  await page.addInitScript(() => Object.defineProperty(navigator, "vendor", { value: "Apple" }));
  await page.reload();
  await page.getByRole("link", { name: "Create an account" }).click();
  const saving = page.waitForResponse((response) => response.request().method() === "PUT");
  await submitForm(page, "Sign up", { Username: "sara", Password: PASSWORD });
  const copy = await page.request.get((await saving).url());
  assert.equal(copy.headers()["content-type"], "application/octet-stream");
  assert.ok((await copy.body()).length > 32);
});

test("a recovery code leaves the page with its session", async () => {
  const [page, other] = [await signUp("kate"), await signUp("leo")];
  await submitForm(other, "Log out");
  await logIn(other, "kate", PASSWORD);
  await other.locator("summary").click();
  const fields = { "Current password": PASSWORD, "New password": NEW_PASSWORD };
  await submitForm(other, "Change password", fields);
  assert.match(await submitForm(page, "Save"), /the session has ended/);
  assert.equal(await page.locator("#recovery-code").textContent(), "");
  assert.equal(await logIn(page, "leo", PASSWORD), LOGGED_IN);
  assert.equal(await page.locator("#recovery-code").textContent(), "");
});

test("a page that closes during sign-up shows the code at each login until it is saved", async () => {
  const closing = await openPage(browser, `${demo.url}/#sign-up`);
  const page = await closing.context().newPage();
  await closing.route("**/api/challenge", () => closing.close());
  await assert.rejects(submitForm(closing, "Sign up", { Username: "mia", Password: PASSWORD }));
  await page.goto(demo.url);
  assert.equal(await logIn(page, "mia", PASSWORD), LOGGED_IN);
  const code = await page.locator("#recovery-code").textContent();
  assert.match(await submitForm(page, "I have saved it"), /no longer holds/);
  await submitForm(page, "Log out");
  assert.equal(await logIn(page, "mia", PASSWORD), LOGGED_IN);
  assert.equal(await page.locator("#recovery-code").textContent(), "");

  await submitForm(page, "Log out");
  await page.getByRole("link", { name: "Forgot your password?" }).click();
  const fields = { Username: "mia", "Recovery code": code, "New password": NEW_PASSWORD };
  assert.match(await submitForm(page, "Reset password", fields), /^Your password is reset/);
});

test("a login that returns a code shows it although the back end fails", async () => {
  const failures = [
    (route) => route.abort(),
    (route) => route.fulfill({ status: 401, json: { message: "the challenge has expired" } }),
  ];
  for (const [index, handleLogin] of failures.entries()) {
    const page = await signUp(`maya${index}`);
    const code = await getCode(page);
    await submitForm(page, "Log out");
    await page.route("**/api/login", handleLogin, { times: 1 });
    const message = await logIn(page, `maya${index}`, PASSWORD);
    assert.equal(await getCode(page), code);
    assert.ok(await page.locator("#recovery-code").isVisible());
    assert.match(message, /Save the recovery code first/);
  }
});

test("a note is reported as saved after the browser has repeated its request", async () => {
  const page = await signUp("milo");
  const repeatRequest = async (route) => {
    await route.fetch();
    await route.continue();
  };
  await page.route("**/api/note", repeatRequest, { times: 1 });
  assert.match(await submitForm(page, "Save", { "Private note": "first" }), /^Saved/);
  await page.route("**/api/note", (route) => route.continue({ postData: "altered" }));
  assert.match(await submitForm(page, "Save", { "Private note": "second" }), /^X-Mac does not/);
});

test("a login works after a logout from a page that could not load its configuration", async () => {
  const page = await signUp("mona");
  await page.route("**/api/config", (route) => route.abort(), { times: 1 });
  await page.reload();
  await page.getByRole("heading", { name: "Your session cannot be checked" }).waitFor();
  assert.equal(await submitForm(page, "Log out"), "You are logged out.");
  assert.equal(await logIn(page, "mona", PASSWORD), LOGGED_IN);
  assert.deepEqual(page.errors, []);
});

test("the page shows no false state offline or without a quorum", async () => {
  const page = await signUp("nina");
  await page.context().setOffline(true);
  assert.match(await submitForm(page, "Log out"), /^You are still logged in, because/);
  await page.context().setOffline(false);
  assert.match(await submitForm(page, "Save"), /^Saved/);

  await controlOperators(page, "Stop", [1, 2, 3], 2);
  await page.reload();
  await page.getByRole("heading", { name: "Your session cannot be checked" }).waitFor();
  assert.ok(await page.locator("#log-in").isHidden());
  await controlOperators(page, "Start", [1, 2, 3], 5);
  assert.equal(await submitForm(page, "Try again"), LOGGED_IN);
  assert.deepEqual(page.errors, []);
});

/** Holds back the next response to `pattern`. Returns a promise of the function that delivers it. */
async function holdResponse(page, pattern) {
  let resolve;
  const held = new Promise((callback) => (resolve = callback));
  const handle = async (route) => {
    const response = await route.fetch();
    resolve(async () => {
      await route.fulfill({ response });
      await page.locator("form[aria-busy]").first().waitFor({ state: "detached" });
    });
  };
  await page.route(pattern, handle, { times: 1 });
  return { held };
}

async function openTab(page) {
  const tab = await page.context().newPage();
  await tab.goto(demo.url);
  return tab;
}

function click(page, name) {
  return page.getByRole("button", { name, exact: true }).click();
}

function getCode(page) {
  return page.locator("#recovery-code").textContent();
}

async function getSession(page) {
  return (await page.request.get(`${demo.url}/api/session`)).json();
}

async function resetPassword(page, Username, code) {
  await page.getByRole("link", { name: "Forgot your password?" }).click();
  const fields = { Username, "Recovery code": code, "New password": NEW_PASSWORD };
  return submitForm(page, "Reset password", fields);
}

test("a tab that returns after a reset does not show the used code", async () => {
  const first = await signUp("tara");
  const [code, second] = [await getCode(first), await openTab(first)];
  await first.goto(`${demo.url}/icon.svg`);
  await submitForm(second, "Log out");
  assert.match(await resetPassword(second, "tara", code), /^Your password is reset/);
  await first.goto(demo.url);
  await first.locator("#account-name:not(:empty)").waitFor();
  assert.equal(await getCode(first), "");
});

test("a reset with an unknown outcome shows no code", async () => {
  const code = await getCode(await signUp("uma"));
  const page = await openPage(browser, demo.url);
  // The client saves the code's backup between the authorization and the write.
  await page.evaluate(() => {
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (...args) {
      globalThis.fetch = () => Promise.reject(new TypeError("offline"));
      return put.apply(this, args);
    };
  });
  assert.match(await resetPassword(page, "uma", code), /^The operators did not confirm/);
  assert.equal(await getCode(page), "");
});

test("a logout during a request ends the session in every tab", async () => {
  for (const [username, isSameTab] of [
    ["vic", true],
    ["walt", false],
  ]) {
    const page = await signUp(username);
    const other = isSameTab ? page : await openTab(page);
    const { held } = await holdResponse(page, "**/api/note");
    await click(page, "Save");
    const deliver = await held;
    await click(other, "Log out");
    await page.getByRole("heading", { name: "Log in" }).waitFor({ timeout: 20_000 });
    await deliver();
    assert.equal(await getSession(page), null);
    assert.ok(await page.locator("#account").isHidden());
  }
});

test("a change that ends after a logout starts no session", async () => {
  const page = await signUp("xena");
  const [other, { held }] = [await openTab(page), await holdResponse(page, "**/api/challenge")];
  await page.locator("summary").click();
  const fields = { "Current password": PASSWORD, "New password": NEW_PASSWORD };
  const submission = submitForm(page, "Change password", fields);
  const deliver = await held;
  assert.equal(await submitForm(other, "Log out"), "You are logged out.");
  await deliver();
  assert.match(await submission, /^Your password is changed/);
  assert.equal(await getSession(page), null);
  assert.equal(await getCode(page), "");
});

test("a login that the code cannot admit points to the reset", async () => {
  const page = await signUp("yuri");
  const code = await getCode(page);
  await submitForm(page, "Log out");
  let guessCount = 0;
  while ((await logIn(page, "yuri", `wrong password ${guessCount++}`)) === INCORRECT);
  const message = await submitForm(page, "Log in", { Password: PASSWORD, "Recovery code": code });
  assert.match(message, /^Too many wrong guesses.*reset your password/);
  assert.match(await resetPassword(page, "yuri", code), /^Your password is reset/);
});

test("no tab shows a code after its confirmation", async () => {
  const first = await signUp("zoe");
  const second = await openTab(first);
  await second.locator("summary").click();
  const fields = { "Current password": PASSWORD, "New password": NEW_PASSWORD };
  await submitForm(second, "Change password", fields);
  assert.match(await submitForm(second, "I have saved it"), /no longer holds/);
  await first.reload();
  await first.locator("#account-name:not(:empty)").waitFor();
  assert.equal(await getCode(first), "");
});

test("an old unconfirmed code outlasts a password change and a closed tab", async () => {
  const page = await openPage(browser, `${demo.url}/#sign-up`);
  await page.evaluate(() => {
    const getTime = Date.now;
    Date.now = () => getTime() - 660_000;
  });
  await submitForm(page, "Sign up", { Username: "olden", Password: PASSWORD });
  const code = await getCode(page);
  await submitForm(page, "Log out");
  await page.reload();
  assert.equal(await logIn(page, "olden", PASSWORD), LOGGED_IN);
  await page.locator("summary").click();
  const fields = { "Current password": PASSWORD, "New password": NEW_PASSWORD };
  assert.match(await submitForm(page, "Change password", fields), /^Your password is changed/);
  assert.equal(await getCode(page), code);

  const tab = await openTab(page);
  await page.close();
  const hint = tab.getByText("You have not saved your recovery code");
  await hint.waitFor();
  await submitForm(tab, "Log out");
  assert.ok(await hint.isHidden());
  assert.equal(await logIn(tab, "olden", NEW_PASSWORD), LOGGED_IN);
  assert.equal(await getCode(tab), code);
  await submitForm(tab, "I have saved it");
  assert.ok(await hint.isHidden());
});

test("an error is within a low window", async () => {
  const page = await signUp("lowell", { viewport: { width: 1280, height: 650 } });
  await page.locator("summary").click();
  const fields = { "Current password": NEW_PASSWORD, "New password": NEW_PASSWORD };
  assert.equal(await submitForm(page, "Change password", fields), INCORRECT);
  const { y, height } = await page.locator("#error").boundingBox();
  assert.ok(y >= 0 && y + height <= 651, `the error is at ${y} to ${y + height} px`);
});

test("a back end that hangs gives a progress text and then an error", async () => {
  const [loading, submitting] = [await signUp("hank"), await openPage(browser, demo.url)];
  await loading.route("**/api/session", () => {});
  await loading.reload({ waitUntil: "commit" });
  await loading.getByText("Checking your session…").waitFor();
  await submitting.route("**/api/challenge", () => {});
  const submission = logIn(submitting, "hank", PASSWORD);
  await submitting.getByText("Working…").waitFor();
  assert.match(await submission, /did not answer in time/);
  await loading.getByText("did not answer in time").waitFor();
  await loading.getByRole("button", { name: "Try again" }).waitFor();
  for (const page of [loading, submitting]) {
    assert.equal(await page.locator("#progress").textContent(), "");
  }
});

test("a session that has ended elsewhere gives one notice", async () => {
  const page = await signUp("enid");
  await resetPassword(await openPage(browser, demo.url), "enid", await getCode(page));
  for (const expected of [/the session has ended/, /^$/]) {
    await page.reload();
    await page.getByRole("heading", { name: "Log in" }).waitFor();
    assert.match(await page.locator("#error").textContent(), expected);
  }
});

test("text that is typed during a save stays", async () => {
  const page = await signUp("abel");
  const [note, { held }] = [page.locator("#note"), await holdResponse(page, "**/api/note")];
  const submission = submitForm(page, "Save", { "Private note": "first" });
  const deliver = await held;
  await note.fill("first and more");
  await deliver();
  assert.equal(await note.inputValue(), "first and more");
  assert.match(await submission, /not saved yet/);
});

test("overlapping logins in two tabs leave the cookie and the key of one", async () => {
  const first = await signUp("beth");
  await submitForm(first, "Log out");
  const second = await openTab(first);
  // The first tab has its cookie, but saves its key only after the second tab could have logged in.
  await first.evaluate(() => {
    const importKey = crypto.subtle.importKey.bind(crypto.subtle);
    crypto.subtle.importKey = async (...args) => {
      if (args[2].name === "HMAC") await new Promise((resolve) => (globalThis.resume = resolve));
      return importKey(...args);
    };
  });
  const firstLogin = logIn(first, "beth", PASSWORD);
  await first.waitForFunction(() => globalThis.resume);
  const secondLogin = logIn(second, "beth", PASSWORD);
  const isWaiting = () => second.evaluate(async () => (await navigator.locks.query()).pending[0]);
  await waitUntil("the second login ends or waits for a lock", async () => {
    return (await isWaiting()) || second.locator("#account").isVisible();
  });
  await first.evaluate(() => globalThis.resume());
  await Promise.all([firstLogin, secondLogin]);
  assert.match(await submitForm(second, "Save"), /^Saved/);
});

test("a username and a note that contain HTML stay text", async () => {
  const text = `<img/src=x/onerror=alert(1)><b>"&amp;'</b>`;
  const page = await signUp(text);
  await submitForm(page, "Save", { "Private note": text });
  await page.reload();
  assert.equal(await page.locator("#account-name:not(:empty)").textContent(), text);
  assert.equal(await page.getByLabel("Private note").inputValue(), text);
  assert.equal(await page.locator("main img, main b").count(), 0);
  assert.match(await submitForm(page, "Save"), /^Saved/);
  assert.deepEqual(page.errors, []);
});

test("the back end never sees the password, and refuses replayed and altered requests", async () => {
  const page = await signUp("grace");
  await submitForm(page, "Log out");
  const requests = [];
  page.on("request", (request) => requests.push(request));
  const findRequest = (path) => requests.findLast((request) => request.url().endsWith(path));
  const resend = async (request, changes) => (await page.request.fetch(request, changes)).status();

  // Before the page's own request: an operator has the token but not the proof.
  const statuses = [];
  await page.route("**/api/login", async (route) => {
    const login = route.request().postDataJSON();
    for (const changes of [{ proof: "0".repeat(64) }, { username: "alice" }]) {
      statuses.push(await resend(route.request(), { data: { ...login, ...changes } }));
    }
    await route.continue();
  });
  assert.equal(await logIn(page, "grace", PASSWORD), LOGGED_IN);
  assert.deepEqual(statuses, [401, 401]);
  assert.equal(await resend(findRequest("/api/login")), 401);

  assert.match(await submitForm(page, "Save", { "Private note": "first" }), /^Saved/);
  const note = findRequest("/api/note");
  const headers = { ...note.headers(), "x-counter": `${Number(note.headers()["x-counter"]) + 1}` };
  assert.equal(await resend(note), 403);
  assert.equal(await resend(note, { headers }), 403);
  assert.equal(await resend(note, { headers: {} }), 403);

  const [cookie] = await page.context().cookies();
  assert.deepEqual([cookie.httpOnly, cookie.sameSite], [true, "Strict"]);
  await submitForm(page, "Log out");
  assert.equal(
    (await fetch(`${demo.url}/api/session`, { headers: { cookie: `session=${cookie.value}` } }))
      .status,
    401,
  );
  assert.ok(requests.every((request) => !request.postDataBuffer()?.includes(PASSWORD)));
});

test("each challenge has a new nonce and key", async () => {
  const create = async () => (await fetch(`${demo.url}/api/challenge`, { method: "POST" })).json();
  const [first, second] = [await create(), await create()];
  assert.notEqual(first.nonce, second.nonce);
  assert.notEqual(first.publicKey, second.publicKey);
});

for (const [colorScheme, width] of [
  ["light", 1200],
  ["dark", 320],
]) {
  test(`every view passes axe and suits password managers: ${colorScheme}, ${width} px`, async () => {
    const page = await signUp(colorScheme, { colorScheme, viewport: { width, height: 900 } });
    await page.evaluate(axe.source);
    const checkView = async (...expectedFields) => {
      const { violations } = await page.evaluate(() => globalThis.axe.run());
      assert.deepEqual(
        violations.map(({ id, nodes }) => [id, nodes.map(({ html }) => html)]),
        [],
      );
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
      const inputs = page.locator("section:not([hidden]) input:not([autocomplete=off])");
      assert.deepEqual(
        await inputs.evaluateAll((all) => all.map((input) => input.autocomplete)),
        expectedFields,
      );
    };
    await page.locator("summary").click();
    await checkView("username", "current-password", "new-password");
    await submitForm(page, "Log out");
    await logIn(page, colorScheme, NEW_PASSWORD);
    await checkView("username", "current-password");
    for (const id of ["sign-up", "reset"]) {
      await page.goto(`${demo.url}/#${id}`);
      await page.locator(`#${id}-username:focus`).waitFor();
      await checkView("username", "new-password");
    }
  });
}
