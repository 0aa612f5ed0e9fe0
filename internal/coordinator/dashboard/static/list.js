// The list of crawls. It asks for one page at a time, so it costs the same
// however many crawls there are.

import { lookups, may, poll } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { heldCrawls } from "./held.js";
import { crawlLink, empty, failure, heading, outcome, outOf, progressBar, table, titleOf } from "./widgets.js";

const [pageSize, latestShown] = [50, 10];
const states = ["running", "queued", "suspended", "paused", "finished", "cancelled"];

export function listPage(main, { me, query, signal }) {
  const filter = Object.fromEntries(["state", "tenant", "name", "collection", "schedule", "warning", "cursor"].map((name) => [name, query.get(name)]));
  const search = (changes) => new URLSearchParams(Object.entries({ ...filter, ...changes }).filter(([, value]) => value));
  const link = (changes) => `#/?${search({ cursor: null, ...changes })}`;

  const results = h("div");
  const name = h("input", {
    type: "search", value: filter.name, placeholder: "Search", "aria-label": "Search crawls",
    onchange: () => { location.hash = link({ name: name.value.trim() }); },
  });
  const account = !me.operator && h("p", { "aria-label": "Your limits" });
  const held = h("section", { class: "stack", "aria-label": "Deleted crawls that are still stored" });
  render(main,
    heading("Crawls", name, may(me, "curator") && h("a", { class: "button primary", href: "#/new" }, "New crawl")),
    account,
    h("nav", { class: "filters", "aria-label": "Filters" },
      [null, ...states].map((state) => h("a", { href: link({ state }), "aria-current": state === filter.state && "true" }, state ?? "all")),
      h("a", { href: link({ warning: filter.warning ? null : "any" }), "aria-current": filter.warning && "true" }, "with warnings"),
      filter.schedule && h("a", { class: "chosen", href: link({ schedule: null }) }, "runs of one schedule ✕"),
      filter.collection && h("a", { class: "chosen", href: link({ collection: null }) }, `in ${filter.collection} ✕`),
      me.operator && filter.tenant && h("a", { class: "chosen", href: link({ tenant: null }), "aria-label": `Stop showing only ${filter.tenant}` }, `${filter.tenant} ✕`)),
    results,
    account && held);

  const refreshAccount = account && poll({
    url: () => "/v1/me", everyMs: 5000, signal, fail: () => render(account),
    show: (now) => {
      render(account, limitsInUse(now));
      render(held, heldCrawls(now.use.held, me, () => refreshAccount()));
    },
  });
  const bySeed = seedSearch(filter, `/v1/crawls?${search({ name: null, limit: 1000, brief: true })}`, () => refresh(), signal);
  const refresh = poll({
    url: () => `/v1/crawls?${search({ limit: pageSize, brief: true })}`,
    everyMs: 2000,
    signal,
    fail: (problem) => render(results, failure(problem)),
    show: ({ crawls, next, damaged = [] }) => render(results,
      damaged.length > 0 && h("p", { role: "alert" }, `The records of these crawls are damaged. Tell the operator: ${damaged.join(", ")}`),
      bySeed(crawls).length > 0 ? crawlTable(bySeed(crawls), me, link) : nothing(filter, next, me),
      h("nav", { class: "pages", "aria-label": "Pages" },
        filter.cursor && h("a", { class: "button", href: link({}) }, "Newest"),
        next && h("a", { class: "button", href: link({ cursor: next }) }, "Older"))),
  });
}

// The API searches only names, and a crawl without one goes by its seed. So the first page
// of a search also has those of the newest crawls whose first seed matches. seedSearch returns a function that adds them.
function seedSearch({ name, cursor }, newest, arrived, signal) {
  const listAt = lookups({ signal, arrived, freshMs: 30_000 });
  return (found) => {
    const others = name && !cursor ? listAt(newest)?.crawls.filter(({ seeds }) => seeds[0].toLowerCase().includes(name.toLowerCase())) : null;
    return [...new Map([...(others ?? []).slice(0, pageSize), ...found].map((crawl) => [crawl.id, crawl])).values()].sort((a, b) => (a.id < b.id ? 1 : -1));
  };
}

// latestCrawls returns an element that lists the newest crawls that match, and keeps itself up to date.
export function latestCrawls(title, filter, me, signal) {
  const element = h("section", { class: "stack", "aria-label": title });
  poll({
    url: () => `/v1/crawls?${new URLSearchParams({ ...filter, limit: latestShown, brief: true })}`, everyMs: 3000, signal,
    fail: (problem) => render(element, failure(problem)),
    show: ({ crawls, next }) => render(element,
      h("div", { class: "heading" }, h("h2", {}, title), next && h("a", { href: `#/?${new URLSearchParams(filter)}` }, "Show all")),
      crawls.length > 0 ? h("div", {}, crawlTable(crawls, me)) : h("p", { class: "hint" }, "None yet.")),
  });
  return element;
}

const limitsInUse = ({ use, limits }) => [
  "Running: ", outOf(use.running, limits.max_running), " · Queued: ", outOf(use.queued, limits.max_queued),
  " · Stored: ", outOf(use.bytes, limits.max_bytes, format.bytes),
  use.held?.length > 0 && ", including the deleted crawls below",
  limits.total_weight && ` · Total weight: ${format.count(limits.total_weight)}`,
];

function crawlTable(crawls, me, link) {
  return table([
    { label: "Crawl", class: "lead", cell: (c) => [crawlLink(c.id, titleOf(c)), h("small", {}, [c.collection, format.seeds(c)].filter(Boolean).join(" · "))] },
    me.operator && link && { label: "Tenant", class: "tenant", cell: (c) => h("a", { class: "plain", href: link({ tenant: c.tenant }) }, c.tenant) },
    { label: "State", cell: outcome },
    { label: "Progress", class: "progress", cell: progressBar },
    { label: "Saved", class: "number", cell: (c) => format.count(c.progress.saved) },
    { label: "Pending", class: "number", cell: (c) => format.count(c.pending) },
    { label: "Size", class: "number", cell: (c) => format.bytes(c.progress.bytes) },
    { label: "Created", class: "number", cell: (c) => [h("time", { datetime: c.created_at }, format.date(c.created_at)), c.created_by !== c.tenant && h("small", { class: "who" }, `by ${c.created_by}`)] },
  ], crawls, (c) => c.id);
}

function nothing(filter, next, me) {
  if (next) return empty("None so far", h("p", {}, "Choose Older to search on."));
  if (Object.values(filter).some(Boolean)) return empty(`No ${filter.state ?? "such"} crawls`, h("a", { href: "#/" }, "Show all crawls"));
  return empty("No crawls yet",
    h("p", {}, "Paste a few addresses, and get back a WARC archive of what is there."),
    may(me, "curator") && h("a", { class: "button primary", href: "#/new" }, "Start your first crawl"));
}
