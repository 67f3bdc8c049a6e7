import { render } from "preact";

import type { Page, PageData } from "../protocol.js";
import { Flow, ServiceName, View } from "./components.js";
import { loadClient } from "./flows.js";
import { AccountPage } from "./pages/account.js";
import { LinkPage } from "./pages/link.js";
import { ForgotPasswordPage, LoginPage, RecoverPage, SignUpPage } from "./pages/login.js";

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
    case "link":
      return <LinkPage />;
    case "account":
      return <AccountPage {...page} />;
    case "logout":
      // oidc-provider writes the form, with its token against forged requests.
      return (
        <View title="Log out?">
          <div hidden dangerouslySetInnerHTML={{ __html: page.form }} />
          <button class="primary" form="op.logoutForm" name="logout" value="yes">
            Log out
          </button>
          <button form="op.logoutForm">Stay logged in</button>
        </View>
      );
    case "message":
      return (
        <View title={page.title}>
          <p>{page.text}</p>
          <a href="/account">Go to your account</a>
        </View>
      );
  }
}

const dataElement = document.querySelector("meta[name=page-data]") as HTMLMetaElement;
const { serviceName, page } = JSON.parse(dataElement.content) as PageData;
render(
  <ServiceName.Provider value={serviceName}>
    <header>{serviceName}</header>
    <Flow>{renderPage(page)}</Flow>
  </ServiceName.Provider>,
  document.body,
);

// The client starts while the user types. If that fails, the form's submission tries again.
addEventListener("focusin", ({ target }) => {
  if (target instanceof HTMLInputElement && target.form?.querySelector("[name$=password]")) {
    loadClient().catch(() => undefined);
  }
});
