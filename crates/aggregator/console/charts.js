// Frequency, order, power and loop time, on one time axis.

import { byId, clock, doubt, hatching } from "./dom.js";
import { PROMISED_MS, WINDOW_MS } from "./timeline.js";

export class Charts {
  /** Why each window is doubtful, or "". @type {string[]} */
  #doubts = [];

  constructor() {
    /** @type {(least: number, most: number) => import("uplot").Range.Function} */
    const atLeast = (least, most) => (_, low, high) => {
      const margin = (most - least) / 10;
      return [Math.min(least, (low ?? most) - margin), Math.max(most, (high ?? least) + margin)];
    };
    /** @type {import("uplot").Range.Function} */
    const padded = (_, low, high) => {
      const margin = Math.max((high - low) / 8, Math.abs(high) / 20, 0.001);
      return low === null ? [0, 1] : [low - margin, high + margin];
    };
    this.frequency = this.#plot("frequency", "#4fd8a4", 150, atLeast(49.9, 50.1), 50, true);
    this.activation = this.#plot("activation", "#c39bff", 100, () => [-110, 110], 0, false);
    this.power = this.#plot("power", "#4aa8ff", 115, padded, null, true);
    this.loop = this.#plot(
      "loop",
      "#e6edf3",
      110,
      (_, _low, high) => [0, Math.max(120, high * 1.1)],
      PROMISED_MS,
      false,
    );
  }

  /** @param {ReturnType<import("./timeline.js").Timeline["series"]>} series */
  draw(series) {
    const times = series.map(({ end }) => end / 1000);
    this.#doubts = series.map(({ window }) => (window ? doubt(window) : ""));
    // A doubtful window is left out of the solid line, and drawn as loose dots.
    /** @param {(window: Aggregate) => number | null} value */
    const split = (value) =>
      [false, true].map((dotted) =>
        series.map(({ window }) =>
          window?.revision && Boolean(doubt(window)) === dotted ? value(window) : null,
        ),
      );
    const none = series.map(() => null);
    this.frequency.setData([times, ...split((window) => window.frequency_hz)]);
    this.power.setData([times, ...split((window) => window.power_w / 1e6)]);
    this.activation.setData([times, series.map(({ activation }) => activation && activation * 100), none]);
    this.loop.setData([times, series.map(({ loop }) => loop), none]);
  }

  /**
   * @param {string} id @param {string} colour @param {number} height @param {import("uplot").Range.Function} range
   * @param {number | null} guide a value to mark with a dashed line @param {boolean} ofWindows
   */
  #plot(id, colour, height, range, guide, ofWindows) {
    const axis = { stroke: "#93a4b8", grid: { stroke: "#1f2b3a", width: 1 }, ticks: { show: false } };
    const isLast = id === "loop";
    /** @type {import("uplot").Options} */
    const options = {
      width: 600,
      height,
      padding: [6, 8, isLast ? 0 : 8, 0],
      legend: { show: false },
      cursor: { show: false },
      scales: { y: { range } },
      axes: [
        {
          ...axis,
          size: isLast ? 26 : 0,
          space: 90,
          values: (_, times) => times.map((time) => (isLast ? clock(time * 1000).slice(0, 8) : "")),
        },
        { ...axis, size: 58, space: 20 },
      ],
      series: [
        {},
        { stroke: colour, width: 2, points: { show: false } },
        { stroke: colour, paths: () => null, points: { show: true, size: 3, fill: colour } },
      ],
      hooks: {
        drawAxes: [(plot) => ofWindows && this.#hatch(plot), (plot) => guide !== null && dashes(plot, guide)],
      },
    };
    const plot = new window.uPlot(options, [[], [], []], byId(id));
    new ResizeObserver(([{ contentRect }]) => plot.setSize({ width: contentRect.width, height })).observe(
      byId(id),
    );
    return plot;
  }

  /** @param {import("uplot")} plot */
  #hatch(plot) {
    const { ctx, bbox } = plot;
    /** @param {number} index */
    const left = (index) =>
      Math.max(bbox.left, plot.valToPos(plot.data[0][0] + ((index - 1) * WINDOW_MS) / 1000, "x", true));
    ctx.save();
    ctx.font = `bold ${11 * devicePixelRatio}px system-ui`;
    [ctx.textAlign, ctx.textBaseline] = ["left", "top"];
    for (let from = 0, to = 0; from < this.#doubts.length; from = to) {
      const kind = this.#doubts[from];
      while (this.#doubts[to] === kind) to++;
      if (!kind) continue;
      const [x, width] = [left(from), left(to) - left(from)];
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
