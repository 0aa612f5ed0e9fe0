// The list of crawls. It asks for one page at a time, so it costs the same
// however many crawls there are.

import { poll } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { empty, failure, heading, outOf, progressBar, stateBadge, table, titleOf } from "./widgets.js";

const pageSize = 50;
const states = ["running", "queued", "suspended", "paused", "finished", "cancelled"];

export function listPage(main, { me, query, signal }) {
  const filter = Object.fromEntries(["state", "tenant", "name", "schedule", "warning", "cursor"].map((name) => [name, query.get(name)]));
  const search = (changes) => new URLSearchParams(Object.entries({ ...filter, ...changes }).filter(([, value]) => value));
  const link = (changes) => `#/?${search({ cursor: null, ...changes })}`;

  const results = h("div");
  const name = h("input", {
    type: "search", value: filter.name, placeholder: "Search names", "aria-label": "Search crawls by name",
    onchange: () => { location.hash = link({ name: name.value.trim() }); },
  });
  const account = !me.operator && h("p", { "aria-label": "Your limits" });
  render(main,
    heading("Crawls", name, h("a", { class: "button primary", href: "#/new" }, "New crawl")),
    account,
    h("nav", { class: "filters", "aria-label": "Filters" },
      [null, ...states].map((state) => h("a", { href: link({ state }), "aria-current": state === filter.state && "true" }, state ?? "all")),
      h("a", { href: link({ warning: filter.warning ? null : "any" }), "aria-current": filter.warning && "true" }, "with warnings"),
      filter.schedule && h("a", { class: "chosen", href: link({ schedule: null }) }, "runs of one schedule ✕"),
      filter.tenant && h("a", { class: "chosen", href: link({ tenant: null }), "aria-label": `Stop showing only ${filter.tenant}` }, `${filter.tenant} ✕`)),
    results);

  if (account) poll({ url: () => "/v1/me", everyMs: 5000, signal, fail: () => render(account), show: (now) => render(account, limitsInUse(now)) });
  poll({
    url: () => `/v1/crawls?${search({ limit: pageSize, brief: true })}`,
    everyMs: 2000,
    signal,
    fail: (problem) => render(results, failure(problem)),
    show: ({ crawls, next, damaged = [] }) => render(results,
      damaged.length > 0 && h("p", { role: "alert" }, `The records of these crawls are damaged. Tell the operator: ${damaged.join(", ")}`),
      crawls.length > 0 ? crawlTable(crawls, me, link) : nothing(filter, next),
      h("nav", { class: "pages", "aria-label": "Pages" },
        filter.cursor && h("a", { class: "button", href: link({}) }, "Newest"),
        next && h("a", { class: "button", href: link({ cursor: next }) }, "Older"))),
  });
}

const limitsInUse = ({ use, limits }) => [
  "Running: ", outOf(use.running, limits.max_running), " · Queued: ", outOf(use.queued, limits.max_queued),
  " · Stored: ", outOf(use.bytes, limits.max_bytes, format.bytes),
  limits.total_weight && ` · Total weight: ${format.count(limits.total_weight)}`,
];

function crawlTable(crawls, me, link) {
  return table([
    { label: "Crawl", class: "lead", cell: nameCell },
    me.operator && { label: "Tenant", class: "tenant", cell: (c) => h("a", { class: "plain", href: link({ tenant: c.tenant }) }, c.tenant) },
    { label: "State", cell: (c) => [stateBadge(c), c.warnings.length > 0 && h("small", { class: "warned" }, format.plural(c.warnings.length, "warning"))] },
    { label: "Progress", class: "progress", cell: progressBar },
    { label: "Saved", class: "number", cell: (c) => format.count(c.progress.saved) },
    { label: "Pending", class: "number", cell: (c) => format.count(c.pending) },
    { label: "Size", class: "number", cell: (c) => format.bytes(c.progress.bytes) },
    { label: "Created", class: "number", cell: (c) => h("time", { datetime: c.created_at, title: format.date(c.created_at) }, format.ago(c.created_at)) },
  ], crawls, (c) => c.id);
}

function nameCell(crawl) {
  const others = crawl.seed_count > 1 ? `and ${format.plural(crawl.seed_count - 1, "more seed")}` : "";
  return [
    h("a", { href: `#/crawls/${crawl.id}` }, titleOf(crawl)),
    h("small", {}, crawl.name ? `${crawl.seeds[0]} ${others}` : others),
  ];
}

function nothing(filter, next) {
  if (next) return empty("None so far", h("p", {}, "Choose Older to search on."));
  if (Object.values(filter).some(Boolean)) return empty(`No ${filter.state ?? "such"} crawls`, h("a", { href: "#/" }, "Show all crawls"));
  return empty("No crawls yet",
    h("p", {}, "Paste a few addresses, and get back a WARC archive of what is there."),
    h("a", { class: "button primary", href: "#/new" }, "Start your first crawl"));
}
