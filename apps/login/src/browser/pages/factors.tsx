// The pages that list, add and remove second factors, and that raise a session's level.

import type { ComponentChildren } from "preact";

import type {
  FactorKind,
  FactorProof,
  FactorsPageData,
  FactorSummary,
  TotpSetup,
} from "../../protocol-factors.js";
import { explainInterruption, explainWrongCredentials, post } from "../api.js";
import { AddressField, Field, Form, PasswordField, View } from "../components.js";
import { startSession } from "../flows.js";
import { createPasskey } from "../passkeys.js";
import { useSession } from "../tab.js";
import { completeLogin } from "./completion.js";
import { ConfirmationView } from "./login.js";
import { ProofForms, TotpField } from "./second-factor.js";
import { formatText } from "../texts.js";

type Props = FactorsPageData & { returnPath: string };

const KIND_NAMES: Record<FactorKind, string> = {
  passkey: formatText("factor-passkey"),
  totp: formatText("factor-totp"),
  "backup-codes": formatText("factor-backup-codes"),
};
const MAX_NAME_LENGTH = 64;

export function FactorsPage(page: FactorsPageData) {
  useSession(page.account);
  const props = { ...page, returnPath: page.stepUp?.returnPath ?? "/account/factors" };
  return page.stepUp ? <StepUpView {...props} /> : <FactorListView {...props} />;
}

function FactorListView(props: Props) {
  const { factors } = props;
  const createCodes = async () => {
    const { backupCodes } = await post("account/factors/backup-codes", {
      username: props.account.username,
    }).catch(explainInterruption(formatText("state-backup-codes-may-be-replaced")));
    return <BackupCodesView codes={backupCodes} {...props} />;
  };
  return (
    <View title={formatText("factors-title")}>
      <p>{factors.length > 0 ? formatText("factors-text") : formatText("factors-none")}</p>
      {factors.length > 0 && (
        <ul class="factors">
          {factors.map((factor) => (
            <FactorItem key={factor.id} factor={factor} {...props} />
          ))}
        </ul>
      )}
      <AdditionForms kinds={["passkey", "totp"]} {...props} />
      {factors.length > 0 && (
        <Form
          button={formatText("backup-codes-create")}
          variant="secondary"
          onSubmit={async () => findPrerequisite(props) ?? createCodes()}
        />
      )}
      <a href="/account">{formatText("back-to-account")}</a>
    </View>
  );
}

function FactorItem({ factor, ...props }: Props & { factor: FactorSummary }) {
  const { kind, name, creationTime, useTime, codeCount } = factor;
  const formatDate = (time: number) =>
    new Date(time).toLocaleDateString(document.documentElement.lang);
  const label = name || KIND_NAMES[kind];
  const view = <RemovalView factor={factor} label={label} {...props} />;
  return (
    <li>
      <bdi>{label}</bdi>
      <small>
        {name && `${KIND_NAMES[kind]}. `}
        {codeCount !== null && `${formatText("factor-unused-count", { count: codeCount })} `}
        {formatText("factor-creation-date", { date: formatDate(creationTime) })}
        {useTime !== null && ` ${formatText("factor-use-date", { date: formatDate(useTime) })}`}
      </small>
      <Form
        button={formatText("factor-remove", { name: label })}
        variant="secondary"
        onSubmit={() => Promise.resolve(findPrerequisite(props, kind) ?? view)}
      />
    </li>
  );
}

function RemovalView(props: Props & { factor: FactorSummary; label: string }) {
  const { account, factors, factor, label, returnPath } = props;
  const isLast = factors.every(({ id, kind }) => id === factor.id || kind === "backup-codes");
  async function submit() {
    await post("account/factors/remove", { username: account.username, id: factor.id });
    return returnPath;
  }
  return (
    <View title={formatText("factor-removal-title")}>
      <bdi>{label}</bdi>
      <p>
        {formatText("factor-removal-text")} {isLast && formatText("factor-removal-last")}
      </p>
      <Form button={formatText("factor-removal-confirm")} variant="danger" onSubmit={submit} />
      <a href={returnPath}>{formatText("factor-removal-cancel")}</a>
    </View>
  );
}

function StepUpView(props: Props) {
  const { account, factors, stepUp, returnPath } = props;
  const needsPasskey = stepUp?.acr === "phr";
  const declineLink = (
    <a href={returnPath.replace(/\?.*|$/, "/decline")}>{formatText("step-up-cancel")}</a>
  );
  if (factors.some(({ kind }) => kind === "passkey")) {
    return (
      <View title={formatText("step-up-passkey-title")}>
        <p>{formatText("step-up-passkey-text")}</p>
        <ProofForms
          prompt={{ username: account.username, kinds: ["passkey"] }}
          onSession={() => Promise.resolve(returnPath)}
        />
        {declineLink}
      </View>
    );
  }
  return (
    <View title={formatText("step-up-add-title")}>
      <p>{needsPasskey ? formatText("step-up-passkey-text") : formatText("step-up-add-text")}</p>
      <AdditionForms kinds={needsPasskey ? ["passkey"] : ["passkey", "totp"]} {...props} />
      {declineLink}
    </View>
  );
}

function AdditionForms({ kinds, ...props }: Props & { kinds: FactorKind[] }) {
  async function startTotp() {
    const request = { username: props.account.username, kind: "totp" } as const;
    const { ceremony, setup } = await post("account/factors/start", request);
    return <TotpView ceremony={ceremony} setup={setup as TotpSetup} {...props} />;
  }
  const passkeyView = <PasskeyView {...props} />;
  return (
    <>
      <Form
        button={formatText("passkey-add")}
        onSubmit={() => Promise.resolve(findPrerequisite(props, "passkey") ?? passkeyView)}
      />
      {kinds.includes("totp") && (
        <Form
          button={formatText("totp-add")}
          variant="secondary"
          onSubmit={async () => findPrerequisite(props, "totp") ?? startTotp()}
        />
      )}
    </>
  );
}

/** Returns the view that must precede a change, such as one to a factor of `kind`. A link includes a login. */
function findPrerequisite(props: Props, kind?: FactorKind) {
  const { account, isLoginFresh, kindsNeedingLink, returnPath } = props;
  if (kind && kindsNeedingLink.includes(kind)) {
    return <ConfirmationView email={account.email} returnPath={returnPath} />;
  }
  if (isLoginFresh) return undefined;
  async function submit(password: string) {
    const login = startSession(account.username, password);
    const result = await login.catch(explainWrongCredentials(formatText("error-wrong-password")));
    return completeLogin(result, returnPath);
  }
  return (
    <View title={formatText("fresh-login-title")}>
      <p>{formatText("fresh-login-text")}</p>
      <Form
        button={formatText("log-in")}
        onSubmit={(getValue) => submit(getValue("current-password"))}
      >
        <AddressField value={account.email} />
        <PasswordField />
      </Form>
      <a href={returnPath}>{formatText("go-back")}</a>
    </View>
  );
}

interface EnrollmentProps extends Props {
  title: string;
  /** Gets the form's values. */
  createProof: (getValue: (name: string) => string) => Promise<FactorProof & { ceremony: string }>;
  children: ComponentChildren;
}

function EnrollmentView({ title, createProof, children, ...props }: EnrollmentProps) {
  const { account, returnPath } = props;
  async function submit(getValue: (name: string) => string) {
    const request = { username: account.username, name: getValue("name") };
    const { backupCodes } = await post("account/factors/add", {
      ...request,
      ...(await createProof(getValue)),
    }).catch(explainInterruption(formatText("state-factor-may-be-added")));
    return backupCodes ? <BackupCodesView codes={backupCodes} {...props} /> : returnPath;
  }
  const input = { name: "name", required: false, maxLength: MAX_NAME_LENGTH, autocomplete: "off" };
  return (
    <View title={title}>
      <Form button={formatText("factor-add")} onSubmit={submit}>
        {children}
        <Field
          label={formatText("factor-name-label")}
          hint={formatText("factor-name-hint")}
          input={input}
        />
      </Form>
      <a href={returnPath}>{formatText("go-back")}</a>
    </View>
  );
}

function PasskeyView(props: Props) {
  async function createProof() {
    const request = { username: props.account.username, kind: "passkey" } as const;
    const { ceremony, options } = await post("account/factors/start", request);
    return { ceremony, credential: await createPasskey(options as NonNullable<typeof options>) };
  }
  return (
    <EnrollmentView title={formatText("passkey-add")} createProof={createProof} {...props}>
      <p>{formatText("passkey-add-text")}</p>
    </EnrollmentView>
  );
}

function TotpView({ ceremony, setup, ...props }: Props & { ceremony: string; setup: TotpSetup }) {
  const { key, uri, qrPath, qrSize } = setup;
  return (
    <EnrollmentView
      title={formatText("totp-add")}
      createProof={(getValue) => Promise.resolve({ ceremony, code: getValue("code") })}
      {...props}
    >
      <p>{formatText("totp-add-text")}</p>
      {/* A QR code needs a margin of four modules. */}
      <svg
        class="qr"
        role="img"
        aria-label={formatText("totp-image")}
        viewBox={`-4 -4 ${qrSize + 8} ${qrSize + 8}`}
      >
        <path d={qrPath} />
      </svg>
      <code translate={false}>{key.replace(/.{4}(?=.)/g, "$& ")}</code>
      <a href={uri}>{formatText("totp-open-app")}</a>
      <TotpField />
    </EnrollmentView>
  );
}

function BackupCodesView({ codes, account, returnPath }: Props & { codes: string[] }) {
  const text = codes.join("\n");
  const heading = formatText("backup-codes-file", { email: account.email, host: location.host });
  const fileText = `${heading}\n\n${text}\n`;
  return (
    <View title={formatText("backup-codes-title")}>
      <p>{formatText("backup-codes-text")}</p>
      <code class="lines" translate={false}>
        {text}
      </code>
      <a download="backup-codes.txt" href={`data:text/plain,${encodeURIComponent(fileText)}`}>
        {formatText("backup-codes-download")}
      </a>
      <Form
        button={formatText("backup-codes-saved")}
        onSubmit={() => Promise.resolve(returnPath)}
      />
    </View>
  );
}
