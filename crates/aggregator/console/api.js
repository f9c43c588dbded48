// Calls to the aggregators, starting with the one that served this page.

/** Of a file that is refused. */
const NAMED_LINES = 10;

export class ApiError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
    this.isRefusal = [400, 403, 404, 409, 412].includes(status);
  }
}

/** Takes a token out of the link, so that it stays out of the address bar and of bookmarks. */
export function adoptLinkedToken() {
  const linked = new URLSearchParams(location.hash.slice(1)).get("token");
  if (linked) {
    setToken(linked);
    history.replaceState(null, "", location.pathname);
  }
  return Boolean(linked);
}

export const token = () => sessionStorage.getItem("token") ?? "";

/** @param {string} text */
export const setToken = (text) => sessionStorage.setItem("token", text.trim());

/** Every aggregator's URL, from the last status. It outlives a reload. @type {string[]} */
let known = JSON.parse(sessionStorage.getItem("aggregators") ?? "[]");
let current = location.origin;

/** The one that reads go to. */
export const aggregator = () => current;
const aggregators = () => [...new Set([location.origin, ...known])];

/** @param {Status} status */
export function learnAggregators({ nodes }) {
  known = nodes
    .filter((node) => node.role === "aggregator")
    .map((node) => `${location.protocol}//${node.public}`);
  sessionStorage.setItem("aggregators", JSON.stringify(known));
}

export function tryNextAggregator() {
  const all = aggregators();
  current = all[(all.indexOf(current) + 1) % all.length];
}

/** @param {string} origin @param {string} path @param {RequestInit} request */
async function call(origin, path, request) {
  const headers = { authorization: `Bearer ${encodeURIComponent(token())}`, ...request.headers };
  const response = await fetch(`${origin}/v1/${path}`, { ...request, headers, cache: "no-store" }).catch(
    () => {
      throw new ApiError(0, "the aggregator does not answer");
    },
  );
  if (response.ok) return response;
  const { error, lines = [] } = await response.json();
  throw new ApiError(response.status, [error, ...lines.slice(0, NAMED_LINES)].join("; "));
}

/** @param {string} path */
export const get = async (path, patienceMs = 2000) =>
  (await call(current, path, { signal: AbortSignal.timeout(patienceMs) })).json();

/** The status, with the cluster time of its reply. @returns {Promise<Status>} */
export async function getStatus() {
  const response = await call(current, "status", { signal: AbortSignal.timeout(2000) });
  return { ...(await response.json()), time: Number(response.headers.get("cluster-time")) };
}

/** An order goes to every aggregator once the one in use has failed, or taken this long. */
const ALONE_MS = 2000;

/**
 * Gives an order. It takes effect once, and the first aggregator to confirm or refuse it ends the wait.
 * @param {Order} order
 * @param {{ everywhere: boolean, givenAt: number, withdrawn: AbortSignal }} how
 */
export async function post({ path, body, seen }, { everywhere, givenAt, withdrawn }) {
  if (!token()) throw new ApiError(401, "you are signed out");
  const [first, over] = [current, new AbortController()];
  const signal = AbortSignal.any([over.signal, withdrawn, AbortSignal.timeout(12_000)]);
  const headers = {
    "idempotency-key": crypto.randomUUID(),
    "given-at": String(givenAt),
    ...(seen !== undefined && { "if-match": `"${seen}"` }),
  };
  /** A stop is worth every aggregator's try, whatever one says. @param {string} origin */
  const ask = (origin) =>
    call(origin, path, { method: "POST", headers, body, signal }).then(
      (response) => response.json(),
      (error) => (!everywhere && error.isRefusal ? error : Promise.reject(error)),
    );
  const asked = ask(first);
  const spread = new Promise((go) => {
    setTimeout(go, everywhere ? 0 : ALONE_MS);
    asked.catch(go);
  });
  const others = aggregators()
    .filter((it) => it !== first)
    .map((it) => spread.then(() => ask(it)));
  const outcome = await Promise.any([asked, ...others]).catch(
    (/** @type {AggregateError} */ { errors }) =>
      errors.find((it) => it.status) ?? new ApiError(0, "no aggregator answers"),
  );
  over.abort();
  if (outcome instanceof ApiError) throw outcome;
  return outcome;
}

/**
 * Passes on server-sent events until the stream ends or stalls. EventSource can't send a token.
 * @param {string} path
 * @param {(event: { window_end: number, windows: Aggregate[] }) => void} onEvent
 */
export async function stream(path, onEvent) {
  const abort = new AbortController();
  const watch = () => setTimeout(() => abort.abort(new Error("the aggregator has gone silent")), 3000);
  let watchdog = watch();
  try {
    const origin = current;
    const { body } = await call(current, path, { signal: abort.signal });
    const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
    let rest = "";
    for (
      let read = await reader?.read();
      read && !read.done && origin === current;
      read = await reader?.read()
    ) {
      clearTimeout(watchdog);
      watchdog = watch();
      const lines = (rest + read.value).split("\n");
      rest = lines.pop() ?? "";
      for (const line of lines) if (line.startsWith("data:")) onEvent(JSON.parse(line.slice(5)));
    }
  } finally {
    clearTimeout(watchdog);
    abort.abort();
  }
}
