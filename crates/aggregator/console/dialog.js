// The dialog before an order. It shows what the cluster says that the order would do.

import { ApiError, preview } from "./api.js";
import { byId, make } from "./dom.js";

const dialog = /** @type {HTMLDialogElement} */ (byId("confirm"));
const yes = /** @type {HTMLButtonElement} */ (byId("yes"));

/** A refusal's cause, in the words of the page's fields. @param {Error} error */
export const causeOf = ({ message }) =>
  message
    .replace(", and limits are in watts", "")
    .replace(/(repeat the order with|add) --force.*/, 'tick "even if it looks like a mistake"')
    .replace(
      /\b(deadband|full)_mhz \((\d+)\)/g,
      (_, name, mhz) => `"${name === "full" ? "Full" : "Deadband"}" (${mhz} mHz)`,
    );

/** Whoever was about to stop the fleet must learn that it has failed, so that dialog stays. */
export function closeUnlessStop() {
  if (dialog.className !== "stop") dialog.close();
}

/** @param {Order} order @param {string[]} warnings @param {string[]} consequences */
function show({ note }, warnings, consequences) {
  byId("consequence").replaceChildren(
    ...(note ? [make("p", "", note)] : []),
    ...warnings.map((text) => make("p", "bad", text)),
    make("ul", "", ...consequences.map((text) => make("li", "", text))),
  );
}

/**
 * Asks the operator, and returns null unless the order is confirmed. `shown` is the preview that the operator has seen.
 * A stop waits for no preview, and a disarming goes ahead without one if the cluster can't give any.
 * @param {Order} order @returns {Promise<{ shown: Preview | null } | null>}
 */
export async function confirmation(order) {
  if (dialog.open) return null;
  const [isStop, closed] = [order.verb === "Stop", new AbortController()];
  /** @type {Preview | null} */
  let shown = null;
  byId("question").textContent = `${order.what}?`;
  show(order, [], ["Asking the cluster what this would do…"]);
  Object.assign(yes, { textContent: order.verb, className: isStop ? "danger" : "", disabled: !isStop });
  Object.assign(dialog, { returnValue: "", className: isStop ? "stop" : "", ariaBusy: "true" });
  dialog.showModal();
  preview(order, closed.signal)
    .catch((/** @type {Error} */ error) => error)
    .then((answer) => {
      if (closed.signal.aborted || !dialog.open) return;
      if (answer instanceof Error) {
        const isRefusal = answer instanceof ApiError && answer.isRefusal && !order.halts;
        const heading = isRefusal ? "REFUSED" : "The cluster can't say what this would do";
        show(order, [`${heading}: ${causeOf(answer)}.`], []);
      } else {
        const { warnings, consequences } = answer;
        shown = answer;
        show(order, warnings, consequences.length ? consequences : ["Changes no order that is in force."]);
      }
      [yes.disabled, dialog.ariaBusy] = [!shown && !order.halts, "false"];
    });
  await new Promise((done) => dialog.addEventListener("close", done, { once: true }));
  closed.abort();
  return dialog.returnValue === "yes" ? { shown: isStop ? null : shown } : null;
}
