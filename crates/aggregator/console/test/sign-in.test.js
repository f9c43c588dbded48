// Signing in and out, and moving to another aggregator.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { alarm, api, click, finish, open, openAs } from "./browser.js";
import { run, status, whilePaused } from "./cluster.js";

const isOwn = (node) => api.endsWith(node.public);
const otherApi = () =>
  `https://${status().nodes.find((it) => it.role === "aggregator" && !isOwn(it)).public}`;
const tokenOf = (name, role = "operator") => run("token", "--role", role, "--name", name);

async function signIn(page, token) {
  await page.getByLabel("Token").fill(token);
  await click(page, "Sign in");
}

/** Collects every URL that the page's tab, or one that it opens, has had. */
function visits(page) {
  const urls = [];
  const follow = (tab) => tab.on("framenavigated", (frame) => urls.push(frame.url()));
  follow(page);
  page.on("popup", follow);
  return urls;
}

async function assertSignedOut(page) {
  await page.locator("#login:visible, main:visible").first().waitFor();
  assert.equal(await page.locator("main").isVisible(), false);
  assert.equal(await page.evaluate(() => sessionStorage.getItem("token")), "");
  assert.equal(await page.getByLabel("Token").inputValue(), "");
}

/** Signs out, and submits a wrong token. The page knows both aggregators by then. */
async function afterWrongToken() {
  const page = await openAs("operator");
  await page.goto(`${api}/healthz`);
  await page.goto(`${api}/#token=${tokenOf("First")}`);
  await page.locator("main:not(.frozen)").waitFor();
  await click(page, "Sign out");
  await signIn(page, "nonsense");
  await page.getByText("this is not a token").waitFor();
  return page;
}

test("Back doesn't undo a sign-out that follows a wrong token, and no URL has the token", async () => {
  const [page, token] = [await afterWrongToken(), tokenOf("Second")];
  const urls = visits(page);
  await signIn(page, token);
  await page.getByText("Second (operator").waitFor();
  await click(page, "Sign out");
  await page.goBack();
  if (page.url().endsWith("/healthz")) await page.goForward();
  await assertSignedOut(page);
  assert.ok(!urls.some((url) => url.includes("token")), "a URL has the token");
  await finish(page, "back");
});

test("signing in after a wrong token gets past the other aggregator, which is paused", async () => {
  const [page, token] = [await afterWrongToken(), tokenOf("Second")];
  await whilePaused(
    (node) => node.role === "aggregator" && !isOwn(node),
    async () => {
      await page.getByLabel("Token").fill(token);
      await page.getByRole("button", { name: "Sign in" }).click({ noWaitAfter: true });
      await page.getByText("Second (operator").waitFor({ timeout: 20_000 });
    },
  );
  assert.equal(page.url(), `${api}/`);
});

test("Back doesn't undo a sign-out at another aggregator's address", async () => {
  const page = await openAs("operator");
  await page.goto(otherApi());
  await signIn(page, tokenOf("Second"));
  await click(page, "Sign out");
  await page.goBack();
  assert.equal(page.url(), `${api}/`);
  await assertSignedOut(page);
  await page.reload();
  await assertSignedOut(page);
});

test("a move hands the session and its failed orders over, through no URL, and keeps no token", async () => {
  const page = await openAs("operator", "Mover");
  await page.route("**/v1/regions/2/disarm", (route) => route.abort());
  await click(page, "Disarm region 2", "Disarm");
  await alarm(page, "NOT CONFIRMED: Disarm region 2").waitFor();
  const [urls, opened] = [visits(page), page.waitForEvent("popup")];
  await whilePaused(isOwn, () => click(page, "Open it there"));
  const tab = await opened;
  await tab.getByText("Mover (operator").waitFor();
  await alarm(tab, "NOT CONFIRMED: Disarm region 2").waitFor();
  assert.ok(![...urls, tab.url()].some((url) => url.includes("token")), "a URL has the token");
  await assertSignedOut(page);
  await click(tab, "Sign out");
  await tab.reload();
  await assertSignedOut(tab);
  await finish(page, "moved");
});

test("a sign-out ends the live stream and every other request", async () => {
  const [page, underWay] = [await open(""), new Set()];
  page.on("request", (request) => underWay.add(request));
  for (const end of ["requestfinished", "requestfailed"]) page.on(end, (request) => underWay.delete(request));
  const streaming = page.waitForResponse("**/v1/regions/live");
  await signIn(page, tokenOf("Watcher"));
  await streaming;
  await click(page, "Sign out");
  for (let tries = 0; underWay.size && tries < 100; tries++) await sleep(100);
  assert.deepEqual(
    [...underWay].map((request) => request.url()),
    [],
  );
  await assert.rejects(page.waitForRequest("**/v1/**", { timeout: 1500 }), /Timeout/);
});

test("the next user sees nothing of the one before", async () => {
  const page = await openAs("operator");
  await page.getByLabel("Device id").fill("0");
  await click(page, "Find");
  await page.locator("#device", { hasText: "feeder 0" }).waitFor();
  await click(page, "2", "Sign out");
  await signIn(page, tokenOf("Guest", "viewer"));
  await page.getByRole("heading", { name: "Whole fleet" }).waitFor();
  await page.locator("#frequency-values", { hasText: /median/ }).waitFor();
  assert.equal(await page.textContent("#device"), "");
  assert.equal(await page.locator("[data-order]:visible, #feeders:visible, #order-form:visible").count(), 0);
  await finish(page, "next-user");
});

for (const code of [200, 401, 404, 502]) {
  test(`a proxy's ${code} signs nobody in or out, and neither confirms nor refuses an order`, async (t) => {
    t.after(() => run("arm", "3"));
    const page = await openAs("operator");
    await click(page, "Sign out");
    const reply = code === 502 ? { body: "<h1>Bad Gateway</h1>" } : { json: { error: "no upstream" } };
    await page.route(`${api}/v1/**`, (route) => route.fulfill({ status: code, ...reply }));
    await signIn(page, tokenOf("Second"));
    await page.getByText("Second (operator").waitFor({ timeout: 20_000 });
    assert.equal(page.url(), `${api}/`);
    await page.unrouteAll();
    await page.reload();
    await page.route(`${api}/v1/regions/3/disarm`, (route) => route.fulfill({ status: code, ...reply }));
    await click(page, "Disarm region 3", "Disarm");
    await alarm(page, "DISARMED: region 3").waitFor();
    assert.equal(await alarm(page, /REFUSED|NOT CONFIRMED:/).count(), 0);
  });
}
