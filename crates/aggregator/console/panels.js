// The tiles, the table of regions, the nodes and the alarms.

import { token } from "./api.js";
import { byId, clock, count, coverage, doubt, fill, make, mark, signed } from "./dom.js";
import { PROMISED_MS, total } from "./timeline.js";

const ROLES = ["gateway", "aggregator", "controller", "relay", "coordinator"];

/** @param {Status} status @param {number | null} chosen */
export function drawTiles(status, chosen) {
  const regions = status.regions.filter((region) => chosen === null || region.id === chosen);
  const [now, loop] = [total(regions), status.loop_time];
  /** @param {string} title @param {string} value @param {string} note @param {string} kind */
  const tile = (title, value, note, kind) =>
    make(
      "div",
      `tile ${kind}`,
      make("h3", "", title, mark(kind)),
      make("strong", "", value),
      make("p", "", note),
    );
  const hertz = now.frequency_hz;
  const acting = regions.filter((region) => region.armed && region.controller !== null).length;
  const orders = regions.flatMap((region) => region.activation ?? []);
  const order = orders.reduce((sum, activation) => sum + activation, 0) / orders.length;
  fill(
    byId("tiles"),
    hertz === null
      ? tile("Frequency", "no readings", "", doubt(now))
      : tile("Frequency", `${hertz.toFixed(3)} Hz`, `${signed((hertz - 50) * 1000, 0)} mHz`, doubt(now)),
    tile(
      "Activation ordered",
      orders.length ? `${signed(order * 100, 0)}%` : "none",
      `${acting} of ${regions.length} regions armed and leased`,
      "",
    ),
    tile("Power drawn", `${signed(now.power_w / 1e6, 2)} MW`, `revision ${count(now.revision)}`, doubt(now)),
    tile("Coverage", coverage(now), `${count(now.devices)} of ${count(now.enrolled)} devices`, doubt(now)),
    loop
      ? tile(
          "Loop time, estimated",
          `${loop.total_ms.toFixed(0)} ms`,
          `sense ${loop.sense_ms.toFixed(0)} + fan-out ${loop.fan_out_ms.toFixed(0)} + link ${loop.downlink_ms.toFixed(0)}`,
          loop.total_ms > PROMISED_MS ? "late" : "",
        )
      : tile("Loop time, estimated", "unknown", "no command has been timed", ""),
  );
}

/** The buttons carry `data-choose` or `data-order`. @param {Status} status @param {number | null} chosen @param {boolean} mayOrder */
export function drawRegions(status, chosen, mayOrder) {
  const body = /** @type {HTMLTableSectionElement} */ (byId("regions"));
  status.regions.forEach((region, index) => {
    const choose = make("button", "", String(region.id));
    choose.dataset.choose = String(region.id);
    choose.setAttribute("aria-pressed", String(region.id === chosen));
    const order = make("button", "", region.armed ? "Disarm" : "Arm");
    Object.assign(order.dataset, { order: region.armed ? "disarm" : "arm", region: region.id });
    order.setAttribute("aria-label", `${order.textContent} region ${region.id}`);
    const ordered = region.activation === null ? "none" : `${signed(region.activation * 100, 0)}%`;
    const cells = [
      [choose, mark(doubt(region))],
      [region.frequency_hz?.toFixed(3) ?? "none"],
      [signed(region.power_w / 1e6, 2)],
      [coverage(region)],
      [count(region.revision)],
      region.armed ? [ordered, mark(region.basis === "manual" ? "manual" : "")] : [mark("disarmed")],
      [region.controller === null ? make("span", "mark grave", "NONE") : `ctl ${region.controller}`],
      [String(region.epoch)],
      [mayOrder && !status.emergency_stop ? order : ""],
    ];
    const row = body.rows[index] ?? body.insertRow();
    row.className = doubt(region);
    cells.forEach((children, column) => {
      fill(row.cells[column] ?? row.insertCell(), ...children);
    });
  });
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

/** @param {Status | null} status @param {string} frozen why the page is not live, or "" @param {string} failedOrder */
export function drawAlarms(status, frozen, failedOrder) {
  /** @param {number[]} ids */
  const some = (ids) =>
    ids.slice(0, 12).join(", ") + (ids.length > 12 ? ` and ${count(ids.length - 12)} more` : "");
  const alarms = [];
  const stale = status?.regions.some((region) => region.stale);
  const others = (status?.nodes ?? [])
    .filter((node) => node.role === "aggregator" && node.public !== location.host)
    .map((node) => {
      const link = make("a", "", `Open aggregator ${node.id}`);
      link.setAttribute("href", `${location.protocol}//${node.public}/#token=${encodeURIComponent(token())}`);
      return link;
    });
  if (frozen) alarms.push(make("p", "grave", `NOT LIVE: ${frozen}.`, ...others));
  else if (stale)
    alarms.push(make("p", "grave", "STALE: this aggregator is out of touch with a gateway.", ...others));
  if (failedOrder) alarms.push(make("p", "grave", failedOrder));
  if (status?.emergency_stop)
    alarms.push(make("p", "grave", "EMERGENCY STOP: no device is following the grid."));
  for (const loss of status?.losses ?? []) {
    const day = new Date(loss.at).toISOString().slice(0, 10);
    alarms.push(
      make(
        "p",
        "grave",
        `BOTH COPIES LOST on ${day} at ${clock(loss.at)} UTC: feeders ${some(loss.feeders)}.`,
      ),
    );
  }
  if (status?.one_copy.length && !frozen)
    alarms.push(make("p", "", `ONE COPY ONLY: feeders ${some(status.one_copy)}.`));
  fill(byId("alarms"), ...alarms);
}
