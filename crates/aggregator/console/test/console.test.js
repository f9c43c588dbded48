// What the console shows of a cluster, and its buttons.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { alarm, api, click, finish, open, openAs, picture } from "./browser.js";
import { FEEDERS, run, status, whilePaused } from "./cluster.js";

test("it asks for a token, and names what is wrong with a bad one", async () => {
  const page = await open("");
  await page.getByLabel("Token").fill("nonsense");
  await page.getByRole("button", { name: "Sign in" }).click();
  await page.getByText("this is not a token").waitFor();
  await finish(page, "login");
});

test("a reader sees live data, no orders, and its name as text", async () => {
  const page = await openAs("analyst", "<b>Ada</b>");
  await page.getByText("<b>Ada</b> (analyst)").waitFor();
  assert.equal(new URL(page.url()).hash, "");
  await page
    .getByText(new RegExp(`${FEEDERS.toLocaleString("en")} feeders · \\d+ partial · 0 stale`))
    .waitFor();
  await page.locator(".node", { hasText: "leader" }).waitFor();
  await page.locator(".tile", { hasText: /Reserve, MW↑[1-9][\d.]* ↓[1-9]/ }).waitFor();
  await page.locator(".tile", { hasText: /Asked, MW.*now \+\d+% at 49\./ }).waitFor();
  await click(page, "2");
  await page.getByRole("heading", { name: "Region 2" }).waitFor();
  assert.equal(await page.locator("[data-order]:visible").count(), 0);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 1024);
  await finish(page, "reader");
});

test("a viewer is told that its figures are rounded, and sees no feeder", async () => {
  const page = await openAs("viewer");
  await page.getByText("(viewer: rounded to 0.1 MW, no feeders)").waitFor();
  for (const id of ["#feeders", "#worst-feeders"]) assert.equal(await page.locator(id).isVisible(), false);
  // For its first 2.5 s, a page is live whatever it has heard.
  await page.waitForFunction(() => performance.now() > 4000 && !document.querySelector("main.frozen"));
  await finish(page, "viewer");
});

test("an operator's orders take a confirmation, enter the audit log, and move nothing", async () => {
  const page = await openAs("operator", "Grace");
  const places = () =>
    Promise.all(["#regions tr >> nth=0", "#stop"].map((it) => page.locator(it).boundingBox()));
  const before = await places();
  await click(page, "Disarm region 0", "Cancel", "Disarm region 1", "Disarm");
  await alarm(page, "DISARMED: region 1.").waitFor();
  assert.deepEqual(
    status().regions.flatMap((region) => (region.armed ? [] : region.id)),
    [1],
  );
  await click(page, "Arm region 1", "Arm", "Emergency stop", "Stop");
  await alarm(page, "EMERGENCY STOP", ".grave").waitFor();
  assert.deepEqual(await places(), before);
  const colour = (id) => page.locator(id).evaluate((it) => getComputedStyle(it).backgroundColor);
  assert.notEqual(await colour("#resume"), await colour("#stop"));
  await picture(page, "stopped");
  await click(page, "Resume", "Resume");
  await alarm(page, "EMERGENCY STOP").waitFor({ state: "detached" });
  const orders = JSON.parse(run("audit", "--json")).map(({ who, order }) => `${who}: ${order}`);
  assert.deepEqual(orders.slice(0, 3), [
    "Grace: disarm region 1",
    "Grace: arm region 1",
    "Grace: emergency stop",
  ]);
  assert.equal(orders.length, 4);
  await finish(page, "operator");
});

test("it looks back, zooms, and gives the values under the cursor", async () => {
  const page = await openAs("viewer");
  const chart = await page.locator("#frequency .u-over").boundingBox();
  const point = (share) => page.mouse.move(chart.x + chart.width * share, chart.y + 20);
  // The cursor goes a little over 3 s before this, when the fleet was reporting.
  const end = Date.parse(`${(await page.locator("#cursor").textContent()).slice(0, 21)}Z`) + 5000;
  while (status().regions[0].window_start < end + 2000) await sleep(200);
  const until = new Date(end - (end % 1000) - (end % 60_000 < 1000 ? 1000 : 0)).toISOString().slice(0, 19);
  await page.getByLabel("Until, in UTC").fill(until);
  await page.getByText("PAST: by 200ms").waitFor();
  await point(0.95);
  await page.locator("#frequency-values", { hasText: /median (49|50)\.\d{3}/ }).waitFor();
  const cursorIsAt = (ms) =>
    page.waitForFunction(
      (ms) => {
        return (
          Math.abs(Date.parse(`${document.getElementById("cursor").textContent.slice(0, 21)}Z`) - ms) < 700
        );
      },
      Date.parse(`${until}Z`) + ms,
    );
  await cursorIsAt(-3200);
  await page.mouse.down();
  await point(0.75);
  await page.mouse.up();
  // Three quarters into the 12 s that were dragged over.
  await cursorIsAt(-6200);
  await picture(page, "zoomed");
  await page.getByLabel("Span").selectOption("20 min");
  await page.getByText("PAST: by 1s").waitFor();
  await page.getByLabel("Until, in UTC").fill("2020-02-02T02:02:02");
  await page.getByText("PAST: nothing is recorded").waitFor();
  await click(page, "Live");
  await page.getByText("live; drag to zoom").waitFor();
  await finish(page, "past");
});

test("operators' settings and an overloaded feeder are flagged", async () => {
  const page = await openAs("analyst");
  run("setpoint", "3", "--activation", "0.5", "--for-s", "600");
  await alarm(page, /MANUAL SETPOINT: region 3 \(\S+% until [\d:]+\)\./).waitFor();
  run("disarm", "all");
  await alarm(page, "DISARMED: every region.", ".grave").waitFor();
  run("feeder-limit", "123", "--watts", "1", "--force");
  await alarm(page, /OVER LIMIT: feeders? 123 at/, ".grave").waitFor();
  await page.locator("#worst tr:first-child td:first-child", { hasText: "123" }).waitFor();
  await picture(page, "settings");
  for (const line of ["feeder-limit 123 --default", "clear-setpoint 3", "arm all"]) run(...line.split(" "));
  await page.close();
});

test("a feeder that disagrees is named, and a routine move is not", async () => {
  const page = await openAs("analyst");
  const reply = status();
  reply.regions[5].disagreeing_feeders = [{ feeder: 17, median_hz: 50.3 }];
  await page.route("**/v1/status", (route) => route.fulfill({ json: { ...reply, one_copy: [7] } }));
  await alarm(page, "FREQUENCY DISAGREES: feeder 17 at 50.30 Hz.").waitFor();
  assert.equal(await alarm(page, "ONE COPY").count(), 0);
  await click(page, "frequency");
  await page.locator("#worst tr:first-child", { hasText: /^17.*DISAGREES/ }).waitFor();
  await finish(page, "disagreeing");
});

for (const [name, which, text] of [
  ["controllers", (node) => node.role === "controller", "NO CONTROLLER: every region"],
  ["relays", (node) => node.role === "relay", "NO RELAY"],
  ["coordinators", (node) => node.role === "coordinator" && node.id < 2, "NO MAJORITY: 1 of 3"],
  ["gateways", (node) => node.role === "gateway", "STALE DATA: every region"],
]) {
  test(`losing the ${name} shows in red on the first screen`, async () => {
    const page = await openAs("viewer");
    await whilePaused(which, async () => {
      await alarm(page, text, ".grave").waitFor();
      // A line has no box if the banner is drawn again between finding and measuring it.
      let box = null;
      for (let tries = 0; !box && tries < 10; tries++) box = await alarm(page, text).boundingBox();
      assert.ok(box.y + box.height <= (await page.locator("main").boundingBox()).y);
      await finish(page, name);
    });
  });
}

test("the page and its emergency stop outlive their aggregator", async () => {
  const page = await openAs("operator");
  await page.route(`${api}/v1/emergency-stop`, (route) => route.abort());
  await whilePaused(
    (node) => api.endsWith(node.public),
    async () => {
      await click(page, "Emergency stop", "Stop");
      await alarm(page, "EMERGENCY STOP").waitFor();
      await page.locator("main:not(.frozen)").waitFor();
      assert.equal(await alarm(page, "NOT CONFIRMED").count(), 0);
    },
  );
  run("resume");
  await finish(page, "failover");
});

test("without any aggregator it freezes, and a failed stop is flagged until the fleet is stopped", async () => {
  const page = await openAs("operator");
  await page.route("**/v1/emergency-stop", (route) => route.abort());
  await whilePaused(
    (node) => node.role === "aggregator",
    async () => {
      await alarm(page, "NOT LIVE").waitFor();
      await click(page, "Emergency stop", "Stop");
      await alarm(page, "NOT CONFIRMED: Stop the whole fleet: no aggregator answers").waitFor();
      await picture(page, "frozen");
    },
  );
  await page.locator("main:not(.frozen)").waitFor();
  await alarm(page, "NOT CONFIRMED").waitFor();
  run("emergency-stop");
  await alarm(page, "NOT CONFIRMED").waitFor({ state: "detached" });
  run("resume");
  await finish(page, "thawed");
});

test("a revoked token signs its page out", async () => {
  const page = await openAs("viewer");
  run("revoke-token", await page.evaluate(() => sessionStorage.getItem("token")));
  await page.getByText("the token has been revoked").waitFor();
  assert.equal(await page.locator("main").isVisible(), false);
  await finish(page, "revoked");
});
