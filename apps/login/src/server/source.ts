// The address of a request's sender, for rate limits, events and the relay.

import { isIP } from "node:net";

import type { Request, RequestHandler } from "express";

/** Some proxies write `192.0.2.1:40000` or `[2001:db8::1]:40000`, which Express does not parse. */
export const removeForwardedPorts: RequestHandler = ({ headers }, _, next) => {
  const header = headers["x-forwarded-for"];
  if (typeof header === "string") {
    headers["x-forwarded-for"] = header
      .split(",")
      .map((entry) => entry.trim().replace(/^\[(.*)\](?::\d+)?$|^([\d.]+):\d+$/, "$1$2"))
      .join(",");
  }
  next();
};

/** Behind a trusted proxy, `request.ip` is the text of a header. */
export function getSource({ ip = "" }: Request): string {
  return isIP(ip) ? ip : "unknown";
}
