import type { Request } from "express";
import { z } from "zod";

import { ApiError, type LoginProof } from "../../protocol.js";
import { type Account, incrementColumn, isLive } from "../accounts.js";
import type { Service } from "../service.js";
import { addressSchema, type ApiRouter, loginProofSchema } from "./router.js";

/** The page deletes the cluster's record itself, so the cleanup waits for it. */
const DELETION_CLEANUP_DELAY_MS = 20_000;

export function addAccountRoutes(api: ApiRouter, service: Service): void {
  const { accounts, cluster, links, mailer, sessions } = service;
  const emptySchema = z.object({});

  async function requireAccount(request: Request): Promise<Account> {
    const session = await sessions.findByRequest(request);
    if (!session) throw new ApiError("login_required");
    return session.account;
  }

  async function requireMailPermit(request: Request, account: Account): Promise<void> {
    if (!(await links.hasPermit(request, account, "mail"))) throw new ApiError("link_required");
  }

  /** Returns a `change` ticket where the cluster requires one. */
  async function authorizeChange(request: Request, account: Account) {
    if (cluster.isChangeRequired) await requireMailPermit(request, account);
    return cluster.issueTicket(account.username, "change");
  }

  /** Returns the row of a login that the page has just made. A session alone does not suffice. */
  async function verifyPassword(proof: LoginProof) {
    const { subject } = await cluster.verifier.verify(proof);
    const row = await accounts.findRow("username", proof.username);
    if (row?.subject !== subject) throw new ApiError("invalid_credentials");
    return row;
  }

  api.addRoute("account/change-ticket", emptySchema, async (_, request) => ({
    ticket: await authorizeChange(request, await requireAccount(request)),
  }));

  api.addRoute("account/code-ticket", emptySchema, async (_, request) => {
    const account = await requireAccount(request);
    await requireMailPermit(request, account);
    const ticket = cluster.issueTicket(account.username, "recovery-code");
    if (!ticket) throw new ApiError("not_granted");
    const row = await accounts.update(account.id, { code_serial: incrementColumn("code_serial") });
    if (!row) throw new ApiError("login_required");
    mailer.notify(account.email, "code-replaced");
    return { ticket, codeSerial: row.code_serial };
  });

  const confirmSchema = z.object({ codeSerial: z.int32() });
  api.addRoute("account/confirm-code", confirmSchema, async ({ codeSerial }, request) => {
    const { id } = await requireAccount(request);
    const changes = { saved_code_serial: codeSerial };
    if (!(await accounts.update(id, changes, { code_serial: codeSerial }))) {
      throw new ApiError("code_replaced");
    }
  });

  const changeAddressSchema = loginProofSchema.extend({ email: addressSchema });
  api.addRoute("account/address", changeAddressSchema, async ({ email, ...proof }, request) => {
    const account = await verifyPassword(proof);
    if (!isLive(account)) throw new ApiError("invalid_credentials");
    // With the address, a thief of the password would also take away the owner's recovery.
    await requireMailPermit(request, account);
    mailer.enqueue(async () => {
      // The link goes to a taken address too. Only its reader then learns that it is taken.
      const link = { email, accountId: account.id, epoch: account.link_epoch };
      const url = await links.create({ ...link, purpose: "address", returnPath: "/account" });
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
      if (deleted) mailer.notify(row.email, "deleted");
    }
    return { ticket: cluster.issueTicket(proof.username, "change") };
  });

  const logoutSchema = z.object({ isEverywhere: z.boolean() });
  api.addRoute("account/logout", logoutSchema, async ({ isEverywhere }, request) => {
    if (isEverywhere) {
      const { id } = await requireAccount(request);
      await accounts.update(id, { session_epoch: incrementColumn("session_epoch") });
    }
    await sessions.end(request);
  });
}
