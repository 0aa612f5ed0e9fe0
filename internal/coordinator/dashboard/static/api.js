// Calls to the public API, and polling.

import { session } from "./session.js";

const roles = ["reader", "curator", "admin"];
export const may = (me, role) => me.operator || (role !== "operator" && roles.indexOf(me.role) >= roles.indexOf(role));

// Whatever is crawled into a published collection is published.
export const mayAddTo = (collection, me) => may(me, collection && collection.access !== "private" ? "admin" : "curator");

// ownerOf is the tenant option of a call about something that the operator may be looking at. What that call makes is the tenant's.
export const ownerOf = (thing, me) => (me.operator ? thing.tenant : undefined);

export class Problem extends Error {
  constructor(status, document) {
    super(document.detail ?? `The server answered ${status}.`);
    this.status = status;
    this.unconfirmed = document.type === "urn:fairshare:problem:unconfirmed"; // The change is in force, but not yet safe.
    this.result = document.result;
    this.fields = document.errors ?? [];
  }

  get passing() { return this.status === 0 || this.status === 429 || this.status >= 500; }
}

const usualTimeoutMs = 15_000;

// doubtful has the paths whose last answer showed a change that the store lacks.
const doubtful = new Set();

// call makes a request, and makes it again beside the first while that is silent: a balancer then asks another
// coordinator. The first success counts. A failure waits for the others, since it may be due to one of them.
export function call(method, path, { signal, ...options } = {}) {
  const most = options.body instanceof Blob ? 1 : 3; // Sending it may be what takes the time.
  const silenceMs = options.timeoutMs > usualTimeoutMs ? 5000 : 500;
  const settled = new AbortController();
  const ended = signal ? AbortSignal.any([signal, settled.signal]) : settled.signal;
  const weight = (problem) => (problem.unconfirmed ? 2 : Number(!problem.passing));
  const problems = [];
  let begun = 0, timer;
  return new Promise((resolve, reject) => {
    (function begin() {
      if (++begun < most) timer = setTimeout(begin, silenceMs);
      ask(method, path, { ...options, signal: ended }).then((answer) => {
        if (method === "GET" && doubtful.has(path)) reportDoubt("");
        if (!answer?.partial || method === "GET") return resolve(answer);
        // The change is safe, but the answer leaves out a later one that is not. A read shows that, and says so.
        clearTimeout(timer);
        resolve(call("GET", answer.location, { signal, token: options.token, tenant: options.tenant }).then((now) => ({ ...answer, ...now })));
      }, (problem) => {
        clearTimeout(timer);
        if (method === "GET" && problem.unconfirmed && problem.result) {
          doubtful.add(path);
          reportDoubt("This page shows a change that is in force, but not yet safe: the cluster’s store is away. Check later that it still holds, and tell the operator.");
          return resolve(problem.result);
        }
        if (problems.push(problem) === begun || (method === "GET" && !problem.passing)) reject(problems.sort((a, b) => weight(b) - weight(a))[0]);
      });
    })();
  }).finally(() => {
    clearTimeout(timer);
    settled.abort();
  });
}

async function ask(method, path, { body, headers, signal, token = session.token, tenant = session.actingFor, timeoutMs = usualTimeoutMs, asFile, keepalive }) {
  if (tenant) headers = { ...headers, "Fairshare-Tenant": encodeURIComponent(tenant) };
  const timeout = AbortSignal.timeout(timeoutMs);
  let response, text;
  try {
    response = await fetch(path, {
      method,
      headers: { Authorization: `Bearer ${token}`, "Content-Type": body instanceof Blob ? "text/plain" : "application/json", ...headers },
      body: body instanceof Blob ? body : body && JSON.stringify(body),
      signal: AbortSignal.any([signal, timeout]),
      keepalive,
      cache: "no-store", // or a GET would wait for its like
    });
    if (asFile && response.ok) return await response.blob(); // A text would lose its byte order mark.
    text = await response.text();
  } catch {
    throw new Problem(0, { detail: "The coordinator does not answer." });
  }
  if (response.status === 204) return null;
  if (response.ok) return response.headers.get("Content-Type").includes("json") ? JSON.parse(text) : text;
  if (response.status === 401 && token && token === session.token) dispatchEvent(new Event("token-refused"));
  throw new Problem(response.status, response.headers.get("Content-Type")?.includes("json") ? JSON.parse(text) : {});
}

const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

// unanswered has, for each dialog, its last order if that may have taken effect.
const unanswered = new WeakMap();

// order makes a change that a later one can undo. It repeats it under one key until it is answered, for up to half a minute,
// since a try that got no answer may still arrive. The same order from the same dialog goes on with that key, and closing the dialog ends it.
export async function order(method, path, options) {
  const dialog = [...document.querySelectorAll("dialog[open]")].at(-1) ?? new EventTarget();
  const [request, last] = [digest(JSON.stringify([method, path, options])), unanswered.get(dialog)];
  const key = last?.request === request ? last.key : newKey();
  const closed = new AbortController();
  dialog.addEventListener("close", () => closed.abort());
  unanswered.delete(dialog);
  let inForce; // the answer that has said so
  for (const deadline = Date.now() + 30_000; ; await new Promise((wake) => setTimeout(wake, 500))) {
    try {
      const result = await call(method, path, { ...options, headers: { ...options?.headers, "Idempotency-Key": key }, signal: closed.signal });
      reportDoubt("");
      return result;
    } catch (problem) {
      if (inForce && problem.passing) {
        reportDoubt("Your last change is in force, but not yet safe: the cluster’s store is away. Check later that it still holds, and tell the operator.");
        return inForce.result;
      }
      if (problem.unconfirmed) {
        inForce = problem;
        continue;
      }
      if (closed.signal.aborted) reportDoubt("Your last change got no answer, and is not sent again. It may have been made all the same.");
      if (!problem.passing || problem.status === 429 || closed.signal.aborted || Date.now() > deadline) {
        if (problem.passing) unanswered.set(dialog, { request, key });
        if (problem.status === 0) problem.message += " The change may have been made all the same.";
        throw problem;
      }
    }
  }
}

// reportDoubt shows what is unsure about the last order, until another is confirmed.
function reportDoubt(text) {
  Object.assign(document.getElementById("doubt"), { textContent: text, hidden: !text });
  if (!text) doubtful.clear();
}

// digest tells requests apart without keeping them, since they may hold secrets.
export function digest(text) {
  let sum = 0;
  for (let i = 0; i < text.length; i++) sum = (sum * 131 + text.charCodeAt(i)) % (2 ** 45 - 55);
  return sum;
}

// create makes something. The tab remembers a request that may have taken effect without an answer, so that
// sending it again finds what it has made, even from a dialog that was opened anew or a page that was reloaded.
export async function create(path, options = {}) {
  const request = digest(JSON.stringify(options));
  const last = JSON.parse(sessionStorage.getItem(path));
  const key = last?.request === request ? last.key : newKey();
  sessionStorage.setItem(path, JSON.stringify({ request, key }));
  try {
    const made = await call("POST", path, { ...options, headers: { "Idempotency-Key": key } });
    sessionStorage.removeItem(path);
    return made;
  } catch (problem) {
    if (!problem.passing) sessionStorage.removeItem(path);
    if (problem.unconfirmed) problem.message += ".";
    if (problem.status === 0 || problem.unconfirmed) problem.message += " Send this again as it is: that cannot make a second one.";
    throw problem;
  }
}

// path fills a template with escaped path segments.
export const path = (parts, ...segments) => String.raw({ raw: parts }, ...segments.map(encodeURIComponent));

// poll shows what is at a URL, again and again until the signal aborts: one call at
// a time, and none while the tab is hidden. It returns a function that refreshes now.
export function poll({ url, tenant, everyMs, signal, show, fail }) {
  let timer;
  let latest = 0;
  async function refresh() {
    clearTimeout(timer);
    if (signal.aborted) return;
    const turn = ++latest;
    const [body, problem] = await call("GET", url(), { signal, tenant }).then((body) => [body], (problem) => [null, problem]);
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

// lookups returns a function that gives what is at a URL, for drawing a page: undefined until that has arrived, and null if
// there is nothing. It asks again when an answer is no longer fresh, unless that is final.
export function lookups({ signal, arrived, isFinal, freshMs = 5000 }) {
  const known = new Map();
  return (url, tenant) => {
    const entry = known.get(url) ?? known.set(url, { staleAt: 0 }).get(url);
    if (Date.now() >= entry.staleAt) {
      entry.staleAt = Infinity;
      call("GET", url, { signal, tenant }).catch((problem) => (problem.passing ? entry.value ?? null : null)).then((value) => {
        Object.assign(entry, { value, staleAt: value && isFinal?.(value) ? Infinity : Date.now() + freshMs });
        if (!signal.aborted) arrived();
      });
    }
    return entry.value;
  };
}

export function reportOutage(problem) {
  const banner = document.getElementById("outage");
  const text = problem ? `${problem.message.replace(/^./, (c) => c.toUpperCase()).replace(/\.?$/, ".")} What you see may be out of date; trying again.` : "";
  if (banner.textContent !== text) banner.textContent = text;
  banner.hidden = !problem;
}
