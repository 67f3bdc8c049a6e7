// Each journey under each fault must end at the relying party, with the right subject and a
// recovery code that works.

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";

import type { Page } from "playwright-core";

import { CONCURRENCY, type DatabaseName, DATABASES, Deployment } from "./deployment.js";
import { type Device, fillForm, readSubject, submitForm, waitForResult } from "./device.js";
import { type Journey, JOURNEYS } from "./journeys.js";
import { createLegacyUser } from "./legacy.js";

const APPLICATION = "Example application";

async function assertCompleted(device: Device, journey: Journey, page: Page): Promise<void> {
  const { deployment, network, savedCodes } = device;
  const subject = await readSubject(page);
  assert.equal(await page.locator("#email").innerText(), journey.email);
  if (journey.subject) assert.equal(subject, journey.subject);
  await journey.verify?.();

  const isMove = subject.startsWith("legacy-");
  const password = Buffer.from(journey.password).toString("latin1");
  const paths = network.posts.filter(({ body }) => body.includes(password)).map(({ path }) => path);
  // An unknown address can be reported as not yet moved, so an interrupted sign-up may send it too.
  if (journey.subject) assert.deepEqual([...new Set(paths)], isMove ? ["/api/legacy/check"] : []);

  if (journey.recoveryCode) assert.deepEqual(savedCodes, []);
  const code = journey.recoveryCode ?? savedCodes.at(-1) ?? assert.fail("no code was shown");
  const username = await deployment.getUsername(journey.email);
  await (await deployment.createClient()).reset(username, code, "a third long password");
}

async function complete(device: Device, journey: Journey, clickCount = 1): Promise<void> {
  await submitForm(journey.page, journey.button, journey.fields, clickCount);
  assert.equal(await device.continueFlow(journey.page), APPLICATION);
  await assertCompleted(device, journey, journey.page);
}

/** Does what a user does after a failure: opens the last page again, or else logs in. */
async function resume(device: Device, journey: Journey, url: string): Promise<Page> {
  const page = await device.open(url);
  await page.locator("main :is(input, a, button), #subject").first().waitFor();
  const button = page.getByRole("button", { name: journey.button, exact: true });
  const fields = Object.keys(journey.fields).map((name) => page.getByLabel(name, { exact: true }));
  if ((await button.count()) > 0 && (await fields[0]?.count())) {
    await submitForm(page, journey.button, journey.fields);
    assert.match(await device.continueFlow(page), /^(Example application|Your account)$/);
  } else if ((await waitForResult(page)) === "This link did not work") {
    await page.goto(`${device.deployment.origin}/login`);
    await submitForm(page, "Log in", {
      "E-mail address": journey.email,
      Password: journey.password,
    });
    assert.equal(await device.continueFlow(page), "Your account");
  }
  await page.goto(`${device.deployment.applicationUrl}/login`);
  return page;
}

export function defineJourneyTests(database: DatabaseName): void {
  const deployment = new Deployment();
  const legacyUsers = Array.from({ length: 40 }, (_, index) => createLegacyUser(index));
  before(() => deployment.start({ database, legacyUsers, clusterArguments: ["--sign-up=grant"] }));
  after(() => deployment.stop());

  describe("with five operators", { concurrency: CONCURRENCY }, () => {
    for (const [name, startJourney] of Object.entries(JOURNEYS)) {
      it(`${name} survives a double click`, async () => {
        await using device = await deployment.createDevice();
        await complete(device, await startJourney(device, legacyUsers), 2);
        assert.equal(device.network.posts.filter(({ path }) => path === "/api/login").length, 1);
      });

      it(`${name} survives a second tab`, async () => {
        await using device = await deployment.createDevice();
        const journey = await startJourney(device, legacyUsers);
        const pages = [journey.page, await device.open(journey.page.url())];
        for (const page of pages) await fillForm(page, journey.fields);
        await Promise.all(pages.map((page) => submitForm(page, journey.button)));
        await Promise.all(pages.map(waitForResult));
        const headings = [];
        for (const page of pages) headings.push(await device.continueFlow(page));
        const page = pages[headings.indexOf(APPLICATION)] ?? assert.fail(headings.join(", "));
        assert.ok(new Set(device.savedCodes).size <= 1, "the tabs showed different codes");
        await assertCompleted(device, journey, page);
      });

      // Each database takes every other request. The tab is closed too, so its memory is lost.
      it(`${name} survives a network cut after any request`, async (context) => {
        let cutCount = 0;
        for (
          let lastIndex = DATABASES.indexOf(database);
          ;
          lastIndex += DATABASES.length, cutCount++
        ) {
          await using device = await deployment.createDevice();
          const journey = await startJourney(device, legacyUsers, true);
          const url = journey.page.url();
          await fillForm(journey.page, journey.fields);
          let index = 0;
          const cut = device.network.cutAfter(() => index++ === lastIndex);
          await submitForm(journey.page, journey.button);
          await Promise.race([cut, device.continueFlow(journey.page)]);
          if (!device.network.isCut) break;
          await cut;
          await journey.page.close();
          device.network.restore();
          await assertCompleted(device, journey, await resume(device, journey, url));
        }
        assert.ok(cutCount > 0);
        context.diagnostic(`${cutCount} cuts`);
      });
    }
  });

  describe("with an operator down", { concurrency: CONCURRENCY }, () => {
    before(() => deployment.stopOperator(2));
    for (const [name, startJourney] of Object.entries(JOURNEYS)) {
      it(`${name} succeeds`, async () => {
        await using device = await deployment.createDevice();
        await complete(device, await startJourney(device, legacyUsers));
      });
    }
  });
}
