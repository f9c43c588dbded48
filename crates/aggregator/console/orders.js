// Asks before an order, gives it, and remembers one that was not confirmed.

import { post } from "./api.js";
import { byId, clock, share, signed, some } from "./dom.js";

/** @type {Record<string, string>} */
const VERBS = { arm: "Arm", disarm: "Disarm", "emergency-stop": "Stop", resume: "Resume" };

/** @param {Region} region */
export const setpointOf = ({ setpoint }) =>
  setpoint && `${share(setpoint.activation)} until ${clock(setpoint.until).slice(0, 8)}`;

/** @param {Region} region */
export const dispatchOf = ({ dispatch }) =>
  dispatch && `${dispatch.test ? "a test of " : ""}${signed(dispatch.power_w / 1e6, 2)} MW`;

/** What a region does while it is armed, if that is not just to follow the frequency. @param {Region} region */
function standing(region) {
  if (region.setpoint) return `a setpoint of ${setpointOf(region)}`;
  return region.dispatch ? `a dispatch of ${dispatchOf(region)}` : "";
}

/** What an order will do, by the picture that the operator sees. @param {string} order @param {string | undefined} id @param {Picture} picture */
function consequence(order, id, { status, settings }) {
  if (order === "emergency-stop")
    return "Every device will return to its own schedule, until an operator resumes.";
  const regions = status?.regions ?? [];
  if (order === "resume") {
    const jumping = regions.filter((it) => standing(it) && settings?.regions[it.id]?.armed !== false);
    const items = jumping.map((it) => `${it.id} (${standing(it)})`);
    const others = "regions will follow the grid's frequency again.";
    return items.length
      ? `Suspended orders will act at once in ${some("region", items, 12)}. Other armed ${others}`
      : `Armed ${others}`;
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
  return `Its devices will return to their own schedules, and stop supporting the frequency.${kept}`;
}

/** An arming, a disarming, a stop or a resume. @param {string} name @param {string | undefined} region @param {Picture} picture @returns {Order} */
export const switching = (name, region, picture) => ({
  subject: region ? `arming/${region}` : "stop/all",
  verb: VERBS[name],
  what: `${VERBS[name]} ${region ? `region ${region}` : "the whole fleet"}`,
  consequence: consequence(name, region, picture),
  path: region ? `regions/${region}/${name}` : name,
  seen: ["arm", "resume"].includes(name) ? (picture.status?.map_version ?? 0) : undefined,
});

/** @typedef {{ verb: string, what: string, text: string }} Open */

export class Orders {
  /** By subject: the last order, while it is under way or has failed. It outlives a reload. @type {Map<string, Open>} */
  #open = new Map(JSON.parse(sessionStorage.getItem("unconfirmed") ?? "[]"));
  /** Those that are under way. @type {Map<Open, { since: number, request: AbortController }>} */
  #waiting = new Map();
  /** What was asked for before this says nothing of an order that has failed. */
  #failedAt = 0;

  unconfirmed() {
    return [...this.#open.values()].flatMap((open) => {
      const since = this.#waiting.get(open)?.since;
      if (since === undefined) return open.text;
      return performance.now() - since > 1000 ? `NOT CONFIRMED YET: ${open.what}.` : [];
    });
  }

  /**
   * Forgets the failed orders that the cluster now agrees with.
   * @param {Settings} settings from an aggregator that is in touch with the coordinators
   * @param {number} askedAt
   */
  compare(settings, askedAt) {
    for (const [subject, open] of this.#open) {
      const [kind, id] = subject.split("/");
      const holds =
        (kind === "arming" && settings.regions[Number(id)]?.armed === (open.verb === "Arm")) ||
        (kind === "stop" && settings.emergency_stop === (open.verb === "Stop"));
      if (holds && askedAt > this.#failedAt && !this.#waiting.has(open)) this.#open.delete(subject);
    }
    this.#save();
  }

  hasFailed() {
    return [...this.#open.values()].some((open) => !this.#waiting.has(open));
  }

  dismissFailed() {
    this.#open = new Map([...this.#open].filter(([, open]) => this.#waiting.has(open)));
    this.#save();
  }

  /**
   * Returns the reply, if the order was confirmed.
   * @param {Order} order @param {Picture} picture what the operator saw. No later stop is lifted.
   */
  async give(order, picture) {
    const { subject, verb, what } = order;
    const [givenAt, isStop] = [picture.status?.time ?? 0, verb === "Stop"];
    if (!(await confirmed(what, order.consequence, verb, isStop))) return;
    const failure = (/** @type {string} */ cause) =>
      `NOT CONFIRMED: ${what}: ${cause}.${isStop ? " Run: nordlicht emergency-stop" : ""}`;
    const [earlier, open] = [this.#open.get(subject), { verb, what, text: failure("the page was left") }];
    const request = new AbortController();
    if (earlier && earlier.what !== what) this.#waiting.get(earlier)?.request.abort();
    this.#open.set(subject, open);
    this.#waiting.set(open, { since: performance.now(), request });
    this.#save();
    try {
      const reply = await post(order, { everywhere: isStop, givenAt, withdrawn: request.signal });
      if (this.#open.get(subject) === open) this.#open.delete(subject);
      return reply;
    } catch (error) {
      open.text = failure(/** @type {Error} */ (error).message);
      this.#failedAt = performance.now();
    } finally {
      this.#waiting.delete(open);
      this.#save();
    }
  }

  #save() {
    sessionStorage.setItem("unconfirmed", JSON.stringify([...this.#open]));
  }
}

/** @param {string} what @param {string} consequence @param {string} verb @param {boolean} isStop */
async function confirmed(what, consequence, verb, isStop) {
  const dialog = /** @type {HTMLDialogElement} */ (byId("confirm"));
  byId("question").textContent = `${what}?`;
  byId("consequence").textContent = consequence;
  Object.assign(byId("yes"), { textContent: verb, className: isStop ? "danger" : "" });
  dialog.returnValue = "";
  dialog.showModal();
  await new Promise((closed) => dialog.addEventListener("close", closed, { once: true }));
  return dialog.returnValue === "yes";
}
