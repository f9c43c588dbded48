// The last minute of windows, commands and loop times.

export const SPAN_MS = 60_000;
export const WINDOW_MS = 200;
/** The loop time that the system promises. */
export const PROMISED_MS = 100;
/** A command holds this long unless it is renewed. */
const HOLD_MS = 2000;

/** The sum of several regions' windows. @param {Aggregate[]} parts @returns {Aggregate} */
export function total(parts) {
  /** @param {(part: Aggregate) => number} field */
  const sum = (field) => parts.reduce((sum, part) => sum + field(part), 0);
  const [devices, enrolled] = [sum((part) => part.devices), sum((part) => part.enrolled)];
  const [revision, frequency_sum_mhz] = [sum((part) => part.revision), sum((part) => part.frequency_sum_mhz)];
  return {
    ...parts[0],
    devices,
    enrolled,
    revision,
    frequency_sum_mhz,
    frequency_hz: revision ? frequency_sum_mhz / revision / 1000 : null,
    power_w: sum((part) => part.power_w),
    partial: enrolled === 0 || devices * 10 < enrolled * 9,
    stale: parts.some((part) => part.stale),
  };
}

export class Timeline {
  /** The end of the current window. */
  end = 0;
  /** By their start, then by region. @type {Map<number, Aggregate[]>} */
  #windows = new Map();
  /** Each window's last command, likewise. @type {Map<number, LoggedCommand[]>} */
  #commands = new Map();
  /** @type {[number, number | null][]} */
  #loops = [];

  /** @param {Aggregate[]} windows */
  addWindows(windows) {
    for (const window of windows) {
      const row = this.#row(this.#windows, window.window_start);
      if (window.revision >= (row[window.id]?.revision ?? 0)) row[window.id] = window;
    }
  }

  /** @param {LoggedCommand[]} commands */
  addCommands(commands) {
    for (const command of commands) {
      this.#row(this.#commands, command.time - (command.time % WINDOW_MS))[command.region] = command;
    }
  }

  /** @param {number} time @param {number | null} ms */
  addLoop(time, ms) {
    this.#loops = this.#loops.filter(([at]) => at > time - SPAN_MS && at < time);
    this.#loops.push([time, ms]);
  }

  /** @param {number} end */
  advance(end) {
    this.end = end;
    for (const rows of [this.#windows, this.#commands]) {
      for (const start of rows.keys()) if (start < end - SPAN_MS - HOLD_MS) rows.delete(start);
    }
  }

  /** One entry for each window of the span. @param {number | null} region null for the whole fleet */
  series(region) {
    /** @template T @param {T[]} row */
    const chosen = (row) => row.filter((_, id) => region === null || id === region);
    /** @type {LoggedCommand[]} */
    const newest = [];
    const series = [];
    for (let start = this.end - SPAN_MS - HOLD_MS; start < this.end; start += WINDOW_MS) {
      for (const command of chosen(this.#commands.get(start) ?? [])) newest[command.region] = command;
      const held = newest.filter((command) => command.time > start - HOLD_MS);
      const parts = chosen(this.#windows.get(start) ?? []);
      const ordered = held.reduce((sum, command) => sum + command.activation, 0);
      series.push({
        end: start + WINDOW_MS,
        window: parts.length ? total(parts) : null,
        activation: held.length ? ordered / held.length : null,
        loop: this.#loops.findLast(([at]) => at <= start + WINDOW_MS && at > start - 1000)?.[1] ?? null,
      });
    }
    return series.slice(HOLD_MS / WINDOW_MS);
  }

  /** @template T @param {Map<number, T[]>} rows @param {number} start */
  #row(rows, start) {
    const row = rows.get(start) ?? [];
    rows.set(start, row);
    return row;
  }
}
