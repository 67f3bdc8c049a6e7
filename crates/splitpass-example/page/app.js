// With a bundler: import { Client } from "splitpass";
import { Client } from "/splitpass/browser/index.js";
import { callApi, callAuthenticatedApi, deleteSessionKey, saveSessionKey } from "/api.js";

const client = await Client.create({
  ...(await callApi("GET", "/api/config")),
  timeoutMs: 5000,
  onReply: (reply) => notifySidePanel("reply", reply),
});
let account = null;
let isBusy = false;

async function logIn(username, password) {
  const startTime = performance.now();
  notifySidePanel("start");
  const challenge = await callApi("POST", "/api/challenge");
  const { token, proof, sessionKey, operators } = await client.login(username, password, {
    challenge,
  });
  const session = await callApi("POST", "/api/login", { json: { username, token, proof } });
  notifySidePanel("login", { operators, durationMs: performance.now() - startTime });
  await saveSessionKey(sessionKey);
  showAccount(session);
}

/** The write has taken effect even if the login fails, so both outcomes show its `message`. */
async function logInAfterWrite(username, password, message) {
  try {
    await logIn(username, password);
    return message;
  } catch (cause) {
    history.replaceState(null, "", "/");
    showAccount(null);
    throw new Error(`${message} Log in with the new password`, { cause });
  }
}

/** Each form's action. It returns the message for its success. */
const actions = {
  async "log-in-form"({ username, password }) {
    await logIn(username, password);
    return "You are logged in.";
  },
  async "sign-up-form"({ username, newPassword }) {
    showRecoveryCode(await client.register(username, newPassword));
    return logInAfterWrite(username, newPassword, "Your account is created.");
  },
  async "reset-form"({ username, recoveryCode, newPassword }) {
    showRecoveryCode(await client.reset(username, recoveryCode, newPassword));
    return logInAfterWrite(
      username,
      newPassword,
      "Your password is reset. The previous recovery code no longer works.",
    );
  },
  async "change-form"({ username, password, newPassword }) {
    await client.changePassword(username, password, newPassword);
    return logInAfterWrite(
      username,
      newPassword,
      "Your password is changed. All other sessions have ended.",
    );
  },
  async "note-form"({ note }) {
    showAccount(await callAuthenticatedApi("PUT", "/api/note", note));
    return "Saved. The application verified the request's MAC.";
  },
  async "log-out-form"() {
    await Promise.all([callApi("DELETE", "/api/session"), deleteSessionKey()]);
    showRecoveryCode({});
    showAccount(null);
    return "You are logged out.";
  },
};

function describeError(error, form) {
  switch (error.code) {
    case "invalid_credentials":
      if (form.id === "sign-up-form") return "Sign-up is closed.";
      return `The username or ${form.id === "reset-form" ? "recovery code" : "password"} is incorrect.`;
    case "throttled":
      return `Too many wrong guesses. Try again in ${Math.ceil(error.retryAfterSeconds / 60)} min.`;
    case "unavailable":
      return "Fewer than three operators answered. Try again later.";
    case "outcome_unknown":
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
  try {
    showMessages({ status: await actions[form.id](Object.fromEntries(new FormData(form))) });
  } catch (error) {
    if (error.recoveryCode) showRecoveryCode(error);
    if (error.status === 401) showAccount(null);
    showMessages({ error: describeError(error, form) });
  } finally {
    isBusy = false;
    form.ariaBusy = null;
  }
}

function showAccount(session) {
  account = session;
  for (const input of document.querySelectorAll("[type=password], #reset-code")) input.value = "";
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
  const section = getElement(account ? "account" : requestedId);
  if (!section.hidden) return;
  for (const other of document.querySelectorAll("main > section")) other.hidden = other !== section;
  section.querySelector(account ? "h2" : "input").focus();
}

function showRecoveryCode({ recoveryCode = "" }) {
  getElement("recovery-code").textContent = recoveryCode;
  getElement("recovery").hidden = !recoveryCode;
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
addEventListener("hashchange", () => {
  showMessages({});
  showSection();
});

try {
  showAccount(await callApi("GET", "/api/session"));
} catch (error) {
  showAccount(null);
  showMessages({ error: describeError(error) });
}
