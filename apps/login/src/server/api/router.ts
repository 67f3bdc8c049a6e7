import express, { type Request, type Response, Router } from "express";
import { ipKeyGenerator, rateLimit } from "express-rate-limit";
import type { Token } from "splitpass";
import { z } from "zod";

import { type Api, ApiError } from "../../protocol.js";
import { findAddressProblem, normalizeAddress } from "../accounts.js";
import { describeRequest } from "../metrics.js";
import { getSource } from "../source.js";

export const addressSchema = z.string().transform((text) => {
  const address = normalizeAddress(text);
  if (!address) throw new ApiError("invalid_address");
  return address;
});

/** An address that is about to get a message. */
export const recipientSchema = addressSchema.transform((address) => {
  const problem = findAddressProblem(address);
  if (problem) throw new ApiError("invalid_address", problem);
  return address;
});

/** A link's token. The path that follows it is for the page. */
export const linkTokenSchema = z.string().transform((text) => text.replace(/\/.*/s, ""));

/** The verifier checks `token` and `proof`. */
export const loginProofSchema = z.object({
  username: z.string().regex(/^[0-9a-f]{32}$/),
  token: z.custom<Token>(),
  proof: z.string(),
});

/** Limits each source address, or each IPv6 /56, at this instance. */
export function limitSources(limit: number, windowMs: number) {
  return rateLimit({
    limit,
    windowMs,
    keyGenerator: (request) => ipKeyGenerator(getSource(request)),
    standardHeaders: true,
    legacyHeaders: false,
    handler: (_request, _response, next) => next(new ApiError("rate_limited")),
  });
}

/** The page's JSON requests. Only scripts of `origin` can make them. */
export class ApiRouter {
  readonly router = Router();

  constructor(origin: string) {
    this.router.use(
      (request, response, next) => {
        if (request.headers.origin !== origin) throw new ApiError("forbidden_origin");
        response.set("cache-control", "no-store");
        next();
      },
      express.json({ limit: "32kb" }),
    );
  }

  addRoute<Path extends keyof Api>(
    path: Path,
    schema: z.ZodType<Api[Path][0]>,
    handle: (
      body: Api[Path][0],
      request: Request,
      response: Response,
    ) => Promise<Api[Path][1] | (Record<string, never> extends Api[Path][1] ? void : never)>,
  ): void {
    this.router.post(`/${path}`, async (request, response) => {
      describeRequest(request, { route: `/api/${path}` });
      const body = schema.safeParse(request.body);
      if (!body.success) throw new ApiError("invalid_request");
      response.json((await handle(body.data, request, response)) ?? {});
    });
  }
}
