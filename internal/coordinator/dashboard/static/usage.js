// What was used in each month: a chart of the last twelve, and the rows of one.

import { call, path, poll } from "./api.js";
import { h, render, svg } from "./dom.js";
import * as format from "./format.js";
import { empty, failure, heading, table } from "./widgets.js";

const daysIn = (month) => new Date(Date.UTC(month.slice(0, 4), month.slice(5), 0)).getUTCDate();
const hours = (seconds) => (seconds < 90 * 60 ? format.duration(seconds) : `${format.decimal(seconds / 3600)} h`);
const measures = {
  pages: { label: "Pages", show: format.count },
  new_bytes: { label: "New data", show: format.bytes },
  stored_byte_days: { label: "Storage", show: (n) => `${format.bytes(n)}-days` },
  slot_seconds: { label: "Slot time", show: hours },
  browser_seconds: { label: "Browser time", show: hours },
};
const monthsShown = 12;

const shifted = (month, by) => new Date(Date.UTC(month.slice(0, 4), month.slice(5) - 1 + by)).toISOString().slice(0, 7);
const nameOf = (month, length) => new Date(`${month}-01T00:00:00Z`).toLocaleDateString(undefined, { month: length, year: length === "long" ? "numeric" : undefined, timeZone: "UTC" });
const sum = (rows, measure) => rows.reduce((total, row) => total + row[measure], 0);

export function usagePage(main, { me, query, signal }) {
  const given = (name) => (/^[1-9]\d{3}-(0[1-9]|1[0-2])$/.test(query.get(name)) ? query.get(name) : null);
  const now = new Date().toISOString().slice(0, 7);
  const state = { tenant: me.operator ? query.get("tenant") ?? "" : "", measure: Object.hasOwn(measures, query.get("measure")) ? query.get("measure") : "pages", to: given("to") ?? now };
  state.month = given("month") ?? state.to;
  const link = (change) => `#/usage?${new URLSearchParams(Object.entries({ ...state, ...change }).filter(([, value]) => value))}`;
  const months = Array.from({ length: monthsShown }, (_, i) => shifted(state.to, i + 1 - monthsShown));
  const by = me.operator && !state.tenant ? "tenant" : "collection";
  const url = path`/v1/usage?by=${by}&tenant=${state.tenant}`;
  const [results, problems] = [h("div", { class: "stack" }), h("p", { class: "error", role: "alert" })];
  const save = () => saveCSV(`${url}&format=csv`, signal).then(() => "", (problem) => problem.message).then((text) => render(problems, text));
  render(main, heading(state.tenant ? `Usage of ${state.tenant}` : "Usage", h("button", { onclick: save }, "Download all months as CSV")), problems, results);
  poll({
    url: () => url + path`&from=${months[0]}&to=${state.to}`, everyMs: 30_000, signal,
    fail: (problem) => render(results, failure(problem)),
    async show(body) {
      let { usage: rows, next } = body;
      try {
        for (; next; next = body.next) {
          body = await call("GET", url + path`&from=${months[0]}&to=${state.to}&cursor=${next}`, { signal });
          rows = rows.concat(body.usage);
        }
      } catch (problem) {
        return signal.aborted || render(results, failure(problem));
      }
      render(results, monthsChart(months, rows, state, link, now), monthTable(rows.filter((row) => row.month === state.month), state, by, link));
    },
  });
}

function monthsChart(months, rows, state, link, now) {
  const { label, show } = measures[state.measure];
  const totals = months.map((month) => sum(rows.filter((row) => row.month === month), state.measure));
  const top = Math.max(...totals) || 1;
  const bar = (month, i) => h("a", { href: link({ month }), "aria-current": month === state.month && "true", "aria-label": `${label} in ${nameOf(month, "long")}: ${show(totals[i])}`, title: show(totals[i]) },
    h("small", { class: "total" }, totals[i] > 0 ? show(totals[i]) : "–"),
    svg("svg", { viewBox: "0 0 1 100", preserveAspectRatio: "none", "aria-hidden": "true" }, svg("rect", { width: 1, y: 100 - (100 * totals[i]) / top, height: (100 * totals[i]) / top })),
    h("small", {}, nameOf(month, "short")));
  const year = (by) => link({ to: shifted(state.to, by * monthsShown), month: "" });
  return h("section", { class: "card stack" },
    h("nav", { class: "filters", "aria-label": "Figure" }, Object.entries(measures).map(([measure, { label }]) =>
      h("a", { href: link({ measure }), "aria-current": measure === state.measure && "true" }, label))),
    h("div", { class: "months" }, months.map(bar)),
    h("nav", { class: "pages", "aria-label": "Years" }, h("a", { class: "button", href: year(-1) }, "Earlier"), state.to < now && h("a", { class: "button", href: year(1) }, "Later")));
}

function monthTable(rows, state, by, link) {
  const title = nameOf(state.month, "long");
  if (rows.length === 0) return empty(`Nothing was used in ${title}`);
  const whose = (row) => (by === "tenant" ? h("a", { href: link({ tenant: row.tenant }) }, row.tenant) : row.collection || h("em", {}, "in no collection"));
  const columns = Object.entries(measures).map(([measure, { label, show }]) => ({ label, class: "number", cell: (row) => show(row[measure]) }));
  return [
    h("h2", {}, title),
    table([{ label: format.capital(by), class: "lead", cell: whose }, ...columns], rows.toSorted((a, b) => b[state.measure] - a[state.measure]), (row) => `${row.tenant}/${row.collection}`),
    h("p", { class: "hint" }, `Months are those of UTC. Deleting a crawl does not lower these figures. Keeping 1 GiB for all of this month makes ${daysIn(state.month)} GiB-days.`),
  ];
}

async function saveCSV(url, signal) {
  const href = URL.createObjectURL(new Blob([await call("GET", url, { signal })], { type: "text/csv" }));
  h("a", { href, download: "usage.csv" }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
