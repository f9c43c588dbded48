// Making elements, and writing numbers. Text from the API only ever becomes text nodes.

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} tag @param {string} className @param {...(Node | string)} children */
export function make(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Replaces children only if they differ, so that focus, selections and half-made clicks survive a redraw.
 * @param {Element} parent @param {...(Node | string)} children
 */
export function fill(parent, ...children) {
  const draft = make("div", "", ...children);
  if (draft.innerHTML === parent.innerHTML) return;
  const hadFocus = parent.contains(document.activeElement);
  parent.replaceChildren(...draft.childNodes);
  if (hadFocus) parent.querySelector("button")?.focus();
}

/** @param {HTMLElement} element a table's body @param {{ className: string, cells: (Node | string)[] }[]} rows */
export function fillTable(element, rows) {
  const body = /** @type {HTMLTableSectionElement} */ (element);
  while (body.rows.length > rows.length) body.deleteRow(-1);
  rows.forEach(({ className, cells }, index) => {
    const row = body.rows[index] ?? body.insertRow();
    row.className = className;
    for (const [column, cell] of cells.entries()) fill(row.cells[column] ?? row.insertCell(), cell);
  });
}

/** @param {number} ms */
export const clock = (ms) => new Date(ms).toISOString().slice(11, 21);

/** @param {number} ms */
export const date = (ms) => new Date(ms).toISOString().slice(0, 19).replace("T", " ");

/** @param {number} number */
export const count = (number) => number.toLocaleString("en");

/** @param {number} number @param {number} digits */
export function signed(number, digits) {
  const size = Math.abs(number).toFixed(digits);
  return Number(size) === 0 ? size : `${number < 0 ? "−" : "+"}${size}`;
}

/** @param {number | null} watts */
export const megawatts = (watts) => (watts === null ? "–" : signed(watts / 1e6, 2));

/** Never rounded up. @param {number | null} share */
export const percent = (share) =>
  share === null ? "–" : `${(Math.floor(Math.min(1, share) * 1000 + 1e-9) / 10).toFixed(1)}%`;

/** @param {Aggregate} window */
export const coverage = ({ devices, enrolled }) => percent(enrolled && devices / enrolled);

/** Why a window is not to be taken at face value, or "". Also its CSS class. @param {Aggregate} window */
export const doubt = (window) => (window.stale ? "stale" : window.partial ? "partial" : "");

/** The same for its median, which leaves out carried readings. @param {Aggregate} window */
export const medianDoubt = (window) => doubt(window) || (window.median_partial ? "partial" : "");

/** The same for its megawatts, which rest on other reports than its readings. @param {Aggregate} window */
export const megawattDoubt = (window) =>
  doubt(window) || (window.headroom_partial === false ? "" : "partial");

/** The share of the devices that its megawatts are of. It can be less than its coverage. @param {Total} window */
export function knownFor({ headroom_coverage, asked_coverage }) {
  const [all, asked] = [percent(headroom_coverage ?? 0), percent(asked_coverage ?? 0)];
  return `known for ${all}${asked === all ? "" : `, asked for ${asked}`}`;
}

/** Without readings a figure is unknown, and not 0. @param {Aggregate} window @param {string} text */
export const ifHeard = (window, text) => (window.devices ? text : "–");

/** @param {number} activation */
export const share = (activation) => `${signed(activation * 100, 0)}%`;

/** An order's, which has thousandths. @param {number} activation */
export const exactShare = (activation) => `${signed(activation * 100, 1).replace(/\.0$/, "")}%`;

/** An order's, to the watt. @param {number} watts */
export const exactMegawatts = (watts) => signed(watts / 1e6, 6).replace(/0{1,3}$/, "");

/** @param {string} word */
export const mark = (word) => (word ? make("span", "mark", word.toUpperCase()) : "");

/** Lines for a partial window, and crossed lines for a stale one. @param {CanvasRenderingContext2D} canvas @param {string} kind */
export function hatching(canvas, kind) {
  const size = Math.round(7 * devicePixelRatio);
  const tile = new OffscreenCanvas(size, size);
  const pen = /** @type {OffscreenCanvasRenderingContext2D} */ (tile.getContext("2d"));
  pen.strokeStyle = kind === "stale" ? "#ff7b72" : "#ffc34d";
  pen.lineWidth = devicePixelRatio;
  pen.stroke(new Path2D(`M0 ${size}L${size} 0${kind === "stale" ? `M0 0L${size} ${size}` : ""}`));
  return /** @type {CanvasPattern} */ (canvas.createPattern(tile, "repeat"));
}

/** @param {string} noun @param {(number | string)[]} items @param {number} most how many are named */
export function some(noun, items, most = 4) {
  const rest = items.length > most ? ` and ${count(items.length - most)} more` : "";
  return `${noun}${items.length > 1 ? "s" : ""} ${items.slice(0, most).join(", ")}${rest}`;
}
