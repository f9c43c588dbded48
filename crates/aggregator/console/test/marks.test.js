// What is unknown or partial is never drawn as whole, and marks go again.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { alarm, click, finish, openAs } from "./browser.js";
import { run, status, whilePaused } from "./cluster.js";

/** Has the page get each such reply as `change` leaves it. */
const alter = (page, path, change) =>
  page.route(`**/v1/${path}`, async (route) => {
    try {
      const response = await route.fetch();
      const json = await response.json();
      if (response.ok()) change(json);
      await route.fulfill({ response, json });
    } catch {
      // The page has closed.
    }
  });

/** Keeps what each chart was last given: the times, and then each line's solid values and its dots. */
const spy = (page) =>
  page.addInitScript(() => {
    let plot;
    window.drawn = {};
    const spied = (options, data, element) => {
      const made = new plot(options, data, element);
      const { setData } = made;
      made.setData = (data) => {
        window.drawn[element.id] = data;
        setData(data);
      };
      return made;
    };
    Object.defineProperty(window, "uPlot", {
      configurable: true,
      get: () => Object.assign(spied, { tzDate: plot?.tzDate }),
      set: (it) => (plot = it),
    });
  });

async function openSpied() {
  const page = await openAs("operator");
  await spy(page);
  await page.reload();
  await page.waitForFunction(() => window.drawn.response?.[5].some((it) => it !== null));
  return page;
}

/** How many values one line of a chart has, as solid ones and as dots. */
const counts = (page, chart, line) =>
  page.evaluate(
    ([chart, line]) =>
      [1, 2].map((at) => window.drawn[chart][2 * line + at].filter((it) => it !== null).length),
    [chart, line],
  );

async function lookBack(page, span, note) {
  await page.getByLabel("Span").selectOption(span);
  await page.getByText(note).waitFor();
  await sleep(500);
}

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

test("a lifted limit raises no alarm, however late the placement is", async () => {
  const page = await openAs("operator");
  run("disarm", "all");
  run("feeder-limit", "5", "--watts", "1", "--force");
  await alarm(page, /OVER LIMIT: feeders? 5 at/).waitFor();
  // The limit is lifted just after the page has asked for it.
  await page.waitForResponse("**/v1/placement");
  const events = [];
  page.on("request", (request) => events.push(new URL(request.url()).pathname));
  run("feeder-limit", "5", "--default");
  await alarm(page, /OVER LIMIT: feeders? 5 at/).waitFor({ state: "detached" });
  const loadsBefore = events.slice(0, events.indexOf("/v1/placement")).filter((it) => it === "/v1/feeders");
  assert.ok(loadsBefore.length <= 2, events.join());
  run("arm", "all");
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
  await click(page, "Disarm region 4", "Disarm");
  await alarm(page, "DISPATCH SUSPENDED: region 4").waitFor();
  assert.match(run("status"), /Region 4: dispatch of .* SUSPENDED/);
  for (const line of ["clear-dispatch 4", "arm 4"]) run(...line.split(" "));
  await finish(page, "suspended");
});
