// The service keeps no id of a deleted account.
// Trigger: the application's logout endpoint is down. --control: it answers.
import { join } from "node:path";
import {
  Deployment,
  IS_CONTROL,
  PASSWORD,
  requireModule,
  runScript,
  sleep,
  waitUntil,
} from "./harness.mjs";

await runScript(async () => {
  const deployment = await Deployment.create();
  const port = IS_CONTROL ? deployment.noticePort : deployment.sparePort;
  const [client] = deployment.config.clients;
  const clients = [{ ...client, backchannel_logout_uri: `http://127.0.0.1:${port}/` }];
  await deployment.startInstances(deployment.ports, { clients });
  const browser = deployment.createBrowser();
  const { username } = await browser.signUp("alice@example.com");
  await browser.obtainTokens();
  await browser.post("account/delete", await browser.provePassword(username, PASSWORD));
  await waitUntil(
    "the service has tried the notice",
    () => deployment.notices.length > 0 || /logout notice failed/.test(deployment.readLog()),
  );
  await sleep(2000);
  const Sqlite = requireModule("better-sqlite3");
  const database = new Sqlite(join(deployment.directory, "login.sqlite"), { readonly: true });
  const rowCount = database.prepare("SELECT count(account_id) FROM grants").pluck().get();
  return { expected: "0 rows with the id", got: `${rowCount} rows`, isBug: rowCount > 0 };
});
