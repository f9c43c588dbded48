// The feeders as a heat map.

import { byId, clock, count, coverage, doubt, hatching, ifHeard, signed } from "./dom.js";

const LABEL = 28;
const NARROWEST = 4;
const [EXPORT, IDLE, IMPORT] = [
  [74, 168, 255],
  [34, 48, 63],
  [255, 154, 61],
];

export class Heat {
  #canvas = /** @type {HTMLCanvasElement} */ (byId("heat"));
  /** @type {{ x: number, y: number, width: number, height: number, window: Aggregate, placement: Placement, mark: string }[]} */
  #cells = [];
  /** @type {MouseEvent | null} */
  #pointer = null;

  constructor() {
    for (const name of /** @type {const} */ (["pointermove", "pointerleave"])) {
      this.#canvas.addEventListener(name, (event) => {
        this.#pointer = name === "pointermove" ? event : null;
        this.#describe();
      });
    }
  }

  /** @param {Aggregate[]} feeders @param {Placement[]} placements by feeder @param {Status | null} status */
  draw(feeders, placements, status) {
    const marks = loadMarks(status);
    const placed = feeders.filter((feeder) => placements[feeder.id]);
    const regions = [...Map.groupBy(placed, (feeder) => placements[feeder.id].region)].sort(
      ([a], [b]) => a - b,
    );
    const room = this.#canvas.clientWidth - LABEL;
    const longest = Math.max(1, ...regions.map(([, row]) => row.length));
    const columns = Math.max(1, Math.min(longest, Math.floor(room / NARROWEST)));
    const width = room / columns;
    const height = width > 60 ? 30 : 14;
    const rows = regions.reduce((rows, [, row]) => rows + Math.ceil(row.length / columns), 0);

    this.#canvas.width = this.#canvas.clientWidth * devicePixelRatio;
    this.#canvas.height = rows * height * devicePixelRatio;
    // Without feeders, or while it is hidden, it has no area, and drawing would throw.
    if (!this.#canvas.width || !this.#canvas.height) return;
    const pen = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d"));
    const patterns = { partial: hatching(pen, "partial"), stale: hatching(pen, "stale") };
    for (const pattern of Object.values(patterns))
      pattern.setTransform(new DOMMatrix().scale(1 / devicePixelRatio));
    pen.scale(devicePixelRatio, devicePixelRatio);
    [pen.font, pen.textBaseline, pen.textAlign] = ["12px system-ui", "middle", "center"];

    this.#cells = [];
    let top = 0;
    for (const [region, row] of regions) {
      pen.fillStyle = "#93a4b8";
      pen.fillText(String(region), LABEL / 2 - 4, top + height / 2);
      row.forEach((window, index) => {
        const [x, y] = [LABEL + (index % columns) * width, top + Math.floor(index / columns) * height];
        const mark = markInWords(marks.get(window.id));
        this.#cells.push({ x, y, width, height, window, placement: placements[window.id], mark });
      });
      top += Math.ceil(row.length / columns) * height;
    }
    for (const { x, y, window, placement, mark } of this.#cells) {
      const [share, kind] = [load(window, placement), doubt(window)];
      const over = Math.abs(share) > 1 || isGrave(marks.get(window.id));
      // A doubtful load gets no colour, which would pass for a measurement of the whole feeder.
      pen.fillStyle = over ? "#fff" : kind ? patterns[window.stale ? "stale" : "partial"] : colour(share);
      pen.fillRect(Math.round(x), y, Math.round(x + width) - Math.round(x) - 1, height - 1);
      const label =
        width > 110 ? `${window.id}: ${(mark || kind).toUpperCase() || `${signed(share * 100, 0)}%`}` : "";
      pen.fillStyle = over || (!kind && Math.abs(share) > 0.6) ? "#000" : "#fff";
      pen.fillText(over ? `! ${label}`.trim() : label, x + (width - 1) / 2, y + height / 2);
    }
    this.#describe();
  }

  #describe() {
    const [left, top] = [this.#pointer?.offsetX ?? -1, this.#pointer?.offsetY ?? -1];
    const cell = this.#cells.find(
      ({ x, y, width, height }) => left >= x && left < x + width && top >= y && top < y + height,
    );
    const { window, placement, mark } = cell ?? this.#cells[0] ?? {};
    if (!window) return;
    const when = `window ${clock(window.window_start)} to ${clock(window.window_end)}`;
    /** @param {string} kind */
    const marked = (kind) => count(this.#cells.filter(({ window }) => doubt(window) === kind).length);
    const facts = cell
      ? [
          `Feeder ${window.id} ${mark.toUpperCase()}`.trim(),
          `${ifHeard(window, signed(window.power_w / 1e6, 3))} of ${(placement.limit_w / 1e6).toFixed(3)} MW`,
          `${window.median_hz?.toFixed(3) ?? "no"} Hz`,
          `coverage ${coverage(window)} ${doubt(window).toUpperCase()}`,
          when,
          `revision ${count(window.revision)}`,
          `gateways ${placement.owner} and ${placement.copy}`,
        ]
      : [
          `${count(this.#cells.length)} feeders`,
          `${marked("partial")} partial`,
          `${marked("stale")} stale`,
          when,
        ];
    byId("feeder").textContent = facts.join(" · ");
  }
}

/** @type {Record<LoadMark, string>} */
const MARKS = { in_doubt: "in doubt", unknown: "unknown", at_risk: "at risk", overloaded: "overloaded" };

/** By feeder. @param {Status | null} status */
export const loadMarks = (status) =>
  new Map(status?.regions.flatMap((region) => region.marked_loads ?? []).map((it) => [it.feeder, it]));

/** @param {MarkedLoad | undefined} marked */
export const markInWords = (marked) => (marked ? MARKS[marked.mark] : "");

/** Whether the load is, or may be, beyond the limit. @param {MarkedLoad | undefined} marked */
export const isGrave = (marked) => marked?.mark === "overloaded" || marked?.mark === "at_risk";

/** A share of the limit. @param {Aggregate} window @param {Placement} placement */
export const load = (window, placement) => window.power_w / Math.max(1, placement.limit_w);

/** @param {number} load from -1 to 1 */
function colour(load) {
  const far = load < 0 ? EXPORT : IMPORT;
  return `rgb(${IDLE.map((idle, channel) => idle + (far[channel] - idle) * Math.abs(load)).join(" ")})`;
}
