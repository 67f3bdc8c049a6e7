// Webhooks, as the reference library of Standard Webhooks receives them.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { after, before, describe, it } from "node:test";

import { sql } from "kysely";
import { Webhook } from "standardwebhooks";

import { assertDescribed, description } from "./support/administration.js";
import {
  createCookies,
  type DatabaseName,
  DATABASES,
  Deployment,
  waitUntil,
} from "./support/deployment.js";
import { submitForm, waitForResult } from "./support/device.js";
import { createProtectedUser, enterPassword, submitProof } from "./support/factors.js";

type Event = Record<"id" | "type" | "time" | "sub" | "source", string> & {
  client_id: string | null;
};

const SECRETS = [0, 1].map(() => `whsec_${randomBytes(32).toString("base64")}`);

class Receiver {
  /** The accepted events of each path, by their ids. */
  readonly events = { "/all": new Map<string, Event>(), "/deleted": new Map<string, Event>() };
  readonly refusedEvents: Event[] = [];
  readonly errors: unknown[] = [];
  /** Whether `/all` answers 503. */
  isFailing = false;
  readonly server = createServer((request, response) => {
    const path = request.url as keyof Receiver["events"];
    text(request)
      .then((body) => {
        const headers = request.headers as Record<string, string>;
        const [message] = SECRETS.map((secret) => new Webhook(secret).verify(body, headers));
        assertDescribed(description.webhooks.events.post.requestBody, message);
        const { events } = (message as { data: { events: Event[] } }).data;
        if (this.isFailing && path === "/all") {
          this.refusedEvents.push(...events);
          response.statusCode = 503;
        } else for (const event of events) this.events[path].set(event.id, event);
      })
      .catch((error: unknown) => this.errors.push(error))
      .finally(() => response.end());
  });

  /** Asserts that the events of `sub` are `expected`, each as its type and client. */
  async waitForEvents(sub: string, expected: string[]): Promise<void> {
    const listEvents = () =>
      [...this.events["/all"].values()]
        .filter((event) => event.sub === sub)
        .map((event) => `${event.type} ${event.client_id}`);
    await waitUntil("the events arrive", () => listEvents().length >= expected.length).finally(() =>
      assert.deepEqual([this.errors, listEvents().sort()], [[], expected.toSorted()]),
    );
  }
}

/** What `createUser` causes. */
const SIGN_UP_EVENTS = ["registered null", "login null"];

function defineTests(database: DatabaseName): void {
  const [deployment, receiver] = [new Deployment(), new Receiver()];
  before(async () => {
    await deployment.start({ database });
    await once(receiver.server.listen(deployment.sparePort, "127.0.0.1"), "listening");
    const origin = `http://127.0.0.1:${deployment.sparePort}`;
    const webhooks = [
      { name: "all", url: `${origin}/all`, secrets: SECRETS },
      { name: "deleted", url: `${origin}/deleted`, secrets: SECRETS, events: ["deleted"] },
    ];
    await deployment.restartInstances({ webhooks });
  });
  after(async () => {
    await deployment.stop();
    receiver.server.close().closeAllConnections();
  });

  describe("while the endpoint answers", { concurrency: true }, () => {
    it("sends a browser's events with their client, and writes nothing more for a login", async () => {
      const user = await deployment.createUser();
      await using device = await deployment.createDevice();
      const page = await device.openApplication();
      await submitForm(page, "Log in", { "E-mail address": user.email, Password: "wrong" });
      assert.match(await waitForResult(page), /wrong/);
      await device.logIn(user.email, user.password);
      const expected = [...SIGN_UP_EVENTS, "reported_wrong_password example", "login example"];
      await receiver.waitForEvents(user.subject, expected);
      const { rows } =
        await sql`SELECT is_event_pending FROM sessions WHERE account_id = ${user.subject}
        UNION ALL SELECT 0 FROM events WHERE account_id = ${user.subject} AND type = 'login'`.execute(
          deployment.database,
        );
      assert.deepEqual(rows, [{ is_event_pending: 1 }, { is_event_pending: 1 }]);
    });

    it("sends a login whose second factor comes after the cursor has passed its password", async () => {
      const user = await createProtectedUser(deployment);
      const agent = await enterPassword(deployment, user);
      const countEvents = (type: string) =>
        [...receiver.events["/all"].values()].filter(
          (it) => it.sub === user.subject && it.type === type,
        ).length;
      await waitUntil("the password's event arrives", () => countEvents("factor_requested"));
      const loginCount = countEvents("login");
      await submitProof(agent, user.app.createCode());
      await waitUntil("the login's event arrives", () => countEvents("login") > loginCount);
    });

    it("names no client that does not exist", async () => {
      const user = await deployment.createUser();
      await fetch(`${deployment.origin}/api/report`, {
        method: "POST",
        headers: { origin: deployment.origin, "login-client": "forged" },
        body: JSON.stringify({ email: user.email, failure: "throttled" }),
      });
      await receiver.waitForEvents(user.subject, [...SIGN_UP_EVENTS, "reported_throttled null"]);
    });

    it("sends more events than a window has, also of one millisecond", async () => {
      const time = Date.now();
      const rows = Array.from({ length: 5000 }, (_, index) => ({
        account_id: "many",
        time: time + Math.max(0, index - 4000) + 2000,
        type: "resumed",
        source: String(index),
      }));
      await deployment.database.insertInto("events").values(rows).execute();
      await receiver.waitForEvents("many", Array<string>(rows.length).fill("resumed null"));
    });
  });

  it("keeps events through an outage, a logout, a new session lifetime and an erasure", async () => {
    receiver.isFailing = true;
    const [user, erased] = [await deployment.createUser(), await deployment.createUser()];
    await (await deployment.logIn(user)).post("account/logout", { isEverywhere: false });
    await deployment.runCommand("erase-account", erased.email);
    await waitUntil("a message is refused", () => receiver.refusedEvents.length > 0);
    await deployment.restartInstances({ sessionLifetimeHours: 1 });
    await deployment.logIn(user);
    await waitUntil("the other endpoint has its event", () => receiver.events["/deleted"].size);
    assert.deepEqual(
      [...receiver.events["/deleted"].values()].map(({ sub }) => sub),
      [erased.subject],
    );
    const readEvents = () => deployment.database.selectFrom("events").selectAll().execute();
    assert.doesNotMatch(JSON.stringify(await readEvents()), new RegExp(erased.subject));

    receiver.isFailing = false;
    const logins = ["login null", "logout null", "login null"];
    await receiver.waitForEvents(user.subject, [...SIGN_UP_EVENTS, ...logins]);
    await receiver.waitForEvents(erased.subject, [...SIGN_UP_EVENTS, "deleted null"]);
    for (const { id } of receiver.refusedEvents) assert.ok(receiver.events["/all"].has(id));
    await waitUntil("the erased account's events are deleted", async () =>
      (await readEvents()).every((row) => !("sealed_account_id" in row && row.sealed_account_id)),
    );
  });

  it("gives the event of a plain login that commits late a new time", async () => {
    const user = await deployment.createUser();
    const proof = await deployment.prove(await deployment.getUsername(user.email), user.password);
    const { login } = await deployment.database.transaction().execute(async (transaction) => {
      const lock = database === "SQLite" ? "DELETE FROM clients" : "LOCK sessions IN SHARE MODE";
      await sql.raw(lock).execute(transaction);
      const login = deployment.post("login", proof, createCookies());
      // Longer than the service allows a commit, and shorter than its timeout.
      await sleep(3700);
      return { login };
    });
    const commitTime = Date.now();
    assert.equal((await login).email, user.email);
    await receiver.waitForEvents(user.subject, [...SIGN_UP_EVENTS, "login null"]);
    const events = [...receiver.events["/all"].values()].filter(({ sub }) => sub === user.subject);
    assert.ok(events.some(({ time }) => Date.parse(time) > commitTime - 1000));
  });

  if (database !== "PostgreSQL") return;

  it("sends an event whose transaction commits late", async () => {
    await deployment.database.transaction().execute(async (transaction) => {
      const event = { account_id: "late", time: Date.now(), type: "resumed", source: "support" };
      await transaction.insertInto("events").values(event).execute();
      const query = sql<{
        due_time: string;
      }>`SELECT due_time FROM webhook_cursors WHERE name = 'all'`;
      await waitUntil("the cursor could have passed the event", async () => {
        const delay =
          Number((await query.execute(deployment.database)).rows[0]?.due_time) - event.time;
        return delay > 7000 && delay < 25_000;
      });
    });
    await receiver.waitForEvents("late", ["resumed null"]);
  });
}

for (const database of DATABASES) describe(database, () => defineTests(database));
