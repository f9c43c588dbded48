// Asks before an order, gives it, and remembers one that was not confirmed.

import { post } from "./api.js";
import { byId, clock, share, signed, some } from "./dom.js";

/** @type {Record<string, string>} */
const VERBS = { arm: "Arm", disarm: "Disarm", "emergency-stop": "Stop", resume: "Resume" };

/** @param {Region} region */
export const setpointOf = ({ setpoint }) =>
  setpoint && `${share(setpoint.activation)} until ${clock(setpoint.until).slice(0, 8)}`;

/** @param {Region} region */
export const dispatchOf = ({ dispatch }) => dispatch && `${signed(dispatch.power_w / 1e6, 2)} MW`;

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
  if (order === "arm")
    return given
      ? `Its devices will at once carry out ${given}.`
      : "Its devices will follow the grid's frequency.";
  const kept = given && ` It has ${given}, which is only suspended.`;
  return `Its devices will return to their own schedules, and stop supporting the frequency.${kept}`;
}

/** @typedef {{ order: string, region?: string, text: string }} Open */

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
      return performance.now() - since > 1000 ? `NOT CONFIRMED YET: ${inWords(open)}.` : [];
    });
  }

  /**
   * Forgets the failed orders that the cluster now agrees with.
   * @param {Settings} settings from an aggregator that is in touch with the coordinators
   * @param {number} askedAt
   */
  compare(settings, askedAt) {
    for (const [subject, open] of this.#open) {
      const holds = open.region
        ? settings.regions[Number(open.region)]?.armed === (open.order === "arm")
        : settings.emergency_stop === (open.order === "emergency-stop");
      if (holds && askedAt > this.#failedAt && !this.#waiting.has(open)) this.#open.delete(subject);
    }
    this.#save();
  }

  /**
   * @param {string} order @param {string | undefined} region
   * @param {Picture} picture what the operator saw. No later stop is lifted.
   */
  async give(order, region, picture) {
    const [givenAt, isStop] = [picture.status?.time ?? 0, order === "emergency-stop"];
    const what = inWords({ order, region });
    if (!(await confirmed(what, consequence(order, region, picture), VERBS[order], isStop))) return;
    const failure = (/** @type {string} */ cause) =>
      `NOT CONFIRMED: ${what}: ${cause}.${isStop ? " Run: nordlicht emergency-stop" : ""}`;
    const [subject, request] = [region ?? "fleet", new AbortController()];
    const [earlier, open] = [this.#open.get(subject), { order, region, text: failure("the page was left") }];
    if (earlier && earlier.order !== order) this.#waiting.get(earlier)?.request.abort();
    this.#open.set(subject, open);
    this.#waiting.set(open, { since: performance.now(), request });
    this.#save();
    try {
      const path = region ? `regions/${region}/${order}` : order;
      await post(path, { everywhere: isStop, givenAt, withdrawn: request.signal });
      if (this.#open.get(subject) === open) this.#open.delete(subject);
    } catch (error) {
      open.text = failure(/** @type {Error} */ (error).message);
      this.#failedAt = performance.now();
    }
    this.#waiting.delete(open);
    this.#save();
  }

  #save() {
    sessionStorage.setItem("unconfirmed", JSON.stringify([...this.#open]));
  }
}

/** @param {{ order: string, region?: string }} open */
const inWords = ({ order, region }) => `${VERBS[order]} ${region ? `region ${region}` : "the whole fleet"}`;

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
