import assert from "node:assert/strict";
import { join } from "node:path";

import axe from "axe-core";
import type { Page } from "playwright-core";

import { waitForHeading } from "./device.js";

/**
 * Checks a view with axe-core, in both colour schemes and at a width of 320 pixels.
 * With SCREENSHOT_DIRECTORY set, it also saves its pictures.
 */
export async function checkView(page: Page, title: string): Promise<void> {
  await waitForHeading(page, title);
  // Playwright evaluates a string again at each poll, which the page's policy refuses.
  await page.waitForFunction((expected) => document.title === expected, `${title} – Example`);
  await page.evaluate(axe.source);
  for (const [colorScheme, width] of [
    ["dark", 320],
    ["light", 640],
  ] as const) {
    await page.emulateMedia({ colorScheme });
    await page.setViewportSize({ width, height: 640 });
    const { violations } = await page.evaluate<axe.AxeResults>("axe.run()");
    assert.deepEqual(
      violations.map(({ id, nodes }) => `${title}: ${id}: ${nodes[0]?.html}`),
      [],
    );
    assert.equal(await page.evaluate("document.documentElement.scrollWidth"), width);
    const background = await page.evaluate(
      "getComputedStyle(document.documentElement).backgroundColor",
    );
    assert.equal(background, colorScheme === "dark" ? "rgb(16, 20, 28)" : "rgb(243, 245, 249)");
    const directory = process.env.SCREENSHOT_DIRECTORY;
    const name = `${colorScheme}-${title.replace(/\W/g, "")}.png`;
    if (directory) await page.screenshot({ path: join(directory, name), fullPage: true });
  }
}
