// Open bugs. Each test demands the right behaviour, and its `todo` names the bug's entry in journal/bugs.

import assert from "node:assert/strict";
import { test } from "node:test";
import { alarm, click, openAs } from "./browser.js";
import { run } from "./cluster.js";

/** Gives an order for the length of a test. */
function during(t, order, undoing) {
  t.after(() => run(...undoing.split(" ")));
  run(...order.split(" "));
}

const row = (page, hasText) => page.locator("#standing tr", { hasText });

/** Fills the order form in, up to its dialog. */
async function propose(page, kind, values) {
  await page.selectOption("#kind", kind);
  for (const [name, value] of Object.entries(values)) await page.fill(`#fields [name=${name}]`, value);
  await page.locator("#order-form [type=submit]").click();
  await page.locator("#confirm").waitFor();
}

test("a disarmed region's limit is marked as suspended", {
  todo: "suspended-limit-shown-in-force",
}, async (t) => {
  const page = await openAs("operator");
  during(t, "feeder-limit 0 --watts 120000 --force", "feeder-limit 0 --default");
  during(t, "disarm 0", "arm 0");
  await row(page, "Disarmed").waitFor();
  assert.match(await row(page, "120 kW").textContent(), /suspended/i);
});

test("a setpoint under a stop is said to be suspended", { todo: "dialogs-untrue" }, async (t) => {
  const page = await openAs("operator");
  t.after(() => run("clear-setpoint", "3"));
  during(t, "emergency-stop", "resume");
  await alarm(page, "EMERGENCY STOP").waitFor();
  await propose(page, "setpoint", { id: "3", percent: "100", for_s: "60" });
  await page.click("#yes");
  assert.match(await page.locator("#granted:not(:empty)").textContent(), /suspended/i);
});

test("clearing a schedule is not said to replace an order", { todo: "dialogs-untrue" }, async () => {
  const page = await openAs("operator");
  await propose(page, "clear-schedule", { id: "3" });
  assert.doesNotMatch(await page.textContent("#consequence"), /replaces/);
});

test("a small setpoint is shown as it was given", { todo: "shown-values-mislead" }, async (t) => {
  const page = await openAs("operator");
  during(t, "setpoint 1 --activation 0.004 --for-s 60", "clear-setpoint 1");
  assert.match(await row(page, "Setpoint").textContent(), /0\.4%/);
});

test("a dialog closes when its token ends", { todo: "console-small" }, async () => {
  const page = await openAs("operator");
  await click(page, "Disarm region 2");
  run("revoke-token", await page.evaluate(() => sessionStorage.getItem("token")));
  await page.getByText("the token has been revoked").waitFor({ state: "attached" });
  await page.locator("#confirm").waitFor({ state: "hidden", timeout: 2000 });
});
