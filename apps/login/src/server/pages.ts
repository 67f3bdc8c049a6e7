import { readFileSync } from "node:fs";
import { join } from "node:path";

import escapeHtml from "escape-html";
import express, { type Request, type Response, Router } from "express";
import { z } from "zod";

import { type Application, isCodeSettled, type Page, type PageData } from "../protocol.js";
import type { Config } from "./config.js";
import type { Service } from "./service.js";

const BROWSER_DIRECTORY = join(import.meta.dirname, "../browser");
const ACCOUNT_ACTIONS = ["password", "address", "recovery-code", "delete"] as const;

/** Where a flow continues after a login. Anything but one of the service's pages is replaced. */
export const returnPathSchema = z
  .string()
  .regex(/^\/(login|account)\/[\w-]{1,64}(\?client=[\w.*%+-]{1,1024})?$/)
  .catch("/account");

/** Every page is the same document, with the data that the browser's script renders. */
export class Pages {
  readonly #template = readFileSync(join(BROWSER_DIRECTORY, "index.html"), "utf8");

  constructor(private readonly service: Service) {}

  render(page: Page): string {
    const data: PageData = { serviceName: this.service.config.name, page };
    const values: Record<string, string> = {
      PAGE_DATA: JSON.stringify(data),
      OPERATOR_SOURCES: this.service.cluster.operatorSources,
      CLUSTER_URL: "/cluster.json",
    };
    return this.#template.replace(/PAGE_DATA|OPERATOR_SOURCES|CLUSTER_URL/g, (name) =>
      escapeHtml(values[name]),
    );
  }

  send(request: Request, response: Response, page: Page): void {
    this.service.links.identifyBrowser(request, response);
    response.set("cache-control", "no-store").send(this.render(page));
  }

  createRouter(): Router {
    const { cluster, config, links, sessions } = this.service;
    const router = Router();
    const assetOptions = { immutable: true, maxAge: "1y" };
    router.use("/assets", express.static(join(BROWSER_DIRECTORY, "assets"), assetOptions));
    router.get("/cluster.json", (_, response) => response.type("json").send(cluster.document));
    router.get("/", (_, response) => response.redirect(303, "/account"));
    router.get("/link", (request, response) => this.send(request, response, { name: "link" }));

    for (const name of [
      "login",
      "sign-up",
      "forgot-password",
      "recover",
      "request-reset",
    ] as const) {
      router.get(`/${name}`, (request, response) => {
        const returnPath = returnPathSchema.parse(request.query.return);
        this.send(request, response, { name, returnPath });
      });
    }

    for (const action of [undefined, ...ACCOUNT_ACTIONS]) {
      const path = action ? `/account/${action}` : "/account";
      router.get(path, async (request, response) => {
        const session = await sessions.find(request);
        if (!session) return this.send(request, response, { name: "login", returnPath: path });
        const isGuarded =
          action === "address" ||
          action === "recovery-code" ||
          (action !== undefined &&
            (cluster.isChangeRequired || session.account.is_link_required === 1));
        const needsLink = isGuarded && !(await links.hasPermit(request, session.account, "mail"));
        const application = findApplication(config, request.query.client);
        const page = { account: sessions.summarize(session), action, needsLink, application };
        this.send(request, response, { name: "account", ...page });
      });
    }

    router.get("/save-code", async (request, response) => {
      const returnPath = returnPathSchema.parse(request.query.return);
      const session = await sessions.find(request);
      if (!session) return this.send(request, response, { name: "login", returnPath });
      const account = sessions.summarize(session);
      if (isCodeSettled(account)) return response.redirect(303, returnPath);
      this.send(request, response, { name: "save-code", account, returnPath });
    });

    router.get("/logged-out", async (request, response) => {
      if (await sessions.canEnd(request)) return response.redirect(303, "/account");
      this.send(request, response, { name: "logged-out" });
    });
    return router;
  }
}

/** Returns where a user enters a client, if it has a web address. */
function findApplication({ clients }: Config, clientId: unknown): Application | undefined {
  const client = clients.find(({ client_id }) => client_id === clientId);
  const webUri = client?.redirect_uris.find((uri) => /^https?:/.test(uri));
  const isNative = client?.application_type === "native";
  const url = client?.client_uri ?? (webUri && !isNative ? new URL("/", webUri).href : undefined);
  return url ? { name: client?.client_name ?? new URL(url).host, url } : undefined;
}
