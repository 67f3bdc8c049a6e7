import { readReply, type Target, type Transport } from "./host.js";

/** `fetch` does not say whether a failed request was sent, so it never throws `ConnectError`. */
export function createFetchTransport(buildUrl: (target: Target) => URL): Transport {
  return async (target, body, signal) => {
    // Without a Content-Type header there is no CORS preflight request.
    const response = await fetch(buildUrl(target), {
      method: "POST",
      body,
      signal,
      credentials: "omit",
      redirect: "error",
      referrerPolicy: "origin",
    });
    return readReply(iterateChunks(response), target.maxReplyBytes);
  };
}

/** Safari's `ReadableStream` is not async iterable. */
async function* iterateChunks({ body }: Response): AsyncGenerator<Uint8Array> {
  const reader = body?.getReader();
  try {
    for (let chunk; (chunk = await reader?.read()) && !chunk.done;) yield chunk.value;
  } finally {
    await reader?.cancel();
  }
}
