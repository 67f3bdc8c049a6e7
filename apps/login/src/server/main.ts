#!/usr/bin/env node
import { once } from "node:events";
import { parseArgs } from "node:util";

import { createSecrets, readConfig } from "./config.js";
import type { SupportCommand } from "./support.js";

const USAGE = `Usage: splitpass-login COMMAND [--config FILE]

  create-secrets           Write the secrets file, unless it exists, and run create-database
  create-database          Create the tables of a new deployment
  serve                    Run the service until SIGINT or SIGTERM
  import-users FILE        Add the users of a CSV file with the columns id and email
  show-account ADDRESS     Show an account's identifiers, sessions and recent events
  suspend-account ADDRESS  Refuse its logins, and end its sessions and links
  resume-account ADDRESS   Allow its logins again
  end-sessions ADDRESS     Log it out everywhere
  set-address OLD NEW      Change the address of a user who has lost the mailbox

  --config FILE            Default: login.json
  --ignore-columns NAMES   Let import-users treat these columns as absent
  --json                   Print the result of a command for one account as JSON`;

const SUPPORT_OPERAND_COUNTS: Record<SupportCommand, number> = {
  "show-account": 1,
  "suspend-account": 1,
  "resume-account": 1,
  "end-sessions": 1,
  "set-address": 2,
};

async function runCommand(): Promise<number> {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: {
      config: { type: "string", default: "login.json" },
      help: { type: "boolean" },
      "ignore-columns": { type: "string", multiple: true, default: [] },
      json: { type: "boolean" },
    },
  });
  const [command, ...operands] = values.help ? [] : positionals;
  const [first = ""] = operands;
  const isCommand = (name: string, operandCount: number) =>
    command === name && operands.length === operandCount;

  if (isCommand("create-secrets", 0)) {
    const { database, secretsFile } = readConfig(values.config);
    createSecrets(secretsFile);
    console.log(`Wrote ${secretsFile}. Back it up, and give every instance a copy.`);
    await (await import("./database.js")).createDatabase(database).catch((error: unknown) => {
      throw new Error(
        `cannot create the database, so run create-database: ${describeError(error)}`,
      );
    });
    return 0;
  }
  if (isCommand("create-database", 0)) {
    await (await import("./database.js")).createDatabase(readConfig(values.config).database);
    console.log("The database has all tables.");
    return 0;
  }
  if (isCommand("serve", 0)) {
    const config = readConfig(values.config);
    const stopServer = await (await import("./server.js")).startServer(config);
    // A supervisor may send its signal as soon as it has read the next line.
    const stopSignal = Promise.race([once(process, "SIGINT"), once(process, "SIGTERM")]);
    console.log(`Serving ${config.origin} on ${config.host}:${config.port}`);
    await stopSignal;
    await stopServer();
    return 0;
  }
  if (isCommand("import-users", 1)) {
    const { importUsers } = await import("./import-users.js");
    const ignoredColumns = values["ignore-columns"].flatMap((names) => names.split(","));
    const config = readConfig(values.config);
    const { added, existing, rejected } = await importUsers(config, first, ignoredColumns);
    console.log(`${added} added, ${existing} already present, ${rejected} rejected`);
    return rejected > 0 ? 1 : 0;
  }
  if (SUPPORT_OPERAND_COUNTS[command as SupportCommand] === operands.length) {
    const { runSupportCommand } = await import("./support.js");
    const config = readConfig(values.config);
    const { json, text } = await runSupportCommand(config, command as SupportCommand, operands);
    console.log(values.json ? JSON.stringify(json) : text);
    return 0;
  }
  console[values.help ? "log" : "error"](USAGE);
  return values.help ? 0 : 2;
}

function describeError(error: unknown): string | undefined {
  const { message, code } = error as NodeJS.ErrnoException;
  return message || code;
}

// Only the owner may read the SQLite files.
process.umask(0o077);
try {
  process.exitCode = await runCommand();
} catch (error) {
  console.error(`error: ${describeError(error)}`);
  process.exit(1);
}
