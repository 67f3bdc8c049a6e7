// The pages about applications' access: the list of sessions and grants, and the consent to a grant.

import type { ComponentChildren } from "preact";
import { useContext, useId } from "preact/hooks";

import type { ConsentRequest, ListedLogin, SessionList } from "../../protocol-sessions.js";
import { post } from "../api.js";
import { Form, ServiceName, View } from "../components.js";
import { useSession } from "../tab.js";
import "./sessions.css";

function formatTime(time: number): string {
  const options = { dateStyle: "medium", timeStyle: "short" } as const;
  return new Date(time).toLocaleString(document.documentElement.lang, options);
}

export function SessionsPage({ list }: { list: SessionList }) {
  const { account, sessions, grants, isTruncated, providerReset } = list;
  useSession(account);
  const endSession = (id: string) =>
    post("account/end-session", { username: account.username, id }).then(() => "/account/sessions");
  return (
    <View title="Your sessions and applications">
      <h2>Browsers</h2>
      <ul class="sessions">
        {sessions.map(({ isCurrent, applications, ...login }) => (
          <Entry key={login.id} title={isCurrent ? "This browser" : "Another browser"} {...login}>
            {applications.length > 0 && <small>Used with {applications.join(", ")}</small>}
            {!isCurrent && (
              <Form button="Log out" variant="secondary" onSubmit={() => endSession(login.id)} />
            )}
          </Entry>
        ))}
      </ul>
      <h2>Applications that stay logged in</h2>
      {grants.length === 0 && <p>No application keeps access after you log out.</p>}
      <ul class="sessions">
        {grants.map(({ application, refreshTime, expiryTime, ...login }) => (
          <Entry key={login.id} title={application} {...login}>
            {refreshTime && <small>Last renewed: {formatTime(refreshTime)}</small>}
            <small>Expires: {formatTime(expiryTime)}</small>
            <Form button="End access" variant="secondary" onSubmit={() => endSession(login.id)} />
          </Entry>
        ))}
      </ul>
      {isTruncated && (
        <p class="notice">Older entries are not shown. Logging out everywhere also ends those.</p>
      )}
      <h2>Password resets</h2>
      <ProviderReset reset={providerReset} />
      <a href="/account">Back to your account</a>
    </View>
  );
}

function Entry(props: ListedLogin & { title: string; children: ComponentChildren }) {
  const { title, loginTime, source, children } = props;
  const id = useId();
  return (
    <li>
      <div role="group" aria-labelledby={id}>
        <b id={id}>{title}</b>
        <small>Logged in: {formatTime(loginTime)}</small>
        {source && <small>IP address: {source}</small>}
        {children}
      </div>
    </li>
  );
}

function ProviderReset({ reset }: { reset: SessionList["providerReset"] }) {
  const serviceName = useContext(ServiceName);
  if (!reset) return <p id="provider-reset">{serviceName} has never reset your password.</p>;
  return (
    <p id="provider-reset">
      Last reset by {serviceName}: {reset.time ? formatTime(reset.time) : "date unknown"}.{" "}
      {reset.isCurrentPassword
        ? "That reset set your current password."
        : "Your password has changed since."}{" "}
      A reset by e-mailed link counts too. If you did not ask for it, contact support.
    </p>
  );
}

export function ConsentPage({ application, email, requestId, returnPath }: ConsentRequest) {
  const answer = (isGranted: boolean) =>
    post("consent", { email, requestId, isGranted }).then(() => returnPath);
  return (
    <View title={`Continue to ${application}?`}>
      <p>
        It will stay logged in as <b>{email}</b>, even after you log out in this browser. Continue
        only if you have just opened it.
      </p>
      <Form button="Continue" onSubmit={() => answer(true)} />
      <Form button="Cancel" variant="secondary" onSubmit={() => answer(false)} />
    </View>
  );
}
