// See scripts/measure. Closed loops give the throughput, and an open loop at half of it the latency.

import { type ChildProcess, fork, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { parseArgs } from "node:util";

import { sql } from "kysely";
import { z } from "zod";

import { connectToPostgresql } from "../src/server/database.js";
import { APP_DIRECTORY, Deployment } from "../test/support/deployment.js";
import type { Job } from "./worker.js";

const WORKER_COUNT = 8;
/** Lets V8 optimize, which takes a while on one core. */
const WARM_UP_SECONDS = 30;
const ROUND_COUNT = 5;
/** The accounts that the cluster has too, and that make the requests. */
const USERS_PER_WORKER = 32;
const CONCURRENCY_PER_INSTANCE = { login: 16, userinfo: 64 };

const { values } = parseArgs({
  options: {
    "instance-cores": { type: "string", default: "0,1,2,3" },
    accounts: { type: "string", default: "1000000" },
    seconds: { type: "string", default: "2" },
    operations: { type: "string", default: "userinfo,login" },
  },
});
const cores = values["instance-cores"].split(",");
const sampleSeconds = Number(values.seconds);
const operations = z.array(z.enum(["userinfo", "login"])).parse(values.operations.split(","));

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
const cluster = deployment.cluster.readFile("cluster.json");

interface Target {
  instances: typeof instances;
  /**
   * Whether each worker's requests take turns, so that the slowest instance sets the rate of all.
   * Otherwise each instance has equally many in progress, as behind a least-connections balancer.
   */
  isRoundRobin?: boolean;
}

async function runSample(target: Target, job: Pick<Job, "operation" | "seconds" | "load">) {
  const sumCpuMs = () => target.instances.reduce((sum, { child }) => sum + readCpuMs(child), 0);
  const [startTime, startCpuMs] = [performance.now(), sumCpuMs()];
  const ports = target.instances.map(({ port }) => port);
  const runWorker = async (worker: ChildProcess, index: number) => {
    // A worker's relay is the first of its ports.
    const start = index % ports.length;
    const end = start + (target.isRoundRobin ? ports.length : 1);
    const site = {
      origin: deployment.origin,
      applicationUrl: deployment.applicationUrl,
      routes: { instancePorts: [...ports, ...ports].slice(start, end) },
    };
    worker.send({ ...job, site, cluster, users: userLists[index] ?? [] } satisfies Job);
    return ((await once(worker, "message")) as [number[]])[0];
  };
  const latencies = (await Promise.all(workers.map(runWorker))).flat();
  return { latencies, durationMs: performance.now() - startTime, cpuMs: sumCpuMs() - startCpuMs };
}

type Sample = Awaited<ReturnType<typeof runSample>>;

function summarizeSamples(samples: Sample[]) {
  const latencies = samples.flatMap((sample) => sample.latencies).sort((a, b) => a - b);
  const count = latencies.filter(Number.isFinite).length;
  const sumField = (name: "durationMs" | "cpuMs") => samples.reduce((sum, it) => sum + it[name], 0);
  const rate = (1000 * count) / sumField("durationMs");
  const cpuMs = (sumField("cpuMs") / count).toFixed(2);
  return {
    rate,
    text: `${rate.toFixed(0)}/s, ${cpuMs} ms of CPU each, ${latencies.length - count} failures`,
    getLatency: (fraction: number) =>
      latencies[Math.floor(fraction * latencies.length)]?.toFixed(1),
  };
}

for (const operation of operations) {
  const runClosedLoops = (target: Target, seconds = sampleSeconds) => {
    const loopCount = CONCURRENCY_PER_INSTANCE[operation] * target.instances.length;
    const load = { concurrency: loopCount / WORKER_COUNT };
    return runSample(target, { operation, seconds, load });
  };
  for (let round = 0; round < ROUND_COUNT; round++) {
    await runClosedLoops({ instances }, round === 0 ? WARM_UP_SECONDS : 1);
    // A virtual core's speed differs from the next one's, and changes within seconds. So each
    // instance runs alone in turn, and short samples alternate.
    const [alone, together, roundRobin]: [Sample[], Sample[], Sample[]] = [[], [], []];
    for (const instance of instances) {
      alone.push(await runClosedLoops({ instances: [instance] }));
      together.push(await runClosedLoops({ instances }));
      roundRobin.push(await runClosedLoops({ instances, isRoundRobin: true }));
    }
    const baseRate = summarizeSamples(alone).rate;
    for (const [samples, target] of [
      [alone, { instances: instances.slice(0, 1) }],
      [together, { instances }],
      [roundRobin, { instances, isRoundRobin: true }],
    ] as [Sample[], Target][]) {
      const peak = summarizeSamples(samples);
      const load = { rate: peak.rate / 2 / WORKER_COUNT };
      const sample = await runSample(target, { operation, seconds: 2 * sampleSeconds, load });
      const half = summarizeSamples([sample]);
      console.log(
        `${operation} on ${target.instances.length}${target.isRoundRobin ? ", round-robin" : ""}:`,
        `${peak.text}, ratio ${(peak.rate / baseRate).toFixed(2)}; at half load ${half.text},`,
        `median ${half.getLatency(0.5)} ms, p99 ${half.getLatency(0.99)} ms`,
      );
    }
  }
}
for (const worker of workers) worker.disconnect();
await Promise.all(instances.map(({ child }) => (child.kill(), once(child, "exit"))));
await deployment.stop();
process.exit();
