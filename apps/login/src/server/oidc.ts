import type { IncomingMessage, RequestListener } from "node:http";

import express, { Router } from "express";
import { errors } from "oidc-provider";

import { createHintVerifier } from "./oidc-hints.js";
import { createLogoutHandler } from "./oidc-logout.js";
import { createProvider } from "./oidc-provider.js";
import { type Pages, returnPathSchema } from "./pages.js";
import type { Service } from "./service.js";

/** Returns the OpenID Connect endpoints, and the login page of an authorization request. */
export async function openOidc(service: Service, pages: Pages) {
  const verifyHint = await createHintVerifier(service);
  const provider = createProvider(service, pages, verifyHint);
  for (const { client_id: id } of service.config.clients) {
    await provider.Client.find(id).catch((error: errors.OIDCProviderError) => {
      throw new Error(`the client ${id} is invalid: ${error.error_description}`);
    });
  }
  const router = Router();

  router.get("/login/:uid", async (request, response) => {
    const interaction = await provider.interactionDetails(request, response).catch((error) => {
      if (!(error instanceof errors.SessionNotFound)) throw error;
    });
    // The request expired, another tab completed it, or it began in another browser.
    if (!interaction) return response.redirect(303, `/account${getSearch(request)}`);

    const { reasons, details } = interaction.prompt;
    const startTime = details.startTime as number;
    const earliestLoginTime = reasons.every((reason) => reason === "no_session") ? 0 : startTime;
    // The resumed authorization request confirms the session.
    const session = await service.sessions.findUnconfirmed(request);
    if (session && session.loginTime >= earliestLoginTime) {
      return provider.interactionFinished(request, response, { startTime });
    }
    const returnPath = returnPathSchema.parse(request.originalUrl);
    pages.send(request, response, { name: "login", returnPath });
  });

  // A browser omits `SameSite=Lax` cookies from another site's POST, but sends them with this GET.
  const readForm = express.text({ type: "application/x-www-form-urlencoded", limit: "14kb" });
  for (const path of ["/oidc/authorize", "/oidc/logout"]) {
    router.post(path, readForm, (request, response) => {
      response.redirect(303, `${path}?${new URLSearchParams(request.body as string | undefined)}`);
    });
  }
  router.get("/oidc/logout", createLogoutHandler(service, pages, provider, verifyHint));
  router.all("/oidc/logout/*name", (_, response) => response.redirect(303, "/oidc/logout"));

  const { protocol, host } = new URL(service.config.origin);
  const callback = provider.callback();
  provider.proxy = true;
  const handleRequest: RequestListener = (request, response) => {
    // The URLs that the provider publishes must not depend on a request's headers.
    request.headers["x-forwarded-proto"] = protocol.slice(0, -1);
    request.headers["x-forwarded-host"] = host;
    void callback(request, response);
  };
  router.all("/.well-known/*name", handleRequest).all("/oidc/*name", handleRequest);
  return { provider, router };
}

function getSearch({ url = "" }: IncomingMessage): string {
  return /\?.*/.exec(url)?.[0] ?? "";
}
