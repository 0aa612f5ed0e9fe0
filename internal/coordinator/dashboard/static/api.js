// Calls to the public API, and polling.

export const session = {
  get token() { return sessionStorage.getItem("token"); },
  set token(value) { value ? sessionStorage.setItem("token", value) : sessionStorage.removeItem("token"); },
};

export class Problem extends Error {
  constructor(status, document) {
    super(document.detail ?? `The server answered ${status}.`);
    this.status = status;
    this.fields = document.errors ?? [];
  }

  get passing() { return this.status === 0 || this.status === 429 || this.status >= 500; }
}

export async function call(method, path, { body, headers, signal, token = session.token, timeoutMs = 15_000 } = {}) {
  const timeout = AbortSignal.timeout(timeoutMs);
  let response;
  try {
    response = await fetch(path, {
      method,
      headers: { Authorization: `Bearer ${token}`, "Content-Type": body instanceof Blob ? "text/plain" : "application/json", ...headers },
      body: body instanceof Blob ? body : body && JSON.stringify(body),
      signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
    });
  } catch {
    throw new Problem(0, { detail: "The coordinator does not answer." });
  }
  if (response.status === 204) return null;
  if (response.ok) return response.headers.get("Content-Type").includes("json") ? response.json() : response.text();
  if (response.status === 401 && token === session.token) dispatchEvent(new Event("token-refused"));
  throw new Problem(response.status, await response.json().catch(() => ({})));
}

export const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

// order makes a change that a later one can undo. It repeats it under one key until it is
// answered, for up to half a minute, since a try that got no answer may still arrive.
export async function order(method, path, options) {
  const headers = { "Idempotency-Key": newKey() };
  for (const deadline = Date.now() + 30_000; ; await new Promise((wake) => setTimeout(wake, 500))) {
    try {
      return await call(method, path, { ...options, headers });
    } catch (problem) {
      if (!problem.passing || problem.status === 429 || Date.now() > deadline) throw problem;
    }
  }
}

// path fills a template with escaped path segments.
export const path = (parts, ...segments) => String.raw({ raw: parts }, ...segments.map(encodeURIComponent));

// poll shows what is at a URL, again and again until the signal aborts: one call at
// a time, and none while the tab is hidden. It returns a function that refreshes now.
export function poll({ url, everyMs, signal, show, fail }) {
  let timer;
  let latest = 0;
  async function refresh() {
    clearTimeout(timer);
    if (signal.aborted) return;
    const turn = ++latest;
    const [body, problem] = await call("GET", url(), { signal }).then((body) => [body], (problem) => [null, problem]);
    if (signal.aborted || turn !== latest) return; // a newer answer is on its way
    const lasting = problem?.passing === false;
    reportOutage(lasting ? null : problem);
    if (lasting) return fail(problem);
    if (!document.hidden) timer = setTimeout(refresh, everyMs);
    if (body) show(body);
  }
  document.addEventListener("visibilitychange", () => document.hidden || refresh(), { signal });
  refresh();
  return refresh;
}

export function reportOutage(problem) {
  const banner = document.getElementById("outage");
  const text = problem ? `${problem.message.replace(/^./, (c) => c.toUpperCase()).replace(/\.?$/, ".")} What you see may be out of date; trying again.` : "";
  if (banner.textContent !== text) banner.textContent = text;
  banner.hidden = !problem;
}
