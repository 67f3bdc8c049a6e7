// The demo's view of the five operators. It follows the events of the example's `app.js`.

const THRESHOLD = 3;
const POLL_INTERVAL_MS = 1000;
/** The time that a full bar stands for, unless a reply took longer. */
const MIN_SCALE_MS = 20;

const caption = document.getElementById("last-login");
const initialCaption = caption.textContent;
const rows = [1, 2, 3, 4, 5].map(createRow);
let states = [];
/** The first reply of each operator in the latest operation, or `null` before any operation. */
let replies = null;
let signers = [];

function createRow(operator) {
  const template = document.getElementById("operator-template");
  const row = template.content.firstElementChild.cloneNode(true);
  row.querySelector(".index").textContent = operator;
  row.querySelector(".name").textContent = `Operator ${operator}`;
  for (const button of row.querySelectorAll("button")) {
    button.onclick = () => {
      const headers = { "content-type": "application/json" };
      const body = JSON.stringify(button.value);
      fetchStates(`/demo/operators/${operator}`, { method: "PUT", headers, body });
    };
  }
  return document.getElementById("operators").appendChild(row);
}

let latestRequest;
async function fetchStates(path, init) {
  const request = fetch(path, init).then((response) => response.json());
  latestRequest = request;
  const result = await request.catch(() => rows.map(() => "stopped"));
  if (request === latestRequest) states = result;
  render();
}

function render() {
  const durations = [...(replies?.values() ?? [])].map((reply) => reply.durationMs);
  const scaleMs = Math.max(MIN_SCALE_MS, ...durations);
  states.forEach((state, offset) => renderRow(rows[offset], offset + 1, state, scaleMs));

  const quorum = document.getElementById("quorum");
  const count = states.filter((state) => state === "running").length;
  const text = `${count} of 5 running${count < THRESHOLD ? ": logins are refused" : ""}`;
  // A screen reader announces every assignment.
  if (quorum.textContent !== text) quorum.textContent = text;
  quorum.classList.toggle("failing", count < THRESHOLD);
}

function renderRow(row, operator, state, scaleMs) {
  const reply = replies?.get(operator);
  const hasAnswered = reply && !reply.error;
  const hasSigned = signers.includes(operator);
  let result = replies ? "No reply" : "No request yet";
  if (hasAnswered)
    result = `${hasSigned ? "Signed" : "Answered"} · ${Math.round(reply.durationMs)} ms`;
  else if (reply) result = "Unreachable";

  row.dataset.state = state;
  row.classList.toggle("signed", hasSigned);
  row.querySelector(".state").textContent = state;
  row.querySelector(".result").textContent = result;
  row.querySelector(".bar").style.width = hasAnswered
    ? `${(100 * reply.durationMs) / scaleMs}%`
    : 0;
  const [pause, stop] = row.querySelectorAll("button");
  renderButton(pause, operator, state === "paused" ? ["Resume", "running"] : ["Pause", "paused"]);
  renderButton(stop, operator, state === "stopped" ? ["Start", "running"] : ["Stop", "stopped"]);
  pause.disabled = state === "stopped";
}

function renderButton(button, operator, [text, nextState]) {
  if (button.textContent !== text) button.textContent = text;
  button.ariaLabel = `${text} operator ${operator}`;
  button.value = nextState;
}

// Only some forms contact the operators, so the display is kept until the first reply.
let isStarting = false;
document.addEventListener("splitpass-start", () => (isStarting = true));
document.addEventListener("splitpass-reply", ({ detail: reply }) => {
  if (isStarting)
    [isStarting, replies, signers, caption.textContent] = [false, new Map(), [], initialCaption];
  if (replies && replies.get(reply.operator)?.error !== undefined) replies.delete(reply.operator);
  if (replies && !replies.has(reply.operator)) replies.set(reply.operator, reply);
  render();
});
document.addEventListener("splitpass-login", ({ detail: { operators, durationMs } }) => {
  signers = operators;
  const names = new Intl.ListFormat("en-GB").format(operators.map(String));
  caption.textContent = `Operators ${names} signed the last login: ${Math.round(durationMs)} ms, including Argon2id.`;
  render();
});

for (;;) {
  await fetchStates("/demo/operators");
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
