// What `create-fixture.ts` and `upgrade-6.test.ts` share.

import { join } from "node:path";

export const FIXTURE_DIRECTORY = join(import.meta.dirname, "../fixtures/version-6");
/** The database has this client, and `login.json` does not. */
export const OFFLINE_CLIENT = {
  client_id: "stored",
  grant_types: ["authorization_code", "refresh_token"],
  offline_lifetime_hours: 24,
};

/** `contents.json` has one for each database. */
export type Contents = { time: number } & Record<
  | "lookupKey"
  | "email"
  | "subject"
  | "cookie"
  | "refreshToken"
  | "offlineToken"
  | "flaggedAddress"
  | "erasedSubject"
  | "protectedAddress"
  | "totpKey",
  string
>;
