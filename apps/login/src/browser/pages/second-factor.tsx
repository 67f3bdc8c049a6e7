// The second step of a login.

import type { ComponentChildren, VNode } from "preact";
import { useLayoutEffect } from "preact/hooks";

import type { FactorPrompt, FactorProof } from "../../protocol-factors.js";
import { type AccountSummary, getPagePath } from "../../protocol.js";
import { explainInterruption, post } from "../api.js";
import { Field, Form, View } from "../components.js";
import { signWithPasskey } from "../passkeys.js";
import { announceSession } from "../tab.js";
import { formatText } from "../texts.js";

interface Props {
  prompt: FactorPrompt;
  /** Returns what follows the accepted proof. */
  onSession: (account: AccountSummary) => Promise<VNode | string>;
  children?: ComponentChildren;
}

export function SecondFactorView(props: Props & { returnPath: string }) {
  // A phone may reload the tab while its user reads a code in another app.
  useLayoutEffect(() => {
    history.replaceState(null, "", getPagePath("second-factor", props.returnPath));
  }, [props.returnPath]);
  return (
    <View title={formatText("second-factor-title")}>
      {props.children}
      <ProofForms {...props} />
      <p>
        <small>{formatText("second-factor-lost")}</small>
      </p>
      <a href={props.returnPath}>{formatText("go-back")}</a>
    </View>
  );
}

/** Has a form for each kind of factor that the prompt lists. */
export function ProofForms({ prompt: { username, kinds }, onSession }: Props) {
  async function submitProof(proof: FactorProof) {
    const account = await post("factor/verify", { username, ...proof }).catch(
      explainInterruption(formatText("state-code-may-be-used")),
    );
    announceSession(account);
    return onSession(account);
  }
  async function submitPasskey() {
    const { ceremony, options } = await post("factor/challenge", { username });
    return submitProof({ ceremony, credential: await signWithPasskey(options) });
  }
  const submitCode = (getValue: (name: string) => string) =>
    submitProof({ code: getValue("code") });
  const hasPasskey = kinds.includes("passkey");
  return (
    <>
      {hasPasskey && <Form button={formatText("passkey-use")} onSubmit={submitPasskey} />}
      {kinds.includes("totp") && (
        <Form
          button={formatText("continue")}
          variant={hasPasskey ? "secondary" : "primary"}
          onSubmit={submitCode}
        >
          <TotpField />
        </Form>
      )}
      {kinds.includes("backup-codes") && (
        <details open={kinds.length === 1}>
          <summary>{formatText("backup-code-choose")}</summary>
          <Form button={formatText("backup-code-use")} variant="secondary" onSubmit={submitCode}>
            <Field
              label={formatText("backup-code-label")}
              input={{ name: "code", autocomplete: "off" }}
            />
          </Form>
        </details>
      )}
    </>
  );
}

export function TotpField() {
  const input = { name: "code", autocomplete: "one-time-code", inputMode: "numeric" };
  return <Field label={formatText("totp-label")} input={input} />;
}
