import assert from "node:assert/strict";
import { hash, randomUUID } from "node:crypto";
import { Agent, type IncomingMessage, request } from "node:http";
import { text } from "node:stream/consumers";

import { waitUntil } from "../../../../sdk/test/support/processes.js";
import type { Api, Page, PageData } from "../../src/protocol.js";

export const CLIENT_SECRET = "the example's secret";
export const CODE_VERIFIER = "v".repeat(43);
const agent = new Agent({ keepAlive: true });

export interface Site {
  origin: string;
  applicationUrl: string;
  routes: { instancePorts: number[] };
}

/** Where a navigation ended: at a page of the service, or at a redirect to another origin. */
export interface Destination {
  url: URL;
  page?: Page;
}

export type Tokens = Partial<
  Record<"access_token" | "refresh_token" | "id_token" | "error", string>
>;

/** A browser's cookies and an application's requests, without the cost of a browser. */
export class UserAgent {
  readonly cookies = new Map<string, { value: string; path: string }>([
    ["login-browser", { value: randomUUID(), path: "/" }],
  ]);
  #requestCount = Math.floor(Math.random() * 1024);

  constructor(private readonly site: Site) {}

  /** Sends one request. The instances take turns. */
  async send(url: string | URL, headers: Record<string, string> = {}, body?: string) {
    const { pathname, search } = new URL(url, this.site.origin);
    const cookie = [...this.cookies]
      .filter(([, { path }]) => pathname.startsWith(path))
      .map(([key, { value }]) => `${key.split("/")[0]}=${value}`)
      .join("; ");
    const ports = this.site.routes.instancePorts;
    const options = {
      agent,
      host: "127.0.0.1",
      port: ports[this.#requestCount++ % ports.length],
      path: pathname + search,
      method: body === undefined ? "GET" : "POST",
      headers: { cookie, ...headers },
    };
    const response = await new Promise<IncomingMessage>((resolve, reject) =>
      request(options, resolve).on("error", reject).end(body),
    );
    for (const header of response.headers["set-cookie"] ?? []) {
      const [name = "", value = ""] = header.split(/[=;]/, 2);
      const path = /path=([^;]+)/i.exec(header)?.[1] ?? "/";
      this.cookies.set(path === "/" ? name : name + path, { value, path });
    }
    return { status: response.statusCode, headers: response.headers, body: await text(response) };
  }

  async navigate(target: string | URL): Promise<Destination> {
    let url = new URL(target, this.site.origin);
    for (let redirectCount = 0; url.origin === this.site.origin; redirectCount++) {
      assert.ok(redirectCount < 10, `${url.href} redirects in a loop`);
      const { headers, body } = await this.send(url, { accept: "text/html" });
      if (!headers.location) {
        const page = parsePage(body);
        // The page replaces the URL of an authorization request, so that a reload continues it.
        const isReplaced = page.name === "login" && url.pathname.startsWith("/oidc/");
        return { url: isReplaced ? new URL(page.returnPath, url) : url, page };
      }
      url = new URL(headers.location, url);
    }
    return { url };
  }

  async post<Path extends keyof Api>(path: Path, body: Api[Path][0]) {
    const headers = { origin: this.site.origin, "content-type": "application/json" };
    const response = await this.send(`/api/${path}`, headers, JSON.stringify(body));
    return JSON.parse(response.body) as Api[Path][1] & { code?: string };
  }

  postForm(path: string, parameters: Record<string, string>, headers = {}) {
    const contentType = { "content-type": "application/x-www-form-urlencoded" };
    return this.send(path, { ...contentType, ...headers }, String(new URLSearchParams(parameters)));
  }

  createAuthorizationQuery(parameters: Record<string, string> = {}): URLSearchParams {
    return new URLSearchParams({
      client_id: "example",
      response_type: "code",
      scope: "openid email",
      redirect_uri: `${this.site.applicationUrl}/callback`,
      code_challenge: hash("sha256", CODE_VERIFIER, "base64url"),
      code_challenge_method: "S256",
      ...parameters,
    });
  }

  authorize(parameters?: Record<string, string>): Promise<Destination> {
    return this.navigate(`/oidc/authorize?${this.createAuthorizationQuery(parameters)}`);
  }

  redeem({ url }: Destination, clientId = "example"): Promise<Tokens> {
    return this.requestTokens({
      client_id: clientId,
      grant_type: "authorization_code",
      code: url.searchParams.get("code") ?? assert.fail(`${url.href} has no code`),
      code_verifier: CODE_VERIFIER,
      redirect_uri: `${this.site.applicationUrl}/callback`,
    });
  }

  /** Returns an ID token, an access token and a refresh token of the current session. */
  async obtainTokens(): Promise<Tokens> {
    const parameters = { scope: "openid email offline_access", prompt: "consent" };
    return this.redeem(await this.authorize(parameters));
  }

  refresh({ refresh_token = "" }: Tokens): Promise<Tokens> {
    return this.requestTokens({ grant_type: "refresh_token", refresh_token });
  }

  async requestTokens(parameters: Record<string, string>, path = "/oidc/token"): Promise<Tokens> {
    const authorization = `Basic ${btoa(`${parameters.client_id ?? "example"}:${encodeURIComponent(CLIENT_SECRET)}`)}`;
    const { body } = await this.postForm(path, parameters, { authorization });
    return JSON.parse(body || "{}") as Tokens;
  }

  /** The operators' last answer about the session of `tokens` holds until its lease ends. */
  waitForOutage(tokens: Tokens): Promise<void> {
    return waitUntil(
      "the lease ends",
      async () => (await this.fetchUserinfo(tokens)).status !== 200,
    );
  }

  async fetchUserinfo({ access_token }: Tokens) {
    const headers = { authorization: `Bearer ${access_token}` };
    const { status, body } = await this.send("/oidc/userinfo", headers);
    return { status, ...(JSON.parse(body) as { sub?: string; error?: string }) };
  }
}

function parsePage(html: string): Page {
  const content = /name="page-data" content="([^"]*)"/.exec(html)?.[1] ?? assert.fail(html);
  const json = content.replaceAll("&quot;", '"').replaceAll("&amp;", "&");
  return (JSON.parse(json) as PageData).page;
}
