// The parts that pages are made of.

import { path, poll } from "./api.js";
import { h, svg, render } from "./dom.js";
import * as format from "./format.js";

// A retry has the name of the crawl that it retries. Nobody must take it for a whole archive, and delete the other.
export const titleOf = ({ name, seeds, retry }) => `${name || (retry?.seeds ?? seeds)[0]}${retry ? " (retry)" : ""}`;
export const hasEnded = (crawl) => crawl.state === "finished" || crawl.state === "cancelled";

export const heading = (title, ...actions) =>
  h("div", { class: "heading" }, h("h1", {}, title), h("div", { class: "actions" }, actions));

export const card = (title, ...children) => h("section", { class: "card" }, h("h2", {}, title), children);

export const empty = (title, ...children) => h("div", { class: "card empty" }, h("h2", {}, title), children);

export const failure = (problem) =>
  empty(problem.status === 404 ? "There is nothing here" : "That did not work",
    h("p", {}, problem.message), h("a", { class: "button", href: "#/" }, "Show all crawls"));

export const stats = (...items) =>
  h("dl", { class: "stats" }, items.filter(Boolean).map(([label, value]) => h("div", {}, h("dt", {}, label), h("dd", {}, value))));

export const facts = (...items) =>
  h("dl", { class: "facts" }, items.filter(Boolean).map(([label, value]) => h("div", {}, h("dt", {}, label), h("dd", {}, value))));

export const crawlLink = (id, text = id) => h("a", { href: `#${path`/crawls/${id}`}` }, text);

export const collectionLink = ({ collection, tenant }, me, title) =>
  h("a", { href: `#${path`/collections/${collection}`}${me.operator ? path`?tenant=${tenant}` : ""}` }, title || collection);

// A crawl finishes even if its site was down, and must not then look like one that went well.
export function stateBadge({ state, queue_position, seed_saved, progress }) {
  if (state === "finished" && !seed_saved) return h("span", { class: "badge paused" }, progress.saved > 0 ? "saved no seed" : "saved nothing");
  return h("span", { class: `badge ${state}` }, queue_position ? `queued, no. ${format.count(queue_position)}` : state);
}

export const outcome = (crawl) =>
  [stateBadge(crawl), crawl.warnings.length > 0 && h("small", { class: "warned" }, format.plural(crawl.warnings.length, "warning"))];

// The API counts the URLs that were excluded while queued as failed. To a user, nothing went wrong with them.
export const excluded = ({ skips }) => skips.excluded_while_queued ?? 0;

// Nor did it with a seed without a scheme that one scheme has served.
const harmless = (crawl) => excluded(crawl) + (crawl.skips.other_scheme ?? 0);
export const failures = (crawl) => crawl.progress.failed - harmless(crawl);

// goal is how many URLs will be dealt with, as far as anyone knows yet.
export const goal = ({ progress, limits }) => Math.min(progress.discovered, (limits.max_pages ?? Infinity) + progress.failed);

export function progressBar(crawl) {
  const [saved, failed, all] = crawl.files ? [crawl.files.done, 0, crawl.files.total] : [crawl.progress.saved, failures(crawl), goal(crawl) - harmless(crawl)];
  const percent = (n) => `${(100 * n) / Math.max(all, 1)}%`;
  const label = `${format.count(saved)} saved and ${format.count(failed)} failed of ${format.count(all)}`;
  return svg("svg", { class: `bar ${crawl.state}`, role: "img", "aria-label": label },
    svg("rect", { class: "saved", width: percent(saved), height: "100%" }),
    svg("rect", { class: "failed", x: percent(saved), width: percent(failed), height: "100%" }));
}

// table lays out rows by columns of {label, cell, class}. On a narrow screen each
// row becomes a block, and shows the labels itself.
export function table(columns, rows, keyOf) {
  columns = columns.filter(Boolean);
  return h("div", { class: "card flush" }, h("table", {},
    h("thead", {}, h("tr", {}, columns.map((column) => h("th", { scope: "col", class: column.class }, column.label)))),
    h("tbody", {}, rows.map((row) => h("tr", { "data-key": keyOf(row) },
      columns.map((column) => h("td", { class: column.class, "data-label": column.label }, column.cell(row))))))));
}

export const speedSeries = [{ label: "URLs a second", class: "first", value: (point) => point.done_per_second }];
export const shareSeries = (owed) => [
  { label: `slots ${owed}`, class: "second", value: (point) => point.share },
  { label: "in use", class: "first", value: (point) => point.slots_in_use },
];

const spanOf = (points) => Math.max(points.length && Date.parse(points.at(-1).at) - Date.parse(points[0].at), 30_000);
const topOf = (points, series) => ceiling(Math.max(0, ...series.flatMap((s) => points.map(s.value))));
const latestOf = (points, s) => `${s.label}: ${points.length > 0 ? format.decimal(s.value(points.at(-1))) : "–"}`;

// lines draws series of {label, class, value} over the points of a history.
export function lines(points, series) {
  const [width, height, span, top] = [600, 120, spanOf(points), topOf(points, series)];
  const x = (point) => width * (1 - (Date.parse(points.at(-1).at) - Date.parse(point.at)) / span);
  const path = (s) => points.map((point) => `${x(point).toFixed(1)},${(height * (1 - s.value(point) / top)).toFixed(1)}`).join(" ");
  return svg("svg", { viewBox: `0 0 ${width} ${height}`, preserveAspectRatio: "none", role: "img", "aria-label": series.map((s) => latestOf(points, s)).join(", ") },
    series.map((s) => svg("polyline", { class: s.class, points: path(s) })));
}

// chart is lines with a scale and a key.
export const chart = (points, series, unit) => h("figure", { class: "chart" },
  h("span", { class: "axis" }, `${format.decimal(topOf(points, series))} ${unit}`),
  lines(points, series),
  h("figcaption", {},
    series.map((s) => h("span", { class: `key ${s.class}` }, latestOf(points, s))),
    h("span", { class: "axis" }, `last ${format.duration(spanOf(points) / 1000)}`)));

// ceiling returns a round number a little above a value, so that an axis seldom moves.
function ceiling(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 0.1)));
  return [1, 1.5, 2, 3, 4, 6, 8, 10, 15].map((step) => step * magnitude).find((top) => top >= value * 1.05);
}

export const outOf = (n, most, show = format.count) => [show(n), most != null && h("span", { class: "hint" }, ` of ${show(most)}`)];

const rowsShown = 100;

// directory is a page with a list that can be long, and a box to search it. It takes the page's query if the API gives the list in parts.
// It returns a function that refreshes the list, whose member show only draws it again.
export function directory(main, { title, add, url, query, rowsOf, nameOf, columns, whenEmpty, signal }) {
  let [rows, next] = [[], null];
  const results = h("div");
  const search = h("input", { type: "search", placeholder: "Search", "aria-label": `Search ${title.toLowerCase()}`, oninput: show });
  function show() {
    const found = rows.filter((row) => nameOf(row).toLowerCase().includes(search.value.toLowerCase()));
    render(results,
      found.length > 0 ? table(columns, found.slice(0, rowsShown), nameOf) : rows.length > 0 ? empty("Nothing matches") : whenEmpty(),
      found.length > rowsShown && h("p", { class: "hint" }, `Search to find the other ${format.count(found.length - rowsShown)}.`),
      next && h("nav", { class: "pages", "aria-label": "Pages" }, h("a", { class: "button", href: location.hash.split("?")[0] + path`?cursor=${next}` }, "The next thousand")));
  }
  render(main, heading(title, search, add && h("button", { class: "primary", onclick: add.open }, add.label)), results);
  const refresh = poll({
    url: () => (query ? url + path`?limit=1000&cursor=${query.get("cursor") ?? ""}` : url),
    everyMs: 5000,
    signal,
    fail: (problem) => render(results, failure(problem)),
    show(body) {
      [rows, next] = [rowsOf(body), body.next];
      show();
    },
  });
  return Object.assign(refresh, { show });
}

export const rowAction = (label, subject, onclick) => h("button", { class: "quiet", "aria-label": `${label}: ${subject}`, onclick }, label);
