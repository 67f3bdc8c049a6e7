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

interface Props {
  account: AccountSummary;
}

const ACTIONS = {
  password: { title: "Change your password", ActionForm: PasswordForm },
  address: { title: "Change your e-mail address", ActionForm: AddressForm },
  "recovery-code": { title: "Create a new recovery code", ActionForm: RecoveryCodeForm },
  delete: { title: "Delete your account", ActionForm: DeleteForm },
};

function explainWrongPassword(error: unknown, message = "The password is wrong."): never {
  if (hasCode(error, "invalid_credentials")) throw new FormError(message);
  return explainThrottling('choose a new one with "Forgot your password?"')(error);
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
        <a href="/account">Back to your account</a>
        <a href="/forgot-password">Forgot your password?</a>
      </p>
    </View>
  );
}

function Overview({ account, application }: Props & { application?: Application }) {
  const submit = (isEverywhere: boolean) =>
    logOut(isEverywhere, account.username).then(() => "/logged-out");
  return (
    <View title="Your account">
      <p>
        You are logged in as <b>{account.email}</b>.
      </p>
      {application && (
        <p>
          <a href={application.url}>Continue to {application.name}</a>
        </p>
      )}
      {!isCodeSettled(account) && <p class="notice">{describeUnsettledCode(account)}</p>}
      <ul class="menu">
        <li>
          <a href="/account/sessions">Your sessions and applications</a>
        </li>
        <li>
          <a href="/account/factors">Second factors</a>
        </li>
        {Object.entries(ACTIONS).map(([action, { title }]) => (
          <li key={action}>
            <a href={`/account/${action}`}>{title}</a>
          </li>
        ))}
      </ul>
      <Form button="Log out" onSubmit={() => submit(false)} />
      <Form button="Log out everywhere" variant="secondary" onSubmit={() => submit(true)} />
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
        sentChange.current = { password: newPassword, state: "Your password may have changed." };
        explainInterruption(sentChange.current.state)(error);
      }
      explainWrongPassword(error, "The current password is wrong.");
    });
    sentChange.current = { password: newPassword, state: "Your password was changed." };
    return startSession(username, newPassword).catch(explainFailedLogin(sentChange.current.state));
  }

  async function submit(getValue: (name: string) => string) {
    const result = await changePassword(getValue("current-password"), getValue("new-password"));
    const view = (
      <View title="Your password was changed">
        <p>All of your other sessions have ended. Your recovery code stays the same.</p>
        <a href="/account">Back to your account</a>
      </View>
    );
    if (!("factorPrompt" in result)) return view;
    return (
      <SecondFactorView
        prompt={result.factorPrompt}
        returnPath="/account"
        onSession={() => Promise.resolve(view)}
      >
        <p>Your password was changed.</p>
      </SecondFactorView>
    );
  }

  return (
    <Form button="Change the password" onSubmit={submit}>
      <AddressField value={email} />
      <PasswordField label="Current password" />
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
      button="Send the link"
      onSubmit={(getValue) => submit(getValue("email"), getValue("current-password"))}
    >
      <p>The change takes effect when you open the link that we send to the new address.</p>
      <AddressField label="New e-mail address" />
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
    <Form button="Create the code" onSubmit={(getValue) => submit(getValue("current-password"))}>
      <p>Your current code will stop working.</p>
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
        const explainUncertainty = explainInterruption("Your account may have been deleted.");
        const query = post("account/deletion-outcome", { deletionId: deletionId.current });
        if ((await query.catch(explainUncertainty)).isDeleted) return;
        // The service may yet execute a request that has timed out.
        if (isInterruption(error)) explainUncertainty(error);
      }
      explainWrongPassword(error);
    });
    announceSession(null);
    return (
      <View title="Your account was deleted">
        <p>You can close this page.</p>
      </View>
    );
  }
  return (
    <Form
      button="Delete the account"
      variant="danger"
      onSubmit={(getValue) => submit(getValue("current-password"))}
    >
      <p>
        This cannot be undone. You will lose access to every application that uses this account.
      </p>
      <AddressField value={email} />
      <PasswordField />
    </Form>
  );
}
