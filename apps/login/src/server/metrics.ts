// docs/guide/login-service.md describes the metrics, and deploy/monitoring has their alerts.

import { once } from "node:events";
import type { IncomingMessage, Server, ServerResponse } from "node:http";

import express from "express";
import { collectDefaultMetrics, Counter, Histogram, register } from "prom-client";

import { writeLog } from "./log.js";

/** Returns a function that counts by one label. Each value starts at 0, so that `rate` sees it. */
export function createCounter<Value extends string>(
  name: string,
  help: string,
  label: string,
  values: readonly Value[],
): (value: Value) => void {
  const counter = new Counter({ name: `splitpass_login_${name}_total`, help, labelNames: [label] });
  for (const value of values) counter.labels(value).inc(0);
  return (value) => counter.labels(value).inc();
}

const requestDurations = new Histogram({
  name: "splitpass_login_request_duration_seconds",
  help: "The duration of HTTP requests",
  labelNames: ["route", "status"],
  buckets: [0.005, 0.025, 0.1, 0.25, 1, 2.5, 10],
});

const outcomes = new WeakMap<IncomingMessage, { route?: string; code?: string }>();

/** Names the request's route, or the code of its error. Neither may be text that a client chose. */
export function describeRequest(
  request: IncomingMessage,
  outcome: { route?: string; code?: string },
): void {
  outcomes.set(request, { ...outcomes.get(request), ...outcome });
}

/** Measures the request, and logs it if it fails with an error code. */
export function observeRequest(request: IncomingMessage, response: ServerResponse): void {
  const startTime = performance.now();
  response.once("finish", () => {
    const pattern = (request as { route?: { path: string } }).route?.path;
    const { route = pattern ?? "other", code } = outcomes.get(request) ?? {};
    const status = response.statusCode;
    requestDurations.observe({ route, status }, (performance.now() - startTime) / 1000);
    if (code) writeLog(status >= 500 ? "warn" : "info", "request failed", { route, status, code });
  });
}

export async function startMetricsServer(host: string, port: number): Promise<Server> {
  collectDefaultMetrics();
  const server = express()
    .get("/metrics", async (_, response) => {
      response.type(register.contentType).send(await register.metrics());
    })
    .listen(port, host);
  await once(server, "listening");
  return server;
}
