// What needs an operator's attention, the gravest first.

import { byId, clock, count, date, exactMegawatts, exactShare, fill, make, some } from "./dom.js";
import { load, loadMarks } from "./heat.js";
import { PROMISED_MS } from "./timeline.js";

/** A takeover or an election is over sooner. */
const BRIEF_MS = 1000;
/** A shorter lull ends no condition, or one that flickers would never be raised. */
const LULL_MS = 3000;
/** A feeder that is held at its limit strays this far beyond it. */
const OVERLOAD = 1.05;
/** A routine move is over sooner. */
const MOVE_MS = 30_000;

/** @param {Region} region */
const setpointOf = ({ setpoint }) =>
  setpoint && `${exactShare(setpoint.activation)} until ${clock(setpoint.until).slice(0, 8)}`;

/** @param {Region} region */
function dispatchOf({ dispatch, armed, setpoint }) {
  if (!dispatch) return null;
  const { test, streamed, power_w, clamped_to_w } = dispatch;
  const power = `${test ? "a test of " : ""}${exactMegawatts(power_w)} MW`;
  // While it is suspended, nothing says what it will be clamped to.
  if (!armed || setpoint) return streamed ? `at most ${power}` : power;
  return clamped_to_w === null ? power : `${power}, clamped to ${exactMegawatts(clamped_to_w)}`;
}

/** The banner grows beyond its two lines only to show every red alarm. */
function makeRoom() {
  const grave = /** @type {HTMLElement[]} */ ([...document.querySelectorAll("#alarms .grave")]);
  const last = grave.at(-1);
  const needed = last ? last.offsetTop + last.offsetHeight - grave[0].offsetTop : 0;
  byId("banner").style.setProperty("--needed", `${needed}px`);
}

export class Alarms {
  /** When each condition began, and when it last held. @type {Map<string, [number, number]>} */
  #spells = new Map();
  /** @type {HTMLElement[]} */
  #raised = [];

  /** @param {Picture} picture @param {string[]} urgent what is wrong with the page itself, or with an order
   * @param {string[]} notices what the picture lacks */
  draw(picture, urgent, notices = []) {
    for (const [key, [, last]] of this.#spells)
      if (performance.now() - last > LULL_MS) this.#spells.delete(key);
    this.#raised = [];
    for (const text of urgent) this.#raise("grave", text);
    for (const text of notices) this.#raise("warning", text);
    const { status } = picture;
    if (status) {
      this.#control(status, picture);
      this.#data(status);
      this.#orders(status, picture);
      this.#feeders(status, picture);
    }
    const raised = this.#raised.toSorted((a, b) => a.className.localeCompare(b.className));
    const calm = status
      ? `No alarms.${picture.feeders.length ? "" : " Feeders' overloads are not in view."}`
      : "Connecting…";
    fill(byId("alarms"), ...(raised.length ? raised : [make("p", "calm", calm)]));
    makeRoom();
    byId("alarm-count").textContent = raised.length ? `${raised.length} raised` : "";
    document.title = raised.some((it) => it.className === "grave") ? "⚠ Nordlicht" : "Nordlicht";
  }

  /** Whatever stops control. @param {Status} status @param {Picture} picture */
  #control(status, { placements, stoppedBy }) {
    if (status.settings_stale)
      this.#raise("grave", "Orders may be missing: the stop and the arming may not be as shown.");
    if (status.emergency_stop)
      this.#raise(
        "grave",
        `EMERGENCY STOP: devices keep their own schedules.${stoppedBy && ` By ${stoppedBy} UTC.`}`,
      );
    if (status.restored_to)
      this.#raise(
        "grave",
        `RESTORED FROM A BACKUP that ends at ${date(status.restored_to)} UTC. Later orders and changes of nodes are undone. Repeat them before you resume.`,
      );
    if (status.roster_lost || status.roster_unsure)
      this.#raise(
        status.restored_to ? "grave" : "warning",
        `ENROLMENTS MAY BE UNDONE: check that the last enrolments and revocations before ${status.roster_doubted_until ? `${date(status.roster_doubted_until)} UTC` : "the restore"} hold.`,
      );
    if (status.roster_recovery)
      this.#raise("grave", `NO READING IS SAVED until the roster is recovered: ${status.roster_recovery}.`);
    this.#regions(status, "grave", "DEVICES HOLD A STOP THAT WAS LOST", (it) => it.held_devices > 0, 0);
    /** @param {string} role */
    const running = (role) =>
      status.nodes
        .filter((it) => it.role === role && it.state !== "down" && it.pid !== null)
        .map(({ id }) => id);
    const [heard, all] = [
      running("coordinator").length,
      status.nodes.filter((it) => it.role === "coordinator"),
    ];
    if (this.#lasts("majority", heard * 2 <= all.length))
      this.#raise("grave", `NO MAJORITY: ${heard} of ${all.length} coordinators heard.`);
    else if (this.#lasts("leader", !all.some((node) => node.leader), 3 * BRIEF_MS))
      this.#raise("grave", "NO LEADER: the coordinators take no orders.");
    if (all.some((node) => node.gauges.cluster_time_tentative))
      this.#raise("grave", "NO CLUSTER TIME: no device has been heard since a power cut.");
    const relays = running("relay");
    const cut = placements.filter((it) => !it.relays.some((relay) => relays.includes(relay)));
    if (this.#lasts("relays", cut.length > 0))
      this.#raise("grave", `NO RELAY: commands can't reach ${count(cut.length)} feeders.`);
    this.#regions(status, "grave", "NO CONTROLLER", (it) => it.controller === null);
    this.#regions(
      status,
      "grave",
      "NO COMMANDS",
      (it) => it.controller !== null && it.enrolled > 0 && !it.basis && !it.commands_stale,
    );
    this.#regions(
      status,
      "grave",
      "COMMANDS NOT HEARD",
      (it) => it.controller !== null && it.commands_stale && !it.unreachable,
    );
    this.#regions(status, "grave", "NOT FOLLOWING", (it) => it.not_following, 0);
    this.#regions(status, "grave", "DISPATCH MISSED", (it) => it.dispatch_missed);
    this.#regions(status, "grave", "SCHEDULE MISSED", (it) => Boolean(it.schedule?.missed));
    this.#regions(
      status,
      "warning",
      "NO FREQUENCY RESPONSE",
      (it) => Boolean(it.basis) && it.command_frequency_hz === null,
    );
    this.#regions(status, "warning", "DISPATCH UNCONFIRMED", (it) => it.dispatch_unconfirmed);
    this.#regions(status, "warning", "SCHEDULE UNCONFIRMED", (it) => Boolean(it.schedule?.unconfirmed));
    this.#regions(status, "warning", "SCHEDULE NOT COVERED", (it) => Boolean(it.schedule?.next_shortfall));
    this.#regions(status, "warning", "CAPPED FOR WANT OF LOADS", (it) =>
      Boolean(it.capped_feeders.length || it.withheld_feeders?.capped),
    );
    if (this.#lasts("loop", (status.loop_time?.total_ms ?? 0) > PROMISED_MS, 5 * BRIEF_MS))
      this.#raise("warning", `LOOP SLOW: commands take over ${PROMISED_MS} ms.`);
    const down = status.nodes.filter((it) => this.#lasts(it.role + it.id, !running(it.role).includes(it.id)));
    const names = down.map((node) => `${node.role}:${node.id}`);
    if (down.length) this.#raise("warning", `DOWN: ${some("node", names)}.`);
  }

  /** @param {Status} status */
  #data(status) {
    this.#regions(status, "grave", "NO AGGREGATOR", (it) => it.unreachable);
    this.#regions(status, "grave", "STALE DATA", (it) => it.stale && !it.unreachable);
    this.#regions(status, "warning", "UNDER 90% HEARD", (it) => it.partial && !it.stale && it.enrolled > 0);
    this.#regions(status, "warning", "TIME UNSURE", (it) => it.time_unsure, 0);
    const away = status.no_copy.filter((feeder) => this.#lasts(`away ${feeder}`, true));
    if (away.length) this.#raise("grave", `NO COPY IN REACH: ${some("feeder", away)}.`);
    for (const { at, feeders, possible, contested } of status.losses) {
      const what = `${contested ? "ONE OF TWO READINGS FOR A SLOT" : "BOTH COPIES"} ${possible ? "POSSIBLY LOST" : "LOST"}`;
      this.#raise("grave", `${what} at ${date(at)} UTC: ${some("feeder", feeders)}.`);
    }
    const single = status.one_copy.filter((feeder) => this.#lasts(`copy ${feeder}`, true, MOVE_MS));
    if (single.length) this.#raise("warning", `ONE COPY ONLY: ${some("feeder", single)}.`);
  }

  /** What operators have set. @param {Status} status @param {Picture} picture */
  #orders(status, { settings }) {
    /** @param {Region} region */
    const set = (region) => settings?.regions[region.id];
    const disarmed = (/** @type {Region} */ it) =>
      status.emergency_stop ? set(it)?.armed === false : !it.armed;
    this.#regions(status, status.regions.every(disarmed) ? "grave" : "warning", "DISARMED", disarmed, 0);
    /** @param {string} title @param {(region: Region) => string | null} amount @param {(region: Region) => boolean} acts */
    const list = (title, amount, acts) => {
      for (const suspended of [false, true]) {
        const regions = status.regions.filter((it) => amount(it) && acts(it) !== suspended);
        const items = regions.map((it) => `${it.id} (${amount(it)})`);
        if (items.length)
          this.#raise("warning", `${title}${suspended ? " SUSPENDED" : ""}: ${some("region", items)}.`);
      }
    };
    list("MANUAL SETPOINT", setpointOf, (it) => it.armed);
    list("DISPATCH", dispatchOf, (it) => it.armed && !it.setpoint);
  }

  /** @param {Status} status @param {Picture} picture */
  #feeders(status, { feeders, placements }) {
    const beyond = feeders
      .map((it) => ({ id: it.id, share: placements[it.id] ? Math.abs(load(it, placements[it.id])) : 0 }))
      .filter(({ share }) => share > OVERLOAD);
    const over = beyond
      .filter(({ id }) => this.#lasts(`over ${id}`, true, 2 * BRIEF_MS))
      .sort((a, b) => b.share - a.share)
      .map(({ id, share }) => `${id} at ${(share * 100).toFixed(0)}%`);
    if (over.length) this.#raise("grave", `OVER LIMIT: ${some("feeder", over)}.`, over);
    this.#marked(status, "overloaded", "grave", "OVERLOADED");
    this.#marked(status, "at_risk", "warning", "AT RISK OF OVERLOAD");
    this.#marked(status, "unknown", "warning", "LOAD UNKNOWN");
    this.#marked(status, "in_doubt", "warning", "LOAD IN DOUBT");
    const apart = status.regions.flatMap((region) => region.disagreeing_feeders);
    const hertz = apart.map((it) => `${it.feeder} at ${it.median_hz.toFixed(2)} Hz`);
    if (apart.length) this.#raise("warning", `FREQUENCY DISAGREES: ${some("feeder", hertz)}.`);
    const [marks, beyondIds] = [loadMarks(status), new Set(beyond.map(({ id }) => id))];
    const limited = status.regions
      .flatMap((region) => region.limited_feeders.map((it) => it.feeder))
      .filter((id) => !beyondIds.has(id) && (marks.get(id)?.mark ?? "in_doubt") === "in_doubt");
    if (this.#lasts("limited", limited.length > 0))
      this.#raise("warning", `HELD WITHIN LIMIT: ${some("feeder", limited)}.`);
    this.#regions(
      status,
      "warning",
      "FREQUENCY DISAGREES",
      (it) => Boolean(it.withheld_feeders?.disagreeing),
      0,
    );
    this.#regions(status, "warning", "HELD WITHIN LIMIT", ({ withheld_feeders: it }) =>
      Boolean(it?.limited && !(it.marked.overloaded || it.marked.at_risk || it.marked.unknown)),
    );
  }

  /**
   * The feeders whose load the cluster has marked. A viewer is told only their regions.
   * @param {Status} status @param {LoadMark} mark @param {string} kind @param {string} title
   */
  #marked(status, mark, kind, title) {
    const loads = status.regions.flatMap((region) => region.marked_loads ?? []);
    const lasting = loads.filter((it) => it.mark === mark && this.#lasts(`${mark} ${it.feeder}`, true));
    const feeders = lasting.map((it) => it.feeder);
    if (feeders.length) this.#raise(kind, `${title}: ${some("feeder", feeders)}.`, feeders);
    this.#regions(status, kind, title, (it) => Boolean(it.withheld_feeders?.marked?.[mark]));
  }

  /** @param {Status} status @param {string} kind @param {string} title @param {(region: Region) => boolean} test */
  #regions({ regions }, kind, title, test, afterMs = BRIEF_MS) {
    const ids = regions.filter((it) => this.#lasts(title + it.id, test(it), afterMs)).map(({ id }) => id);
    if (ids.length)
      this.#raise(kind, `${title}: ${ids.length === regions.length ? "every region" : some("region", ids)}.`);
  }

  /** Whether a condition holds, and began some time ago. @param {string} key @param {boolean} holds */
  #lasts(key, holds, afterMs = BRIEF_MS) {
    if (!holds) return false;
    const since = this.#spells.get(key)?.[0] ?? performance.now();
    this.#spells.set(key, [since, performance.now()]);
    return performance.now() - since >= afterMs;
  }

  /** @param {string} kind @param {string} text @param {(number | string)[]} all what the text names only some of */
  #raise(kind, text, all = []) {
    this.#raised.push(Object.assign(make("p", kind, text), { title: all.join(", ") }));
  }
}
