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
import { formatText, renderText } from "../texts.js";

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
    ? formatText("code-outcome-unknown")
    : formatText("code-unconfirmed");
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
  return explainInterruption(formatText("state-link-may-be-unsent"))(error);
}

export async function requestLink(kind: MailKind, email: string, returnPath: string) {
  await post("mail", { kind, email, returnPath }).catch(explainUnsentLink);
  return <MailSentView email={email} returnPath={returnPath} />;
}

export function MailSentView(props: { email: string; returnPath: string }) {
  const { email, returnPath } = props;
  return (
    <View title={formatText("mail-sent-title")}>
      <p>{renderText("mail-sent-text", { email: <b>{email}</b> })}</p>
      <p>
        <small>{formatText("mail-sent-hint")}</small>
      </p>
      <a href={returnPath}>{formatText("go-back")}</a>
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
  const { host } = location;
  const heading = email
    ? formatText("code-file-with-address", { email, host })
    : formatText("code-file", { host });
  const fileText = `${heading}\n\n${code}\n`;
  return (
    <>
      <code translate={false}>{code}</code>
      <a download="recovery-code.txt" href={`data:text/plain,${encodeURIComponent(fileText)}`}>
        {formatText("code-download")}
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
      <p>{mayBeReplaced ? formatText("code-may-be-replaced") : formatText("code-new")}</p>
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
    <View title={formatText("code-title")}>
      <p>{formatText("code-text")}</p>
      <CodeText code={code} email={props.account.email} />
      <ConfirmCodeForm button={formatText("code-saved")} code={code} {...props} />
    </View>
  );
}

function MissingCodeView(props: CodeProps) {
  const { account } = props;
  useSession({ username: account.username });
  return (
    <View title={formatText("code-missing-title")}>
      <p>
        {describeUnsettledCode(account)} {formatText("code-missing-text")}
      </p>
      {account.codeSerial === account.latestCodeSerial && (
        <ConfirmCodeForm button={formatText("code-missing-confirm")} {...props} />
      )}
      <p class="links">
        <a href="/account/recovery-code">{formatText("code-missing-create")}</a>
        <a href={props.returnPath}>{formatText("code-missing-postpone")}</a>
      </p>
    </View>
  );
}
