// With a bundler: import { Client, SplitpassError } from "splitpass";
import { Client, SplitpassError } from "/splitpass/browser/index.js";
import { ApiError, callApi, callAuthenticatedApi, deleteSessionKey, saveSessionKey } from "/api.js";

let client;
/** The session that this tab shows: `null` if there is none, `undefined` if that is unknown. */
let account;
let isBusy = false;
/** Tells the other tabs the new subject after a login, and `null` after a logout. */
const tabs = new BroadcastChannel("session");

async function loadSession() {
  try {
    client ??= await Client.create({
      ...(await callApi("GET", "/api/config")),
      timeoutMs: 5000,
      onReply: (reply) => notifySidePanel("reply", reply),
    });
    const unsaved = JSON.parse(sessionStorage.getItem("unsaved-code"));
    showAccount(await callApi("GET", "/api/session"));
    if (account && unsaved?.subject === account.subject) {
      showRecoveryCode(account.username, unsaved.recoveryCode);
    }
  } catch (error) {
    showAccount(error.status === 401 ? null : undefined);
    throw error;
  }
}

async function logIn(username, password, options) {
  const startTime = performance.now();
  notifySidePanel("start");
  const challenge = await callApi("POST", "/api/challenge");
  const login = await client.login(username, password, {
    challenge,
    audience: "example",
    ...options,
  });
  const { token, proof, sessionKey, operators, recoveryCode } = login;
  const session = await callApi("POST", "/api/login", { json: { username, token, proof } });
  notifySidePanel("login", { operators, durationMs: performance.now() - startTime });
  await saveSessionKey(sessionKey);
  showAccount(session);
  tabs.postMessage(session.subject);
  if (recoveryCode) showRecoveryCode(username, recoveryCode);
}

/** The write has taken effect even if the login fails, so both outcomes show its `message` and code. */
async function logInAfterWrite(username, password, { recoveryCode }, message) {
  try {
    await logIn(username, password);
    return message;
  } catch {
    history.replaceState(null, "", "/");
    showAccount(null);
    throw new ApiError(`${message} Log in with the new password`);
  } finally {
    if (recoveryCode) showRecoveryCode(username, recoveryCode);
  }
}

/** Each form's action. It returns the message for its success. */
const actions = {
  async "retry-form"() {
    await loadSession();
    return account ? "You are logged in." : "You are logged out.";
  },
  async "log-in-form"({ username, password, recoveryCode }) {
    await logIn(username, password, { recoveryCode: recoveryCode || undefined });
    return "You are logged in.";
  },
  async "sign-up-form"({ username, newPassword }) {
    const receipt = await client.register(username, newPassword);
    return logInAfterWrite(username, newPassword, receipt, "Your account is created.");
  },
  async "reset-form"({ username, recoveryCode, newPassword }) {
    const receipt = await client.reset(username, recoveryCode, newPassword);
    return logInAfterWrite(
      username,
      newPassword,
      receipt,
      "Your password is reset. The previous recovery code no longer works.",
    );
  },
  async "change-form"({ username, password, newPassword }) {
    const receipt = await client.changePassword(username, password, newPassword);
    return logInAfterWrite(
      username,
      newPassword,
      receipt,
      "Your password is changed. All other sessions have ended.",
    );
  },
  async "note-form"({ note }) {
    showAccount(await callAuthenticatedApi("PUT", "/api/note", account.subject, note));
    return "Saved. The application verified the request's MAC.";
  },
  async "log-out-form"() {
    // Only the back end can end the session, because scripts cannot remove its cookie.
    await callApi("DELETE", "/api/session").catch((error) => {
      throw new ApiError(`you are still logged in, because ${error.message}`);
    });
    showAccount(null);
    tabs.postMessage(null);
    await deleteSessionKey();
    return "You are logged out.";
  },
  "retry-log-out-form": () => actions["log-out-form"](),
  async "recovery-form"({ username }) {
    await client.confirmRecoveryCode(username);
    showRecoveryCode();
    return "This browser no longer holds your recovery code.";
  },
};

function describeError(error, form) {
  if (!(error instanceof SplitpassError || error instanceof ApiError)) {
    console.error(error);
    return "This page has failed. Reload it and try again.";
  }
  switch (error.code) {
    case "invalid_credentials":
      if (form.id === "sign-up-form") return "Sign-up is closed.";
      return `The username or ${form.id === "reset-form" ? "recovery code" : "password"} is incorrect.`;
    case "throttled":
      return `Too many wrong guesses. Try again in ${Math.ceil(error.retryAfterSeconds / 60)} min.`;
    case "unavailable":
      return "Fewer than three operators answered. Try again later.";
    case "outcome_unknown":
      if (error.recoveryCode) return "The operators did not confirm. Submit this form again.";
      return "The operators did not confirm the new password. It may still take effect, so try it.";
    default:
      return `${error.message[0].toUpperCase()}${error.message.slice(1)}.`;
  }
}

async function submitForm(form) {
  if (isBusy) return;
  isBusy = true;
  form.ariaBusy = "true";
  showMessages({});
  notifySidePanel("start");
  const fields = Object.fromEntries(new FormData(form));
  // Without a session, the next form may come from another user.
  if (account === null) showRecoveryCode();
  try {
    showMessages({ status: await actions[form.id](fields) });
  } catch (error) {
    if (error.status === 401) showAccount(null);
    // Another tab has replaced the session. A failure to load it shows the retry form.
    if (error.status === 409) await loadSession().catch(() => {});
    if (error.recoveryCode) showRecoveryCode(fields.username, error.recoveryCode);
    if (error.code === "throttled" && form.id === "log-in-form") {
      getElement("log-in-recovery").hidden = false;
    }
    showMessages({ error: describeError(error, form) });
  } finally {
    isBusy = false;
    form.ariaBusy = null;
  }
}

function showAccount(session) {
  const isSameUser = session && session.subject === account?.subject;
  account = session;
  if (!isSameUser) showRecoveryCode();
  getElement("log-in-recovery").hidden = true;
  const secretInputs = document.querySelectorAll("[type=password], [name=recoveryCode]");
  for (const input of secretInputs) input.value = "";
  getElement("account-name").textContent = getElement("change-username").value =
    session?.username ?? "";
  getElement("account-subject").textContent = session?.subject ?? "";
  getElement("note").value = session?.note ?? "";
  document.querySelector("details").open = false;
  if (session) history.replaceState(null, "", "/");
  showSection();
}

function showSection() {
  const requestedId = ["sign-up", "reset"].find((id) => location.hash === `#${id}`) ?? "log-in";
  const section = getElement(account ? "account" : account === null ? requestedId : "retry");
  if (!section.hidden) return;
  for (const other of document.querySelectorAll("main > section")) other.hidden = other !== section;
  section.querySelector(account === null ? "input" : "h2").focus();
}

function showRecoveryCode(username = "", recoveryCode = "") {
  getElement("recovery-username").value = username;
  getElement("recovery-code").textContent = recoveryCode;
  getElement("recovery").hidden = !recoveryCode;
  // This tab shows the code again after a reload, until the user has saved it or the session ends.
  if (account && recoveryCode) {
    const { subject } = account;
    sessionStorage.setItem("unsaved-code", JSON.stringify({ subject, recoveryCode }));
  } else if (account !== undefined) {
    sessionStorage.removeItem("unsaved-code");
  }
}

function showMessages({ status = "", error = "" }) {
  getElement("status").textContent = status;
  getElement("error").textContent = error;
}

function notifySidePanel(type, detail) {
  document.dispatchEvent(new CustomEvent(`splitpass-${type}`, { detail }));
}

function getElement(id) {
  return document.getElementById(id);
}

const main = document.querySelector("main");
main.addEventListener("submit", (event) => {
  event.preventDefault();
  submitForm(event.target);
});
// Opens the connections to the operators while the user types the password.
for (const type of ["focusin", "input"]) {
  main.addEventListener(type, ({ target }) => {
    if (target.type === "password") client.preconnect(target.form.elements.username.value);
  });
}
tabs.onmessage = async ({ data: subject }) => {
  if (account !== undefined && subject === (account?.subject ?? null)) return;
  showMessages({});
  showAccount(null);
  if (subject) await loadSession().catch((error) => showMessages({ error: describeError(error) }));
};
// A page in the back-forward cache gets no message.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
addEventListener("hashchange", () => {
  showMessages({});
  showSection();
});

await loadSession().catch((error) => showMessages({ error: describeError(error) }));
