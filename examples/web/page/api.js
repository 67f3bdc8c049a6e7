// Requests to the application's back end, and the keys that this browser holds for its session.

/** The back end itself waits up to 10 s for the operators. */
const TIMEOUT_MS = 15_000;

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
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  const throwNetworkError = () => {
    if (signal.aborted) throw new ApiError("the application did not answer in time. Try again");
    throw new ApiError("the application cannot be reached. Check your connection");
  };
  const response = await fetch(path, { method, signal, ...content, ...init }).catch(
    throwNetworkError,
  );
  if (response.ok) return response.json().catch(throwNetworkError);
  const { message } = await response.json().catch(() => ({}));
  throw new ApiError(
    message || `the application returned status ${response.status}`,
    response.status,
  );
}

/** Returns how often any tab has logged out. */
export async function getLogoutCount() {
  return (await useKeyStore((store) => store.get("logout-count"))) ?? 0;
}

/**
 * Presents a login, and returns its session, or `null` if a logout has raised `logoutCount`. All
 * tabs share the cookie and the keys, so a lock keeps all from one login.
 */
export function startSession(json, sessionKey, noteKeys, logoutCount) {
  return navigator.locks.request("session", async () => {
    if ((await getLogoutCount()) !== logoutCount) return null;
    const session = await callApi("POST", "/api/login", { json });
    // The key outlasts a reload, in a form that scripts can use but not read.
    const algorithm = { name: "HMAC", hash: "SHA-256" };
    const key = await crypto.subtle.importKey("raw", sessionKey, algorithm, false, ["sign"]);
    sessionKey.fill(0);
    await useKeyStore((store) => store.put(key, "session"));
    const { subject, loginId } = session;
    await useKeyStore((store) => store.put({ ...noteKeys, subject, loginId }, "note"));
    return session;
  });
}

export function loadNoteKeys() {
  return useKeyStore((store) => store.get("note"));
}

/** Removes the keys of a session that the back end has ended, unless a later login has replaced them. */
export function deleteNoteKeys(loginId) {
  return navigator.locks.request("session", async () => {
    if ((await loadNoteKeys())?.loginId !== loginId) return;
    await useKeyStore((store) => store.delete("note"));
  });
}

/** Ends the session, and keeps every form that was submitted earlier from starting another. */
export function endSession() {
  return navigator.locks.request("session", async () => {
    // Only the back end can end the session, because scripts cannot remove its cookie.
    await callApi("DELETE", "/api/session");
    const logoutCount = (await getLogoutCount()) + 1;
    await useKeyStore((store) => store.put(logoutCount, "logout-count"));
    await useKeyStore((store) => store.delete("session"));
    await useKeyStore((store) => store.delete("note"));
  });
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

export async function useKeyStore(createRequest) {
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
