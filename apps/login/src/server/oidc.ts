import { Router } from "express";
import Provider, { errors, type KoaContextWithOIDC } from "oidc-provider";

import { createSecret } from "./config.js";
import { logError } from "./log.js";
import { createAdapter } from "./oidc-adapter.js";
import type { Pages } from "./pages.js";
import type { Service } from "./service.js";
import type { Session } from "./sessions.js";
import { Store } from "./store.js";

const HOUR_SECONDS = 3600;

/** Returns the OpenID Connect endpoints, and the login page of an authorization request. */
export async function createOidcRouter(service: Service, pages: Pages): Promise<Router> {
  const provider = createProvider(service, pages);
  for (const { client_id: id } of service.config.clients) {
    await provider.Client.find(id).catch((error: errors.OIDCProviderError) => {
      throw new Error(`the client ${id} is invalid: ${error.error_description}`);
    });
  }
  const router = Router();

  // An interaction's own `iat` has whole seconds, and so can precede an earlier login.
  const startTimes = new Store<number>(service.database, "interaction-start");
  async function getStartTime(uid: string): Promise<number> {
    await startTimes.add(uid, Date.now(), HOUR_SECONDS * 1000);
    return (await startTimes.get(uid)) ?? Infinity;
  }

  router.get("/login/:uid", async (request, response) => {
    const interaction = await provider.interactionDetails(request, response).catch((error) => {
      if (!(error instanceof errors.SessionNotFound)) throw error;
    });
    // The request expired, another tab completed it, or it began in another browser.
    if (!interaction) return response.redirect(303, "/account");
    const { name, reasons } = interaction.prompt;
    if (name === "consent") return provider.interactionFinished(request, response, { consent: {} });

    const needsNewLogin = reasons.some((reason) => reason !== "no_session");
    const earliestLoginTime = needsNewLogin ? await getStartTime(interaction.uid) : 0;
    const session = await service.sessions.findByRequest(request);
    if (!session || session.loginTime < earliestLoginTime) {
      return pages.send(request, response, {
        name: "login",
        returnPath: `/login/${interaction.uid}`,
      });
    }
    const login = { accountId: session.account.id, ts: Math.floor(session.loginTime / 1000) };
    await provider.interactionFinished(request, response, { login });
  });

  const { protocol, host } = new URL(service.config.origin);
  const handleRequest = provider.callback();
  provider.proxy = true;
  router.all(["/.well-known/*name", "/oidc/*name"], (request, response) => {
    // The URLs that the provider publishes must not depend on a request's headers.
    request.headers["x-forwarded-proto"] = protocol.slice(0, -1);
    request.headers["x-forwarded-host"] = host;
    return handleRequest(request, response);
  });
  return router;
}

function createProvider({ config, secrets, database, sessions }: Service, pages: Pages): Provider {
  const sessionSeconds = sessions.lifetimeMs / 1000;
  const requestSessions = new WeakMap<KoaContextWithOIDC, Session>();

  const provider: Provider = new Provider(config.origin, {
    adapter: (model) => createAdapter(database, model),
    clients: config.clients,
    clientBasedCORS: (_, origin, client) =>
      client.redirectUris?.some((uri) => origin !== "null" && URL.parse(uri)?.origin === origin) ??
      false,
    jwks: { keys: secrets.signingKeys },
    cookies: { keys: secrets.cookieKeys },
    claims: { openid: ["sub"], email: ["email", "email_verified"] },
    responseTypes: ["code"],
    pkce: { required: () => true },
    interactions: { url: (_, { uid }) => `/login/${uid}` },
    routes: {
      authorization: "/oidc/authorize",
      end_session: "/oidc/logout",
      jwks: "/oidc/jwks",
      revocation: "/oidc/revoke",
      token: "/oidc/token",
      userinfo: "/oidc/userinfo",
    },
    ttl: {
      AccessToken: HOUR_SECONDS,
      IdToken: 600,
      // Long enough to receive and open a link.
      Interaction: HOUR_SECONDS,
      Grant: sessionSeconds,
      RefreshToken: sessionSeconds,
      Session: sessionSeconds,
    },
    features: {
      devInteractions: { enabled: false },
      pushedAuthorizationRequests: { enabled: false },
      resourceIndicators: { enabled: false },
      revocation: { enabled: true },
      rpInitiatedLogout: {
        logoutSource(context, form) {
          context.body = pages.render({ name: "logout", form });
        },
        postLogoutSuccessSource(context) {
          context.redirect("/logged-out");
        },
      },
    },

    // A grant's id starts with that of its session, so codes and tokens end with the session.
    async findAccount(context, accountId, token) {
      const session = token
        ? await sessions.findById(token.grantId?.split(".")[0] ?? "")
        : await sessions.findByRequest(context.req);
      if (session?.account.id !== accountId) return undefined;
      requestSessions.set(context, session);
      const { email, is_email_verified: isVerified } = session.account;
      return {
        accountId,
        claims: () => ({ sub: accountId, email, email_verified: isVerified === 1 }),
      };
    },

    // The provider configures every client itself, so users are not asked for consent.
    async loadExistingGrant(context) {
      const { client, session, requestParamOIDCScopes: scopes } = context.oidc;
      const loginSession = requestSessions.get(context);
      if (!client || !loginSession) return undefined;
      const prefix = `${loginSession.id}.`;
      const grantId = session?.grantIdFor(client.clientId);
      let grant = grantId?.startsWith(prefix) ? await provider.Grant.find(grantId) : undefined;
      if (!grant) {
        grant = new provider.Grant({
          accountId: loginSession.account.id,
          clientId: client.clientId,
        });
        grant.jti = prefix + createSecret();
      }
      grant.addOIDCScope([...scopes].join(" "));
      await grant.save();
      return grant;
    },

    renderError(context, { error, error_description: description }) {
      const text = `Return to the application and try again. Details: ${description ?? error}`;
      context.type = "html";
      context.body = pages.render({ name: "message", title: "This request failed", text });
    },
  });

  provider.use(async (context: KoaContextWithOIDC, next) => {
    await next();
    const { route, params, session } = context.oidc ?? {};
    const isLogout = route === "end_session_confirm" && context.status === 303 && params?.logout;
    // A switch of accounts also takes this route, and must keep the new account's session.
    if (isLogout && session?.accountId) await sessions.end(context.req, session.accountId);
  });
  provider.on("server_error", (_, error) => logError("an OpenID Connect request failed", error));
  return provider;
}
