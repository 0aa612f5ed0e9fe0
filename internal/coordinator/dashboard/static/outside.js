// The hosts that a crawl has left out, and adding them.

import { create, path } from "./api.js";
import { h } from "./dom.js";
import * as format from "./format.js";
import { dialog } from "./forms.js";
import { settings } from "./settings.js";
import { card, hasEnded } from "./widgets.js";

const hostOf = (url) => url.split("/")[2];

// outsideCard returns a function that lists them.
export function outsideCard() {
  const added = new Set(); // The crawl keeps them in its list, since the links that it has left out stay so.
  return (crawl, mayAdd) => crawl.outside_hosts && card("Hosts out of scope",
    h("p", { class: "hint" }, "Saved pages link to these hosts, and the crawl did not follow."),
    h("ul", { class: "patterns entries" }, crawl.outside_hosts.map(({ url, pages }) => h("li", { "data-key": url },
      h("code", { class: "wide" }, hostOf(url)),
      h("span", {}, `from ${format.plural(pages, "page")}`),
      added.has(url) ? h("span", {}, "added")
        : mayAdd && h("button", { class: "quiet", "aria-label": `Add ${hostOf(url)}`, onclick: () => add(crawl, url, added) }, "Add…")))));
}

function add(crawl, url, added) {
  if (hasEnded(crawl)) return location.assign(`#/new?${new URLSearchParams({ like: crawl.id, add: url })}`);
  const submit = () => create(path`/v1/crawls/${crawl.id}/seeds`, { body: { seeds: [url] } }).then(() => added.add(url));
  dialog({ title: `Add ${hostOf(url)} to this crawl?`, verb: "Add it", submit },
    h("p", {}, `${url} becomes a seed, with the scope “${settings["scope.kind"].options[crawl.scope.kind]}”. A seed cannot be taken back.`));
}
