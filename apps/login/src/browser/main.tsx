import { render } from "preact";

import type { Page } from "../protocol.js";
import { setReturnPath } from "./api.js";
import { setRangeService } from "./breaches.js";
import { Flow, Form, View } from "./components.js";
import { loadClient, logOut } from "./flows.js";
import { pageData } from "./page-data.js";
import { AccountPage } from "./pages/account.js";
import { SaveCodePage, SecondFactorPage } from "./pages/completion.js";
import { FactorsPage } from "./pages/factors.js";
import { LinkPage } from "./pages/link.js";
import {
  ForgotPasswordPage,
  LoginPage,
  RecoverPage,
  RequestResetPage,
  SignUpPage,
} from "./pages/login.js";
import { ConsentPage, SessionsPage } from "./pages/sessions.js";
import { formatText } from "./texts.js";

function LogoutForm({ returnUrl = "/logged-out" }: { returnUrl?: string }) {
  return <Form button={formatText("log-out")} onSubmit={() => logOut().then(() => returnUrl)} />;
}

function renderPage(page: Page) {
  switch (page.name) {
    case "login":
      return <LoginPage {...page} />;
    case "sign-up":
      return <SignUpPage {...page} />;
    case "forgot-password":
      return <ForgotPasswordPage {...page} />;
    case "recover":
      return <RecoverPage {...page} />;
    case "request-reset":
      return <RequestResetPage {...page} />;
    case "save-code":
      return <SaveCodePage {...page} />;
    case "link":
      return <LinkPage />;
    case "account":
      return <AccountPage {...page} />;
    case "factors":
      return <FactorsPage {...page} />;
    case "second-factor":
      return <SecondFactorPage {...page} />;
    case "sessions":
      return <SessionsPage {...page} />;
    case "consent":
      return <ConsentPage {...page} />;
    case "logout":
      return (
        <View title={formatText("logout-title")}>
          <LogoutForm returnUrl={page.returnUrl} />
          <Form
            button={formatText("logout-cancel")}
            variant="secondary"
            onSubmit={() => Promise.resolve(page.returnUrl ?? "/account")}
          />
        </View>
      );
    case "logged-out":
      return (
        <View title={formatText("logged-out-title")}>
          <p>{formatText("close-page")}</p>
          <a href="/account">{formatText("log-in")}</a>
        </View>
      );
    case "message":
      return (
        <View title={formatText(page.title)}>
          <p>{formatText(page.text, { details: page.details ?? "" })}</p>
          {page.canLogOut && <LogoutForm />}
          <a href="/account">{formatText("go-to-account")}</a>
        </View>
      );
  }
}

const { serviceName, logoUrl, page, breachedPasswords } = pageData;
setRangeService(breachedPasswords);
setReturnPath("returnPath" in page ? page.returnPath : location.search);
// A reload must continue this request. It must not start another.
if (page.name === "login" && location.pathname.startsWith("/oidc/")) {
  history.replaceState(null, "", page.returnPath);
}
// The client starts while the user types. If that fails, the form's submission tries again.
if (["login", "recover", "link"].includes(page.name) || "action" in page) {
  loadClient().catch(() => undefined);
}
render(
  <>
    {logoUrl ? (
      <header class="logo">
        <img src={logoUrl} alt={serviceName} />
      </header>
    ) : (
      <header>{serviceName}</header>
    )}
    <Flow>{renderPage(page)}</Flow>
  </>,
  document.body,
);
