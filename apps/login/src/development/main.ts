// Runs the service with a development cluster and a local inbox, until SIGINT or SIGTERM.

import { execFileSync, spawn } from "node:child_process";
import { hash } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { parseArgs } from "node:util";

import { Inbox } from "./inbox.js";

/** The API of `example/orders_api.py`. */
const RESOURCE = "urn:example:orders";
const ADMINISTRATION_TOKEN = "development";

const { values } = parseArgs({
  options: {
    dir: { type: "string", default: join(import.meta.dirname, "../../development") },
    port: { type: "string", default: "3000" },
    "base-port": { type: "string", default: "7800" },
  },
});
const directory = resolve(values.dir);
const port = Number(values.port);
const [inboxPort, mailPort, applicationPort] = [port + 1, port + 2, port + 3];
const [administrationPort, metricsPort] = [port + 4, port + 5];
const configPath = join(directory, "login.json");

/** Keeps the keys that the user has edited or added. The ports follow the command line. */
function writeConfig(): { origin: string; secretsFile?: string } {
  const applicationUrl = `http://127.0.0.1:${applicationPort}`;
  const resources = { [RESOURCE]: ["orders:read"] };
  const text = existsSync(configPath) ? new TextDecoder().decode(readFileSync(configPath)) : "{}";
  const oldConfig = JSON.parse(text) as { administration?: object };
  const sha256 = hash("sha256", ADMINISTRATION_TOKEN);
  const config = {
    clusterFile: "cluster/cluster.json",
    registrarKeyFile: "cluster/registrar.key",
    relayKeyFile: "cluster/relay.key",
    brandingDirectory: "branding",
    apis: [{ resource: RESOURCE, scopes: ["orders:read"] }],
    clients: [
      {
        client_id: "example",
        client_secret: "development",
        redirect_uris: [`${applicationUrl}/callback`],
        post_logout_redirect_uris: [`${applicationUrl}/`],
        grant_types: ["authorization_code", "client_credentials"],
        resources,
      },
      {
        client_id: "mobile",
        client_name: "Example app",
        application_type: "native",
        token_endpoint_auth_method: "none",
        grant_types: ["authorization_code", "refresh_token"],
        redirect_uris: ["http://127.0.0.1/callback", "com.example.app:/callback"],
        offline_lifetime_hours: 720,
        resources,
      },
    ],
    ...oldConfig,
    origin: `http://localhost:${port}`,
    port,
    metricsPort,
    administration: {
      tokens: [{ name: "development", role: "administrator", sha256 }],
      ...oldConfig.administration,
      port: administrationPort,
    },
    // Earlier releases wrote it. The service has its own.
    relay: undefined,
    mail: { url: `smtp://127.0.0.1:${mailPort}`, from: "login@example.com" },
  };
  writeFileSync(configPath, `${JSON.stringify(config, null, 2)}\n`);
  return config;
}

const stopRequests: Promise<unknown>[] = [once(process, "SIGINT"), once(process, "SIGTERM")];

/** Waits until `program` prints `readyText`, and returns the function that stops it. */
async function startProgram(program: string, args: string[], readyText: string) {
  const child = spawn(program, args, { stdio: ["ignore", "pipe", "inherit"] });
  process.on("exit", () => child.kill());
  const exit = once(child, "exit");
  stopRequests.push(exit);
  const ready = new Promise<true>((resolve) => {
    createInterface(child.stdout).on("line", (line) => line.includes(readyText) && resolve(true));
  });
  if ((await Promise.race([ready, ...stopRequests])) !== true) process.exit(1);
  return () => (child.kill(), exit);
}

process.umask(0o077);
mkdirSync(join(directory, "branding"), { recursive: true });
const location = ["--dir", join(directory, "cluster"), "--base-port", values["base-port"]];
// The cluster prints its relay's URL when all of its processes are ready.
const stopCluster = await startProgram(
  process.env.SPLITPASS_BINARY ?? "splitpass",
  ["dev", ...location],
  "relay: ",
);

const { origin, secretsFile = "secrets.json" } = writeConfig();
const program = process.env.SPLITPASS_LOGIN_BINARY ?? "splitpass-login";
const command = existsSync(resolve(directory, secretsFile)) ? "create-database" : "create-secrets";
execFileSync(program, [command, "--config", configPath], {
  stdio: ["ignore", "ignore", "inherit"],
});

const inbox = new Inbox();
await inbox.listen(mailPort);
const inboxPage = createServer((_, response) =>
  response.setHeader("content-type", "text/html; charset=utf-8").end(inbox.renderPage()),
);
await once(inboxPage.listen(inboxPort, "127.0.0.1"), "listening");
const stopService = await startProgram(program, ["serve", "--config", configPath], "Serving");
console.log(`Login service  ${origin}
Inbox          http://localhost:${inboxPort}
Administration http://127.0.0.1:${administrationPort}/openapi.yaml, with the token ${ADMINISTRATION_TOKEN}
Metrics        http://127.0.0.1:${metricsPort}/metrics
Configuration  ${configPath}
Press Ctrl-C to stop.`);

await Promise.race(stopRequests);
const [status] = (await stopService()) as [number | null];
await stopCluster();
process.exit(status ?? 1);
