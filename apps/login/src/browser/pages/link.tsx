// The page that an e-mailed link opens.

import { useEffect, useState } from "preact/hooks";

import type { Api } from "../../protocol.js";
import { describeError, explainWrongCredentials, post } from "../api.js";
import { AddressField, CodeField, Form, PasswordField, View } from "../components.js";
import { setPassword, startSession } from "../flows.js";
import { completeLogin } from "./completion.js";

type Details = Api["link/inspect"][1];

export function LinkPage() {
  const link = location.hash.slice(1);
  const [state, setState] = useState<{ details?: Details; error?: string }>({});
  useEffect(() => {
    // Another link in the same tab changes only the fragment.
    addEventListener("hashchange", () => location.reload());
    post("link/inspect", { link }).then(
      (details) => setState({ details }),
      (error) => setState({ error: describeError(error) }),
    );
  }, [link]);

  if (state.details) {
    const LinkView = state.details.purpose === "password" ? PasswordView : LoginView;
    return <LinkView link={link} {...state.details} />;
  }
  if (!state.error) return <View title="Checking your link" />;
  return (
    <View title="This link did not work">
      <p role="alert">{state.error}</p>
      <p class="links">
        <a href="/account">Log in</a>
        <a href="/forgot-password">Get a new link</a>
      </p>
    </View>
  );
}

function PasswordView({
  link,
  email,
  returnPath,
  isSignUp,
  needsRecoveryCode,
}: Details & { link: string }) {
  async function submit(getValue: (name: string) => string) {
    const result = await setPassword(link, getValue("new-password"), getValue("code"));
    return completeLogin(result, returnPath);
  }
  return (
    <View title={isSignUp ? "Choose a password" : "Choose a new password"}>
      <Form button={isSignUp ? "Create the account" : "Set the password"} onSubmit={submit}>
        <AddressField value={email} />
        {needsRecoveryCode && <CodeField />}
        <PasswordField isNew />
      </Form>
      <a href="/account">Log in instead</a>
    </View>
  );
}

function LoginView({ link, email, returnPath, purpose }: Details & { link: string }) {
  async function submit(password: string) {
    const { username, tickets } = await post("link/claim", { link });
    const result = await startSession(
      username,
      password,
      { link },
      { ticket: tickets.admit },
    ).catch(explainWrongCredentials("The password is wrong."));
    return completeLogin(result, returnPath);
  }
  const isAddress = purpose === "address";
  return (
    <View title={isAddress ? "Confirm your new address" : "Enter your password"}>
      <Form
        button={isAddress ? "Use this address" : "Log in"}
        onSubmit={(getValue) => submit(getValue("current-password"))}
      >
        <AddressField value={email} />
        <PasswordField />
      </Form>
      <a href="/forgot-password">Forgot your password?</a>
    </View>
  );
}
