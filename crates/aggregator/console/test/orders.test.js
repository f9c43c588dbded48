// Orders that are held up, or that fail.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { alarm, api, click, confirm, finish, openAs, promised } from "./browser.js";
import { run, status, whilePaused } from "./cluster.js";

/** Holds the page's next such order, as a proxy might. Resolves to what passes it on and gives the reply's status. */
function hold(page, path) {
  return new Promise((held) =>
    page.route(`**/v1/${path}`, (route) => {
      const request = route.request();
      held(async () => {
        const response = await page.request.post(request.url(), { headers: request.headers() });
        await route.fulfill({ response }).catch(() => {});
        return response.status();
      });
    }),
  );
}

const fail = (page, path) => page.route(`**/v1/${path}`, (route) => route.abort());

/** Returns once the page has twice been told the settings. */
async function settle(page) {
  for (const _ of [1, 2, 3]) await page.waitForResponse("**/v1/settings");
}

test("a resume that hangs at a paused aggregator doesn't lift a later stop", async () => {
  const page = await openAs("operator");
  run("emergency-stop");
  await alarm(page, "EMERGENCY STOP").waitFor();
  await click(page, "Resume");
  await promised(page);
  // The other aggregator would end the hang.
  await page.route(
    (url) => url.pathname === "/v1/resume" && url.origin !== api,
    (route) => route.abort(),
  );
  await whilePaused(
    (node) => api.endsWith(node.public),
    async () => {
      await click(page, "Resume");
      run("emergency-stop");
    },
  );
  await alarm(page, "REFUSED: Resume").waitFor();
  assert.equal(status().emergency_stop, true);
  run("resume");
  await finish(page, "paused-resume");
});

test("nor does it when it goes on to the other aggregator", async () => {
  const page = await openAs("operator");
  run("emergency-stop");
  await alarm(page, "EMERGENCY STOP").waitFor();
  await click(page, "Resume");
  await promised(page);
  const isPassedOn = (url) => url.pathname === "/v1/resume" && url.origin !== api;
  await page.route(isPassedOn, (route) => {
    run("emergency-stop");
    return route.continue();
  });
  await whilePaused(
    (node) => api.endsWith(node.public),
    async () => {
      const answer = page.waitForResponse((it) => isPassedOn(new URL(it.url())));
      await click(page, "Resume");
      assert.equal((await answer).status(), 412);
      await alarm(page, "REFUSED: Resume").waitFor();
    },
  );
  assert.equal(status().emergency_stop, true);
  run("resume");
  await finish(page, "passed-on-resume");
});

test("a resume that is held on its way doesn't lift the page's own later stop", async () => {
  const page = await openAs("operator");
  run("emergency-stop");
  const held = hold(page, "resume");
  await click(page, "Resume", "Resume");
  const release = await held;
  const stopped = page.waitForResponse((it) => it.url().endsWith("/emergency-stop") && it.status() === 200);
  await click(page, "Emergency stop", "Stop");
  await stopped;
  assert.equal(await release(), 412);
  assert.equal(status().emergency_stop, true);
  run("resume");
  await finish(page, "held-resume");
});

test("an arming that is held on its way doesn't undo a later disarming", async () => {
  const page = await openAs("operator");
  run("disarm", "1");
  const held = hold(page, "regions/1/arm");
  await click(page, "Arm region 1", "Arm");
  const release = await held;
  run("disarm", "all");
  assert.equal(await release(), 412);
  await alarm(page, "REFUSED: Arm region 1: an order to stop or disarm came after").waitFor();
  assert.equal(status().regions[1].armed, false);
  run("arm", "all");
  await finish(page, "held-arm");
});

test("a failed order outlives a reload, and a stop doesn't pass for a disarming", async () => {
  const page = await openAs("operator");
  await fail(page, "regions/2/disarm");
  await click(page, "Disarm region 2", "Disarm");
  const failed = alarm(page, "NOT CONFIRMED: Disarm region 2");
  await failed.waitFor();
  await page.reload();
  run("emergency-stop");
  await alarm(page, "EMERGENCY STOP").waitFor();
  await settle(page);
  run("resume");
  assert.equal(await failed.count(), 1);
  run("disarm", "2");
  await failed.waitFor({ state: "detached" });
  run("arm", "2");
  await finish(page, "reloaded");
});

test("a stop whose token has ended meanwhile is flagged, before and after signing in again", async () => {
  const page = await openAs("operator");
  await click(page, "Emergency stop");
  run("revoke-token", await page.evaluate(() => sessionStorage.getItem("token")));
  await page.getByText("the token has been revoked").waitFor({ state: "attached" });
  await click(page, "Stop");
  await alarm(page, "NOT CONFIRMED: Stop the whole fleet").waitFor();
  await page.getByLabel("Token").fill(run("token", "--role", "operator"));
  await click(page, "Sign in");
  await settle(page);
  assert.ok(await alarm(page, "NOT CONFIRMED: Stop the whole fleet").isVisible());
  await finish(page, "signed-out");
});

test("a failed stop pushes no red alarm out of view", async () => {
  const page = await openAs("operator");
  const reply = status();
  const broken = { controller: null, not_following: true, unreachable: true, armed: false };
  const json = {
    ...reply,
    regions: reply.regions.map((it) => ({ ...it, ...broken })),
    no_copy: [1, 2, 3, 4, 5],
  };
  json.losses = [1, 2].map((at) => ({ at, feeders: [1, 2, 3] }));
  await page.route("**/v1/status", (route) => route.fulfill({ json }));
  await fail(page, "emergency-stop");
  await click(page, "Emergency stop", "Stop");
  for (const text of ["NOT CONFIRMED", "NO COPY", "NO CONTROLLER", "NO AGGREGATOR"])
    await alarm(page, text).waitFor();
  await sleep(500);
  const [banner, last] = await Promise.all(
    ["#alarms", "#alarms .grave >> nth=-1"].map((it) => page.locator(it).boundingBox()),
  );
  assert.ok(last.y + last.height <= banner.y + banner.height + 1);
  await finish(page, "crowded");
});

test("an open dialog ends no order that it has not shown", async () => {
  const page = await openAs("operator");
  run("setpoint", "6", "--activation", "0.1", "--for-s", "600");
  await click(page, "End the setpoint of region 6");
  await promised(page);
  run("setpoint", "6", "--activation=-0.8", "--for-s", "600");
  assert.equal(await confirm(page), 412);
  assert.equal(status().regions[6].setpoint.activation, -0.8);
  await page.locator("#standing tr", { hasText: "−80%" }).waitFor();
  await click(page, "End the setpoint of region 6");
  assert.equal(await confirm(page), 200);
  await finish(page, "changed-order");
});

test("an open dialog releases no order that it has not shown", async () => {
  const page = await openAs("operator");
  run("emergency-stop");
  await click(page, "Resume");
  await promised(page);
  run("setpoint", "7", "--activation", "1", "--for-s", "600");
  assert.equal(await confirm(page), 412);
  assert.equal(status().emergency_stop, true);
  run("clear-setpoint", "7");
  run("resume");
  await finish(page, "unseen-order");
});
