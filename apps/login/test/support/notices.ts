import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";

import { decodeJwt } from "jose";

import { waitUntil } from "../../../../sdk/test/support/processes.js";
import type { Tokens } from "./user-agent.js";

/** An application's endpoint for back-channel logout. */
export class NoticeReceiver {
  /** The logout tokens that it has accepted, by `sid`. */
  readonly tokens = new Map<unknown, string>();
  /** The `sid` of each accepted notice, with repetitions. */
  readonly acceptedIds: unknown[] = [];
  /** The first notice for each of these `sid` values gets the status 503. */
  readonly refusedIds = new Set<unknown>();
  readonly #server = createServer((request, response) => {
    void text(request).then((body) => {
      const token = new URLSearchParams(body).get("logout_token") ?? "";
      const { sid } = decodeJwt(token);
      if (this.refusedIds.delete(sid)) response.statusCode = 503;
      else {
        this.tokens.set(sid, token);
        this.acceptedIds.push(sid);
      }
      response.end();
    });
  });

  async listen(port: number): Promise<void> {
    await once(this.#server.listen(port, "127.0.0.1"), "listening");
  }

  async close(): Promise<void> {
    this.#server.close().closeAllConnections();
    await once(this.#server, "close");
  }

  /** Returns the logout token for the session of `tokens`. */
  async waitForNotice(tokens: Tokens): Promise<string> {
    const sid = getSessionId(tokens);
    await waitUntil(`the logout notice for ${sid} arrives`, () => this.tokens.has(sid));
    return this.tokens.get(sid) ?? "";
  }
}

export function getSessionId({ id_token = "" }: Tokens): string {
  return decodeJwt<{ sid: string }>(id_token).sid;
}
