// The runs that keep_days has taken off a collection's list. Their captures are still in the collection.

import { may, order, path, poll } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { dialog, field } from "./forms.js";
import { failure, rowAction, table, titleOf } from "./widgets.js";

const pageSize = 10;

// prunedRuns returns an element that lists them, and is empty if there are none.
export function prunedRuns(own, me, signal) {
  const element = h("section", { class: "stack", "aria-label": "Pruned runs", hidden: true });
  let cursor = "";
  const turnTo = (label, to) => h("button", { "data-key": label, onclick: () => { cursor = to; refresh(); } }, label);
  const columns = [
    { label: "Run", class: "lead", cell: (run) => [titleOf(run), h("small", {}, run.id)] },
    { label: "Ended", cell: (run) => format.date(run.finished_at) },
    may(me, "admin") && {
      label: "Actions",
      cell: (run) => [rowAction("Move…", run.id, () => move(run, refresh)), rowAction("Erase…", run.id, () => erase(run, refresh))],
    },
  ];
  const refresh = poll({
    url: () => `/v1/crawls?${new URLSearchParams({ ...own, pruned: true, cursor, limit: pageSize, brief: true })}`,
    everyMs: 10_000,
    signal,
    fail: (problem) => render(element, failure(problem)),
    show({ crawls, next, damaged = [] }) {
      element.hidden = crawls.length + damaged.length === 0 && !next && !cursor;
      render(element, !element.hidden && [
        h("h2", {}, "Pruned runs"),
        h("p", { class: "hint" }, "Their schedules have taken these off the list of crawls. Their captures are still in the collection."),
        damaged.length > 0 && h("p", { role: "alert" }, `The records of these runs are damaged. Tell the operator: ${damaged.join(", ")}`),
        crawls.length > 0 && table(columns, crawls, (run) => run.id),
        h("nav", { class: "pages", "aria-label": "Pages of pruned runs" }, cursor && turnTo("Newest", ""), next && turnTo("Older", next)),
      ]);
    },
  });
  return element;
}

function move({ id }, changed) {
  const submit = (read) => order("PATCH", path`/v1/crawls/${id}`, { body: { collection: read.text("collection") } }).then(changed);
  dialog({ title: "Move this run?", verb: "Move run", submit },
    field("To the collection", h("input", { name: "collection", required: true, maxlength: 100, spellcheck: "false" }),
      "Give its name. The run’s captures leave this collection, and links to them here stop working."));
}

function erase({ id }, changed) {
  const submit = () => order("DELETE", path`/v1/crawls/${id}`).then(changed);
  dialog({ title: "Erase this run?", verb: "Erase run", danger: true, submit },
    h("p", {}, "Its captures leave the collection for good. They may be the only copies of some pages."));
}
