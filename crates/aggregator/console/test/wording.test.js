// Dialogs, rows and figures say only what is so.

import assert from "node:assert/strict";
import { test } from "node:test";
import { alarm, api, click, open, openAs, promised, propose } from "./browser.js";
import { run, status, whilePaused } from "./cluster.js";

/** Gives an order for the length of a test. */
function during(t, order, undoing) {
  t.after(() => run(...undoing.split(" ")));
  run(...order.split(" "));
}

const row = (page, hasText) => page.locator("#standing tr", { hasText });

test("a disarmed region's limit is marked as suspended", async (t) => {
  const page = await openAs("operator");
  during(t, "feeder-limit 0 --watts 120000 --force", "feeder-limit 0 --default");
  during(t, "disarm 0", "arm 0");
  await row(page, "Disarmed").waitFor();
  assert.match(await row(page, "120 kW").textContent(), /suspended/i);
});

test("a setpoint under a stop is said to be suspended", async (t) => {
  const page = await openAs("operator");
  t.after(() => run("clear-setpoint", "3"));
  during(t, "emergency-stop", "resume");
  await alarm(page, "EMERGENCY STOP").waitFor();
  await propose(page, "setpoint", { id: "3", percent: "100", for_s: "60" });
  await page.click("#yes");
  assert.match(await page.locator("#granted:not(:empty)").textContent(), /suspended/i);
});

test("clearing a schedule is not said to replace an order", async () => {
  const page = await openAs("operator");
  await propose(page, "clear-schedule", { id: "3" });
  assert.doesNotMatch(await promised(page), /replaces/);
});

test("a small setpoint is shown as it was given", async (t) => {
  const page = await openAs("operator");
  during(t, "setpoint 1 --activation 0.004 --for-s 60", "clear-setpoint 1");
  assert.match(await row(page, /^Setpoint/).textContent(), /0\.4%/);
});

test("a dialog closes when its token ends", async () => {
  const page = await openAs("operator");
  await click(page, "Disarm region 2");
  run("revoke-token", await page.evaluate(() => sessionStorage.getItem("token")));
  await page.getByText("the token has been revoked").waitFor({ state: "attached" });
  await page.locator("#confirm").waitFor({ state: "hidden", timeout: 2000 });
});

test("a setpoint's dialogs name the dispatch that it suspends, whose row has its watts and its ramp", async (t) => {
  const page = await openAs("operator");
  during(t, "dispatch 4 --mw=-0.0004 --for-s 600 --ramp-s 5", "clear-dispatch 4");
  await row(page, "−0.0004 MW, ramped over 5 s").waitFor();
  await propose(page, "setpoint", { id: "4", percent: "-12.5", for_s: "60" });
  assert.match(await promised(page), /Suspends the dispatch of -0.0004 MW/);
  await page.click("#yes");
  await row(page, /Droopregion 4.*suspended by a setpoint/).waitFor();
  await click(page, "End the setpoint of region 4");
  assert.match(await promised(page), /Ends the setpoint of -12.5%.*Starts again, at once, the dispatch/);
  await page.click("#yes");
  await row(page, /^Setpoint/).waitFor({ state: "detached" });
  assert.equal(await page.textContent("#granted"), "");
});

test("a refused schedule has its bad lines named", async () => {
  const page = await openAs("operator");
  await page.selectOption("#kind", "schedule");
  const buffer = Buffer.from("region,product,from,mw\n2,fcr_x,2999-01-01 12:00,1\n");
  await page.getByLabel("CSV").setInputFiles({ name: "plan.csv", mimeType: "text/csv", buffer });
  await click(page, "Give order");
  assert.match(await promised(page), /^REFUSED: .*line 2/);
});

test("a confirmed stop is in the banner before the status has it", async (t) => {
  const page = await openAs("operator");
  t.after(() => run("resume"));
  const json = status();
  await page.route("**/v1/status", (route) => route.fulfill({ json }));
  await click(page, "Emergency stop", "Stop");
  await alarm(page, "DONE, AND NOT YET SHOWN HERE: Stop the whole fleet").waitFor();
});

test("signing in gets past the page's own paused aggregator", async () => {
  const [page, token] = [await openAs("operator"), run("token", "--role", "viewer", "--name", "Guest")];
  await whilePaused(
    (node) => api.endsWith(node.public),
    async () => {
      await page.locator("#move").waitFor();
      await click(page, "Sign out");
      await page.getByLabel("Token").fill(token);
      await click(page, "Sign in");
      await page.getByText("Guest (viewer").waitFor();
    },
  );
});

test("dialogs name a schedule beside other orders, and what a stream is clamped to", async (t) => {
  const [page, hour] = [await openAs("operator"), Date.now() - (Date.now() % 3_600_000)];
  const sale = { region: 1, product: "afrr_up", from: hour, until: hour + 7_200_000, mw: 0.005 };
  const headers = { authorization: `Bearer ${run("token", "--role", "operator")}` };
  t.after(() => run("schedule", "clear", "1"));
  await page.request.post(`${api}/v1/schedule`, { headers, data: { commitments: [sale] } });
  during(t, "stream 1 --mw 2", "clear-dispatch 1");
  await row(page, /^Stream.*clamped to \+0.005/).waitFor();
  await click(page, "Disarm region 1");
  assert.match(
    await promised(page),
    /Suspends the stream of \+2 MW, clamped to \+0.005 MW.*Suspends the schedule/,
  );
  await page.keyboard.press("Escape");
  during(t, "setpoint 1 --activation 0.5 --for-s 60", "clear-setpoint 1");
  await click(page, "Disarm region 1");
  assert.match(
    await promised(page),
    /Suspends the setpoint of \+50%.*Leaves suspended.*stream of.*the schedule/,
  );
  await page.keyboard.press("Escape");
  await click(page, "End the setpoint of region 1");
  assert.match(await promised(page), /Starts again, at once, the stream of at most \+2 MW.*the schedule/);
});

test("a token for one region is offered neither the stop nor another's buttons", async () => {
  const page = await open(`#token=${run("token", "--role", "operator", "--regions", "1")}`);
  await page.getByLabel("Disarm region 1", { exact: true }).waitFor();
  assert.equal(await page.locator("#stop").isVisible(), false);
  assert.equal(await page.getByLabel(/^Disarm region/).count(), 1);
});

/** Opens a dialog over a stream, lets the stream's next setpoint come, and confirms. Returns the reply's status. */
async function overStream(t, path, openDialog) {
  const page = await openAs("operator");
  during(t, "stream 4 --mw 0.01", "clear-dispatch 4");
  await row(page, "Stream").waitFor();
  await openDialog(page);
  await promised(page);
  run("stream", "4", "--mw", "0.01");
  const answer = page.waitForResponse((it) => it.url().endsWith(path));
  await page.click("#yes");
  return (await answer).status();
}

test("End ends a stream that goes on", async (t) => {
  const end = (page) => click(page, "End the stream of region 4");
  assert.equal(await overStream(t, "/dispatch/clear", end), 200);
});

test("a dispatch replaces a stream that goes on", async (t) => {
  const fill = (page) => propose(page, "dispatch", { id: "4", mw: "0.005", for_s: "60", ramp_s: "0" });
  assert.equal(await overStream(t, "/dispatch", fill), 200);
});

test("an arming doesn't act at once if its dialog says later", async (t) => {
  const page = await openAs("operator");
  during(t, "setpoint 5 --activation 1 --for-s 600", "clear-setpoint 5");
  during(t, "disarm 5", "arm 5");
  during(t, "emergency-stop", "resume");
  await alarm(page, "EMERGENCY STOP").waitFor();
  await click(page, "Arm region 5");
  assert.match(await promised(page), /when the fleet is resumed/);
  run("resume");
  await page.click("#yes");
  await alarm(page, "REFUSED: Arm region 5").waitFor();
  assert.equal(status().regions[5].armed, false);
});
