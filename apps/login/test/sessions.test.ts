// What a browser and an application see of the session, and of links, in ordinary use.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { decodeJwt } from "jose";
import type { Page } from "playwright-core";

import {
  CONCURRENCY,
  createAddress,
  Deployment,
  NATIVE_REDIRECT_URI,
  NEW_PASSWORD,
  PASSWORD,
  waitUntil,
} from "./support/deployment.js";
import { readSubject, submitForm, waitForHeading, waitForResult } from "./support/device.js";
import { createAttack } from "./support/journeys.js";
import { UserAgent } from "./support/user-agent.js";

const deployment = new Deployment();
before(() => deployment.start({ database: "SQLite" }));
after(() => deployment.stop());

async function createLoggedInDevice() {
  const user = await deployment.createUser();
  const agent = await deployment.logIn(user);
  const device = await deployment.createDevice();
  await device.adoptCookies(agent);
  return Object.assign(device, { user, agent });
}

/** Submits a form of the application's site, from which the browser sends no `SameSite` cookie. */
async function postFromApplication(page: Page, path: string, parameters: URLSearchParams) {
  await page.goto(deployment.applicationUrl);
  const inputs = [...parameters].map(([name, value]) => `<input name="${name}" value="${value}">`);
  const action = deployment.origin + path;
  await page.setContent(`<form method="post" action="${action}">${inputs.join("")}<button>Go`);
  await page.getByRole("button").click();
}

describe("a logout", { concurrency: CONCURRENCY }, () => {
  it("ends a session that no application has used, also by another site's POST", async () => {
    await using device = await createLoggedInDevice();
    const [accountPage, page] = [await device.open("/account"), await device.open("/")];
    await postFromApplication(page, "/oidc/logout", new URLSearchParams());
    await submitForm(page, "Log out");
    assert.equal(await waitForResult(page), "You are logged out");
    await waitForHeading(accountPage, "Log in");
    assert.equal(await waitForResult(await device.openApplication()), "Log in");
  });

  it("that the user declines leads to the account, and keeps the tokens", async () => {
    await using device = await createLoggedInDevice();
    const tokens = await device.agent.obtainTokens();
    const page = await device.open(`/oidc/logout?id_token_hint=${tokens.id_token}`);
    await submitForm(page, "Stay logged in");
    assert.equal(await waitForResult(page), "Your account");
    assert.equal(await waitForResult(await device.open("/logged-out")), "Your account");
    assert.equal((await device.agent.fetchUserinfo(tokens)).status, 200);
  });

  it("ends a session whose renewed cookie was lost", async () => {
    const user = await deployment.createUser();
    const agent = await deployment.logIn(user);
    const [tokens, cookie] = [await agent.obtainTokens(), agent.cookies.get("login-session")];
    await deployment.logIn(user, agent);
    agent.cookies.set("login-session", cookie ?? assert.fail());
    assert.equal((await agent.navigate("/oidc/logout")).page?.name, "logout");
    await agent.post("account/logout", { isEverywhere: false });
    assert.equal((await agent.fetchUserinfo(tokens)).status, 401);
  });

  it("returns only to a listed URI of a named client, and no parameter prevents it", async () => {
    const agent = await deployment.logIn(await deployment.createUser());
    const { id_token: hint = "" } = await agent.obtainTokens();
    const uri = `${deployment.applicationUrl}/`;
    const forgedHint = hint.replace(/\.[^.]{4}([^.]*)$/, ".AAAA$1");
    for (const [parameters, returnUrl] of [
      [{ id_token_hint: hint, state: "a b" }, `${uri}?state=a+b`],
      [{ client_id: "example" }, uri],
      [{ client_id: "example", post_logout_redirect_uri: `${uri}other` }, undefined],
      [{ id_token_hint: forgedHint }, undefined],
      [{ id_token_hint: "text" }, undefined],
      [{ id_token_hint: hint, client_id: "native" }, undefined],
      [{}, undefined],
    ] as const) {
      const query = new URLSearchParams({ post_logout_redirect_uri: uri, ...parameters });
      const { page } = await agent.navigate(`/oidc/logout?${query}`);
      assert.deepEqual(page, { name: "logout", ...(returnUrl && { returnUrl }) });
    }
  });
});

describe("an authorization request", { concurrency: CONCURRENCY }, () => {
  it("by another site's POST sees the session", async () => {
    await using device = await createLoggedInDevice();
    const page = await device.open("/");
    const query = device.agent.createAuthorizationQuery({ prompt: "none" });
    await postFromApplication(page, "/oidc/authorize", query);
    await page.waitForURL(/callback\?code=/);
  });

  it("with max_age sees the time of the latest login, wherever it was", async () => {
    const user = await deployment.createUser();
    const agent = await deployment.logIn(user);
    await agent.obtainTokens();
    await sleep(1100);
    const { url } = await agent.authorize({ max_age: "1", prompt: "none" });
    assert.equal(url.searchParams.get("error"), "login_required");
    const waiting = await agent.authorize({ max_age: "1" });
    assert.equal((await agent.navigate(waiting.url)).page?.name, "login");

    const startSeconds = Math.floor(Date.now() / 1000);
    await deployment.logIn(user, agent);
    const later = await agent.authorize({ max_age: "600", prompt: "none" });
    for (const destination of [await agent.navigate(waiting.url), later]) {
      const { id_token = "" } = await agent.redeem(destination);
      assert.ok((decodeJwt(id_token).auth_time as number) >= startSeconds);
    }
  });

  it("with another user's hint needs that user's login", async () => {
    const [first, second] = [await deployment.createUser(), await deployment.createUser()];
    const agent = await deployment.logIn(first);
    const { id_token = "" } = await agent.obtainTokens();
    await deployment.logIn(second, agent);
    const { url, page } = await agent.authorize({ id_token_hint: id_token });
    assert.equal(page?.name, "login");
    await deployment.logIn(first, agent);
    const destination = await agent.navigate(url);
    assert.equal((await agent.fetchUserinfo(await agent.redeem(destination))).sub, first.subject);
  });

  it("and a logout reach a native application", async () => {
    await using device = await createLoggedInDevice();
    const targets: string[] = [];
    // The full Chromium asks whether to open the application, and that dialog blocks its tab's input.
    async function openTab(): Promise<Page> {
      const page = await device.open("/");
      const devTools = await device.context.newCDPSession(page);
      await devTools.send("Page.enable");
      devTools.on("Page.frameRequestedNavigation", ({ url }) => targets.push(url));
      return page;
    }
    const waitForTarget = () =>
      waitUntil("the page opens the application", () =>
        targets.pop()?.startsWith(NATIVE_REDIRECT_URI),
      );

    const client = { client_id: "native", redirect_uri: NATIVE_REDIRECT_URI };
    const { url } = await device.agent.authorize(client);
    assert.match(url.href, /^com\.example\.app:\/callback\?code=/);
    const query = device.agent.createAuthorizationQuery({ ...client, response_mode: "form_post" });
    const loginPage = await openTab();
    await loginPage.goto(`${deployment.origin}/oidc/authorize?${query}`, { waitUntil: "commit" });
    await waitForTarget();
    const logoutPath = `/oidc/logout?client_id=native&post_logout_redirect_uri=${NATIVE_REDIRECT_URI}`;
    const page = await openTab();
    await page.goto(deployment.origin + logoutPath);
    await submitForm(page, "Log out");
    await waitForTarget();
    assert.equal((await device.agent.navigate("/account")).page?.name, "login");
  });
});

describe("a link", { concurrency: CONCURRENCY }, () => {
  for (const ending of ["a deletion", "a new address"]) {
    it(`for a sign-up does not work after ${ending} of the account`, async () => {
      await using device = await deployment.createDevice();
      const email = createAddress();
      const unusedLink = await deployment.requestLink("sign-up", email);
      const page = await device.open(await deployment.requestLink("sign-up", email));
      await submitForm(page, "Create the account", { "New password": PASSWORD });
      await device.continueFlow(page);
      const proof = await deployment.prove(await deployment.getUsername(email), PASSWORD);
      const agent = await deployment.logIn({ email, password: PASSWORD });
      if (ending === "a deletion") await agent.post("account/delete", proof);
      else await deployment.runCommand("set-address", email, createAddress());
      await waitForHeading(await device.open(unusedLink), "This link did not work");
    });
  }

  it("for a sign-up that has expired leads to a new one, and then to the application", async () => {
    await using device = await deployment.createDevice();
    await using other = await deployment.createDevice();
    const email = createAddress();
    const fields = { "E-mail address": email };
    const firstPage = await device.openApplication();
    await firstPage.getByRole("link", { name: "Create an account" }).click();
    await firstPage.waitForURL(/sign-up/);
    const page = await other.open(await device.requestLink(firstPage, email, undefined, fields));
    await waitForHeading(page, "Choose a password");
    await deployment.database.deleteFrom("items").where("value", "like", `%${email}%`).execute();
    await submitForm(page, "Create the account", { "New password": PASSWORD });
    await waitForHeading(page, "This link did not work");

    await page.getByRole("link", { name: "Get a new link" }).click();
    await page.goto(await other.requestLink(page, email, undefined, fields));
    await submitForm(page, "Create the account", { "New password": PASSWORD });
    assert.equal(await other.continueFlow(page), "Your account");
    await page.getByRole("link", { name: /^Continue to/ }).click();
    await page.getByRole("link", { name: "Log in" }).click();
    assert.ok(await readSubject(page));
  });

  it("is not promised to an address that cannot get it", async () => {
    await using device = await createLoggedInDevice();
    const page = await device.open("/sign-up");
    for (const [email, problem] of Object.entries({
      "a..b@example.com": /two dots/,
      "a@example..com": /two dots/,
      ".a@example.com": /a dot at its start/,
      "a.@example.com": /next to the @/,
      "a@example.com.": /at its end/,
      "a@example": /must be a domain/,
      "a@-example.com": /must be a domain/,
      "a@192.0.2.1": /must be a domain/,
      [`${"a".repeat(65)}@example.com`]: /too long/,
    })) {
      await submitForm(page, "Send the link", { "E-mail address": email });
      assert.match(await waitForResult(page), problem);
    }
    const { email } = device.user;
    const proof = await deployment.prove(await deployment.getUsername(email), PASSWORD);
    const reply = await device.agent.post("account/address", {
      ...proof,
      email: email.toUpperCase(),
    });
    assert.deepEqual(reply, { code: "invalid_address", detail: "error-address-unchanged" });
  });
});

describe("the recovery code", { concurrency: CONCURRENCY }, () => {
  it("survives a reload, until the session ends", async () => {
    await using device = await deployment.createDevice();
    const page = await device.open(await deployment.requestLink("sign-up", createAddress()));
    await submitForm(page, "Create the account", { "New password": PASSWORD });
    const code = await page.locator("code").innerText();
    for (let count = 0; count < 2; count++) {
      await page.reload();
      assert.equal(await page.locator("code").innerText(), code);
    }
    const storedText = await page.evaluate<string>(
      "new TextDecoder().decode(history.state.ciphertext) + JSON.stringify([localStorage, sessionStorage])",
    );
    assert.ok(!storedText.includes(code));
    await submitForm(await device.open("/account"), "Log out");
    await waitForHeading(page, "Log in");

    await device.adoptCookies(await deployment.logIn(await deployment.createUser()));
    await page.reload();
    await waitForHeading(page, "Your account");
  });

  it("is not missed after a change whose tab was closed, but is after such a reset", async () => {
    await using device = await createLoggedInDevice();
    const { email, recoveryCode = "" } = device.user;
    const agent = new UserAgent(deployment);
    const isCodeSaved = async (password: string) => {
      const proof = await deployment.prove(await deployment.getUsername(email), password);
      return (await agent.post("login", proof)).isCodeSaved;
    };
    async function submitAndCut(path: string, button: string, fields: Record<string, string>) {
      const page = await device.open(path);
      const cut = device.network.cutAfter((path) => path === "/api/login", false);
      await submitForm(page, button, fields);
      await cut;
      await page.close();
      device.network.restore();
    }
    const fields = { "Current password": PASSWORD, "New password": NEW_PASSWORD };
    await submitAndCut("/account/password", "Change the password", fields);
    assert.equal(await isCodeSaved(NEW_PASSWORD), true);

    // A change that is announced and never made must not hide the reset.
    await agent.post("account/change-ticket", {});
    await submitAndCut("/recover", "Set the password", {
      "E-mail address": email,
      "Recovery code": recoveryCode,
      "New password": PASSWORD,
    });
    assert.equal(await isCodeSaved(PASSWORD), false);
  });

  it("is called wrong on the throttled page", async () => {
    await using device = await deployment.createDevice();
    const [{ email }, other] = [await deployment.createUser(), await deployment.createUser()];
    await (await createAttack(deployment, email)).guessUntilThrottled();
    const page = await device.open("/login");
    await submitForm(page, "Log in", { "E-mail address": email, Password: PASSWORD });
    await submitForm(page, "Use the code", { "Recovery code": other.recoveryCode });
    assert.match(await waitForResult(page), /^error: The recovery code is wrong/);
  });
});

describe("the service", () => {
  it("keeps the device key that Safari erases", async () => {
    await using device = await deployment.createDevice();
    await device.context.addInitScript(
      `Object.defineProperty(navigator, "vendor", { value: "Apple" })`,
    );
    const { email } = await deployment.signUp(device);
    const page = await device.open("/login");
    await device.eraseStorage(page);
    await (await createAttack(deployment, email)).guessUntilThrottled();
    await submitForm(page, "Log in", { "E-mail address": email, Password: PASSWORD });
    assert.equal(await waitForResult(page), "Your account");
  });

  it("keeps idle connections for longer than load balancers do", async () => {
    const { headers } = await new UserAgent(deployment).send("/healthz");
    assert.ok(Number(/\d+/.exec(String(headers["keep-alive"]))?.[0]) > 600);
  });

  it("accepts the hint of a signing key that has been removed", async () => {
    const agent = await deployment.logIn(await deployment.createUser());
    const { id_token: hint = "" } = await agent.obtainTokens();
    const [path, newPath] = ["secrets.json", "new.json"].map((name) =>
      join(deployment.directory, name),
    ) as [string, string];
    await deployment.runCommand(
      "create-secrets",
      `--config=${deployment.writeConfig({ secretsFile: newPath })}`,
    );
    const readSecrets = (path: string) =>
      JSON.parse(readFileSync(path, "utf8")) as Record<string, unknown>;
    writeFileSync(
      path,
      JSON.stringify({ ...readSecrets(path), signingKeys: readSecrets(newPath).signingKeys }),
    );
    await deployment.restartInstances();

    const silent = await agent.authorize({ prompt: "none", id_token_hint: hint });
    assert.ok(silent.url.searchParams.has("code"));
    const returnUrl = `${deployment.applicationUrl}/`;
    const query = new URLSearchParams({ id_token_hint: hint, post_logout_redirect_uri: returnUrl });
    const { page } = await agent.navigate(`/oidc/logout?${query}`);
    assert.deepEqual(page, { name: "logout", returnUrl });
  });

  it("honours tokens for as long as logins prolong their session", async () => {
    const user = await deployment.createUser();
    const agent = await deployment.logIn(user);
    const tokens = await agent.obtainTokens();
    const skipDays = async (dayCount: number) => {
      await deployment.stopInstances();
      await deployment.startInstances(dayCount * 86_400_000);
    };
    // The effect of a login on day 10, which the operators' clocks would refuse.
    await deployment.database
      .updateTable("sessions")
      .set({ expiry_time: Date.now() + 24 * 86_400_000 })
      .where("account_id", "=", user.subject)
      .execute();
    await skipDays(20);
    for (const fresh of [await agent.refresh(tokens), await agent.obtainTokens()]) {
      assert.equal((await agent.fetchUserinfo(fresh)).sub, user.subject);
    }
    await skipDays(25);
    assert.equal((await agent.refresh(tokens)).error, "invalid_grant");
    await deployment.restartInstances();
  });

  it("reports an outage of three operators as that, and still logs out", async () => {
    await using device = await createLoggedInDevice();
    const { agent, user } = device;
    const [tokens, unredeemed] = [await agent.obtainTokens(), await agent.authorize()];
    const applicationPage = await device.openApplication();
    await readSubject(applicationPage);
    const loginPage = await device.open("/login");
    await deployment.cluster.stopOperators(1, 2, 3);
    await agent.waitForOutage(tokens);

    const [silent, userinfo, refreshed, redeemed, accountPage] = await Promise.all([
      agent.authorize({ prompt: "none" }),
      agent.fetchUserinfo(tokens),
      agent.refresh(tokens),
      agent.redeem(unredeemed),
      device.open("/account"),
      applicationPage.reload(),
      submitForm(loginPage, "Log in", { "E-mail address": user.email, Password: PASSWORD }),
    ]);
    assert.equal(userinfo.status, 503);
    const errors = [
      silent.url.searchParams.get("error"),
      userinfo.error,
      refreshed.error,
      redeemed.error,
    ];
    assert.deepEqual(new Set(errors), new Set(["temporarily_unavailable"]));
    for (const page of [applicationPage, accountPage, await device.openApplication()]) {
      await waitForHeading(page, "Temporarily unavailable");
    }
    assert.match(await waitForResult(loginPage), /temporarily unavailable/);

    await deployment.cluster.startOperators(1);
    assert.ok((await agent.redeem(unredeemed)).id_token);
    await deployment.cluster.stopOperators(1);
    await agent.waitForOutage(tokens);
    await submitForm(accountPage, "Log out");
    assert.equal(await waitForResult(accountPage), "You are logged out");
    assert.equal((await agent.fetchUserinfo(tokens)).status, 401);
  });
});
