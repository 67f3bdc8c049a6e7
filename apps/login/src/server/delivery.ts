// The background job that turns the outbox's rows into e-mail.

import { once } from "node:events";

import { getPagePath } from "../protocol.js";
import { LINK_LIFETIME_MS } from "./links.js";
import { logError } from "./log.js";
import { CONNECTION_COUNT, Mailer } from "./mail.js";
import { createCounter } from "./metrics.js";
import type { ComposedMessage, Content, LinkRequest, Outbox } from "./outbox.js";
import type { Service } from "./service.js";

const POLL_INTERVAL_MS = 1000;
/** A retry waits for a tenth of the message's age, and at least this long. */
const MIN_RETRY_DELAY_MS = 1000;
/** How long a message without a link is retried. */
const NOTICE_LIFETIME_MS = 86_400_000;

const countMessage = createCounter("messages", "Attempts to send e-mail", "result", [
  "sent",
  "deferred",
  "lost",
]);

type Lease = Awaited<ReturnType<Outbox["leaseMessages"]>>[number];

/** Sends due messages until `signal` aborts, and then waits for the running attempts. */
export async function runDelivery(service: Service, signal: AbortSignal): Promise<void> {
  const { config, outbox, outboxEvents } = service;
  const mailer = new Mailer(config);
  const attempts = new Set<Promise<void>>();
  const wakeUp = () => outboxEvents.emit("change");
  const timer = setInterval(wakeUp, POLL_INTERVAL_MS);
  signal.addEventListener("abort", wakeUp);

  function startAttempt(lease: Lease): void {
    const attempt: Promise<void> = deliverMessage(service, mailer, lease)
      .catch((error) => retryLater(outbox, lease, error))
      .catch((error) => logError("cannot update the outbox", error))
      .finally(() => (attempts.delete(attempt), wakeUp()));
    attempts.add(attempt);
  }

  while (!signal.aborted) {
    const change = once(outboxEvents, "change");
    try {
      const freeCount = CONNECTION_COUNT - attempts.size;
      if (freeCount > 0) (await outbox.leaseMessages(freeCount)).forEach(startAttempt);
    } catch (error) {
      logError("cannot read the outbox", error);
    }
    await change;
  }
  clearInterval(timer);
  await Promise.all(attempts);
  mailer.close();
}

/** Throws if the message needs another attempt. */
async function deliverMessage(service: Service, mailer: Mailer, lease: Lease): Promise<void> {
  const { config, links, outbox } = service;
  const { id, content, requestTime } = lease;
  const message = isRequest(content) ? await composeMessage(service, id, content) : content;
  const token = message?.retryPath === undefined ? undefined : outbox.deriveLinkToken(id);
  if (!message || (token && message === content && !(await links.renew(token)))) {
    return outbox.delete(id);
  }
  // A fragment reaches no server log and no Referer header.
  const url = token && `${config.origin}/link#${token}${message.retryPath}`;
  const failure = await mailer.send({ ...message, url });
  if (failure) {
    const lifetimeMs = token ? LINK_LIFETIME_MS : NOTICE_LIFETIME_MS;
    if (!failure.isPermanent && Date.now() < requestTime + lifetimeMs) throw failure.error;
    logError("cannot send a message", failure.error);
    // A link that nobody has must not count against the address's quota.
    if (token) await links.delete(token);
  }
  countMessage(failure ? "lost" : "sent");
  await outbox.delete(id);
}

function retryLater(outbox: Outbox, { id, requestTime }: Lease, error: unknown): Promise<void> {
  countMessage("deferred");
  const ageMs = Date.now() - requestTime;
  logError("cannot send a message yet", error);
  return outbox.postpone(id, Math.max(MIN_RETRY_DELAY_MS, ageMs / 10));
}

function isRequest(content: Content): content is LinkRequest {
  return content !== null && "kind" in content;
}

/** Replaces a request with its message and stores its link. Every address takes the same work. */
function composeMessage(service: Service, id: string, request: LinkRequest) {
  const { kind, email, returnPath, source } = request;
  return service.runTransaction(source, async ({ accounts, addEvent, links, outbox }) => {
    const { account } = await accounts.lookUp(email);
    let template: ComposedMessage["template"] = kind;
    if (kind === "sign-up" && (account?.subject || account?.has_legacy_account)) {
      template = "already-registered";
    } else if (kind !== "sign-up" && !account) {
      template = "no-account"; // Without a message, the sender's load would show the difference.
    } else if (kind === "login" && !account?.subject) {
      template = "forgot-password"; // The cluster may not have a password for it yet.
    }
    const purpose = template === "login" ? "login" : "password";
    const owner = { accountId: account?.id, epoch: account?.link_epoch ?? 0 };
    const link = { purpose, email, returnPath, ...owner } as const;
    const hasLink = await links.create(outbox.deriveLinkToken(id), link);
    const retryPath = kind === "login" ? returnPath : getPagePath(kind, returnPath);
    const message = hasLink ? { to: email, template, retryPath } : null;
    if (!(await outbox.replaceContent(id, request, message))) {
      throw new Error("another instance has composed the message");
    }
    addEvent(hasLink ? account?.id : undefined, `${purpose}_link_requested`);
    return message;
  });
}
