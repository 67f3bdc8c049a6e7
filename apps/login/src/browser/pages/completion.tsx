// The last views of the flows.

import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";

import type { FactorPrompt } from "../../protocol-factors.js";
import { type AccountSummary, isCodeSettled, type MailKind } from "../../protocol.js";
import { explainInterruption, hasCode, post } from "../api.js";
import { Form, View } from "../components.js";
import { confirmRecoveryCode, type LoginResult, mayHaveSetPassword } from "../flows.js";
import { keepCode, loadKeptCode, useSession } from "../tab.js";
import { SecondFactorView } from "./second-factor.js";

/** Continues to `returnPath`, but first gets any second factor, and has a recovery code saved. */
export async function completeLogin(
  result: LoginResult,
  returnPath: string,
): Promise<VNode | string> {
  const { recoveryCode } = result;
  if ("factorPrompt" in result) {
    return <SecondFactorPage prompt={result.factorPrompt} {...{ recoveryCode, returnPath }} />;
  }
  if (recoveryCode) {
    // The code is the account's current one, so no earlier request has created a newer one.
    const account = { ...result.account, codeSerial: result.account.latestCodeSerial };
    await keepCode(recoveryCode, account, returnPath);
    return <RecoveryCodeView code={recoveryCode} account={account} returnPath={returnPath} />;
  }
  if (isCodeSettled(result.account)) return result.location ?? returnPath;
  if (returnPath === "/account/recovery-code") return returnPath;
  return <MissingCodeView account={result.account} returnPath={returnPath} />;
}

/** It shows a new `recoveryCode` at once, because the user may have no factor at hand. */
export function SecondFactorPage(props: {
  prompt: FactorPrompt;
  returnPath: string;
  recoveryCode?: string;
}) {
  const { recoveryCode, returnPath } = props;
  const onSession = (account: AccountSummary) =>
    completeLogin({ account, recoveryCode }, returnPath);
  return (
    <SecondFactorView onSession={onSession} {...props}>
      {recoveryCode && <NewCodeNotice code={recoveryCode} />}
    </SecondFactorView>
  );
}

/** Returns why the user may lack the current recovery code, unless `isCodeSettled(account)`. */
export function describeUnsettledCode({ codeSerial, latestCodeSerial }: AccountSummary): string {
  return codeSerial < latestCodeSerial
    ? "A new recovery code was requested, and it is unknown whether it was created. An earlier code may no longer work."
    : "You have not confirmed that you saved your recovery code.";
}

/** What a reload of `RecoveryCodeView` shows. */
export function SaveCodePage(props: CodeProps) {
  const [view, setView] = useState<VNode | null>(null);
  useEffect(() => {
    void loadKeptCode(props.account).then((kept) =>
      setView(kept ? <RecoveryCodeView {...props} {...kept} /> : <MissingCodeView {...props} />),
    );
  }, [props]);
  return view;
}

export function explainUnsentLink(error: unknown): never {
  if (hasCode(error, "rate_limited")) throw error;
  return explainInterruption("The link may not have been sent.")(error);
}

export async function requestLink(kind: MailKind, email: string, returnPath: string) {
  await post("mail", { kind, email, returnPath }).catch(explainUnsentLink);
  return <MailSentView email={email} returnPath={returnPath} />;
}

export function MailSentView(props: { email: string; returnPath: string }) {
  const { email, returnPath } = props;
  return (
    <View title="Check your e-mail">
      <p>
        We have sent a link to <b>{email}</b>. Open it in this browser within an hour.
      </p>
      <p>
        <small>If you asked several times, any link from the last hour works.</small>
      </p>
      <a href={returnPath}>Go back</a>
    </View>
  );
}

interface CodeProps {
  account: AccountSummary;
  returnPath: string;
}

function ConfirmCodeForm(props: CodeProps & { button: string; code?: string }) {
  const { account, returnPath, button, code } = props;
  const submit = () => confirmRecoveryCode(account, code).then(() => returnPath);
  return <Form button={button} onSubmit={submit} />;
}

export function CodeText({ code, email }: { code: string; email?: string }) {
  const fileText = `Recovery code${email ? ` of ${email}` : ""} at ${location.host}\n\n${code}\n`;
  return (
    <>
      <code translate={false}>{code}</code>
      <a download="recovery-code.txt" href={`data:text/plain,${encodeURIComponent(fileText)}`}>
        Download it as a file
      </a>
    </>
  );
}

export interface NewCode {
  code: string;
  email?: string;
  /** Whether a later write has an unknown outcome. */
  mayBeReplaced?: boolean;
}

/** A form that has created a recovery code shows it while the login that follows fails. */
export function NewCodeNotice({ code, email, mayBeReplaced }: NewCode) {
  return (
    <>
      <p>
        {mayBeReplaced
          ? "A later submission may have replaced this recovery code. Keep it until this page shows a newer one."
          : "Save this new recovery code. Any earlier one no longer works."}
      </p>
      <CodeText code={code} email={email} />
    </>
  );
}

/** Returns a form's `NewCodeNotice`, and the function that each failed submission must call. */
export function useNewCodeNotice() {
  const [newCode, setNewCode] = useState<NewCode>();
  function recordFailure(error: unknown, createdCode?: NewCode): void {
    if (createdCode) setNewCode(createdCode);
    else if (mayHaveSetPassword(error)) setNewCode((it) => it && { ...it, mayBeReplaced: true });
  }
  return { notice: newCode && <NewCodeNotice {...newCode} />, recordFailure };
}

function RecoveryCodeView({ code, ...props }: CodeProps & { code: string }) {
  useSession({ username: props.account.username });
  return (
    <View title="Save your recovery code">
      <p>
        It lets you choose a new password if you forget yours. Keep it secret, and apart from your
        password. Any earlier code no longer works.
      </p>
      <CodeText code={code} email={props.account.email} />
      <ConfirmCodeForm button="I have saved it" code={code} {...props} />
    </View>
  );
}

function MissingCodeView(props: CodeProps) {
  const { account } = props;
  useSession({ username: account.username });
  return (
    <View title="Do you have your recovery code?">
      <p>{describeUnsettledCode(account)} This page cannot show the code.</p>
      {account.codeSerial === account.latestCodeSerial && (
        <ConfirmCodeForm button="I have it" {...props} />
      )}
      <p class="links">
        <a href="/account/recovery-code">Create a new code</a>
        <a href={props.returnPath}>Ask me next time</a>
      </p>
    </View>
  );
}
