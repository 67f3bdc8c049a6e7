import { once } from "node:events";
import { createServer, type Server } from "node:http";
import { promisify } from "node:util";

import express, {
  type ErrorRequestHandler,
  type Express,
  type RequestHandler,
  type Router,
} from "express";
import helmet from "helmet";
import { handleDeviceCookies, SplitpassError } from "splitpass";

import { ApiError, ERROR_STATUSES, UNAVAILABLE_PAGE } from "../protocol.js";
import { addAccountRoutes } from "./api/account.js";
import { addLinkRoutes } from "./api/links.js";
import { addLoginRoutes } from "./api/login.js";
import { ApiRouter, limitSources } from "./api/router.js";
import { runCleanup } from "./cleanup.js";
import type { Config } from "./config.js";
import { checkDatabase } from "./database.js";
import { runDelivery } from "./delivery.js";
import { logError, writeLog } from "./log.js";
import { describeRequest, observeRequest, startMetricsServer } from "./metrics.js";
import { openOidc } from "./oidc.js";
import { createUserinfoHandler, readPlainUserinfoRequest } from "./oidc-userinfo.js";
import { Pages } from "./pages.js";
import { createRelayRouter } from "./relay.js";
import { openService, type Service } from "./service.js";
import { removeForwardedPorts } from "./source.js";

const MINUTE_MS = 60_000;
const SHUTDOWN_TIMEOUT_MS = 5000;
/** A load balancer must be the one that closes an idle connection. Google's waits for 600 s. */
const KEEP_ALIVE_TIMEOUT_MS = 620_000;
/** By default, nginx refuses a response whose headers together exceed 4 KiB. */
const MAX_SOURCE_BYTES = 1500;

const ERROR_PAGES: Partial<Record<ApiError["code"], { title: string; text: string }>> = {
  invalid_request: { title: "This request failed", text: "It is malformed or too large." },
  rate_limited: {
    title: "Too many requests",
    text: "There were too many requests from your network. Try again in a minute.",
  },
};

/** Starts the service, and returns the function that stops it after its pending work. */
export async function startServer(config: Config): Promise<() => Promise<void>> {
  const service = await openService(config);
  const pages = new Pages(service);
  const oidc = await openOidc(service, pages);
  const application = createApplication(service, pages, oidc.router);
  const answerUserinfo = createUserinfoHandler(service);
  const server = createServer({ keepAliveTimeout: KEEP_ALIVE_TIMEOUT_MS }, (request, response) => {
    observeRequest(request, response);
    const accessToken = readPlainUserinfoRequest(request);
    if (!accessToken) return void application(request, response);
    void answerUserinfo(accessToken, request, response).then((isAnswered) => {
      if (!isAnswered) application(request, response);
    });
  });
  await once(server.listen(config.port, config.host), "listening");
  const servers = [server];
  if (config.metricsPort) {
    servers.push(await startMetricsServer(config.metricsHost, config.metricsPort));
  }
  const stopController = new AbortController();
  const cleanup = runCleanup(service, oidc.provider, stopController.signal);
  const delivery = runDelivery(service, stopController.signal);
  return async () => {
    stopController.abort();
    await Promise.all([cleanup, delivery, ...servers.map(closeServer)]);
    await service.database.destroy();
  };
}

function closeServer(server: Server): Promise<void> {
  // `close` alone waits without limit, also for a connection that has never sent a request.
  setTimeout(() => server.closeAllConnections(), SHUTDOWN_TIMEOUT_MS).unref();
  return promisify(server.close.bind(server))();
}

function createApplication(service: Service, pages: Pages, oidcRouter: Router): Express {
  const { origin, rateLimits } = service.config;
  // The service speaks plain HTTP, so an HTTPS origin has a proxy, by default on this machine.
  const { trustedProxies = origin.startsWith("https:") ? ["loopback"] : [] } = service.config;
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
    .use(removeForwardedPorts, createHeaderMiddleware(service), createProxyCheck())
    .get("/healthz", async (_, response) => {
      await checkDatabase(service.database);
      response.type("text").send("ok\n");
    })
    .use(
      ["/api", "/account", "/login", "/save-code", "/oidc/authorize", "/oidc/logout"],
      limitSources(rateLimits.requestsPerMinute, MINUTE_MS),
    )
    .use(handleDeviceCookies)
    .use("/api", api.router)
    .use(createRelayRouter(service.config.relay))
    .use(pages.createRouter())
    .use(oidcRouter)
    .use((request, response) => {
      const page = { title: "Page not found", text: "Check the address." };
      pages.send(request, response.status(404), { name: "message", ...page });
    })
    .use(createErrorHandler(service, pages));
}

/** Behind a proxy that is not trusted, all users would share one rate limit and one event source. */
function createProxyCheck(): RequestHandler {
  let hasReported = false;
  return (request, _, next) => {
    if (!hasReported && request.headers["x-forwarded-for"] && request.ips.length === 0) {
      hasReported = true;
      writeLog("warn", "X-Forwarded-For is ignored: trustedProxies does not list its sender", {
        sender: request.ip,
      });
    }
    next();
  };
}

function createHeaderMiddleware({ cluster, config }: Service) {
  // `*` would not match the scheme of a native application's redirect URI.
  const redirectUris = config.clients.flatMap((client) => client.redirect_uris);
  const formTargets = [...new Set(["*", ...redirectUris.map((uri) => new URL(uri).protocol)])];
  // Each page has a second policy with the exact sources, and a browser enforces both.
  const formatSources = () =>
    cluster.operatorSources.length > MAX_SOURCE_BYTES ? "https:" : cluster.operatorSources;
  return helmet({
    contentSecurityPolicy: {
      useDefaults: false,
      directives: {
        defaultSrc: ["'none'"],
        scriptSrc: ["'self'", "'wasm-unsafe-eval'"],
        styleSrc: ["'self'"],
        imgSrc: ["'self'"],
        connectSrc: ["'self'", formatSources],
        baseUri: ["'none'"],
        frameAncestors: ["'none'"],
        // The forms of OpenID Connect lead to relying parties. No other form is ever submitted.
        formAction: [
          (request) => (request.url?.startsWith("/oidc/") ? formTargets.join(" ") : "'none'"),
        ],
      },
    },
    crossOriginEmbedderPolicy: true,
    // With `no-referrer`, a browser may send `Origin: null` to the page's own origin.
    referrerPolicy: { policy: "same-origin" },
    strictTransportSecurity: { includeSubDomains: false },
    xFrameOptions: { action: "deny" },
  });
}

function createErrorHandler({ sessions }: Service, pages: Pages): ErrorRequestHandler {
  return async (error: unknown, request, response, next) => {
    if (response.headersSent) return next(error);
    const code = classifyError(error);
    if (code === "internal_error") logError(`${request.method} ${request.path} failed`, error);
    describeRequest(request, { code });
    response.status(ERROR_STATUSES[code]);
    if (request.method !== "GET" && !request.path.startsWith("/oidc/")) {
      return void response.json({
        code,
        detail: error instanceof ApiError ? error.detail : undefined,
      });
    }
    const page = ERROR_PAGES[code] ?? UNAVAILABLE_PAGE;
    const canLogOut = code === "unavailable" && (await sessions.canEnd(request).catch(() => false));
    pages.send(request, response, { name: "message", ...page, canLogOut });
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
