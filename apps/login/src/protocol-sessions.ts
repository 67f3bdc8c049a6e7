// The part of the page's API about sessions and offline grants. Times are milliseconds since 1970.

export interface ListedLogin {
  id: string;
  loginTime: number;
  /** The login's IP address. */
  source: string | null;
}

export interface SessionList {
  account: { username: string; email: string };
  sessions: (ListedLogin & { applications: string[]; isCurrent: boolean })[];
  grants: (ListedLogin & { application: string; refreshTime: number | null; expiryTime: number })[];
  /** Whether either list omits its oldest entries. */
  isTruncated: boolean;
  /** The last reset by ticket. `time` is that of the first login after it. */
  providerReset: { time: number | null; isCurrentPassword: boolean } | null;
}

export interface ConsentRequest {
  application: string;
  email: string;
  requestId: string;
  returnPath: string;
}

export type SessionPage =
  { name: "sessions"; list: SessionList } | ({ name: "consent" } & ConsentRequest);

export interface SessionApi {
  /** Ends a session or a grant. It ignores any other `id`. */
  "account/end-session": [{ username?: string; id: string }, Record<string, never>];
  consent: [{ email: string; requestId: string; isGranted: boolean }, Record<string, never>];
}
