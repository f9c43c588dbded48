// The tiles, the table of regions and the nodes.

import {
  byId,
  count,
  coverage,
  doubt,
  fill,
  fillTable,
  ifHeard,
  knownFor,
  make,
  mark,
  medianDoubt,
  megawattDoubt,
  megawatts,
  percent,
  share,
  signed,
} from "./dom.js";
import { PROMISED_MS, total } from "./timeline.js";

const ROLES = ["gateway", "aggregator", "controller", "relay", "coordinator"];

/** Every large figure but the loop time is of one window. @param {Status} status @param {number | null} chosen */
export function drawTiles(status, chosen) {
  const regions = status.regions.filter((region) => chosen === null || region.id === chosen);
  const [now, loop] = [total(regions), status.loop_time];
  /** @param {string} title @param {string} value @param {string} note */
  const tile = (title, value, note, kind = doubt(now)) =>
    make(
      "div",
      `tile ${kind}`,
      make("h3", "", title),
      make("strong", "", value),
      make("p", "", mark(kind), note),
    );
  const hertz = regions.flatMap((region) => region.median_hz ?? []);
  const [low, high] = [Math.min(...hertz), Math.max(...hertz)];
  const spread = high - low > 0.05 ? `from ${low.toFixed(2)} to ${high.toFixed(2)}` : "";
  /** @param {number | null} watts */
  const size = (watts) => (watts === null ? "–" : (watts / 1e6).toFixed(Math.abs(watts) < 1e8 ? 1 : 0));
  fill(
    byId("tiles"),
    now.median_hz === null
      ? tile("Frequency, Hz", "–", now.devices ? "no new readings" : "no readings")
      : tile(
          "Frequency, Hz",
          now.median_hz.toFixed(3),
          spread || `median, ${signed((now.median_hz - 50) * 1000, 0)} mHz`,
          medianDoubt(now),
        ),
    tile("Asked, MW", megawatts(now.asked_w), newestOrder(regions), megawattDoubt(now)),
    tile(
      "Delivered, MW",
      megawatts(now.delivered_w),
      `${ifHeard(now, percent(now.following))} following`,
      megawattDoubt(now),
    ),
    tile(
      "Reserve, MW",
      `↑${size(now.reserve_up_w)} ↓${size(now.reserve_down_w)}`,
      knownFor(now),
      megawattDoubt(now),
    ),
    tile("Endurance, min", ...endurance(regions)),
    tile("Coverage", coverage(now), `${count(now.devices)} of ${count(now.enrolled)}`),
    loop
      ? tile(
          "Loop, ms",
          loop.total_ms.toFixed(0),
          `sense ${loop.sense_ms.toFixed(0)}, send ${(loop.command_ms + loop.fan_out_ms).toFixed(0)}, link ${loop.downlink_ms.toFixed(0)}`,
          loop.total_ms > PROMISED_MS ? "late" : "",
        )
      : tile("Loop, ms", "–", "no command timed", ""),
  );
}

/** That of the regions that run out first, with a note. @param {Region[]} regions @returns {[string, string]} */
function endurance(regions) {
  const withDevices = regions.filter((region) => region.enrolled > 0);
  const known = withDevices.flatMap((region) => region.energy ?? []);
  if (!known.length) return ["–", regions.some((region) => region.withheld_feeders) ? "withheld" : "unknown"];
  const [up, down] = /** @type {const} */ (["endurance_up_min", "endurance_down_min"]).map((way) =>
    Math.floor(Math.min(...known.map((energy) => energy[way]))),
  );
  const among =
    known.length < withDevices.length ? `least of only ${known.length} regions` : "the least of any region";
  return [`↑${up} ↓${down}`, regions.length > 1 ? among : "at full activation"];
}

/** An order is newer than the window, so it goes with the frequency that it answers. @param {Region[]} regions */
function newestOrder(regions) {
  const ordering = regions.filter((region) => region.armed && region.basis);
  if (ordering.some((region) => region.activation === null)) return "order withheld";
  const byLaw = ordering.filter((region) => region.basis !== "manual");
  const usual = byLaw.length ? byLaw : ordering;
  const region = usual.sort((a, b) => (a.activation ?? 0) - (b.activation ?? 0))[usual.length >> 1];
  if (!region) return regions.some((region) => region.commands_stale) ? "order unknown" : "no order";
  const order = `now ${share(region.activation ?? 0)}`;
  if (!byLaw.length) return `${order} by hand`;
  const hz = region.command_frequency_hz;
  const cause = region.dispatch
    ? "with a dispatch"
    : hz === null
      ? "without a frequency"
      : `at ${hz?.toFixed(3)} Hz`;
  return `${order} ${cause}${ordering.length > byLaw.length ? `; ${ordering.length - byLaw.length} by hand` : ""}`;
}

/** The first of whatever keeps a region from plain control. @param {Region} region @param {boolean} armed */
function condition(region, armed) {
  if (region.controller === null) return make("span", "mark grave", "NO LEASE");
  if (!region.armed) return mark(armed ? "stopped" : "disarmed");
  if (region.held_devices) return make("span", "mark grave", "HELD");
  if (region.not_following) return make("span", "mark grave", "IGNORED");
  if (region.dispatch_missed) return make("span", "mark grave", "MISSED");
  const { capped, limited } = region.withheld_feeders ?? {
    capped: region.capped_feeders.length,
    limited: region.limited_feeders.length,
  };
  const bound = capped ? "capped" : limited ? "limited" : "";
  const other = region.basis === "manual" ? "manual" : bound;
  const thin = (megawattDoubt(region) && "MW partial") || (medianDoubt(region) && "Hz partial");
  return mark(doubt(region) || other || thin) || `ctl ${region.controller} · ${region.epoch}`;
}

/** The buttons carry `data-choose` or `data-order`. @param {Status} status @param {Settings | null} settings @param {number | null} chosen @param {MayOrder} mayOrder */
export function drawRegions(status, settings, chosen, mayOrder) {
  const rows = status.regions.map((region) => {
    const choose = make("button", "", String(region.id));
    choose.dataset.choose = String(region.id);
    choose.setAttribute("aria-pressed", String(region.id === chosen));
    // Under a stop, only the settings tell which regions a resume will start.
    const armed = status.emergency_stop ? settings?.regions[region.id]?.armed !== false : region.armed;
    const order = make("button", "", armed ? "Disarm" : "Arm");
    Object.assign(order.dataset, { order: armed ? "disarm" : "arm", region: region.id });
    order.setAttribute("aria-label", `${order.textContent} region ${region.id}`);
    const { asked_w, delivered_w, reserve_up_w, reserve_down_w } = region;
    const cells = [
      choose,
      region.median_hz?.toFixed(3) ?? "–",
      megawatts(asked_w),
      megawatts(delivered_w),
      ...[reserve_up_w, reserve_down_w].map((watts) => megawatts(watts).replace("+", "")),
      ifHeard(region, percent(region.following)),
      coverage(region),
      condition(region, armed),
      mayOrder(region.id) ? order : "",
    ];
    return { className: megawattDoubt(region), cells };
  });
  fillTable(byId("regions"), rows);
}

/** @param {Status} status */
export function drawNodes(status) {
  /** @param {ClusterNode} node */
  const chip = (node) => {
    const trouble = node.state !== "up" ? node.state : node.pid === null ? "silent" : "";
    const leases = node.regions.length ? `${node.regions.length} leases` : "standby";
    /** @type {Record<string, string>} */
    const works = {
      gateway: `${count(node.feeders)} feeders`,
      relay: `${count(node.feeders)} feeders`,
      controller: leases,
      coordinator: node.leader ? "leader" : "follower",
    };
    const text = trouble.toUpperCase() || (works[node.role] ?? "up");
    const element = make(
      "span",
      trouble ? "node troubled" : "node",
      make("b", "", `#${node.id}`),
      ` · ${text}`,
    );
    element.title = `${node.role}:${node.id} in ${node.site}`;
    return element;
  };
  const rows = ROLES.flatMap((role) => [
    make("dt", "", `${role}s`),
    make("dd", "", ...status.nodes.filter((node) => node.role === role).map(chip)),
  ]);
  fill(byId("nodes"), ...rows);
}
