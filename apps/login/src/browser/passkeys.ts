// Web Authentication. Its own JSON conversions are missing from browsers before 2025.

import type {
  PasskeyCreationOptions,
  PasskeyDescriptor,
  PasskeyRequestOptions,
} from "../protocol-factors.js";
import { FormError } from "./api.js";
import { formatText } from "./texts.js";

export async function createPasskey(options: PasskeyCreationOptions) {
  const publicKey = {
    ...options,
    challenge: decodeBytes(options.challenge),
    user: { ...options.user, id: decodeBytes(options.user.id) },
    excludeCredentials: options.excludeCredentials?.map(decodeDescriptor),
  };
  const credential = await runCeremony(() => navigator.credentials.create({ publicKey }));
  const response = credential.response as AuthenticatorAttestationResponse;
  return encodeCredential(credential, {
    attestationObject: encodeBytes(response.attestationObject),
    transports: response.getTransports(),
  });
}

export async function signWithPasskey(options: PasskeyRequestOptions) {
  const publicKey = {
    ...options,
    challenge: decodeBytes(options.challenge),
    allowCredentials: options.allowCredentials.map(decodeDescriptor),
  };
  const credential = await runCeremony(() => navigator.credentials.get({ publicKey }));
  const response = credential.response as AuthenticatorAssertionResponse;
  return encodeCredential(credential, {
    authenticatorData: encodeBytes(response.authenticatorData),
    signature: encodeBytes(response.signature),
  });
}

async function runCeremony(request: () => Promise<Credential | null>) {
  if (!("PublicKeyCredential" in window)) throw new FormError(formatText("passkey-unsupported"));
  const credential = await request().catch((error: unknown) => {
    if (!(error instanceof DOMException)) throw error;
    if (error.name === "InvalidStateError") {
      throw new FormError(formatText("passkey-exists"));
    }
  });
  if (!credential) throw new FormError(formatText("passkey-no-answer"));
  return credential as PublicKeyCredential;
}

function encodeCredential({ id, type, response }: PublicKeyCredential, members: object): object {
  const clientDataJSON = encodeBytes(response.clientDataJSON);
  return { id, rawId: id, type, response: { clientDataJSON, ...members } };
}

function decodeDescriptor(descriptor: PasskeyDescriptor) {
  return { ...descriptor, id: decodeBytes(descriptor.id) };
}

function decodeBytes(base64url: string): Uint8Array<ArrayBuffer> {
  const text = atob(base64url.replaceAll("-", "+").replaceAll("_", "/"));
  return Uint8Array.from(text, (character) => character.charCodeAt(0));
}

function encodeBytes(bytes: ArrayBuffer): string {
  const base64 = btoa(String.fromCharCode(...new Uint8Array(bytes)));
  return base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}
