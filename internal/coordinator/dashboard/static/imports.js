// Imports: crawls that bring WARC and WACZ files into a collection.

import { call, create, order, path, poll } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { dialog, field, row, wrong } from "./forms.js";
import { crawlLink, failure, outcome, progressBar, rowAction, table, titleOf } from "./widgets.js";

const importsShown = 10;
const uploadTimeoutMs = 24 * 3600_000;

export function importFiles(collection, tenant, changed) {
  const files = h("input", { type: "file", name: "files", multiple: true });
  const password = h("input", { type: "password", name: "password", autocomplete: "new-password" });
  const status = h("p", { class: "hint", role: "status" });
  const sent = new Set(); // so that a second try goes on where the first failed
  async function submit(read) {
    if ((files.files.length > 0) === (read.text("wasapi") !== "")) throw wrong("files", "Choose files, or give the address of a list.");
    for (const file of [...files.files].filter((each) => !sent.has(each))) {
      status.textContent = `Sending ${file.name} (${format.bytes(file.size)}). Keep this page open.`;
      await create(path`/v1/imports?collection=${collection}&name=${file.name}`, { body: file, tenant, timeoutMs: uploadTimeoutMs, version: [file.size, file.lastModified] })
        .catch((problem) => { throw new Error(`${file.name}: ${problem.message}`); }).finally(() => { status.textContent = ""; });
      sent.add(file);
    }
    if (files.files.length === 0) {
      const list = new URL(read.text("wasapi"));
      if (read.text("user")) Object.assign(list, { username: encodeURIComponent(read.text("user")), password: encodeURIComponent(password.value) });
      await order("POST", "/v1/imports", { body: { collection, wasapi: list.href }, tenant });
    }
    changed();
  }
  dialog({ title: "Import archives", verb: "Import", submit },
    field("WARC or WACZ files", files, "ARC files work too, and so do files in gzip, zstd, bzip2, xz, tar or ZIP. They are kept byte for byte. For many gigabytes, use the command “fairshare import”."),
    field("Or the address of a WASAPI list", h("input", { type: "url", name: "wasapi", spellcheck: "false" }), "The cluster then fetches the files, and checks their checksums."),
    row(field("Its user", h("input", { name: "user", autocomplete: "off" })), field("Its password", password)),
    status);
}

export const filesDone = ({ files }) => `${format.count(files.done)} of ${format.count(files.total)}`;

// pagedTable returns an element that keeps one page of a list up to date, and is empty while the list is.
function pagedTable({ title, url, rowsOf, columns, keyOf, signal }) {
  const element = h("section", { class: "stack", "aria-label": title });
  const cursors = [];
  const turn = (label, change) => h("button", { "data-key": label, onclick: () => { change(); refresh(); } }, label);
  const refresh = poll({
    url: () => url + (cursors.length > 0 ? path`cursor=${cursors.at(-1)}` : ""), everyMs: 3000, signal,
    fail: (problem) => render(element, failure(problem)),
    show: (body) => render(element, (rowsOf(body).length > 0 || cursors.length > 0) && [
      h("h2", {}, title), h("div", {}, table(columns, rowsOf(body), keyOf)),
      h("nav", { class: "pages", "aria-label": `Pages of ${title.toLowerCase()}` },
        cursors.length > 0 && turn("Back", () => cursors.pop()), body.next && turn("More", () => cursors.at(-1) === body.next || cursors.push(body.next))),
    ]),
  });
  return element;
}

export const importsOf = (filter, signal) => pagedTable({
  title: "Imports", url: `/v1/imports?${new URLSearchParams({ ...filter, limit: importsShown })}&`, signal,
  rowsOf: (body) => body.imports, keyOf: (c) => c.id,
  columns: [
    { label: "Import", class: "lead", cell: (c) => crawlLink(c.id, titleOf(c)) },
    { label: "State", cell: outcome },
    { label: "Progress", class: "progress", cell: progressBar },
    { label: "Files", class: "number", cell: filesDone },
    { label: "Captures", class: "number", cell: (c) => format.count(c.progress.saved) },
    { label: "Size", class: "number", cell: (c) => format.bytes(c.files.bytes) },
  ],
});

export function filesOf(id, act, signal) {
  const url = path`/v1/imports/${id}/files`;
  const download = async ({ number }) => h("a", { href: (await call("POST", `${url}/${number}/download-link`)).url, download: "" }).click();
  return pagedTable({
    title: "Files", url: `${url}?`, signal, rowsOf: (body) => body.files, keyOf: (file) => file.number,
    columns: [
      { label: "File", class: "lead", cell: (file) => [h("span", { title: file.name }, file.name), file.sha256 && h("small", {}, `SHA-256 ${file.sha256}`)] },
      { label: "State", class: "wraps", cell: (file) => [format.capital(file.state), file.problem && h("small", {}, file.problem)] },
      { label: "Captures", class: "number", cell: (file) => format.count(file.captures) },
      { label: "Size", class: "number", cell: (file) => format.bytes(file.bytes) },
      { label: "Actions", class: "tools", cell: (file) => file.sha256 && rowAction("Download", file.name, act(() => download(file))) },
    ],
  });
}
