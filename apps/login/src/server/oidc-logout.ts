// OpenID Connect RP-Initiated Logout 1.0.

import type { RequestHandler } from "express";
import type Provider from "oidc-provider";
import { z } from "zod";

import type { HintVerifier } from "./oidc-hints.js";
import type { Pages } from "./pages.js";
import type { Service } from "./service.js";

const parameter = z.string().optional().catch(undefined);
const querySchema = z.object({
  id_token_hint: parameter,
  client_id: parameter,
  post_logout_redirect_uri: parameter,
  state: parameter,
});

/** No invalid parameter prevents a logout. It only prevents the return to the application. */
export function createLogoutHandler(
  { sessions }: Service,
  pages: Pages,
  provider: Provider,
  verifyHint: HintVerifier,
): RequestHandler {
  async function findReturnUrl(query: z.output<typeof querySchema>) {
    const { id_token_hint: jwt, post_logout_redirect_uri: uri, state } = query;
    const hint = jwt ? await verifyHint(jwt).catch(() => undefined) : undefined;
    const clientId = query.client_id || hint?.payload.aud;
    if (!uri || typeof clientId !== "string" || (hint && hint.payload.aud !== clientId)) return;
    if (!(await provider.Client.find(clientId))?.postLogoutRedirectUriAllowed(uri)) return;
    const url = new URL(uri);
    if (state) url.searchParams.set("state", state);
    return url.href;
  }

  return async (request, response) => {
    const returnUrl = await findReturnUrl(querySchema.parse(request.query));
    if (await sessions.canEnd(request))
      pages.send(request, response, { name: "logout", returnUrl });
    else response.redirect(303, returnUrl ?? "/logged-out");
  };
}
