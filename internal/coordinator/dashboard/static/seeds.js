// The seeds of a new crawl, typed or in a file. The coordinator reads them, as it does for every other client.

import { call } from "./api.js";
import { h } from "./dom.js";
import * as format from "./format.js";
import { field } from "./widgets.js";

// Under one key the same text gives the same list, so a request that is sent again is the same request.
const headers = { "Idempotency-Key": "dashboard" };

// ask blames a complaint about the text on the form's field.
const ask = (path, text) => call("POST", path, { body: new Blob([text]), headers, timeoutMs: 3_600_000 }).catch((problem) => {
  for (const complaint of problem.fields ?? []) complaint.location = "seeds";
  throw problem;
});

export function seedFields() {
  const typed = h("textarea", { name: "seeds", rows: 6, spellcheck: "false", autocapitalize: "off", required: true, placeholder: "https://example.org/" });
  const file = h("input", { type: "file", name: "seed_file" });
  const notes = h("span", { role: "status" });
  const source = () => file.files[0] ?? typed.value;
  const preview = (from) => ask("/v1/seed-lists/preview", from);

  async function describe() {
    const from = source();
    const found = await preview(from).catch(() => null); // Submitting shows the problem.
    if (from !== source()) return;
    notes.textContent = found ? [format.plural(found.count, "seed"), ...found.notes].join("; ") : "";
  }
  let pause;
  typed.oninput = () => {
    clearTimeout(pause);
    pause = setTimeout(() => typed.isConnected && describe(), 400);
  };
  file.onchange = () => {
    typed.disabled = file.files.length > 0;
    describe();
  };

  // A long list is not uploaded again when another field had to be corrected.
  let last = {};
  async function request() {
    const from = source();
    if (last.from !== from) {
      const { seeds, count } = await preview(from);
      last = { from, part: count === seeds.length ? { seeds } : { seed_list: (await ask("/v1/seed-lists", from)).id } };
    }
    return last.part;
  }

  const fields = [
    field("Seeds", typed, "The addresses to start from, one on each line, or a table pasted from a spreadsheet."),
    field("Or a file of them", file, ["Text or CSV. ", notes]),
  ];
  return { fields, request, focus: () => typed.focus() };
}
