// Drives the console in Chromium, on a cluster from `nordlicht up`.
// NORDLICHT names the binary, CHROMIUM the browser, and SCREENSHOTS a folder for pictures.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join, resolve } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

const binary = resolve(process.env.NORDLICHT ?? "../../../target/debug/nordlicht");
const onPath = process.env.PATH.split(delimiter).map((folder) => join(folder, "chromium"));
const dir = mkdtempSync(join(tmpdir(), "nordlicht-console-"));
const run = (...args) =>
  execFileSync(binary, [...args, "--dir", dir], { stdio: "pipe" })
    .toString()
    .trim();
const status = () => JSON.parse(run("status", "--json"));
const errors = [];
let up, browser, api;

async function open(fragment) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 960 } });
  page.on("pageerror", (error) => errors.push(error));
  await page.goto(`${api}/${fragment}`);
  return page;
}

async function openAs(role, name = role) {
  const page = await open(`#token=${run("token", "--role", role, "--name", name)}`);
  await page
    .locator("main:not(.frozen) .tile:not(.partial, .stale)", { hasText: "of 2,000 devices" })
    .waitFor();
  return page;
}

async function finish(page, name) {
  if (process.env.SCREENSHOTS)
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`), fullPage: true });
  await page.close();
  assert.deepEqual(errors, []);
}

/** Runs `body` while the nodes that `which` picks are stopped. */
async function whilePaused(which, body) {
  const pids = status()
    .nodes.filter(which)
    .map((node) => node.pid);
  for (const pid of pids) process.kill(pid, "SIGSTOP");
  try {
    await body();
  } finally {
    for (const pid of pids) process.kill(pid, "SIGCONT");
  }
}

before(async () => {
  up = spawn(binary, ["up", "--dir", dir, "--devices", "2000"], { stdio: ["ignore", "ignore", "inherit"] });
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? onPath.find(existsSync) });
  for (const deadline = Date.now() + 60_000; !api; await sleep(200)) {
    try {
      api = status().api;
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
});

after(async () => {
  await browser?.close();
  if (up.kill("SIGINT")) await once(up, "exit");
  rmSync(dir, { recursive: true });
});

test("it asks for a token, and names what is wrong with a bad one", async () => {
  const page = await open("");
  await page.getByLabel("Token").fill("nonsense");
  await page.getByRole("button", { name: "Sign in" }).click();
  await page.getByText("this is not a token").waitFor();
  await finish(page, "login");
});

test("a viewer sees live data, no orders, and its name as text", async () => {
  const page = await openAs("viewer", "<b>Ada</b>");
  await page.getByText("<b>Ada</b> (viewer)").waitFor();
  assert.equal(new URL(page.url()).hash, "");
  await page.getByText("12 feeders · 0 partial · 0 stale").waitFor();
  await page.locator(".node", { hasText: "leader" }).waitFor();
  await page.getByRole("button", { name: "2", exact: true }).click();
  await page.getByText("Region 2").waitFor();
  assert.equal(await page.locator("[data-order]:visible").count(), 0);
  await finish(page, "viewer");
});

test("an operator's orders take a confirmation, and enter the audit log", async () => {
  const page = await openAs("operator", "Grace");
  const click = (name) => page.getByRole("button", { name, exact: true }).last().click();
  for (const name of ["Disarm region 0", "Cancel", "Disarm region 1", "Disarm"]) await click(name);
  await page.getByText("DISARMED").first().waitFor();
  assert.deepEqual(
    status().regions.map((region) => region.armed),
    [true, false, true, true],
  );
  for (const name of ["Arm region 1", "Arm", "Emergency stop", "Stop"]) await click(name);
  await page.getByText("EMERGENCY STOP: no device").waitFor();
  for (const name of ["Resume", "Resume"]) await click(name);
  await page.getByText("EMERGENCY STOP: no device").waitFor({ state: "detached" });
  const orders = JSON.parse(run("audit", "--json")).map(({ who, order }) => `${who}: ${order}`);
  assert.deepEqual(orders.slice(0, 3), [
    "Grace: disarm region 1",
    "Grace: arm region 1",
    "Grace: emergency stop",
  ]);
  await finish(page, "operator");
});

test("windows that the aggregator can't vouch for are marked in words", async () => {
  const page = await openAs("viewer");
  await whilePaused(
    (node) => node.role === "gateway",
    async () => {
      await page.locator(".tile.stale", { hasText: /STALE.*0 of 2,000/ }).waitFor();
      await page.getByText("12 feeders · 0 partial · 12 stale").waitFor();
      await finish(page, "stale");
    },
  );
});

test("a silent aggregator freezes the page, which offers another", async () => {
  const page = await openAs("viewer");
  await whilePaused(
    (node) => api.endsWith(node.public),
    async () => {
      await page.getByText("NOT LIVE:").waitFor();
      await page.getByRole("link", { name: "Open aggregator" }).waitFor();
      await page.locator("main.frozen").waitFor();
    },
  );
  await page.locator("main:not(.frozen)").waitFor();
  await finish(page, "thawed");
});

test("a revoked token signs its page out", async () => {
  const page = await openAs("viewer");
  run("revoke-token", await page.evaluate(() => sessionStorage.getItem("token")));
  await page.getByText("the token has been revoked").waitFor();
  assert.equal(await page.locator("main").isVisible(), false);
  await finish(page, "revoked");
});
