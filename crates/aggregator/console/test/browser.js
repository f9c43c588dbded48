// Starts a cluster and Chromium for the tests of the file that imports this, and opens pages of 1024 by 768.
// NORDLICHT names the binary, CHROMIUM the browser, FEEDERS the size, and SCREENSHOTS a folder for pictures.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { after, afterEach, before } from "node:test";
import { chromium } from "playwright-core";
import { run, start, stop } from "./cluster.js";

const onPath = process.env.PATH.split(delimiter).map((folder) => join(folder, "chromium"));
const errors = [];
let browser;
/** The first aggregator's URL. */
export let api;

export async function open(fragment) {
  const viewport = { width: 1024, height: 768 };
  const page = await browser.newPage({ viewport, ignoreHTTPSErrors: true, timezoneId: "Asia/Kolkata" });
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => errors.push(error));
  await page.goto(`${api}/${fragment}`);
  return page;
}

export async function openAs(role, name = role) {
  const page = await open(`#token=${run("token", "--role", role, "--name", name)}`);
  await page.locator("main:not(.frozen) .tile:not(.partial, .stale)", { hasText: "Coverage" }).waitFor();
  await alarm(page, /^(NO |NOT |DOWN)/).waitFor({ state: "detached" });
  return page;
}

export const alarm = (page, hasText, kind = "p") => page.locator(`#alarms ${kind}`, { hasText }).first();

export async function click(page, ...names) {
  for (const name of names) await page.getByRole("button", { name, exact: true }).last().click();
}

/** Fills the order form in, and submits it. */
export async function fillIn(page, kind, values) {
  await page.selectOption("#kind", kind);
  for (const [name, value] of Object.entries(values)) await page.fill(`#fields [name=${name}]`, value);
  await page.locator("#order-form [type=submit]").click();
}

/** What the open dialog says, once the cluster has answered. */
export const promised = (page) =>
  page.locator('#confirm[open]:not([aria-busy="true"]) #consequence').textContent();

/** Fills the order form in, up to its dialog. */
export async function propose(page, kind, values) {
  await fillIn(page, kind, values);
  await promised(page);
}

/** Confirms the open dialog, and gives the status of the order's reply. */
export async function confirm(page) {
  const reply = page.waitForResponse(
    (it) => it.request().method() === "POST" && !it.url().includes("preview="),
  );
  await page.click("#yes");
  return (await reply).status();
}

export async function picture(page, name) {
  // Gains pictures, which show what assertions miss, such as cut-off marks; nothing to measure. Off, since no test
  // reads them. Set it to a folder after changing the layout. See journal/console.md.
  if (process.env.SCREENSHOTS)
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`), fullPage: true });
}

export async function finish(page, name) {
  await picture(page, name);
  await page.close();
  assert.deepEqual(errors, []);
}

before(async () => {
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? onPath.find(existsSync) });
  api = await start();
});

afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));

after(async () => {
  await browser?.close();
  await stop();
});
