// The messages that have been requested and not yet sent.

import { createHmac, randomUUID } from "node:crypto";

import { type Api, ApiError } from "../protocol.js";
import type { Database } from "./database.js";
import type { Message } from "./mail.js";

/** Beyond this, requests for links are refused. */
const MAX_MESSAGE_COUNT = 10_000;
/** Another instance takes over a message whose attempt has not ended after this time. */
const LEASE_MS = 60_000;

/** It is stored for any address, so that the response shows nothing about an account. */
export type LinkRequest = Api["mail"][0] & { source: string };

export interface ComposedMessage extends Omit<Message, "url"> {
  /** Present if the message has a link: the page that gives a new one after its expiry. */
  retryPath?: string;
}

/** `null` is what remains of a request that needs no message. */
export type Content = LinkRequest | ComposedMessage | null;

export class Outbox {
  /** Whether this object has added a message, for which the sender should wake up. */
  hasAdded = false;

  constructor(
    private readonly database: Database,
    private readonly lookupKey: string,
  ) {}

  async refuseIfFull(): Promise<void> {
    const query = this.database.selectFrom("messages").select("id");
    const last = await query.limit(1).offset(MAX_MESSAGE_COUNT).executeTakeFirst();
    if (last) throw new ApiError("unavailable");
  }

  /** Returns the message's id. */
  async add(content: Content): Promise<string> {
    const [id, time] = [randomUUID(), Date.now()];
    const row = { id, content: JSON.stringify(content), request_time: time, due_time: time };
    await this.database.insertInto("messages").values(row).execute();
    this.hasAdded = true;
    return id;
  }

  /** Every attempt sends the same link, which a copy of the database does not reveal. */
  deriveLinkToken(id: string): string {
    return createHmac("sha256", this.lookupKey).update(`link ${id}`).digest("base64url");
  }

  /** Returns up to `count` due messages, which no other instance gets for `LEASE_MS`. */
  async leaseMessages(count: number) {
    const time = Date.now();
    const dueIds = this.database.selectFrom("messages").select("id").where("due_time", "<=", time);
    const rows = await this.database
      .updateTable("messages")
      .set({ due_time: time + LEASE_MS })
      .where("id", "in", dueIds.orderBy("due_time").limit(count))
      .where("due_time", "<=", time)
      .returningAll()
      .execute();
    return rows.map(({ id, content, request_time: requestTime }) => ({
      id,
      content: JSON.parse(content) as Content,
      requestTime,
    }));
  }

  /** Replaces the content of a message if it is still `expected`, and returns whether it was. */
  async replaceContent(id: string, expected: Content, content: Content): Promise<boolean> {
    const { numUpdatedRows } = await this.database
      .updateTable("messages")
      .set({ content: JSON.stringify(content) })
      .where((where) => where.and({ id, content: JSON.stringify(expected) }))
      .executeTakeFirstOrThrow();
    return numUpdatedRows > 0n;
  }

  async postpone(id: string, delayMs: number): Promise<void> {
    const query = this.database.updateTable("messages").set({ due_time: Date.now() + delayMs });
    await query.where("id", "=", id).execute();
  }

  async delete(id: string): Promise<void> {
    await this.database.deleteFrom("messages").where("id", "=", id).execute();
  }
}
