// Real `splitpass` processes for the tests. `scripts/test` builds the binary.

import { spawn, spawnSync } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { appendFileSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export const SDK_DIRECTORY = resolve(import.meta.dirname, "../..");
export const BINARY =
  process.env.SPLITPASS_BINARY ?? resolve(SDK_DIRECTORY, "../target/debug/splitpass");
export const PASSWORD = "tulip anchor nine";
export const NEW_PASSWORD = "granite violin seven";
/** Long enough for a heavily loaded machine. No test waits for it to pass. */
export const TIMEOUT_MS = 60_000;

/** Returns a directory outside the repository, which is deleted when the process exits. */
export function createTemporaryDirectory() {
  const directory = mkdtempSync(join(tmpdir(), "splitpass-sdk-"));
  process.setMaxListeners(0).on("exit", () => rmSync(directory, { recursive: true, force: true }));
  return directory;
}

/** Returns the command's standard output, and fails unless it exits with status 0. */
export function runCommand(command, args, options) {
  const { status, stdout, stderr, error } = spawnSync(command, args, {
    encoding: "utf8",
    ...options,
  });
  if (status !== 0) throw error ?? new Error(`${command} ${args.join(" ")}:\n${stdout}${stderr}`);
  return stdout;
}

export async function waitUntil(description, predicate) {
  const deadline = performance.now() + TIMEOUT_MS;
  while (!(await predicate())) {
    if (performance.now() > deadline) throw new Error(`timeout while waiting until ${description}`);
    await sleep(25);
  }
}

/** Starts a server process, and waits until its standard output matches `pattern`. */
export async function startServer(command, args, pattern, options) {
  const child = spawn(command, args, { stdio: ["ignore", "pipe", "inherit"], ...options });
  let output = "";
  child.stdout.on("data", (chunk) => (output += chunk));
  await waitUntil(`${command} prints ${pattern}`, () => {
    if (child.exitCode !== null) throw new Error(`${command} exited after printing: ${output}`);
    return pattern.test(output);
  }).catch((error) => {
    child.kill();
    throw error;
  });
  const stop = async () => {
    child.kill();
    await waitUntil(`${command} exits`, () => child.exitCode !== null || child.signalCode).finally(
      () => child.kill("SIGKILL"),
    );
    return child.exitCode;
  };
  return { match: output.match(pattern), stop, sendSignal: (signal) => child.kill(signal) };
}

export async function startWebDemo(binary = BINARY, args = [], options) {
  const { match, stop } = await startServer(
    binary,
    ["demo", "--web", "--port=0", ...args],
    /http:\S+\n/,
    options,
  );
  return { url: match[0].trim(), stop };
}

/** Reserves 63 consecutive ports in the way of the Rust tests' `PortRange`. */
export async function reservePorts() {
  for (;;) {
    const reservation = createServer()
      .listen(20_000 + 64 * randomInt(192), "127.0.0.1")
      .unref();
    try {
      await once(reservation, "listening");
      return reservation.address().port + 1;
    } catch (error) {
      if (error.code !== "EADDRINUSE") throw error;
    }
  }
}

/** Five node processes, with a certificate for browsers in `public.pem`. */
export class TestCluster {
  directory = join(createTemporaryDirectory(), "cluster");
  clusterPath = join(this.directory, "cluster.json");
  #nodes = new Map();

  static async start(...devArguments) {
    const cluster = new TestCluster();
    cluster.basePort = await reservePorts();
    const location = ["--dir", cluster.directory, `--base-port=${cluster.basePort}`];
    runCommand(BINARY, ["dev", "--init-only", ...location, ...devArguments]);
    cluster.document = JSON.parse(cluster.readFile("cluster.json"));
    cluster.#addPublicCertificate();
    await cluster.startOperators(1, 2, 3, 4, 5);
    return cluster;
  }

  readFile(name) {
    return readFileSync(join(this.directory, name), "utf8");
  }

  getPort(operator) {
    return this.basePort + 3 * (operator - 1);
  }

  async startOperators(...operators) {
    for (const operator of operators) {
      const config = join(this.directory, `operator-${operator}/node-1/node.toml`);
      const args = ["serve", "--stop-at-end-of-input", "--config", config];
      this.#nodes.set(operator, spawn(BINARY, args, { stdio: ["pipe", "ignore", "ignore"] }));
    }
    for (const operator of operators) {
      const probe = () =>
        this.#fetchPage(operator, "/readyz").then(
          ({ ok }) => ok,
          () => false,
        );
      await waitUntil(`operator ${operator} is ready`, probe);
    }
  }

  get relayPort() {
    return this.basePort + 20;
  }

  /** Starts `splitpass relay` on `relayPort`. */
  async startRelay() {
    const address = `127.0.0.1:${this.relayPort}`;
    const args = [
      "relay",
      "--cluster",
      this.clusterPath,
      "--listen",
      address,
      "--worker-threads=1",
    ];
    const url = `http://${address}`;
    const relay = await startServer(BINARY, args, /^/, { stdio: ["ignore", "pipe", "ignore"] });
    await waitUntil("the relay listens", () => fetch(url).catch(() => false));
    return { ...relay, url };
  }

  sendSignal(signal, ...operators) {
    for (const operator of operators) this.#nodes.get(operator).kill(signal);
  }

  async stopOperators(...operators) {
    const exits = operators.map((operator) => once(this.#nodes.get(operator), "exit"));
    this.sendSignal("SIGKILL", ...operators);
    await Promise.all(exits);
    for (const operator of operators) this.#nodes.delete(operator);
  }

  stop() {
    return this.stopOperators(...this.#nodes.keys());
  }

  /** Returns the value of the metric `name`, with its labels, at each operator. */
  readMetrics(name) {
    const readMetric = async (operator) => {
      const lines = (await (await this.#fetchPage(operator, "/metrics")).text()).split("\n");
      return Number(lines.find((line) => line.startsWith(`${name} `)).slice(name.length));
    };
    return Promise.all([1, 2, 3, 4, 5].map(readMetric));
  }

  /** A registration ends at three operators. At any other, an early guess can cost two entries. */
  waitForReplication() {
    const isReplicated = async () =>
      new Set(await this.readMetrics("splitpass_records")).size === 1;
    return waitUntil("all operators have the same number of records", isReplicated);
  }

  /** Runs a client command on a new device, with `lines` as its input, and returns its JSON. */
  runClient(args, ...lines) {
    const state = ["--state-dir", createTemporaryDirectory(), `--timeout=${TIMEOUT_MS / 1000}`];
    const options = ["--cluster", this.clusterPath, "--json", ...state];
    const input = lines.map((line) => `${line}\n`).join("");
    if (args[0] !== "verify") options.push("--password-stdin");
    return JSON.parse(spawnSync(BINARY, [...args, ...options], { input }).stdout);
  }

  /** Returns the output of `splitpass verify` for a login with the static application key. */
  verifyLogin({ token, proof }) {
    const key = join(this.directory, "application.key");
    return this.runClient(["verify", "--application-key", key], JSON.stringify({ token, proof }));
  }

  #addPublicCertificate() {
    const [certificate, key] = ["public.pem", "public.key"].map((name) =>
      join(this.directory, name),
    );
    const request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=public";
    const extensions = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE";
    runCommand("openssl", [
      ...`${request} ${extensions}`.split(" "),
      "-out",
      certificate,
      "-keyout",
      key,
    ]);
    for (let operator = 1; operator <= 5; operator++) {
      appendFileSync(
        join(this.directory, `operator-${operator}/node-1/node.toml`),
        `[public_certificate]\ncertificate = "${certificate}"\ncertificate_key = "${key}"\n`,
      );
    }
  }

  #fetchPage(operator, path) {
    return fetch(`http://127.0.0.1:${this.getPort(operator) + 2}${path}`);
  }
}
