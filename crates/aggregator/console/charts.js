// The charts, on one time axis and with one cursor.

import {
  byId,
  clock,
  coverage,
  date,
  doubt,
  fill,
  hatching,
  knownFor,
  make,
  mark,
  medianDoubt,
  megawattDoubt,
  signed,
} from "./dom.js";
import { PROMISED_MS } from "./timeline.js";

/** @typedef {{ name: string, colour: string, value: (point: Point) => number | null | undefined, dash?: number[] }} Line */
/** @typedef {{ id: string, height: number, least: [number, number], guide?: number, format: (value: number) => string, doubt?: (window: Aggregate) => string, lines: Line[] }} Chart */

/** @param {number | null | undefined} watts */
const mega = (watts) => watts && watts / 1e6;
const DASH = [4, 3];
export const AXIS = { stroke: "#93a4b8", grid: { stroke: "#1f2b3a", width: 1 }, ticks: { show: false } };
/** @param {number} seconds */
export const inUtc = (seconds) => window.uPlot.tzDate(new Date(seconds * 1000), "UTC");

/** Makes an empty plot that keeps the width of its element. @param {string} id @param {import("uplot").Options} options */
export function place(id, options) {
  const plot = new window.uPlot(options, [[], ...options.series.slice(1).map(() => [])], byId(id));
  const { height } = options;
  new ResizeObserver(([{ contentRect }]) => plot.setSize({ width: contentRect.width, height })).observe(
    byId(id),
  );
  return plot;
}

/** @type {Chart[]} */
const CHARTS = [
  {
    id: "frequency",
    height: 140,
    least: [49.9, 50.1],
    guide: 50,
    format: (hertz) => hertz.toFixed(3),
    doubt: medianDoubt,
    lines: [
      { name: "median", colour: "#4fd8a4", value: ({ window }) => window?.median_hz },
      // Old history has no median, and a minute's median hides a dip.
      {
        name: "mean",
        colour: "#93a4b8",
        value: ({ window, start, end }) =>
          window?.median_hz && end - start <= 1000 ? null : window?.frequency_hz,
      },
    ],
  },
  {
    id: "response",
    height: 125,
    least: [-0.01, 0.01],
    format: (mw) => signed(mw, 2),
    doubt: megawattDoubt,
    lines: [
      { name: "asked", colour: "#c39bff", value: ({ window }) => mega(window?.asked_w) },
      { name: "delivered", colour: "#ff9a3d", value: ({ window }) => mega(window?.delivered_w) },
      { name: "↑", colour: "#93a4b8", dash: DASH, value: ({ window }) => mega(window?.reserve_up_w) },
      {
        name: "↓",
        colour: "#93a4b8",
        dash: DASH,
        value: ({ window }) => mega(window?.reserve_down_w && -window.reserve_down_w),
      },
    ],
  },
  {
    id: "activation",
    height: 70,
    least: [-100, 100],
    format: (share) => signed(share, 0),
    lines: [{ name: "", colour: "#c39bff", value: ({ activation }) => activation && activation * 100 }],
  },
  {
    id: "power",
    height: 80,
    least: [Infinity, -Infinity],
    format: (mw) => signed(mw, 2),
    doubt,
    lines: [
      {
        name: "",
        colour: "#4aa8ff",
        value: ({ window }) => (window?.revision ? mega(window.power_w) : null),
      },
    ],
  },
  {
    id: "loop",
    height: 90,
    least: [0, PROMISED_MS],
    guide: PROMISED_MS,
    format: (ms) => ms.toFixed(0),
    lines: [{ name: "", colour: "#e6edf3", value: ({ loop }) => loop }],
  },
];

/** Why each point is doubtful in this chart, or "". @param {Chart} chart @param {Point[]} points */
const doubtsOf = ({ doubt }, points) => points.map(({ window }) => (window && doubt?.(window)) || "");

export class Charts {
  /** @type {Point[]} */
  #points = [];
  /** @type {import("uplot")[]} */
  #plots = [];

  /** @param {(from: number, to: number) => void} zoom called with the time that was dragged over */
  constructor(zoom) {
    this.#plots = CHARTS.map((chart) => this.#plot(chart, zoom));
  }

  /** @param {Point[]} points */
  draw(points) {
    this.#points = points;
    const times = points.map(({ end }) => end / 1000);
    CHARTS.forEach((chart, index) => {
      const doubts = doubtsOf(chart, points);
      // A doubtful window is left out of the solid line, and drawn as loose dots.
      const columns = chart.lines.flatMap(({ value }) =>
        [false, true].map((dotted) =>
          points.map((point, at) => (Boolean(doubts[at]) === dotted ? (value(point) ?? null) : null)),
        ),
      );
      this.#plots[index].setData([times, ...columns]);
    });
    this.#readOut();
  }

  /** The values under the cursor, or else the newest. */
  #readOut() {
    const point = this.#points.at(this.#plots[0]?.cursor.idx ?? -1);
    if (!point) return;
    const { start, end, window, lacking } = point;
    const heard = window
      ? `coverage ${coverage(window)} ${doubt(window).toUpperCase()}`
      : lacking
        ? "UNKNOWN"
        : "no window";
    byId("cursor").textContent = `${date(start).slice(0, 10)} ${clock(start)} to ${clock(end)}, ${heard}`;
    for (const { id, lines, format } of CHARTS) {
      const values = lines.flatMap(({ name, colour, value }) => {
        const number = value(point) ?? null;
        const text = make("span", "", `${name} ${number === null ? "" : format(number)}`);
        text.style.color = colour;
        return number === null ? [] : [text];
      });
      const known =
        id === "response" && window ? [mark(megawattDoubt(window)), make("span", "", knownFor(window))] : [];
      const lacks = id === "activation" && point.someCommanded && !values.length;
      const why = point.withheld ? "withheld from viewers" : "a region has no commands; choose one";
      fill(byId(`${id}-values`), ...values, ...known, lacks ? why : "");
    }
  }

  /** @param {Chart} chart @param {(from: number, to: number) => void} zoom */
  #plot(chart, zoom) {
    const { id, height, least, guide, lines } = chart;
    const hasTimes = id === CHARTS[0].id || id === CHARTS.at(-1)?.id;
    /** @type {import("uplot").Range.Function} */
    const range = (_, low, high) => {
      const [from, to] = [Math.min(least[0], low ?? least[0]), Math.max(least[1], high ?? least[1])];
      const margin = Math.max((to - from) / 12, 0.001);
      return from > to ? [0, 1] : [from - margin, to + margin];
    };
    /** @param {import("uplot")} plot */
    const onSelect = (plot) => {
      const { left, width } = plot.select;
      if (width > 4 && plot.cursor.event)
        zoom(plot.posToVal(left, "x") * 1000, plot.posToVal(left + width, "x") * 1000);
      plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
    };
    /** @type {import("uplot").Options} */
    const options = {
      width: 400,
      height,
      padding: [7, 28, hasTimes ? 0 : 4, 0],
      legend: { show: false },
      tzDate: inUtc,
      cursor: {
        y: false,
        points: { show: false },
        sync: { key: "time", scales: ["x", null] },
        drag: { setScale: false },
      },
      scales: { y: { range } },
      axes: [
        {
          ...AXIS,
          size: hasTimes ? 26 : 0,
          space: 80,
          values: (_, times, _axis, _space, step) =>
            times.map((time) => (hasTimes ? clock(time * 1000).slice(0, step < 1 ? 10 : 8) : "")),
        },
        { ...AXIS, size: 52, space: 20 },
      ],
      series: [
        {},
        ...lines.flatMap(({ colour, dash }) => [
          { stroke: colour, width: dash ? 1 : 2, dash, points: { show: false } },
          { stroke: colour, paths: () => null, points: { show: true, size: 3, fill: colour } },
        ]),
      ],
      hooks: {
        drawAxes: [
          (plot) => this.#hatch(plot, doubtsOf(chart, this.#points)),
          (plot) => guide && dashes(plot, guide),
        ],
        setCursor: [() => this.#readOut()],
        setSelect: [onSelect],
      },
    };
    return place(id, options);
  }

  /** @param {import("uplot")} plot @param {string[]} doubts */
  #hatch(plot, doubts) {
    const { ctx, bbox } = plot;
    /** @param {number} ms */
    const place = (ms) => Math.max(bbox.left, plot.valToPos(ms / 1000, "x", true));
    ctx.save();
    ctx.font = `bold ${11 * devicePixelRatio}px system-ui`;
    [ctx.textAlign, ctx.textBaseline] = ["left", "top"];
    for (let from = 0, to = 0; from < doubts.length; from = to) {
      const kind = doubts[from];
      while (doubts[to] === kind) to++;
      if (!kind) continue;
      const x = place(this.#points[from].start);
      const width = place(this.#points[to - 1].end) - x;
      [ctx.fillStyle, ctx.globalAlpha] = [hatching(ctx, kind), 0.4];
      ctx.fillRect(x, bbox.top, width, bbox.height);
      [ctx.fillStyle, ctx.globalAlpha] = ["#fff", 1];
      if (width > 60 * devicePixelRatio) ctx.fillText(kind.toUpperCase(), x + 4, bbox.top + 4);
    }
    ctx.restore();
  }
}

/** @param {import("uplot")} plot @param {number} value */
function dashes(plot, value) {
  const { ctx, bbox } = plot;
  ctx.save();
  [ctx.strokeStyle, ctx.lineWidth] = ["#6b7f96", devicePixelRatio];
  ctx.setLineDash([4 * devicePixelRatio, 4 * devicePixelRatio]);
  ctx.stroke(new Path2D(`M${bbox.left} ${plot.valToPos(value, "y", true)}h${bbox.width}`));
  ctx.restore();
}
