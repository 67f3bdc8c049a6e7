import type { Request } from "express";
import { type Claims, SplitpassError } from "splitpass";
import { z } from "zod";

import { ApiError, FAILURE_REPORTS, type LinkPurpose } from "../../protocol.js";
import {
  type Account,
  createAddressChanges,
  getLatestCodeSerial,
  incrementColumn,
  isLive,
  isUnmoved,
} from "../accounts.js";
import { finishMigration } from "../cleanup.js";
import { type EventType, recordEvent } from "../events.js";
import type { Link } from "../links.js";
import { logError } from "../log.js";
import { findLostPassword, isResetAfterLoss, savePasswordLogin } from "../lost-passwords.js";
import type { Service, Transaction } from "../service.js";
import { getSource } from "../source.js";
import { addressSchema, type ApiRouter, linkTokenSchema, loginProofSchema } from "./router.js";

const loginSchema = loginProofSchema.extend({
  link: linkTokenSchema.optional(),
  deletionKey: z.string().optional(),
});

export function addLoginRoutes(api: ApiRouter, service: Service): void {
  const { accounts, cluster, legacy, runTransaction } = service;

  api.addRoute("lookup", z.object({ email: addressSchema }), async ({ email }) => {
    const { account, username } = await accounts.lookUp(email);
    const isPending = await legacy?.isPending(getLegacyId(account, username));
    const isLegacy = isPending === true && !account?.subject;
    return { username, isLegacy, challenge: await cluster.verifier.createChallenge() };
  });

  api.addRoute("recovery/start", z.object({ email: addressSchema }), async ({ email }) => {
    const { username } = await accounts.lookUp(email);
    await accounts.expectReset(username);
    return { username, canRecover: !cluster.isChangeRequired };
  });

  function recordFailure(account: Account | undefined, type: EventType, request: Request) {
    return recordEvent(service, account?.id, type, getSource(request));
  }

  const reportSchema = z.object({ email: addressSchema, failure: z.enum(FAILURE_REPORTS) });
  api.addRoute("report", reportSchema, async ({ email, failure }, request) => {
    await recordFailure((await accounts.lookUp(email)).account, `reported_${failure}`, request);
  });

  api.addRoute("challenge", z.object({}), () => cluster.verifier.createChallenge());

  /**
   * Calls `run` with the locked account of a user who has shown its password. Only such a user learns
   * of a suspension.
   */
  async function admitAccount<T>(
    request: Request,
    username: string,
    run: (transaction: Transaction, account: Account) => Promise<T>,
  ): Promise<T> {
    const admission = await runTransaction(getSource(request), async (transaction) => {
      await transaction.sessions.lockBrowser(request);
      const row = await transaction.accounts.lockRow("username", username);
      if (!isLive(row)) throw new ApiError("invalid_credentials");
      if (!row.is_suspended) return { result: await run(transaction, row) };
      transaction.addEvent(row.id, "suspended_login");
      return undefined;
    });
    if (!admission) throw new ApiError("suspended");
    return admission.result;
  }

  const legacySchema = z.object({ email: addressSchema, password: z.string() });
  api.addRoute("legacy/check", legacySchema, async ({ email, password }, request) => {
    if (!legacy) throw new ApiError("not_granted");
    const { account, username } = await accounts.lookUp(email);
    const { deletionKey } = await legacy
      .checkPassword(getLegacyId(account, username), password)
      .catch(async (error: unknown) => {
        const isWrong = error instanceof SplitpassError && error.code === "invalid_credentials";
        if (isWrong) await recordFailure(account, "wrong_legacy_password", request);
        throw error;
      });
    return admitAccount(request, username, async ({ links }, current) => {
      const ticket = cluster.issueTicket(username, "register");
      if (current.id !== account?.id || !isUnmoved(current) || !ticket) {
        throw new ApiError("invalid_credentials");
      }
      // The ticket sets any password, and gives its holder the recovery code.
      if (current.is_link_required) throw new ApiError("link_required");
      await links.addPermit(request, current, "legacy");
      return { ticket, deletionKey };
    });
  });

  api.addRoute("login", loginSchema, async (body, request, response) => {
    const { token, claims } = await cluster.verifier.verify(body);
    let linkPurpose: LinkPurpose | undefined;
    /** Changes nothing if a concurrent request outdates the result of `findLostPassword`. */
    const tryStartSession = async () => {
      const lostPassword = await findLostPassword(service, body.username, { token, claims });
      return admitAccount(request, body.username, async (transaction, row) => {
        if (lostPassword && lostPassword.session_epoch !== row.session_epoch) return undefined;
        const { addEvent, links, sessions } = transaction;
        const claim = body.link ? await links.claim(request, body.link) : undefined;
        if (claim && claim.account.id !== row.id) throw new ApiError("invalid_link");

        const isRecordedLost =
          lostPassword !== undefined ||
          (row.generation === claims.gen &&
            claim?.link.purpose === "password" &&
            isResetAfterLoss(claims));
        let account = await recordPassword(transaction, request, row, claims, isRecordedLost);
        if (row.subject && account.session_epoch !== row.session_epoch) {
          await savePasswordLogin(transaction.database, account, token);
        }
        if (body.link && claim) {
          account = await applyLink(transaction, request, account, claim.link);
          await links.spend(request, body.link, account.username);
          linkPurpose = claim.link.purpose;
        }
        addEvent(account.id, "login");
        return sessions.start(request, account, token);
      });
    };
    const session = (await tryStartSession()) ?? (await tryStartSession());
    if (!session) throw new ApiError("unavailable");
    session.writeCookies(response);
    const { account } = session;
    // The holder of the previous mailbox may have claimed a link.
    if (linkPurpose === "address") {
      await cluster
        .revokeTickets(account.username)
        .catch((error) => logError("cannot revoke the tickets of a previous address", error));
    }
    if (account.has_legacy_account) {
      finishMigration(service, account.id, body.deletionKey).catch((error) =>
        logError("cannot delete a legacy account yet", error),
      );
    }
    return service.sessions.summarize(session);
  });
}

/** Any other name gets an id that no table has, for which the same work is done. */
function getLegacyId(account: Account | undefined, username: string): string {
  return account && isUnmoved(account) ? account.id : username;
}

/** Ends the account's sessions if the login's password is new, whichever client set it. */
async function recordPassword(
  transaction: Transaction,
  request: Request,
  account: Account,
  claims: Claims,
  isRecordedLost: boolean,
): Promise<Account> {
  const { accounts, addEvent, links, outbox } = transaction;
  if (!isRecordedLost) {
    if (claims.gen < account.generation) throw new ApiError("invalid_credentials");
    if (claims.sub === account.subject && claims.gen === account.generation) return account;
  }

  const isResetByTicket = isRecordedLost
    ? claims.rst === claims.gen
    : (claims.rst ?? 0) > account.generation;
  const needsLink = account.is_link_required || (isResetByTicket && account.is_reset_guarded);
  // Anyone can learn a username, and another registrar or an open sign-up could register it.
  const hasMailPermit = await links.hasPermit(request, account, "mail");
  const isAuthorized =
    (claims.sub === account.subject && !needsLink) ||
    hasMailPermit ||
    (isUnmoved(account) && !needsLink && (await links.hasPermit(request, account, "legacy")));
  if (!isAuthorized) throw new ApiError("link_required");

  let updated = await accounts.updateLocked(account, {
    subject: claims.sub,
    generation: claims.gen,
    session_epoch: incrementColumn("session_epoch"),
    is_change_pending: 0,
    is_link_required: 0,
    ...(!account.is_change_pending && { code_serial: getLatestCodeSerial(account) + 1 }),
    ...(account.has_legacy_account && { cleanup_time: Date.now() + 60_000 }),
  });
  if (hasMailPermit) await links.addPermit(request, updated, "mail");
  // A link that has set this password is spent, whichever login follows. A password change alone
  // ends no link, or a thief could keep the owner from resetting it.
  const activeLink = await links.findActiveLink(request, account);
  if (activeLink && (activeLink.isOwn || isResetByTicket || !account.subject)) {
    updated = await endLinks(transaction, request, updated);
  }
  if (account.subject) await outbox.add({ to: account.email, template: "password-changed" });
  const type = account.is_change_pending ? "password_changed" : "password_reset";
  addEvent(account.id, account.subject ? type : "registered");
  return updated;
}

async function applyLink(
  transaction: Transaction,
  request: Request,
  account: Account,
  link: Link,
): Promise<Account> {
  const { accounts, addEvent, outbox } = transaction;
  if (link.purpose !== "address") {
    const updated = await accounts.updateLocked(account, { is_email_verified: 1 });
    return link.purpose === "password" ? endLinks(transaction, request, updated) : updated;
  }
  if (!(await accounts.vacateAddress(link.email))) throw new ApiError("address_taken");
  await outbox.add({ to: account.email, template: "address-changed" });
  addEvent(account.id, "address_changed");
  const changes = { ...createAddressChanges(link.email), is_email_verified: 1 } as const;
  return accounts.updateLocked(account, changes);
}

/** Ends the links and permits of `account`, except for the permit of the request's browser. */
async function endLinks({ accounts, links }: Transaction, request: Request, account: Account) {
  const hasPermit = await links.hasPermit(request, account, "mail");
  const changes = { link_epoch: incrementColumn("link_epoch") };
  const updated = await accounts.updateLocked(account, changes);
  if (hasPermit) await links.addPermit(request, updated, "mail");
  return updated;
}
