// Keeps the page's state up to date, and draws it.

import { Alarms } from "./alarms.js";
import {
  ApiError,
  aggregator,
  get,
  getStatus,
  learnAggregators,
  sessionOver,
  setToken,
  stream,
  token,
  tryNextAggregator,
} from "./api.js";
import { Audit } from "./audit.js";
import { Charts } from "./charts.js";
import { offerSearch } from "./device.js";
import { closeUnlessStop } from "./dialog.js";
import { byId, clock, some } from "./dom.js";
import { Heat } from "./heat.js";
import { offerOrders, withForce } from "./order-form.js";
import { Orders, switching } from "./orders.js";
import { drawNodes, drawRegions, drawTiles } from "./panels.js";
import { Past } from "./past.js";
import { Outlook } from "./schedule.js";
import { offerSignIn } from "./sign-in.js";
import { drawStanding, ending } from "./standing.js";
import { LIVE_MS, Timeline, WINDOW_MS } from "./timeline.js";
import { drawWorst } from "./worst.js";

/** Anything on the page that is older than this freezes all of it. */
const FRESH_MS = 2500;
const SOURCES = ["stream", "status", "feeders"];
/** An aggregator gets this long before the next is tried. */
const TRIAL_MS = 5000;

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const [timeline, heat, alarms, orders] = [
  new Timeline(LIVE_MS, WINDOW_MS, 0),
  new Heat(),
  new Alarms(),
  new Orders(),
];
const [audit, outlook] = [new Audit(), new Outlook()];
const past = new Past(timeline);
const charts = new Charts((from, to) => past.show(from, to));
/** @returns {Picture} */
const emptyPicture = () => ({
  status: null,
  settings: null,
  orders: [],
  feeders: [],
  placements: [],
  stoppedBy: "",
});
const firstState = () => ({
  /** @type {number | null} */
  chosen: null,
  worstBy: "load",
  /** When the session began. */
  began: performance.now(),
  /** When each source last answered. @type {Record<string, number>} */
  heard: {},
  /** Why each source last failed. @type {Record<string, string>} */
  failures: {},
  /** When the aggregator in use was taken, or last seemed well. */
  trusted: performance.now(),
  /** The past that the charts show. @type {Timeline | null} */
  charted: null,
  /** The aggregator that the status is from. */
  statusFrom: "",
  placementVersion: 0,
  /** How many this page has made. A schedule that was asked for before the last is out of date. */
  scheduleChanges: 0,
  isOperator: false,
  /** If there are any, the token gives orders only for these. @type {number[]} */
  regions: [],
  seesFeeders: false,
});
const [picture, state] = [emptyPicture(), firstState()];

/** @type {MayOrder} */
const mayOrder = (region) =>
  state.isOperator && (!state.regions.length || state.regions.includes(region ?? -1));

function draw() {
  byId("dismiss").hidden = !orders.hasFailed();
  byId("sign-out").hidden = !token();
  byId("move").hidden = !token() || aggregator() === location.origin;
  if (!token()) {
    const unconfirmed = orders.unconfirmed();
    byId("banner").hidden = !unconfirmed.length;
    return alarms.draw({ ...picture, status: null }, unconfirmed);
  }
  const [{ status }, { chosen }, now] = [picture, state, performance.now()];
  const late = SOURCES.find((source) => now - (state.heard[source] ?? state.began) > FRESH_MS);
  const isDoubted = status?.regions.some((region) => region.stale || region.commands_stale);
  if (!late && !isDoubted && !status?.settings_stale) state.trusted = now;
  else if (now - state.trusted > TRIAL_MS) moveOn();
  main.classList.toggle("frozen", Boolean(late));
  const frozen = late ? [`NOT LIVE: ${state.failures[late] ?? "the aggregator has gone silent"}.`] : [];
  picture.stoppedBy = status ? audit.author(status, "stop") : "";
  alarms.draw(picture, [...orders.unconfirmed(), ...frozen], orders.unseen(status));
  byId("order-form").hidden = !state.isOperator;
  byId("stop").hidden = byId("default-limit-kind").hidden = !mayOrder();
  const isStopped = status?.emergency_stop || status?.regions.some((region) => region.held_devices);
  byId("resume").hidden = !(mayOrder() && isStopped);
  if (!status) return;
  const { window_start, window_end } = status.regions[0];
  main.hidden = false;
  byId("clock").textContent =
    `${clock(window_start)} to ${clock(window_end)} UTC, from ${new URL(aggregator()).host}`;
  byId("subject").textContent = chosen === null ? "Whole fleet" : `Region ${chosen}`;
  byId("note").textContent = past.timeline ? `PAST: ${past.note}` : "live; drag to zoom";
  byId("note").title = past.note;
  byId("charts").classList.toggle("past", Boolean(past.timeline));
  drawTiles(status, chosen);
  drawRegions(status, picture.settings, chosen, mayOrder);
  drawStanding(picture, audit, mayOrder);
  drawWorst(picture, chosen, state.worstBy);
  drawNodes(status);
  if (past.timeline ? past.timeline !== state.charted : timeline.end)
    charts.draw((past.timeline ?? timeline).series(chosen, status.regions.length));
  state.charted = past.timeline;
}

function moveOn() {
  tryNextAggregator();
  past.retry();
  state.trusted = performance.now();
}

/** Ends every read and the live stream, and forgets what the token has seen. @param {string} cause */
function signOut(cause) {
  setToken("");
  closeUnlessStop();
  past.goLive();
  past.choose(null);
  timeline.clear();
  if (timeline.end) charts.draw(timeline.series(null, 0));
  timeline.end = 0;
  Object.assign(picture, emptyPicture());
  Object.assign(state, firstState());
  main.hidden = byId("stop").hidden = byId("resume").hidden = true;
  byId("login").hidden = false;
  byId("login-error").textContent = cause;
  for (const id of ["clock", "caller", "device", "granted"]) byId(id).replaceChildren();
}

/** The page stays where it is, since its own aggregator may be unable to serve it again. @param {string} token */
function signIn(token) {
  signOut("");
  setToken(token);
  [byId("login").hidden, byId("banner").hidden] = [true, false];
  watch();
}

/** Runs `work` again and again, one call at a time, until the session ends. @param {string} source @param {number} pauseMs @param {() => Promise<void>} work */
async function keep(source, pauseMs, work) {
  for (const over = sessionOver(); !over.aborted; ) {
    const asked = aggregator();
    try {
      await work();
      state.heard[source] = performance.now();
      delete state.failures[source];
    } catch (error) {
      if (over.aborted) return;
      if (error instanceof ApiError && error.status === 401) return signOut(error.message);
      state.failures[source] = error instanceof ApiError ? error.message : "the aggregator does not answer";
      if (source === "status" && asked === aggregator()) moveOn();
    }
    await new Promise((wake) => setTimeout(wake, source in state.failures ? 500 : pauseMs));
  }
}

/** Fills the charts' past, and takes in what has become known since the stream carried it. */
async function backfill() {
  const from = timeline.end
    ? timeline.firstInDoubt(picture.status?.regions.length ?? 0)
    : `-${LIVE_MS + 2000}ms`;
  if (from !== null) timeline.addPage(await get(`regions/windows?from=${from}&limit=100000`, 10_000));
}

async function fetchPlacement() {
  const { map_version, feeders } = await get("placement", 10_000);
  if (map_version >= state.placementVersion)
    [state.placementVersion, picture.placements] = [map_version, feeders];
}

/** Loads come first, so that none is held against a limit that had been lifted by then. */
async function fetchLoadsAndSettings() {
  const over = sessionOver();
  const loads = await (state.seesFeeders ? get("feeders") : Promise.resolve({ feeders: [] })).catch(
    (/** @type {Error} */ error) => error,
  );
  over.throwIfAborted();
  const [askedAt, origin] = [performance.now(), aggregator()];
  // An aggregator that may have missed an order refuses its settings, and the banner says so.
  /** @type {Settings | null} */
  const fetched = picture.status?.settings_stale ? null : await get("settings");
  if (fetched) picture.orders = (await get("orders")).orders;
  const [{ status }, settings] = [picture, fetched ?? picture.settings];
  const isLive = askedAt - (state.heard.status ?? 0) < FRESH_MS && origin === state.statusFrom;
  if (fetched && isLive && status?.nodes.some((node) => node.leader)) orders.compare(fetched, askedAt);
  const limits = (/** @type {Settings | null} */ it) =>
    JSON.stringify([it?.limit_w_per_device, it?.feeder_limits_w]);
  if (limits(settings) !== limits(picture.settings)) await fetchPlacement();
  picture.settings = settings;
  if (loads instanceof Error) throw loads;
  picture.feeders = loads.feeders;
  heat.draw(picture.feeders, picture.placements, picture.status);
}

async function drawSchedule() {
  const changes = state.scheduleChanges;
  const schedule = await get("schedule", 10_000).catch(() => outlook.say("NOT LIVE."));
  if (schedule && picture.status && changes === state.scheduleChanges)
    outlook.draw(schedule, picture.status, state.chosen);
}

function watch() {
  keep("caller", 60_000, async () => {
    const caller = await get("token");
    state.isOperator = ["operator", "admin"].includes(caller.role);
    state.regions = caller.regions ?? [];
    state.seesFeeders = caller.role !== "viewer";
    for (const id of ["feeders", "worst-feeders", "devices"]) byId(id).hidden = !state.seesFeeders;
    const limits = state.seesFeeders ? "" : ": rounded to 0.1 MW, no feeders";
    const reach = state.regions.length ? ` of ${some("region", state.regions)}` : "";
    byId("caller").textContent = `${caller.name} (${caller.role}${reach}${limits})`;
  });
  keep("stream", 0, async () => {
    await stream("regions/live", (event) => {
      timeline.addWindows(event.windows);
      timeline.advance(event.window_end);
      state.heard.stream = performance.now();
    });
    throw new Error("the stream has ended");
  });
  keep("status", 400, async () => {
    const [origin, status] = [aggregator(), await getStatus()];
    timeline.addLoop(status.regions[0].window_end, status.loop_time?.total_ms ?? null);
    learnAggregators(status);
    [picture.status, state.statusFrom] = [status, origin];
  });
  keep("backfill", 3000, backfill);
  let from = `-${LIVE_MS}ms`;
  keep("commands", 300, async () => {
    const page = await get(`commands?from=${from}`);
    timeline.addCommands(page.commands);
    // The overlap takes in commands that reached the aggregator out of order.
    from = timeline.end
      ? String(Math.max(page.next ?? timeline.end, timeline.end - LIVE_MS) - (page.next ? 0 : 1000))
      : from;
  });
  keep("audit", 300, () => audit.follow(picture.status));
  keep("schedule", 3000, drawSchedule);
  keep("placement", 3000, fetchPlacement);
  keep("feeders", 600, fetchLoadsAndSettings);
}

document.addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLElement)) return;
  const { choose, order, region, by, end, noun } = target.dataset;
  if (choose) {
    state.chosen = state.chosen === Number(choose) ? null : Number(choose);
    past.choose(state.chosen);
    drawSchedule();
  }
  if (order) orders.give(switching(order, region));
  if (order || end) byId("granted").replaceChildren();
  if (end) orders.give(withForce(ending(end, noun)));
  state.worstBy = by ?? state.worstBy;
  draw();
});
byId("dismiss").onclick = () => orders.dismissFailed();
offerOrders(async (order) => {
  const reply = await orders.give(order);
  if (reply && order.path.includes("schedule")) {
    state.scheduleChanges++;
    outlook.say("", "Loading…");
    drawSchedule();
  }
  return reply;
});
offerSearch(picture);
offerSignIn({ signIn, signOut }, orders);
draw();
setInterval(draw, 200);
