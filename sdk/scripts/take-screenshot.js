// Writes the README's picture of `splitpass demo --web`. Usage: node take-screenshot.js OUTPUT.png

import { launchBrowser, openPage, submitForm } from "../test/support/browser.js";
import { PASSWORD, startWebDemo } from "../test/support/processes.js";

const [demo, browser] = await Promise.all([startWebDemo(), launchBrowser()]);
try {
  const options = { viewport: { width: 1120, height: 600 }, deviceScaleFactor: 1.5 };
  const page = await openPage(browser, `${demo.url}/#sign-up`, options);
  const credentials = { Username: "alice", Password: PASSWORD };
  await submitForm(page, "Sign up", credentials);
  await submitForm(page, "Save", { "Private note": "Meet at the lighthouse at nine." });
  await submitForm(page, "Log out");
  await page.getByRole("button", { name: "Pause operator 2" }).click();
  await page.getByRole("button", { name: "Stop operator 4" }).click();
  await page.getByText("3 of 5 running").waitFor();
  await submitForm(page, "Log in", credentials);
  await page.mouse.move(0, 0);
  await page.screenshot({ path: process.argv[2], fullPage: true });
} finally {
  await Promise.all([browser.close(), demo.stop()]);
}
