// Two texts of a page, side by side.

import { mayAddTo } from "./api.js";
import { openLink } from "./captures.js";
import { ask, linkTo, placeOf, saveWatch, wordCounts } from "./changes.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { dialog, field, select } from "./forms.js";
import { given } from "./search.js";
import { failure } from "./widgets.js";

export async function diffPage(main, context) {
  const { me, query, signal } = context;
  const place = placeOf(context);
  const asked = Object.fromEntries(["url", "from", "to", "whole"].map((name) => [name, query.get(name)]));
  const [collection, diff] = await Promise.all([ask(place, "", signal), ask(place, `/diff?${given(asked)}`, signal)])
    .catch((problem) => (signal.aborted || render(main, failure(problem)), []));
  if (!diff || signal.aborted) return;

  const { within, ignore, sites } = collection.watch;
  const leavesOut = Boolean(within || ignore || sites);
  const retitled = Boolean(diff.before) && !diff.before.gone && !diff.after.gone && diff.before.title !== diff.after.title;
  const again = () => signal.aborted || diffPage(main, context);
  const onIgnore = mayAddTo(collection, me) && !asked.whole && diff.before && !diff.before.gone && !diff.after.gone && ((line) => ignoreLine(line, diff.url, place, again));
  const side = (label, text) => h("div", {}, h("strong", {}, label), " ", !text ? "The page had not been saved." : [
    text.link ? h("a", openLink(me, { collection: place.name, tenant: collection.tenant }, text.link), moment(text.ts)) : moment(text.ts),
    text.gone && " The page was gone.",
    retitled && h("p", { dir: "auto" }, `Title: ${text.title}`),
  ]);
  main.replaceChildren(
    h("div", { class: "heading" },
      h("div", {}, h("h1", { dir: "auto" }, diff.after.title || diff.before?.title || diff.url), h("p", { class: "byline" }, h("code", {}, diff.url))),
      h("div", { class: "actions" },
        h("a", { class: "button", href: linkTo(place, "changes", { site: diff.url }) }, "Changes at this address"),
        h("a", { class: "button", href: linkTo(place, "changes") }, "All changes"))),
    h("p", { class: "counts" },
      diff.rows.some(({ kind }) => kind !== "same") ? ["Words: ", diff.words_added + diff.words_removed > 0 ? wordCounts(diff) : "none differ", "."] : "These two texts do not differ.",
      leavesOut && (asked.whole
        ? [" This is all the text. ", h("a", { href: linkTo(place, "diff", { ...asked, whole: null }) }, "Show only what counts")]
        : [" Text that does not count is left out. ", h("a", { href: linkTo(place, "diff", { ...asked, from: diff.before?.ts, to: diff.after.ts, whole: true }) }, "Show all the text")])),
    h("section", { class: "card flush diff", "aria-label": "The two texts" },
      h("div", { class: "pair" }, side("Before", diff.before), side("After", diff.after)),
      blocksOf(diff.rows).map((block) => (block.folded ? fold(block.rows) : block.rows.map((row) => pair(row, onIgnore))))));
}

const moment = (time) => format.captured(format.timestamp(new Date(time)));

// blocksOf folds the rows that are neither changed nor next to one that is.
function blocksOf(rows) {
  const blocks = [];
  for (const [i, row] of rows.entries()) {
    const folded = rows.slice(Math.max(i - 1, 0), i + 2).every(({ kind }) => kind === "same");
    if (blocks.at(-1)?.folded !== folded) blocks.push({ folded, rows: [] });
    blocks.at(-1).rows.push(row);
  }
  return blocks;
}

// A long page has thousands of such lines, so they are made only when someone looks.
const fold = (rows) => h("details", { ontoggle: ({ target }) => target.children.length > 1 || target.append(h("div", {}, rows.map((row) => pair(row)))) },
  h("summary", {}, `${format.plural(rows.length, "line")} without a change`));

// The two lines of a row need have nothing to do with each other. So each gets a button, unless one pattern finds both.
function pair(row, onIgnore) {
  const [before, after] = [row.before, row.after].map((spans) => spans.map(({ text }) => text).join(""));
  const button = (text, tag) => text && h("button", { class: `quiet ${tag}`, onclick: () => onIgnore(text) }, "Ignore this line");
  const line = (spans, tag) => h("p", { dir: "auto", class: tag }, spans.map(({ text, differs }) => (differs ? h(tag, {}, text) : text)));
  return h("div", { class: `pair ${row.kind}` }, line(row.before, "del"), line(row.after, "ins"),
    row.kind !== "same" && onIgnore && [patternLike(before) !== patternLike(after) && button(before, "del"), button(after, "ins")]);
}

// patternLike finds a line whatever its numbers, as api.IgnoreLike does.
function patternLike(line) {
  return `^${line.replace(/[\\.+*?()|[\]{}^$]/g, "\\$&").replace(/\d+/g, "\\d+")}$`;
}

function ignoreLine(line, url, place, changed) {
  const host = new URL(url).hostname.replace(/^www\./, "");
  async function submit(read) {
    const { watch } = await ask(place, "");
    const adding = (to) => ({ ...to, ignore: [...new Set([...to.ignore ?? [], read.exactly("watch.ignore")])] });
    await saveWatch(place, watch, read.text("where") ? { ...watch, sites: withSite(watch.sites ?? [], host, adding) } : adding(watch));
    changed();
  }
  dialog({ title: "Ignore this line", verb: "Ignore it", submit },
    h("p", { class: "notice", dir: "auto" }, line.replace(/(?<=^.{200}).+/su, "…")),
    h("p", {}, "Lines like this will not count as changes, whatever numbers they have. Nothing is deleted, and “What counts…” on the list of changes undoes this."),
    field("On", select("where", { [host]: `The pages of ${host}`, "": "All pages of the collection" }, host)),
    field("As a regular expression", h("input", { name: "watch.ignore", value: patternLike(line), required: true, spellcheck: "false" }),
      "If words vary too, such as the names of months, keep only the start: ^Last updated"));
}

// withSite changes the settings of all of a host's pages. Only the longest entry that fits a page applies to it. So each entry
// below the host changes too, and a new one begins as a copy of the entry above it.
function withSite(sites, host, change) {
  const parsed = ({ site }) => URL.parse(site.includes("://") ? site : `http://${site}`);
  const hostOf = (entry) => `.${parsed(entry)?.hostname.replace(/^www\./, "")}`;
  const [above] = sites.filter((entry) => !entry.match && parsed(entry)?.pathname === "/" && `.${host}`.endsWith(hostOf(entry))).sort((a, b) => hostOf(b).length - hostOf(a).length);
  const all = above && hostOf(above) === `.${host}` ? sites : [...sites, { ...above, site: host }];
  return all.map((entry) => (hostOf(entry).endsWith(`.${host}`) ? change(entry) : entry));
}
