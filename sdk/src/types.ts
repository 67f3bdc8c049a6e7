/**
 * A `WebAssembly.Module`, its bytes, or its location as a `URL` or a string. The first two have
 * types only in the DOM library, which a back end lacks.
 */
export type WasmSource = object | string;

/** The options of both a client and a verifier. */
export interface CommonOptions {
  /** The parsed `cluster.json`, or its text. */
  cluster: object | string;
  /** The longest that one operation waits for operators, not counting Argon2. Default: 10,000. */
  timeoutMs?: number;
  /** The operators to contact, from 1 to 5. Default: all. */
  operators?: number[];
  /** Replaces the package's own `splitpass/splitpass.wasm`. The first `create` call decides. */
  wasm?: WasmSource;
  /**
   * The URL of a `splitpass relay`, which a page may give relative to itself. It is tried first, and
   * then the operators are contacted directly. It is trusted for nothing.
   */
  relay?: string | URL;
  /** The only carrier to use, for diagnosis. `"datagram"` needs Node.js. Default: all. */
  transport?: "datagram" | "relay" | "https";
  /** Called for each sealed reply, and when a request fails on its operator's last route. */
  onReply?: (reply: OperatorReply) => void;
}

export interface ClientOptions extends CommonOptions {
  /** The application's name. Never take it from the back end. Default: `"default"`. */
  audience?: string;
  /**
   * The location of a copy of `splitpass/worker.js`, in a browser on the page's origin. It is needed
   * if the bundler does not emit that file, or scripts have another origin.
   */
  worker?: URL | string;
  /**
   * With `"same-origin"`, requests to the page's own origin carry its cookies, and so can use its
   * connection. Only for a server that passes no cookie on to the relay. Default: `"omit"`.
   */
  relayCredentials?: "omit" | "same-origin";
  /** Applies only when a password is set. The cluster's `min_password_length` is a lower bound. */
  passwordPolicy?: {
    /** In Unicode code points. Default: 8. */
    minimumLength?: number;
    /** Whether to reject common passwords, repetitions, sequences and the username. Default: `true`. */
    rejectCommon?: boolean;
    /** For passwords that exist in another system: no rule applies but `check`. Default: `false`. */
    migration?: boolean;
    /** The application's own rule, such as a list of breached passwords. */
    check?: PasswordCheck;
  };
  /** Default: `localStorage` and IndexedDB, or in Node.js the command line's state directory. */
  storage?: DeviceStorage;
}

/** Returns the reason to refuse a new password, if any. Both arguments are normalized. */
export type PasswordCheck = (
  password: string,
  username: string,
) => string | undefined | Promise<string | undefined>;

/**
 * Holds device keys, updates to `cluster.json` and encrypted backups of new recovery codes.
 * A write that must back up a code writes nothing unless `set` succeeds. No other failure stops a call.
 * A method that takes longer than `timeoutMs`, and than 5 s, has failed.
 */
export interface DeviceStorage {
  /** `key` has the form `HEX/NAME.EXTENSION`. */
  get(key: string): Uint8Array | undefined | Promise<Uint8Array | undefined>;
  /** Completes when `value` is durable. */
  set(key: string, value: Uint8Array): void | Promise<void>;
  /** Default: sets an empty value. */
  delete?(key: string): void | Promise<void>;
}

export interface OperatorReply {
  operator: number;
  /** The time since the request was sent. */
  durationMs: number;
  /** Why there is no reply. */
  error?: string | undefined;
}

export interface OperationOptions {
  /**
   * Rejects the call with the signal's reason, and guarantees that the account does not change.
   * Once a write has been sent, the signal has no effect and the call reports the write's outcome.
   */
  signal?: AbortSignal;
}

export interface TicketOptions extends OperationOptions {
  /**
   * The provider's permission, from `TicketIssuer` or `splitpass ticket`, or a function that fetches a
   * new one. If another write voids a `reset` or `erase` ticket, the call fetches up to three more.
   */
  ticket?: string | (() => string | undefined | Promise<string | undefined>) | undefined;
}

export type RegisterOptions = TicketOptions;

export interface LoginOptions extends TicketOptions {
  /** From the back end. Without it, the login is for the audience's static key in `cluster.json`. */
  challenge?: Challenge;
  /** Replaces the client's `audience`. A challenge for another one is refused. */
  audience?: string;
  /** Admits a new device while other people's guesses throttle the account. */
  recoveryCode?: string;
}

/** An application's one-time nonce and public key, in hexadecimal. It is not secret. */
export interface Challenge {
  audience: string;
  nonce: string;
  publicKey: string;
}

/** A JWS in general JSON serialization (RFC 7515), with three EdDSA signatures. */
export interface Token {
  payload: string;
  signatures: { protected: string; signature: string }[];
}

export interface Session {
  /** The 32 bytes that the back end also derives. Never send them. */
  sessionKey: Uint8Array<ArrayBuffer>;
  /** Send `token` and `proof` to the back end. Operators see the token, so it is not enough. */
  token: Token;
  proof: string;
  /** The three operators that signed, in ascending order. */
  operators: number[];
  /**
   * The code of this device's registration or reset, if the user may not have it yet. Show it, and
   * then call `confirmRecoveryCode`. Not enumerable.
   */
  recoveryCode?: string;
}

export interface AccountKeySession extends Session {
  /** Not enumerable. */
  accountKey: AccountKeyStatus;
}

export type AccountKeyStatus =
  /** `previous` is the key that the last rotation has replaced. */
  | { status: "available"; current: AccountKey; previous?: AccountKey }
  /** The account has had no key since its registration. */
  | { status: "absent" }
  /** A reset without the recovery code has destroyed the key. */
  | { status: "destroyed"; keyId: string }
  /** The password does not decrypt the key. A reset by the recovery code restores it. */
  | { status: "unreadable"; keyId: string };

/** A key for one account and audience, which outlasts changes and resets by recovery code. */
export interface AccountKey {
  /** 32 bytes. Never send them. */
  key: Uint8Array<ArrayBuffer>;
  /** In hexadecimal, and not secret. Pin it: use no other key without the user's consent. */
  keyId: string;
}

/** A write that three operators have stored. */
export interface WriteReceipt {
  version: number;
}

export interface RecoveryReceipt extends WriteReceipt {
  /** Resets the password. Show it to the user, and then call `confirmRecoveryCode`. */
  recoveryCode: string;
}
