// What an order will do, by the picture that the operator sees.

import { clock, count, date, exactMegawatts, exactShare, some } from "./dom.js";

/** @param {Region} region */
export const setpointOf = ({ setpoint }) =>
  setpoint && `${exactShare(setpoint.activation)} until ${clock(setpoint.until).slice(0, 8)}`;

/** @param {Region} region */
export function dispatchOf({ dispatch, armed, setpoint }) {
  if (!dispatch) return null;
  const { test, streamed, power_w, clamped_to_w } = dispatch;
  const power = `${test ? "a test of " : ""}${exactMegawatts(power_w)} MW`;
  // While it is suspended, nothing says what it will be clamped to.
  if (!armed || setpoint) return streamed ? `at most ${power}` : power;
  return clamped_to_w === null ? power : `${power}, clamped to ${exactMegawatts(clamped_to_w)}`;
}

/** @param {Status | null} status */
export const ofRestore = (status) =>
  status?.restored_to
    ? `RESTORED FROM A BACKUP that ends at ${date(status.restored_to)} UTC. Later orders, enrolments, revocations and changes of nodes are undone. Repeat them before you resume. `
    : "";

/** What a region does while it is armed, if that is not just to follow the frequency. @param {Region} region */
function standing(region) {
  const others = underSetpoint(region).replace("its dispatch", "a dispatch");
  return region.setpoint ? `a setpoint of ${setpointOf(region)}${others && `, then ${others}`}` : others;
}

/** @param {Region[]} regions */
function released(regions) {
  const held = regions.flatMap((it) => it.limited_feeders.map(({ feeder }) => feeder));
  return ` No feeder limit holds meanwhile${held.length ? `, which releases ${some("feeder", held)}` : ""}.`;
}

/** For an arming, a disarming, a stop or a resume. @param {string} order @param {string | undefined} id @param {Picture} picture */
export function ofSwitching(order, id, { status, settings }) {
  const regions = status?.regions ?? [];
  if (order === "emergency-stop")
    return `Every device will return to its own schedule, until an operator resumes.${released(regions)}`;
  if (order === "resume") {
    const jumping = regions.filter((it) => standing(it) && settings?.regions[it.id]?.armed !== false);
    const items = jumping.map((it) => `${it.id} (${standing(it)})`);
    const others = "regions will follow the grid's frequency again.";
    const first = items.length
      ? `Suspended orders will act at once in ${some("region", items, 12)}. Other armed`
      : "Armed";
    return `${ofRestore(status)}${first} ${others}`;
  }
  const region = regions[Number(id)];
  const given = region ? standing(region) : "";
  if (status?.emergency_stop)
    return `It will ${order === "arm" ? "start" : "stay off"} when the fleet is resumed.`;
  if (order === "arm")
    return given
      ? `Its devices will at once carry out ${given}.`
      : "Its devices will follow the grid's frequency.";
  const kept = given && ` It has ${given}, which is only suspended.`;
  return `Its devices will return to their own schedules, and stop supporting the frequency.${kept}${released(region ? [region] : [])}`;
}

/**
 * A stream's next setpoint is always on its way, and is the same order to whoever ends or replaces it.
 * @param {string} subject @param {Status | null} status @returns {Order["holds"]}
 */
export function whileStreamed(subject, status) {
  const [kind, id] = subject.split("/");
  const holds = (/** @type {Status} */ it) => Boolean(it.regions[Number(id)]?.dispatch?.streamed);
  return kind === "dispatch" && status && holds(status) ? holds : undefined;
}

/** Why no order acts in a region now, or "". @param {Region | undefined} region @param {Status | null} status */
const halt = (region, status) =>
  status?.emergency_stop ? "the emergency stop" : region?.armed === false ? "the disarming" : "";

/** What a setpoint suspends. @param {Region | undefined} region */
export const underSetpoint = (region) =>
  [region?.dispatch && `its dispatch of ${dispatchOf(region)}`, region?.schedule?.in_force && "its schedule"]
    .filter(Boolean)
    .join(" and ");

/** What keeps such an order from acting now, or "". @param {string} kind @param {number | "all"} id @param {Picture} picture */
export function suspension(kind, id, { status, settings, placements }) {
  if (id === "all") return halt(status?.regions.find((it) => it.armed) ?? status?.regions[0], status);
  const region = status?.regions[kind === "limit" ? placements[id]?.region : id];
  const yields = region?.setpoint && ["dispatch", "droop"].includes(kind);
  const isSold = kind === "droop" && region?.schedule?.in_force;
  // The settings and the status come apart, and either may be the first to have a disarming.
  const armed = Boolean(region?.armed) && settings?.regions[region?.id ?? 0]?.armed !== false;
  return (
    halt(region && { ...region, armed }, status) || (yields ? "a setpoint" : isSold ? "the schedule" : "")
  );
}

/** For an order of the form. @param {string} kind @param {number | "all"} id @param {Picture} picture */
export function ofGiving(kind, id, picture) {
  if (kind === "clear-schedule")
    return "All that the region has sold is taken back, and its own droop acts again.";
  const [region, placed] = id === "all" ? [] : [picture.status?.regions[id], picture.placements[id]];
  const suspended = suspension(kind, id, picture);
  return [
    kind === "schedule"
      ? "Its rows replace those for the same region, product and time. What it leaves out stays sold."
      : "It replaces any such order before it.",
    kind === "setpoint" && underSetpoint(region) && `It suspends ${underSetpoint(region)}.`,
    kind === "limit" && placed && `The limit is ${count(placed.limit_w / 1e3)} kW now.`,
    suspended && `It is SUSPENDED by ${suspended}.`,
  ]
    .filter(Boolean)
    .join(" ");
}
