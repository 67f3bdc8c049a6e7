import { once } from "node:events";
import { buffer } from "node:stream/consumers";

import escapeHtml from "escape-html";
import PostalMime from "postal-mime";
import { SMTPServer } from "smtp-server";

const MAX_MESSAGE_COUNT = 1000;

export interface ReceivedMessage {
  to: string;
  subject: string;
  text: string;
  html?: string;
}

/** An SMTP server on loopback that keeps the latest messages in memory and delivers none. */
export class Inbox {
  readonly messages: ReceivedMessage[] = [];
  readonly #server = new SMTPServer({
    disabledCommands: ["AUTH", "STARTTLS"],
    disableReverseLookup: true,
    closeTimeout: 100,
    onData: (stream, { envelope }, callback) => {
      const to = envelope.rcptTo[0]?.address ?? "";
      buffer(stream)
        .then((bytes) => PostalMime.parse(bytes))
        .then(({ subject = "", text = "", html }) => {
          if (this.messages.push({ to, subject, text, ...(html && { html }) }) > MAX_MESSAGE_COUNT)
            this.messages.shift();
          callback();
        }, callback);
    },
  }).on("error", (error: Error) => console.error(`inbox: ${error.message}`));

  async listen(port: number): Promise<void> {
    await once(this.#server.listen(port, "127.0.0.1"), "listening");
  }

  close(): Promise<void> {
    return new Promise((resolve) => this.#server.close(resolve));
  }

  renderPage(): string {
    const articles = this.messages.toReversed().map(({ to, subject, text }) => {
      const body = escapeHtml(text).replace(/^http\S+/gm, '<a href="$&" target="_blank">$&</a>');
      return `<article><h2>${escapeHtml(subject)}</h2><p>To: ${escapeHtml(to)}<p>${body}</article>`;
    });
    return `<!doctype html><html lang="en"><title>Inbox</title>
<style>
  body { max-width: 46rem; margin: 2rem auto; font: 1rem/1.5 system-ui; overflow-wrap: anywhere }
  article { border-top: 1px solid gray; white-space: pre-line }
</style>
<main><h1>Inbox</h1><p><a href="/">Check for new messages</a>${articles.join("")}</main>`;
  }
}
