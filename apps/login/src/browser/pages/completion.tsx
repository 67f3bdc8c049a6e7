// The last views of the flows.

import type { VNode } from "preact";

import type { AccountSummary, MailKind } from "../../protocol.js";
import { post } from "../api.js";
import { Form, View } from "../components.js";
import { confirmRecoveryCode, type LoginResult } from "../flows.js";

/** Continues to `returnPath`, but first makes sure that the user has a recovery code. */
export function completeLogin(result: LoginResult, returnPath: string): VNode | string {
  const { account, recoveryCode } = result;
  const props = { account, returnPath };
  if (recoveryCode) return <RecoveryCodeView code={recoveryCode} {...props} />;
  const isReplacingCode = returnPath === "/account/recovery-code";
  return account.isCodeSaved || isReplacingCode ? returnPath : <MissingCodeView {...props} />;
}

export async function requestLink(kind: MailKind, email: string, returnPath: string) {
  await post("mail", { kind, email, returnPath });
  return <MailSentView email={email} isConditional={kind !== "sign-up"} />;
}

export function MailSentView({ email, isConditional }: { email: string; isConditional?: boolean }) {
  return (
    <View title="Check your e-mail">
      <p>
        {isConditional ? "If it has an account, we" : "We"} have sent a link to <b>{email}</b>. Open
        it in this browser within an hour.
      </p>
      <p>
        <small>If you asked several times, any link from the last hour works.</small>
      </p>
    </View>
  );
}

interface CodeProps {
  account: AccountSummary;
  returnPath: string;
}

function ConfirmCodeForm({ account, returnPath, button }: CodeProps & { button: string }) {
  return (
    <Form button={button} onSubmit={() => confirmRecoveryCode(account).then(() => returnPath)} />
  );
}

function RecoveryCodeView({ code, ...props }: CodeProps & { code: string }) {
  const fileText = `Recovery code of ${props.account.email} at ${location.host}\n\n${code}\n`;
  return (
    <View title="Save your recovery code">
      <p>
        It lets you choose a new password if you forget yours. Keep it secret, and apart from your
        password. Any earlier code no longer works.
      </p>
      <code translate={false}>{code}</code>
      <a download="recovery-code.txt" href={`data:text/plain,${encodeURIComponent(fileText)}`}>
        Download it as a file
      </a>
      <ConfirmCodeForm button="I have saved it" {...props} />
    </View>
  );
}

function MissingCodeView(props: CodeProps) {
  return (
    <View title="Do you have your recovery code?">
      <p>
        You have not confirmed that you saved your latest code. It was shown in another browser.
      </p>
      <ConfirmCodeForm button="I have it" {...props} />
      <p class="links">
        <a href="/account/recovery-code">Create a new code</a>
        <a href={props.returnPath}>Ask me next time</a>
      </p>
    </View>
  );
}
