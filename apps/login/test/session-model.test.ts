// Random logins, switches and logouts in two tabs of one browser, through the application and through
// the service's own pages. After each step, every answer must be that of a model with one session.
// SEED repeats a run.

import assert from "node:assert/strict";
import { hash, randomInt } from "node:crypto";
import { after, before, describe, it } from "node:test";

import { decodeJwt } from "jose";

import { DATABASES, Deployment, type User } from "./support/deployment.js";
import { getSessionId } from "./support/notices.js";
import { type Destination, type Tokens, UserAgent } from "./support/user-agent.js";

const STEP_COUNT = 150;

interface ModelSession {
  user: User;
  /** The step of its latest login. */
  loginStep: number;
  /** What the application has received during the session. */
  tokens: Tokens[];
}

/** A page stays in its tab while the other tab changes the session. */
interface Tab extends Destination {
  /** For an authorization request: the earliest login step that satisfies it. */
  earliestLoginStep?: number;
}

class Run {
  readonly log: string[] = [];
  readonly #agent: UserAgent;
  readonly #tabs: (Tab | undefined)[] = [undefined, undefined];
  readonly #endedSessions: ModelSession[] = [];
  #session?: ModelSession;
  #step = 0;
  #drawCount = 0;

  constructor(
    private readonly deployment: Deployment,
    private readonly users: User[],
    private readonly seed: string,
  ) {
    this.#agent = new UserAgent(deployment);
  }

  async takeStep(): Promise<void> {
    this.#step++;
    const index = this.#choose([0, 1]);
    const tab = this.#tabs[index];
    const [name, run] = this.#choose(Object.entries(this.#listActions(tab)));
    this.log.push(`tab ${index}: ${name}`);
    this.#tabs[index] = await run();
    await this.#compareAnswers();
  }

  async finish(): Promise<void> {
    const { notices } = this.deployment;
    for (const { tokens } of this.#endedSessions) {
      for (const each of tokens) await notices.waitForNotice(each);
    }
    assert.ok(this.#endedSessions.length > 0);
    assert.ok(!this.#session?.tokens.some((each) => notices.tokens.has(getSessionId(each))));
  }

  #listActions(tab: Tab | undefined): Record<string, () => Promise<Tab>> {
    const page = tab?.page;
    const authorize = async (parameters: Record<string, string>, earliestLoginStep: number) =>
      this.#checkAuthorization(await this.#agent.authorize(parameters), earliestLoginStep);
    const actions: Record<string, () => Promise<Tab>> = {
      "open /account": () => this.#agent.navigate("/account"),
      "open /login": () => this.#agent.navigate("/login"),
      "open the application": () => authorize({}, 0),
      "open the application with prompt=login": () => authorize({ prompt: "login" }, this.#step),
      "open the application's logout": () => this.#openLogout(),
    };
    if (tab && page?.name === "login") {
      for (const [index, user] of this.users.entries()) {
        for (const copy of ["", " "]) {
          actions[`log in as user ${index}${copy}`] = () => this.#logIn(user, tab, page.returnPath);
        }
      }
      actions.reload = () => this.#continueTo(tab, tab.url.href);
    }
    if (page?.name === "logout") {
      for (const copy of ["", " ", "  "]) actions[`confirm${copy}`] = () => this.#logOut(false);
    }
    if (page?.name === "account") {
      actions["log out"] = () => this.#logOut(false);
      actions["log out everywhere"] = () => this.#logOut(true, page.account);
    }
    return actions;
  }

  async #logIn(user: User, tab: Tab, returnPath: string): Promise<Tab> {
    await this.deployment.logIn(user, this.#agent);
    if (this.#session?.user !== user) this.#endSession();
    this.#session = { user, tokens: this.#session?.tokens ?? [], loginStep: this.#step };
    return this.#continueTo(tab, returnPath);
  }

  async #continueTo({ earliestLoginStep }: Tab, url: string): Promise<Tab> {
    const destination = await this.#agent.navigate(url);
    if (earliestLoginStep === undefined) return destination;
    return this.#checkAuthorization(destination, earliestLoginStep);
  }

  async #checkAuthorization(destination: Destination, earliestLoginStep: number): Promise<Tab> {
    if (this.#session && this.#session.loginStep >= earliestLoginStep) {
      const tokens = await this.#agent.redeem(destination);
      assert.equal(decodeJwt(tokens.id_token ?? "").sub, this.#session.user.subject);
      this.#session.tokens.push(tokens);
      return destination;
    }
    assert.equal(destination.page?.name, "login");
    return { ...destination, earliestLoginStep };
  }

  async #openLogout(): Promise<Tab> {
    // The hint may be that of an earlier session or another user.
    const sessions = [...this.#endedSessions, this.#session];
    const hints = sessions.flatMap((session) => session?.tokens[0]?.id_token ?? []);
    const query = new URLSearchParams({ id_token_hint: this.#choose(["", ...hints.slice(-2)]) });
    const destination = await this.#agent.navigate(`/oidc/logout?${query}`);
    assert.equal(destination.page?.name, this.#session ? "logout" : "logged-out");
    return destination;
  }

  async #logOut(isEverywhere: boolean, shown?: { email: string; username: string }): Promise<Tab> {
    const body = { isEverywhere, username: shown?.username };
    const isStale = shown && shown.email !== this.#session?.user.email;
    const { code } = await this.#agent.post("account/logout", body);
    assert.equal(code, isStale ? "login_required" : undefined);
    if (!isStale) this.#endSession();
    const destination = await this.#agent.navigate("/logged-out");
    assert.equal(destination.page?.name, this.#session ? "account" : "logged-out");
    return destination;
  }

  #endSession(): void {
    if (this.#session) this.#endedSessions.push(this.#session);
    this.#session = undefined;
  }

  async #compareAnswers(): Promise<void> {
    const user = this.#session?.user;
    const { page } = await this.#agent.navigate("/account");
    assert.equal(
      page?.name === "account" ? page.account.email : page?.name,
      user?.email ?? "login",
    );

    const maxAge = this.#choose<Record<string, string>>([{}, { max_age: "3600" }]);
    const silent = await this.#agent.authorize({ prompt: "none", ...maxAge });
    assert.equal(silent.url.searchParams.get("error"), user ? null : "login_required");
    // Some sessions must end without the application having used them since their last login.
    if (user && this.#choose([true, false])) await this.#checkAuthorization(silent, 0);

    for (const session of [this.#session, this.#endedSessions.at(-1)]) {
      if (!session?.tokens.length) continue;
      const { status, sub } = await this.#agent.fetchUserinfo(this.#choose(session.tokens));
      const expected = session === this.#session ? [200, session.user.subject] : [401, undefined];
      assert.deepEqual([status, sub], expected);
    }
  }

  #choose<T>(options: T[]): T {
    const number = hash("sha256", `${this.seed} ${this.#drawCount++}`, "buffer").readUint32BE();
    return options[number % options.length] as T;
  }
}

for (const database of DATABASES) {
  describe(`in ${database}`, () => {
    const deployment = new Deployment();
    before(() => deployment.start({ database, hasBrowser: false }));
    after(() => deployment.stop());

    it("a browser has one session", async () => {
      const seed = process.env.SEED ?? String(randomInt(2 ** 32));
      const users = [await deployment.createUser(), await deployment.createUser()];
      const run = new Run(deployment, users, seed);
      try {
        for (let step = 0; step < STEP_COUNT; step++) await run.takeStep();
        await run.finish();
      } catch (cause) {
        throw new Error(`SEED=${seed} failed after:\n${run.log.slice(-12).join("\n")}`, { cause });
      }
    });
  });
}
