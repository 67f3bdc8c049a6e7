// The package takes NFC from the JavaScript engine. For every character that a username or password
// may hold, the engine must agree with the native client, whose tests expect the same digest.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { ENGINES } from "./support/browser.js";
import { SDK_DIRECTORY } from "./support/processes.js";

const readData = (name) =>
  readFileSync(join(SDK_DIRECTORY, "../crates/splitpass-client-core/data", name), "utf8");
const ranges = [...readData("password-characters.in").matchAll(/\((\w+), (\w+)\)/g)].map((match) =>
  match.slice(1).map(Number),
);

function normalizeCharacters(ranges) {
  let text = "";
  for (const [first, last] of ranges) {
    for (let codePoint = first; codePoint <= last; codePoint++) {
      const character = String.fromCodePoint(codePoint);
      text += `${character} a\u0301\u0323\u094d${character}\u0334\n`.normalize("NFC");
    }
  }
  return text;
}

function assertNativeDigest(text) {
  const digest = createHash("sha512").update(`nfc\0${text}`).digest("hex").slice(0, 64);
  assert.equal(digest, readData("nfc-digest.txt").trim());
}

test("Node.js normalizes every character as the native client does", () => {
  assertNativeDigest(normalizeCharacters(ranges));
});

for (const [engineName, launch] of Object.entries(ENGINES)) {
  test(`${engineName} normalizes every character as the native client does`, async (context) => {
    const browser = await launch();
    context.after(() => browser.close());
    const page = await browser.openPage("about:blank");
    assertNativeDigest(await page.evaluate(normalizeCharacters, ranges));
  });
}
