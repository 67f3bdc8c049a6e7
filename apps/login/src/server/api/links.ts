import { z } from "zod";

import type { LinkPurpose, Tickets } from "../../protocol.js";
import { returnPathSchema } from "../pages.js";
import type { Service } from "../service.js";
import { getSource } from "../source.js";
import { type ApiRouter, linkTokenSchema, recipientSchema } from "./router.js";

/** A link to a new address shows no control of the account, so it justifies no ticket. */
const TICKET_ACTIONS: Record<LinkPurpose, (keyof Tickets)[]> = {
  password: ["register", "reset", "change", "admit"],
  login: ["admit"],
  address: [],
};

export function addLinkRoutes(api: ApiRouter, service: Service): void {
  const { cluster, links, runTransaction } = service;

  const mailSchema = z.object({
    kind: z.enum(["sign-up", "forgot-password", "login"]),
    email: recipientSchema,
    returnPath: returnPathSchema,
  });
  api.addRoute("mail", mailSchema, (body, request) =>
    runTransaction(getSource(request), async ({ outbox }) => {
      await outbox.refuseIfFull();
      await outbox.add({ ...body, source: getSource(request) });
    }),
  );

  const linkSchema = z.object({ link: linkTokenSchema });
  api.addRoute("link/inspect", linkSchema, async (body, request) => {
    const { link, account } = await links.inspect(request, body.link);
    const { purpose, email, returnPath } = link;
    const isSignUp = !account?.subject && !account?.has_legacy_account;
    const needsRecoveryCode = Boolean(account?.subject) && !cluster.isGranted("reset");
    const username = purpose === "address" ? account?.username : undefined;
    return { purpose, email, returnPath, isSignUp, needsRecoveryCode, username };
  });

  // The tickets are issued under the account's lock, so they are older than a later claim's write.
  api.addRoute("link/claim", linkSchema, (body, request) =>
    runTransaction(getSource(request), async ({ accounts, links }) => {
      const { link, account } = await links.claim(request, body.link);
      if (link.purpose === "password") await accounts.expectReset(account.username);
      const tickets: Tickets = {};
      for (const action of TICKET_ACTIONS[link.purpose]) {
        tickets[action] = cluster.issueTicket(account.username, action);
      }
      return { username: account.username, subject: account.subject, tickets };
    }),
  );

  api.addRoute("link/outcome", linkSchema, async (body, request) => ({
    username: await links.findCompletion(request, body.link),
  }));
}
