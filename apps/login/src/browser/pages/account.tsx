// The pages for a user who is logged in.

import { useRef } from "preact/hooks";

import {
  type AccountAction,
  type AccountSummary,
  type Application,
  isCodeSettled,
} from "../../protocol.js";
import {
  explainFailedLogin,
  explainInterruption,
  explainThrottling,
  FormError,
  hasCode,
  isInterruption,
  post,
} from "../api.js";
import { AddressField, Form, PasswordField, View } from "../components.js";
import {
  checkNewPassword,
  loadClient,
  logOut,
  provePassword,
  replaceRecoveryCode,
  startSession,
} from "../flows.js";
import { announceSession, useSession } from "../tab.js";
import {
  completeLogin,
  describeUnsettledCode,
  explainUnsentLink,
  MailSentView,
} from "./completion.js";
import { ConfirmationView } from "./login.js";
import { SecondFactorView } from "./second-factor.js";
import { formatText, renderText } from "../texts.js";

interface Props {
  account: AccountSummary;
}

const ACTIONS = {
  password: { title: formatText("change-password-title"), ActionForm: PasswordForm },
  address: { title: formatText("change-address-title"), ActionForm: AddressForm },
  "recovery-code": { title: formatText("change-code-title"), ActionForm: RecoveryCodeForm },
  delete: { title: formatText("delete-title"), ActionForm: DeleteForm },
};

function explainWrongPassword(error: unknown, message = formatText("error-wrong-password")): never {
  if (hasCode(error, "invalid_credentials")) throw new FormError(message);
  return explainThrottling(formatText("alternative-reset"))(error);
}

export function AccountPage(
  props: Props & { action?: AccountAction; needsLink: boolean; application?: Application },
) {
  const { account, action, needsLink, application } = props;
  useSession(account);
  if (!action) return <Overview account={account} application={application} />;
  if (needsLink)
    return <ConfirmationView email={account.email} returnPath={`/account/${action}`} />;
  const { title, ActionForm } = ACTIONS[action];
  return (
    <View title={title}>
      <ActionForm account={account} />
      <p class="links">
        <a href="/account">{formatText("back-to-account")}</a>
        <a href="/forgot-password">{formatText("forgot-password")}</a>
      </p>
    </View>
  );
}

function Overview({ account, application }: Props & { application?: Application }) {
  const submit = (isEverywhere: boolean) =>
    logOut(isEverywhere, account.username).then(() => "/logged-out");
  return (
    <View title={formatText("account-title")}>
      <p>{renderText("account-text", { email: <b>{account.email}</b> })}</p>
      {application && (
        <p>
          <a href={application.url}>
            {formatText("account-continue", { application: application.name })}
          </a>
        </p>
      )}
      {!isCodeSettled(account) && <p class="notice">{describeUnsettledCode(account)}</p>}
      <ul class="menu">
        <li>
          <a href="/account/sessions">{formatText("sessions-title")}</a>
        </li>
        <li>
          <a href="/account/factors">{formatText("factors-title")}</a>
        </li>
        {Object.entries(ACTIONS).map(([action, { title }]) => (
          <li key={action}>
            <a href={`/account/${action}`}>{title}</a>
          </li>
        ))}
      </ul>
      <Form button={formatText("log-out")} onSubmit={() => submit(false)} />
      <Form
        button={formatText("account-log-out-everywhere")}
        variant="secondary"
        onSubmit={() => submit(true)}
      />
    </View>
  );
}

function PasswordForm({ account: { email, username } }: Props) {
  /** A change that has taken effect, or may have. */
  const sentChange = useRef<{ password: string; state: string }>(undefined);

  async function changePassword(oldPassword: string, newPassword: string) {
    if (sentChange.current?.password === newPassword) {
      try {
        return await startSession(username, newPassword);
      } catch (error) {
        if (!hasCode(error, "invalid_credentials")) {
          explainInterruption(sentChange.current.state)(error);
        }
      }
    }
    await checkNewPassword(newPassword, email, oldPassword);
    const options = await post("account/change-ticket", { username });
    const client = await loadClient();
    await client.changePassword(username, oldPassword, newPassword, options).catch((error) => {
      if (hasCode(error, "outcome_unknown")) {
        sentChange.current = {
          password: newPassword,
          state: formatText("state-password-may-be-changed"),
        };
        explainInterruption(sentChange.current.state)(error);
      }
      explainWrongPassword(error, formatText("error-wrong-current-password"));
    });
    sentChange.current = { password: newPassword, state: formatText("state-password-changed") };
    return startSession(username, newPassword).catch(explainFailedLogin(sentChange.current.state));
  }

  async function submit(getValue: (name: string) => string) {
    const result = await changePassword(getValue("current-password"), getValue("new-password"));
    const view = (
      <View title={formatText("change-password-done-title")}>
        <p>{formatText("change-password-done-text")}</p>
        <a href="/account">{formatText("back-to-account")}</a>
      </View>
    );
    if (!("factorPrompt" in result)) return view;
    return (
      <SecondFactorView
        prompt={result.factorPrompt}
        returnPath="/account"
        onSession={() => Promise.resolve(view)}
      >
        <p>{formatText("state-password-changed")}</p>
      </SecondFactorView>
    );
  }

  return (
    <Form button={formatText("change-password-button")} onSubmit={submit}>
      <AddressField value={email} />
      <PasswordField label={formatText("change-password-current")} />
      <PasswordField isNew />
    </Form>
  );
}

function AddressForm({ account: { username } }: Props) {
  async function submit(email: string, password: string) {
    const { proof } = await provePassword(username, password).catch(explainWrongPassword);
    await post("account/address", { ...proof, email }).catch(explainUnsentLink);
    return <MailSentView email={email} returnPath="/account" />;
  }
  return (
    <Form
      button={formatText("send-link")}
      onSubmit={(getValue) => submit(getValue("email"), getValue("current-password"))}
    >
      <p>{formatText("change-address-text")}</p>
      <AddressField label={formatText("change-address-label")} />
      <PasswordField />
    </Form>
  );
}

function RecoveryCodeForm({ account }: Props) {
  async function submit(password: string) {
    // A typo must not send the notice about a new code.
    const { username } = account;
    await provePassword(username, password).catch(explainWrongPassword);
    const { recoveryCode, codeSerial } = await replaceRecoveryCode(username, password);
    const updated = { ...account, latestCodeSerial: codeSerial };
    return completeLogin({ account: updated, recoveryCode }, "/account");
  }
  return (
    <Form
      button={formatText("change-code-button")}
      onSubmit={(getValue) => submit(getValue("current-password"))}
    >
      <p>{formatText("change-code-text")}</p>
      <AddressField value={account.email} />
      <PasswordField />
    </Form>
  );
}

function DeleteForm({ account: { email, username } }: Props) {
  /** Set once a request has been sent, whose response may be lost. */
  const deletionId = useRef<string>(undefined);

  async function deleteAccount(password: string): Promise<void> {
    const { proof } = await provePassword(username, password);
    deletionId.current ??= crypto.randomUUID();
    const options = await post("account/delete", { ...proof, deletionId: deletionId.current });
    // The account has ended. If this last step fails, the service's cleanup takes over.
    await (await loadClient()).delete(username, password, options).catch(console.warn);
  }

  async function submit(password: string) {
    await deleteAccount(password).catch(async (error: unknown) => {
      if (deletionId.current) {
        const explainUncertainty = explainInterruption(formatText("state-may-be-deleted"));
        const query = post("account/deletion-outcome", { deletionId: deletionId.current });
        if ((await query.catch(explainUncertainty)).isDeleted) return;
        // The service may yet execute a request that has timed out.
        if (isInterruption(error)) explainUncertainty(error);
      }
      explainWrongPassword(error);
    });
    announceSession(null);
    return (
      <View title={formatText("delete-done-title")}>
        <p>{formatText("close-page")}</p>
      </View>
    );
  }
  return (
    <Form
      button={formatText("delete-button")}
      variant="danger"
      onSubmit={(getValue) => submit(getValue("current-password"))}
    >
      <p>{formatText("delete-text")}</p>
      <AddressField value={email} />
      <PasswordField />
    </Form>
  );
}
