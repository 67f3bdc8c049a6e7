// One process of the load. It checks every answer.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "splitpass";

import type { User } from "../test/support/deployment.js";
import { type Site, type Tokens, UserAgent } from "../test/support/user-agent.js";

export interface Job {
  operation: "login" | "userinfo";
  site: Site;
  cluster: string;
  users: (User & { tokens: Tokens })[];
  seconds: number;
  /** Operations per second in an open loop, or else the number of closed loops. */
  load: { rate: number } | { concurrency: number };
}

let client: Client | undefined;

/** Makes every request of a new browser and its application, apart from those for static files. */
async function logIn({ site, cluster }: Job, user: User): Promise<void> {
  const storage = { get: () => undefined, set: () => undefined };
  const relay = `http://127.0.0.1:${site.routes.instancePorts[0]}/relay`;
  client ??= await Client.create({
    cluster,
    audience: site.origin,
    storage,
    relay,
    transport: "relay",
  });
  const agent = new UserAgent(site);
  const { url } = await agent.authorize();
  const { username } = await agent.post("lookup", { email: user.email });
  const challenge = await agent.post("challenge", {});
  const { token, proof } = await client.login(username, user.password, { challenge });
  await agent.post("login", { username, token, proof });
  await checkUserinfo(site, user, await agent.redeem(await agent.navigate(url)));
}

async function checkUserinfo(site: Site, user: User, tokens: Tokens): Promise<void> {
  const { status, sub } = await new UserAgent(site).fetchUserinfo(tokens);
  assert.deepEqual([status, sub], [200, user.subject]);
}

/** Returns each operation's latency from its scheduled time, which is infinite after a failure. */
async function runJob(job: Job): Promise<number[]> {
  const latencies: number[] = [];
  let index = 0;
  async function runOperation(scheduledTime: number): Promise<void> {
    const user = job.users[index++ % job.users.length] ?? assert.fail();
    try {
      await (job.operation === "login"
        ? logIn(job, user)
        : checkUserinfo(job.site, user, user.tokens));
      latencies.push(performance.now() - scheduledTime);
    } catch (error) {
      if (!latencies.includes(Infinity)) console.error(error);
      latencies.push(Infinity);
    }
  }
  const endTime = performance.now() + job.seconds * 1000;
  const tasks = [];
  if ("rate" in job.load) {
    for (
      let time = performance.now();
      time < endTime;
      time -= (1000 * Math.log(1 - Math.random())) / job.load.rate
    ) {
      while (time > performance.now()) await sleep(time - performance.now());
      tasks.push(runOperation(time));
    }
  } else {
    const runLoop = async () => {
      while (performance.now() < endTime) await runOperation(performance.now());
    };
    tasks.push(...Array.from({ length: job.load.concurrency }, runLoop));
  }
  await Promise.all(tasks);
  return latencies;
}

process.on("message", (job: Job) => void runJob(job).then((result) => process.send?.(result)));
process.on("disconnect", () => process.exit());
