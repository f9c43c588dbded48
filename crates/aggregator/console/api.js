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

/** The token in use, and what ends every read that was made with it. */
let session = { token: "", over: new AbortController() };

/** Ends the session before, if any. With a token, it begins another. @param {string} token */
export function setToken(token) {
  session.over.abort();
  session = { token, over: new AbortController() };
  sessionStorage.setItem("token", token);
}

export const token = () => session.token;

/** Aborts when this session ends. */
export const sessionOver = () => session.over.signal;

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

/** Only an aggregator's reply has this header. A proxy in front of a dead one answers too. @param {Response} response */
const clusterTime = (response) => Number(response.headers.get("cluster-time"));

/** @param {string} origin @param {string} path @param {RequestInit} request */
async function call(origin, path, request, bearer = token()) {
  const headers = { authorization: `Bearer ${encodeURIComponent(bearer)}`, ...request.headers };
  const response = await fetch(`${origin}/v1/${path}`, { ...request, headers, cache: "no-store" }).catch(
    () => {
      throw new ApiError(0, "the aggregator does not answer");
    },
  );
  if (response.ok) return response;
  const { error, lines = [] } = (await response.json().catch(() => null)) ?? {};
  // An aggregator that has just started has no time to tell, and answers 503.
  if (!error || !(clusterTime(response) || response.status === 503)) throw stranger(response);
  throw new ApiError(response.status, [error, ...lines.slice(0, NAMED_LINES)].join("; "));
}

/** @param {Response} response */
const stranger = ({ status }) =>
  new ApiError(0, `something other than an aggregator answers, with ${status}`);

/** The reply's body, with its cluster time. It fails unless an aggregator has sent it. @param {Response} response */
async function genuine(response) {
  const body = await response.json().catch(() => null);
  if (!body || !clusterTime(response)) throw stranger(response);
  return { ...body, time: clusterTime(response) };
}

/** @param {string} path @param {number} patienceMs */
const read = (path, patienceMs) =>
  call(current, path, { signal: AbortSignal.any([sessionOver(), AbortSignal.timeout(patienceMs)]) });

/** @param {string} path */
export const get = async (path, patienceMs = 2000) => (await read(path, patienceMs)).json();

/** The status, with the cluster time of its reply. @returns {Promise<Status>} */
export async function getStatus() {
  const response = await read("status", 2000);
  return { ...(await response.json()), time: clusterTime(response) };
}

/** A request goes to every aggregator once the one in use has failed, or taken this long. */
const ALONE_MS = 2000;
const PATIENCE_MS = 12_000;

/**
 * Asks the aggregator in use, and after `aloneMs` all others. The first answer or refusal ends the wait.
 * With an `aloneMs` of 0, a refusal counts only if no aggregator has an answer.
 * @param {string} path @param {RequestInit & { signal: AbortSignal }} request @param {number} aloneMs
 */
async function askAny(path, request, aloneMs, bearer = token()) {
  if (!bearer) throw new ApiError(401, "you are signed out");
  const [first, over] = [current, new AbortController()];
  const signal = AbortSignal.any([over.signal, request.signal]);
  /** @param {string} origin */
  const ask = (origin) =>
    call(origin, path, { ...request, signal }, bearer)
      .then(genuine)
      .then(
        (reply) => ({ origin, reply }),
        (error) => (aloneMs && error.isRefusal ? error : Promise.reject(error)),
      );
  const asked = ask(first);
  const spread = new Promise((go) => {
    setTimeout(go, aloneMs);
    asked.catch(go);
  });
  const others = aggregators()
    .filter((it) => it !== first)
    .map((it) => spread.then(() => ask(it)));
  const outcome = await Promise.any([asked, ...others]).catch(
    (/** @type {AggregateError} */ { errors }) =>
      errors.find((it) => it.status && it.status < 500) ??
      errors.find((it) => it.status) ??
      new ApiError(0, "no aggregator answers"),
  );
  over.abort();
  if (outcome instanceof ApiError) throw outcome;
  return outcome;
}

/** Fails unless an aggregator honours the token. Reads then go to that aggregator. @param {string} token */
export async function checkToken(token) {
  current = location.origin;
  const signal = AbortSignal.timeout(ALONE_MS + 2000);
  current = (await askAny("token", { signal }, ALONE_MS / 2, token)).origin;
}

/** Asks what an order would do. @param {Order} order @param {AbortSignal} withdrawn @returns {Promise<Preview>} */
export async function preview({ path, body, halts }, withdrawn) {
  const signal = AbortSignal.any([withdrawn, AbortSignal.timeout(halts ? ALONE_MS : PATIENCE_MS)]);
  const previewPath = `${path}${path.includes("?") ? "&" : "?"}preview=true`;
  const { reply } = await askAny(previewPath, { method: "POST", body, signal }, halts ? 0 : ALONE_MS);
  return { ...reply, heardAt: performance.now() };
}

/**
 * Gives an order. It takes effect once, and is refused if its preview no longer holds.
 * @param {Order} order @param {Preview | null} shown
 * @param {{ everywhere: boolean, withdrawn: AbortSignal }} how
 */
export async function post({ path, body }, shown, { everywhere, withdrawn }) {
  const signal = AbortSignal.any([withdrawn, AbortSignal.timeout(PATIENCE_MS)]);
  const headers = {
    "idempotency-key": crypto.randomUUID(),
    ...(shown && {
      "if-unchanged": `"${shown.map_version}"`,
      // The earliest that cluster time can be now, by a clock that may run 0.1% fast.
      "given-at": String(shown.time + Math.floor((performance.now() - shown.heardAt) * 0.999)),
    }),
  };
  return (await askAny(path, { method: "POST", headers, body, signal }, everywhere ? 0 : ALONE_MS)).reply;
}

/**
 * Passes on server-sent events until the stream ends or stalls, or the session ends. EventSource can't send a token.
 * @param {string} path
 * @param {(event: { window_end: number, windows: Aggregate[] }) => void} onEvent
 */
export async function stream(path, onEvent) {
  const abort = new AbortController();
  const watch = () => setTimeout(() => abort.abort(new Error("the aggregator has gone silent")), 3000);
  let watchdog = watch();
  try {
    const origin = current;
    const { body } = await call(current, path, { signal: AbortSignal.any([abort.signal, sessionOver()]) });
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
