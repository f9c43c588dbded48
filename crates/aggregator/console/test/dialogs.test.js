// A dialog shows what the cluster says that the order would do, and its confirmation changes nothing else.

import assert from "node:assert/strict";
import { test } from "node:test";
import { alarm, api, click, confirm, fillIn, finish, openAs, picture, promised, propose } from "./browser.js";
import { run, status } from "./cluster.js";

const row = (page, hasText) => page.locator("#standing tr", { hasText });
const DISPATCH = { mw: "0.005", for_s: "60", ramp_s: "0" };

/** Gives an order through the API, as a sender of this name. */
async function send(page, name, path, data) {
  const headers = { authorization: `Bearer ${run("token", "--role", "operator", "--name", name)}` };
  headers["given-at"] = (await page.request.get(`${api}/v1/token`, { headers })).headers()["cluster-time"];
  const reply = await page.request.post(`${api}/v1/${path}`, { headers, data });
  assert.equal(reply.status(), 200, await reply.text());
}

const startTest = (page, region) =>
  send(page, "Tester", `regions/${region}/test`, { product: "fcr_n", mw: 0.005, hold_s: 300 });

/** An hour of FCR-N that begins so many hours from the start of this one. */
function sale(region, hours) {
  const from = Date.now() - (Date.now() % 3_600_000) + hours * 3_600_000;
  return { region, product: "fcr_n", from, until: from + 2 * 3_600_000, mw: 0.002 };
}

async function chooseFile(page, { region, product, from, until, mw }) {
  const times = [from, until].map((ms) => new Date(ms).toISOString());
  const buffer = Buffer.from(`region,product,from,until,mw\n${[region, product, ...times, mw]}\n`);
  await page.selectOption("#kind", "schedule");
  await page.getByLabel("CSV").setInputFiles({ name: "plan.csv", mimeType: "text/csv", buffer });
}

/** An operator's page. The region has no orders once the test has ended. */
function pageFor(t, region) {
  t.after(() => {
    for (const order of ["clear-dispatch", "clear-setpoint", "schedule clear", "arm"])
      run(...order.split(" "), String(region));
  });
  return openAs("operator");
}

for (const [name, openDialog] of Object.entries({
  End: (page) => click(page, "End the stream of region 1"),
  "a dispatch": (page) => propose(page, "dispatch", { id: "1", ...DISPATCH }),
})) {
  test(`${name} over one sender's stream doesn't end another's`, async (t) => {
    const page = await pageFor(t, 1);
    await send(page, "First", "regions/1/stream", { mw: 0.01 });
    await row(page, "Stream").waitFor();
    await openDialog(page);
    await promised(page);
    await send(page, "Second", "regions/1/stream", { mw: -0.01 });
    assert.equal(await confirm(page), 412);
    await alarm(page, /^REFUSED: .*another order has come/).waitFor();
    assert.equal(status().regions[1].dispatch.power_w, -10_000);
  });
}

test("a schedule's dialog doesn't end a newer test", async (t) => {
  const page = await pageFor(t, 2);
  await chooseFile(page, sale(2, 0));
  await click(page, "Give order");
  await promised(page);
  await startTest(page, 2);
  assert.equal(await confirm(page), 412);
  assert.ok(status().regions[2].dispatch.test);
});

test("a setpoint's dialog doesn't suspend a newer schedule, and heeds no other region", async (t) => {
  const page = await pageFor(t, 3);
  t.after(() => run("schedule", "clear", "4"));
  for (const [region, expected] of [
    [3, 412],
    [4, 200],
  ]) {
    await propose(page, "setpoint", { id: "3", percent: "10", for_s: "60" });
    await send(page, "Trader", "schedule", { commitments: [sale(region, 0)] });
    assert.equal(await confirm(page), expected);
  }
});

test("a disarming and a setpoint are said to end a test, and a preview ends nothing", async (t) => {
  const page = await pageFor(t, 5);
  await startTest(page, 5);
  await row(page, /^Test/).waitFor();
  for (const openDialog of [
    () => click(page, "Disarm region 5"),
    () => propose(page, "setpoint", { id: "5", percent: "10", for_s: "60" }),
  ]) {
    await openDialog();
    assert.match(await promised(page), /Ends the test of 0.005 MW in region 5/);
    await picture(page, "ends-test");
    await click(page, "Cancel");
  }
  assert.ok(status().regions[5].dispatch.test);
});

test("a number that would not be in force as it was typed is refused", async () => {
  const page = await openAs("operator");
  const setpoint = { id: "6", percent: "10", for_s: "60" };
  for (const [kind, values, words] of [
    ...["0,01", "-0.02", "12,55"].map((percent) => ["setpoint", { ...setpoint, percent }, /step of 0.1\./]),
    ["setpoint", { ...setpoint, for_s: "1.000" }, /write 1 or 1000/],
    ["limit", { id: "6", kw: "1.000" }, /write 1 or 1000/],
  ]) {
    await fillIn(page, kind, values);
    await page.locator("#granted .bad, #confirm[open]").first().waitFor();
    assert.equal(await page.locator("#confirm").isVisible(), false, JSON.stringify(values));
    await page.locator("#granted", { hasText: words }).waitFor();
    await page.locator("#granted").evaluate((it) => it.replaceChildren());
  }
});

test("a dispatch over a running stream is warned of, before and after", async (t) => {
  const page = await pageFor(t, 7);
  await send(page, "First", "regions/7/stream", { mw: 0.01 });
  await propose(page, "dispatch", { id: "7", ...DISPATCH });
  assert.match(await promised(page), /A STREAM IS RUNNING in region 7.*Ends the stream of \+0.01 MW/);
  await picture(page, "over-stream");
  assert.equal(await confirm(page), 200);
  await page.locator("#granted", { hasText: /Done.*A STREAM IS RUNNING/ }).waitFor();
});

test("a sale 53 hours ahead shows, and Clear names it", async (t) => {
  const [page, far] = [await pageFor(t, 8), sale(8, 53)];
  const from = new Date(far.from).toISOString().slice(0, 16).replace("T", " ");
  await send(page, "Trader", "schedule", { commitments: [far] });
  const shown = page.locator("#schedule", { hasText: `region 8 (0.002 MW of fcr_n from ${from}` });
  await shown.waitFor({ timeout: 20_000 });
  assert.doesNotMatch(await shown.textContent(), /Nothing is committed/);
  await propose(page, "clear-schedule", { id: "8" });
  assert.match(await promised(page), RegExp(`Ends the sale of 0.002 MW of fcr_n in region 8, from ${from}`));
  await finish(page, "far-sale");
});

test("a dispatch in a disarmed region is said to be refused, and can't be confirmed", async (t) => {
  const page = await pageFor(t, 9);
  run("disarm", "9");
  await propose(page, "dispatch", { id: "9", ...DISPATCH });
  assert.match(await promised(page), /^REFUSED: region 9 is disarmed/);
  assert.ok(await page.locator("#yes").isDisabled());
  await finish(page, "refused");
});

test("a double click with a file gives one order", async (t) => {
  const [page, posts] = [await pageFor(t, 10), []];
  page.on("request", (it) => it.headers()["idempotency-key"] && posts.push(it.headers()["idempotency-key"]));
  await chooseFile(page, sale(10, 3));
  // Both clicks come before the file is read.
  await page
    .getByRole("button", { name: "Give order" })
    .evaluate((button) => [button.click(), button.click()]);
  await promised(page);
  assert.equal(await confirm(page), 200);
  await page.getByText("Done: Load the schedule").waitFor();
  assert.equal(new Set(posts).size, 1);
  assert.equal(await page.locator("#confirm").isVisible(), false);
});

test("a stop waits for no preview, and a disarming needs none", async (t) => {
  const page = await pageFor(t, 11);
  t.after(() => run("resume"));
  await page.route("**/v1/**/*preview=true", () => {});
  await page.route("**/v1/*preview=true", () => {});
  await click(page, "Emergency stop");
  assert.deepEqual(
    [await page.isEnabled("#yes"), await page.getAttribute("#confirm", "aria-busy")],
    [true, "true"],
  );
  assert.equal(await confirm(page), 200);
  await click(page, "Disarm region 11");
  assert.match(await promised(page), /can't say what this would do/);
  assert.equal(await confirm(page), 200);
});

test("no change refuses a stop, and its preview doesn't move its button", async (t) => {
  const page = await pageFor(t, 0);
  t.after(() => run("resume"));
  let release;
  const released = new Promise((resolve) => {
    release = resolve;
  });
  await page.route("**/v1/*preview=true", (route) => released.then(() => route.continue().catch(() => {})));
  await startTest(page, 0);
  await click(page, "Emergency stop");
  const place = await page.locator("#yes").boundingBox();
  release();
  assert.match(await promised(page), /Ends the test of 0.005 MW in region 0/);
  assert.deepEqual(await page.locator("#yes").boundingBox(), place);
  await picture(page, "stop");
  run("setpoint", "0", "--activation", "0.1", "--for-s", "60");
  assert.equal(await confirm(page), 200);
  run("resume");
  const token = await page.evaluate(() => sessionStorage.getItem("token"));
  const headers = { authorization: `Bearer ${token}`, "if-unchanged": '"1"' };
  assert.equal((await page.request.post(`${api}/v1/emergency-stop`, { headers })).status(), 200);
  assert.equal(status().emergency_stop, true);
});
