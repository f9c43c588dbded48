// Finding one device, and keeping its facts up to date.

import { get, sessionOver } from "./api.js";
import { byId, date, fill, make } from "./dom.js";
import { readId } from "./numbers.js";

const REFRESH_MS = 2000;

/** @param {string} id @returns {Promise<string[][]>} */
async function facts(id) {
  const it = await get(`devices/${readId("Device", id)}`, 10_000);
  const none = `none since ${date(it.watched_since)}`;
  return [
    ["State", it.state],
    ["Place", `feeder ${it.feeder}, region ${it.region}, gateway ${it.gateway}`],
    ["Connection", it.connection ?? "unknown"],
    ["Follows commands", it.following === null ? "unknown" : it.following ? "yes" : "no"],
    ["Last reading, UTC", it.last_heard ? date(it.last_heard) : none],
    ["Last refusal", it.last_refusal ? `${it.last_refusal.cause}, ${date(it.last_refusal.time)}` : none],
  ];
}

/** @param {Picture} picture */
export function offerSearch(picture) {
  let searches = 0;
  byId("find").onsubmit = async (event) => {
    event.preventDefault();
    const id = /** @type {HTMLInputElement} */ (byId("device-id")).value;
    byId("device").replaceChildren();
    for (const [search, over] = [++searches, sessionOver()]; search === searches && !over.aborted; ) {
      const found = [
        ["Device", `${id}, at ${date(picture.status?.time ?? 0)} UTC`],
        ...(await facts(id).catch((error) => [["Error", error.message]])),
      ];
      if (search !== searches || over.aborted) return;
      fill(
        byId("device"),
        ...found.flatMap(([name, value]) => [make("dt", "", name), make("dd", "", value)]),
      );
      await new Promise((wake) => setTimeout(wake, REFRESH_MS));
    }
  };
}
