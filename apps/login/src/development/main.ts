// Runs the service with a development cluster, its relay and a local inbox, until SIGINT or SIGTERM.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { parseArgs } from "node:util";

import express from "express";

import { type ConfigFile, createSecrets, readConfig, readTextFile } from "../server/config.js";
import { createDatabase } from "../server/database.js";
import { startServer } from "../server/server.js";
import { Inbox } from "./inbox.js";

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
const configPath = join(directory, "login.json");

/** Keeps the keys that the user has edited or added. The ports follow the command line. */
function writeConfig(relay: string): void {
  const applicationUrl = `http://127.0.0.1:${applicationPort}`;
  const config: ConfigFile = {
    clusterFile: "cluster/cluster.json",
    registrarKeyFile: "cluster/registrar.key",
    clients: [
      {
        client_id: "example",
        client_secret: "development",
        redirect_uris: [`${applicationUrl}/callback`],
        post_logout_redirect_uris: [`${applicationUrl}/`],
      },
    ],
    ...(existsSync(configPath) && (JSON.parse(readTextFile(configPath)) as object)),
    origin: `http://localhost:${port}`,
    port,
    relay,
    mail: { url: `smtp://127.0.0.1:${mailPort}`, from: "login@example.com" },
  };
  writeFileSync(configPath, `${JSON.stringify(config, null, 2)}\n`);
}

process.umask(0o077);
mkdirSync(directory, { recursive: true });
const location = ["--dir", join(directory, "cluster"), "--base-port", values["base-port"]];
const cluster = spawn(process.env.SPLITPASS_BINARY ?? "splitpass", ["dev", ...location], {
  stdio: ["ignore", "pipe", "inherit"],
});
process.on("exit", () => cluster.kill());
const clusterExit = once(cluster, "exit");
const stopRequest = Promise.race([once(process, "SIGINT"), once(process, "SIGTERM"), clusterExit]);

// The cluster prints its relay's URL when all of its processes are ready.
const relayUrl = new Promise<string>((resolve) => {
  createInterface(cluster.stdout).on("line", (line) => {
    const url = /relay: "(.+)"/.exec(line)?.[1];
    if (url) resolve(url);
  });
});
const relay = await Promise.race([relayUrl, stopRequest]);
if (typeof relay !== "string") process.exit(1);
writeConfig(relay);
const config = readConfig(configPath);
if (!existsSync(config.secretsFile)) createSecrets(config.secretsFile);
await createDatabase(config.database);

const inbox = new Inbox();
await inbox.listen(mailPort);
const inboxPage = express().get("/", (_, response) => response.send(inbox.renderPage()));
await once(inboxPage.listen(inboxPort, "127.0.0.1"), "listening");
const stopServer = await startServer(config);
console.log(`Login service  ${config.origin}
Inbox          http://localhost:${inboxPort}
Configuration  ${configPath}
Press Ctrl-C to stop.`);

await stopRequest;
await stopServer();
cluster.kill();
await clusterExit;
process.exit();
