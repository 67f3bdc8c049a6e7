import type { Carriers } from "../host.js";

export const carriers: Carriers = {
  async post(url, body, signal, _protocol, hasCookies) {
    // Without a Content-Type header there is no CORS preflight request.
    const response = await fetch(url, {
      method: "POST",
      body,
      signal,
      credentials: hasCookies ? "same-origin" : "omit",
      redirect: "error",
      referrerPolicy: "origin",
    });
    return iterateChunks(response);
  },
};

/** Safari's `ReadableStream` is not async iterable. */
async function* iterateChunks({ body }: Response): AsyncGenerator<Uint8Array> {
  const reader = body?.getReader();
  try {
    for (let chunk; (chunk = await reader?.read()) && !chunk.done;) yield chunk.value;
  } finally {
    await reader?.cancel();
  }
}
