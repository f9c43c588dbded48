// The page says what the API says, leaves out nothing that an operator acts on, and speaks of its own fields.

import assert from "node:assert/strict";
import { test } from "node:test";
import { alarm, click, confirm, fillIn, finish, openAs, promised, propose } from "./browser.js";
import { run } from "./cluster.js";
import { alter, lookBack, openSpied } from "./replies.js";

const HOUR_MS = 3_600_000;

/** Opens the dialog for one row of a schedule that covers this hour and the next, and gives what the dialog says. */
async function proposeSale(page, region, product, mw, terms = ",") {
  const from = Date.now() - (Date.now() % HOUR_MS);
  const times = [from, from + 2 * HOUR_MS].map((ms) => new Date(ms).toISOString());
  const text = `region,product,from,until,mw,trigger_hz,hold_s\n${[region, product, ...times, mw, terms]}\n`;
  await page.selectOption("#kind", "schedule");
  await page
    .getByLabel("CSV")
    .setInputFiles({ name: "plan.csv", mimeType: "text/csv", buffer: Buffer.from(text) });
  await page.getByLabel("even if").check();
  await click(page, "Give order");
  return promised(page);
}

/** An operator's page, once the reserve is known. The region has no orders when the test has ended. */
async function pageFor(t, region) {
  t.after(() => {
    for (const order of ["clear-dispatch", "schedule clear"]) run(...order.split(" "), String(region));
  });
  const page = await openAs("operator");
  await page.locator(".tile:not(.partial, .stale)", { hasText: /Reserve, MW↑[\d.]*[1-9]/ }).waitFor();
  return page;
}

/** Opens a dialog until it says this. Just after a stall, the cluster doesn't know the reserve. */
async function until(page, openDialog, words) {
  for (let tries = 1; tries < 20 && !words.test(await openDialog()); tries++) {
    await click(page, "Cancel");
    await page.waitForResponse("**/v1/settings");
  }
  assert.match(await promised(page), words);
}

test("a feeder that is overloaded or at risk is not said to be held within its limit", async () => {
  const page = await openAs("operator");
  await alter(page, "status", ({ regions }) => {
    for (const region of regions) region.limited_feeders = [];
    regions[1].limited_feeders = [1, 2, 3].map((feeder) => ({ feeder }));
    regions[1].marked_loads = [
      { feeder: 1, mark: "overloaded" },
      { feeder: 2, mark: "at_risk" },
    ];
  });
  await alarm(page, "OVERLOADED: feeder 1.").waitFor();
  await alarm(page, "HELD WITHIN LIMIT: feeder 3.").waitFor();
  await finish(page, "held");
});

test("loads that are in doubt or unknown show in the banner", async () => {
  const page = await openAs("operator");
  await alter(page, "status", ({ regions }) => {
    for (const region of regions) region.marked_loads = [];
    regions[1].marked_loads = [
      { feeder: 1, mark: "in_doubt" },
      { feeder: 2, mark: "unknown" },
    ];
  });
  await alarm(page, "LOAD IN DOUBT: feeder 1.").waitFor();
  await alarm(page, "LOAD UNKNOWN: feeder 2.").waitFor();
  await finish(page, "load-unknown");
});

test("every feeder at risk can be found, also a silent one", async () => {
  const [page, ids] = [await openAs("operator"), Array.from({ length: 12 }, (_, id) => id)];
  await alter(page, "feeders", ({ feeders }) => {
    for (const id of ids) Object.assign(feeders[id], { devices: 0, power_w: 0 });
  });
  await alter(page, "status", ({ regions }) => {
    for (const region of regions) region.marked_loads = [];
    regions[1].marked_loads = ids.map((feeder) => ({ feeder, mark: "at_risk" }));
  });
  await page.locator(`#alarms p[title="${ids.join(", ")}"]`).waitFor();
  await page.locator("#worst tr", { hasText: "AT RISK" }).nth(11).waitFor();
  await page.hover("#heat", { position: { x: 30, y: 5 } });
  await page.locator("#feeder", { hasText: "Feeder 0 AT RISK" }).waitFor();
  await finish(page, "at-risk");
});

test("a schedule's dialog names the stream that it moves", async (t) => {
  const page = await pageFor(t, 3);
  await proposeSale(page, 3, "afrr_up", 0.001);
  assert.equal(await confirm(page), 200);
  run("stream", "3", "--mw", "5");
  const clear = () => propose(page, "clear-schedule", { id: "3" }).then(() => promised(page));
  await until(page, clear, /Moves the stream of \+5 MW in region 3 from \+0.001 MW to \+[\d.]+ MW, at once/);
  assert.equal(await page.textContent("#yes"), "Clear");
  await finish(page, "moved-stream");
});

test("a row of 0 MW is said to end the response to the frequency", async (t) => {
  const page = await pageFor(t, 4);
  assert.match(await proposeSale(page, 4, "fcr_n", 0), /without any response to the frequency in region 4/);
  assert.equal(await confirm(page), 200);
  await page.locator("#schedule", { hasText: "4 (no response to the frequency from" }).waitFor();
  await finish(page, "nothing-sold");
});

test("FFR's trigger and hold show on the page, and in the dialog that corrects them", async (t) => {
  const page = await pageFor(t, 5);
  await proposeSale(page, 5, "ffr", 0.001, "49.6,30");
  assert.equal(await confirm(page), 200);
  await page.locator("#schedule", { hasText: "0.001 MW of ffr at 49.6 Hz for 30 s" }).waitFor();
  const said = await proposeSale(page, 5, "ffr", 0.001, "49.5,5");
  assert.match(said, /Ends .* 49.6 Hz and a hold of 30 s.*Begins .* 49.5 Hz and a hold of 5 s/);
  await finish(page, "ffr");
});

test("a sale's dialog warns of a shortfall, and its Done never stands beside an empty schedule", async (t) => {
  const page = await pageFor(t, 6);
  await page.getByText("Nothing is committed").waitFor();
  await until(page, () => proposeSale(page, 6, "fcr_n", 50), /SHORT: the present reserve .* region 6/);
  await page.route("**/v1/schedule", () => {});
  assert.equal(await confirm(page), 200);
  await page.locator("#granted", { hasText: "Done" }).waitFor();
  assert.doesNotMatch(await page.textContent("#schedule"), /Nothing is committed/);
  await finish(page, "short");
});

test("a device's answer keeps up with the device", async (t) => {
  const page = await openAs("operator");
  t.after(() => run("arm", "0"));
  await page.getByLabel("Device id").fill("0");
  await page.getByLabel("Device id").press("Enter");
  await page.locator("#device", { hasText: "Follows commandsyes" }).waitFor();
  run("disarm", "0");
  await page.locator("#device", { hasText: "Follows commandsno" }).waitFor();
  await finish(page, "device");
});

test("the page shows the endurance of the region that runs out first", async () => {
  const page = await openAs("operator");
  await alter(page, "status", ({ regions }) => {
    for (const { id } of regions)
      regions[id].energy = { endurance_up_min: 30.9 + id, endurance_down_min: 99 - id };
  });
  await page.locator(".tile", { hasText: "Endurance, min↑30 ↓88" }).waitFor();
  await finish(page, "endurance");
});

test("refusals speak of the page's own fields", async () => {
  const page = await openAs("operator");
  for (const [kind, values, words] of [
    ["limit", { id: "6", kw: "-5" }, 'kW: "-5" must not be negative'],
    ["limit", { id: "70000", kw: "5" }, "There is no feeder 70000"],
    ["clear-schedule", { id: "70000" }, "There is no region 70000"],
  ]) {
    await fillIn(page, kind, values);
    await page.locator("#granted", { hasText: words }).waitFor();
  }
  await propose(page, "limit", { id: "6", kw: "0.01" });
  assert.match(await promised(page), /tick "even if it looks like a mistake"\.$/);
  await finish(page, "refusals");
});

test("a minute after a longer span is the live one", async () => {
  const page = await openAs("operator");
  await lookBack(page, "5 min", "PAST: by 200ms");
  await lookBack(page, "1 min", "live; drag to zoom");
  await finish(page, "live-again");
});

test("a dip of seconds shows in the view of three hours", { todo: "long-views-hide-events" }, async () => {
  const page = await openSpied();
  const hasDip = () =>
    window.drawn.frequency
      .slice(1)
      .flat()
      .some((hertz) => hertz && hertz < 49.9);
  await page.waitForFunction(hasDip);
  await lookBack(page, "3 h", "PAST: by 1min");
  assert.ok(await page.evaluate(hasDip));
});
