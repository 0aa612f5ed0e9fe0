// What a crawl has produced: its latest activity, its report, and its downloads.
// URLs are text, not links, like the seeds.

import { call, path, poll } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { dialog, field } from "./forms.js";
import { card, excluded, facts, failure, heading, stats, table } from "./widgets.js";

const activityRows = 8;
const reportRows = 25;

const formats = [
  ["warc", "WARC", "Every request and response, for preservation."],
  ["wacz", "WACZ", "The same with its index, to replay in ReplayWeb.page or pywb."],
  ["cdxj", "CDXJ index", "Where each URL lies in the WARC, which it calls ID.warc.gz."],
  ["text", "Text", "The title and the text of each page, as lines of JSON, for a search engine."],
  ["log", "Crawl log", "A line for each URL, as Heritrix writes it."],
  ["report", "Whole report", "Totals for every seed, host, status and type, as JSON."],
];

// A link's signature covers its path, so further parameters can follow it.
export async function download(id, name, originals = true, further = "") {
  const link = await call("POST", path`/v1/crawls/${id}/download-link?format=${name}&originals=${originals}`);
  h("a", { href: link.url + further, download: "" }).click();
}

async function showPywb(id) {
  const address = new URL(path`/v1/crawls/${id}`, location);
  address.password = (await call("POST", `${address.pathname}/read-token`)).token;
  address.username = "pywb";
  const config = `collections:\n  mine:\n    index: cdx+${address}/cdx?request={alt_url}\n    archive_paths: ${address}/warc?name=\n`;
  dialog({ title: "Replay with pywb", verb: "Close" },
    field("config.yaml", h("textarea", { name: "config", rows: 9, readonly: true, onfocus: (event) => event.target.select() }, config),
      "pywb shows these addresses to its visitors. The token in them can only read this archive, and ends with your own."));
}

export function chooseDownload(id, needsEarlier, damaged) {
  const text = h("input", { type: "checkbox" });
  const originals = h("input", { type: "checkbox", checked: true });
  const status = h("p", { class: "hint", role: "status" });
  const start = (name) => (name === "sound" ? download(id, "warc", false, "&skip_damaged=true")
    : download(id, name, originals.checked, name === "wacz" && text.checked ? "&text=true" : ""));
  const choose = (name) => () => start(name).then(
    () => { status.textContent = "The download starts when the file is ready. For a large crawl, that can take minutes."; },
    (problem) => { status.textContent = problem.message; });
  dialog({ title: "Download what is saved so far", verb: "Done" },
    h("ul", { class: "patterns choices" }, [...formats, ...(damaged ? [["sound", "Sound records", "A WARC of all that is not damaged."]] : [])].map(([name, label, use]) =>
      h("li", {}, h("span", { class: "hint" }, use), h("button", { type: "button", onclick: choose(name) }, label))),
    h("li", {}, h("span", { class: "hint" }, "Lets pywb replay the crawl straight from here, with no download."),
      h("button", { type: "button", onclick: () => showPywb(id).catch((problem) => { status.textContent = problem.message; }) }, "pywb…"))),
    field("With the pages’ text in the WACZ, so that the viewer can search it", text),
    needsEarlier && field("With the pages of earlier crawls that replay needs", originals),
    status);
}

const outcome = (entry) => (entry.failure ? format.skip(entry.failure).replace(/^Failed: /, "") : String(entry.status));

const entryList = (entries, none) => (entries.length === 0
  ? h("p", { class: "hint" }, none)
  : h("ul", { class: "patterns entries" }, entries.map((entry) => h("li", { "data-key": entry.offset },
    h("code", { title: entry.url }, entry.url),
    h("span", { title: entry.detail }, outcome(entry))))));

// activityCards returns an element that keeps itself up to date.
export function activityCards(id, signal) {
  const cards = h("div", { class: "columns" });
  poll({
    url: () => path`/v1/crawls/${id}/activity?limit=${activityRows}`,
    everyMs: 3000,
    signal,
    fail: () => render(cards),
    show: ({ entries, errors, hosts }) => render(cards, entries.length > 0 && [
      card("Latest URLs", entryList(entries)),
      h("div", { class: "stack" },
        card("Latest errors", entryList(errors, "None lately.")),
        hosts.length > 1 && card("Busiest hosts lately", facts(...hosts.map((host) => [host.name, format.plural(host.saved + host.failed, "URL")])))),
    ]),
  });
  return cards;
}

export function reportPage(main, { id, signal }) {
  poll({
    url: () => path`/v1/crawls/${id}/report?top=${reportRows}`,
    everyMs: 5000,
    signal,
    fail: (problem) => render(main, failure(problem)),
    show: (report) => render(main,
      heading("Report", h("a", { class: "button", href: `#${path`/crawls/${id}`}` }, "Back to the crawl"),
        h("button", { onclick: () => chooseDownload(id, report.total.revisits > 0) }, "Download…")),
      totals(report),
      countTable("Seed", report.seeds, { label: "Status", class: "number", cell: (seed) => (seed.status < 0 ? "failed" : String(seed.status || "–")) }),
      countTable("Domain", report.domains),
      countTable("Host", report.hosts),
      countTable("Status", report.statuses),
      countTable("MIME type", report.mime_types),
      h("div", { class: "columns" }, skipCard(report), card("Latest errors", entryList(report.latest_errors, "There were none.")))),
  });
}

function totals({ total, skips, version, read_bytes: read, approximate }) {
  return h("section", { class: "card", "aria-label": "Totals" },
    stats(["Saved", format.count(total.saved)], ["Of those, errors", format.count(total.errors)],
      total.revisits > 0 && ["Unchanged", format.count(total.revisits)],
      ["Failed", format.count(total.failed - excluded({ skips }))], excluded({ skips }) > 0 && ["Excluded", format.count(excluded({ skips }))],
      ["Content", format.bytes(total.bytes)]),
    h("p", { class: read < version ? "notice" : "hint" },
      read < version && `Still counting: ${format.bytes(read)} of ${format.bytes(version)} read. `,
      "Content is the size of the bodies as sites sent them. The archive’s size differs, since it is compressed and also holds requests and headers. ",
      `Each table shows up to ${reportRows} rows, busiest first. `,
      approximate && "With so many hosts, their counts may be too low. ",
      "The report that you can download has every row."));
}

function countTable(label, rows, extra) {
  const count = (label, key) => ({ label, class: "number", cell: (row) => format.count(row[key]) });
  return rows.length > 0 && table([
    { label, class: "lead", cell: (row) => [h("span", { title: row.name }, row.name),
      row.by_http && h("small", {}, "by http, since https got no answer"), row.redirect && h("small", {}, `redirects to ${row.redirect}`)] },
    extra, count("Saved", "saved"), count("Errors", "errors"), count("Failed", "failed"),
    { label: "Content", class: "number", cell: (row) => format.bytes(row.bytes) },
  ], rows, (row) => row.name);
}

export function skipCard({ skips, left_out: byHost }) {
  const counts = Object.entries(skips).sort(([, a], [, b]) => b - a);
  return card("Left out", counts.length === 0
    ? h("p", { class: "hint" }, "Nothing was left out.")
    : facts(...counts.map(([code, n]) => [format.skip(code), format.count(n)])),
  byHost && h("details", {}, h("summary", {}, "By host"),
    facts(...byHost.map(({ host, reason, links }) => [`${host}: ${format.skip(reason)}`, format.count(links)]))));
}
