// What is unknown or partial is never drawn as whole, and marks go again.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { alarm, click, finish, openAs, promised } from "./browser.js";
import { run, status, whilePaused } from "./cluster.js";
import { alter, counts, lookBack, openSpied } from "./replies.js";

const thin = (window) => Object.assign(window, { headroom_coverage: 0.33, headroom_partial: true });

test("megawatts of few devices are marked at full coverage, in tiles and at every step", async () => {
  const page = await openSpied();
  await alter(page, "status", (reply) => reply.regions.forEach(thin));
  for (const hasText of ["Asked", "Delivered", "Reserve"])
    await page.locator(".tile.partial", { hasText }).waitFor();
  await page.locator(".tile:not(.partial, .stale)", { hasText: "Coverage" }).waitFor();
  await alter(page, "regions/windows*", (reply) => reply.windows.forEach(thin));
  for (const [span, note] of [
    ["5 min", "PAST: by 200ms"],
    ["20 min", "PAST: by 1s"],
  ]) {
    await lookBack(page, span, note);
    const [solid, dots] = await counts(page, "response", 2);
    assert.ok(solid === 0 && dots > 0, `${solid} solid, ${dots} dots`);
  }
  await finish(page, "thin");
});

test("a median of few meters is marked at full coverage, in its tile and its chart", async () => {
  const page = await openSpied();
  const few = (window) => Object.assign(window, { median_partial: true });
  await alter(page, "status", (reply) => reply.regions.forEach(few));
  await page.locator(".tile.partial", { hasText: "Frequency" }).waitFor();
  await alter(page, "regions/windows*", (reply) => reply.windows.forEach(few));
  await lookBack(page, "5 min", "PAST: by 200ms");
  const [solid, dots] = await counts(page, "frequency", 0);
  assert.ok(solid === 0 && dots > 0, `${solid} solid, ${dots} dots`);
  await finish(page, "few-meters");
});

test("some regions are never drawn as the fleet, unless the others didn't exist", async () => {
  const page = await openSpied();
  let gaps = [];
  await alter(page, "regions/windows*", (reply) =>
    Object.assign(reply, { windows: reply.windows.filter(({ id }) => id !== 3), gaps }),
  );
  await lookBack(page, "5 min", "PAST: by 200ms");
  assert.deepEqual(await counts(page, "power", 0), [0, 0]);
  gaps = [{ region: 3, from: 0, to: 2 ** 50, cause: "off" }];
  await lookBack(page, "20 min", "PAST: by 1s");
  assert.notDeepEqual(await counts(page, "power", 0), [0, 0]);
  await finish(page, "some-regions");
});

test("the live chart drops its marks once the gateways are back", async () => {
  const page = await openSpied();
  const from = status().regions[0].window_end / 1000;
  await whilePaused(
    (node) => node.role === "gateway" && node.id < 2,
    async () => {
      await page.locator(".tile.stale").first().waitFor();
      await sleep(15_000);
    },
  );
  await page.waitForFunction((from) => {
    const [times, solid] = window.drawn.power;
    const during = solid.filter((_, at) => times[at] > from && times[at] < from + 4);
    return during.length > 10 && during.every((it) => it !== null);
  }, from);
  await finish(page, "mended");
});

test("a lifted limit raises no alarm", async () => {
  const page = await openAs("operator");
  let [limit_w, power_w] = [1000, 1100];
  await alter(page, "settings", (reply) => Object.assign(reply.feeder_limits_w, { 5: limit_w }));
  await alter(page, "placement", (reply) => Object.assign(reply.feeders[5], { limit_w }));
  await alter(page, "feeders", (reply) => Object.assign(reply.feeders[5], { power_w }));
  await alarm(page, /OVER LIMIT: .*5 at 110%/).waitFor();
  await page.evaluate(() => {
    const banner = document.getElementById("alarms");
    window.shown = "";
    new MutationObserver(() => (window.shown += banner.textContent)).observe(banner, { childList: true });
  });
  await page.waitForResponse("**/v1/placement");
  [limit_w, power_w] = [100_000, 20_000];
  await alarm(page, /OVER LIMIT: .*5 at \d+%/).waitFor({ state: "detached" });
  assert.doesNotMatch(await page.evaluate(() => window.shown), /5 at 2000%/);
  await finish(page, "lifted");
});

test("a dispatch is shown as suspended while its region is disarmed", async () => {
  const page = await openAs("operator");
  await page.locator(".tile:not(.partial, .stale)", { hasText: /Reserve, MW↑[\d.]*[1-9]/ }).waitFor();
  for (let given = false; !given; await sleep(200)) {
    try {
      given = Boolean(run("dispatch", "4", "--mw", "0.001", "--for-s", "600"));
    } catch (error) {
      assert.match(String(error.stderr), /reserve/);
    }
  }
  await alarm(page, "DISPATCH: region 4").waitFor();
  assert.match(run("status"), /droop and dispatch/);
  await click(page, "Disarm region 4", "Disarm");
  await alarm(page, "DISPATCH SUSPENDED: region 4").waitFor();
  assert.match(run("status"), /Region 4: dispatch of .* SUSPENDED/);
  for (const line of ["clear-dispatch 4", "arm 4"]) run(...line.split(" "));
  await finish(page, "suspended");
});

test("a suspended setpoint is shown, and the dialogs that bring it back say so", async () => {
  const page = await openAs("operator");
  run("setpoint", "2", "--activation", "0.9", "--for-s", "600");
  await page.locator(".tile", { hasText: /Hz; 1 by hand/ }).waitFor();
  await click(page, "Disarm region 2", "Disarm");
  await alarm(page, "MANUAL SETPOINT SUSPENDED: region 2 (+90% until").waitFor();
  assert.match(run("status"), /Region 2: setpoint of \+0.900 until .* SUSPENDED/);
  await click(page, "Arm region 2");
  assert.match(await promised(page), /Starts again, at once, the setpoint of \+90% in region 2/);
  await click(page, "Arm");
  await alarm(page, "MANUAL SETPOINT: region 2").waitFor();
  run("emergency-stop");
  for (const _ of [1, 2]) await page.waitForResponse("**/v1/settings");
  await click(page, "Resume");
  assert.match(await promised(page), /Starts again, at once, the setpoint of \+90% in region 2/);
  await click(page, "Cancel");
  for (const line of ["clear-setpoint 2", "resume"]) run(...line.split(" "));
  await finish(page, "setpoint");
});

test("devices that hold a lost stop raise an alarm, and Resume is offered", async () => {
  const page = await openAs("operator");
  await alter(page, "status", (reply) => Object.assign(reply.regions[3], { held_devices: 9 }));
  await alarm(page, "DEVICES HOLD A STOP THAT WAS LOST: region 3", ".grave").waitFor();
  await page.getByRole("button", { name: "Resume" }).waitFor();
  await finish(page, "held");
});

test("a missed dispatch and capped feeders show in the banner and in their rows", async () => {
  const page = await openAs("operator");
  await alter(page, "status", ({ regions }) => {
    Object.assign(regions[1], { dispatch_missed: true, dispatch: { power_w: 1e6 } });
    Object.assign(regions[2], { capped_feeders: [14] });
  });
  await alarm(page, "DISPATCH MISSED: region 1", ".grave").waitFor();
  await alarm(page, "CAPPED FOR WANT OF LOADS: region 2").waitFor();
  await page.locator("#regions tr").nth(1).getByText("MISSED").waitFor();
  await page.locator("#regions tr").nth(2).getByText("CAPPED").waitFor();
  await finish(page, "missed");
});

test("overloaded feeders and those at risk raise alarms, by region where they are withheld", async () => {
  const page = await openAs("operator");
  await alter(page, "status", ({ regions }) => {
    regions[1].marked_loads = ["overloaded", "at_risk", "in_doubt"].map((mark, feeder) => ({ feeder, mark }));
    regions[2].withheld_feeders = { marked: { overloaded: 1 } };
  });
  for (const place of ["feeder 0.", "region 2."])
    await alarm(page, `OVERLOADED: ${place}`, ".grave").waitFor();
  await alarm(page, "AT RISK OF OVERLOAD: feeder 1.").waitFor();
  await finish(page, "overloaded");
});

test("megawatts always come with the share that they are known for", async () => {
  const page = await openSpied();
  const known = (change) => (reply) =>
    reply.windows.forEach((it) => {
      Object.assign(it, { headroom_coverage: 0.92, headroom_partial: false, asked_w: 0 }, change(it));
    });
  await alter(
    page,
    "regions/windows*",
    known(() => ({})),
  );
  await lookBack(page, "5 min", "PAST: by 200ms");
  await page.locator("#response-values", { hasText: /known for 92.0%$/ }).waitFor();
  await alter(
    page,
    "regions/windows*",
    known(({ id }) => (id < 6 ? { asked_w: null } : {})),
  );
  await lookBack(page, "20 min", "PAST: by 1s");
  await page.locator("#response-values", { hasText: /known for 92.0%, asked for 46.0%$/ }).waitFor();
  await finish(page, "known-for");
});

test("a feeder without readings shows no load", async () => {
  const page = await openAs("operator");
  await alter(page, "feeders", (reply) => Object.assign(reply.feeders[5], { devices: 0, power_w: 0 }));
  await click(page, "coverage");
  await page.locator("#worst tr", { hasText: /^5\d+––/ }).waitFor();
  await finish(page, "unheard-feeder");
});

test("an aggregator that hears no commands says so, and is left for another", async () => {
  const page = await openAs("operator");
  await page.locator("#clock", { hasText: "from" }).waitFor();
  const unheard = { basis: null, activation: null, commands_stale: true };
  await alter(page, "status", (json) => {
    for (const region of json.regions) Object.assign(region, unheard);
  });
  await alarm(page, "COMMANDS NOT HEARD").waitFor();
  assert.equal(await alarm(page, "NO COMMANDS").count(), 0);
  await page.locator(".tile", { hasText: "order unknown" }).waitFor();
  const host = (await page.locator("#clock").textContent()).split(" ").at(-1);
  await page.locator("#clock", { hasNotText: host }).waitFor();
  await finish(page, "unheard");
});
