// Applications get a logout notice within a minute after another program has changed the password.
// Trigger: the service has 2,000 idle sessions. --control: it has 40.
import { join } from "node:path";
import {
  Deployment,
  IS_CONTROL,
  NEW_PASSWORD,
  PASSWORD,
  requireModule,
  runScript,
  sleep,
  waitUntil,
} from "./harness.mjs";

const SESSION_COUNT = IS_CONTROL ? 40 : 2000;
const NOTICE_TIMEOUT_MS = 60_000;

/** Copies the only session and its grant, which is faster than `SESSION_COUNT` logins. */
function copySession(path) {
  const database = new (requireModule("better-sqlite3"))(path);
  const numbers = `WITH RECURSIVE numbers(n) AS
    (SELECT 2 UNION ALL SELECT n + 1 FROM numbers WHERE n < ${SESSION_COUNT})`;
  database.exec(`
    ${numbers}
    INSERT INTO sessions (id, account_id, epoch, secret_hash, token, login_time, expiry_time)
    SELECT id || n, account_id, epoch, secret_hash, token, login_time, expiry_time
    FROM sessions, numbers;
    ${numbers}
    INSERT INTO grants (id, session_id, sid, account_id, client_id)
    SELECT id || n, session_id || n, sid || n, account_id, client_id FROM grants, numbers`);
  database.close();
}

await runScript(async () => {
  const deployment = await Deployment.create();
  await deployment.startInstances();
  const browser = deployment.createBrowser();
  const { username } = await browser.signUp("alice@example.com");
  await browser.obtainTokens();
  await deployment.stopInstances();
  copySession(join(deployment.directory, "login.sqlite"));
  await (await browser.getClient()).changePassword(username, PASSWORD, NEW_PASSWORD);

  await deployment.startInstances();
  const deadline = Date.now() + NOTICE_TIMEOUT_MS;
  const countNotices = () => new Set(deployment.notices.map(({ sid }) => sid)).size;
  await waitUntil("a copied session gets a notice", () => countNotices() > 1);
  while (countNotices() < SESSION_COUNT && Date.now() < deadline) await sleep(100);
  return {
    expected: `${SESSION_COUNT} notices`,
    got: `${countNotices()} notices`,
    isBug: countNotices() < SESSION_COUNT,
  };
});
