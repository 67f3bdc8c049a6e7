import type { IncomingMessage, ServerResponse } from "node:http";

const PATH_PATTERN = /^\/\.well-known\/splitpass\/[0-9a-f]{1,64}\/[0-9a-f]{1,64}\.device$/;
const COOKIE_PATTERN = /(?:^|;) *splitpass-device=([0-9a-f]*)/;
const MAX_ITEM_BYTES = 1024;
/** The longest that browsers allow. Each login renews it. */
const LIFETIME_SECONDS = 400 * 86_400;

/**
 * Middleware for the server of the login page, as in `app.use(handleDeviceCookies)`. Safari erases
 * what scripts store after a week without a visit, but not the cookies that this server sets. So the
 * client sends it each device key, which it returns as a cookie for that one path. It stores nothing.
 */
export function handleDeviceCookies(
  request: IncomingMessage,
  response: ServerResponse,
  next: () => void,
): void {
  const { url = "", method, headers } = request;
  if (!PATH_PATTERN.test(url)) return next();
  response.setHeader("content-type", "application/octet-stream");
  response.setHeader("cache-control", "no-store");
  response.setHeader("x-content-type-options", "nosniff");
  response.setHeader("cross-origin-resource-policy", "same-origin");
  if (method === "GET") {
    response.end(Buffer.from(COOKIE_PATTERN.exec(headers.cookie ?? "")?.[1] ?? "", "hex"));
  } else if (method !== "PUT") {
    response.writeHead(405, { allow: "GET, PUT" }).end();
  } else if (headers["sec-fetch-site"] && headers["sec-fetch-site"] !== "same-origin") {
    response.writeHead(403).end();
  } else if (!(Number(headers["content-length"]) <= MAX_ITEM_BYTES)) {
    response.writeHead(413, { connection: "close" }).end();
  } else {
    // `Origin` has the page's scheme even behind a proxy that ends TLS.
    const secure = headers.origin?.startsWith("http:") ? "" : "; Secure";
    const attributes = `Path=${url}; Max-Age=${LIFETIME_SECONDS}; HttpOnly; SameSite=Strict${secure}`;
    request.toArray().then(
      (chunks: Buffer[]) => {
        const value = Buffer.concat(chunks).toString("hex");
        response.appendHeader("set-cookie", `splitpass-device=${value}; ${attributes}`).end();
      },
      () => response.destroy(),
    );
  }
}
