// The service's guards: forged requests, links, limits, enumeration, headers and OpenID Connect.

import assert from "node:assert/strict";
import { hash } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, type IncomingMessage } from "node:http";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { sql } from "kysely";

import { MAILS_PER_ADDRESS } from "./support/config.js";
import {
  CLIENT_SECRET,
  createAddress,
  createCookies,
  Deployment,
  NEW_PASSWORD,
  PASSWORD,
  waitUntil,
} from "./support/deployment.js";
import {
  type Device,
  readSubject,
  submitForm,
  waitForHeading,
  waitForResult,
} from "./support/device.js";
import { createLegacyUser, importLegacyFile } from "./support/legacy.js";

const CODE_VERIFIER = "v".repeat(43);
const [unsupportedUser, forgetfulUser, deletedUser, squattedUser, dormantUser] = [
  createLegacyUser(0, "a long password ".repeat(300)),
  createLegacyUser(1),
  createLegacyUser(2, "short"),
  createLegacyUser(3),
  createLegacyUser(4),
] as const;

// Sign-up is open in this cluster, so the service cannot rely on its tickets alone.
const deployment = new Deployment();
const legacyUsers = [unsupportedUser, forgetfulUser, deletedUser, squattedUser, dormantUser];
before(() => deployment.start({ database: "SQLite", legacyUsers, hasExternalRelay: true }));
after(() => deployment.stop());

function getToken(url: string) {
  return { link: new URL(url).hash.slice(1) };
}

describe("requests", () => {
  it("are refused from another origin, or from none", async () => {
    for (const origin of [deployment.applicationUrl, "null", undefined]) {
      const headers = { "content-type": "application/json", ...(origin && { origin }) };
      const response = await fetch(`${deployment.origin}/api/challenge`, {
        method: "POST",
        headers,
        body: "{}",
      });
      assert.deepEqual(
        [response.status, await response.json()],
        [403, { code: "forbidden_origin" }],
      );
    }
  });

  it("are refused if malformed or too large", async () => {
    const headers = { origin: deployment.origin, "content-type": "application/json" };
    const addresses = [
      "a@b.c\r\nBcc: d@e.f",
      "a@b.c, d@e.f",
      "a\0@b.c",
      "a",
      `${"a".repeat(40_000)}@b.c`,
    ];
    const bodies = [
      "{",
      "[]",
      '{"email":1}',
      ...addresses.map((email) => JSON.stringify({ email })),
    ];
    for (const body of bodies) {
      const response = await fetch(`${deployment.origin}/api/lookup`, {
        method: "POST",
        headers,
        body,
      });
      assert.equal(response.status, 400, body.slice(0, 40));
    }
  });

  it("need a session for an account's actions, and a link for a new address or recovery code", async () => {
    const { email } = await deployment.createUser();
    assert.equal((await deployment.post("account/change-ticket", {})).code, "login_required");
    const cookies = createCookies();
    const proof = await deployment.prove(await deployment.getUsername(email), PASSWORD);
    assert.equal((await deployment.post("login", proof, cookies)).email, email);
    assert.equal((await deployment.post("account/code-ticket", {}, cookies)).code, "link_required");
    const change = {
      ...(await deployment.prove(proof.username, PASSWORD)),
      email: createAddress(),
    };
    assert.equal((await deployment.post("account/address", change, cookies)).code, "link_required");
    for (const path of ["login", "account/delete"] as const) {
      assert.equal((await deployment.post(path, proof, cookies)).code, "invalid_credentials");
    }
    const [id] = cookies.get("login-session")?.split(".") ?? [];
    cookies.set("login-session", `${id}.guess`);
    assert.equal(
      (await deployment.post("account/change-ticket", {}, cookies)).code,
      "login_required",
    );
  });

  it("cannot use one user's login for another user's account", async () => {
    const [user, victim] = await Promise.all([deployment.createUser(), deployment.createUser()]);
    const proof = await deployment.prove(await deployment.getUsername(user.email), PASSWORD);
    const username = await deployment.getUsername(victim.email);
    assert.equal(
      (await deployment.post("login", { ...proof, username })).code,
      "invalid_credentials",
    );
  });
});

describe("pages", () => {
  it("are cross-origin isolated, load only their own files, and run no inline script", async () => {
    await using device = await deployment.createDevice();
    const origins = new Set<string>();
    device.context.on("request", (request) => {
      if (request.method() === "GET") origins.add(new URL(request.url()).origin);
    });
    const page = await device.open("/login");
    const relayRequest = page.waitForRequest("**/relay/**");
    await submitForm(page, "Log in", { "E-mail address": createAddress(), Password: PASSWORD });
    assert.equal(await waitForResult(page), "error: The address or the password is wrong.");
    assert.deepEqual([...origins], [deployment.origin]);
    // A request without cookies would need a connection of its own.
    assert.match((await (await relayRequest).headerValue("cookie")) ?? "", /login-browser=/);
    assert.equal(await page.evaluate("crossOriginIsolated"), true);
    assert.equal(await page.evaluate("document.cookie"), "");
    await assert.rejects(page.addScriptTag({ content: "document.title = 'injected'" }));
    assert.equal(device.errors.splice(0).length, 1);
    const { headers } = await fetch(`${deployment.origin}/login`);
    assert.match(headers.get("content-security-policy") ?? "", /frame-ancestors 'none'/);
  });

  it("show an address as text", async () => {
    await using device = await deployment.createDevice();
    const { email } = await deployment.signUp(device, "o'neil&amp$&+é@example.com");
    assert.equal(await (await device.open("/account")).locator("b").innerText(), email);
  });
});

describe("a link", { concurrency: 3 }, () => {
  it("survives a scanner, and then works once", async () => {
    await using scanner = await deployment.createDevice();
    await using device = await deployment.createDevice();
    const url = await deployment.requestLink("sign-up", createAddress(), "//example.com/");
    await submitForm(await scanner.open(url), "Create the account");
    const page = await device.open(url);
    await submitForm(page, "Create the account", { "New password": "password" });
    assert.match(await waitForResult(page), /^error: .*common/);
    await waitForHeading(await scanner.open(url), "This link did not work");
    await submitForm(page, "Create the account", { "New password": PASSWORD });
    assert.equal(await device.continueFlow(page), "Your account");
    await waitForHeading(await device.open(url), "This link did not work");
  });

  it("is not in the database", async () => {
    const link = getToken(await deployment.requestLink("sign-up", createAddress()));
    await deployment.post("link/claim", link, createCookies());
    for (const name of ["login.sqlite", "login.sqlite-wal"]) {
      assert.ok(!readFileSync(join(deployment.directory, name)).includes(link.link));
    }
  });

  it("gives only the tickets of its purpose", async () => {
    const { email } = await deployment.createUser();
    const cookies = createCookies();
    const claim = async (url: string) =>
      Object.keys((await deployment.post("link/claim", getToken(url), cookies)).tickets);
    assert.deepEqual(await claim(await deployment.requestLink("login", email)), ["admit"]);
    const [newEmail, username] = [createAddress(), await deployment.getUsername(email)];
    await deployment.post("login", await deployment.prove(username, PASSWORD), cookies);
    await deployment.post(
      "account/address",
      {
        ...(await deployment.prove(username, PASSWORD)),
        email: newEmail,
      },
      cookies,
    );
    assert.deepEqual(await claim(await deployment.waitForLink(newEmail, 0)), []);
  });

  it("outlasts a thief's password change, but not the owner's reset", async () => {
    await using device = await deployment.createDevice();
    const { email } = await deployment.createUser();
    const urls = [
      await deployment.requestLink("forgot-password", email),
      await deployment.requestLink("forgot-password", email),
    ] as const;
    const username = await deployment.getUsername(email);
    await (await deployment.createClient()).changePassword(username, PASSWORD, "the thief's own");
    const cookies = createCookies();
    await deployment.post("login", await deployment.prove(username, "the thief's own"), cookies);
    const page = await device.open(urls[0]);
    await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
    assert.equal(await device.continueFlow(page), "Your account");
    assert.equal(
      (await deployment.post("account/change-ticket", {}, cookies)).code,
      "login_required",
    );
    assert.equal((await deployment.post("link/inspect", getToken(urls[1]))).code, "invalid_link");
  });

  it("is sent to one address a limited number of times, and stays valid", async () => {
    const email = createAddress();
    const requests = Array.from({ length: 20 }, () =>
      deployment.post("mail", { kind: "sign-up", email, returnPath: "" }),
    );
    for (const reply of await Promise.all(requests)) assert.deepEqual(reply, {});
    await deployment.waitForLink(email, MAILS_PER_ADDRESS - 1);
    await deployment.createUser(); // The queue has moved on.
    assert.equal(deployment.listLinks(email).length, MAILS_PER_ADDRESS);
    for (const url of deployment.listLinks(email)) {
      assert.equal((await deployment.post("link/inspect", getToken(url))).email, email);
    }
  });

  it("to a new address has a quota that no other account can use up", async () => {
    const email = createAddress();
    for (const accountCount of [1, 2]) {
      const { username, agent } = await deployment.createConfirmedLogin();
      for (let count = 0; count <= MAILS_PER_ADDRESS; count++) {
        const change = { ...(await deployment.prove(username, PASSWORD)), email };
        const { code } = await agent.post("account/address", change);
        assert.equal(code, count < MAILS_PER_ADDRESS ? undefined : "rate_limited");
      }
      await deployment.waitForLink(email, accountCount * MAILS_PER_ADDRESS - 1);
      await deployment.createUser(); // The queue has moved on.
      assert.equal(deployment.listLinks(email).length, accountCount * MAILS_PER_ADDRESS);
    }
  });

  it("to a new address has a quota that its account cannot renew", async () => {
    const [user, cookies, email] = [
      await deployment.createUser(),
      createCookies(),
      createAddress(),
    ];
    const username = await deployment.getUsername(user.email);
    for (let count = 0; count <= MAILS_PER_ADDRESS; count++) {
      // This login increments `link_epoch`.
      const link = getToken(await deployment.requestLink("forgot-password", user.email));
      await deployment.post(
        "login",
        { ...(await deployment.prove(username, PASSWORD)), ...link },
        cookies,
      );
      const change = { ...(await deployment.prove(username, PASSWORD)), email };
      const { code } = await deployment.post("account/address", change, cookies);
      assert.equal(code, count < MAILS_PER_ADDRESS ? undefined : "rate_limited");
    }
    await deployment.waitForLink(email, MAILS_PER_ADDRESS - 1);
    await deployment.createUser(); // The queue has moved on.
    assert.equal(deployment.listLinks(email).length, MAILS_PER_ADDRESS);
  });
});

describe("an unknown address", () => {
  it("has a stable username, which a sign-up keeps", async () => {
    await using device = await deployment.createDevice();
    const email = "zoë@xn--bcher-kva.example";
    const lookUp = async (email: string) => ({
      ...(await deployment.post("lookup", { email })),
      challenge: null,
    });
    const reply = await lookUp(email);
    assert.deepEqual(await lookUp(" ZOE\u0308@Bücher.example "), reply);
    for (const marked of [`\u200e${email}`, `${email} \u200b`, `\u202a${email}\u202c`]) {
      assert.deepEqual(await lookUp(marked), reply);
    }
    const newEmail = createAddress();
    const username = await deployment.getUsername(newEmail);
    await deployment.signUp(device, newEmail);
    assert.equal(await deployment.getUsername(newEmail), username);
  });

  it("takes the same commits for a reported failure as a known one, and leaves no row", async () => {
    const addresses = [(await deployment.createUser()).email, createAddress()];
    const { database } = deployment;
    // The trigger counts the inserted rows, also those that their transaction deletes.
    await sql`CREATE TABLE insertions (account_id text)`.execute(database);
    await sql`
      CREATE TRIGGER count_events AFTER INSERT ON events WHEN new.type = 'reported_unavailable'
      BEGIN INSERT INTO insertions VALUES (new.account_id); END`.execute(database);
    for (const [index, email] of addresses.entries()) {
      await deployment.post("report", { email, failure: "unavailable" });
      assert.equal((await sql`SELECT * FROM insertions`.execute(database)).rows.length, index + 1);
    }
    const query = database.selectFrom("events").select("type");
    assert.equal((await query.where("type", "=", "reported_unavailable").execute()).length, 1);
  });

  it("gets a message for each kind of link, as a known one does", async () => {
    const email = createAddress();
    for (const kind of ["forgot-password", "login"] as const)
      await deployment.requestLink(kind, email);
    for (const { subject } of deployment.listMessages(email))
      assert.match(subject, /has no account/);
  });

  it("gets the same answers as a known one", async () => {
    const addresses = [(await deployment.createUser()).email, dormantUser.email, createAddress()];
    for (const email of addresses) {
      for (const kind of ["sign-up", "forgot-password", "login"] as const) {
        assert.deepEqual(await deployment.post("mail", { kind, email, returnPath: "" }), {});
      }
      const check = await deployment.post("legacy/check", { email, password: "wrong" });
      assert.deepEqual(check, { code: "invalid_credentials" });
    }
    await deployment.waitForMessage(addresses[0] ?? "", "You already have an account");
    const lookups = Array.from({ length: 64 }, () =>
      deployment.post("lookup", { email: createAddress() }),
    );
    assert.equal(new Set((await Promise.all(lookups)).map(({ isLegacy }) => isLegacy)).size, 2);
  });
});

describe("an imported user", { concurrency: 3 }, () => {
  it("replaces a password that Splitpass refuses by one that the service never receives", async () => {
    await using device = await deployment.createDevice();
    const page = await device.openApplication();
    await submitForm(page, "Log in", {
      "E-mail address": unsupportedUser.email,
      Password: unsupportedUser.password,
    });
    assert.equal(await waitForResult(page), "Choose a new password");
    await submitForm(page, "Set the password", { "New password": PASSWORD });
    await device.continueFlow(page);
    assert.equal(await readSubject(page), unsupportedUser.id);

    await page.goto(`${deployment.origin}/login`);
    await submitForm(page, "Log in", {
      "E-mail address": unsupportedUser.email,
      Password: `${PASSWORD}!`,
    });
    assert.match(await waitForResult(page), /^error/);
    assert.ok(device.network.posts.every(({ body }) => !body.includes(PASSWORD)));
  });

  it("loses the legacy password with a reset or a deletion, also after another import", async () => {
    await using device = await deployment.createDevice();
    const page = await device.open(
      await deployment.requestLink("forgot-password", forgetfulUser.email),
    );
    await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
    assert.equal(await device.continueFlow(page), "Your account");
    assert.equal(await readSubject(await device.openApplication()), forgetfulUser.id);

    await using other = await deployment.createDevice();
    await other.logIn(deletedUser.email, deletedUser.password);
    const deletionPage = await other.open("/account/delete");
    await submitForm(deletionPage, "Delete the account", { Password: deletedUser.password });
    assert.equal(await waitForResult(deletionPage), "Your account was deleted");

    await importLegacyFile(deployment);
    for (const user of [forgetfulUser, deletedUser]) {
      const { code } = await deployment.post("legacy/check", user, createCookies());
      assert.equal(code, "invalid_credentials");
    }
  });

  it("keeps the account from whoever registers its username first", async () => {
    const username = await deployment.getUsername(squattedUser.email);
    await (await deployment.createClient()).register(username, PASSWORD);
    const { code } = await deployment.post(
      "login",
      await deployment.prove(username, PASSWORD),
      createCookies(),
    );
    assert.equal(code, "link_required");

    await using device = await deployment.createDevice();
    const page = await device.open(
      await deployment.requestLink("forgot-password", squattedUser.email),
    );
    await submitForm(page, "Set the password", { "New password": NEW_PASSWORD });
    assert.equal(await device.continueFlow(page), "Your account");
    assert.equal(await readSubject(await device.openApplication()), squattedUser.id);
  });
});

describe("set-address", () => {
  it("moves an account to a free address, and ends the old one's links", async () => {
    const { email } = await deployment.createUser();
    const [newEmail, username] = [createAddress(), await deployment.getUsername(email)];
    const link = getToken(await deployment.requestLink("forgot-password", email));
    await assert.rejects(deployment.runCommand("set-address", email, dormantUser.email), {
      stderr: /already has/,
    });
    await deployment.runCommand("set-address", email, newEmail);
    assert.equal(await deployment.getUsername(newEmail), username);
    assert.equal((await deployment.post("link/inspect", link)).code, "invalid_link");
  });
});

describe("OpenID Connect", () => {
  const getRedirectUri = () => `${deployment.applicationUrl}/callback`;

  /** Returns the query that the relying party would receive. */
  async function authorize(device: Device, parameters: Record<string, string> = {}) {
    const query = new URLSearchParams({
      client_id: "example",
      response_type: "code",
      scope: "openid offline_access",
      prompt: "consent",
      redirect_uri: getRedirectUri(),
      code_challenge: hash("sha256", CODE_VERIFIER, "base64url"),
      code_challenge_method: "S256",
      ...parameters,
    });
    // Authlib refuses the callback, because it did not start the request.
    const page = await device.open(`/oidc/authorize?${query}`);
    return { page, query: new URL(page.url()).searchParams };
  }

  async function requestToken(parameters: Record<string, string>) {
    const response = await fetch(`${deployment.origin}/oidc/token`, {
      method: "POST",
      headers: { authorization: `Basic ${btoa(`example:${encodeURIComponent(CLIENT_SECRET)}`)}` },
      body: new URLSearchParams(parameters),
    });
    return (await response.json()) as Record<string, string | undefined>;
  }

  function redeem(query: URLSearchParams, verifier = CODE_VERIFIER) {
    const parameters = { code: query.get("code") ?? "", redirect_uri: getRedirectUri() };
    return requestToken({
      grant_type: "authorization_code",
      code_verifier: verifier,
      ...parameters,
    });
  }

  it("requires PKCE and a listed redirect URI, and redeems a code once", async () => {
    await using device = await deployment.createDevice();
    await deployment.signUp(device);
    const plain = await authorize(device, { code_challenge: "", code_challenge_method: "" });
    assert.equal(plain.query.get("error"), "invalid_request");
    const { page } = await authorize(device, {
      redirect_uri: `${deployment.applicationUrl}/other`,
    });
    assert.equal(await waitForResult(page), "This request failed");
    assert.equal(
      (await redeem((await authorize(device)).query, "w".repeat(43))).error,
      "invalid_grant",
    );
    const { query } = await authorize(device);
    const replies = await Promise.all(Array.from({ length: 8 }, () => redeem(query)));
    assert.equal(replies.filter((reply) => reply.id_token).length, 1);
  });

  it("ends refresh tokens with the session, but not with a repeated login", async () => {
    await using device = await deployment.createDevice();
    const { email } = await deployment.signUp(device);
    const { refresh_token: token = "" } = await redeem((await authorize(device)).query);
    const refresh = () => requestToken({ grant_type: "refresh_token", refresh_token: token });
    const page = await device.open("/login");
    await submitForm(page, "Log in", { "E-mail address": email, Password: PASSWORD });
    assert.equal(await waitForResult(page), "Your account");
    assert.ok((await refresh()).access_token);
    assert.ok(!readFileSync(join(deployment.directory, "login.sqlite-wal")).includes(token));
    await submitForm(page, "Log out everywhere");
    await waitForResult(page);
    assert.equal((await refresh()).error, "invalid_grant");
  });

  it("publishes URLs that no request header changes", async () => {
    const headers = { "x-forwarded-host": "example.com", "x-forwarded-proto": "https" };
    const response = await fetch(`${deployment.origin}/.well-known/openid-configuration`, {
      headers,
    });
    const metadata = (await response.json()) as Record<string, unknown>;
    assert.equal(metadata.token_endpoint, `${deployment.origin}/oidc/token`);
  });
});

describe("without the relay", () => {
  it("the page reaches the operators directly", async () => {
    const { email } = await deployment.createUser();
    await deployment.stopRelay();
    await using device = await deployment.createDevice();
    await device.logIn(email, PASSWORD);
  });
});

describe("a malicious relay", () => {
  it("gets only POST requests without cookies, and sets no header", async (context) => {
    await deployment.stopRelay();
    const requests: IncomingMessage[] = [];
    const relay = createServer((request, response) => {
      requests.push(request);
      response.writeHead(200, { "content-type": "text/html", "set-cookie": "a=b" }).end("<script>");
    });
    await once(
      relay.listen(Number(new URL(deployment.config.relay ?? "").port), "127.0.0.1"),
      "listening",
    );
    context.after(() => relay.close().closeAllConnections());

    const url = `${deployment.origin}/relay/v2/relay`;
    assert.equal((await fetch(url)).status, 404);
    const headers = { cookie: "login-session=secret", "x-forwarded-for": "192.0.2.1" };
    const response = await fetch(url, { method: "POST", headers, body: "packets" });
    assert.equal(await response.text(), "<script>");
    assert.equal(response.headers.get("content-type"), "application/octet-stream");
    assert.equal(response.headers.get("x-content-type-options"), "nosniff");
    assert.deepEqual(response.headers.getSetCookie(), []);
    const seen = requests.map(({ headers }) => [headers.cookie, headers["x-forwarded-for"]]);
    assert.deepEqual(seen, [[undefined, "127.0.0.1"]]);
    assert.ok(deployment.readLog().some(({ message }) => /trustedProxies/.test(String(message))));
  });
});

describe("with the default limits, behind HTTPS", () => {
  before(async () => {
    await deployment.stopInstances();
    Object.assign(deployment.config, {
      origin: "https://login.example",
      rateLimits: {},
    });
    await deployment.startInstances();
  });

  it("one source cannot send more than its share of mail", async () => {
    async function requestMail(source: string) {
      const response = await fetch(`${deployment.origin}/api/mail`, {
        method: "POST",
        headers: {
          origin: "https://login.example",
          "content-type": "application/json",
          "x-forwarded-for": source,
        },
        body: JSON.stringify({ kind: "login", email: createAddress() }),
      });
      return response.status;
    }
    // The proxy appends the real address to whatever the client wrote.
    for (let index = 0; index < 30; index++)
      assert.equal(await requestMail(`192.0.2.${index}, 2001:db8::${index}`), 200);
    assert.equal(await requestMail("192.0.2.99, 2001:db8::99"), 429);
    assert.equal(await requestMail("192.0.2.99"), 200);

    // Some proxies also write the port, which is new for each connection.
    for (let index = 0; index < 30; index++)
      assert.equal(await requestMail(`198.51.100.1:${40_000 + index}, 127.0.0.1:1`), 200);
    assert.equal(await requestMail("198.51.100.1"), 429);
    assert.equal(await requestMail("[2001:db8::99]:40000"), 429);
    assert.equal(await requestMail("198.51.100.2:40000"), 200);
    await waitUntil("the source is logged", () =>
      deployment.readLog().some(({ source }) => source === "198.51.100.2"),
    );
  });

  it("cookies are bound to the host", async () => {
    const [cookie] = (await fetch(`${deployment.origin}/login`)).headers.getSetCookie();
    assert.match(
      cookie ?? "",
      /^__Host-login-browser=[\w-]{43}; Path=\/; HttpOnly; Secure; SameSite=Lax$/,
    );
  });
});
