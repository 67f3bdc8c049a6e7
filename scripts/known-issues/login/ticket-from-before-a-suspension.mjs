// A suspension keeps the holder of an earlier link from setting the account's password.
// Trigger: the link's `reset` ticket is claimed before the suspension. --control: after it.
import { Deployment, getOutcome, IS_CONTROL, NEW_PASSWORD, runScript } from "./harness.mjs";

await runScript(async () => {
  const deployment = await Deployment.create();
  await deployment.startInstances();
  const email = "alice@example.com";
  await deployment.createBrowser().signUp(email);
  const thief = deployment.createBrowser();
  const link = await thief.requestLink("forgot-password", email);
  const claimLink = () => thief.post("link/claim", { link });
  const earlierClaim = IS_CONTROL ? undefined : await claimLink();
  const { status, stderr } = await deployment.runCommand("suspend-account", email);
  if (status !== 0) throw new Error(`suspend-account: ${stderr}`);
  const resetPassword = async () => {
    const { username, tickets } = earlierClaim ?? (await claimLink());
    await (
      await thief.getClient()
    ).reset(username, undefined, NEW_PASSWORD, { ticket: tickets.reset });
  };
  const outcome = await getOutcome(resetPassword());
  return { expected: "the reset is refused", got: `reset: ${outcome}`, isBug: outcome === "ok" };
});
