import { BaseClient } from "../client.js";
import type { ClientOptions } from "../types.js";
import { environment } from "./environment.js";

export { type ErrorCode, type ErrorSubcode, SplitpassError } from "../error.js";
export type * from "../types.js";
export { handleDeviceCookies } from "./device-cookies.js";
export type { ExpiringStore } from "./expiring-store.js";
export { createFileStorage } from "./file-storage.js";
export * from "./legacy.js";
export { lookUpAddresses } from "./resolver.js";
export * from "./ticket-issuer.js";
export * from "./verifier.js";

export class Client extends BaseClient {
  /** Verifies `cluster.json` and starts the Argon2 worker. It contacts no operator. */
  static create(options: ClientOptions): Promise<Client> {
    return BaseClient.open(
      environment,
      options,
      (runtime, storage) => new Client(runtime, storage),
    );
  }
}
