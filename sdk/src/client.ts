import { checkOptionalText, checkText } from "./arguments.js";
import { SplitpassError } from "./error.js";
import type { Operation } from "./generated/splitpass.js";
import { createRuntime, type Environment, type Runtime } from "./runtime.js";
import { limitDuration } from "./timeout.js";
import type {
  AccountKeySession,
  Challenge,
  ClientOptions,
  DeviceStorage,
  LoginOptions,
  RecoveryReceipt,
  Session,
  TicketOptions,
  WriteReceipt,
} from "./types.js";

/** Nodes close a connection after 60 s without a request. */
const PRECONNECT_INTERVAL_MS = 20_000;
/** The storage key of the latest `cluster.json`, in its binary encoding. */
const CLUSTER_ITEM = "cluster.bin";

interface Outcome<T> {
  value: T;
  error?: SplitpassError;
}

/** A user's client of one cluster. Operations reject with a `SplitpassError`, and may overlap. */
export abstract class BaseClient {
  readonly #runtime: Runtime;
  readonly #storage: DeviceStorage;
  #prepareStorage: Environment["prepareStorage"];
  #audience?: string;
  #savedDigest = "";
  #lastPreconnect = { username: "", time: 0 };

  /** @internal */
  protected constructor(runtime: Runtime, storage: DeviceStorage) {
    this.#runtime = runtime;
    this.#storage = runtime.host.storage = storage;
  }

  /** @internal */
  protected static async open<T extends BaseClient>(
    environment: Environment,
    options: ClientOptions,
    construct: (runtime: Runtime, storage: DeviceStorage) => T,
  ): Promise<T> {
    const runtime = await createRuntime(environment, options);
    const client = construct(runtime, options.storage ?? environment.createStorage());
    if (!options.storage) client.#prepareStorage = environment.prepareStorage;
    client.#audience = checkOptionalText("audience", options.audience);
    const savedCluster = await client.#loadItem(CLUSTER_ITEM);
    if (savedCluster) runtime.core.restoreCluster(savedCluster);
    client.#savedDigest = runtime.core.getClusterDigest();
    runtime.workers.prepareWorkers(runtime.core.getArgon2MemoryKib());
    return client;
  }

  /**
   * Keeps the Argon2 worker ready and opens the connections that a login of `username` will use.
   * Call it while the user types the password, as often as convenient. It costs no guess.
   */
  preconnect(username: string): void {
    const [last, time] = [this.#lastPreconnect, performance.now()];
    this.#runtime.workers.prepareWorkers(this.#runtime.core.getArgon2MemoryKib());
    if (username !== last.username || time > last.time + PRECONNECT_INTERVAL_MS) {
      this.#lastPreconnect = { username, time };
      this.#runtime.core.preconnect(checkText("username", username));
      this.#prepareStorage?.();
    }
  }

  /** Registers a free username. Until `confirmRecoveryCode`, a repetition returns the same code. */
  register(username: string, password: string, options?: TicketOptions): Promise<RecoveryReceipt> {
    return this.#register(username, password, options, false);
  }

  /** As `register`, for an account with a key. Three operators must have enabled account keys. */
  registerWithAccountKey(
    username: string,
    password: string,
    options?: TicketOptions,
  ): Promise<RecoveryReceipt> {
    return this.#register(username, password, options, true);
  }

  /** Logs in through the first three operators that agree. */
  login(username: string, password: string, options?: LoginOptions): Promise<Session> {
    return this.#logIn(username, password, options, false);
  }

  /** As `login`, and also returns the account's key for the audience. */
  async loginWithAccountKey(
    username: string,
    password: string,
    options?: LoginOptions,
  ): Promise<AccountKeySession> {
    const session = await this.#logIn<AccountKeySession>(username, password, options, true);
    return Object.defineProperty(session, "accountKey", { enumerable: false });
  }

  /** Replaces the password. The recovery code stays valid. */
  changePassword(
    username: string,
    oldPassword: string,
    newPassword: string,
    options?: TicketOptions,
  ): Promise<WriteReceipt> {
    return this.#runOperation(username, options, (ticket) =>
      this.#runtime.core.changePassword(
        username,
        checkText("oldPassword", oldPassword),
        checkText("newPassword", newPassword),
        ticket,
      ),
    );
  }

  /**
   * Sets a new password and a new recovery code. It can be repeated as `register` can. A `reset`
   * ticket replaces `recoveryCode`.
   */
  reset(
    username: string,
    recoveryCode: string | undefined,
    newPassword: string,
    options?: TicketOptions,
  ): Promise<RecoveryReceipt> {
    return this.#runOperation(username, options, (ticket) =>
      this.#runtime.core.reset(
        username,
        checkSecret("recoveryCode", recoveryCode, options),
        checkText("newPassword", newPassword),
        ticket,
        createTicketSource(options),
      ),
    );
  }

  /** Needs a `recovery-code` ticket. It can be repeated as `register` can. */
  replaceRecoveryCode(
    username: string,
    password: string,
    options: TicketOptions,
  ): Promise<RecoveryReceipt> {
    return this.#replaceCode(username, password, options, false);
  }

  /** As `replaceRecoveryCode`, and also gives the account a key unless it has one. */
  createAccountKey(
    username: string,
    password: string,
    options: TicketOptions,
  ): Promise<RecoveryReceipt> {
    return this.#replaceCode(username, password, options, true);
  }

  /**
   * As `replaceRecoveryCode`, and also replaces the key `keyId`, unless it is the previous one already.
   * Only one previous key is kept, so re-encrypt the data of all audiences before the next rotation.
   */
  async rotateAccountKey(
    username: string,
    password: string,
    keyId: string,
    options: TicketOptions,
  ): Promise<RecoveryReceipt> {
    return this.#replaceCode(username, password, options, false, checkText("keyId", keyId));
  }

  /**
   * Removes the device's backup of `recoveryCode`. Call it when the user has saved that code. Until
   * then, `login` returns the code too.
   *
   * Without `recoveryCode`, it removes the code that was returned last, even in another tab.
   */
  confirmRecoveryCode(username: string, recoveryCode?: string): Promise<void> {
    return this.#runOperation(username, {}, () =>
      this.#runtime.core.confirmRecoveryCode(
        username,
        checkOptionalText("recoveryCode", recoveryCode),
      ),
    );
  }

  /**
   * For a user without a recovery code. `recoveryCode` works in `reset` once three operators have
   * approved the public `resetKey`.
   */
  requestReset(username: string): { resetKey: string; recoveryCode: string } {
    const request: unknown = this.#runtime.core.requestReset(checkText("username", username));
    return request as { resetKey: string; recoveryCode: string };
  }

  /**
   * Deletes the account. The username can then be registered under a new subject. An `erase` ticket
   * replaces `password`.
   */
  delete(
    username: string,
    password: string | undefined,
    options?: TicketOptions,
  ): Promise<WriteReceipt> {
    return this.#runOperation(username, options, (ticket) =>
      this.#runtime.core.deleteAccount(
        username,
        checkSecret("password", password, options),
        ticket,
        createTicketSource(options),
      ),
    );
  }

  /**
   * Voids a `reset` ticket, and each ticket for a write to the account that its key has issued before
   * it. The password stays. It takes at least 4 s.
   */
  revokeTickets(username: string, options: TicketOptions): Promise<void> {
    return this.#runOperation(username, options, (ticket) =>
      this.#runtime.core.revokeTickets(username, checkText("ticket", ticket)),
    );
  }

  #register(
    username: string,
    password: string,
    options: TicketOptions | undefined,
    createsKey: boolean,
  ): Promise<RecoveryReceipt> {
    return this.#runOperation(username, options, (ticket) =>
      this.#runtime.core.register(username, checkText("password", password), ticket, createsKey),
    );
  }

  async #logIn<T extends Session>(
    username: string,
    password: string,
    options: LoginOptions | undefined,
    returnsKey: boolean,
  ): Promise<T> {
    const challenge = options?.challenge ?? undefined;
    const session = await this.#runOperation<T>(username, options, (ticket) =>
      this.#runtime.core.login(
        username,
        checkText("password", password),
        checkOptionalText("recoveryCode", options?.recoveryCode),
        selectAudience(options?.audience ?? this.#audience, challenge),
        challenge === undefined ? undefined : checkText("challenge.nonce", challenge.nonce),
        challenge === undefined ? undefined : checkText("challenge.publicKey", challenge.publicKey),
        ticket,
        returnsKey,
      ),
    );
    // An application that serializes the session must not send the code with it.
    return Object.defineProperty(session, "recoveryCode", { enumerable: false });
  }

  #replaceCode(
    username: string,
    password: string,
    options: TicketOptions,
    createsKey: boolean,
    rotatedKeyId?: string,
  ): Promise<RecoveryReceipt> {
    return this.#runOperation(username, options, (ticket) =>
      this.#runtime.core.replaceRecoveryCode(
        username,
        checkText("password", password),
        checkText("ticket", ticket),
        createsKey,
        rotatedKeyId,
      ),
    );
  }

  async #runOperation<T>(
    username: string,
    options: TicketOptions | undefined,
    start: (ticket: string | undefined) => Operation,
  ): Promise<T> {
    const { core, host, workers } = this.#runtime;
    const { signal, ticket } = options ?? {};
    checkText("username", username);
    if (signal != null && typeof signal.throwIfAborted !== "function") {
      throw new SplitpassError("invalid_input", "signal must be an AbortSignal");
    }
    signal?.throwIfAborted();
    const ticketText = typeof ticket === "function" ? await ticket() : ticket;
    await this.#runtime.waitForTimeSlice?.();
    signal?.throwIfAborted();
    const earlierWorkerError = host.workerError;
    const operation = start(checkOptionalText("ticket", ticketText));
    workers.prepareWorkers(core.getArgon2MemoryKib());
    // After its last reply, a login looks for the backup of a recovery code.
    this.#prepareStorage?.();

    const outcome = await waitForOutcome<T>(operation, signal);
    if (core.getClusterDigest() !== this.#savedDigest) {
      this.#savedDigest = core.getClusterDigest();
      await this.#saveItem(CLUSTER_ITEM, core.encodeCluster());
    }
    if (outcome.error?.code === "invalid_input" && host.workerError !== earlierWorkerError) {
      throw host.workerError ?? outcome.error;
    }
    if (outcome.error) throw outcome.error;
    return outcome.value;
  }

  /** The stored items can be obtained again, so a storage failure must not fail an operation. */
  async #loadItem(name: string): Promise<Uint8Array | undefined> {
    try {
      const value = this.#storage.get(`${this.#runtime.core.getClusterId()}/${name}`);
      return await limitDuration(value, "the storage", this.#runtime.host.timeoutMs);
    } catch (error) {
      console.warn(`splitpass: cannot load ${name}:`, error);
      return undefined;
    }
  }

  async #saveItem(name: string, value: Uint8Array): Promise<void> {
    try {
      const result = this.#storage.set(`${this.#runtime.core.getClusterId()}/${name}`, value);
      await limitDuration(result, "the storage", this.#runtime.host.timeoutMs);
    } catch (error) {
      console.warn(`splitpass: cannot save ${name}:`, error);
    }
  }
}

/** The core asks for another ticket if a write has voided the first. */
function createTicketSource(options?: TicketOptions) {
  const ticket = options?.ticket;
  return typeof ticket === "function" ? { fetchTicket: async () => ticket() } : undefined;
}

/** A secret may be absent beside a ticket, whose action the core checks. */
function checkSecret(name: string, value: unknown, options?: TicketOptions): string {
  return checkText(name, options?.ticket === undefined ? value : (value ?? ""));
}

/** A back end that chose the audience could pass on another application's challenge. */
function selectAudience(audience = "default", challenge?: Challenge): string {
  checkText("audience", audience);
  if (challenge?.audience !== undefined && challenge.audience !== audience) {
    const message = `the challenge is for ${JSON.stringify(challenge.audience)}, but the client's audience option is "${audience}"`;
    throw new SplitpassError("invalid_input", message);
  }
  return audience;
}

async function waitForOutcome<T>(operation: Operation, signal?: AbortSignal): Promise<Outcome<T>> {
  let cancel = () => {};
  try {
    return await new Promise<Outcome<T>>((resolve, reject) => {
      cancel = () => {
        if (operation.cancel()) reject(signal?.reason as Error);
      };
      // Node.js may forget a listener's `signal` option in a garbage collection.
      signal?.addEventListener("abort", cancel);
      operation.outcome.then(resolve, reject);
    });
  } finally {
    signal?.removeEventListener("abort", cancel);
    operation.free();
  }
}
