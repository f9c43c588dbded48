// Asks before an order, gives it, and remembers one that was not confirmed.

import { post, postEverywhere } from "./api.js";
import { byId } from "./dom.js";

/** Each order's verb, and what it does. @type {Record<string, string[]>} */
const ORDERS = {
  arm: ["Arm", "Its devices will follow the grid's frequency."],
  disarm: ["Disarm", "Its devices will return to their own schedules, and stop supporting the frequency."],
  "emergency-stop": ["Stop", "Every device will return to its own schedule, until an operator resumes."],
  resume: ["Resume", "Armed regions will follow the grid's frequency again."],
};

export class Orders {
  /** By subject: the last order, while it is under way or has failed. @type {Map<string, { text: string, isDone: (status: Status) => boolean }>} */
  #open = new Map();

  /** An order that failed is forgotten once the cluster is as it asked. @param {Status | null} status null unless it is live */
  unconfirmed(status) {
    for (const [subject, { isDone }] of this.#open) if (status && isDone(status)) this.#open.delete(subject);
    return [...this.#open.values()].map(({ text }) => text).filter(Boolean);
  }

  /** @param {string} order @param {string | undefined} region */
  async give(order, region) {
    const [[verb, consequence], isStop] = [ORDERS[order], order === "emergency-stop"];
    const what = `${verb} ${region ? `region ${region}` : "the whole fleet"}`;
    if (!(await confirmed(what, consequence, verb, isStop))) return;
    const subject = region ?? "fleet";
    const entry = { text: "", isDone: (/** @type {Status} */ _) => false };
    this.#open.set(subject, entry);
    const slow = setTimeout(() => Object.assign(entry, { text: `NOT CONFIRMED YET: ${what}.` }), 1000);
    try {
      await (isStop ? postEverywhere(order) : post(region ? `regions/${region}/${order}` : order));
      entry.text = "";
    } catch (error) {
      const remedy = isStop ? " Run: nordlicht emergency-stop" : "";
      entry.text = `NOT CONFIRMED: ${what}: ${/** @type {Error} */ (error).message}.${remedy}`;
      entry.isDone = (status) =>
        region
          ? status.regions[Number(region)].armed === (order === "arm")
          : status.emergency_stop === isStop;
    } finally {
      clearTimeout(slow);
    }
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
