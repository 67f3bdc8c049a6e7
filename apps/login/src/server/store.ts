import { hash } from "node:crypto";

import type { Database } from "./database.js";

/** The lifetime of an item that must not expire. */
export const PERMANENT_LIFETIME_MS = 100 * 365 * 86_400_000;

export function hashSecret(secret: string): string {
  return hash("sha256", secret, "base64url");
}

/**
 * Expiring JSON values of one kind. Keys and tags are stored as hashes, because many are secrets.
 * Each method is one atomic statement.
 */
export class Store<Value> {
  constructor(
    private readonly database: Database,
    private readonly kind: string,
  ) {}

  async get(key: string): Promise<Value | undefined> {
    return (await this.find(key))?.value;
  }

  async find(key: string) {
    const row = await this.database
      .selectFrom("items")
      .select(["value", "counter"])
      .where("key", "=", this.#hashKey(key))
      .where("expiry_time", ">", Date.now())
      .executeTakeFirst();
    return row && { value: JSON.parse(row.value) as Value, counter: row.counter };
  }

  async listByTag(tag: string): Promise<Value[]> {
    const query = this.database.selectFrom("items").select("value");
    const rows = await query
      .where("tag", "=", this.#hashKey(tag))
      .where("expiry_time", ">", Date.now())
      .execute();
    return rows.map(({ value }) => JSON.parse(value) as Value);
  }

  async set(key: string, value: Value, lifetimeMs: number, tag?: string): Promise<void> {
    const row = this.#createRow(key, value, lifetimeMs, tag);
    await this.database
      .insertInto("items")
      .values(row)
      .onConflict((conflict) => conflict.column("key").doUpdateSet(row))
      .execute();
  }

  /** Inserts `key` unless it exists, and returns whether it did. */
  async add(key: string, value: Value, lifetimeMs: number, tag?: string): Promise<boolean> {
    const row = { ...this.#createRow(key, value, lifetimeMs, tag), counter: 0 };
    const result = await this.database
      .insertInto("items")
      .values(row)
      .onConflict((conflict) =>
        conflict.column("key").doUpdateSet(row).where("items.expiry_time", "<=", Date.now()),
      )
      .executeTakeFirstOrThrow();
    return result.numInsertedOrUpdatedRows === 1n;
  }

  /** Changes the value of `key` if it exists, and keeps its expiry. */
  async replace(key: string, value: Value): Promise<void> {
    const query = this.database.updateTable("items").set({ value: JSON.stringify(value) });
    await query.where("key", "=", this.#hashKey(key)).execute();
  }

  async replaceByTag(tag: string, value: Value): Promise<void> {
    const query = this.database.updateTable("items").set({ value: JSON.stringify(value) });
    await query.where("tag", "=", this.#hashKey(tag)).execute();
  }

  async prolong(key: string, lifetimeMs: number): Promise<void> {
    const query = this.database.updateTable("items").set({ expiry_time: Date.now() + lifetimeMs });
    await query.where("key", "=", this.#hashKey(key)).execute();
  }

  /** Returns the new value of the item's counter, or `undefined` if `key` does not exist. */
  async incrementCounter(key: string): Promise<number | undefined> {
    const row = await this.database
      .updateTable("items")
      .set((expression) => ({ counter: expression("counter", "+", 1) }))
      .where("key", "=", this.#hashKey(key))
      .returning("counter")
      .executeTakeFirst();
    return row?.counter;
  }

  async setCounter(key: string, counter: number): Promise<void> {
    const query = this.database.updateTable("items").set({ counter });
    await query.where("key", "=", this.#hashKey(key)).execute();
  }

  /** Returns whether an item existed. */
  async delete(key: string): Promise<boolean> {
    const result = await this.database
      .deleteFrom("items")
      .where("key", "=", this.#hashKey(key))
      .where("expiry_time", ">", Date.now())
      .executeTakeFirstOrThrow();
    return result.numDeletedRows > 0n;
  }

  async deleteByTags(tags: string[]): Promise<void> {
    const hashes = tags.map((tag) => this.#hashKey(tag));
    await this.database.deleteFrom("items").where("tag", "in", hashes).execute();
  }

  #createRow(key: string, value: Value, lifetimeMs: number, tag?: string) {
    return {
      key: this.#hashKey(key),
      value: JSON.stringify(value),
      tag: tag === undefined ? null : this.#hashKey(tag),
      expiry_time: Date.now() + lifetimeMs,
    };
  }

  #hashKey(key: string): string {
    return `${this.kind}:${hashSecret(key)}`;
  }
}
