import { checkInteger, checkText } from "../arguments.js";
import { SplitpassError } from "../error.js";
import type { Core } from "../generated/splitpass.js";
import { createRuntime } from "../runtime.js";
import type { CommonOptions } from "../types.js";
import { environment } from "./environment.js";

export type TicketAction = "register" | "admit" | "recovery-code" | "change" | "reset" | "erase";

export interface TicketIssuerOptions extends Pick<CommonOptions, "cluster" | "wasm"> {
  /** The text of a registrar's key file. */
  registrarKey: string;
}

/** Issues tickets in a provider's back end. It contacts no operator. */
export class TicketIssuer {
  /** The actions that `cluster` permits to the key. */
  readonly actions: readonly TicketAction[];
  /** Whether `cluster` requires a ticket for every write by password or recovery code. */
  readonly isChangeRequired: boolean;
  readonly #core: Core;
  readonly #key: string;

  private constructor(core: Core, key: string) {
    this.actions = core.listActions(key) as TicketAction[];
    if (this.actions.length === 0) {
      throw new SplitpassError("invalid_input", "cluster.json does not list registrarKey");
    }
    this.isChangeRequired = core.isChangeRequired();
    this.#core = core;
    this.#key = key;
  }

  static async create(options: TicketIssuerOptions): Promise<TicketIssuer> {
    const { core } = await createRuntime(environment, options);
    return new TicketIssuer(core, checkText("registrarKey", options.registrarKey));
  }

  /** Returns a secret for a user who has proved control of the account. Default lifetime: 600 s. */
  issueTicket(
    username: string,
    action: TicketAction,
    options?: { lifetimeSeconds?: number },
  ): string {
    return this.#core.issueTicket(
      this.#key,
      checkText("username", username),
      checkText("action", action),
      checkInteger("lifetimeSeconds", options?.lifetimeSeconds, 1),
    ) as string;
  }
}
