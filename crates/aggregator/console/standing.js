// The orders in force, each with its value, end and author.

import { dispatchOf, setpointOf, suspension, underSetpoint, whileStreamed } from "./consequences.js";
import { byId, count, date, exactMegawatts, exactShare, fillTable, make } from "./dom.js";

/** Each row's author. The audit log lags behind every new order, and a row that stays the same keeps its own. */
let authors = new Map();

/** A button's `data-end` names what `ending` takes. @param {Picture} picture @param {import("./audit.js").Audit} audit @param {MayOrder} mayOrder */
export function drawStanding(picture, audit, mayOrder) {
  const [{ status, settings }, before] = [picture, authors];
  if (!status || !settings) return;
  /** @type {{ className: string, cells: (Node | string)[] }[]} */
  const rows = [];
  authors = new Map();
  /** @param {string} name @param {string} kind @param {number | "all"} id @param {string} value @param {number} [until] */
  const add = (name, kind, id, value, until) => {
    const place = id === "all" ? "all" : `${kind === "limit" ? "feeder" : "region"} ${id}`;
    const end = make("button", "", "End");
    end.dataset.end = `${kind}/${id}`;
    end.setAttribute("aria-label", `End the ${kind} of ${place}`);
    const region = kind === "limit" ? picture.placements[Number(id)]?.region : Number(id);
    const mayEnd = mayOrder(region) && ["setpoint", "dispatch", "limit"].includes(kind);
    const key = [name, place, ...(name === "Stream" ? [] : [value, until])].join();
    const author = audit.author(status, kind, id) || before.get(key) || "–";
    authors.set(key, author);
    const suspended = value && suspension(kind, id, picture);
    rows.push({
      className: "",
      cells: [
        name,
        place,
        suspended ? `${value}, suspended by ${suspended}` : value,
        until ? date(until) : "–",
        author,
        mayEnd ? end : "",
      ],
    });
  };
  if (status.emergency_stop) add("Emergency stop", "stop", "all", "");
  for (const { id, armed } of settings.regions) if (!armed) add("Disarmed", "arming", id, "");
  for (const { id, setpoint, dispatch } of status.regions) {
    if (setpoint) add("Setpoint", "setpoint", id, exactShare(setpoint.activation), setpoint.until);
    if (!dispatch) continue;
    const { power_w, clamped_to_w, ramp_s } = dispatch;
    const isClamped = clamped_to_w !== null && !suspension("dispatch", id, picture);
    const clamp = isClamped ? `, clamped to ${exactMegawatts(clamped_to_w)}` : "";
    const value = `${exactMegawatts(power_w)} MW${ramp_s ? `, ramped over ${ramp_s} s` : ""}${clamp}`;
    add(
      dispatch.test ? "Test, at most" : dispatch.streamed ? "Stream" : "Dispatch",
      "dispatch",
      id,
      value,
      dispatch.until,
    );
  }
  const laws = settings.regions.map(({ droop }) => `${droop.deadband_mhz} to ${droop.full_mhz} mHz`);
  if (new Set(laws.map((law, id) => law + suspension("droop", id, picture))).size === 1)
    add("Droop", "droop", "all", laws[0]);
  else for (const [id, law] of laws.entries()) add("Droop", "droop", id, law);
  add("Default limit", "default-limit", "all", `${count(settings.limit_w_per_device)} W a device`);
  for (const [id, watts] of Object.entries(settings.feeder_limits_w))
    add("Limit", "limit", Number(id), `${count(watts / 1e3)} kW`);
  fillTable(byId("standing"), rows);
}

/** It names the order that it ends, and ends no other. @param {string} subject @param {Picture} picture @returns {Order} */
export function ending(subject, { status, settings }) {
  const [kind, id] = subject.split("/");
  if (kind === "limit") {
    const watts = settings?.feeder_limits_w[id];
    return {
      subject,
      verb: "End",
      what: `End the limit of feeder ${id}`,
      consequence: `It returns${watts === undefined ? "" : ` from ${count(watts / 1e3)} kW`} to the default limit.`,
      path: `feeders/${id}/limit`,
      body: '{"limit_w":null}',
      seen: settings?.seen ?? 0,
    };
  }
  const region = status?.regions[Number(id)];
  const value = region && (kind === "setpoint" ? setpointOf : dispatchOf)(region);
  const freed = kind === "setpoint" && region?.armed && underSetpoint(region);
  const holds = whileStreamed(subject, status);
  return {
    subject,
    verb: "End",
    what: `End the ${kind} of region ${id}`,
    consequence: holds
      ? "It ends at once, until the stream's next setpoint."
      : `${value ? `It is ${value}, and` : "It"} ends at once, without a ramp.${freed ? ` That starts ${freed} again.` : ""}`,
    path: `regions/${id}/${kind}/clear`,
    holds,
    seen: holds ? undefined : (status?.map_version ?? 0),
  };
}
