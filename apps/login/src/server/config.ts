import { generateKeyPairSync, randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { dirname, resolve } from "node:path";

import { z } from "zod";

const LOOPBACK_HOSTS = ["localhost", "127.0.0.1", "[::1]"];

function isSecureOrigin(text: string): boolean {
  const url = URL.parse(text);
  return url?.origin === text && (url.protocol === "https:" || isLoopback(url));
}

export function isLoopback(url: URL): boolean {
  return LOOPBACK_HOSTS.includes(url.hostname);
}

export function isPostgresUrl(text: string): boolean {
  return /^postgres(ql)?:\/\//.test(text);
}

/** Relative paths start at `directory`. docs/guide/login-service.md describes each key. */
function createConfigSchema(directory: string) {
  const path = z.string().transform((text) => resolve(directory, text));
  const count = z.int().positive();
  return z.strictObject({
    origin: z.string().refine(isSecureOrigin, "expected https://HOST, without a path"),
    name: z.string().default("Splitpass"),
    host: z.string().default("127.0.0.1"),
    port: count.max(65535).default(3000),
    metricsHost: z.string().default("127.0.0.1"),
    metricsPort: count.max(65535).optional(),
    trustedProxies: z.array(z.string()).optional(),
    database: z
      .string()
      .transform((text) => (isPostgresUrl(text) ? text : resolve(directory, text)))
      .prefault("login.sqlite"),
    secretsFile: path.prefault("secrets.json"),
    clusterFile: path.prefault("cluster.json"),
    registrarKeyFile: path.prefault("registrar.key"),
    relay: z.url({ protocol: /^https?$/ }),
    mail: z.strictObject({ url: z.url({ protocol: /^smtps?$/ }), from: z.string() }),
    clients: z.array(
      z.looseObject({
        client_id: z.string(),
        client_name: z.string().optional(),
        client_uri: z.string().optional(),
        redirect_uris: z.array(z.string()).default([]),
      }),
    ),
    legacy: z
      .strictObject({ migrationKeyFile: path, table: path, decoyFraction: z.number().optional() })
      .optional(),
    sessionLifetimeHours: count.default(14 * 24),
    eventRetentionDays: count.default(90),
    rateLimits: z
      .strictObject({
        requestsPerMinute: count.default(600),
        legacyChecksPerMinute: count.default(20),
        mailsPerHour: count.default(30),
      })
      .prefault({}),
  });
}

const secret = z.string().min(43);
const secretsSchema = z.strictObject({
  lookupKey: secret,
  cookieKeys: z.array(secret).min(1),
  signingKeys: z.array(z.looseObject({ kty: z.string() })).min(1),
});

export type ConfigFile = z.input<ReturnType<typeof createConfigSchema>>;
export type Config = z.output<ReturnType<typeof createConfigSchema>>;
export type Secrets = z.output<typeof secretsSchema>;

export function readConfig(path: string): Config {
  return readJsonFile(path, createConfigSchema(dirname(path)));
}

export function readSecrets(path: string): Secrets {
  return readJsonFile(path, secretsSchema);
}

/** Fails if `path` exists. */
export function createSecrets(path: string): void {
  const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 3072 });
  const secrets = {
    lookupKey: createSecret(),
    cookieKeys: [createSecret()],
    signingKeys: [privateKey.export({ format: "jwk" })],
  };
  writeFileSync(path, JSON.stringify(secrets, null, 2), { flag: "wx", mode: 0o600, flush: true });
}

export function createSecret(): string {
  return randomBytes(32).toString("base64url");
}

/** Returns the text of a UTF-8 file, without a byte-order mark. */
export function readTextFile(path: string): string {
  return new TextDecoder().decode(readFileSync(path));
}

function readJsonFile<T>(path: string, schema: z.ZodType<T>): T {
  const text = readTextFile(path);
  try {
    return schema.parse(JSON.parse(text));
  } catch (error) {
    // The message of a SyntaxError can quote the text, which may hold a secret.
    const position = /at position \d+/.exec(String(error))?.[0] ?? "";
    const reason =
      error instanceof z.ZodError ? z.prettifyError(error) : `JSON syntax error ${position}`;
    throw new Error(`${path} is invalid:\n${reason}`);
  }
}
