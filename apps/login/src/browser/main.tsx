import { render } from "preact";

import type { Page, PageData } from "../protocol.js";
import { setReturnPath } from "./api.js";
import { setRangeService } from "./breaches.js";
import { Flow, Form, ServiceName, View } from "./components.js";
import { loadClient, logOut } from "./flows.js";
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

function LogoutForm({ returnUrl = "/logged-out" }: { returnUrl?: string }) {
  return <Form button="Log out" onSubmit={() => logOut().then(() => returnUrl)} />;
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
        <View title="Log out?">
          <LogoutForm returnUrl={page.returnUrl} />
          <Form
            button="Stay logged in"
            variant="secondary"
            onSubmit={() => Promise.resolve(page.returnUrl ?? "/account")}
          />
        </View>
      );
    case "logged-out":
      return (
        <View title="You are logged out">
          <p>You can close this page.</p>
          <a href="/account">Log in</a>
        </View>
      );
    case "message":
      return (
        <View title={page.title}>
          <p>{page.text}</p>
          {page.canLogOut && <LogoutForm />}
          <a href="/account">Go to your account</a>
        </View>
      );
  }
}

const dataElement = document.querySelector("meta[name=page-data]") as HTMLMetaElement;
const { serviceName, page, breachedPasswords } = JSON.parse(dataElement.content) as PageData;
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
  <ServiceName.Provider value={serviceName}>
    <header>{serviceName}</header>
    <Flow>{renderPage(page)}</Flow>
  </ServiceName.Provider>,
  document.body,
);
