// Downloading a collection, or a part of it, as one WACZ.

import { call, path } from "./api.js";
import { h } from "./dom.js";
import { dialog, field, row } from "./forms.js";

export function downloadCollection(name, tenant) {
  async function submit(read) {
    const chosen = new URLSearchParams(["site", "from", "to"].map((key) => [key, read.text(key)]).filter(([, value]) => value));
    const link = await call("POST", `${path`/v1/collections/${name}/download-link`}?${chosen}`, { tenant });
    h("a", { href: link.url, download: "" }).click();
  }
  dialog({ title: "Download this collection", verb: "Download the WACZ", submit },
    h("p", {}, "One WACZ file replays all of it elsewhere. It leaves out blocked captures, but has the crawls that were signed in. For a large collection, the download can take minutes to start."),
    field("Only this site", h("input", { name: "site", placeholder: "example.org", spellcheck: "false", autocapitalize: "off" }), "A domain, or the start of URLs. Its pages bring their pictures and styles from any host."),
    row(field("Saved from", h("input", { type: "date", name: "from" }), "Days are in UTC."), field("Saved up to", h("input", { type: "date", name: "to" }))));
}
