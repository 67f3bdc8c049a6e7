import { pbkdf2Sync, randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";

import argon2 from "argon2";
import bcrypt from "bcrypt";

import { BINARY } from "../../../../sdk/test/support/processes.js";
import type { Deployment } from "./deployment.js";
import { runProgram } from "./programs.js";

export interface LegacyUser {
  id: string;
  email: string;
  password: string;
  isDisabled?: boolean;
  /** Default: a cheap one. */
  hash?: string;
}

const HASH_FUNCTIONS = [
  (password: string) => bcrypt.hash(password, 4),
  (password: string) => argon2.hash(password, { memoryCost: 1024, timeCost: 2 }),
  (password: string) => {
    const salt = randomBytes(9).toString("hex");
    const digest = pbkdf2Sync(password, salt, 1000, 32, "sha256").toString("base64");
    return Promise.resolve(`pbkdf2_sha256$1000$${salt}$${digest}`);
  },
];

export function createLegacyUser(index: number, password = `the old café ${index} `): LegacyUser {
  return { id: `legacy-${index}`, email: `legacy-${index}@example.com`, password };
}

/** Writes `users.csv`, which both imports read. */
export async function writeLegacyFile(directory: string, users: LegacyUser[]): Promise<void> {
  const lines = users.map(async ({ id, email, password, hash, isDisabled = false }, index) => {
    hash ??= await HASH_FUNCTIONS[index % HASH_FUNCTIONS.length]?.(password);
    return `${id},${email},"${hash}",${isDisabled}\n`;
  });
  writeFileSync(
    join(directory, "users.csv"),
    ["id,email,hash,disabled\n", ...(await Promise.all(lines))].join(""),
  );
}

/** Runs both imports, as the guide for providers does. */
export async function importLegacyFile(
  deployment: Deployment,
  file = "users.csv",
  ...hashOptions: string[]
): Promise<void> {
  const { directory, cluster } = deployment;
  const registrarKey = join(cluster.directory, "registrar.key");
  const options = [
    "--migration-key=migration.key",
    "--table=legacy.sqlite",
    `--registrar-key=${registrarKey}`,
  ];
  await runProgram(
    BINARY,
    ["import", file, ...options, ...hashOptions, `--cluster=${cluster.clusterPath}`],
    {
      cwd: directory,
    },
  );
  await deployment.runCommand("import-users", file);
}
