import type { Request } from "express";
import { z } from "zod";

import { ApiError, type LoginProof } from "../../protocol.js";
import { type Account, incrementColumn, isLive, refuseSuspended } from "../accounts.js";
import type { Service } from "../service.js";
import { type ApiRouter, loginProofSchema, recipientSchema } from "./router.js";

/** The page deletes the cluster's record itself, so the cleanup waits for it. */
const DELETION_CLEANUP_DELAY_MS = 20_000;

export function addAccountRoutes(api: ApiRouter, service: Service): void {
  const { accounts, cluster, links, mailer, recordEvent, sessions } = service;
  const ownerSchema = z.object({ username: z.string().optional() });

  /** A page names the account that it shows, because another tab may have switched the session. */
  async function requireAccount(request: Request, username: string | undefined): Promise<Account> {
    return checkOwner((await sessions.find(request))?.account, username);
  }

  function checkOwner(account: Account | undefined, username = account?.username): Account {
    if (!account || account.username !== username) throw new ApiError("login_required");
    return account;
  }

  async function requireMailPermit(request: Request, account: Account): Promise<void> {
    if (!(await links.hasPermit(request, account, "mail"))) throw new ApiError("link_required");
  }

  /** Returns a `change` ticket where the cluster requires one. */
  async function authorizeChange(request: Request, account: Account) {
    if (cluster.isChangeRequired || account.is_link_required) {
      await requireMailPermit(request, account);
    }
    return cluster.issueTicket(account.username, "change");
  }

  /** Returns the row of a login that the page has just made. A session alone does not suffice. */
  async function verifyPassword(proof: LoginProof) {
    const { subject } = await cluster.verifier.verify(proof);
    const row = await accounts.findRow("username", proof.username);
    if (row?.subject !== subject) throw new ApiError("invalid_credentials");
    refuseSuspended(row);
    return row;
  }

  // The page may never report the change, so the service must expect it.
  api.addRoute("account/change-ticket", ownerSchema, async ({ username }, request) => {
    const account = await requireAccount(request, username);
    const ticket = await authorizeChange(request, account);
    await accounts.update(account.id, { is_change_pending: 1 }, { generation: account.generation });
    return { ticket };
  });

  api.addRoute("account/code-ticket", ownerSchema, async ({ username }, request) => {
    const account = await requireAccount(request, username);
    await requireMailPermit(request, account);
    const ticket = cluster.issueTicket(account.username, "recovery-code");
    if (!ticket) throw new ApiError("not_granted");
    const row = await accounts.update(account.id, { code_serial: incrementColumn("code_serial") });
    if (!row) throw new ApiError("login_required");
    mailer.notify(account.email, "code-replaced");
    await recordEvent(account.id, "recovery_code_requested", request);
    return { ticket, codeSerial: row.code_serial };
  });

  const confirmSchema = ownerSchema.extend({ codeSerial: z.int32() });
  api.addRoute("account/confirm-code", confirmSchema, async ({ codeSerial, username }, request) => {
    const { id } = await requireAccount(request, username);
    const changes = { saved_code_serial: codeSerial };
    if (!(await accounts.update(id, changes, { code_serial: codeSerial }))) {
      throw new ApiError("code_replaced");
    }
  });

  const changeAddressSchema = loginProofSchema.extend({ email: recipientSchema });
  api.addRoute("account/address", changeAddressSchema, async ({ email, ...proof }, request) => {
    const account = await verifyPassword(proof);
    if (!isLive(account)) throw new ApiError("invalid_credentials");
    if (email === account.email) {
      throw new ApiError("invalid_address", "Your account already has this address.");
    }
    // With the address, a thief of the password would also take away the owner's recovery.
    await requireMailPermit(request, account);
    mailer.enqueue(async () => {
      // The link goes to a taken address too. Only its reader then learns that it is taken.
      const link = { email, accountId: account.id, epoch: account.link_epoch };
      const url = await links.create(
        { ...link, purpose: "address", returnPath: "/account" },
        "/account/address",
      );
      if (url) await recordEvent(account.id, "address_link_requested", request);
      return url ? { to: email, template: "address", url } : undefined;
    });
  });

  // The row goes first. The opposite order could leave an account that nobody can log in to.
  api.addRoute("account/delete", loginProofSchema, async (proof, request) => {
    const row = await verifyPassword(proof);
    if (isLive(row)) {
      await authorizeChange(request, row);
      const deleted = await accounts.update(row.id, {
        email: null,
        deletion_token: JSON.stringify(proof.token),
        cleanup_time: Date.now() + DELETION_CLEANUP_DELAY_MS,
      });
      if (deleted) {
        mailer.notify(row.email, "deleted");
        await recordEvent(row.id, "deleted", request);
      }
    }
    return { ticket: cluster.issueTicket(proof.username, "change") };
  });

  // A logout needs no operator.
  const logoutSchema = ownerSchema.extend({ isEverywhere: z.boolean() });
  api.addRoute("account/logout", logoutSchema, async ({ isEverywhere, username }, request) => {
    if (isEverywhere) {
      const { id } = checkOwner((await sessions.findUnconfirmed(request))?.account, username);
      await accounts.update(id, { session_epoch: incrementColumn("session_epoch") });
      await recordEvent(id, "sessions_ended", request);
    }
    const accountId = await sessions.end(request);
    if (accountId) await recordEvent(accountId, "logout", request);
  });
}
