// Calls to the aggregator that served this page.

export class ApiError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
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

/** @param {string} method @param {string} path @param {AbortSignal} signal */
async function call(method, path, signal) {
  const headers = { authorization: `Bearer ${encodeURIComponent(token())}` };
  const response = await fetch(`/v1/${path}`, { method, headers, signal, cache: "no-store" });
  if (!response.ok) throw new ApiError(response.status, (await response.json()).error);
  return response;
}

/** @param {string} path */
export const get = async (path) => (await call("GET", path, AbortSignal.timeout(3000))).json();

/** @param {string} path */
export const post = async (path) => (await call("POST", path, AbortSignal.timeout(15000))).json();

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
    const { body } = await call("GET", path, abort.signal);
    const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
    let rest = "";
    for (let read = await reader?.read(); read && !read.done; read = await reader?.read()) {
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
