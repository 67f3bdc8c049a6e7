// An application that uses the certified library openid-client.

import * as oidc from "openid-client";

import type { Deployment } from "./deployment.js";
import { CLIENT_SECRET, type UserAgent } from "./user-agent.js";

export const OFFLINE_PARAMETERS = { scope: "openid email offline_access", prompt: "consent" };

export class RelyingParty {
  constructor(
    readonly config: oidc.Configuration,
    readonly redirectUri: string,
  ) {}

  /** It differs from the library's defaults in allowing HTTP, and in verifying ID tokens' signatures. */
  static async discover(
    { origin, applicationUrl }: Deployment,
    clientId = "example",
    authentication = oidc.ClientSecretBasic(CLIENT_SECRET),
    metadata?: Partial<oidc.ClientMetadata>,
  ): Promise<RelyingParty> {
    const execute = [oidc.allowInsecureRequests, oidc.enableNonRepudiationChecks];
    const config = await oidc.discovery(new URL(origin), clientId, metadata, authentication, {
      execute,
    });
    return new RelyingParty(config, `${applicationUrl}/callback`);
  }

  /** Returns a request with PKCE, a state and a nonce. An empty member of `changes` removes a parameter. */
  async createRequest(changes: Record<string, string> = {}) {
    const verifier = oidc.randomPKCECodeVerifier();
    const parameters = {
      redirect_uri: this.redirectUri,
      scope: "openid",
      state: oidc.randomState(),
      nonce: oidc.randomNonce(),
      code_challenge: await oidc.calculatePKCECodeChallenge(verifier),
      code_challenge_method: "S256",
      ...changes,
    };
    const url = oidc.buildAuthorizationUrl(this.config, parameters);
    for (const [name, value] of Object.entries(changes)) if (!value) url.searchParams.delete(name);
    const checks = {
      pkceCodeVerifier: parameters.code_challenge ? verifier : undefined,
      expectedState: parameters.state || undefined,
      expectedNonce: parameters.nonce || undefined,
      maxAge: changes.max_age ? Number(changes.max_age) : undefined,
      idTokenExpected: true,
    };
    const redeem = (response: URL | Request, options?: oidc.DPoPOptions) =>
      oidc.authorizationCodeGrant(this.config, response, checks, undefined, options);
    return { url, redeem };
  }

  /** Returns the tokens for the session of `agent`. */
  async obtainTokens(
    agent: UserAgent,
    changes?: Record<string, string>,
    options?: oidc.DPoPOptions,
  ) {
    const { url, redeem } = await this.createRequest(changes);
    return redeem((await agent.navigate(url)).url, options);
  }
}
