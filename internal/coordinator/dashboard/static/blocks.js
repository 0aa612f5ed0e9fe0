// Blocks: takedowns from all of a tenant's published collections.

import { call, create, may, order, ownerOf, path } from "./api.js";
import { blocksNear, withScheme } from "./captures.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { dialog, field, row, select } from "./forms.js";
import { directory, empty, rowAction } from "./widgets.js";

const matches = { exact: "Only this URL", prefix: "URLs that begin with it", host: "Its whole host", domain: "Its host, with all subdomains" };
const day = (text) => text.replace(/^(\d{4})(\d\d)(\d\d)(000000|235959)?$/, "$1-$2-$3");
const period = ({ from, to }) => [from && `from ${day(from)}`, to && `up to ${day(to)}`].filter(Boolean).join(" ") || "all";

export function blocksPage(main, { me, query, signal }) {
  let all = [];
  const covered = h("div", { role: "status" });
  const showCoverage = (block) => render(covered, coverageOf(block), lookalikesOf(block, may(me, "admin") && ((url) => addBlock({ url, tenant: ownerOf(block, me) }, () => { count(block.id); refresh(); }))));
  const count = (id) => call("GET", path`/v1/blocks/${id}`).then(showCoverage, (problem) => render(covered, h("p", { class: "error" }, problem.message)));
  const refresh = directory(main, {
    title: "Blocks",
    add: may(me, "admin") && { label: "Add block", open: () => addBlock({}, (block) => { showCoverage(block); refresh(); }) },
    url: "/v1/blocks", signal,
    rowsOf: (body) => (all = body.blocks.reverse()),
    nameOf: (block) => `${block.url} ${block.reason} ${block.id}`,
    whenEmpty: () => empty("Nothing is blocked", h("p", {}, "A block takes pages out of all your published collections, and leaves them in the archive.")),
    columns: [
      { label: "URL", class: "lead", cell: (block) => [h("span", { title: block.url }, block.url), h("small", {}, matches[block.match])] },
      me.operator && { label: "Tenant", class: "tenant", cell: (block) => block.tenant },
      { label: "Dates", class: "wraps", cell: period },
      { label: "Reason", class: "wraps", cell: (block) => [block.reason, h("small", {}, `${block.created_by}, ${format.day(block.created_at)}`)] },
      { label: "Actions", class: "tools", cell: (block) => [
        rowAction("Count", block.url, () => count(block.id)),
        may(me, "admin") && rowAction("Lift", block.url, () => liftBlock(block, all, me, () => { render(covered); refresh(); })),
      ] },
    ],
  });
  main.firstChild.after(covered);
  if (query.has("made")) count(query.get("made"));
}

function coverageOf({ url, captures, counted_all, examples }) {
  if (counted_all && captures === 0) {
    return h("p", { class: "notice" }, `The block of ${url} covers no capture in your collections. Check its URL, what it blocks, and its dates. It will cover later captures that fit.`);
  }
  const count = `${counted_all ? "" : "at least "}${format.count(captures)} ${captures === 1 ? "capture" : "captures"}`;
  return h("section", { class: "card" }, h("p", {}, `The block of ${url} covers ${count}${examples.length > 0 ? ". The first URLs are:" : "."}`),
    h("ul", { class: "patterns" }, examples.map((example) => h("li", {}, h("code", {}, example)))));
}

function lookalikesOf({ lookalikes = [], lookalike_count, may_have_more_lookalikes }, block) {
  return (lookalikes.length > 0 || may_have_more_lookalikes) && h("section", { class: "card" },
    lookalikes.length > 0 && h("p", { class: "notice" }, `Still not blocked: ${format.plural(lookalike_count, "URL")} that may show the same. Look at these, and block those that do.`),
    h("ul", { class: "patterns" }, lookalikes.map((url) => h("li", {}, h("code", {}, url), block && rowAction("Block too…", url, () => block(url))))),
    may_have_more_lookalikes && h("p", {}, "Not all captures of its domain were compared. Search for the page’s words, to find it at other addresses."));
}

export function addBlock({ url, tenant }, changed = ({ id }) => { location.hash = path`/blocks?made=${id}`; }) {
  async function submit(read) {
    const body = { url: withScheme(read.text("url")), from: read.text("from") || null, to: read.text("to") || null, reason: read.text("reason") };
    changed(await create("/v1/blocks", { body: { ...body, ...read.changes((each) => ({ match: each.text("match") })) }, tenant }));
  }
  dialog({ title: "Keep pages from the public", verb: "Block", submit },
    field("URL", h("input", { name: "url", value: url, required: true, spellcheck: "false" }), "Its links stop working within two seconds. The archive stays as it is."),
    row(
      field("What to block", select("match", matches, "exact")),
      field("Captured from", h("input", { type: "date", name: "from" }), "In UTC. Leave both empty for all."),
      field("Up to", h("input", { type: "date", name: "to" }))),
    field("Reason", h("input", { name: "reason", maxlength: 1000 }), "For your own records. The public is not shown it."));
}

function liftBlock(block, all, me, changed) {
  const others = blocksNear(block.url, all.filter(({ id, tenant }) => id !== block.id && tenant === block.tenant));
  const submit = () => order("DELETE", path`/v1/blocks/${block.id}`, { tenant: ownerOf(block, me) }).then(changed);
  dialog({ title: "Lift this block?", verb: "Lift block", danger: true, submit },
    h("p", {}, others ? `Whatever another block covers of ${block.url} stays hidden. These remain at that site:` : `${block.url} becomes public again.`), others);
}
