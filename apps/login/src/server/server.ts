import { once } from "node:events";
import { promisify } from "node:util";

import express, { type ErrorRequestHandler, type Express } from "express";
import helmet from "helmet";
import { SplitpassError } from "splitpass";

import { ApiError, ERROR_STATUSES } from "../protocol.js";
import { addAccountRoutes } from "./api/account.js";
import { addLinkRoutes } from "./api/links.js";
import { addLoginRoutes } from "./api/login.js";
import { ApiRouter, limitSources } from "./api/router.js";
import { runCleanup } from "./cleanup.js";
import type { Config } from "./config.js";
import { logError } from "./log.js";
import { createOidcRouter } from "./oidc.js";
import { Pages } from "./pages.js";
import { createRelayRouter } from "./relay.js";
import { openService, type Service } from "./service.js";

const MINUTE_MS = 60_000;
const SHUTDOWN_TIMEOUT_MS = 5000;

/** Starts the service, and returns the function that stops it after its pending work. */
export async function startServer(config: Config): Promise<() => Promise<void>> {
  const service = await openService(config);
  const server = (await createApplication(service)).listen(config.port, config.host);
  await once(server, "listening");
  const stopController = new AbortController();
  const cleanup = runCleanup(service, stopController.signal);
  return async () => {
    stopController.abort();
    // `close` alone waits without limit, also for a connection that has never sent a request.
    setTimeout(() => server.closeAllConnections(), SHUTDOWN_TIMEOUT_MS).unref();
    await Promise.all([cleanup, promisify(server.close.bind(server))()]);
    await service.mailer.close();
    await service.database.destroy();
  };
}

async function createApplication(service: Service): Promise<Express> {
  const { origin, rateLimits, trustedProxies } = service.config;
  const pages = new Pages(service);
  const api = new ApiRouter(origin);
  api.router.use(
    ["/mail", "/account/address"],
    limitSources(rateLimits.mailsPerHour, 60 * MINUTE_MS),
  );
  api.router.use("/legacy", limitSources(rateLimits.legacyChecksPerMinute, MINUTE_MS));
  for (const addRoutes of [addLoginRoutes, addLinkRoutes, addAccountRoutes])
    addRoutes(api, service);

  return express()
    .set("trust proxy", trustedProxies)
    .use(createHeaderMiddleware(service))
    .get("/healthz", async (_, response) => {
      await service.database.selectFrom("items").select("key").limit(1).execute();
      response.type("text").send("ok\n");
    })
    .use(
      ["/api", "/account", "/login", "/oidc/authorize", "/oidc/logout"],
      limitSources(rateLimits.requestsPerMinute, MINUTE_MS),
    )
    .use("/api", api.router)
    .use(createRelayRouter(service.config.relay))
    .use(pages.createRouter())
    .use(await createOidcRouter(service, pages))
    .use((request, response) => {
      const page = { title: "Page not found", text: "Check the address." };
      pages.send(request, response.status(404), { name: "message", ...page });
    })
    .use(createErrorHandler(pages));
}

function createHeaderMiddleware({ cluster }: Service) {
  return helmet({
    contentSecurityPolicy: {
      useDefaults: false,
      directives: {
        defaultSrc: ["'none'"],
        scriptSrc: ["'self'", "'wasm-unsafe-eval'"],
        styleSrc: ["'self'"],
        imgSrc: ["'self'"],
        connectSrc: ["'self'", ...cluster.operatorOrigins],
        baseUri: ["'none'"],
        frameAncestors: ["'none'"],
        // The forms of OpenID Connect lead to relying parties. No other form is ever submitted.
        formAction: [(request) => (request.url?.startsWith("/oidc/") ? "*" : "'none'")],
      },
    },
    crossOriginEmbedderPolicy: true,
    // With `no-referrer`, a browser may send `Origin: null` to the page's own origin.
    referrerPolicy: { policy: "same-origin" },
    strictTransportSecurity: { includeSubDomains: false },
    xFrameOptions: { action: "deny" },
  });
}

function createErrorHandler(pages: Pages): ErrorRequestHandler {
  return (error: unknown, request, response, next) => {
    if (response.headersSent) return next(error);
    const code = classifyError(error);
    if (code === "internal_error") logError(`${request.method} ${request.path} failed`, error);
    response.status(ERROR_STATUSES[code]);
    if (request.method !== "GET") return void response.json({ code });
    const page = { title: "This page is unavailable", text: "Reload it in a minute." };
    pages.send(request, response, { name: "message", ...page });
  };
}

function classifyError(error: unknown): ApiError["code"] {
  if (error instanceof ApiError) return error.code;
  if (error instanceof SplitpassError) {
    if (error.code === "invalid_input") return "invalid_request";
    const isVerdict = error.code === "invalid_credentials" || error.code === "throttled";
    return isVerdict ? error.code : "unavailable";
  }
  // Express marks a malformed URL or body in this way.
  const { status = 500 } = Object(error) as { status?: number };
  return status < 500 ? "invalid_request" : "internal_error";
}
