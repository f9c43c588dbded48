// The form for orders that have values.

import { byId, clock, make } from "./dom.js";
import { readId, readNumber } from "./numbers.js";

/** @typedef {Record<string, number>} Values */
/** @typedef {{ name: string, verb?: string, fields: Record<string, string>, order: (values: Values) => [string, string, object] }} Kind */

const REGION = { id: "Region" };
const LENGTH = { for_s: "For, s" };
/** How many decimals of a field the cluster keeps. The other fields are whole numbers. @type {Record<string, number>} */
const DECIMALS = { mw: 6, kw: 3, percent: 1 };
/** The most that a field without a sign takes. @type {Record<string, number>} */
const MOST = {
  id: 65_535,
  for_s: 1e9,
  ramp_s: 1e9,
  deadband_mhz: 65_535,
  full_mhz: 65_535,
  kw: 1e9,
  w_per_device: 1e9,
};
/** @param {number} amount */
const way = (amount) => (amount ? `, which ${amount > 0 ? "raises" : "lowers"} the frequency` : "");

/** Each `order` gives its words, its path and its body. @type {Record<string, Kind>} */
const KINDS = {
  dispatch: {
    name: "Dispatch",
    fields: { ...REGION, mw: "MW", ...LENGTH, ramp_s: "Ramp, s" },
    order: ({ id, ...body }) => [
      `Dispatch ${body.mw} MW in region ${id} for ${body.for_s} s${body.ramp_s ? `, ramped over ${body.ramp_s} s` : ""}${way(body.mw)}`,
      `regions/${id}/dispatch`,
      body,
    ],
  },
  setpoint: {
    name: "Setpoint",
    fields: { ...REGION, percent: "Activation, %", ...LENGTH },
    order: ({ id, percent, for_s }) => [
      `Hold region ${id} at ${percent}% for ${for_s} s${way(percent)}`,
      `regions/${id}/setpoint`,
      { activation: percent / 100, for_s },
    ],
  },
  droop: {
    name: "Droop",
    fields: { ...REGION, deadband_mhz: "Deadband, mHz", full_mhz: "Full, mHz" },
    order: ({ id, ...body }) => [
      `Set the droop of region ${id} from ${body.deadband_mhz} to ${body.full_mhz} mHz`,
      `regions/${id}/droop`,
      body,
    ],
  },
  limit: {
    name: "Feeder limit",
    fields: { id: "Feeder", kw: "kW" },
    order: ({ id, kw }) => [
      `Limit feeder ${id} to ${kw} kW`,
      `feeders/${id}/limit`,
      { limit_w: Math.round(kw * 1e3) },
    ],
  },
  "default-limit": {
    name: "Default limit",
    fields: { w_per_device: "W for each device" },
    order: (body) => [`Limit feeders to ${body.w_per_device} W for each device`, "default-limit", body],
  },
  "clear-schedule": {
    name: "Clear a schedule",
    verb: "Clear",
    fields: REGION,
    order: ({ id }) => [`Clear the whole schedule of region ${id}`, `regions/${id}/schedule/clear`, {}],
  },
};

/** @param {string} label @param {Partial<HTMLInputElement>} properties */
const field = (label, properties) =>
  make("label", "", `${label} `, Object.assign(make("input", ""), { required: true, ...properties }));

/** @param {string} kind */
function fieldsOf(kind) {
  if (kind in KINDS)
    return Object.entries(KINDS[kind].fields).map(([name, label]) =>
      field(label, { name, className: "number", autocomplete: "off" }),
    );
  const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;
  return [field("CSV", { name: "file", type: "file" }), field("Time zone", { name: "zone", value: zone })];
}

/** @param {string} kind @param {FormData} form @returns {Promise<[string, string, BodyInit]>} */
async function read(kind, form) {
  if (kind in KINDS) {
    const values = Object.entries(KINDS[kind].fields).map(([name, label]) => {
      const typed = String(form.get(name));
      const value = name === "id" ? readId(label, typed) : readNumber(label, typed, DECIMALS[name] ?? 0);
      if (name === "id" && value > MOST.id) throw new Error(`There is no ${label.toLowerCase()} ${value}`);
      if (name in MOST && value < 0) throw new Error(`${label}: "${typed}" must not be negative`);
      if (value > MOST[name]) throw new Error(`${label}: "${typed}" is too large`);
      if (name === "percent" && Math.abs(value) > 100)
        throw new Error(`${label}: "${typed}" is not from -100 to 100`);
      return [name, value];
    });
    const [what, path, body] = KINDS[kind].order(Object.fromEntries(values));
    return [what, path, JSON.stringify(body)];
  }
  const [file, zone] = [/** @type {File} */ (form.get("file")), String(form.get("zone"))];
  return [
    `Load the schedule ${file.name}, with times in ${zone}`,
    `schedule?zone=${encodeURIComponent(zone)}`,
    await file.arrayBuffer().catch(() => {
      throw new Error(`${file.name} has changed since it was chosen; choose it again`);
    }),
  ];
}

/** The order, forced if the form's box is ticked. The tick is for one order only. @param {Order} order @returns {Order} */
export function withForce(order) {
  const box = /** @type {HTMLInputElement} */ (byId("force"));
  if (!box.checked) return order;
  box.checked = false;
  const path = `${order.path}${order.path.includes("?") ? "&" : "?"}force=true`;
  return { ...order, path, note: `${order.note ?? ""} It is not checked for mistakes.`.trim() };
}

/** @param {(order: Order) => Promise<{ time: number, warnings?: string[] } | undefined>} give */
export function offerOrders(give) {
  const form = /** @type {HTMLFormElement} */ (byId("order-form"));
  const kind = /** @type {HTMLSelectElement} */ (byId("kind"));
  kind.append(
    ...Object.entries(KINDS).map(([id, { name }]) =>
      Object.assign(new Option(name, id), { id: `${id}-kind` }),
    ),
    new Option("Load a schedule", "schedule"),
  );
  const showFields = () => byId("fields").replaceChildren(...fieldsOf(kind.value));
  kind.onchange = showFields;
  showFields();
  // A second click may come before the file is read and the dialog covers the form.
  let isReading = false;
  const submit = async () => {
    const [data, given] = [new FormData(form), kind.value];
    isReading = true;
    const [what, path, body] = await read(given, data).finally(() => {
      isReading = false;
    });
    byId("granted").textContent = "";
    const subject = `${given}/${data.has("id") ? Number(data.get("id")) : "all"}`;
    const reply = await give(withForce({ subject, verb: KINDS[given]?.verb ?? "Give", what, path, body }));
    if (!reply) return;
    const warnings = make("span", "bad", (reply.warnings ?? []).join(" "));
    byId("granted").replaceChildren(`${clock(reply.time).slice(0, 8)} UTC. Done: ${what}. `, warnings);
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    if (isReading) return;
    submit().catch((error) =>
      byId("granted").replaceChildren(make("span", "bad", `Not given. ${error.message}.`)),
    );
  };
}
