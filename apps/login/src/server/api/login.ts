import type { Request } from "express";
import { z } from "zod";

import { ApiError, type LoginContext } from "../../protocol.js";
import {
  type Account,
  createAddressChanges,
  incrementColumn,
  isLive,
  isUnmoved,
  summarizeAccount,
} from "../accounts.js";
import { finishMigration } from "../cleanup.js";
import type { Link } from "../links.js";
import { logError } from "../log.js";
import type { Service } from "../service.js";
import { addressSchema, type ApiRouter, loginProofSchema } from "./router.js";

const loginSchema = loginProofSchema.extend({
  link: z.string().optional(),
  deletionKey: z.string().optional(),
  keepsRecoveryCode: z.boolean().optional(),
});

export function addLoginRoutes(api: ApiRouter, service: Service): void {
  const { accounts, cluster, legacy, links, sessions } = service;

  api.addRoute("lookup", z.object({ email: addressSchema }), async ({ email }) => {
    const { account, username } = await accounts.lookUp(email);
    const isPending = await legacy?.isPending(getLegacyId(account, username));
    const isLegacy = isPending === true && !account?.subject;
    return { username, isLegacy, canRecover: !cluster.isChangeRequired };
  });

  api.addRoute("challenge", z.object({}), () => cluster.verifier.createChallenge());

  const legacySchema = z.object({ email: addressSchema, password: z.string() });
  api.addRoute("legacy/check", legacySchema, async ({ email, password }, request) => {
    if (!legacy) throw new ApiError("not_granted");
    const { account, username } = await accounts.lookUp(email);
    const { deletionKey } = await legacy.checkPassword(getLegacyId(account, username), password);
    const ticket = cluster.issueTicket(username, "register");
    if (!account || !isUnmoved(account) || !ticket) throw new ApiError("invalid_credentials");
    await links.addPermit(request, account, "legacy");
    return { ticket, deletionKey };
  });

  api.addRoute("login", loginSchema, async (body, request, response) => {
    const { token, claims } = await cluster.verifier.verify(body);
    const row = await accounts.findRow("username", body.username);
    if (!isLive(row)) throw new ApiError("invalid_credentials");
    const claim = body.link ? await links.claim(request, body.link) : undefined;
    if (claim && claim.account.id !== row.id) throw new ApiError("invalid_link");

    let account = await recordPassword(service, request, row, claims, body);
    if (body.link && claim) {
      account = await applyLink(service, account, claim.link);
      await links.spend(body.link, claim.link);
    }
    await sessions.start(request, response, account, token);
    if (account.has_legacy_account) {
      finishMigration(service, account.id, body.deletionKey).catch((error) =>
        logError("cannot delete a legacy account yet", error),
      );
    }
    return summarizeAccount(account);
  });
}

/** Any other name gets an id that no table has, for which the same work is done. */
function getLegacyId(account: Account | undefined, username: string): string {
  return account && isUnmoved(account) ? account.id : username;
}

/** Ends the account's sessions if the login's password is new, whichever client set it. */
async function recordPassword(
  service: Service,
  request: Request,
  account: Account,
  claims: { sub: string; gen: number },
  context: LoginContext,
): Promise<Account> {
  const { accounts, links, mailer } = service;
  if (claims.gen < account.generation) throw new ApiError("invalid_credentials");
  if (claims.sub === account.subject && claims.gen === account.generation) return account;

  // Anyone can learn a username, and another registrar or an open sign-up could register it.
  const isAuthorized =
    claims.sub === account.subject ||
    (await links.hasPermit(request, account, "mail")) ||
    (isUnmoved(account) && (await links.hasPermit(request, account, "legacy")));
  if (!isAuthorized) throw new ApiError("link_required");

  const changes = {
    subject: claims.sub,
    generation: claims.gen,
    session_epoch: incrementColumn("session_epoch"),
    ...(!context.keepsRecoveryCode && { code_serial: incrementColumn("code_serial") }),
    ...(account.has_legacy_account && { cleanup_time: Date.now() + 60_000 }),
  };
  const updated = await accounts.update(account.id, changes, { generation: account.generation });
  if (isLive(updated)) {
    if (account.subject) mailer.notify(account.email, "password-changed");
    return updated;
  }
  // A concurrent login has recorded a password.
  const current = await accounts.findById(account.id);
  if (!current || current.generation === account.generation) {
    throw new ApiError("invalid_credentials");
  }
  return recordPassword(service, request, current, claims, context);
}

async function applyLink(service: Service, account: Account, link: Link): Promise<Account> {
  const { accounts, mailer } = service;
  const isNewAddress = link.purpose === "address";
  if (isNewAddress && (await accounts.lookUp(link.email)).account) {
    throw new ApiError("address_taken");
  }
  const changes = {
    is_email_verified: 1 as const,
    // A password change alone voids no link, or a thief could keep the owner from resetting it.
    ...(link.purpose === "password" && { link_epoch: incrementColumn("link_epoch") }),
    ...(isNewAddress && createAddressChanges(link.email)),
  };
  const expected = { link_epoch: link.epoch, generation: account.generation };
  const updated = await accounts.update(account.id, changes, expected);
  if (!isLive(updated)) throw new ApiError("invalid_link");
  if (isNewAddress) mailer.notify(account.email, "address-changed");
  return updated;
}
