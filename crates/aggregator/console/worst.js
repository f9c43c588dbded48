// The few feeders that are furthest from well.

import { byId, coverage, doubt, fillTable, ifHeard, make, mark, signed } from "./dom.js";
import { isGrave, load, loadMarks, markInWords } from "./heat.js";

const ROWS = 8;
/** The table grows up to this, to list every feeder that is overloaded or at risk. */
const MOST_ROWS = 100;

/** @param {Picture} picture @param {number | null} chosen a region @param {string} by */
export function drawWorst({ status, feeders, placements }, chosen, by) {
  const [regions, marks] = [status?.regions ?? [], loadMarks(status)];
  /** @param {Aggregate} feeder */
  const apart = ({ id, median_hz }) => {
    const region = regions[placements[id].region]?.median_hz;
    return median_hz && region ? Math.abs(median_hz - region) : 0;
  };
  const disagreeing = new Set(regions.flatMap((it) => it.disagreeing_feeders).map((it) => it.feeder));
  const bounds = new Map([
    ...regions.flatMap((it) => it.limited_feeders).map((it) => /** @type {const} */ ([it.feeder, "limited"])),
    ...regions.flatMap((it) => it.capped_feeders).map((id) => /** @type {const} */ ([id, "capped"])),
  ]);
  /** @type {Record<string, (feeder: Aggregate) => number>} */
  const badness = {
    // A silent feeder's window has no load, so its mark counts for more.
    load: (feeder) =>
      Math.abs(load(feeder, placements[feeder.id])) + (isGrave(marks.get(feeder.id)) ? 1e9 : 0),
    coverage: (feeder) => -feeder.devices / feeder.enrolled,
    frequency: (feeder) => apart(feeder) + (disagreeing.has(feeder.id) ? 100 : 0),
  };
  const worst = feeders
    .filter(
      ({ id, enrolled }) =>
        enrolled && placements[id] && (chosen ?? placements[id].region) === placements[id].region,
    )
    .sort((a, b) => badness[by](b) - badness[by](a))
    .slice(0, MOST_ROWS)
    .filter(({ id }, rank) => rank < ROWS || (by === "load" && isGrave(marks.get(id))));
  const rows = worst.map((feeder) => {
    const share = load(feeder, placements[feeder.id]);
    const marked = marks.get(feeder.id);
    const state =
      (isGrave(marked) && markInWords(marked)) ||
      (disagreeing.has(feeder.id) ? "disagrees" : bounds.get(feeder.id)) ||
      doubt(feeder) ||
      (Math.abs(share) > 1 ? "over limit" : markInWords(marked));
    const cells = [
      String(feeder.id),
      String(placements[feeder.id].region),
      make("span", Math.abs(share) > 1 ? "bad" : "", ifHeard(feeder, `${signed(share * 100, 0)}%`)),
      ifHeard(feeder, signed(feeder.power_w / 1e3, 1)),
      feeder.median_hz?.toFixed(3) ?? "–",
      coverage(feeder),
      mark(state),
    ];
    return { className: doubt(feeder), cells };
  });
  fillTable(byId("worst"), rows);
  for (const button of document.querySelectorAll("[data-by]"))
    button.setAttribute("aria-pressed", String(button.getAttribute("data-by") === by));
}
