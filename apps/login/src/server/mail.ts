import { setTimeout as sleep } from "node:timers/promises";

import { createTransport } from "nodemailer";

import { ApiError } from "../protocol.js";
import { type Config, isLoopback } from "./config.js";
import { logError } from "./log.js";
import { createCounter } from "./metrics.js";

const MAX_QUEUE_LENGTH = 1000;
const RETRY_DELAYS_MS = [1000, 5000, 30_000, 120_000];
const LINK_FOOTER =
  "The link works once, for an hour. If you did not ask for it, ignore this message.";

/** Each message's subject and first paragraph. None contains text that a user chose. */
const TEMPLATES = {
  "sign-up": ["Confirm your address", "Open this link to choose a password and finish signing up."],
  "already-registered": [
    "You already have an account",
    "Someone tried to sign up with this address, which already has an account. If you forgot its password, open this link to choose a new one.",
  ],
  "forgot-password": ["Choose a new password", "Open this link to choose a new password."],
  login: ["Confirm that it is you", "Open this link and enter your password to continue."],
  address: [
    "Confirm your new address",
    "Open this link and enter your password to use this address for your account.",
  ],
  "password-changed": [
    "Your password was changed",
    'All other sessions have ended. If you did not change it, use "Forgot your password?" on the login page now.',
  ],
  "address-changed": [
    "Your address was changed",
    "Your account no longer uses this address. If you did not change it, contact us now.",
  ],
  "code-replaced": [
    "A new recovery code was requested",
    'It replaces your earlier code. If you did not ask for it, use "Forgot your password?" on the login page now.',
  ],
  deleted: ["Your account was deleted", "If you did not delete it, contact us now."],
} as const;

const countMessage = createCounter("messages", "Attempts to send e-mail", "result", [
  "sent",
  "deferred",
  "lost",
]);

export interface Message {
  to: string;
  template: keyof typeof TEMPLATES;
  url?: string;
}

/** Sends in the background, so that no response shows whether there was a message to send. */
export class Mailer {
  readonly #transport;
  readonly #queue = new Set<Promise<void>>();

  constructor(private readonly config: Config) {
    const url = new URL(config.mail.url);
    if (!isLoopback(url) && !url.searchParams.has("requireTLS")) {
      url.searchParams.set("requireTLS", "true");
    }
    url.searchParams.set("pool", "true");
    this.#transport = createTransport(url.href, { from: config.mail.from });
  }

  /** Fails if the queue is full. */
  enqueue(compose: () => Promise<Message | undefined>): void {
    if (this.#queue.size >= MAX_QUEUE_LENGTH) throw new ApiError("unavailable");
    this.#startTask(compose);
  }

  /** Reports a completed change, which a full queue must not turn into a failure. */
  notify(to: string, template: Message["template"]): void {
    if (this.#queue.size < 2 * MAX_QUEUE_LENGTH) this.#startTask(() => ({ to, template }));
    else reportLoss(`the queue has no room for the message ${template}`);
  }

  async close(): Promise<void> {
    await Promise.all(this.#queue);
    this.#transport.close();
  }

  #startTask(compose: () => Message | Promise<Message | undefined>): void {
    // The delay lets the response leave before any work that depends on the account.
    const task: Promise<void> = sleep(20)
      .then(compose)
      .then((message) => message && this.#send(message))
      .catch(reportLoss)
      .finally(() => this.#queue.delete(task));
    this.#queue.add(task);
  }

  async #send({ to, template, url }: Message): Promise<void> {
    const [subject, paragraph] = TEMPLATES[template];
    const mail = {
      to: { name: "", address: to },
      subject: `${this.config.name}: ${subject}`,
      text: (url ? [paragraph, url, LINK_FOOTER] : [paragraph, this.config.origin]).join("\n\n"),
      headers: { "Auto-Submitted": "auto-generated" },
    };
    for (const delayMs of [...RETRY_DELAYS_MS, undefined]) {
      try {
        await this.#transport.sendMail(mail);
        countMessage("sent");
        return;
      } catch (error) {
        // The text of a server's reply can quote the address.
        const { code, responseCode = 0 } = error as { code?: string; responseCode?: number };
        if (responseCode >= 500 || delayMs === undefined) {
          return reportLoss(responseCode ? `${code} with the status ${responseCode}` : error);
        }
        countMessage("deferred");
        await sleep(delayMs);
      }
    }
  }
}

function reportLoss(error: unknown): void {
  countMessage("lost");
  logError("cannot send a message", error);
}
