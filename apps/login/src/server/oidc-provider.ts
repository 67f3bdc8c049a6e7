// The configuration of oidc-provider. It keeps no session or grant of its own: each request gets a
// view of the service's session, so the two cannot disagree.

import Provider, {
  type Adapter,
  errors,
  interactionPolicy,
  type KoaContextWithOIDC,
} from "oidc-provider";
import type { RequestInit } from "undici";

import { ApiError, UNAVAILABLE_PAGE } from "../protocol.js";
import { sendRequest } from "./connections.js";
import { createGrant, revokeGrant } from "./grants.js";
import { logError } from "./log.js";
import { describeRequest } from "./metrics.js";
import { createAdapter, createRefreshTokenAdapter } from "./oidc-adapter.js";
import type { HintVerifier } from "./oidc-hints.js";
import { getEmailClaims, UNAVAILABLE_DESCRIPTION, USERINFO_PATH } from "./oidc-userinfo.js";
import type { Pages } from "./pages.js";
import type { Service } from "./service.js";
import type { Session } from "./sessions.js";

const HOUR_SECONDS = 3600;
/** Outlasts a code and the access token that it gives. */
const GRANT_LIFETIME_MS = 2000 * HOUR_SECONDS;
/** For what is deleted with its session, which each login prolongs. */
const UNLIMITED_SECONDS = 10 * 365 * 24 * HOUR_SECONDS;
/** The provider configures every client itself, so users are not asked for consent. */
const GRANTED_SCOPES = { scope: "openid email offline_access" };

/** The session of each authorization request's browser. */
const browserSessions = new WeakMap<object, Session>();
/** The confirmed session of each request's code or token, which takes one query and one check. */
const grantLookups = new WeakMap<object, ReturnType<Service["sessions"]["findByGrant"]>>();

export function createProvider(service: Service, pages: Pages, verifyHint: HintVerifier): Provider {
  const { config, secrets, database, sessions } = service;
  const provider: Provider = new Provider(config.origin, {
    adapter(model) {
      if (model === "RefreshToken") return createRefreshTokenAdapter(database);
      return model === "Grant" ? createGrantAdapter(service) : createAdapter(database, model);
    },
    // A notice without `sid` would also end the user's sessions in other browsers.
    clients: config.clients.map((client) => ({
      ...client,
      backchannel_logout_session_required: true,
    })),
    clientBasedCORS: (_, origin, client) =>
      client.redirectUris?.some((uri) => origin !== "null" && URL.parse(uri)?.origin === origin) ??
      false,
    // The default dispatcher refuses private addresses. Here, only `login.json` supplies URLs.
    fetch: (url, options) =>
      sendRequest(url as string, options as RequestInit) as Promise<unknown> as Promise<Response>,
    jwks: { keys: secrets.signingKeys },
    cookies: { keys: secrets.cookieKeys },
    claims: { openid: ["sub"], email: ["email", "email_verified"] },
    responseTypes: ["code"],
    pkce: { required: () => true },
    expiresWithSession: () => false,
    interactions: {
      policy: createPolicy(),
      url: (_, { uid, params }) =>
        `/login/${uid}?${new URLSearchParams({ client: params.client_id as string })}`,
    },
    routes: {
      authorization: "/oidc/authorize",
      end_session: "/oidc/logout",
      jwks: "/oidc/jwks",
      revocation: "/oidc/revoke",
      token: "/oidc/token",
      userinfo: USERINFO_PATH,
    },
    ttl: {
      AccessToken: HOUR_SECONDS,
      IdToken: 600,
      // Long enough to receive and open a link.
      Interaction: HOUR_SECONDS,
      RefreshToken: UNLIMITED_SECONDS,
    },
    features: {
      backchannelLogout: { enabled: true },
      devInteractions: { enabled: false },
      pushedAuthorizationRequests: { enabled: false },
      resourceIndicators: { enabled: false },
      revocation: { enabled: true },
      // For discovery and the clients' metadata. `oidc-logout.ts` serves the endpoint.
      rpInitiatedLogout: { enabled: true },
    },

    async findAccount(context, accountId, token) {
      let session = browserSessions.get(context);
      if (token) session = (await findGrant(service, context, token.grantId ?? ""))?.session;
      else if (session && !(await confirmSession(service, session))) return undefined;
      if (session?.account.id !== accountId) return undefined;
      const claims = { sub: accountId, ...getEmailClaims(session.account) };
      return { accountId, claims: () => claims };
    },

    async loadExistingGrant(context) {
      const [session, clientId] = [browserSessions.get(context), context.oidc.client?.clientId];
      if (!session || !clientId) return undefined;
      context.oidc.session?.sidFor(clientId, session.id);
      const isOffline = context.oidc.requestParamScopes.has("offline_access");
      const lifetimeMs = isOffline ? undefined : GRANT_LIFETIME_MS;
      return Object.assign(new provider.Grant({ accountId: session.account.id, clientId }), {
        jti: await createGrant(database, session, clientId, lifetimeMs),
        openid: GRANTED_SCOPES,
      });
    },

    renderError(context, { error, error_description: description }) {
      const text = `Return to the application and try again. Details: ${description ?? error}`;
      const page =
        context.status >= 500 ? UNAVAILABLE_PAGE : { title: "This request failed", text };
      context.type = "html";
      context.body = pages.render({ name: "message", ...page });
    },
  });

  provider.Session.get = async (context) => {
    const session = await sessions.findUnconfirmed(context.req);
    if (session) browserSessions.set(context, session);
    return Object.assign(new provider.Session(), {
      accountId: session?.account.id,
      loginTs: session && Math.floor(session.loginTime / 1000),
      // Without `uid`, an interaction continues with whichever session the browser then has.
      uid: undefined,
      // The library neither stores such a session nor sets a cookie for it.
      destroyed: true,
    });
  };
  provider.IdToken.validate = async (jwt, client) => {
    const hint = await verifyHint(jwt);
    if (hint.payload.aud !== client.clientId) throw new Error("the ID token is another client's");
    return hint;
  };

  provider.use(async (context: KoaContextWithOIDC, next) => {
    await next();
    describeRequest(context.req, { route: `oidc:${context.oidc?.route ?? "other"}` });
  });
  const noteError = (context: KoaContextWithOIDC, { error }: errors.OIDCProviderError) =>
    describeRequest(context.req, { code: error });
  provider.on("authorization.error", noteError).on("grant.error", noteError);
  provider.on("userinfo.error", noteError).on("revocation.error", noteError);
  provider.on("server_error", (_, error) => logError("an OpenID Connect request failed", error));
  return provider;
}

/**
 * The library compares whole seconds, and expects a login to be reported to it. Here, `prompt=login`
 * and `max_age` compare the session's login with the start of the interaction, in milliseconds.
 */
function createPolicy() {
  const policy = interactionPolicy.base();
  const [login, consent] = [policy.get("login"), policy.get("consent")];
  if (!login || !consent) throw new Error("the base policy lacks a prompt");
  consent.checks.clear();
  login.checks.remove("login_prompt");
  login.checks.remove("max_age");
  login.details = () => ({ startTime: Date.now() });

  function isLoginTooOld(context: KoaContextWithOIDC): boolean {
    const { params, prompts, result } = context.oidc;
    const maxAgeMs = prompts.has("login") ? 0 : 1000 * Number(params?.max_age ?? Infinity);
    const startTime = (result?.startTime as number | undefined) ?? Date.now();
    return (browserSessions.get(context)?.loginTime ?? Infinity) < startTime - maxAgeMs;
  }
  const description = "the request needs a newer login";
  login.checks.add(
    new interactionPolicy.Check("old_login", description, "login_required", isLoginTooOld),
  );
  return policy;
}

/** The library loads the grant before it consumes a code, so an outage uses up no code. */
function createGrantAdapter(service: Service): Adapter {
  return {
    ...createAdapter(service.database, "Grant"),
    async find(id) {
      const grant = await findGrant(service, Provider.ctx ?? {}, id);
      if (!grant) return undefined;
      const { clientId, session } = grant;
      return { jti: id, accountId: session.account.id, clientId, openid: GRANTED_SCOPES };
    },
    destroy: (id) => revokeGrant(service.database, id),
  };
}

/** A request presents one code or token, so it names one grant. */
function findGrant(service: Service, context: object, id: string) {
  let lookup = grantLookups.get(context);
  if (!lookup) {
    lookup = service.sessions
      .findByGrant(id)
      .then(async (grant) =>
        grant && (await confirmSession(service, grant.session)) ? grant : undefined,
      );
    grantLookups.set(context, lookup);
  }
  return lookup;
}

async function confirmSession({ sessions }: Service, session: Session): Promise<boolean> {
  try {
    return await sessions.confirm(session);
  } catch (error) {
    if (!(error instanceof ApiError)) throw error;
    const cause = new errors.TemporarilyUnavailable(UNAVAILABLE_DESCRIPTION);
    throw Object.assign(cause, { status: 503, statusCode: 503 });
  }
}
