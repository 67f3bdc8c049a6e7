// Languages, `login_hint`, and the provider's logo, styles, texts and mail.

import assert from "node:assert/strict";
import { mkdirSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { after, before, describe, it } from "node:test";

import { FluentResource } from "@fluent/bundle";
import type { Page } from "playwright-core";

import { createAddress, Deployment, NEW_PASSWORD, PASSWORD } from "./support/deployment.js";
import { submitForm, waitForHeading, waitForResult } from "./support/device.js";
import { ROOT_DIRECTORY } from "./support/server.js";
import { UserAgent } from "./support/user-agent.js";

const deployment = new Deployment();
before(() => deployment.start({ database: "PostgreSQL" }));
after(() => deployment.stop());

function getAuthorizationPath(parameters: Record<string, string>): string {
  return `/oidc/authorize?${new UserAgent(deployment).createAuthorizationQuery(parameters)}`;
}

function readLanguage(page: Page): Promise<string | null> {
  return page.locator("html").getAttribute("lang");
}

function writeDirectory(name: string, files: Record<string, string>): string {
  for (const [fileName, contents] of Object.entries(files)) {
    const path = join(deployment.directory, name, fileName);
    mkdirSync(dirname(path), { recursive: true });
    writeFileSync(path, contents);
  }
  return name;
}

function readSources(directory: string): string {
  const path = join(ROOT_DIRECTORY, directory);
  const names = readdirSync(path, { recursive: true, encoding: "utf8" });
  const sourceNames = names.filter((name) => /\.(tsx?|rs)$/.test(name) && !name.includes("test"));
  return sourceNames.map((name) => readFileSync(join(path, name), "utf8")).join("");
}

describe("each catalog of the page", () => {
  const directory = join(ROOT_DIRECTORY, "crates/splitpass-login/locales");
  const sources = readSources("apps/login/src") + readSources("crates/splitpass-login/src");
  const pattern = /(?:(?:format|render)Text\(\s*"|"(?=(?:error|input|failed)-))([a-z-]+)"/g;
  for (const language of readdirSync(directory)) {
    it(`has the keys that the code uses and no other, in ${language}`, () => {
      const { body } = new FluentResource(
        readFileSync(join(directory, language, "page.ftl"), "utf8"),
      );
      const keys = body.map(({ id }) => id);
      const usedKeys = Array.from(sources.matchAll(pattern), ([, key]) => key ?? "");
      assert.ok(usedKeys.length > 200);
      assert.deepEqual(
        usedKeys.filter((key) => !keys.includes(key)),
        [],
      );
      assert.deepEqual(
        keys.filter((key) => !sources.includes(`"${key}"`)),
        [],
      );
    });
  }
});

describe("the language", () => {
  it("follows Accept-Language through a sign-up, its errors and its mail", async () => {
    await using device = await deployment.createDevice({ locale: "de-AT" });
    const [page, email] = [await device.open("/sign-up"), createAddress()];
    assert.equal(await readLanguage(page), "de");
    await submitForm(page, "Link senden", { "E-Mail-Adresse": "a..b@example.com" });
    assert.match(await waitForResult(page), /keine zwei Punkte/);
    await submitForm(page, "Link senden", { "E-Mail-Adresse": email });
    const link = await deployment.waitForLink(email, 0);
    await deployment.waitForMessage(email, "Bestätigen Sie Ihre Adresse");

    await using englishDevice = await deployment.createDevice({ locale: "en-US" });
    const linkPage = await englishDevice.open(link);
    await submitForm(linkPage, "Konto anlegen", { "Neues Passwort": "kurz" });
    assert.match(await waitForResult(linkPage), /weniger als \d+ Zeichen/);
    await submitForm(linkPage, "Konto anlegen", { "Neues Passwort": PASSWORD });
    await submitForm(linkPage, "Ich habe ihn gespeichert");
    await waitForHeading(linkPage, "Ihr Konto");
    await page.goto(`${deployment.origin}/unknown`);
    await waitForHeading(page, "Seite nicht gefunden");

    // A notice is in the owner's language, whichever browser has caused it.
    await using other = await deployment.createDevice({ locale: "en-US" });
    await other.logIn(email, PASSWORD);
    const fields = { "Current password": PASSWORD, "New password": NEW_PASSWORD };
    await submitForm(await other.open("/account/password"), "Change the password", fields);
    await deployment.waitForMessage(email, "Ihr Passwort wurde geändert");
    const deletionPage = await other.open("/account/delete");
    await submitForm(deletionPage, "Delete the account", { Password: NEW_PASSWORD });
    await deployment.waitForMessage(email, "Ihr Konto wurde gelöscht");
  });

  it("follows ui_locales to further pages, until the next request", async () => {
    await using device = await deployment.createDevice({ locale: "en-GB" });
    const page = await device.open(getAuthorizationPath({ ui_locales: "fr-CA de-CH en" }));
    await page.getByRole("link", { name: "Passwort vergessen?" }).click();
    await waitForHeading(page, "Passwort vergessen?");
    for (const [parameters, expected] of [
      [{ ui_locales: "fr" }, "en"],
      [{ ui_locales: "de", prompt: "login" }, "de"],
      [{}, "en"],
    ] as const) {
      await page.goto(deployment.origin + getAuthorizationPath(parameters));
      assert.equal(await readLanguage(page), expected);
      await page.reload();
      assert.equal(await readLanguage(page), expected);
    }
    const { body } = await new UserAgent(deployment).send("/.well-known/openid-configuration");
    assert.deepEqual((JSON.parse(body) as Record<string, unknown>).ui_locales_supported, [
      "en",
      "de",
    ]);
  });
});

describe("login_hint", () => {
  it("suggests an address, which survives a reload and can be replaced", async () => {
    await using device = await deployment.createDevice();
    const { email } = await deployment.createUser();
    const page = await device.open(getAuthorizationPath({ login_hint: email, prompt: "login" }));
    const field = page.getByLabel("E-mail address");
    await page.reload();
    assert.equal(await field.inputValue(), email);
    await submitForm(page, "Log in", { "E-mail address": "a@example.com", Password: PASSWORD });
    assert.equal(await waitForResult(page), "error: The address or the password is wrong.");
    assert.equal(await field.inputValue(), "a@example.com");
    await page.goto(deployment.origin + getAuthorizationPath({ login_hint: '"><b>Call us' }));
    assert.equal(await field.inputValue(), "");
    await page.goto(deployment.origin + getAuthorizationPath({ login_hint: email }));
    await submitForm(page, "Log in", { Password: PASSWORD });
    await page.waitForURL(/\/callback\?code=/);
  });
});

describe("a branding directory", () => {
  const image = '<svg xmlns="http://www.w3.org/2000/svg" width="80" height="20"/>';
  const readPolicy = async () =>
    (await new UserAgent(deployment).send("/login")).headers["content-security-policy"];
  let originalPolicy: unknown;
  before(async () => {
    originalPolicy = await readPolicy();
    const brandingDirectory = writeDirectory("branding", {
      "logo.svg": image,
      "icon.svg": image,
      "images/back.svg": image,
      "style.css": ":root { --accent: rgb(1, 2, 3) } body { background: url(images/back.svg) }",
      "locales/en/page.ftl": "-shop = <i>Shop</i>\nsign-up = Join { -shop } at { $service }",
      "locales/en/mail.ftl": "sign-up-subject = Welcome\nsign-up-text = Hello <you> & yours",
      "locales/ar/page.ftl": "log-in = دخول",
      "locales/ar/mail.ftl": "",
      "mail.txt": "{{ text }}\n{{ link }}\nYours, {{ service }}",
      "mail.html": '<p lang="{{ language }}">{{ text }}<a href="{{ link }}">Open</a>',
    });
    await deployment.restartInstances({ brandingDirectory, languages: ["en", "ar"] });
  });

  it("overrides the logo, styles and texts, under the same policy and with no round trip", async () => {
    await using device = await deployment.createDevice({ locale: "de-DE" });
    const statuses = new Map<string, number>();
    device.context.on("response", (it) => statuses.set(new URL(it.url()).pathname, it.status()));
    const page = await device.open("/login");
    await page.getByRole("link", { name: "Join <i>Shop</i> at Example" }).waitFor();
    await page.waitForFunction(
      () => document.querySelector<HTMLImageElement>("header img")?.naturalWidth === 80,
    );
    assert.equal(await page.locator("header img").getAttribute("alt"), "Example");
    assert.match(String(await page.locator("[rel=icon]").getAttribute("href")), /branding\/icon/);
    const color = "getComputedStyle(document.querySelector('a')).color";
    assert.equal(await page.evaluate(color), "rgb(1, 2, 3)");
    await page.waitForLoadState("networkidle");
    assert.equal(statuses.get("/branding/images/back.svg"), 200);
    assert.equal(await readPolicy(), originalPolicy);

    // The document names each file that the first view needs, and each is cached.
    const { body } = await new UserAgent(deployment).send("/login");
    for (const name of ["texts-en.js", "style.css", "logo.svg"]) {
      const url = new RegExp(`(?:src|href)="(/branding/${name}[^"]*)"`).exec(body)?.[1];
      const { headers } = await new UserAgent(deployment).send(url ?? assert.fail(name));
      assert.match(String(headers["cache-control"]), /immutable/);
    }
    assert.equal((await new UserAgent(deployment).send("/branding/mail.txt")).status, 404);
  });

  it("overrides the mail, and shows a user's text as text", async () => {
    await using device = await deployment.createDevice();
    const [page, email] = [await device.open("/sign-up"), "{$service}&lt$&{{link}}@example.com"];
    const link = await device.requestLink(page, email, undefined, { "E-mail address": email });
    assert.equal(await page.locator("main b").innerText(), email);
    const { subject, text, html = "" } = deployment.listMessages(email)[0] ?? assert.fail();
    assert.equal(subject, "Welcome");
    assert.equal(text.trim(), `Hello <you> & yours\n${link}\nYours, Example`);
    const mailPage = await device.context.newPage();
    await mailPage.setContent(html);
    assert.equal(await mailPage.locator("p").innerText(), "Hello <you> & yoursOpen");
    await mailPage.getByRole("link").click();
    await waitForHeading(mailPage, "Choose a password");
  });

  it("adds a language, whose missing keys stay in English and are logged", async () => {
    await using device = await deployment.createDevice({ locale: "ar-EG" });
    const page = await device.open("/login");
    await waitForHeading(page, "دخول");
    await page.getByRole("link", { name: "Forgot your password?" }).waitFor();
    assert.equal(await page.locator("html").getAttribute("dir"), "rtl");
    const warning = deployment.readLog().find(({ file }) => file === "locales/ar/page.ftl");
    assert.match(String(warning?.keys), / forgot-password /);
  });

  it("shows the default's texts if another instance lacks the page's language", async () => {
    await using device = await deployment.createDevice({ locale: "ar-EG" });
    await device.context.route("**/texts-ar.js?*", (route) =>
      route.continue({ url: route.request().url().replace("texts-ar", "texts-fr") }),
    );
    const page = await device.context.newPage();
    const response = page.waitForResponse(/texts-/);
    await page.goto(`${deployment.origin}/login`);
    assert.equal((await response).status(), 200);
    assert.equal((await response).headers()["cache-control"], "no-store");
    await waitForHeading(page, "Log in");
  });

  it("keeps the service from starting if it has a mistake", async () => {
    const brandingDirectory = writeDirectory("wrong", { "locales/de/page.ftl": "login = Los" });
    const path = deployment.writeConfig({ brandingDirectory, languages: undefined });
    await assert.rejects(deployment.runCommand("serve", "--config", path), {
      stderr: /wrong is invalid.*locales\/de\/page.ftl.*login is not a known key.*log-in/s,
    });
  });
});
