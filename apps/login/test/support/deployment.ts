import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { openSync, readFileSync, writeFileSync } from "node:fs";
import { availableParallelism } from "node:os";
import { join } from "node:path";

import type { Browser, BrowserContextOptions } from "playwright-core";
import { Client, type TicketAction, TicketIssuer } from "splitpass";

import { launchBrowser } from "../../../../sdk/test/support/browser.js";
import {
  BINARY,
  createTemporaryDirectory,
  PASSWORD,
  reservePorts,
  startServer,
  TestCluster,
  TIMEOUT_MS,
  waitUntil,
} from "../../../../sdk/test/support/processes.js";
import { Inbox } from "../../src/development/inbox.js";
import type { Api, LoginProof, MailKind } from "../../src/protocol.js";
import type { ConfigFile } from "./config.js";
import { connectToDatabase, type Database } from "./database.js";
import { Device, readSubject, submitForm } from "./device.js";
import { importLegacyFile, type LegacyUser, writeLegacyFile } from "./legacy.js";
import type { Routes } from "./network.js";
import { startPostgresql } from "./postgresql.js";
import { NoticeReceiver } from "./notices.js";
import { APP_DIRECTORY, type Instance, runServerCommand, startInstance } from "./server.js";
import { CLIENT_SECRET, UserAgent } from "./user-agent.js";

export { NEW_PASSWORD, PASSWORD, waitUntil } from "../../../../sdk/test/support/processes.js";

export { APP_DIRECTORY, CLIENT_SECRET };
export const NATIVE_REDIRECT_URI = "com.example.app:/callback";
const METRICS_PORT_OFFSET = 32;
export const ADMINISTRATION_PORT_OFFSET = 48;
/** Runs the script in its first argument, with an offset to Authlib's clock for access tokens. */
const APPLICATION_LAUNCHER = `
import os, pathlib, runpy, sys, time, types
from authlib.oauth2.rfc6749 import wrappers
offset_path = pathlib.Path(os.environ["CLOCK_OFFSET_PATH"])
wrappers.time = types.SimpleNamespace(time=lambda: time.time() + int(offset_path.read_text()))
del sys.argv[0]
sys.path[0] = os.path.dirname(sys.argv[0])
sys.dont_write_bytecode = True
runpy.run_path(sys.argv[0], run_name="__main__")`;

/** How many browser tests of one deployment run at once. */
export const CONCURRENCY = availableParallelism() < 8 ? 2 : 5;
export const DATABASES = ["SQLite", "PostgreSQL"] as const;
export type DatabaseName = (typeof DATABASES)[number];

export interface User {
  email: string;
  password: string;
  subject: string;
  recoveryCode?: string;
}

interface Options {
  /** PostgreSQL gets two instances of the service. */
  database: DatabaseName;
  clusterArguments?: string[];
  /** Default: `minimal`. */
  argon2Profile?: "default";
  /** Each is a further client, with these changes to `example`. */
  clientVariants?: object[];
  /** Whether `relay` names another process, which `stopRelay` stops. Default: `false`. */
  hasExternalRelay?: boolean;
  /** Default: the development key, which has every action. */
  registrarKeyFile?: string;
  legacyUsers?: LegacyUser[];
  /** Whether to omit `legacy.decoyFraction`, which is otherwise 0.5. Default: `false`. */
  derivesDecoyFraction?: boolean;
  /** Whether to start Chromium and the relying party. Default: `true`. */
  hasBrowser?: boolean;
}

/** Five nodes, a relay, the service, its database, an SMTP server, a relying party and Chromium. */
export class Deployment {
  readonly directory = createTemporaryDirectory();
  readonly inbox = new Inbox();
  readonly notices = new NoticeReceiver();
  readonly logPath = join(this.directory, "service.log");
  cluster!: TestCluster;
  browser!: Browser;
  database!: Database;
  routes!: Routes;
  config!: ConfigFile;
  stopRelay!: () => Promise<unknown>;
  stoppedOperator?: number;
  /** The first of the ports that tests may use for servers of their own. */
  sparePort = 0;
  origin = "";
  applicationUrl = "";
  readonly #clockOffsetPath = join(this.directory, "clock-offset");
  #stopFunctions: (() => Promise<unknown>)[] = [];
  #instances: Instance[] = [];

  async start({
    database,
    clusterArguments = [],
    argon2Profile,
    clientVariants = [],
    hasExternalRelay = false,
    registrarKeyFile,
    legacyUsers,
    derivesDecoyFraction = false,
    hasBrowser = true,
  }: Options): Promise<void> {
    writeFileSync(this.logPath, "");
    const port = (await reservePorts()) as number;
    const [mailPort, applicationPort, databasePort] = [port + 2, port + 3, port + 4];
    const noticePort = port + 7;
    this.sparePort = port + 8;
    this.origin = `http://localhost:${port}`;
    this.applicationUrl = `http://127.0.0.1:${applicationPort}`;
    this.cluster = await TestCluster.start(
      `--argon2=${argon2Profile ?? "minimal"}`,
      ...clusterArguments,
    );
    this.#stopFunctions.push(() => this.cluster.stop());
    const operatorPorts = [1, 2, 3, 4, 5].map((index) => this.cluster.getPort(index) as number);
    this.routes = {
      instancePorts: database === "SQLite" ? [port] : [port, port + 1],
      otherPorts: [applicationPort, ...operatorPorts],
    };
    await this.inbox.listen(mailPort);
    this.#stopFunctions.push(() => this.inbox.close());
    await this.notices.listen(noticePort);
    this.#stopFunctions.push(() => this.notices.close());
    const postgresql = database === "SQLite" ? undefined : await startPostgresql(databasePort);
    if (postgresql) this.#stopFunctions.push(postgresql.stop);

    this.config = {
      origin: this.origin,
      name: "Example",
      database: postgresql?.url,
      clusterFile: this.cluster.clusterPath,
      registrarKeyFile: registrarKeyFile ?? join(this.cluster.directory, "registrar.key"),
      relay: hasExternalRelay ? await this.#startRelay(port + 5) : undefined,
      mail: { url: `smtp://127.0.0.1:${mailPort}`, from: "login@example.com" },
      clients: [
        {
          client_id: "example",
          client_secret: CLIENT_SECRET,
          grant_types: ["authorization_code", "refresh_token"],
          redirect_uris: [`${this.applicationUrl}/callback`],
          post_logout_redirect_uris: [`${this.applicationUrl}/`],
          backchannel_logout_uri: `http://127.0.0.1:${noticePort}/`,
        },
        {
          client_id: "native",
          application_type: "native",
          token_endpoint_auth_method: "none",
          grant_types: ["authorization_code", "refresh_token"],
          redirect_uris: [NATIVE_REDIRECT_URI],
          post_logout_redirect_uris: [NATIVE_REDIRECT_URI],
        },
      ],
      // All of the tests' users share one address.
      rateLimits: { requestsPerMinute: 1e6, legacyChecksPerMinute: 1e6, mailsPerHour: 1e6 },
      legacy: legacyUsers && {
        migrationKeyFile: "migration.key",
        table: "legacy.sqlite",
        decoyFraction: derivesDecoyFraction ? undefined : 0.5,
      },
    };
    const { clients } = this.config;
    clients.push(...clientVariants.map((changes) => ({ ...clients[0], ...changes })));
    writeFileSync(join(this.directory, "login.json"), JSON.stringify(this.config));
    await this.runCommand("create-secrets");
    if (legacyUsers) {
      await writeLegacyFile(this.directory, legacyUsers);
      await importLegacyFile(this);
    }
    await this.startInstances();
    this.#stopFunctions.push(() => this.stopInstances());
    this.database = connectToDatabase(postgresql?.url ?? join(this.directory, "login.sqlite"));
    this.#stopFunctions.push(() => this.database.destroy());
    if (!hasBrowser) return;

    const script = join(APP_DIRECTORY, "example/relying_party.py");
    const args = [
      "-u",
      "-c",
      APPLICATION_LAUNCHER,
      script,
      `--issuer=${this.origin}`,
      `--port=${applicationPort}`,
    ];
    const env = { ...process.env, CLIENT_SECRET, CLOCK_OFFSET_PATH: this.#clockOffsetPath };
    this.setTokenClockOffset(0);
    const options = { env, stdio: ["ignore", "pipe", "ignore"] };
    const application = await startServer("python", args, /Debug mode/, options);
    this.#stopFunctions.push(application.stop);
    // Flask prints that line before it listens.
    await waitForUrl(this.applicationUrl);
    this.browser = await launchBrowser(this.cluster);
    this.#stopFunctions.push(() => this.browser.close());
  }

  /** Returns its URL. It also uses the next port. */
  async #startRelay(port: number): Promise<string> {
    const [relayAddress, relayMetricsAddress] = [`127.0.0.1:${port}`, `127.0.0.1:${port + 1}`];
    const relayOptions = [
      `--listen=${relayAddress}`,
      `--metrics-listen=${relayMetricsAddress}`,
      "--no-rate-limit",
      "--worker-threads=1",
    ];
    const relay = spawn(
      BINARY,
      ["relay", "--stop-at-end-of-input", `--cluster=${this.cluster.clusterPath}`, ...relayOptions],
      { stdio: ["pipe", "ignore", "ignore"] },
    );
    const relayExit = once(relay, "exit");
    this.stopRelay = () => (relay.kill("SIGKILL"), relayExit);
    this.#stopFunctions.push(this.stopRelay);
    await waitForUrl(`http://${relayMetricsAddress}/readyz`);
    return `http://${relayAddress}`;
  }

  async stop(): Promise<void> {
    for (const stop of this.#stopFunctions.splice(0).reverse()) await stop();
    for (const line of this.readLog())
      if (line.level === "error") console.error(line.message, String(line.error).split("\n")[0]);
  }

  /** Returns the structured lines that the instances have logged. */
  readLog(): Record<string, unknown>[] {
    const lines = readFileSync(this.logPath, "utf8").match(/^\{.*\}$/gm) ?? [];
    return lines.map((line) => JSON.parse(line) as Record<string, unknown>);
  }

  async readMetrics(): Promise<string[]> {
    const readPage = async (port: number) =>
      (await fetch(`http://127.0.0.1:${port + METRICS_PORT_OFFSET}/metrics`)).text();
    return Promise.all(this.routes.instancePorts.map(readPage));
  }

  /** Returns the sum of `splitpass_login_${series}` at all instances. */
  async readMetric(series: string): Promise<number> {
    const prefix = `splitpass_login_${series} `;
    const lines = (await this.readMetrics()).join("\n").split("\n");
    const values = lines.filter((line) => line.startsWith(prefix));
    return values.reduce((sum, line) => sum + Number(line.slice(prefix.length)), 0);
  }

  async restartInstances(changes: Partial<ConfigFile> = {}): Promise<void> {
    await this.stopInstances();
    Object.assign(this.config, changes);
    await this.startInstances();
  }

  /** With `clockOffsetMs`, the instances' wall clock is that much ahead. */
  async startInstances(clockOffsetMs = 0): Promise<void> {
    this.#instances = await Promise.all(
      this.routes.instancePorts.map((port) => this.startInstance(port, clockOffsetMs)),
    );
  }

  /** Starts an instance that the caller must stop. */
  startInstance(port: number, clockOffsetMs = 0): Promise<Instance> {
    return startInstance(
      this.#writeInstanceConfig(port),
      openSync(this.logPath, "a"),
      clockOffsetMs,
    );
  }

  reloadInstances(changes: Partial<ConfigFile>): void {
    Object.assign(this.config, changes);
    for (const port of this.routes.instancePorts) this.#writeInstanceConfig(port);
    this.signalInstances("SIGHUP");
  }

  #writeInstanceConfig(port: number): string {
    const administration = this.config.administration && {
      ...this.config.administration,
      port: port + ADMINISTRATION_PORT_OFFSET,
    };
    const metricsPort = port + METRICS_PORT_OFFSET;
    return this.writeConfig({ port, metricsPort, administration }, `instance-${port}`);
  }

  /** Returns the path of a copy of the configuration with `changes`. */
  writeConfig(changes: object, name = "other"): string {
    const path = join(this.directory, `${name}.json`);
    writeFileSync(path, JSON.stringify({ ...this.config, ...changes }));
    return path;
  }

  async stopInstances(): Promise<void> {
    const statuses = await Promise.all(this.#instances.splice(0).map(({ stop }) => stop()));
    for (const status of statuses) assert.equal(status, 0);
  }

  signalInstances(signal: NodeJS.Signals): void {
    for (const { sendSignal } of this.#instances) sendSignal(signal);
  }

  async killInstances(): Promise<void> {
    this.signalInstances("SIGKILL");
    await Promise.all(this.#instances.splice(0).map(({ stop }) => stop()));
  }

  /** Sets how far ahead the clock is by which the relying party's access tokens expire. */
  setTokenClockOffset(seconds: number): void {
    writeFileSync(this.#clockOffsetPath, String(seconds));
  }

  stopOperator(operator: number): Promise<void> {
    this.stoppedOperator = operator;
    return this.cluster.stopOperators(operator);
  }

  runCommand(...args: string[]) {
    return runServerCommand(this.directory, ...args);
  }

  createDevice(options?: BrowserContextOptions): Promise<Device> {
    return Device.create(this, options);
  }

  /** Returns a ticket under the service's key, which no earlier revocation covers. */
  async issueTicket(username: string, action: TicketAction): Promise<string> {
    const cluster = this.cluster.readFile("cluster.json");
    const registrarKey = this.cluster.readFile("registrar.key");
    return (await TicketIssuer.create({ cluster, registrarKey })).issueTicket(username, action);
  }

  /** Returns a client of the cluster on a new device. */
  createClient(operators?: number[]): Promise<Client> {
    const items = new Map<string, Uint8Array>();
    return Client.create({
      cluster: this.cluster.readFile("cluster.json"),
      audience: this.origin,
      operators,
      timeoutMs: TIMEOUT_MS,
      storage: { get: (key) => items.get(key), set: (key, value) => void items.set(key, value) },
    });
  }

  /** Calls the page's API without a browser. `cookies` is read and updated. */
  async post<Path extends keyof Api>(
    path: Path,
    body: Api[Path][0],
    cookies = new Map<string, string>(),
  ) {
    const cookie = [...cookies].map((entry) => entry.join("=")).join("; ");
    const response = await fetch(`${this.origin}/api/${path}`, {
      method: "POST",
      // A request on an idle connection could meet the server's close of it, and `fetch` does not retry.
      headers: {
        origin: this.origin,
        "content-type": "application/json",
        cookie,
        connection: "close",
      },
      body: JSON.stringify(body),
    });
    for (const header of response.headers.getSetCookie()) {
      cookies.set(...(header.split(/[=;]/, 2) as [string, string]));
    }
    return (await response.json()) as Api[Path][1] & { code?: string };
  }

  async getUsername(email: string): Promise<string> {
    return (await this.post("lookup", { email })).username;
  }

  listMessages(email: string) {
    return this.inbox.messages.filter(({ to }) => to === email);
  }

  listLinks(email: string): string[] {
    return this.listMessages(email).flatMap(({ text }) => /^\S+#\S+/m.exec(text) ?? []);
  }

  async requestLink(kind: MailKind, email: string, returnPath = ""): Promise<string> {
    const linkCount = this.listLinks(email).length;
    await this.post("mail", { kind, email, returnPath });
    return this.waitForLink(email, linkCount);
  }

  /** Returns the body of a request that presents a new link. */
  async requestLinkToken(kind: MailKind, email: string): Promise<{ link: string }> {
    return { link: new URL(await this.requestLink(kind, email)).hash.slice(1) };
  }

  async waitForLink(email: string, index: number): Promise<string> {
    await waitUntil(`link ${index} for ${email} arrives`, () => this.listLinks(email)[index]);
    return this.listLinks(email)[index] ?? "";
  }

  waitForMessage(email: string, subject: string): Promise<void> {
    return waitUntil(`"${subject}" arrives`, () =>
      this.listMessages(email).some((message) => message.subject === `Example: ${subject}`),
    );
  }

  /** Signs a new user up in `device`, which stays logged in. */
  async signUp(device: Device, email = createAddress()): Promise<User> {
    const page = await device.openApplication();
    await page.getByRole("link", { name: "Create an account" }).click();
    await page.waitForURL(/sign-up/);
    await page.goto(await device.requestLink(page, email, undefined, { "E-mail address": email }));
    await submitForm(page, "Create the account", { "New password": PASSWORD });
    assert.equal(await device.continueFlow(page), "Example application");
    const subject = await readSubject(page);
    await page.close();
    return { email, password: PASSWORD, subject, recoveryCode: device.savedCodes.at(-1) };
  }

  /** Makes the page's requests for a sign-up, which is faster without a browser. */
  async createUser(): Promise<User> {
    const [email, cookies] = [createAddress(), createCookies()];
    const link = new URL(await this.requestLink("sign-up", email)).hash.slice(1);
    const { username, tickets } = await this.post("link/claim", { link }, cookies);
    const client = await this.createClient();
    const { recoveryCode } = await client.register(username, PASSWORD, {
      ticket: tickets.register,
    });
    const proof = await this.prove(username, PASSWORD);
    const { codeSerial } = await this.post("login", { ...proof, link }, cookies);
    assert.deepEqual(await this.post("account/confirm-code", { codeSerial }, cookies), {});
    const row = await this.database
      .selectFrom("accounts")
      .select("id")
      .where("email", "=", email)
      .executeTakeFirstOrThrow();
    return { email, password: PASSWORD, subject: row.id, recoveryCode };
  }

  /** Logs in at the service's own page, without a browser. */
  async logIn({ email, password }: Pick<User, "email" | "password">, agent = new UserAgent(this)) {
    const proof = await this.prove(await this.getUsername(email), password);
    assert.equal((await agent.post("login", proof)).email, email);
    return agent;
  }

  /** Returns a new user's browser, which is logged in and has just confirmed that by a link. */
  async createConfirmedLogin() {
    const user = await this.createUser();
    const agent = await this.logIn(user);
    const link = await this.requestLinkToken("login", user.email);
    const { username } = await agent.post("link/claim", link);
    return { ...user, username, agent };
  }

  async prove(username: string, password: string): Promise<LoginProof> {
    const client = await this.createClient();
    const challenge = await this.post("challenge", {});
    const { token, proof } = await client.login(username, password, { challenge });
    return { username, token, proof };
  }
}

function waitForUrl(url: string): Promise<void> {
  return waitUntil(`${url} is ready`, () =>
    fetch(url).then(
      ({ ok }) => ok,
      () => false,
    ),
  );
}

/** Returns the cookies of a new browser. */
export function createCookies(): Map<string, string> {
  return new Map([["login-browser", randomUUID()]]);
}

export function createAddress(): string {
  return `user-${randomUUID().slice(0, 8)}@example.com`;
}
