import { pipeline } from "node:stream/promises";

import express, { Router } from "express";

import { sendRequest } from "./connections.js";

const PATH = "/v2/relay";
const TIMEOUT_MS = 10_000;

/**
 * Offers the relay at `/relay` on the page's origin, so that a login needs no new connection.
 * The relay is not trusted with that origin: it gets no cookie, and sets no header.
 */
export function createRelayRouter(relayUrl: string): Router {
  const url = relayUrl.replace(/\/$/, "") + PATH;
  const readBody = express.raw({ type: () => true, limit: "256kb", inflate: false });
  return Router().post(`/relay${PATH}`, readBody, async (request, response) => {
    response.type("application/octet-stream").set("cache-control", "no-store");
    try {
      const reply = await sendRequest(url, {
        method: "POST",
        headers: { "x-forwarded-for": request.ip ?? "" },
        body: request.body as Uint8Array<ArrayBuffer>,
        redirect: "error",
        signal: AbortSignal.timeout(TIMEOUT_MS),
      });
      await pipeline(reply.body ?? [], response.status(reply.status));
    } catch {
      // The page then reaches the operators directly.
      if (!response.headersSent) response.status(502).end();
    }
  });
}
