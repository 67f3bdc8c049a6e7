import { hash } from "node:crypto";

import type { Database } from "./database.js";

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
    return (await this.find("key", key))?.value;
  }

  async find(column: "key" | "tag", text: string) {
    const row = await this.database
      .selectFrom("items")
      .select(["value", "counter"])
      .where(column, "=", this.#hashKey(text))
      .where("expiry_time", ">", Date.now())
      .executeTakeFirst();
    return row && { value: JSON.parse(row.value) as Value, counter: row.counter };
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
  async add(key: string, value: Value, lifetimeMs: number): Promise<boolean> {
    const row = { ...this.#createRow(key, value, lifetimeMs), counter: 0 };
    const result = await this.database
      .insertInto("items")
      .values(row)
      .onConflict((conflict) =>
        conflict.column("key").doUpdateSet(row).where("items.expiry_time", "<=", Date.now()),
      )
      .executeTakeFirstOrThrow();
    return result.numInsertedOrUpdatedRows === 1n;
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

  /** Returns whether an item existed. */
  async delete(text: string, column: "key" | "tag" = "key"): Promise<boolean> {
    const result = await this.database
      .deleteFrom("items")
      .where(column, "=", this.#hashKey(text))
      .where("expiry_time", ">", Date.now())
      .executeTakeFirstOrThrow();
    return result.numDeletedRows > 0n;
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

export async function deleteExpiredItems(database: Database): Promise<void> {
  await database.deleteFrom("items").where("expiry_time", "<=", Date.now()).execute();
}
