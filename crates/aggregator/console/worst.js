// The few feeders that are furthest from well.

import { byId, coverage, doubt, fillTable, ifHeard, make, mark, signed } from "./dom.js";
import { load } from "./heat.js";

const ROWS = 8;

/** @param {Picture} picture @param {number | null} chosen a region @param {string} by */
export function drawWorst({ status, feeders, placements }, chosen, by) {
  const regions = status?.regions ?? [];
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
    load: (feeder) => Math.abs(load(feeder, placements[feeder.id])),
    coverage: (feeder) => -feeder.devices / feeder.enrolled,
    frequency: (feeder) => apart(feeder) + (disagreeing.has(feeder.id) ? 100 : 0),
  };
  const worst = feeders
    .filter(
      ({ id, enrolled }) =>
        enrolled && placements[id] && (chosen ?? placements[id].region) === placements[id].region,
    )
    .sort((a, b) => badness[by](b) - badness[by](a))
    .slice(0, ROWS);
  const rows = worst.map((feeder) => {
    const share = load(feeder, placements[feeder.id]);
    const state = disagreeing.has(feeder.id) ? "disagrees" : (bounds.get(feeder.id) ?? doubt(feeder));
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
