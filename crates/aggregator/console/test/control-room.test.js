// Orders with values, the schedule, the audit log and one device.

import assert from "node:assert/strict";
import { test } from "node:test";
import { alarm, api, click, finish, openAs, promised, propose } from "./browser.js";
import { run, status, whilePaused } from "./cluster.js";

async function give(page, kind, fields) {
  await page.getByLabel("Kind of order").selectOption({ label: kind });
  for (const [label, value] of Object.entries(fields))
    await page.locator("#fields").getByLabel(label).pressSequentially(String(value));
  await click(page, "Give order", "Give");
}

/** A search shows one moment, and a device that was just held up is not following. */
async function findUntil(page, facts) {
  for (const deadline = Date.now() + 60_000; ; await page.waitForTimeout(500)) {
    await click(page, "Find");
    const shown = await page.locator("#device:not(:empty)").textContent();
    if (facts.test(shown)) return;
    assert.ok(Date.now() < deadline, shown);
  }
}

const row = (page, table, hasText) => page.locator(`${table} tr`, { hasText }).first();

test("an order shows with its value, end and author, and can be ended", async () => {
  const page = await openAs("operator", "Night <b>shift");
  await give(page, "Setpoint", { Region: 3, Activation: -25, "For, s": 600 });
  await row(page, "#standing", /Setpointregion 3−25%\d{4}-.*Night <b>shift/).waitFor();
  assert.equal(status().regions[3].setpoint.activation, -0.25);
  await give(page, "Dispatch", { Region: 4, MW: 0.01, "For, s": 600, Ramp: 0 });
  await row(page, "#standing", /Dispatchregion 4\+0.01 MW.*Night/).waitFor();
  await give(page, "Feeder limit", { Feeder: 7, kW: 45 });
  await row(page, "#standing", /Limitfeeder 745 kW.*Night/).waitFor();
  await row(page, "#audit", "limit feeder 7 to 45000 W").waitFor();
  for (const what of ["setpoint of region 3", "dispatch of region 4", "limit of feeder 7"]) {
    await click(page, `End the ${what}`, "End");
    await page.getByLabel(`End the ${what}`).waitFor({ state: "detached" });
  }
  assert.deepEqual([status().regions[3].setpoint, status().regions[4].dispatch], [null, null]);

  await propose(page, "dispatch", { id: "4", mw: "900", for_s: "60", ramp_s: "0" });
  assert.match(await promised(page), /^REFUSED: 900 MW.*reserve/);
  await click(page, "Cancel");
  await propose(page, "dispatch", { id: "4", mw: "0.01", for_s: "60", ramp_s: "0" });
  run("clear-dispatch", "4");
  await click(page, "Give");
  await alarm(page, /REFUSED: Dispatch 0.01 MW/).waitFor();
  await click(page, "Dismiss failed orders");
  await alarm(page, "REFUSED").waitFor({ state: "detached" });

  const tomorrow = new Date(Date.now() + 86_400_000).toISOString().slice(0, 10);
  const buffer = Buffer.from(`region;product;from;mw\r\n2;fcr_n;${tomorrow} 12:00;50\r\n`);
  await page.getByLabel("Kind of order").selectOption("schedule");
  await page
    .getByLabel("CSV")
    .setInputFiles({ name: "plan.csv", mimeType: "application/vnd.ms-excel", buffer });
  await page.getByLabel("even if").check();
  await click(page, "Give order", "Give");
  await page.getByText(`NOT COVERED: region 2 from ${tomorrow} 06:30`).waitFor();

  await page.getByLabel("Device id").fill("0");
  await findUntil(page, /reporting.*feeder 0.*concentrator.*commandsyes/);
  await finish(page, "control-room");
  run("schedule", "clear", "2");
});

test("under a stop a region can be held back, and a resume gets past a paused aggregator", async () => {
  const page = await openAs("operator", "Day shift");
  await page.setViewportSize({ width: 390, height: 800 });
  await click(page, "Emergency stop", "Stop");
  await alarm(page, /EMERGENCY STOP.*By Day shift/).waitFor();
  const stop = await page.locator("#stop").boundingBox();
  assert.ok(stop.x + stop.width <= 390);
  await click(page, "Disarm region 5", "Disarm");
  await page.locator('[aria-label="Arm region 5"]:focus').waitFor();
  // A region's row follows its controller's report, which can come after the stop's alarm.
  await page.locator("#regions .mark", { hasText: "DISARMED" }).waitFor();
  const stopped = page.locator("#regions .mark", { hasText: "STOPPED" });
  await stopped.nth(10).waitFor();
  assert.equal(await stopped.count(), 11);
  await whilePaused(
    (node) => api.endsWith(node.public),
    async () => {
      await click(page, "Resume", "Resume");
      await alarm(page, "EMERGENCY STOP").waitFor({ state: "detached" });
    },
  );
  await alarm(page, "DISARMED: region 5.").waitFor();
  await click(page, "Sign out");
  assert.equal(await page.evaluate(() => sessionStorage.getItem("token")), "");
  await finish(page, "phone");
});

test("the form takes a number as it was meant, or says why not", async () => {
  const page = await openAs("operator");
  await give(page, "Setpoint", { Region: 5, Activation: "−2,5", "For, s": 600 });
  await page.getByText("Done: Hold region 5").waitFor();
  assert.equal(status().regions[5].setpoint.activation, -0.025);
  await page.locator("#fields").getByLabel("For, s").fill("1,500");
  await click(page, "Give order");
  await page.getByText('Not given. For, s: for "1,500", write 1.5 or 1500.').waitFor();
  run("clear-setpoint", "5");
  await finish(page, "numbers");
});
