// An application gets a logout notice when the password of its session changes.
// Trigger: another program changes the password, and no session is used. --control: one is used.
import { Deployment, IS_CONTROL, NEW_PASSWORD, PASSWORD, runScript, sleep } from "./harness.mjs";

await runScript(async () => {
  const deployment = await Deployment.create();
  await deployment.startInstances();
  const browser = deployment.createBrowser();
  const { username } = await browser.signUp("alice@example.com");
  const tokens = await browser.obtainTokens();
  await (
    await deployment.createBrowser().getClient()
  ).changePassword(username, PASSWORD, NEW_PASSWORD);
  for (let elapsedS = 0; elapsedS < 15 && deployment.notices.length === 0; elapsedS++) {
    if (IS_CONTROL) await browser.fetchUserinfo(tokens);
    await sleep(1000);
  }
  const noticeCount = deployment.notices.length;
  return {
    expected: "1 notice within 15 s",
    got: `${noticeCount} notices`,
    isBug: noticeCount === 0,
  };
});
