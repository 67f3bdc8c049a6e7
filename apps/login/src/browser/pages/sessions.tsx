// The pages about applications' access: the list of sessions and grants, and the consent to a grant.

import type { ComponentChildren } from "preact";
import { useId } from "preact/hooks";

import type { ConsentRequest, ListedLogin, SessionList } from "../../protocol-sessions.js";
import { post } from "../api.js";
import { Form, View } from "../components.js";
import { useSession } from "../tab.js";
import { formatText, renderText } from "../texts.js";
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
    <View title={formatText("sessions-title")}>
      <h2>{formatText("sessions-browsers")}</h2>
      <ul class="sessions">
        {sessions.map(({ isCurrent, applications, ...login }) => (
          <Entry
            key={login.id}
            title={
              isCurrent ? formatText("sessions-this-browser") : formatText("sessions-other-browser")
            }
            {...login}
          >
            {applications.length > 0 && (
              <small>
                {formatText("sessions-used-with", { applications: applications.join(", ") })}
              </small>
            )}
            {!isCurrent && (
              <Form
                button={formatText("log-out")}
                variant="secondary"
                onSubmit={() => endSession(login.id)}
              />
            )}
          </Entry>
        ))}
      </ul>
      <h2>{formatText("sessions-grants")}</h2>
      {grants.length === 0 && <p>{formatText("sessions-no-grants")}</p>}
      <ul class="sessions">
        {grants.map(({ application, refreshTime, expiryTime, ...login }) => (
          <Entry key={login.id} title={application} {...login}>
            {refreshTime && (
              <small>
                {formatText("sessions-renewal-time", { time: formatTime(refreshTime) })}
              </small>
            )}
            <small>{formatText("sessions-expiry-time", { time: formatTime(expiryTime) })}</small>
            <Form
              button={formatText("sessions-end-grant")}
              variant="secondary"
              onSubmit={() => endSession(login.id)}
            />
          </Entry>
        ))}
      </ul>
      {isTruncated && <p class="notice">{formatText("sessions-truncated")}</p>}
      <h2>{formatText("resets-title")}</h2>
      <ProviderReset reset={providerReset} />
      <a href="/account">{formatText("back-to-account")}</a>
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
        <small>{formatText("sessions-login-time", { time: formatTime(loginTime) })}</small>
        {source && <small>{formatText("sessions-source", { source })}</small>}
        {children}
      </div>
    </li>
  );
}

function ProviderReset({ reset }: { reset: SessionList["providerReset"] }) {
  if (!reset) return <p id="provider-reset">{formatText("resets-none")}</p>;
  return (
    <p id="provider-reset">
      {formatText("resets-last", {
        time: reset.time ? formatTime(reset.time) : formatText("resets-date-unknown"),
      })}{" "}
      {reset.isCurrentPassword ? formatText("resets-is-current") : formatText("resets-is-replaced")}{" "}
      {formatText("resets-hint")}
    </p>
  );
}

export function ConsentPage({ application, email, requestId, returnPath }: ConsentRequest) {
  const answer = (isGranted: boolean) =>
    post("consent", { email, requestId, isGranted }).then(() => returnPath);
  return (
    <View title={formatText("consent-title", { application })}>
      <p>{renderText("consent-text", { email: <b>{email}</b> })}</p>
      <Form button={formatText("continue")} onSubmit={() => answer(true)} />
      <Form button={formatText("cancel")} variant="secondary" onSubmit={() => answer(false)} />
    </View>
  );
}
