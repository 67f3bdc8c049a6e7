// A later login on the device returns an unconfirmed recovery code.
// Trigger: every read of the storage fails during a password change. --control: none fails.
import * as fs from "node:fs";
import {
  Client,
  Deployment,
  getOutcome,
  IS_CONTROL,
  NEW_PASSWORD,
  PASSWORD,
  runScript,
} from "./harness.mjs";

await runScript(async () => {
  const deployment = await Deployment.create();
  await deployment.startInstances();
  const browser = deployment.createBrowser();
  const link = await browser.requestLink("sign-up", "alice@example.com");
  const { username, tickets } = await browser.post("link/claim", { link });
  const items = new Map();
  let isFailing = false;
  const storage = {
    get: (key) => (isFailing ? Promise.reject(new Error("EIO")) : items.get(key)),
    set: (key, value) => void items.set(key, Uint8Array.from(value)),
    delete: (key) => void items.delete(key),
  };
  const client = await Client.create({
    cluster: fs.readFileSync(deployment.clusterPath, "utf8"),
    storage,
  });
  const { recoveryCode } = await client.register(username, PASSWORD, { ticket: tickets.register });
  isFailing = !IS_CONTROL;
  const outcome = await getOutcome(client.changePassword(username, PASSWORD, NEW_PASSWORD));
  isFailing = false;
  const session = await client.login(username, outcome === "ok" ? NEW_PASSWORD : PASSWORD);
  return {
    expected: "the login returns the unconfirmed code",
    got: `change: ${outcome}; the login returns ${session.recoveryCode ? "a code" : "no code"}`,
    isBug: session.recoveryCode !== recoveryCode,
  };
});
