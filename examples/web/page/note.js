// Encrypts the note under the account key. The back end stores `KEY_ID.BASE64(IV || CIPHERTEXT)`.

import { useKeyStore } from "/api.js";

const IV_BYTES = 12;
const KEY_WARNING =
  "Continue only if you asked for a new key. Otherwise, somebody else may know it.";
/** Why the note is locked. The first three are statuses of the account key. */
const LOCK_MESSAGES = {
  absent: "This account has no encryption key, so it cannot keep a note. Ask support for a key.",
  destroyed:
    "Your password was reset without your recovery code. That has destroyed your encryption key, " +
    "so your note cannot be decrypted. Ask support for a new key.",
  unreadable:
    "Your password does not decrypt your encryption key. " +
    "Reset it with your recovery code to get your note back.",
  missing: "This browser does not hold your encryption key. Log out and log in again.",
  replaced: `Your encryption key has been replaced since your last login here. ${KEY_WARNING}`,
  lost: `Your encryption key has been replaced, so your note cannot be decrypted. ${KEY_WARNING}`,
  altered: "Your note has been altered, so it cannot be decrypted.",
};

/** Converts a login's `accountKey` to a form that scripts can use but not read, current key first. */
export async function importNoteKeys(typedUsername, { status, current, previous }) {
  const keys = new Map();
  for (const { key, keyId } of [current, previous].filter(Boolean)) {
    const usages = ["encrypt", "decrypt"];
    keys.set(keyId, await crypto.subtle.importKey("raw", key, "AES-GCM", false, usages));
    key.fill(0);
  }
  // The back end could avoid a pin under the subject or the username that it supplies.
  return {
    status,
    keys,
    pinName: `key-id ${typedUsername.normalize("NFKC").trim().toLowerCase()}`,
  };
}

/**
 * Returns `session` with its decrypted `note`, or with a `lockMessage` and the ID of any
 * `unlockForm`. Its `noteKey` is the account's current key, if there is one.
 */
export async function decryptNote(session, noteKeys) {
  const { status, keys, pinName } =
    noteKeys?.subject === session.subject ? noteKeys : { status: "missing" };
  if (status !== "available") return { ...session, note: "", lockMessage: LOCK_MESSAGES[status] };
  const [[keyId, key]] = keys;
  const account = { ...session, note: "", noteKey: { keyId, key, pinName } };
  const lockNote = (lockMessage, unlockForm) => ({ ...account, lockMessage, unlockForm });

  // The note pins its key for every device.
  const [noteKeyId, text] = session.note.split(".");
  if (session.note && !keys.has(noteKeyId)) return lockNote(LOCK_MESSAGES.lost, "new-note-form");
  // This browser's pin holds if the back end withholds or replaces the note.
  const pinnedKeyId = await useKeyStore((store) => store.get(pinName));
  if (pinnedKeyId && !keys.has(pinnedKeyId))
    return lockNote(LOCK_MESSAGES.replaced, "new-key-form");
  await pinKey(account);
  if (!session.note) return account;
  try {
    const bytes = Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
    const algorithm = buildAlgorithm(session, bytes.subarray(0, IV_BYTES));
    const ciphertext = bytes.subarray(IV_BYTES);
    const plaintext = await crypto.subtle.decrypt(algorithm, keys.get(noteKeyId), ciphertext);
    return { ...account, note: new TextDecoder("utf-8", { ignoreBOM: true }).decode(plaintext) };
  } catch {
    return lockNote(LOCK_MESSAGES.altered, "new-note-form");
  }
}

export async function encryptNote(account, note) {
  const { keyId, key } = account.noteKey;
  const iv = crypto.getRandomValues(new Uint8Array(IV_BYTES));
  const plaintext = new TextEncoder().encode(note);
  const ciphertext = await crypto.subtle.encrypt(buildAlgorithm(account, iv), key, plaintext);
  return `${keyId}.${btoa(String.fromCharCode(...iv, ...new Uint8Array(ciphertext)))}`;
}

/** Makes this browser accept only the account's current key, and one that a rotation links to it. */
export function pinKey({ noteKey }) {
  return useKeyStore((store) => store.put(noteKey.keyId, noteKey.pinName));
}

function buildAlgorithm({ subject }, iv) {
  return { name: "AES-GCM", iv, additionalData: new TextEncoder().encode(`note ${subject}`) };
}
