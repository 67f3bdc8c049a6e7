// See scripts/measure. Closed loops give the throughput, and an open loop at half of it the latency.

import { type ChildProcess, fork, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { parseArgs } from "node:util";

import { sql } from "kysely";

import { connectToPostgresql } from "../src/server/database.js";
import { APP_DIRECTORY, Deployment } from "../test/support/deployment.js";
import type { Job } from "./worker.js";

const WORKER_COUNT = 8;
const WARM_UP_COUNT = 4;
const ROUND_COUNT = 3;
/** The accounts that the cluster has too, and that make the requests. */
const USERS_PER_WORKER = 32;
const CONCURRENCY_PER_INSTANCE = { login: 16, userinfo: 64 };

const { values } = parseArgs({
  options: {
    "instance-cores": { type: "string", default: "0,1,2,3" },
    accounts: { type: "string", default: "1000000" },
    seconds: { type: "string", default: "8" },
  },
});
const cores = values["instance-cores"].split(",");
const seconds = Number(values.seconds);

const deployment = new Deployment();
await deployment.start({ database: "PostgreSQL", hasBrowser: false });
const database = connectToPostgresql(deployment.config.database ?? "", false);
await sql`
  INSERT INTO accounts (id, email, username, subject, is_email_verified, has_legacy_account)
  SELECT gen_random_uuid(), md5('a' || i) || '@example.com', md5('b' || i), md5('c' || i), 1, 0
  FROM generate_series(1, ${Number(values.accounts)}::integer) AS i`.execute(database);

async function createUsers(): Promise<Job["users"]> {
  const users = [];
  while (users.length < USERS_PER_WORKER) {
    const user = await deployment.createUser();
    const agent = await deployment.logIn(user);
    users.push({
      ...user,
      tokens: await agent.redeem(await agent.authorize()),
    });
  }
  return users;
}

const userLists = await Promise.all(Array.from({ length: WORKER_COUNT }, createUsers));
await deployment.stopInstances();
await sql`VACUUM ANALYZE`.execute(database);
await database.destroy();

async function startInstance(core: string, index: number) {
  const [port, path] = [deployment.sparePort + index, join(deployment.directory, `${index}.json`)];
  writeFileSync(path, JSON.stringify({ ...deployment.config, port }));
  const command = [process.execPath, join(APP_DIRECTORY, "dist/server/main.js"), "serve"];
  const child = spawn("taskset", ["-c", core, ...command, "--config", path], {
    stdio: ["ignore", "pipe", "ignore"],
  });
  await once(child.stdout, "data");
  return { port, child };
}

/** Linux reports user and system time in hundredths of a second. */
function readCpuMs({ pid }: ChildProcess): number {
  const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1]?.split(" ") ?? [];
  return 10 * (Number(fields[11]) + Number(fields[12]));
}

const instances = await Promise.all(cores.map(startInstance));
const options = { serialization: "advanced" } as const;
const workers = userLists.map(() => fork(join(import.meta.dirname, "worker.ts"), options));
const sumCpuMs = (count: number) =>
  instances.slice(0, count).reduce((sum, { child }) => sum + readCpuMs(child), 0);

async function measure(operation: Job["operation"], instanceCount: number, load: Job["load"]) {
  const [startTime, startCpuMs] = [performance.now(), sumCpuMs(instanceCount)];
  const runWorker = async (worker: ChildProcess, index: number) => {
    // A worker's relay is the first of its ports.
    const instancePorts = instances
      .slice(0, instanceCount)
      .map((_, offset) => deployment.sparePort + ((index + offset) % instanceCount));
    const site = {
      origin: deployment.origin,
      applicationUrl: deployment.applicationUrl,
      routes: { instancePorts },
    };
    const cluster = deployment.cluster.readFile("cluster.json");
    worker.send({
      operation,
      site,
      cluster,
      users: userLists[index] ?? [],
      seconds,
      load,
    } satisfies Job);
    return ((await once(worker, "message")) as [number[]])[0];
  };
  const latencies = (await Promise.all(workers.map(runWorker))).flat().sort((a, b) => a - b);
  const count = latencies.filter(Number.isFinite).length;
  return {
    rate: (1000 * count) / (performance.now() - startTime),
    cpuMs: (sumCpuMs(instanceCount) - startCpuMs) / count,
    failureCount: latencies.length - count,
    getLatency: (fraction: number) =>
      latencies[Math.floor(fraction * latencies.length)]?.toFixed(1),
  };
}

for (const operation of ["userinfo", "login"] as const) {
  const measurePeak = (instanceCount: number) =>
    measure(operation, instanceCount, {
      concurrency: (CONCURRENCY_PER_INSTANCE[operation] * instanceCount) / WORKER_COUNT,
    });
  // Lets V8 optimize, which takes a while on one core.
  for (let count = 0; count < WARM_UP_COUNT; count++) await measurePeak(cores.length);
  // The sizes alternate, because a shared machine's speed changes within a minute.
  for (let round = 0; round < ROUND_COUNT; round++) {
    for (const instanceCount of [1, cores.length]) {
      const peak = await measurePeak(instanceCount);
      const half = await measure(operation, instanceCount, {
        rate: peak.rate / 2 / WORKER_COUNT,
      });
      console.log(
        `${operation} on ${instanceCount}: ${peak.rate.toFixed(0)}/s, ${peak.cpuMs.toFixed(2)} ms of CPU each;`,
        `at half of that ${half.cpuMs.toFixed(2)} ms of CPU, median ${half.getLatency(0.5)} ms, p99 ${half.getLatency(0.99)} ms;`,
        `${peak.failureCount + half.failureCount} failures`,
      );
    }
  }
}
for (const worker of workers) worker.disconnect();
await Promise.all(instances.map(({ child }) => (child.kill(), once(child, "exit"))));
await deployment.stop();
process.exit();
