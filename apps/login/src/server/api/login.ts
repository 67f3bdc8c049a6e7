import type { Request } from "express";
import { SplitpassError } from "splitpass";
import { z } from "zod";

import { ApiError, FAILURE_REPORTS } from "../../protocol.js";
import {
  type Account,
  createAddressChanges,
  incrementColumn,
  isLive,
  isUnmoved,
  refuseSuspended,
} from "../accounts.js";
import { finishMigration } from "../cleanup.js";
import type { EventType } from "../events.js";
import type { Link } from "../links.js";
import { logError } from "../log.js";
import type { Service } from "../service.js";
import { addressSchema, type ApiRouter, linkTokenSchema, loginProofSchema } from "./router.js";

const loginSchema = loginProofSchema.extend({
  link: linkTokenSchema.optional(),
  deletionKey: z.string().optional(),
});

export function addLoginRoutes(api: ApiRouter, service: Service): void {
  const { accounts, cluster, legacy, links, recordEvent, sessions } = service;

  api.addRoute("lookup", z.object({ email: addressSchema }), async ({ email }) => {
    const { account, username } = await accounts.lookUp(email);
    const isPending = await legacy?.isPending(getLegacyId(account, username));
    const isLegacy = isPending === true && !account?.subject;
    return { username, isLegacy };
  });

  api.addRoute("recovery/start", z.object({ email: addressSchema }), async ({ email }) => {
    const { username } = await accounts.lookUp(email);
    await accounts.expectReset(username);
    return { username, canRecover: !cluster.isChangeRequired };
  });

  /** The response does not wait for the event, so its time does not show that there is an account. */
  function recordFailure(account: Account | undefined, type: EventType, request: Request): void {
    if (account) setTimeout(() => void recordEvent(account.id, type, request), 20);
  }

  const reportSchema = z.object({ email: addressSchema, failure: z.enum(FAILURE_REPORTS) });
  api.addRoute("report", reportSchema, async ({ email, failure }, request) => {
    recordFailure((await accounts.lookUp(email)).account, `reported_${failure}`, request);
  });

  api.addRoute("challenge", z.object({}), () => cluster.verifier.createChallenge());

  /** Only someone who has the password learns of a suspension. */
  async function admitAccount(account: Account, request: Request): Promise<void> {
    if (account.is_suspended) await recordEvent(account.id, "suspended_login", request);
    refuseSuspended(account);
  }

  const legacySchema = z.object({ email: addressSchema, password: z.string() });
  api.addRoute("legacy/check", legacySchema, async ({ email, password }, request) => {
    if (!legacy) throw new ApiError("not_granted");
    const { account, username } = await accounts.lookUp(email);
    const { deletionKey } = await legacy
      .checkPassword(getLegacyId(account, username), password)
      .catch((error: unknown) => {
        const isWrong = error instanceof SplitpassError && error.code === "invalid_credentials";
        if (isWrong) recordFailure(account, "wrong_legacy_password", request);
        throw error;
      });
    const ticket = cluster.issueTicket(username, "register");
    if (!account || !isUnmoved(account) || !ticket) throw new ApiError("invalid_credentials");
    await admitAccount(account, request);
    await links.addPermit(request, account, "legacy");
    return { ticket, deletionKey };
  });

  api.addRoute("login", loginSchema, async (body, request, response) => {
    const { token, claims } = await cluster.verifier.verify(body);
    const row = await accounts.findRow("username", body.username);
    if (!isLive(row)) throw new ApiError("invalid_credentials");
    await admitAccount(row, request);
    const claim = body.link ? await links.claim(request, body.link) : undefined;
    if (claim && claim.account.id !== row.id) throw new ApiError("invalid_link");

    let account = await recordPassword(service, request, row, claims);
    if (body.link && claim) {
      account = await applyLink(service, request, account, claim.link);
      await links.spend(body.link, claim.link);
    }
    // An update above may have read the epoch of a concurrent suspension.
    await admitAccount(account, request);
    const id = await sessions.start(request, response, account, token);
    await recordEvent(account.id, "login", request);
    if (account.has_legacy_account) {
      finishMigration(service, account.id, body.deletionKey).catch((error) =>
        logError("cannot delete a legacy account yet", error),
      );
    }
    return sessions.summarize({ id, account });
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
): Promise<Account> {
  const { accounts, links, mailer, recordEvent } = service;
  if (claims.gen < account.generation) throw new ApiError("invalid_credentials");
  if (claims.sub === account.subject && claims.gen === account.generation) return account;

  // Anyone can learn a username, and another registrar or an open sign-up could register it.
  const isAuthorized =
    (claims.sub === account.subject && !account.is_link_required) ||
    (await links.hasPermit(request, account, "mail")) ||
    (isUnmoved(account) && (await links.hasPermit(request, account, "legacy")));
  if (!isAuthorized) throw new ApiError("link_required");

  const changes = {
    subject: claims.sub,
    generation: claims.gen,
    session_epoch: incrementColumn("session_epoch"),
    is_change_pending: 0 as const,
    is_link_required: 0 as const,
    ...(!account.is_change_pending && { code_serial: incrementColumn("code_serial") }),
    ...(account.has_legacy_account && { cleanup_time: Date.now() + 60_000 }),
  };
  const expected = { generation: account.generation, link_epoch: account.link_epoch };
  const updated = await accounts.update(account.id, changes, expected);
  if (isLive(updated)) {
    if (account.subject) mailer.notify(account.email, "password-changed");
    const type = account.is_change_pending ? "password_changed" : "password_reset";
    await recordEvent(account.id, account.subject ? type : "registered", request);
    return updated;
  }
  // A concurrent login has recorded a password, or the browser's permit has ended.
  const current = await accounts.findById(account.id);
  if (!current) throw new ApiError("invalid_credentials");
  return recordPassword(service, request, current, claims);
}

async function applyLink(
  service: Service,
  request: Request,
  account: Account,
  link: Link,
): Promise<Account> {
  const { accounts, links, mailer, recordEvent } = service;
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
  if (link.purpose === "password") await links.addPermit(request, updated, "mail");
  if (isNewAddress) {
    mailer.notify(account.email, "address-changed");
    await recordEvent(account.id, "address_changed", request);
  }
  return updated;
}
