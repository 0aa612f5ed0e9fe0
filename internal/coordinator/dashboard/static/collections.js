// Collections: their list, and the page of one, on which its pages and captures are found.

import { call, create, may, mayAddTo, order, path, poll } from "./api.js";
import { addBlock } from "./blocks.js";
import { captureActions, findCard, replaysCollections, showFailure, viewCollection } from "./captures.js";
import { linkTo } from "./changes.js";
import { h, render } from "./dom.js";
import { nameFor } from "./fields.js";
import * as format from "./format.js";
import { copyField, dialog, field, form, row, select } from "./forms.js";
import { importFiles, importsOf } from "./imports.js";
import { latestCrawls } from "./list.js";
import { metadataFacts, metadataFields } from "./metadata.js";
import { downloadCollection } from "./package.js";
import { prunedRuns } from "./pruned.js";
import { watchNews } from "./repeat.js";
import { searchCard } from "./search.js";
import { sitesOf } from "./sites.js";
import { card, collectionLink, directory, empty, facts, failure, stats } from "./widgets.js";

const pagesShown = 20;
const accesses = { private: "Private: only with a token", unlisted: "Unlisted: anyone who has a link", public: "Public: anyone" };
const indexings = { auto: "Yes, except for crawls of over ten million URLs", always: "Yes, of all crawls", off: "No" };
const accessBadge = ({ access }) => h("span", { class: `badge ${access}` }, access);
const period = ({ first, last }) => (first ? [...new Set([first, last].map(format.day))].join(" to ") : "–");

export function collectionsPage(main, { me, query, signal }) {
  directory(main, {
    title: "Collections",
    add: may(me, "curator") && { label: "New collection", open: () => editCollection(null, { me }, ({ name }) => { location.hash = path`/collections/${name}`; }) },
    url: "/v1/collections", query, signal,
    rowsOf: (body) => body.collections,
    nameOf: (c) => `${c.title} ${c.name} ${c.tenant}`,
    whenEmpty: () => empty("No collections yet", h("p", {}, "A collection gathers crawls, so that you can find every capture of a page, publish them, and cite them.")),
    columns: [
      { label: "Collection", class: "lead", cell: (c) => [collectionLink({ collection: c.name, tenant: c.tenant }, me, c.title), h("small", {}, c.name)] },
      me.operator && { label: "Tenant", class: "tenant", cell: (c) => c.tenant },
      { label: "Access", cell: accessBadge },
      { label: "Crawls", class: "number", cell: (c) => format.count(c.crawls) },
      { label: "Size", class: "number", cell: (c) => format.bytes(c.bytes) },
      { label: "Captured", class: "number", cell: period },
    ],
  });
}

export function collectionPage(main, { me, id: name, query, signal }) {
  const [url, tenant] = [path`/v1/collections/${name}`, (me.operator && query.get("tenant")) || undefined];
  const [head, about] = [h("div"), h("div")];
  let collection, sites, showSites;
  const actionsOf = (capture) => [
    captureActions(me, collection, capture),
    may(me, "admin") && h("button", { type: "button", class: "quiet", "aria-label": `Block ${capture.url}`, onclick: () => addBlock({ url: capture.url, tenant }) }, "Block…"),
  ];
  const [captures, find] = findCard({ index: `${url}/cdx?output=cdxj`, tenant, actionsOf, lacks: "No crawl of this collection that has ended has saved that URL." });

  const refresh = poll({
    url: () => url, tenant, everyMs: 3000, signal,
    fail: (problem) => main.replaceChildren(failure(problem)),
    show(latest) {
      const before = collection;
      collection = latest;
      const own = { collection: name, tenant: latest.tenant };
      if (!before) [sites, showSites] = sitesOf(latest, { me, tenant }, signal);
      showSites(latest);
      if (!before) main.replaceChildren(head, about, sites,
        searchCard(name, tenant, h("p", {}, h("a", { href: linkTo({ name, tenant }, "changes") }, "See what has changed"))),
        h("div", { class: "columns" }, pages, captures), latestCrawls("Crawls", own, me, signal), prunedRuns(own, me, signal), importsOf(own, signal));
      if (!before || ["public_url", "crawls", "last"].some((key) => before[key] !== latest[key])) search();
      document.title = `${latest.title || name} · fairshare`;
      render(head, header(latest, { me, tenant }, refresh));
      render(about, h("section", { class: "card", "aria-label": "About" },
        stats(["Crawls", format.count(latest.crawls)], ["Size", format.bytes(latest.bytes)],
          latest.first && ["First capture", format.day(latest.first)], latest.last && ["Last capture", format.day(latest.last)]),
        facts(latest.public_url && ["Public address", h("a", { href: `${latest.public_url}/`, target: "_blank", rel: "noopener noreferrer" }, `${latest.public_url}/`)], ...metadataFacts(latest.metadata))));
    },
  });
  const [pages, search] = pagesCard(url, tenant, (page) => [
    captureActions(me, collection, page),
    h("button", { type: "button", class: "quiet", "aria-label": `All dates of ${page.url}`, onclick: () => find(page.url) }, "Dates"),
  ]);
}

function header(collection, context, changed) {
  const { me, tenant } = context;
  const button = (label, onclick, attributes) => h("button", { "data-key": label, onclick, ...attributes }, label);
  return h("div", { class: "heading" },
    h("div", {}, h("h1", {}, collection.title || collection.name),
      h("p", { class: "byline" }, accessBadge(collection), h("code", {}, collection.name), me.operator && h("span", {}, collection.tenant))),
    h("div", { class: "actions" },
      mayAddTo(collection, me) && [
        h("a", { class: "button primary", href: `#/new?${new URLSearchParams({ collection: collection.name, ...(tenant && { tenant }) })}` }, "New crawl"),
        button("Watch the news", () => watchNews(context, collection.name)),
        button("Import archives", () => importFiles(collection.name, tenant, changed)),
        button("Change", () => editCollection(collection, context, changed)),
      ],
      replaysCollections(me) && button("View", () => viewCollection(me, collection).catch(showFailure)),
      collection.first && button("Download…", () => downloadCollection(collection.name, tenant)),
      collection.public_url && button("Share", () => shareCollection(collection)),
      may(me, "admin") && button("Delete", () => deleteCollection(collection, tenant), { class: "danger" })));
}

// pagesCard returns an element, and a function that searches anew.
function pagesCard(url, tenant, actionsOf) {
  const results = h("div", { role: "status" });
  const entry = (page) => h("li", {},
    h("div", { class: "wide" }, page.title && h("strong", { dir: "auto" }, page.title), h("code", { title: page.url }, page.url), h("small", {}, format.captured(page.timestamp))),
    h("div", { class: "tools" }, actionsOf(page)));
  async function search(q, cursor, earlier) {
    const { pages, next } = await call("GET", `${url}/pages?${new URLSearchParams({ q, cursor, limit: pagesShown })}`, { tenant });
    const all = [...earlier, ...pages];
    const goOn = () => search(q, next, all).catch((problem) => render(results, h("p", { class: "error" }, problem.message)));
    render(results,
      all.length === 0 && h("p", { class: "hint" }, next ? "None among the newest." : q ? "No page has all of those words." : "A crawl’s pages appear here once it has ended."),
      h("ul", { class: "patterns entries" }, all.map(entry)),
      next && h("button", { type: "button", onclick: goOn }, "Older pages"));
  }
  const element = form((read) => search(read.text("q"), "", []),
    h("div", { class: "inline" }, field("Words in a title or a URL", h("input", { type: "search", name: "q", maxlength: 256 })), h("button", {}, "List")), results);
  return [card("Pages", element), () => element.requestSubmit()];
}

function editCollection(collection, { me, tenant }, changed) {
  const metadata = metadataFields(collection?.metadata);
  const name = h("input", { name: "name", required: true, maxlength: 100, spellcheck: "false", oninput: () => { title.oninput = null; } });
  const title = h("input", { name: "title", value: collection?.title, maxlength: 1000, oninput: () => { name.value = nameFor(title.value); } });
  async function submit(read) {
    const body = { ...read.changes((each) => ({ title: each.text("title"), access: each.text("access"), ...(collection && { search: each.text("search") }) })), ...metadata.changes() };
    changed(await (collection ? order("PATCH", path`/v1/collections/${collection.name}`, { body, tenant })
      : create("/v1/collections", { body: { name: read.text("name"), ...body } })));
  }
  dialog({ title: collection ? "Change this collection" : "New collection", verb: collection ? "Save" : "Make collection", submit },
    row(field("Title", title), !collection && field("Name", name, "Links contain it, so it never changes.")),
    field("Who can read it", select("access", may(me, "admin") ? accesses : { private: accesses.private }, collection?.access ?? "private"),
      may(me, "admin") ? "Blocked pages stay out of sight, and so do crawls that were signed in, until you release them." : "Only an admin can publish it."),
    collection && field("Index its text", select("search", indexings, collection.search), "Searches and the list of changes need the index. Turning it off deletes it."),
    metadata.fields);
}

const shareCollection = ({ public_url, name }) => dialog({ title: "Share this collection", verb: "Done" },
  copyField("Its public page", `${public_url}/`, "To cite one page, find it, and choose “Cite…”."),
  copyField("For pywb", `${name}: cdx+${public_url}/cdx`, "Put this line under “collections:” in its config.yaml."),
  copyField("For Memento clients", `${public_url}/timemap/link/`, "Add a URL, to get its TimeMap."));

function deleteCollection({ name, public_url }, tenant) {
  const url = path`/v1/collections/${name}`;
  const submit = (read) => order("DELETE", `${url}?erase_pruned=${read.checked("erase_pruned")}`, { tenant })
    .then(() => { location.hash = "/collections"; });
  dialog({ title: "Delete this collection?", verb: "Delete collection", danger: true, submit },
    h("p", {}, "Its listed crawls stay, in no collection.", public_url && " Every link to it that anyone has cited stops working."),
    field("Erase its pruned runs", h("input", { type: "checkbox", name: "erase_pruned" }),
      "A collection that has such runs is deleted only with them. They may have the only copies of older pages, so you may want to move them first."));
}
