// The pages for a user who is not logged in.

import type { ComponentChildren, VNode } from "preact";
import { useRef } from "preact/hooks";
import { SplitpassError } from "splitpass";

import { getPagePath } from "../../protocol.js";
import { explainWrongCredentials, FormError, hasCode, post } from "../api.js";
import { AddressField, CodeField, Form, PasswordField, View } from "../components.js";
import {
  checkNewPassword,
  type CompletedReset,
  IS_SET,
  loadClient,
  logIn,
  logInAfterReset,
  type LoginResult,
  migrate,
  type Migration,
  recover,
} from "../flows.js";
import {
  CodeText,
  completeLogin,
  NewCodeNotice,
  requestLink,
  useNewCodeNotice,
} from "./completion.js";
import { formatText, renderText } from "../texts.js";

interface Props {
  returnPath: string;
}

export function LoginPage({
  returnPath,
  authorizationRequest,
  loginHint,
}: Props & { authorizationRequest?: string; loginHint?: string }) {
  async function submit(email: string, password: string): Promise<VNode | string> {
    try {
      const result = await logIn(email, password, { authorizationRequest });
      return await continueLogin(result, email, returnPath);
    } catch (error) {
      reportFailure(email, error);
      const props = { email, returnPath };
      if (hasCode(error, "throttled")) return <ThrottledView password={password} {...props} />;
      if (hasCode(error, "link_required")) return <ConfirmationView {...props} />;
      if (hasCode(error, "new_password_required")) return <NewPasswordView {...props} />;
      throw error;
    }
  }
  return (
    <View title={formatText("log-in")}>
      <Form
        button={formatText("log-in")}
        onSubmit={(getValue) => submit(getValue("email"), getValue("current-password"))}
      >
        <AddressField defaultValue={loginHint} />
        <PasswordField />
      </Form>
      <p class="links">
        <a href={getPagePath("forgot-password", returnPath)}>{formatText("forgot-password")}</a>
        <a href={getPagePath("sign-up", returnPath)}>{formatText("sign-up")}</a>
      </p>
    </View>
  );
}

/** The service sees no failed login, so support staff depend on this report. */
function reportFailure(email: string, error: unknown): void {
  if (!(error instanceof SplitpassError)) return;
  const failure = error.code === "invalid_credentials" ? "wrong_password" : error.code;
  if (failure === "wrong_password" || failure === "throttled" || failure === "unavailable") {
    post("report", { email, failure }).catch(() => undefined);
  }
}

export function SignUpPage({ returnPath }: Props) {
  return (
    <View title={formatText("sign-up")}>
      <p>{formatText("sign-up-text")}</p>
      <Form
        button={formatText("send-link")}
        onSubmit={(getValue) => requestLink("sign-up", getValue("email"), returnPath)}
      >
        <AddressField />
      </Form>
      <a href={returnPath}>{formatText("sign-up-has-account")}</a>
    </View>
  );
}

export function ForgotPasswordPage({ returnPath }: Props) {
  return (
    <View title={formatText("forgot-password")}>
      <p>{formatText("forgot-password-text")}</p>
      <Form
        button={formatText("send-link")}
        onSubmit={(getValue) => requestLink("forgot-password", getValue("email"), returnPath)}
      >
        <AddressField />
      </Form>
      <p class="links">
        <a href={getPagePath("recover", returnPath)}>{formatText("recover-link")}</a>
        <a href={returnPath}>{formatText("back-to-login")}</a>
      </p>
    </View>
  );
}

export function RecoverPage({ returnPath }: Props) {
  const lastReset = useRef<CompletedReset>(undefined);
  const { notice, recordFailure } = useNewCodeNotice();
  async function submit(getValue: (name: string) => string) {
    const email = getValue("email");
    const reset = await recover(
      email,
      getValue("code"),
      getValue("new-password"),
      lastReset.current,
    ).catch((error: unknown) => {
      recordFailure(error);
      throw error;
    });
    lastReset.current = reset;
    const newCode = { code: reset.recoveryCode, email };
    const result = await logInAfterReset(reset).catch((error: unknown) => {
      recordFailure(error, newCode);
      throw error;
    });
    if (!("refusal" in result)) return completeLogin(result, returnPath);
    const state = (
      <>
        <p>{IS_SET}</p>
        <NewCodeNotice {...newCode} />
      </>
    );
    if (result.refusal !== "suspended") {
      const LinkView =
        result.refusal === "new_password_required" ? NewPasswordView : ConfirmationView;
      return (
        <LinkView email={email} returnPath={returnPath}>
          {state}
        </LinkView>
      );
    }
    return (
      <View title={formatText("suspended-title")}>
        {state}
        <p>{formatText("suspended-text")}</p>
      </View>
    );
  }
  return (
    <View title={formatText("recover-title")}>
      {notice}
      <Form button={formatText("set-password")} onSubmit={submit}>
        <AddressField />
        <CodeField />
        <PasswordField isNew />
      </Form>
      <a href={getPagePath("forgot-password", returnPath)}>{formatText("recover-by-mail")}</a>
    </View>
  );
}

/** Support staff send a user here who has neither password nor code, if no ticket can reset them. */
export function RequestResetPage({ returnPath }: Props) {
  async function submit(email: string) {
    const { username, canRecover } = await post("recovery/start", { email });
    const { recoveryCode, resetKey } = (await loadClient()).requestReset(username);
    return (
      <View title={formatText("reset-key-title")}>
        <p>{formatText("reset-key-save-code")}</p>
        <CodeText code={recoveryCode} email={email} />
        <p>{formatText("reset-key-send")}</p>
        <code translate={false}>{resetKey}</code>
        <p>
          {renderText("reset-key-next", {
            link: (
              <a href={getPagePath(canRecover ? "recover" : "forgot-password", returnPath)}>
                {formatText("reset-key-next-link")}
              </a>
            ),
          })}
        </p>
      </View>
    );
  }
  return (
    <View title={formatText("request-reset-title")}>
      <p>{formatText("request-reset-text")}</p>
      <Form
        button={formatText("request-reset-button")}
        onSubmit={(getValue) => submit(getValue("email"))}
      >
        <AddressField />
      </Form>
    </View>
  );
}

export function ConfirmationView(props: Props & { email: string; children?: ComponentChildren }) {
  const { email, returnPath, children } = props;
  return (
    <View title={formatText("confirmation-title")}>
      {children}
      <p>{renderText("confirmation-text", { email: <b>{email}</b> })}</p>
      <Form
        button={formatText("send-link")}
        onSubmit={() => requestLink("login", email, returnPath)}
      />
    </View>
  );
}

function NewPasswordView(props: Props & { email: string; children?: ComponentChildren }) {
  const { email, returnPath, children } = props;
  return (
    <View title={formatText("new-password-required-title")}>
      {children}
      <p>{renderText("new-password-required-text", { email: <b>{email}</b> })}</p>
      <Form
        button={formatText("send-link")}
        onSubmit={() => requestLink("forgot-password", email, returnPath)}
      />
    </View>
  );
}

function continueLogin(result: LoginResult | Migration, email: string, returnPath: string) {
  if (!("ticket" in result)) return completeLogin(result, returnPath);
  const submit = async (password: string) => {
    await checkNewPassword(password, email);
    return completeLogin(await migrate(result, password), returnPath);
  };
  return (
    <View title={formatText("choose-new-password")}>
      <p>{formatText("unsupported-password-text")}</p>
      <Form
        button={formatText("set-password")}
        onSubmit={(getValue) => submit(getValue("new-password"))}
      >
        <AddressField value={email} />
        <PasswordField isNew />
      </Form>
    </View>
  );
}

function ThrottledView({
  email,
  password,
  returnPath,
}: Props & { email: string; password: string }) {
  async function submitCode(code: string) {
    const result = await logIn(email, password, { recoveryCode: code }).catch((error: unknown) => {
      // The operators answer a wrong code as they answer a right one whose attempts are used up.
      if (hasCode(error, "throttled")) {
        throw new FormError(formatText("throttled-wrong-code"));
      }
      return explainWrongCredentials(formatText("throttled-wrong-password"))(error);
    });
    return continueLogin(result, email, returnPath);
  }
  return (
    <View title={formatText("throttled-title")}>
      <p>{renderText("throttled-text", { email: <b>{email}</b> })}</p>
      <Form
        button={formatText("throttled-send-link")}
        onSubmit={() => requestLink("login", email, returnPath)}
      />
      <Form
        button={formatText("throttled-use-code")}
        variant="secondary"
        onSubmit={(getValue) => submitCode(getValue("code"))}
      >
        <CodeField />
      </Form>
      <a href={getPagePath("forgot-password", returnPath)}>{formatText("forgot-password")}</a>
    </View>
  );
}
