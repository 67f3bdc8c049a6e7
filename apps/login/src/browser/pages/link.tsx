// The page that an e-mailed link opens.

import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";

import { type Api, getPagePath } from "../../protocol.js";
import {
  describeError,
  explainInterruption,
  explainThrottling,
  explainWrongCredentials,
  hasCode,
  post,
  setReturnPath,
} from "../api.js";
import { AddressField, CodeField, Form, PasswordField, View } from "../components.js";
import {
  checkNewPassword,
  ExistingPasswordError,
  logInByLink,
  type LoginResult,
  redeemLink,
  setPassword,
} from "../flows.js";
import { completeLogin, type NewCode, useNewCodeNotice } from "./completion.js";
import { formatText } from "../texts.js";

type Details = Api["link/inspect"][1];

/** What a completed link of each purpose has done. */
const COMPLETED_STATES = {
  password: formatText("link-completed-password"),
  login: formatText("link-completed-login"),
  address: formatText("link-completed-address"),
};

export function LinkPage() {
  const link = location.hash.slice(1);
  const [state, setState] = useState<{ details?: Details; error?: string; isInvalid?: boolean }>(
    {},
  );
  useEffect(() => {
    // Another link in the same tab changes only the fragment.
    addEventListener("hashchange", () => location.reload());
    post("link/inspect", { link }).then(
      (details) => {
        setReturnPath(details.returnPath);
        setState({ details });
      },
      async (error) =>
        setState({ error: await describeError(error), isInvalid: isUnusable(error) }),
    );
  }, [link]);

  if (state.details) {
    const LinkView = state.details.purpose === "password" ? PasswordView : LoginView;
    return <LinkView link={link} {...state.details} />;
  }
  if (!state.error) return <View title={formatText("link-checking")} />;
  if (state.isInvalid) return <InvalidLinkView link={link} reason={state.error} />;
  return (
    <View title={formatText("link-unchecked")}>
      <p role="alert">{state.error}</p>
      <button class="primary" onClick={() => location.reload()}>
        {formatText("try-again")}
      </button>
    </View>
  );
}

function isUnusable(error: unknown): boolean {
  return hasCode(error, "invalid_link", "link_claimed");
}

function InvalidLinkView(props: { link: string; reason: string; children?: ComponentChildren }) {
  const { link, reason, children } = props;
  return (
    <View title={formatText("link-invalid")}>
      <p role="alert">{reason}</p>
      {children}
      <p class="links">
        <a href="/account">{formatText("log-in")}</a>
        <a href={getRetryPath(link)}>{formatText("link-get-new")}</a>
      </p>
    </View>
  );
}

/** Anyone can write a link, so only a path of this service is accepted from its token. */
function getRetryPath(link: string): string {
  const path = link.replace(/^[\w-]*/, "");
  return /^\/[a-z]/.test(path) ? path : "/forgot-password";
}

async function finishLink(
  link: string,
  password: string,
  { purpose, returnPath }: Pick<Details, "purpose" | "returnPath">,
  runFlow: () => Promise<LoginResult>,
  notice?: ComponentChildren,
) {
  try {
    const result = await redeemLink(link, password, COMPLETED_STATES[purpose], runFlow);
    return await completeLogin(result, returnPath);
  } catch (error) {
    if (!isUnusable(error)) throw error;
    return (
      <InvalidLinkView link={link} reason={await describeError(error)}>
        {notice}
      </InvalidLinkView>
    );
  }
}

function PasswordView({
  link,
  email,
  returnPath,
  isSignUp,
  needsRecoveryCode,
}: Details & { link: string }) {
  const [hasCodeField, setHasCodeField] = useState(needsRecoveryCode);
  const { notice, recordFailure } = useNewCodeNotice();
  async function submit(getValue: (name: string) => string) {
    const password = getValue("new-password");
    await checkNewPassword(password, email);
    let createdCode: NewCode | undefined;
    return finishLink(
      link,
      password,
      { purpose: "password", returnPath },
      () =>
        setPassword(link, password, getValue("code"), (code) => (createdCode = { code, email })),
      notice,
    ).catch((error: unknown) => {
      recordFailure(error, createdCode);
      if (error instanceof ExistingPasswordError) setHasCodeField(true);
      throw error;
    });
  }
  return (
    <View title={isSignUp ? formatText("link-choose-password") : formatText("choose-new-password")}>
      {notice}
      <Form
        button={isSignUp ? formatText("link-create-account") : formatText("set-password")}
        onSubmit={submit}
      >
        <AddressField value={email} />
        {hasCodeField && <CodeField isOptional={!needsRecoveryCode} />}
        <PasswordField isNew />
      </Form>
      <p class="links">
        <a href={returnPath}>{formatText("link-log-in-instead")}</a>
        {hasCodeField && (
          <a href={getPagePath("request-reset", returnPath)}>
            {formatText("link-no-recovery-code")}
          </a>
        )}
      </p>
    </View>
  );
}

function LoginView({ link, email, returnPath, purpose, username }: Details & { link: string }) {
  const isAddress = purpose === "address";
  function submit(password: string) {
    const result = finishLink(link, password, { purpose, returnPath }, () =>
      logInByLink(link, password, isAddress ? username : undefined),
    ).catch(explainWrongCredentials(formatText("error-wrong-password")));
    if (!isAddress) return result;
    return result
      .catch(explainThrottling(formatText("alternative-browser")))
      .catch(explainInterruption(formatText("state-address-may-be-changed")));
  }
  return (
    <View
      title={isAddress ? formatText("link-confirm-address") : formatText("link-enter-password")}
    >
      <Form
        button={isAddress ? formatText("link-use-address") : formatText("log-in")}
        onSubmit={(getValue) => submit(getValue("current-password"))}
      >
        <AddressField value={email} />
        <PasswordField />
      </Form>
      <a href={getPagePath("forgot-password", returnPath)}>{formatText("forgot-password")}</a>
    </View>
  );
}
