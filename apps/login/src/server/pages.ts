import { readFileSync } from "node:fs";
import { join } from "node:path";

import escapeHtml from "escape-html";
import express, { type Request, type Response, Router } from "express";
import { z } from "zod";

import { type Page, type PageData } from "../protocol.js";
import { summarizeAccount } from "./accounts.js";
import type { Service } from "./service.js";

const BROWSER_DIRECTORY = join(import.meta.dirname, "../browser");
const ACCOUNT_ACTIONS = ["password", "address", "recovery-code", "delete"] as const;

/** Where a flow continues after a login. Anything but one of the service's pages is replaced. */
export const returnPathSchema = z
  .string()
  .regex(/^\/(login|account)\/[\w-]{1,64}$/)
  .catch("/account");

/** Every page is the same document, with the data that the browser's script renders. */
export class Pages {
  readonly #template = readFileSync(join(BROWSER_DIRECTORY, "index.html"), "utf8");

  constructor(private readonly service: Service) {}

  render(page: Page): string {
    const data: PageData = { serviceName: this.service.config.name, page };
    return this.#template.replace("PAGE_DATA", () => escapeHtml(JSON.stringify(data)));
  }

  send(request: Request, response: Response, page: Page): void {
    this.service.links.identifyBrowser(request, response);
    response.set("cache-control", "no-store").send(this.render(page));
  }

  createRouter(): Router {
    const { sessions, links, cluster } = this.service;
    const router = Router();
    const assetOptions = { immutable: true, maxAge: "1y" };
    router.use("/assets", express.static(join(BROWSER_DIRECTORY, "assets"), assetOptions));
    router.get("/cluster.json", (_, response) => response.type("json").send(cluster.document));
    router.get("/", (_, response) => response.redirect(303, "/account"));
    router.get("/link", (request, response) => this.send(request, response, { name: "link" }));

    for (const name of ["login", "sign-up", "forgot-password", "recover"] as const) {
      router.get(`/${name}`, (request, response) => {
        const returnPath = returnPathSchema.parse(request.query.return);
        this.send(request, response, { name, returnPath });
      });
    }

    for (const action of [undefined, ...ACCOUNT_ACTIONS]) {
      const path = action ? `/account/${action}` : "/account";
      router.get(path, async (request, response) => {
        const account = (await sessions.findByRequest(request))?.account;
        if (!account) return this.send(request, response, { name: "login", returnPath: path });
        const isGuarded =
          action === "address" ||
          action === "recovery-code" ||
          (action !== undefined && cluster.isChangeRequired);
        const needsLink = isGuarded && !(await links.hasPermit(request, account, "mail"));
        const page = { account: summarizeAccount(account), action, needsLink };
        this.send(request, response, { name: "account", ...page });
      });
    }

    router.get("/logged-out", (request, response) => {
      const text = "You can close this page.";
      this.send(request, response, { name: "message", title: "You are logged out", text });
    });
    return router;
  }
}
