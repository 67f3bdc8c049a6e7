// A client of the administrative API, which checks each exchange against the API's description.

import assert from "node:assert/strict";
import { hash } from "node:crypto";
import { join } from "node:path";

import SwaggerParser from "@apidevtools/swagger-parser";
import { Ajv2020 } from "ajv/dist/2020.js";
import ajvFormats from "ajv-formats";

import { ADMINISTRATION_PORT_OFFSET, type Deployment } from "./deployment.js";
import { ROOT_DIRECTORY } from "./server.js";

export const ROLES = ["reader", "support", "administrator"] as const;
export const DESCRIPTION_PATH = join(
  ROOT_DIRECTORY,
  "crates/splitpass-login/src/administration/openapi.yaml",
);
/** Each role's token is `getToken(role)`. */
export const ADMINISTRATION_CONFIG = {
  tokens: ROLES.map((role) => ({
    name: `${role}-1`,
    role,
    sha256: hash("sha256", getToken(role)),
  })),
};
const ERROR_STATUSES = {
  invalid_request: 400,
  unauthorized: 401,
  forbidden: 403,
  not_found: 404,
  conflict: 409,
  too_large: 413,
  internal_error: 500,
};

type Content = { content: Record<string, { schema: object }> };
interface Operation {
  "x-role": (typeof ROLES)[number];
  parameters?: { name: string }[];
  requestBody?: Content;
  responses: Record<"200" | "default", Content>;
}

export const description = (await SwaggerParser.validate(DESCRIPTION_PATH)) as unknown as {
  paths: Record<string, { post: Operation }>;
  webhooks: { events: { post: Operation } };
};

const ajv = new Ajv2020({ strict: false });
ajvFormats.default(ajv);

export function getToken(role: string): string {
  return `the token of a ${role}`;
}

/** Also fails for a member that the schema does not describe. */
export function assertDescribed(part: Content | undefined, value: unknown): void {
  const schema = part?.content["application/json"]?.schema ?? assert.fail("it has no JSON schema");
  const validate = ajv.compile(closeSchema(schema) as object);
  assert.ok(validate(value), `${JSON.stringify(validate.errors)} in ${JSON.stringify(value)}`);
}

function closeSchema(schema: unknown, isPart = false): unknown {
  if (Array.isArray(schema)) return schema.map((item) => closeSchema(item, isPart));
  if (typeof schema !== "object" || schema === null) return schema;
  const members = Object.entries(schema).map(([name, value]) => [
    name,
    closeSchema(value, name === "allOf"),
  ]);
  const isObject = "allOf" in schema || ("type" in schema && schema.type === "object");
  return {
    ...Object.fromEntries(members),
    ...(isObject && !isPart && { unevaluatedProperties: false }),
  };
}

export type Reply = Record<string, unknown> & { code?: string; message?: string };

export class AdministrationClient {
  /** The operations that have succeeded. */
  readonly calledPaths = new Set<string>();

  constructor(private readonly deployment: Deployment) {}

  /** That of the first instance. */
  get origin(): string {
    const [port = 0] = this.deployment.routes.instancePorts;
    return `http://127.0.0.1:${port + ADMINISTRATION_PORT_OFFSET}`;
  }

  /** `name` may have a query. A `body` that is no object is a file. */
  async call<T = Reply>(name: string, body?: object | string, token = getToken("administrator")) {
    const url = new URL(`/v1/${name}`, this.origin);
    const operation = description.paths[url.pathname]?.post ?? assert.fail(`${name} is unknown`);
    const response = await fetch(url, {
      method: "POST",
      headers: { authorization: `Bearer ${token}`, connection: "close" },
      body: typeof body === "object" ? JSON.stringify(body) : body,
    });
    const reply = (await response.json()) as Reply;
    assertDescribed(operation.responses[response.ok ? "200" : "default"], reply);
    if (response.ok) {
      if (typeof body === "object") assertDescribed(operation.requestBody, body);
      const names = operation.parameters?.map((parameter) => parameter.name) ?? [];
      for (const key of url.searchParams.keys()) assert.ok(names.includes(key), key);
      this.calledPaths.add(url.pathname);
    } else assert.equal(response.status, ERROR_STATUSES[reply.code as "conflict"]);
    return reply as T & Reply;
  }
}
