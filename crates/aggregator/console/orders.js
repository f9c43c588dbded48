// Asks before an order, gives it, and remembers one that was not confirmed.

import { ApiError, getStatus, post } from "./api.js";
import { ofSwitching } from "./consequences.js";
import { byId } from "./dom.js";

/** @type {Record<string, string>} */
const VERBS = { arm: "Arm", disarm: "Disarm", "emergency-stop": "Stop", resume: "Resume" };

/** An arming, a disarming, a stop or a resume. @param {string} name @param {string | undefined} region @param {Picture} picture @returns {Order} */
export const switching = (name, region, picture) => ({
  subject: region ? `arming/${region}` : "stop/all",
  verb: VERBS[name],
  what: `${VERBS[name]} ${region ? `region ${region}` : "the whole fleet"}`,
  consequence: ofSwitching(name, region, picture),
  path: region ? `regions/${region}/${name}` : name,
  seen: ["arm", "resume"].includes(name) ? (picture.status?.map_version ?? 0) : undefined,
  holds: name === "arm" && picture.status?.emergency_stop ? (status) => status.emergency_stop : undefined,
});

/** @typedef {{ verb: string, what: string, text: string }} Open */

export class Orders {
  /** By subject: the last order, while it is under way or has failed. It outlives a reload or a move. @type {Map<string, Open>} */
  #open = new Map(
    JSON.parse(
      new URLSearchParams(location.hash.slice(1)).get("unconfirmed") ??
        sessionStorage.getItem("unconfirmed") ??
        "[]",
    ),
  );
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

  /** Whoever was about to stop the fleet must learn that it has failed, so that dialog stays. */
  onSignedOut() {
    if (byId("yes").textContent !== "Stop") /** @type {HTMLDialogElement} */ (byId("confirm")).close();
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
   * @param {Order} order @param {Picture} picture what the operator saw. No later stop is lifted.
   */
  async give(order, picture) {
    const { subject, verb, what } = order;
    const [openedAt, isStop] = [picture.status?.time ?? 0, verb === "Stop"];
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
      const status = order.holds && (await getStatus());
      if (status && !order.holds?.(status))
        throw new ApiError(412, "its dialog no longer holds; decide again");
      const givenAt = status?.time ?? openedAt;
      const reply = await post(order, { everywhere: isStop, givenAt, withdrawn: request.signal });
      if (this.#open.get(subject) === open) this.#open.delete(subject);
      this.#unseen = { what, version: reply.map_version };
      return reply;
    } catch (error) {
      const cause = /** @type {Error} */ (error).message.replace(", and limits are in watts", "");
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

  #save() {
    sessionStorage.setItem("unconfirmed", this.saved());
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
