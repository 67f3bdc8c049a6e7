/** The keys of `login.json` that tests set. */
export interface ConfigFile {
  origin: string;
  name?: string;
  database?: string;
  clusterFile?: string;
  registrarKeyFile?: string;
  databasePoolSize?: number;
  relay?: string;
  mail: { url: string; from: string };
  clients: Record<string, unknown>[];
  apis?: Record<string, unknown>[];
  factors?: Record<string, unknown>;
  sessionLifetimeHours?: number;
  breachedPasswords?: { rangeUrl: string; isRequired?: boolean };
  /** Each instance adds its port. */
  administration?: { tokens: object[] };
  webhooks?: object[];
  rateLimits?: Record<string, number>;
  attempts?: Record<string, unknown>;
  trustedProxies?: string[];
  brandingDirectory?: string;
  languages?: string[];
  legacy?: { migrationKeyFile: string; table: string; decoyFraction?: number };
}

/** How many unused links of one kind an address can have. */
export const MAILS_PER_ADDRESS = 3;
/** How many links a new address gets in an hour from all accounts together. */
export const MAILS_PER_NEW_ADDRESS = 15;
