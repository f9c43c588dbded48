// Where the page gets its token. The page puts no token into a URL, and going back to a page never signs in.

import { aggregator, checkToken, sessionOver, token } from "./api.js";
import { byId } from "./dom.js";

/** @typedef {{ signIn: (token: string) => void, signOut: (cause: string) => void }} Session */

/** Takes a token out of a link such as `nordlicht up` prints, and out of the tab's history. */
function linkedToken() {
  const linked = new URLSearchParams(location.hash.slice(1)).get("token");
  if (linked) history.replaceState(null, "", location.pathname);
  return linked;
}

/** Only a reload keeps the token. After Back, the operator may have signed out at another aggregator's address. */
function keptToken() {
  const [load] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
  return load?.type === "reload" ? sessionStorage.getItem("token") : null;
}

/** @param {Session} session */
function offerForm({ signIn, signOut }) {
  const field = /** @type {HTMLInputElement} */ (byId("token"));
  let attempts = 0;
  byId("login").onsubmit = async (event) => {
    event.preventDefault();
    const [typed, attempt, over] = [field.value.trim(), ++attempts, sessionOver()];
    field.value = "";
    byId("login-error").textContent = "";
    const failure = await checkToken(typed).catch((/** @type {Error} */ error) => error);
    if (attempt !== attempts || over.aborted) return;
    if (failure) signOut(failure.message);
    else signIn(typed);
  };
}

/**
 * "Open it there" opens the aggregator in use in a new tab. That tab asks for the session, and this one then signs out.
 * @param {Session} session @param {import("./orders.js").Orders} orders
 */
function offerMove({ signIn, signOut }, orders) {
  byId("move").onclick = () => {
    const there = aggregator();
    const tab = window.open(there);
    /** @param {MessageEvent} event */
    const handOver = ({ source, origin }) => {
      if (!tab || source !== tab || origin !== there) return;
      tab.postMessage({ token: token(), unconfirmed: orders.saved() }, there);
      signOut("The console has moved to another tab.");
    };
    addEventListener("message", handOver, { signal: sessionOver() });
  };
  if (!window.opener || token()) return;
  /** @param {MessageEvent} event */
  const takeOver = ({ source, data }) => {
    if (source !== window.opener || !data?.token) return;
    window.opener = null;
    orders.restore(data.unconfirmed);
    signIn(data.token);
  };
  addEventListener("message", takeOver, { signal: sessionOver() });
  window.opener.postMessage("ready", "*");
}

/** Signs in if the page has come with a token, and offers the other ways. @param {Session} session @param {import("./orders.js").Orders} orders */
export function offerSignIn(session, orders) {
  const token = linkedToken() ?? keptToken();
  if (token) session.signIn(token);
  else session.signOut("");
  offerForm(session);
  offerMove(session, orders);
  byId("sign-out").onclick = () => session.signOut("");
  addEventListener("hashchange", () => {
    const linked = linkedToken();
    if (linked) session.signIn(linked);
  });
  // Back may bring the whole page out of the browser's cache.
  addEventListener("pageshow", ({ persisted }) => persisted && session.signOut(""));
}
