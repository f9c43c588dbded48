// The orders in force, each with its value, end and author. The cluster says which are suspended.

import { byId, date, exactMegawatts, fillTable, make, some } from "./dom.js";

/** Each kind's name, and its subject in the audit log. @type {Record<string, [string, string]>} */
const KINDS = {
  stop: ["Emergency stop", "stop"],
  disarming: ["Disarmed", "arming"],
  setpoint: ["Setpoint", "setpoint"],
  dispatch: ["Dispatch", "dispatch"],
  stream: ["Stream", "dispatch"],
  test: ["Test, at most", "dispatch"],
  schedule: ["Schedule", "schedule"],
  droop: ["Droop", "droop"],
  default_limit: ["Default limit", "default-limit"],
  limit: ["Limit", "limit"],
};
/** @type {Record<string, string>} */
const CAUSES = {
  stop: "the emergency stop",
  disarming: "the disarming",
  setpoint: "a setpoint",
  test: "a test",
  schedule: "the schedule",
};

/** Each row's author. The audit log lags behind every new order, and a row that stays the same keeps its own. */
let authors = new Map();

/** One row stands for all regions' droops if they are alike, and always for their default limits. @param {OrderInForce[]} orders of one kind */
function merged(orders) {
  const [first] = orders;
  const isAlike = orders.every((it) => it.value === first.value && it.suspended_by === first.suspended_by);
  if (isAlike && ["droop", "default_limit"].includes(first.kind)) return [{ ...first, region: null }];
  if (first.kind !== "default_limit") return orders;
  const suspended = orders.filter((it) => it.suspended_by).map((it) => it.region ?? 0);
  const value = `${first.value}, suspended in ${some("region", suspended)}`;
  return [{ ...first, value, region: null, suspended_by: null }];
}

/** A button's `data-end` and `data-noun` name what `ending` takes. @param {Picture} picture @param {import("./audit.js").Audit} audit @param {MayOrder} mayOrder */
export function drawStanding({ status, orders }, audit, mayOrder) {
  if (!status) return;
  const [byKind, before] = [Map.groupBy(orders, (it) => it.kind), authors];
  const shown = Object.keys(KINDS).flatMap((kind) => {
    const ofKind = byKind.get(kind);
    return ofKind ? merged(ofKind) : [];
  });
  authors = new Map();
  const rows = shown.map(({ kind, region, feeder, value, until, suspended_by }) => {
    const [[name, subject], id] = [KINDS[kind], feeder ?? region ?? "all"];
    const place = id === "all" ? "all" : `${feeder === null ? "region" : "feeder"} ${id}`;
    const end = make("button", "", "End");
    Object.assign(end.dataset, { end: `${subject}/${id}`, noun: kind });
    end.setAttribute("aria-label", `End the ${kind} of ${place}`);
    const mayEnd = mayOrder(region ?? undefined) && ["setpoint", "dispatch", "limit"].includes(subject);
    const key = [name, place, ...(kind === "stream" ? [] : [value, until])].join();
    const author = audit.author(status, subject, id) || before.get(key) || "–";
    authors.set(key, author);
    const clamped = subject === "dispatch" ? status.regions[Number(id)]?.dispatch?.clamped_to_w : null;
    const clamp = typeof clamped === "number" ? `clamped to ${exactMegawatts(clamped)}` : "";
    const state = suspended_by ? `suspended by ${CAUSES[suspended_by]}` : clamp;
    const words = [value.replace(/^-/, "−"), state].filter(Boolean).join(", ");
    return {
      className: "",
      cells: [name, place, words, until ? date(until) : "–", author, mayEnd ? end : ""],
    };
  });
  fillTable(byId("standing"), rows);
}

/** @param {string} subject @param {string | undefined} noun its kind of order @returns {Order} */
export function ending(subject, noun) {
  const [kind, id] = subject.split("/");
  const isLimit = kind === "limit";
  return {
    subject,
    verb: "End",
    what: `End the ${noun} of ${isLimit ? "feeder" : "region"} ${id}`,
    note: isLimit ? "The feeder returns to the default limit." : "It ends at once, without a ramp.",
    path: isLimit ? `feeders/${id}/limit` : `regions/${id}/${kind}/clear`,
    body: isLimit ? '{"limit_w":null}' : undefined,
  };
}
