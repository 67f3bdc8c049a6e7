// With a bundler: import { Client, SplitpassError } from "splitpass";
import { Client, SplitpassError } from "/splitpass/browser/index.js";
import {
  ApiError,
  callApi,
  callAuthenticatedApi,
  deleteNoteKeys,
  endSession,
  getLogoutCount,
  loadNoteKeys,
  startSession,
} from "/api.js";
import { decryptNote, encryptNote, importNoteKeys, pinKey } from "/note.js";

let client;
/** The session that this tab shows: `null` if there is none, `undefined` if that is unknown. */
let account;
/** Counts the logouts and the other tabs' logins, which outdate the requests in progress. */
let sessionEpoch = 0;
/** The form whose action is running. */
let busyForm;
/** Tells the other tabs the `subject` after a login, `null` after a logout, and a `savedCode`. */
const tabs = new BroadcastChannel("session");

/** The outcome of a request for a session that has since ended. The page ignores it. */
class OutdatedResult extends Error {}

async function ignoreIfOutdated(request) {
  const epoch = sessionEpoch;
  await Promise.allSettled([request]);
  if (epoch !== sessionEpoch) throw new OutdatedResult();
  return request;
}

async function loadClient() {
  client ??= await Client.create({
    ...(await callApi("GET", "/api/config")),
    timeoutMs: 5000,
    onReply: (reply) => notifySidePanel("reply", reply),
  });
}

async function fetchAccount() {
  const earlierKeys = await loadNoteKeys();
  const deleteEarlierKeys = () => earlierKeys && deleteNoteKeys(earlierKeys.loginId);
  const session = await callApi("GET", "/api/session").catch(async (error) => {
    if (error.status === 401) await deleteEarlierKeys();
    throw error;
  });
  if (session) return decryptNote(session, await loadNoteKeys());
  await deleteEarlierKeys();
  return null;
}

async function loadSession() {
  const wasLoggedIn = localStorage.getItem("logged-in") !== null;
  try {
    await loadClient();
    const unsaved = JSON.parse(sessionStorage.getItem("unsaved-code"));
    showAccount(await ignoreIfOutdated(fetchAccount()));
    // A reset ends the session, so the code of this session's login is still the account's.
    if (account && unsaved?.loginId === account.loginId) {
      showRecoveryCode(account.username, unsaved.recoveryCode);
    }
  } catch (error) {
    if (!(error instanceof OutdatedResult)) showAccount(error.status === 401 ? null : undefined);
    // The cookie of an ended session stays, and the user needs the notice only once.
    if (error.status !== 401 || wasLoggedIn) throw error;
  }
}

/** Returns `false`, and starts no session, if the user has logged out since the submission. */
async function logIn(fields, password, options) {
  const { username, logoutCount } = fields;
  const startTime = performance.now();
  notifySidePanel("start");
  const challenge = await callApi("POST", "/api/challenge");
  const login = await client.loginWithAccountKey(username, password, {
    challenge,
    audience: "example",
    ...options,
  });
  const { token, proof, sessionKey, operators, recoveryCode } = login;
  // `submitForm` shows the code if the back end fails.
  fields.unconfirmedCode = recoveryCode;
  const noteKeys = await importNoteKeys(username, login.accountKey);
  const session = await startSession({ username, token, proof }, sessionKey, noteKeys, logoutCount);
  if (!session) return false;
  const newAccount = await decryptNote(session, { ...noteKeys, subject: session.subject });
  if ((await getLogoutCount()) !== logoutCount) return false;
  notifySidePanel("login", { operators, durationMs: performance.now() - startTime });
  sessionEpoch++;
  showAccount(newAccount);
  tabs.postMessage({ subject: session.subject });
  showRecoveryCode(username, recoveryCode);
  return true;
}

/** The write has taken effect even if the login fails, so every outcome shows its `message`. */
async function logInAfterWrite(fields, { recoveryCode }, message) {
  const isLoggedIn = await logIn(fields, fields.newPassword).catch(() => false);
  // After a logout, the next user may be at the screen. The owner's next login returns the code.
  if ((await getLogoutCount()) === fields.logoutCount) {
    if (!isLoggedIn) {
      history.replaceState(null, "", "/");
      showAccount(null);
    }
    if (recoveryCode && getElement("recovery").hidden) {
      showRecoveryCode(fields.username, recoveryCode);
    }
  }
  if (!isLoggedIn) throw new ApiError(`${message} Log in with the new password`);
  return message;
}

async function saveNote(account, plaintext) {
  const [{ subject }, note] = [account, await encryptNote(account, plaintext)];
  await callAuthenticatedApi("PUT", "/api/note", subject, note).catch(async (error) => {
    // A browser may repeat a request whose response was lost, and the back end refuses a replay.
    const session = error.status === 403 ? await callApi("GET", "/api/session") : null;
    if (session?.subject !== subject || session.note !== note) throw error;
  });
}

/** Each form's action. It returns the message for its success. */
const actions = {
  async "retry-form"() {
    await loadSession();
    return account ? "You are logged in." : "You are logged out.";
  },
  async "log-in-form"(fields) {
    const options = { recoveryCode: fields.recoveryCode || undefined };
    if (!(await logIn(fields, fields.password, options))) throw new OutdatedResult();
    return "You are logged in.";
  },
  async "sign-up-form"(fields) {
    const receipt = await client.registerWithAccountKey(fields.username, fields.newPassword);
    return logInAfterWrite(fields, receipt, "Your account is created.");
  },
  async "reset-form"(fields) {
    const receipt = await client.reset(fields.username, fields.recoveryCode, fields.newPassword);
    const message = "Your password is reset. The previous recovery code no longer works.";
    return logInAfterWrite(fields, receipt, message);
  },
  async "change-form"(fields) {
    const { username, password, newPassword } = fields;
    const receipt = await client.changePassword(username, password, newPassword);
    const message = "Your password is changed. All other sessions have ended.";
    return logInAfterWrite(fields, receipt, message);
  },
  async "note-form"({ note }) {
    if (!account || account.lockMessage) throw new OutdatedResult();
    await ignoreIfOutdated(saveNote(account, note));
    account.note = note;
    if (getElement("note").value !== note) return "Saved. Your later edits are not saved yet.";
    return "Saved. The application verified the request's MAC, and cannot read the note.";
  },
  async "new-key-form"() {
    if (!account?.noteKey) throw new OutdatedResult();
    await pinKey(account);
    await loadSession();
    getElement("note").focus();
    return "This browser now uses the new key.";
  },
  async "new-note-form"() {
    if (!account?.noteKey) throw new OutdatedResult();
    await ignoreIfOutdated(Promise.all([saveNote(account, ""), pinKey(account)]));
    showAccount({ ...account, lockMessage: undefined, unlockForm: undefined });
    getElement("note").focus();
    return "The old note is deleted.";
  },
  async "log-out-form"() {
    await endSession().catch((error) => {
      if (!(error instanceof ApiError)) throw error;
      throw new ApiError(`you are still logged in, because ${error.message}`);
    });
    sessionEpoch++;
    showAccount(null);
    tabs.postMessage({ subject: null });
    return "You are logged out.";
  },
  "retry-log-out-form": () => actions["log-out-form"](),
  async "recovery-form"({ username }) {
    const savedCode = getElement("recovery-code").textContent;
    await client.confirmRecoveryCode(username, savedCode);
    localStorage.removeItem("login-with-unsaved-code");
    hideSavedCode(savedCode);
    tabs.postMessage({ savedCode });
    return "This browser no longer holds that recovery code.";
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
      return (
        `Too many wrong guesses. Try again in ${Math.ceil(error.retryAfterSeconds / 60)} min` +
        (form.elements.recoveryCode?.value ? ", or reset your password with the code." : ".")
      );
    case "unavailable":
      return "Fewer than three operators answered. Try again later.";
    case "outcome_unknown":
      // This code works only if the write takes effect. The repetition returns the valid one.
      if (error.recoveryCode) return "The operators did not confirm. Submit this form again.";
      return "The operators did not confirm the new password. It may still take effect, so try it.";
    default:
      return `${error.message[0].toUpperCase()}${error.message.slice(1)}.`;
  }
}

async function submitForm(form) {
  const isLogout = form.id.endsWith("log-out-form");
  if (busyForm && (form === busyForm || !isLogout)) {
    if (form !== busyForm) showMessages({ error: "Another request is still running. Try again." });
    return;
  }
  busyForm = form;
  form.ariaBusy = "true";
  showMessages({});
  showProgress("Working…");
  notifySidePanel("start");
  const fields = Object.fromEntries(new FormData(form));
  // Without a session, the next form may come from another user.
  if (account === null && form.id !== "recovery-form") showRecoveryCode();
  try {
    if (!isLogout) fields.logoutCount = await getLogoutCount();
    // A logout from the retry form leads to the other forms without `loadSession`.
    if (account === null) await loadClient();
    showMessages({ status: await actions[form.id](fields) });
  } catch (error) {
    if (error instanceof OutdatedResult) return;
    if (error.status === 401) {
      if (account) deleteNoteKeys(account.loginId).catch(console.error);
      showAccount(null);
    }
    // Another tab has replaced the session. A failure to load it shows the retry form.
    if (error.status === 409) await loadSession().catch(() => {});
    if (error.code === "throttled" && form.id === "log-in-form") {
      getElement("log-in-recovery").hidden = false;
    }
    let message = describeError(error, form);
    if (fields.unconfirmedCode && (await getLogoutCount()) === fields.logoutCount && !account) {
      if (getElement("recovery").hidden) showRecoveryCode(fields.username, fields.unconfirmedCode);
      message += " Save the recovery code first.";
    }
    showMessages({ error: message });
  } finally {
    if (busyForm === form) busyForm = undefined;
    form.ariaBusy = null;
    if (!busyForm) showProgress("");
  }
}

function showAccount(session) {
  const isSameLogin = session && session.loginId === account?.loginId;
  const hasUnsavedNote =
    session && session.subject === account?.subject && getElement("note").value !== account.note;
  account = session;
  if (session) localStorage.setItem("logged-in", "");
  if (session === null) localStorage.removeItem("logged-in");
  if (!isSameLogin) showRecoveryCode();
  getElement("log-in-recovery").hidden = true;
  const secretInputs = document.querySelectorAll("[type=password], [name=recoveryCode]");
  for (const input of secretInputs) input.value = "";
  getElement("account-name").textContent = getElement("change-username").value =
    session?.username ?? "";
  getElement("account-subject").textContent = session?.subject ?? "";
  if (!hasUnsavedNote) getElement("note").value = session?.note ?? "";
  getElement("note-form").hidden = Boolean(session?.lockMessage);
  getElement("note-lock").textContent = session?.lockMessage ?? "";
  for (const id of ["new-key-form", "new-note-form"])
    getElement(id).hidden = id !== session?.unlockForm;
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
    const { loginId } = account;
    sessionStorage.setItem("unsaved-code", JSON.stringify({ loginId, recoveryCode }));
    localStorage.setItem("login-with-unsaved-code", loginId);
  } else if (account !== undefined) {
    sessionStorage.removeItem("unsaved-code");
  }
  showRecoveryHint();
}

/** Another tab gets the code only by a login, because `localStorage` would keep it for the next user. */
function showRecoveryHint() {
  const isUnsaved = account && localStorage.getItem("login-with-unsaved-code") === account.loginId;
  getElement("recovery-hint").hidden = !isUnsaved || !getElement("recovery").hidden;
}

function hideSavedCode(savedCode) {
  if (getElement("recovery-code").textContent === savedCode) showRecoveryCode();
  if (sessionStorage.getItem("unsaved-code")?.includes(savedCode)) {
    sessionStorage.removeItem("unsaved-code");
  }
  showRecoveryHint();
}

function showProgress(text) {
  getElement("progress").textContent = text;
}

function showMessages({ status = "", error = "" }) {
  getElement("status").textContent = status;
  getElement("error").textContent = error;
  if (error || status) getElement(error ? "error" : "status").scrollIntoView({ block: "nearest" });
}

function showLoadError(error) {
  if (!(error instanceof OutdatedResult)) showMessages({ error: describeError(error) });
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
    if (target.type === "password") client?.preconnect(target.form.elements.username.value);
  });
}
tabs.onmessage = async ({ data: { subject, savedCode } }) => {
  if (savedCode) return hideSavedCode(savedCode);
  sessionEpoch++;
  // The other tab's login may have followed a reset.
  showRecoveryCode();
  if (account === undefined || subject !== (account?.subject ?? null)) {
    showMessages({});
    showAccount(null);
  }
  if (subject) await loadSession().catch(showLoadError);
};
addEventListener("storage", showRecoveryHint);
// A page in the back-forward cache gets no message.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
addEventListener("hashchange", () => {
  showMessages({});
  showSection();
});

showProgress("Checking your session…");
await loadSession().catch(showLoadError);
if (!busyForm) showProgress("");
