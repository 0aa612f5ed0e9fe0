// The deleted crawls whose room has not come back, and why.

import { may, order, path } from "./api.js";
import { h } from "./dom.js";
import * as format from "./format.js";
import { dialog } from "./forms.js";
import { rowAction, table } from "./widgets.js";

const reasons = {
  damage: "Damage hides whether it is needed",
  retry: "A retry includes it",
  schedule: "A schedule relies on it",
  running_crawl: "A running crawl may need it",
  needed: "Later crawls need part of it",
  unexamined: "It is being examined",
};

// The API's advice names a flag of the command line.
const adviceInWords = (advice) => advice.replace("delete this crawl again with --discard", "have an admin choose Discard");

const discard = (id, refresh) => dialog(
  { title: "Discard this crawl?", verb: "Discard for good", danger: true, submit: () => order("DELETE", `${path`/v1/crawls/${id}`}?discard=true`).then(refresh) },
  h("p", {}, "Its files are erased although damage hides whether an import needs them. That import may then lack pages."));

// heldCrawls takes use.held of GET /v1/me.
export function heldCrawls(held, me, refresh) {
  if (!held?.length) return null;
  const bytes = held.reduce((sum, crawl) => sum + crawl.bytes, 0);
  return [
    h("h2", {}, `Deleted, but still stored: ${format.plural(held.length, "crawl")}, ${format.bytes(bytes)}`),
    table([
      { label: "Deleted crawl", cell: (c) => h("code", {}, c.crawl) },
      { label: "Size", class: "number", cell: (c) => format.bytes(c.bytes) },
      { label: "Why it stays", class: "wraps", cell: (c) => [reasons[c.reason] ?? c.reason, h("small", {}, adviceInWords(c.advice))] },
      may(me, "admin") && held.some((c) => c.reason === "damage")
        && { label: "Actions", class: "tools", cell: (c) => c.reason === "damage" && rowAction("Discard", c.crawl, () => discard(c.crawl, refresh)) },
    ], held, (c) => c.crawl),
  ];
}
