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

type Props = FactorsPageData & { returnPath: string };

const KIND_NAMES: Record<FactorKind, string> = {
  passkey: "Passkey or security key",
  totp: "Authenticator app",
  "backup-codes": "Backup codes",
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
    }).catch(explainInterruption("Your earlier backup codes may no longer work."));
    return <BackupCodesView codes={backupCodes} {...props} />;
  };
  return (
    <View title="Second factors">
      <p>
        {factors.length > 0
          ? "Each login needs your password and one of these."
          : "With a second factor, your password alone no longer opens your account."}
      </p>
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
          button="Create new backup codes"
          variant="secondary"
          onSubmit={async () => findPrerequisite(props) ?? createCodes()}
        />
      )}
      <a href="/account">Back to your account</a>
    </View>
  );
}

function FactorItem({ factor, ...props }: Props & { factor: FactorSummary }) {
  const { kind, name, creationTime, useTime, codeCount } = factor;
  const formatDate = (time: number) => new Date(time).toLocaleDateString();
  const label = name || KIND_NAMES[kind];
  const view = <RemovalView factor={factor} label={label} {...props} />;
  return (
    <li>
      <bdi>{label}</bdi>
      <small>
        {name && `${KIND_NAMES[kind]}. `}
        {codeCount !== null && `Unused: ${codeCount}. `}
        Added on {formatDate(creationTime)}.
        {useTime !== null && ` Last used on ${formatDate(useTime)}.`}
      </small>
      <Form
        button={`Remove ${label}`}
        variant="secondary"
        onSubmit={() => Promise.resolve(findPrerequisite(props) ?? view)}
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
    <View title="Remove this factor?">
      <bdi>{label}</bdi>
      <p>
        All of your other sessions will end.{" "}
        {isLast && "Your backup codes go with it, and your password alone will log you in."}
      </p>
      <Form button="Remove it" variant="danger" onSubmit={submit} />
      <a href={returnPath}>Keep it</a>
    </View>
  );
}

function StepUpView(props: Props) {
  const { account, factors, stepUp, returnPath } = props;
  const needsPasskey = stepUp?.acr === "phr";
  const declineLink = <a href={returnPath.replace(/\?.*|$/, "/decline")}>Cancel the login</a>;
  if (factors.some(({ kind }) => kind === "passkey")) {
    return (
      <View title="Use your passkey">
        <p>This application needs a passkey or a security key.</p>
        <ProofForms
          prompt={{ username: account.username, kinds: ["passkey"] }}
          onSession={() => Promise.resolve(returnPath)}
        />
        {declineLink}
      </View>
    );
  }
  return (
    <View title="Add a second factor">
      <p>
        {needsPasskey
          ? "This application needs a passkey or a security key."
          : "This application needs a second factor beside your password."}
      </p>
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
        button="Add a passkey or security key"
        onSubmit={() => Promise.resolve(findPrerequisite(props, "passkey") ?? passkeyView)}
      />
      {kinds.includes("totp") && (
        <Form
          button="Add an authenticator app"
          variant="secondary"
          onSubmit={async () => findPrerequisite(props, "totp") ?? startTotp()}
        />
      )}
    </>
  );
}

/** Returns the view that must precede a change, or the addition of `kind`. A link includes a login. */
function findPrerequisite(props: Props, kind?: FactorKind) {
  const { account, isLoginFresh, kindsNeedingLink, returnPath } = props;
  if (kind && kindsNeedingLink.includes(kind)) {
    return <ConfirmationView email={account.email} returnPath={returnPath} />;
  }
  if (isLoginFresh) return undefined;
  async function submit(password: string) {
    const login = startSession(account.username, password);
    const result = await login.catch(explainWrongCredentials("The password is wrong."));
    return completeLogin(result, returnPath);
  }
  return (
    <View title="Log in again">
      <p>A change of your second factors needs a fresh login.</p>
      <Form button="Log in" onSubmit={(getValue) => submit(getValue("current-password"))}>
        <AddressField value={account.email} />
        <PasswordField />
      </Form>
      <a href={returnPath}>Go back</a>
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
    }).catch(explainInterruption("The factor may have been added, so keep it."));
    return backupCodes ? <BackupCodesView codes={backupCodes} {...props} /> : returnPath;
  }
  const input = { name: "name", required: false, maxLength: MAX_NAME_LENGTH, autocomplete: "off" };
  return (
    <View title={title}>
      <Form button="Add it" onSubmit={submit}>
        {children}
        <Field label="Name" hint="Optional. It tells your factors apart." input={input} />
      </Form>
      <a href={returnPath}>Go back</a>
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
    <EnrollmentView title="Add a passkey or security key" createProof={createProof} {...props}>
      <p>Your browser will ask where to keep it.</p>
    </EnrollmentView>
  );
}

function TotpView({ ceremony, setup, ...props }: Props & { ceremony: string; setup: TotpSetup }) {
  const { key, uri, qrPath, qrSize } = setup;
  return (
    <EnrollmentView
      title="Add an authenticator app"
      createProof={(getValue) => Promise.resolve({ ceremony, code: getValue("code") })}
      {...props}
    >
      <p>Scan this image with the app, or enter the key below it.</p>
      {/* A QR code needs a margin of four modules. */}
      <svg class="qr" role="img" aria-label="QR code" viewBox={`-4 -4 ${qrSize + 8} ${qrSize + 8}`}>
        <path d={qrPath} />
      </svg>
      <code translate={false}>{key.replace(/.{4}(?=.)/g, "$& ")}</code>
      <a href={uri}>Open an app on this device</a>
      <TotpField />
    </EnrollmentView>
  );
}

function BackupCodesView({ codes, account, returnPath }: Props & { codes: string[] }) {
  const text = codes.join("\n");
  const fileText = `Backup codes of ${account.email} at ${location.host}\n\n${text}\n`;
  return (
    <View title="Save your backup codes">
      <p>
        Each replaces your second factor for one login. Keep them apart from your password. This
        page shows them only once, and any earlier ones no longer work.
      </p>
      <code class="lines" translate={false}>
        {text}
      </code>
      <a download="backup-codes.txt" href={`data:text/plain,${encodeURIComponent(fileText)}`}>
        Download them as a file
      </a>
      <Form button="I have saved them" onSubmit={() => Promise.resolve(returnPath)} />
    </View>
  );
}
