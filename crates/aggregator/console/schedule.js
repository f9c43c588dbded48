// What is committed today and tomorrow, against the present reserve.

import { AXIS, inUtc, place } from "./charts.js";
import { byId, date, some } from "./dom.js";
import { total } from "./timeline.js";

const QUARTER_MS = 900_000;
const QUARTERS = 192;

/** The megawatts committed one way at a time. @param {Commitment[]} commitments @param {number} time @param {"up" | "down"} way */
function committed(commitments, time, way) {
  const other = way === "up" ? /_down$/ : /_up$|^ffr$/;
  const running = commitments.filter((it) => it.from <= time && time < it.until && !other.test(it.product));
  return running.reduce((sum, it) => sum + it.mw, 0);
}

/** @param {Schedule["shortfalls"][number]} shortfall */
function inWords({ region, from, until, up_w, down_w }) {
  const ways = Object.entries({ up: up_w, down: down_w }).filter(([, watts]) => watts > 0);
  const amounts = ways.map(([way, watts]) => `${(watts / 1e6).toFixed(3)} MW ${way}`).join(" and ");
  return `${region} from ${date(from).slice(0, 16)} to ${date(until).slice(0, 16)} UTC (short of at most ${amounts})`;
}

/** @param {Commitment} sale */
function saleInWords({ region, product, from, until, mw, trigger_hz, hold_s }) {
  const terms = trigger_hz ? ` at ${trigger_hz} Hz for ${hold_s} s,` : "";
  const what = mw ? `${mw} MW of ${product}${terms}` : "no response to the frequency";
  return `${region} (${what} from ${date(from).slice(0, 16)} to ${date(until).slice(0, 16)} UTC)`;
}

export class Outlook {
  /** @type {import("uplot")} */
  #plot;

  constructor() {
    const paths = window.uPlot.paths.stepped?.({ align: 1 });
    const sold = { stroke: "#c39bff", fill: "#c39bff40", paths, points: { show: false } };
    const short = { ...sold, stroke: "#ff7b72", fill: "#ff7b72a0", width: 0 };
    const reserve = { stroke: "#93a4b8", dash: [4, 3], points: { show: false } };
    /** @type {import("uplot").Axis.DynamicValues} */
    const values = (_, times) => times.map((time) => date(time * 1000).slice(5, 16));
    this.#plot = place("commitments", {
      width: 400,
      height: 150,
      legend: { show: false },
      cursor: { show: false },
      tzDate: inUtc,
      axes: [
        { ...AXIS, size: 26, space: 100, values },
        { ...AXIS, size: 52 },
      ],
      series: [{}, sold, sold, reserve, reserve, short, short],
    });
  }

  /** @param {Schedule} schedule @param {Status} status @param {number | null} chosen a region */
  draw(schedule, status, chosen) {
    const isShown = (/** @type {number} */ region) => (chosen ?? region) === region;
    const first = status.time - (status.time % QUARTER_MS);
    const times = Array.from({ length: QUARTERS + 1 }, (_, quarter) => first + quarter * QUARTER_MS);
    const sold = schedule.commitments.filter((it) => isShown(it.region) && it.from <= times[QUARTERS]);
    const { reserve_up_w: up, reserve_down_w: down } = total(status.regions.filter((it) => isShown(it.id)));
    /** One region's reserve doesn't cover another's sale. @param {number} time @param {"up" | "down"} way */
    const uncovered = (time, way) =>
      schedule.shortfalls
        .filter((it) => isShown(it.region) && it.from <= time && time < it.until && it[`${way}_w`] > 0)
        .reduce(
          (sum, { region }) =>
            sum +
            committed(
              sold.filter((it) => it.region === region),
              time,
              way,
            ),
          0,
        );
    this.#plot.setData([
      times.map((time) => time / 1000),
      times.map((time) => committed(sold, time, "up")),
      times.map((time) => -committed(sold, time, "down")),
      times.map(() => up && up / 1e6),
      times.map(() => down && -down / 1e6),
      times.map((time) => uncovered(time, "up")),
      times.map((time) => -uncovered(time, "down")),
    ]);
    const short = schedule.shortfalls.filter((it) => isShown(it.region)).map(inWords);
    const unchecked = schedule.unchecked_regions.filter(isShown);
    const troubles = [
      short.length && `NOT COVERED: ${some("region", short)}.`,
      unchecked.length && `RESERVE UNKNOWN: ${some("region", unchecked)}.`,
      schedule.settings_stale && "Orders may be missing.",
    ].filter(Boolean);
    const later = schedule.commitments.filter((it) => isShown(it.region) && it.until > times[QUARTERS]);
    const calm = sold.length || later.length ? "The present reserve covers it." : "Nothing is committed.";
    this.say(troubles.join(" "), calm);
    /** @param {string} title @param {Commitment[]} sales */
    const list = (title, sales) =>
      sales.length
        ? [`${title}: ${some("region", sales.toSorted((a, b) => a.from - b.from).map(saleInWords))}.`]
        : [];
    const withTerms = sold.filter((it) => (it.product === "ffr" || !it.mw) && !later.includes(it));
    byId("later-sales").textContent = [
      ...list("In this chart", withTerms),
      ...list("Beyond this chart", later),
    ].join(" ");
  }

  /** @param {string} trouble */
  say(trouble, otherwise = "") {
    Object.assign(byId("shortfalls"), { textContent: trouble || otherwise, className: trouble && "bad" });
  }
}
