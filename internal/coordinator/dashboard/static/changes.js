// The changes to the texts of a collection's pages, and the settings that say what counts as one.

import { call, mayAddTo, order, path } from "./api.js";
import { showFailure } from "./captures.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { copyField, dialog, field, form, row, select, textarea } from "./forms.js";
import { given, unindexedNotice } from "./search.js";
import { collectionLink, empty, failure, table } from "./widgets.js";

const changesShown = 50;
const periods = { "": "All time", "1d": "The last day", "7d": "The last week", "30d": "The last 30 days" };
const kinds = { "": "All kinds", changed: "Changed pages", added: "New pages", gone: "Pages that are gone", back: "Pages that are back" };
const tones = { added: "running", changed: "finished", gone: "paused", back: "queued" };

// A place is a collection's name, and its tenant if the operator looks at it.
export const placeOf = ({ me, id, query }) => ({ name: id, tenant: (me.operator && query.get("tenant")) || undefined });
export const linkTo = ({ name, tenant }, page, parameters) => `#${path`/collections/${name}/${page}`}?${given({ ...parameters, tenant })}`.replace(/\?$/, "");
export const ask = ({ name, tenant }, rest, signal) => call("GET", path`/v1/collections/${name}` + rest, { tenant, signal, timeoutMs: 60_000 });

export const wordCounts = ({ words_added, words_removed }) =>
  [words_added > 0 && h("ins", {}, `${format.count(words_added)} added`), words_added > 0 && words_removed > 0 && ", ", words_removed > 0 && h("del", {}, `${format.count(words_removed)} removed`)];

export async function changesPage(main, context) {
  const { me, query, signal } = context;
  const place = placeOf(context);
  const asked = Object.fromEntries(["since", "kind", "site", "crawl"].map((name) => [name, query.get(name) ?? ""]));
  const collection = await ask(place, "", signal).catch((problem) => signal.aborted || render(main, failure(problem)));
  if (!collection || signal.aborted) return;

  const results = h("div", { class: "stack", role: "status" });
  async function list(cursor, earlier) {
    const part = await ask(place, `/changes?${given({ ...asked, cursor, limit: changesShown })}`, signal);
    const all = [...earlier, ...part.changes];
    if (part.changes.length === 0 && part.next) return list(part.next, all);
    function goOn({ target }) {
      target.disabled = true;
      list(part.next, all).catch((problem) => {
        target.disabled = false;
        results.append(h("p", { class: "error" }, problem.message));
      });
    }
    render(results,
      unindexedNotice("Changes", part),
      all.length > 0 ? changeTable(all, place) : empty("No changes", h("p", {}, Object.values(asked).some(Boolean) ? "None of its changes fits these choices."
        : "A change appears here when a later crawl finds a page with another text, a new page, or a page that is gone.")),
      part.next && h("nav", { class: "pages" }, h("button", { onclick: goOn }, "Older changes")));
  }
  const withAsked = (options, name) => select(name, { [asked[name]]: asked[name], ...options }, asked[name]);
  const filters = form(async (read) => {
    const wanted = { ...asked, since: read.text("since"), kind: read.text("kind"), site: read.text("site") };
    if (JSON.stringify(wanted) !== JSON.stringify(asked)) return void (location.hash = linkTo(place, "changes", wanted));
    render(results, h("p", { class: "hint" }, "Comparing…"));
    await list("", []).catch((problem) => (render(results), Promise.reject(problem)));
  }, h("div", { class: "inline" },
    field("Site", h("input", { name: "site", value: asked.site, placeholder: "example.org/news/", spellcheck: "false" })),
    field("Noticed in", withAsked(periods, "since")), field("Kind", withAsked(kinds, "kind")), h("button", {}, "Show")));

  render(main,
    h("div", { class: "heading" },
      h("div", {}, h("h1", {}, "Changes"), h("p", { class: "byline" }, collectionLink({ collection: place.name, tenant: collection.tenant }, me, collection.title),
        asked.crawl && h("a", { href: linkTo(place, "changes", { ...asked, crawl: "" }) }, "only of one crawl ✕"))),
      h("div", { class: "actions" },
        h("button", { onclick: () => showFeed(collection, asked) }, "Follow…"),
        mayAddTo(collection, me) && h("button", { onclick: () => editWatch(place, () => filters.requestSubmit()) }, "What counts…"))),
    h("div", { class: "card" }, filters), results,
    h("p", { class: "hint" }, "An edit is noticed only when a crawl fetches the page again. A watch of the news fetches each article once, unless you set its “Hours until a page is fetched again”."));
  filters.requestSubmit();
}

const changeTable = (changes, place) => table([
  { label: "Page", class: "lead", cell: (c) => [
    h("a", { href: linkTo(place, "diff", { url: c.url, from: c.before, to: c.after }), dir: "auto" }, c.title || c.url), h("small", {}, c.url),
  ] },
  { label: "Kind", cell: (c) => h("span", { class: `badge ${tones[c.kind]}` }, c.kind) },
  { label: "Words", class: "number counts", cell: wordCounts },
  { label: "Noticed", class: "number", cell: (c) => h("time", { datetime: c.after }, format.date(c.after)) },
], changes, (c) => `${c.after} ${c.url}`);

function showFeed({ name, public_url }, { kind, site }) {
  const feed = `/changes?${given({ format: "atom", kind, site })}`;
  dialog({ title: "Follow these changes", verb: "Done" },
    public_url
      ? copyField("Feed", public_url + feed, "Give this Atom feed to a feed reader. It needs no token, and has only what the public may see.")
      : copyField("Feed", location.origin + path`/v1/collections/${name}` + feed,
        "This collection has no public address, so your feed reader must sign in. Give it any user name, and a reader’s token as the password."),
    h("p", {}, "To tell another program at once, an admin can add a webhook for changed pages."));
}

// saveWatch replaces a collection's watch, unless someone else has changed that since it was read.
export const saveWatch = ({ name, tenant }, watch_was, watch) => order("PATCH", path`/v1/collections/${name}`, { tenant, body: { watch, watch_was } });

async function editWatch(place, changed) {
  const { watch } = await ask(place, "").catch((problem) => (showFailure(problem), {}));
  if (!watch) return;
  const sites = watch.sites ?? [];
  const fieldsOf = ({ within, ignore }, at, explained) => row(
    field("Only text within", h("input", { name: `${at}.within`, value: within, placeholder: explained ? "the whole page" : "as above", spellcheck: "false" }),
      explained && "A CSS selector, such as main or #article. A page that has no such part counts whole."),
    field("Lines to ignore", textarea(`${at}.ignore`, 3, ignore?.join("\n")), explained && "One regular expression on each line. “Ignore this line”, beside a change, writes one for you."));
  async function submit(read) {
    // A pattern may begin or end with a space, so its lines are not trimmed.
    const valuesAt = (at) => ({ within: read.text(`${at}.within`), ignore: read.exactly(`${at}.ignore`).split("\n").filter((line) => line.trim()) });
    const kept = sites.map(({ site, match }, i) => ({ site, match, ...valuesAt(`watch.sites[${i}]`) })).filter(({ within, ignore }) => within || ignore.length > 0);
    await saveWatch(place, watch, { ...valuesAt("watch"), sites: kept });
    changed();
  }
  dialog({ title: "What counts as a change", verb: "Save", submit },
    h("p", {}, "Only a page’s text counts. These settings also apply to earlier crawls, and delete nothing."),
    fieldsOf(watch, "watch", true),
    sites.map((site, i) => [h("strong", {}, `Also for ${site.match ? "the page " : ""}${site.site}`), fieldsOf(site, `watch.sites[${i}]`)]));
}
