// A collection's sites as a table for a spreadsheet: importing one, with its preview, and exporting one.

import { call, order } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { dialog, field, row, wrong } from "./forms.js";
import { cronInWords } from "./repeat.js";
import { stats } from "./widgets.js";

const patienceMs = 300_000;

export const frequencies = {
  never: "Only when asked", hourly: "Hourly", "twice-daily": "Twice a day", daily: "Daily", weekly: "Weekly", monthly: "Monthly",
  bimonthly: "Every two months", quarterly: "Quarterly", semiannual: "Twice a year", yearly: "Yearly",
};
export const everyInWords = (every) => frequencies[every] ?? (every.includes(" ") ? `${cronInWords(every)} (UTC)` : `Every ${every}`);

const scopes = { page: "one page", prefix: "all under its path", host: "all on its host", domain: "with subdomains", any: "any host" };
export const scopeInWords = (kind) => scopes[kind] ?? kind;

export async function exportTable({ url, tenant, name }) {
  const href = URL.createObjectURL(await call("GET", `${url}?format=csv`, { tenant, timeoutMs: patienceMs, asFile: true }));
  h("a", { href, download: `${name}-sites.csv` }).click();
  setTimeout(() => URL.revokeObjectURL(href), patienceMs);
}

export function importTable({ url, tenant, changed }, mayRemove) {
  const file = h("input", { type: "file", name: "table", required: true, accept: ".csv,.tsv,.txt,text/csv", onchange: look });
  const removes = h("input", { type: "checkbox", name: "others", onchange: look });
  const result = h("div", { class: "stack", role: "status" });
  let turn = 0;
  let seen; // the request whose preview is shown. It has a copy of the file, so that just that is imported

  async function look() {
    const own = ++turn;
    seen = null;
    render(result, file.files.length > 0 && h("p", { class: "hint" }, "The table is being read."));
    if (file.files.length === 0) return;
    try {
      const to = `${url}?others=${removes.checked ? "remove" : "keep"}`;
      const options = { body: new Blob([await file.files[0].arrayBuffer()]), headers: { "Content-Type": "text/csv" }, tenant, timeoutMs: patienceMs, turn: own };
      const preview = await call("PUT", `${to}&preview=true`, options);
      if (own !== turn) return;
      seen = { to, options };
      render(result, previewOf(preview));
    } catch (problem) {
      if (own !== turn) return;
      file.value = ""; // Choosing the same file again, once it is mended, would otherwise be no change.
      render(result, h("p", { class: "error" }, `Nothing was imported. ${format.capital(problem.fields?.[0]?.message ?? problem.message)}`));
    }
  }
  async function submit() {
    if (!seen) throw wrong("table", "Wait for the preview, and read it first.");
    await order("PUT", seen.to, seen.options);
    changed();
  }
  dialog({ title: "Import a table of sites", verb: "Import the table", submit },
    row(field("A table as CSV", file, "Its first line names the columns, such as URL, Title, Description, Scope and Frequency. Archive-It’s words work too. Nothing changes until you have seen the preview.")),
    mayRemove && field("Remove the sites that the table lacks", removes, "Their captures stay."),
    result);
}

function previewOf({ added, changed, removed, unchanged, changes, notes }) {
  const entry = ({ url, kind, line, title, scope, every, columns }) => h("li", {},
    h("div", { class: "wide" }, title && title !== url && h("strong", { dir: "auto" }, title), h("code", { title: url }, url),
      kind !== "removed" && h("small", {}, `Line ${line}: ${everyInWords(every)}, ${scopeInWords(scope)}`, columns && `. Differs in: ${columns.join(", ")}`)),
    h("span", { class: kind === "removed" && "short" }, kind));
  const unlisted = added + changed + removed - changes.length;
  return [
    stats(["To add", format.count(added)], ["To change", format.count(changed)], ["To remove", format.count(removed)], ["Unchanged", format.count(unchanged)]),
    notes.map((note) => h("p", { class: "notice" }, format.capital(note))),
    h("ul", { class: "patterns entries scrolls", tabindex: 0, "aria-label": "What would change" }, changes.map(entry)),
    unlisted > 0 && h("p", { class: "hint" }, `And ${format.count(unlisted)} more.`),
  ];
}
