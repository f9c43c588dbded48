// Which time the charts show, and fetching it when that is not the last minute.

import { get } from "./api.js";
import { byId, date } from "./dom.js";
import { HOLD_MS, LIVE_MS, Timeline, WINDOW_MS } from "./timeline.js";

/** @type {[string, number][]} */
const STEPS = [
  ["200ms", WINDOW_MS],
  ["1s", 1000],
  ["1min", 60_000],
];
const MOST_POINTS = 1500;
const SHORTEST_MS = 2000;

export class Past {
  /** What the charts show in place of the last minute. @type {Timeline | null} */
  timeline = null;
  note = "";
  /** @type {number | null} */
  #region = null;
  #asked = 0;
  /** The charts end at the present, or did when they were loaded. */
  #isLatest = true;
  #until = /** @type {HTMLInputElement} */ (byId("until"));
  #span = /** @type {HTMLSelectElement} */ (byId("span"));
  #live;

  /** @param {Timeline} live */
  constructor(live) {
    this.#live = live;
    const shown = () => this.timeline ?? live;
    /** @param {number} end @param {number} span */
    const upTo = (end, span) => this.show(Math.min(end, live.end) - span, Math.min(end, live.end));
    byId("earlier").onclick = () => upTo(shown().end - shown().span / 2, shown().span);
    byId("later").onclick = () => upTo(shown().end + shown().span / 2, shown().span);
    byId("live").onclick = () => this.goLive();
    this.#span.onchange = () => {
      const [span, end] = [Number(this.#span.value), Math.min(shown().end, live.end)];
      if (this.#isLatest && span === LIVE_MS) this.goLive();
      else this.show(end - span, end, this.#isLatest);
    };
    this.#until.onchange = () => {
      // A year that is still being typed is no time to fetch.
      if (this.#until.valueAsNumber > shown().span) upTo(this.#until.valueAsNumber, shown().span);
    };
    // A time in the future was cut back to now.
    this.#until.onblur = () => {
      this.#until.value = this.timeline ? date(this.timeline.end).replace(" ", "T") : "";
    };
  }

  /** @param {number | null} region */
  choose(region) {
    this.#region = region;
    if (this.timeline) this.show(this.timeline.end - this.timeline.span, this.timeline.end);
  }

  /** For when another aggregator is taken. */
  retry() {
    if (/^(loading|NOT LOADED)/.test(this.note)) this.choose(this.#region);
  }

  /** At the finest step that fits, and that retention has left. @param {number} from @param {number} to */
  async show(from, to, isLatest = to >= this.#live.end) {
    const [asked, span] = [++this.#asked, Math.max(Math.round(to - from), SHORTEST_MS)];
    [this.timeline, this.note] = [new Timeline(span, span, to), "loading…"];
    this.#isLatest = isLatest;
    this.#showControls(span, date(to).replace(" ", "T"));
    try {
      for (const [name, ms] of STEPS.filter(([, ms]) => span / ms <= MOST_POINTS)) {
        const timeline = new Timeline(span, ms, Math.ceil(to / ms) * ms);
        const found = await this.#fetch(timeline, name);
        if (asked !== this.#asked) return;
        [this.timeline, this.note] = [timeline, found || "nothing is recorded"];
        if (found) return;
      }
    } catch (error) {
      if (asked === this.#asked) this.note = `NOT LOADED: ${/** @type {Error} */ (error).message}`;
    }
  }

  /** Says what it found, if anything. @param {Timeline} timeline @param {string} step */
  async #fetch(timeline, step) {
    const [ids, region] =
      this.#region === null ? ["", ""] : [`&ids=${this.#region}`, `&region=${this.#region}`];
    const windows = await pages(`regions/windows?step=${step}${ids}`, timeline.start, timeline.end);
    for (const page of windows) timeline.addPage(page);
    const lacks = (/** @type {string} */ cause) =>
      windows.some((page) => page.gaps.some((/** @type {Gap} */ it) => it.cause === cause));
    if (!windows.some((page) => page.windows.length))
      return lacks("unknown") ? "UNKNOWN: no owner has this time" : "";
    const note = `by ${step}${lacks("unknown") || lacks("deleted") ? "; WINDOWS HAVE GAPS" : ""}`;
    if (timeline.step !== WINDOW_MS) return `${note}; zoom in for dips and orders`;
    const log = await pages(`commands?${region}`, timeline.start - HOLD_MS, timeline.end);
    for (const page of log) timeline.addCommands(page.commands);
    return `${note}${log.some((page) => page.stale) ? "; orders have gaps" : ""}`;
  }

  goLive() {
    [this.timeline, this.note] = [null, ""];
    this.#asked++;
    this.#isLatest = true;
    this.#showControls(this.#live.span, "");
  }

  /** @param {number} span @param {string} until */
  #showControls(span, until) {
    this.#span.value = String(span);
    if (this.#span.selectedIndex < 0) this.#span.value = "";
    if (document.activeElement !== this.#until) this.#until.value = until;
    byId("live").setAttribute("aria-pressed", String(!this.timeline && span === LIVE_MS));
  }
}

/** @param {string} path @param {number} start @param {number} end */
async function pages(path, start, end) {
  const all = [];
  for (let from = start; from !== null; from = all.at(-1).next) {
    all.push(await get(`${path}&from=${from}&to=${end}`, 30_000));
  }
  return all;
}
