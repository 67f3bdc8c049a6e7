// Requests to the application's back end, and the session key that authenticates some of them.

/** A failure whose message is meant for the user. `status` is absent if no response arrived. */
export class ApiError extends Error {
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

export async function callApi(method, path, { json, ...init } = {}) {
  const content = json && {
    headers: { "content-type": "application/json" },
    body: JSON.stringify(json),
  };
  const response = await fetch(path, { method, ...content, ...init }).catch(() => {
    throw new ApiError("the application cannot be reached. Check your connection");
  });
  if (response.ok) return response.json();
  const { message } = await response.json().catch(() => ({}));
  throw new ApiError(
    message || `the application returned status ${response.status}`,
    response.status,
  );
}

/** Keeps the key across reloads, in a form that scripts can use but not read. */
export async function saveSessionKey(bytes) {
  const algorithm = { name: "HMAC", hash: "SHA-256" };
  const key = await crypto.subtle.importKey("raw", bytes, algorithm, false, ["sign"]);
  bytes.fill(0);
  await useKeyStore((store) => store.put(key, "session"));
}

export function deleteSessionKey() {
  return useKeyStore((store) => store.delete("session"));
}

/**
 * Sends `body` with a MAC under the session key. The time serves as an increasing counter. All tabs
 * share the cookie and the key, so the request names the `subject` that this tab shows.
 */
export async function callAuthenticatedApi(method, path, subject, body) {
  const [key, counter] = [await useKeyStore((store) => store.get("session")), Date.now()];
  if (!key) throw new ApiError("the session has ended", 401);
  const message = new TextEncoder().encode(`${method} ${path}\n${subject}\n${counter}\n${body}`);
  const bytes = new Uint8Array(await crypto.subtle.sign("HMAC", key, message));
  const mac = Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
  const headers = { "x-subject": subject, "x-counter": counter, "x-mac": mac };
  return callApi(method, path, { body, headers });
}

async function useKeyStore(createRequest) {
  const opening = indexedDB.open("example");
  opening.onupgradeneeded = () => opening.result.createObjectStore("keys");
  const database = await waitForResult(opening);
  const store = database.transaction("keys", "readwrite").objectStore("keys");
  return waitForResult(createRequest(store)).finally(() => database.close());
}

function waitForResult(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
