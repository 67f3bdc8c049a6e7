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

interface Props {
  returnPath: string;
}

export function LoginPage({
  returnPath,
  authorizationRequest,
}: Props & { authorizationRequest?: string }) {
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
    <View title="Log in">
      <Form
        button="Log in"
        onSubmit={(getValue) => submit(getValue("email"), getValue("current-password"))}
      >
        <AddressField />
        <PasswordField />
      </Form>
      <p class="links">
        <a href={getPagePath("forgot-password", returnPath)}>Forgot your password?</a>
        <a href={getPagePath("sign-up", returnPath)}>Create an account</a>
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
    <View title="Create an account">
      <p>We will send you a link to confirm your address. Then you choose a password.</p>
      <Form
        button="Send the link"
        onSubmit={(getValue) => requestLink("sign-up", getValue("email"), returnPath)}
      >
        <AddressField />
      </Form>
      <a href={returnPath}>I already have an account</a>
    </View>
  );
}

export function ForgotPasswordPage({ returnPath }: Props) {
  return (
    <View title="Forgot your password?">
      <p>We will send you a link to choose a new one.</p>
      <Form
        button="Send the link"
        onSubmit={(getValue) => requestLink("forgot-password", getValue("email"), returnPath)}
      >
        <AddressField />
      </Form>
      <p class="links">
        <a href={getPagePath("recover", returnPath)}>Use my recovery code</a>
        <a href={returnPath}>Back to login</a>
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
      <View title="This account is suspended">
        {state}
        <p>Then contact support.</p>
      </View>
    );
  }
  return (
    <View title="Use your recovery code">
      {notice}
      <Form button="Set the password" onSubmit={submit}>
        <AddressField />
        <CodeField />
        <PasswordField isNew />
      </Form>
      <a href={getPagePath("forgot-password", returnPath)}>Send me a link instead</a>
    </View>
  );
}

/** Support staff send a user here who has neither password nor code, if no ticket can reset them. */
export function RequestResetPage({ returnPath }: Props) {
  async function submit(email: string) {
    const { username, canRecover } = await post("recovery/start", { email });
    const { recoveryCode, resetKey } = (await loadClient()).requestReset(username);
    return (
      <View title="Send your reset key to support">
        <p>First save this new recovery code. Show it to nobody, not even to support.</p>
        <CodeText code={recoveryCode} email={email} />
        <p>Then send support this reset key, which is not secret.</p>
        <code translate={false}>{resetKey}</code>
        <p>
          When support has confirmed it,{" "}
          <a href={getPagePath(canRecover ? "recover" : "forgot-password", returnPath)}>
            use the new code
          </a>
          .
        </p>
      </View>
    );
  }
  return (
    <View title="Ask support for a reset">
      <p>Use this page if you have lost both your password and your recovery code.</p>
      <Form button="Create a reset key" onSubmit={(getValue) => submit(getValue("email"))}>
        <AddressField />
      </Form>
    </View>
  );
}

export function ConfirmationView(props: Props & { email: string; children?: ComponentChildren }) {
  const { email, returnPath, children } = props;
  return (
    <View title="Confirm that it is you">
      {children}
      <p>
        This step needs a link that we send to <b>{email}</b>.
      </p>
      <Form button="Send the link" onSubmit={() => requestLink("login", email, returnPath)} />
    </View>
  );
}

function NewPasswordView(props: Props & { email: string; children?: ComponentChildren }) {
  const { email, returnPath, children } = props;
  return (
    <View title="You need a new password">
      {children}
      <p>
        Others may know your password. To protect your account, choose a new one with a link that we
        send to <b>{email}</b>.
      </p>
      <Form
        button="Send the link"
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
    <View title="Choose a new password">
      <p>Your password is correct, but it has a length or a character that we no longer support.</p>
      <Form button="Set the password" onSubmit={(getValue) => submit(getValue("new-password"))}>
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
        throw new FormError(
          "The recovery code is wrong, or it has no attempts left. Check it, or ask for a link.",
        );
      }
      return explainWrongCredentials("The password was wrong. Reload the page to enter it again.")(
        error,
      );
    });
    return continueLogin(result, email, returnPath);
  }
  return (
    <View title="Too many wrong passwords">
      <p>
        Someone has tried too many passwords for <b>{email}</b>. To log in from this browser,
        confirm that the account is yours. A browser needs this once after each change of password.
      </p>
      <Form button="Send me a link" onSubmit={() => requestLink("login", email, returnPath)} />
      <Form
        button="Use the code"
        variant="secondary"
        onSubmit={(getValue) => submitCode(getValue("code"))}
      >
        <CodeField />
      </Form>
      <a href={getPagePath("forgot-password", returnPath)}>Forgot your password?</a>
    </View>
  );
}
