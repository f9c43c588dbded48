// Keeps the page's state up to date, and draws it.

import { ApiError, adoptLinkedToken, get, post, setToken, stream, token } from "./api.js";
import { Charts } from "./charts.js";
import { byId, clock } from "./dom.js";
import { Heat } from "./heat.js";
import { drawAlarms, drawNodes, drawRegions, drawTiles } from "./panels.js";
import { SPAN_MS, Timeline } from "./timeline.js";

/** Anything on the page that is older than this freezes all of it. */
const FRESH_MS = 2500;
const SOURCES = ["stream", "status", "feeders"];
/** What each order does, for the question before it. */
const ORDERS = {
  arm: ["Arm", "Its devices will follow the grid's frequency."],
  disarm: ["Disarm", "Its devices will return to their own schedules, and stop supporting the frequency."],
  "emergency-stop": ["Stop", "Every device will return to its own schedule, until an operator resumes."],
  resume: ["Resume", "Armed regions will follow the grid's frequency again."],
};

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const [timeline, charts, heat] = [new Timeline(), new Charts(), new Heat()];
const state = {
  /** @type {Status | null} */
  status: null,
  /** @type {Placement[]} */
  placements: [],
  /** @type {number | null} */
  chosen: null,
  /** When each source last answered. @type {Record<string, number>} */
  heard: {},
  /** Why each source last failed. @type {Record<string, string>} */
  failures: {},
  failedOrder: "",
  mayOrder: false,
  signedIn: true,
};

function draw() {
  if (!state.signedIn) return;
  const { status, chosen } = state;
  const late = SOURCES.find((source) => performance.now() - (state.heard[source] ?? 0) > FRESH_MS);
  const frozen = late ? (state.failures[late] ?? "the aggregator has gone silent") : "";
  main.classList.toggle("frozen", Boolean(frozen));
  drawAlarms(status, frozen, state.failedOrder);
  if (!status) return;
  const { window_start, window_end } = status.regions[0];
  main.hidden = false;
  byId("clock").textContent = `Window ${clock(window_start)} to ${clock(window_end)} UTC`;
  byId("subject").textContent = chosen === null ? "Whole fleet" : `Region ${chosen}`;
  Object.assign(byId("stop"), {
    hidden: !state.mayOrder,
    textContent: status.emergency_stop ? "Resume" : "Emergency stop",
  });
  byId("stop").dataset.order = status.emergency_stop ? "resume" : "emergency-stop";
  drawTiles(status, chosen);
  drawRegions(status, chosen, state.mayOrder);
  drawNodes(status);
  if (timeline.end) charts.draw(timeline.series(chosen));
}

/** @param {string} cause */
function signOut(cause) {
  if (!state.signedIn) return;
  state.signedIn = false;
  setToken("");
  main.hidden = byId("stop").hidden = true;
  byId("login").hidden = false;
  byId("login-error").textContent = cause;
  for (const id of ["alarms", "clock", "caller"]) byId(id).replaceChildren();
}

/** Runs `work` again and again, one call at a time. @param {string} source @param {number} pauseMs @param {() => Promise<void>} work */
async function keep(source, pauseMs, work) {
  while (state.signedIn) {
    try {
      await work();
      state.heard[source] = performance.now();
      delete state.failures[source];
    } catch (error) {
      if (error instanceof ApiError && error.status === 401) signOut(error.message);
      state.failures[source] = error instanceof ApiError ? error.message : "the aggregator does not answer";
    }
    await new Promise((wake) => setTimeout(wake, source in state.failures ? 500 : pauseMs));
  }
}

/** Fills the charts' past. An aggregator that has just started knows only part of it. */
async function backfill() {
  const page = await get(`regions/windows?from=-${SPAN_MS + 2000}ms&limit=100000`).catch(() => ({
    windows: [],
  }));
  timeline.addWindows(page.windows);
}

function watch() {
  keep("caller", 60_000, async () => {
    const caller = await get("token");
    state.mayOrder = caller.role !== "viewer";
    byId("caller").textContent = `${caller.name} (${caller.role})`;
  });
  keep("stream", 0, async () => {
    await backfill();
    await stream("regions/live", (event) => {
      timeline.addWindows(event.windows);
      timeline.advance(event.window_end);
      state.heard.stream = performance.now();
    });
    throw new Error("the stream has ended");
  });
  keep("status", 400, async () => {
    /** @type {Status} */
    const status = await get("status");
    timeline.addLoop(status.regions[0].window_end, status.loop_time?.total_ms ?? null);
    state.status = status;
  });
  let from = `-${SPAN_MS}ms`;
  keep("commands", 300, async () => {
    const page = await get(`commands?from=${from}`);
    timeline.addCommands(page.commands);
    // The overlap takes in commands that reached the aggregator out of order.
    from = timeline.end
      ? String(Math.max(page.next ?? timeline.end, timeline.end - SPAN_MS) - (page.next ? 0 : 1000))
      : from;
  });
  keep("placement", 3000, async () => {
    state.placements = (await get("placement")).feeders;
  });
  keep("feeders", 600, async () => heat.draw((await get("feeders")).feeders, state.placements));
  setInterval(draw, 200);
}

/** @param {keyof typeof ORDERS} order @param {string | undefined} region */
async function give(order, region) {
  const dialog = /** @type {HTMLDialogElement} */ (byId("confirm"));
  const [verb, consequence] = ORDERS[order];
  const what = `${verb} ${region ? `region ${region}` : "the whole fleet"}`;
  [byId("question").textContent, byId("consequence").textContent, byId("yes").textContent] = [
    `${what}?`,
    consequence,
    verb,
  ];
  dialog.returnValue = "";
  dialog.showModal();
  await new Promise((closed) => dialog.addEventListener("close", closed, { once: true }));
  if (dialog.returnValue !== "yes") return;
  state.failedOrder = "";
  await post(region ? `regions/${region}/${order}` : order).catch((error) => {
    state.failedOrder = `NOT CONFIRMED: ${what}: ${error.message}.`;
  });
}

document.addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLElement)) return;
  const { choose, order, region } = target.dataset;
  if (choose) state.chosen = state.chosen === Number(choose) ? null : Number(choose);
  if (order) give(/** @type {keyof typeof ORDERS} */ (order), region);
  draw();
});
byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(/** @type {HTMLInputElement} */ (byId("token")).value);
  location.reload();
});
addEventListener("hashchange", () => adoptLinkedToken() && location.reload());

adoptLinkedToken();
if (token()) watch();
else signOut("");
