import type { Request } from "express";
import { z } from "zod";

import { ApiError, type LoginProof } from "../../protocol.js";
import {
  type Account,
  type AccountRow,
  getLatestCodeSerial,
  incrementColumn,
  isLive,
  refuseSuspended,
} from "../accounts.js";
import type { Service, Transaction } from "../service.js";
import { getSource } from "../source.js";
import { Store } from "../store.js";
import { type ApiRouter, loginProofSchema, recipientSchema } from "./router.js";

/** The page deletes the cluster's record itself, so the cleanup waits for it. */
const DELETION_CLEANUP_DELAY_MS = 20_000;
/** How long a page can ask whether its deletion was executed. */
const DELETION_ID_LIFETIME_MS = 30 * 86_400_000;

export function addAccountRoutes(api: ApiRouter, service: Service): void {
  const { cluster, runTransaction } = service;
  const ownerSchema = z.object({ username: z.string().optional() });

  /** Calls `run` with the locked account of the browser's session. */
  async function runWithSession<T>(
    request: Request,
    username: string | undefined,
    run: (transaction: Transaction, account: Account) => Promise<T>,
  ): Promise<T> {
    const owner = checkOwner((await service.sessions.find(request))?.account, username);
    return runTransaction(getSource(request), async (transaction) => {
      const row = await transaction.accounts.lockRow("id", owner.id);
      if (!isLive(row) || row.session_epoch !== owner.session_epoch) {
        throw new ApiError("login_required");
      }
      return run(transaction, row);
    });
  }

  /** Calls `run` with the locked row of the session's user, who has just shown the password. */
  async function runWithPassword<T>(
    request: Request,
    proof: LoginProof,
    run: (transaction: Transaction, row: AccountRow) => Promise<T>,
  ): Promise<T> {
    const { subject } = await cluster.verifier.verify(proof);
    return runTransaction(getSource(request), async (transaction) => {
      const row = await transaction.accounts.lockRow("username", proof.username);
      if (row?.subject !== subject) throw new ApiError("invalid_credentials");
      refuseSuspended(row);
      // A repeated deletion has no session left.
      if (isLive(row))
        checkOwner((await transaction.sessions.findUnconfirmed(request))?.account, row.username);
      return run(transaction, row);
    });
  }

  async function authorizeChange(transaction: Transaction, request: Request, account: Account) {
    if (cluster.isChangeRequired || account.is_link_required) {
      await requireMailPermit(transaction, request, account);
    }
  }

  // The page may never report the change, so the service must expect it.
  api.addRoute("account/change-ticket", ownerSchema, ({ username }, request) =>
    runWithSession(request, username, async (transaction, account) => {
      await authorizeChange(transaction, request, account);
      await transaction.accounts.update(account.id, { is_change_pending: 1 });
      return { ticket: cluster.issueTicket(account.username, "change") };
    }),
  );

  // A write voids all earlier tickets, so codes are created in the order of their serial numbers.
  api.addRoute("account/code-ticket", ownerSchema, ({ username }, request) =>
    runWithSession(request, username, async (transaction, account) => {
      await requireMailPermit(transaction, request, account);
      const ticket = cluster.issueTicket(account.username, "recovery-code");
      if (!ticket) throw new ApiError("not_granted");
      const codeSerial = getLatestCodeSerial(account) + 1;
      await transaction.accounts.update(account.id, { requested_code_serial: codeSerial });
      await transaction.outbox.add({ to: account.email, template: "code-requested" });
      transaction.addEvent(account.id, "recovery_code_requested");
      return { ticket, codeSerial };
    }),
  );

  const codeSchema = ownerSchema.extend({ codeSerial: z.int32() });
  const codeOutcomeSchema = codeSchema.extend({ isCreated: z.boolean() });
  api.addRoute("account/code-outcome", codeOutcomeSchema, (body, request) =>
    runWithSession(request, body.username, async ({ accounts }, account) => {
      const { codeSerial, isCreated } = body;
      if (codeSerial <= account.code_serial || codeSerial > account.requested_code_serial) return;
      if (isCreated) await accounts.update(account.id, { code_serial: codeSerial });
      else if (codeSerial === account.requested_code_serial) {
        await accounts.update(account.id, { requested_code_serial: codeSerial - 1 });
      }
    }),
  );

  // A code that the user has seen was created, even if its outcome never arrived.
  api.addRoute("account/confirm-code", codeSchema, ({ codeSerial, username }, request) =>
    runWithSession(request, username, async ({ accounts }, account) => {
      if (codeSerial < account.code_serial) throw new ApiError("code_replaced");
      if (codeSerial > getLatestCodeSerial(account)) throw new ApiError("invalid_request");
      await accounts.update(account.id, { code_serial: codeSerial, saved_code_serial: codeSerial });
    }),
  );

  const changeAddressSchema = loginProofSchema.extend({ email: recipientSchema });
  api.addRoute("account/address", changeAddressSchema, ({ email, ...proof }, request) =>
    runWithPassword(request, proof, async (transaction, account) => {
      const { addEvent, links, outbox } = transaction;
      if (!isLive(account)) throw new ApiError("invalid_credentials");
      if (email === account.email) {
        throw new ApiError("invalid_address", "Your account already has this address.");
      }
      // With the address, a thief of the password would also take away the owner's recovery.
      await requireMailPermit(transaction, request, account);
      await outbox.refuseIfFull();
      // The link goes to a taken address too. Only its reader then learns that it is taken.
      const id = await outbox.add({
        to: email,
        template: "address",
        retryPath: "/account/address",
      });
      await links.createForNewAddress(outbox.deriveLinkToken(id), account, email);
      addEvent(account.id, "address_link_requested");
    }),
  );

  // The row goes first. The opposite order could leave an account that nobody can log in to.
  const deletionSchema = loginProofSchema.extend({ deletionId: z.string().optional() });
  api.addRoute("account/delete", deletionSchema, ({ deletionId, ...proof }, request) =>
    runWithPassword(request, proof, async (transaction, row) => {
      if (isLive(row)) {
        await authorizeChange(transaction, request, row);
        await transaction.accounts.update(row.id, {
          email: null,
          cleanup_time: Date.now() + DELETION_CLEANUP_DELAY_MS,
        });
        await transaction.outbox.add({ to: row.email, template: "deleted" });
        transaction.addEvent(row.id, "deleted");
      }
      const deletions = new Store<true>(transaction.database, "deletion");
      if (deletionId) await deletions.set(deletionId, true, DELETION_ID_LIFETIME_MS);
      return { ticket: cluster.issueTicket(proof.username, "change") };
    }),
  );

  api.addRoute("account/deletion-outcome", z.object({ deletionId: z.string() }), async (body) => ({
    isDeleted: (await new Store<true>(service.database, "deletion").get(body.deletionId)) === true,
  }));

  // A logout needs no operator.
  const logoutSchema = ownerSchema.extend({ isEverywhere: z.boolean() });
  api.addRoute("account/logout", logoutSchema, ({ isEverywhere, username }, request) =>
    runTransaction(getSource(request), async ({ accounts, addEvent, links, sessions }) => {
      await sessions.lockBrowser(request);
      if (isEverywhere) {
        const { id } = checkOwner((await sessions.findUnconfirmed(request))?.account, username);
        await accounts.update(id, { session_epoch: incrementColumn("session_epoch") });
        addEvent(id, "sessions_ended");
      }
      for (const accountId of await sessions.end(request)) addEvent(accountId, "logout");
      await links.forgetBrowser(request);
    }),
  );
}

/** A page names the account that it shows, because another tab may have switched the session. */
function checkOwner(account: Account | undefined, username = account?.username): Account {
  if (!account || account.username !== username) throw new ApiError("login_required");
  return account;
}

async function requireMailPermit({ links }: Transaction, request: Request, account: Account) {
  if (!(await links.hasPermit(request, account, "mail"))) throw new ApiError("link_required");
}
