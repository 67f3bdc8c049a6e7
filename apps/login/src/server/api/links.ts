import type { Request } from "express";
import { z } from "zod";

import { type Api, getPagePath, type LinkPurpose, type Tickets } from "../../protocol.js";
import type { Message } from "../mail.js";
import { returnPathSchema } from "../pages.js";
import type { Service } from "../service.js";
import { type ApiRouter, linkTokenSchema, recipientSchema } from "./router.js";

/** A link to a new address shows no control of the account, so it justifies no ticket. */
const TICKET_ACTIONS: Record<LinkPurpose, (keyof Tickets)[]> = {
  password: ["register", "reset", "change", "admit"],
  login: ["admit"],
  address: [],
};

export function addLinkRoutes(api: ApiRouter, service: Service): void {
  const { accounts, cluster, links, mailer } = service;

  const mailSchema = z.object({
    kind: z.enum(["sign-up", "forgot-password", "login"]),
    email: recipientSchema,
    returnPath: returnPathSchema,
  });
  api.addRoute("mail", mailSchema, (body, request) => {
    mailer.enqueue(() => composeMessage(service, body, request));
    return Promise.resolve();
  });

  const linkSchema = z.object({ link: linkTokenSchema });
  api.addRoute("link/inspect", linkSchema, async (body, request) => {
    const { link, account } = await links.inspect(request, body.link);
    const { purpose, email, returnPath } = link;
    const isSignUp = !account?.subject && !account?.has_legacy_account;
    const needsRecoveryCode = Boolean(account?.subject) && !cluster.isGranted("reset");
    return { purpose, email, returnPath, isSignUp, needsRecoveryCode };
  });

  api.addRoute("link/claim", linkSchema, async (body, request) => {
    const { link, account } = await links.claim(request, body.link);
    if (link.purpose === "password") await accounts.expectReset(account.username);
    const tickets: Tickets = {};
    for (const action of TICKET_ACTIONS[link.purpose]) {
      tickets[action] = cluster.issueTicket(account.username, action);
    }
    return { username: account.username, tickets };
  });
}

async function composeMessage(
  { accounts, links, recordEvent }: Service,
  { kind, email, returnPath }: Api["mail"][0],
  request: Request,
): Promise<Message | undefined> {
  const { account } = await accounts.lookUp(email);
  if (!account && kind !== "sign-up") return undefined;
  let template: Message["template"] = kind;
  if (kind === "sign-up" && (account?.subject || account?.has_legacy_account)) {
    template = "already-registered";
  } else if (kind === "login" && !account?.subject) {
    template = "forgot-password"; // The cluster may not have a password for it yet.
  }
  const purpose = template === "login" ? "login" : "password";
  const url = await links.create(
    { purpose, email, accountId: account?.id, epoch: account?.link_epoch ?? 0, returnPath },
    kind === "login" ? returnPath : getPagePath(kind, returnPath),
  );
  if (url && account) await recordEvent(account.id, `${purpose}_link_requested`, request);
  return url ? { to: email, template, url } : undefined;
}
