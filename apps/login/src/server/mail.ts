import { createTransport } from "nodemailer";

import { type Config, isLoopback } from "./config.js";
import { connectSocket } from "./connections.js";

export const CONNECTION_COUNT = 5;
/** For a connection, the server's greeting, and each reply. `mail.url` can override them. */
const TIMEOUTS_MS = { connectionTimeout: 10_000, greetingTimeout: 20_000, socketTimeout: 20_000 };
/** The enhanced status codes of a bad, moved or disabled destination (RFC 3463, RFC 7505). */
const BAD_RECIPIENT_PATTERN = /^5\d\d[ -]5\.(1\.(1|2|3|6|10)|2\.1)\b/;
const LINK_FOOTER =
  "The link works once, for an hour. If you did not ask for it, ignore this message.";

/** Each message's subject and first paragraph. None contains text that a user chose. */
const TEMPLATES = {
  "sign-up": ["Confirm your address", "Open this link to choose a password and finish signing up."],
  "already-registered": [
    "You already have an account",
    "Someone tried to sign up with this address, which already has an account. If you forgot its password, open this link to choose a new one.",
  ],
  "no-account": [
    "This address has no account",
    "Someone asked for a link to log in with this address, which has no account. You may have used another address. To create an account for this one, open this link.",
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
  "code-requested": [
    "A new recovery code was requested",
    'Once it is created, your earlier code stops working. If you did not ask for it, use "Forgot your password?" on the login page now.',
  ],
  deleted: ["Your account was deleted", "If you did not delete it, contact us now."],
} as const;

export interface Message {
  to: string;
  template: keyof typeof TEMPLATES;
  url?: string;
}

interface SmtpOptions {
  host?: string;
  secure?: boolean;
  localAddress?: string;
  connectionTimeout?: number;
}

interface SmtpError {
  code?: string;
  command?: string;
  response?: string;
  responseCode?: number;
}

export class Mailer {
  readonly #transport;

  constructor(private readonly config: Config) {
    const url = new URL(config.mail.url);
    const defaults = { ...TIMEOUTS_MS, ...(!isLoopback(url) && { requireTLS: true }) };
    for (const [name, value] of Object.entries(defaults)) {
      if (!url.searchParams.has(name)) url.searchParams.set(name, String(value));
    }
    url.searchParams.set("pool", "true");
    url.searchParams.set("maxConnections", String(CONNECTION_COUNT));
    // The outbox repeats a message whose connection has closed.
    url.searchParams.set("maxRequeues", "0");
    const transport = createTransport(url.href, { from: config.mail.from });
    // A `proxy` in `mail.url` has set it already.
    transport.getSocket ||= (options, callback) => {
      const {
        host = "localhost",
        secure,
        localAddress,
        connectionTimeout,
      } = options as SmtpOptions;
      const port = Number(options.port) || (secure ? 465 : 587);
      const timeoutMs = connectionTimeout || TIMEOUTS_MS.connectionTimeout;
      connectSocket({ host, port, localAddress }, timeoutMs).then(
        (connection) => callback(null, { connection }),
        (error: Error) => callback(error),
      );
    };
    this.#transport = transport;
  }

  /** Makes one attempt, and returns its failure, if any. */
  async send({ to, template, url }: Message) {
    const [subject, paragraph] = TEMPLATES[template];
    try {
      await this.#transport.sendMail({
        to: { name: "", address: to },
        subject: `${this.config.name}: ${subject}`,
        text: (url ? [paragraph, url, LINK_FOOTER] : [paragraph, this.config.origin]).join("\n\n"),
        headers: { "Auto-Submitted": "auto-generated" },
      });
      return undefined;
    } catch (error) {
      const { code, command, response = "", responseCode = 0 } = error as SmtpError;
      const isRefused = code === "EENVELOPE" || code === "EMESSAGE";
      // Servers also refuse the sender at `RCPT TO`, so only a status about the recipient is final.
      const isAboutRecipient =
        command === "API" || (command === "RCPT TO" && BAD_RECIPIENT_PATTERN.test(response));
      // The text of a refusal can quote the address.
      const summary = new Error(`${code} with the status ${responseCode}`);
      return {
        error: isRefused || responseCode ? summary : (error as Error),
        isPermanent: isRefused && isAboutRecipient,
      };
    }
  }

  close(): void {
    this.#transport.close();
  }
}
