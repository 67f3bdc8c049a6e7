// What a tab keeps across a reload, and what it learns from the browser's other tabs.

import { useEffect } from "preact/hooks";

import { type AccountSummary, getPagePath } from "../protocol.js";

interface SealedCode {
  codeSerial: number;
  iv: Uint8Array<ArrayBuffer>;
  ciphertext: ArrayBuffer;
}

/** The members that a view shows of its account. */
type Identity = Pick<AccountSummary, "username"> & Partial<Pick<AccountSummary, "email">>;

/** Carries the identity of each new session, or `null` after a logout. */
const sessionChannel = new BroadcastChannel("login-session");

/** Such a tab may have completed this page's authorization request, which must get only one response. */
export let hasOtherTabLoggedIn = false;
sessionChannel.addEventListener("message", ({ data }) => (hasOtherTabLoggedIn ||= data !== null));

export function announceSession(account: Identity | null): void {
  sessionChannel.postMessage(account && { username: account.username, email: account.email });
}

/** Reloads a view when another tab ends the session, or starts one with another identity. */
export function useSession({ username, email }: Identity): void {
  useEffect(() => {
    const listener = ({ data }: MessageEvent<Identity | null>) => {
      if (data?.username !== username || (email && data.email !== email)) location.reload();
    };
    sessionChannel.addEventListener("message", listener);
    return () => sessionChannel.removeEventListener("message", listener);
  }, [username, email]);
}

/**
 * Makes a reload show `code` again. Browsers write history to disk, so it is encrypted under a key
 * that the service gives only to the session.
 */
export async function keepCode(code: string, account: AccountSummary, returnPath: string) {
  const iv = crypto.getRandomValues(new Uint8Array(12));
  const [algorithm, key] = await prepareCipher(account, iv);
  const ciphertext = await crypto.subtle.encrypt(algorithm, key, new TextEncoder().encode(code));
  const state: SealedCode = { codeSerial: account.codeSerial, iv, ciphertext };
  history.replaceState(state, "", getPagePath("save-code", returnPath));
}

/** Returns the code that this tab has kept in the current session, unless a newer one is known. */
export async function loadKeptCode(current: AccountSummary) {
  const state = history.state as SealedCode | null;
  if (!state || state.codeSerial < current.codeSerial) return undefined;
  const account = { ...current, codeSerial: state.codeSerial };
  const [algorithm, key] = await prepareCipher(account, state.iv);
  return crypto.subtle.decrypt(algorithm, key, state.ciphertext).then(
    (bytes) => ({ account, code: new TextDecoder().decode(bytes) }),
    () => undefined,
  );
}

async function prepareCipher({ codeKey, codeSerial }: AccountSummary, iv: SealedCode["iv"]) {
  const bytes = Uint8Array.from(atob(codeKey), (character) => character.charCodeAt(0));
  const key = await crypto.subtle.importKey("raw", bytes, "AES-GCM", false, ["encrypt", "decrypt"]);
  const additionalData = new TextEncoder().encode(String(codeSerial));
  return [{ name: "AES-GCM", iv, additionalData }, key] as const;
}
