// The audit log, and by it who gave each order in force.

import { get } from "./api.js";
import { byId, date, fillTable } from "./dom.js";

const SHOWN = 200;

export class Audit {
  /** Oldest first. @type {AuditEntry[]} */
  #newest = [];
  /** The last entry for each subject. @type {Map<string, AuditEntry>} */
  #subjects = new Map();
  /** It has every order up to this map version. */
  #version = 0;

  /** @param {Status | null} status */
  async follow(status) {
    if (!status || status.map_version === this.#version) return;
    byId("audit-note").textContent = "may lack the newest orders";
    for (let more = true; more; ) {
      // A restore takes entries back, so the last known one must still be there.
      const last = this.#newest.at(-1);
      const page = await get(`audit?after=${last ? last.number - 1 : 0}`, 10_000);
      if (last && JSON.stringify(page.entries.shift()) !== JSON.stringify(last)) {
        [this.#newest, this.#subjects] = [[], new Map()];
        continue;
      }
      for (const entry of page.entries) this.#subjects.set(entry.subject, entry);
      [this.#newest, more] = [[...this.#newest, ...page.entries].slice(-SHOWN), page.next !== null];
    }
    this.#version = status.map_version;
    byId("audit-note").textContent = `the last ${SHOWN} orders`;
    const rows = this.#newest.map(({ time, who, order }) => ({
      className: "",
      cells: [date(time), who, order],
    }));
    fillTable(byId("audit"), rows.reverse());
  }

  /** Who last gave such an order, and when. Empty if that is unknown. @param {Status} status @param {string} kind @param {number | string} id */
  author(status, kind, id = "all") {
    const given = [id, "all"].flatMap((it) => this.#subjects.get(`${kind}/${it}`) ?? []);
    const [last] = given.sort((a, b) => b.number - a.number);
    return last && status.map_version <= this.#version ? `${last.who}, ${date(last.time)}` : "";
  }
}
