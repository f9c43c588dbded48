// Asks before an order, gives it, and remembers one that was not confirmed.

import { ApiError, post } from "./api.js";
import { causeOf, confirmation } from "./dialog.js";

/** @type {Record<string, string>} */
const VERBS = { arm: "Arm", disarm: "Disarm", "emergency-stop": "Stop", resume: "Resume" };

/** @type {Record<string, string>} */
const NOTES = {
  disarm: "Its devices keep to their own schedules while it is disarmed.",
  "emergency-stop": "Every device will return to its own schedule, until an operator resumes.",
};

/** An arming, a disarming, a stop or a resume. @param {string} name @param {string | undefined} region @returns {Order} */
export const switching = (name, region) => ({
  subject: region ? `arming/${region}` : "stop/all",
  verb: VERBS[name],
  what: `${VERBS[name]} ${region ? `region ${region}` : "the whole fleet"}`,
  note: NOTES[name],
  path: region ? `regions/${region}/${name}` : name,
  halts: ["disarm", "emergency-stop"].includes(name),
});

/** @typedef {{ verb: string, what: string, text: string }} Open */

export class Orders {
  /** By subject: the last order, while it is under way or has failed. It outlives a reload or a move. @type {Map<string, Open>} */
  #open = new Map(JSON.parse(sessionStorage.getItem("unconfirmed") ?? "[]"));
  /** Those that are under way. @type {Map<Open, { since: number, request: AbortController }>} */
  #waiting = new Map();
  /** What was asked for before this says nothing of an order that has failed. */
  #failedAt = 0;
  /** The last order that was confirmed, until the status has it. @type {{ what: string, version: number } | null} */
  #unseen = null;

  /** @param {Status | null} status */
  unseen(status) {
    if (status && !(status.map_version < (this.#unseen?.version ?? 0))) this.#unseen = null;
    return this.#unseen ? [`DONE, AND NOT YET SHOWN HERE: ${this.#unseen.what}.`] : [];
  }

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
   * @param {Order} order
   */
  async give(order) {
    const { subject, verb, what } = order;
    const [confirmed, isStop] = [await confirmation(order), verb === "Stop"];
    if (!confirmed) return;
    const failure = (/** @type {string} */ cause) =>
      `NOT CONFIRMED: ${what}: ${cause}.${isStop ? " Run: nordlicht emergency-stop" : ""}`;
    const [earlier, open] = [this.#open.get(subject), { verb, what, text: failure("the page was left") }];
    const request = new AbortController();
    if (earlier && earlier.what !== what) this.#waiting.get(earlier)?.request.abort();
    this.#open.set(subject, open);
    this.#waiting.set(open, { since: performance.now(), request });
    this.#save();
    try {
      const reply = await post(order, confirmed.shown, { everywhere: isStop, withdrawn: request.signal });
      if (this.#open.get(subject) === open) this.#open.delete(subject);
      this.#unseen = { what, version: reply.map_version };
      return reply;
    } catch (error) {
      const cause = causeOf(/** @type {Error} */ (error));
      open.text =
        error instanceof ApiError && error.isRefusal && !isStop
          ? `REFUSED: ${what}: ${cause}.`
          : failure(cause);
      this.#failedAt = performance.now();
    } finally {
      this.#waiting.delete(open);
      this.#save();
    }
  }

  saved() {
    return JSON.stringify([...this.#open]);
  }

  /** Takes over the open orders of another tab. @param {string} saved */
  restore(saved) {
    this.#open = new Map(JSON.parse(saved));
    this.#save();
  }

  #save() {
    sessionStorage.setItem("unconfirmed", this.saved());
  }
}
