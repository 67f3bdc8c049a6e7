import type { IncomingMessage } from "node:http";

import { parse } from "cookie";
import type { Response } from "express";

import { hashSecret } from "./store.js";

/** A cookie that scripts cannot read and, over HTTPS, that no other host can set. */
export class Cookie {
  readonly #name: string;
  readonly #isSecure: boolean;

  constructor(name: string, origin: string) {
    this.#isSecure = origin.startsWith("https:");
    this.#name = this.#isSecure ? `__Host-${name}` : name;
  }

  read(request: IncomingMessage): string | undefined {
    return parse(request.headers.cookie ?? "")[this.#name];
  }

  write(response: Response, value: string, lifetimeMs?: number): void {
    const attributes = { httpOnly: true, sameSite: "lax", secure: this.#isSecure } as const;
    response.cookie(this.#name, value, { ...attributes, maxAge: lifetimeMs });
  }
}

/** Identifies a browser to its session, its links and its permits. */
export class BrowserCookie extends Cookie {
  constructor(origin: string) {
    super("login-browser", origin);
  }

  /** Returns what the database stores for the request's browser. */
  readId(request: IncomingMessage): string | undefined {
    const secret = this.read(request);
    return secret ? hashSecret(secret) : undefined;
  }
}
