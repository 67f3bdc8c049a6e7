// The page's part in a challenge that the provider's hook demands. `docs/guide/attacks.md` has the rest.

const ANSWER_KEY = "challenge-answer";

// A fragment reaches no server log, and must not stay in the history either.
const answer = new URLSearchParams(location.hash.slice(1)).get(ANSWER_KEY);
if (answer !== null) history.replaceState(history.state, "", location.pathname + location.search);

/** For each request of this page, so that a typo needs no second challenge. */
export const answerHeader: Record<string, string> =
  answer && /^[!-~]{1,4096}$/.test(answer) ? { "login-challenge-answer": answer } : {};

export function openChallenge(challengeUrl: string): void {
  const url = new URL(challengeUrl);
  url.searchParams.set("return_to", location.origin + location.pathname + location.search);
  location.assign(url);
}
