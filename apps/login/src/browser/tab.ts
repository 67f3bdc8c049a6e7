// What a tab keeps across a reload, and what it learns from the browser's other tabs.

import { useEffect } from "preact/hooks";

import { type AccountSummary, getPagePath } from "../protocol.js";

interface SealedCode {
  iv: Uint8Array<ArrayBuffer>;
  ciphertext: ArrayBuffer;
}

/** Carries the username of each new session, or `null` after a logout. */
const sessionChannel = new BroadcastChannel("login-session");

export function announceSession(username: string | null): void {
  sessionChannel.postMessage(username);
}

/** Reloads a view of `username`'s account when another tab ends or replaces the session. */
export function useSession(username: string): void {
  useEffect(() => {
    const listener = ({ data }: MessageEvent) => data !== username && location.reload();
    sessionChannel.addEventListener("message", listener);
    return () => sessionChannel.removeEventListener("message", listener);
  }, [username]);
}

/**
 * Makes a reload show `code` again. Browsers write history to disk, so it is encrypted under a key
 * that the service gives only to the session.
 */
export async function keepCode(code: string, account: AccountSummary, returnPath: string) {
  const iv = crypto.getRandomValues(new Uint8Array(12));
  const [algorithm, key] = await prepareCipher(account, iv);
  const ciphertext = await crypto.subtle.encrypt(algorithm, key, new TextEncoder().encode(code));
  const state: SealedCode = { iv, ciphertext };
  history.replaceState(state, "", getPagePath("save-code", returnPath));
}

/** Returns `undefined` unless this tab has kept the latest code of the current session. */
export async function loadKeptCode(account: AccountSummary): Promise<string | undefined> {
  const state = history.state as SealedCode | null;
  if (!state) return undefined;
  const [algorithm, key] = await prepareCipher(account, state.iv);
  return crypto.subtle.decrypt(algorithm, key, state.ciphertext).then(
    (bytes) => new TextDecoder().decode(bytes),
    () => undefined,
  );
}

async function prepareCipher({ codeKey, codeSerial }: AccountSummary, iv: SealedCode["iv"]) {
  const bytes = Uint8Array.from(atob(codeKey), (character) => character.charCodeAt(0));
  const key = await crypto.subtle.importKey("raw", bytes, "AES-GCM", false, ["encrypt", "decrypt"]);
  const additionalData = new TextEncoder().encode(String(codeSerial));
  return [{ name: "AES-GCM", iv, additionalData }, key] as const;
}
