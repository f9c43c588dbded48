// Windows, commands and loop times over one span of time.

import { megawattDoubt } from "./dom.js";

export const LIVE_MS = 60_000;
export const WINDOW_MS = 200;
/** The loop time that the system promises. */
export const PROMISED_MS = 100;
/** A command holds this long unless it is renewed. */
export const HOLD_MS = 2000;

/** Several regions' windows as one. Its frequency is that of the median region. @param {Aggregate[]} parts @returns {Total} */
export function total(parts) {
  /** @param {(part: Aggregate) => number | null} field */
  const known = (field) => parts.flatMap((part) => field(part) ?? []);
  /** @param {(part: Aggregate) => number | null} field */
  const sum = (field) => (known(field).length ? known(field).reduce((sum, value) => sum + value) : null);
  /** @param {(part: Aggregate) => number | null} field */
  const middle = (field) => known(field).sort((a, b) => a - b)[known(field).length >> 1] ?? null;
  const [devices, enrolled] = [sum((part) => part.devices) ?? 0, sum((part) => part.enrolled) ?? 0];
  /** @param {(part: Aggregate) => number | null} field */
  const share = (field) => sum(field) && (sum((part) => (field(part) ?? 0) * part.enrolled) ?? 0) / enrolled;
  // What was asked can be unknown by itself, and a sum of it is then as partial as one of the headroom.
  const anyAsked = sum((part) => part.asked_w) !== null;
  const counted = share((part) => (anyAsked && part.asked_w === null ? 0 : part.headroom_coverage));
  const allWhole = parts.every(
    (part) => part.headroom_partial === false && (!anyAsked || part.asked_w !== null),
  );
  return {
    ...parts[0],
    devices,
    enrolled,
    revision: sum((part) => part.revision) ?? 0,
    median_hz: middle((part) => part.median_hz),
    median_partial: parts.some((part) => part.median_partial && !part.partial),
    frequency_hz: middle((part) => part.frequency_hz),
    power_w: sum((part) => part.power_w) ?? 0,
    following: share((part) => part.following),
    headroom_coverage: share((part) => part.headroom_coverage),
    asked_coverage: anyAsked ? counted : null,
    headroom_partial: !allWhole && (counted ?? 0) < 0.9,
    reserve_up_w: sum((part) => part.reserve_up_w),
    reserve_down_w: sum((part) => part.reserve_down_w),
    asked_w: sum((part) => part.asked_w),
    delivered_w: sum((part) => part.delivered_w),
    partial: enrolled === 0 || devices * 10 < enrolled * 9,
    stale: parts.some((part) => part.stale),
  };
}

export class Timeline {
  /** By their start, then by region. @type {Map<number, Aggregate[]>} */
  #windows = new Map();
  /** Each window's last command, likewise. @type {Map<number, LoggedCommand[]>} */
  #commands = new Map();
  /** @type {[number, number | null][]} */
  #loops = [];
  /** When regions are known to have had no window. @type {Gap[]} */
  #off = [];

  /** All in milliseconds. @param {number} span @param {number} step @param {number} end */
  constructor(span, step, end) {
    this.span = span;
    this.step = step;
    this.end = end;
  }

  /** Forgets everything, since the next token may see less. */
  clear() {
    [this.#windows, this.#commands, this.#loops, this.#off] = [new Map(), new Map(), [], []];
  }

  get start() {
    return this.end - Math.ceil(this.span / this.step) * this.step;
  }

  /** @param {Aggregate[]} windows */
  addWindows(windows) {
    for (const window of windows) {
      const row = this.#row(this.#windows, window.window_start);
      if (window.revision >= (row[window.id]?.revision ?? 0)) row[window.id] = window;
    }
  }

  /** @param {{ windows: Aggregate[], gaps: Gap[] }} page */
  addPage({ windows, gaps }) {
    this.addWindows(windows);
    this.#off = [
      ...this.#off.filter(({ to }) => to > this.start),
      ...gaps.filter(({ cause }) => cause === "off"),
    ];
  }

  /** The start of the first window of which more may be known by now. @param {number} regions how many there are */
  firstInDoubt(regions) {
    const inDoubt = (/** @type {Aggregate} */ it) =>
      it.stale || (it.enrolled > 0 && megawattDoubt(it) !== "");
    const first = this.series(null, regions).find(
      ({ start, lacking }) => lacking || this.#windows.get(start)?.some(inDoubt),
    );
    return first?.start ?? null;
  }

  /** @param {LoggedCommand[]} commands */
  addCommands(commands) {
    for (const command of commands) {
      this.#row(this.#commands, command.time - (command.time % this.step))[command.region] = command;
    }
  }

  /** @param {number} time @param {number | null} ms */
  addLoop(time, ms) {
    this.#loops = this.#loops.filter(([at]) => at > time - this.span && at < time);
    this.#loops.push([time, ms]);
  }

  /** @param {number} end */
  advance(end) {
    this.end = end;
    for (const rows of [this.#windows, this.#commands]) {
      for (const start of rows.keys()) if (start < this.start - HOLD_MS) rows.delete(start);
    }
  }

  /**
   * One entry for each window of the span. Some regions never pass for the fleet.
   * @param {number | null} region null for the whole fleet @param {number} regions how many there are
   * @returns {Point[]}
   */
  series(region, regions) {
    const ids = region === null ? [...Array(regions).keys()] : [region];
    /** @template T @param {T[]} row */
    const chosen = (row) => row.filter((_, id) => region === null || id === region);
    /** @type {LoggedCommand[]} */
    const newest = [];
    const before = Math.ceil(HOLD_MS / this.step);
    const series = [];
    for (let start = this.start - before * this.step; start < this.end; start += this.step) {
      for (const command of chosen(this.#commands.get(start) ?? [])) newest[command.region] = command;
      const held = newest.filter((command) => command.time > start - HOLD_MS);
      const parts = chosen(this.#windows.get(start) ?? []);
      const ordered = held.reduce((sum, command) => sum + (command.activation ?? 0), 0);
      const withheld = held.some((command) => command.activation === null);
      const end = start + this.step;
      const wasOff = (/** @type {number} */ id) =>
        this.#off.some((gap) => gap.region === id && gap.from <= start && end <= gap.to);
      const lacking = ids.some((id) => !this.#windows.get(start)?.[id] && !wasOff(id));
      const isCommanded = (/** @type {number} */ id) =>
        held.some((it) => it.region === id) || wasOff(id) || this.#windows.get(start)?.[id]?.enrolled === 0;
      series.push({
        start,
        end,
        window: parts.length && !lacking ? total(parts) : null,
        lacking,
        activation: held.length && !withheld && ids.every(isCommanded) ? ordered / held.length : null,
        someCommanded: held.length > 0,
        withheld,
        loop: this.#loops.findLast(([at]) => at <= end && at > start - 1000)?.[1] ?? null,
      });
    }
    return series.slice(before);
  }

  /** @template T @param {Map<number, T[]>} rows @param {number} start */
  #row(rows, start) {
    const row = rows.get(start) ?? [];
    rows.set(start, row);
    return row;
  }
}
