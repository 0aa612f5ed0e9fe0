// Searching the text of one collection, or of all. The address holds the whole search, so it can be bookmarked, and Back works.

import { call, path } from "./api.js";
import { openLink } from "./captures.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { field, form, more, row, select } from "./forms.js";
import { collectionLink, crawlLink, empty, heading } from "./widgets.js";

const filters = ["site", "from", "to", "type", "sort"];
const hitsShown = 20;
const wordsHint = "Finds pages that have all the words. You can also write \"a phrase\", flood*, flood OR storm, and -word to leave a word out.";

export const given = (values) => new URLSearchParams(Object.entries(values).filter(([, value]) => value));

const wordsField = (label, value, hint) => h("div", { class: "inline" },
  field(label, h("input", { type: "search", name: "q", value, required: true, maxlength: 1000, dir: "auto" }), hint), h("button", { class: "primary" }, "Search"));

// searchCard leads from a collection's page to a search of it.
export const searchCard = (collection, tenant, ...below) => h("section", { class: "card", "aria-label": "Search" },
  form((read) => { location.hash = `/search?${given({ q: read.text("q"), collection, tenant })}`; }, wordsField("Words in its pages and PDFs")), below);

export async function searchPage(main, { me, query, signal }) {
  const asked = Object.fromEntries(["q", "collection", "tenant", ...filters].map((name) => [name, query.get(name) ?? ""]));
  const results = h("div", { class: "stack", role: "status" });
  const where = select("collection", { "": "All collections", ...(asked.collection && { [asked.collection]: asked.collection }) }, asked.collection);
  const day = (name) => h("input", { type: "date", name, value: asked[name] });
  const narrowing = more("Narrow the search",
    row(field("Site", h("input", { name: "site", value: asked.site, placeholder: "example.org/news/", spellcheck: "false" })),
      field("Saved from", day("from")), field("Saved up to", day("to"), "Days are those of UTC."),
      field("Kind", select("type", { "": "Any", html: "Web pages", pdf: "PDFs", text: "Plain text" }, asked.type))));
  narrowing.open = ["site", "from", "to", "type"].some((name) => asked[name]);

  // A search that differs from the address goes there first, and is then submitted again, so that the form shows what is wrong with it.
  const element = form(async (read) => {
    const wanted = given({ ...asked, ...Object.fromEntries(["q", "collection", ...filters].map((name) => [name, read.text(name)])) });
    if (String(wanted) !== String(given(asked))) return void (location.hash = `/search?${wanted}`);
    const { collection, tenant, ...parameters } = asked;
    const url = `${collection ? path`/v1/collections/${collection}` : "/v1"}/search?${given({ ...parameters, limit: hitsShown, cursor: query.get("cursor") })}`;
    render(results, h("p", { class: "hint" }, "Searching…"));
    const found = await call("GET", url, { signal, tenant: (me.operator && tenant) || undefined, timeoutMs: 60_000 }).finally(() => render(results));
    render(results, hitList(found, { me, asked, before: Number(query.get("cursor") && query.get("after")) || 0 }));
  },
  wordsField("Words", asked.q, wordsHint),
  row(field("In", where), field("Order", select("sort", { "": "Best matches first", newest: "Newest first", oldest: "Oldest first" }, asked.sort))),
  narrowing);

  render(main, heading("Search"), h("div", { class: "card" }, element), results);
  if (asked.q) {
    document.title = `${asked.q} · Search · fairshare`;
    element.requestSubmit();
  } else {
    element.elements.q.focus();
  }
  const { collections } = await call("GET", "/v1/collections?limit=1000", { signal }).catch(() => ({ collections: [] })); // The choice is then shorter.
  for (const { name, title } of collections.filter(({ tenant }) => tenant === (asked.tenant || me.tenant))) {
    if (name === asked.collection) where.options[1].text = title || name;
    else where.add(h("option", { value: name }, title || name));
  }
}

// unindexedNotice says what an answer from the index may lack.
export function unindexedNotice(what, { unindexed_crawls, indexing_stopped = "a crawl is indexed soon after it has ended" }) {
  const why = `${format.capital(indexing_stopped)}.`.split(/(?<=\bcrawl )(\d\w{20})\b/i).map((part, i) => (i % 2 ? crawlLink(part) : part));
  return unindexed_crawls > 0 && h("p", { class: "notice" }, `${what} may be missing from ${format.plural(unindexed_crawls, "crawl")} that the index lacks. `, why);
}

function hitList(found, { me, asked, before }) {
  const { hits, total, next, unread_pages } = found;
  const link = (changes) => `#/search?${given({ ...asked, ...changes })}`;
  return [
    unindexedNotice("Hits", found),
    unread_pages > 0 && h("p", { class: "notice" }, `The text of ${format.plural(unread_pages, "page")} could not be read in full, so some words are missing from the index.`),
    hits.length === 0
      ? empty(before > 0 ? "No more hits" : "Nothing was found", h("p", {}, "Try fewer words, or a star for other endings, as in flood*. Blocked pages are never found, and nor are scans without a layer of text."))
      : h("section", { class: "card", "aria-label": "Hits" },
        h("h2", {}, hits.length < total && `${format.count(before + 1)} to ${format.count(before + hits.length)} of `, format.plural(total, "hit")),
        h("ul", { class: "hits" }, hits.map((hit) => entry(hit, me)))),
    h("nav", { class: "pages", "aria-label": "Pages" },
      before > 0 && h("a", { class: "button", href: link() }, "First hits"),
      next && h("a", { class: "button", href: link({ cursor: next, after: before + hits.length }) }, "Next hits")),
  ];
}

function entry(hit, me) {
  const title = hit.title || hit.url;
  const saved = [...new Set([hit.first, hit.last].map((time) => format.date(time)))].join(" to ");
  return h("li", {},
    h("h3", {}, h("bdi", {}, hit.link ? h("a", openLink(me, hit, hit.link), title) : title), hit.type === "pdf" && h("span", { class: "badge" }, "PDF")),
    h("code", {}, hit.url),
    h("p", { dir: "auto" }, marked(hit)),
    h("small", {}, `Saved ${saved} in `, collectionLink(hit, me), me.operator && ` of ${hit.tenant}`));
}

// The API counts code points, and JavaScript's strings do not.
function marked({ snippet, marks }) {
  const letters = [...snippet];
  const edges = [0, ...marks.flat(), letters.length];
  return edges.slice(1).map((end, i) => {
    const text = letters.slice(edges[i], end).join("");
    return i % 2 ? h("mark", {}, text) : text;
  });
}
