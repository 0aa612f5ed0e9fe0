// A collection's sites: their list, and adding, changing, removing and crawling one.

import { call, create, may, mayAddTo, order, path, poll } from "./api.js";
import { lastServed, replaysCollections, showFailure, viewLatest } from "./captures.js";
import { h, render } from "./dom.js";
import { settingFields } from "./fields.js";
import * as format from "./format.js";
import { dialog, field, row, select } from "./forms.js";
import { metadataFields, textsOf } from "./metadata.js";
import { missingCounts } from "./problems.js";
import { inWords } from "./settings.js";
import { everyInWords, exportTable, frequencies, importTable, scopeInWords } from "./sitetable.js";
import { crawlLink, empty, failure, rowAction, stateBadge, table } from "./widgets.js";

const sitesShown = 25;

const titleOf = (site) => textsOf(site.metadata.title)[0] ?? site.url;

// sitesOf returns an element that keeps a page of a collection's sites up to date, and a function that takes the collection's latest state.
export function sitesOf(collection, { me, tenant }, signal) {
  const url = path`/v1/collections/${collection.name}/sites`;
  const [title, tools, list] = [h("h2"), h("div", { class: "actions" }), h("div", { class: "stack" })];
  const alert = h("p", { class: "error", role: "alert" });
  let cursors = [], page, starting;
  const search = h("input", { type: "search", id: "find-site", placeholder: "Find a site", maxlength: 256, oninput: () => { cursors = []; refresh(); } });
  const finder = h("div", { hidden: true }, h("label", { for: search.id, class: "unseen" }, "Find a site"), search);
  const missingOf = missingCounts(draw, signal);
  const place = { url, tenant, name: collection.name, changed: () => refresh() };
  const savedOf = savedPages(place, draw);

  function crawlNow(site) {
    alert.textContent = "";
    starting ??= create(url + path`/${site.id}/crawl`, { tenant })
      .then(({ id }) => { if (!signal.aborted) location.hash = path`/crawls/${id}`; }, (problem) => {
        Object.assign(alert, { textContent: `${titleOf(site)}: ${inWords(problem.message)}` }).scrollIntoView({ block: "nearest" });
      }).finally(() => { starting = null; });
  }
  const columns = () => [
    { label: "Site", class: "lead", cell: (site) => [
      h("span", { dir: "auto" }, titleOf(site)),
      h("small", { title: site.url }, site.listed ? "" : "Not listed · ", site.metadata.title && site.url),
      h("small", { dir: "auto", title: textsOf(site.metadata.description).join("\n") }, textsOf(site.metadata.description).join(" ")),
    ] },
    { label: "Crawls", cell: (site) => [
      everyInWords(site.every), site.paused && " (paused)", h("small", {}, scopeInWords(site.scope.kind)), site.next_run_at && h("small", {}, `next on ${format.day(site.next_run_at)}`),
    ] },
    { label: "Last capture", cell: (site) => lastCapture(site, savedOf(site), missingOf) },
    { label: "Actions", class: "tools", cell: (site) => [
      savedOf(site) && replaysCollections(me) && rowAction("View site", titleOf(site), () => viewLatest(me, collection, site.url).catch(showFailure)),
      mayAddTo(collection, me) && [
        rowAction("Crawl now", titleOf(site), () => crawlNow(site)),
        rowAction("Edit", titleOf(site), () => editSite(site, me, place).catch(showFailure)),
        may(me, "admin") && rowAction("Remove", titleOf(site), () => removeSite(site, place)),
      ],
    ] },
  ];

  const button = (label, onclick) => h("button", { "data-key": label, onclick }, label);
  const turn = (label, change) => button(label, () => { change(); refresh(); });
  function draw() {
    if (!page) return;
    const { sites, total, next } = page;
    title.textContent = total > 0 ? format.plural(total, "site") : "Sites";
    finder.hidden = total === 0;
    render(tools,
      mayAddTo(collection, me) && [button("Add a site", () => editSite(null, me, place).catch(showFailure)), button("Import a table", () => importTable(place, may(me, "admin")))],
      total > 0 && button("Export the table", () => exportTable(place).catch(showFailure)));
    render(list,
      total === 0 ? h("p", { class: "hint" }, "None yet. A site has its own description, scope and frequency, and the public pages open on the sites.")
        : sites.length > 0 ? table(columns(), sites, (site) => site.id) : empty("No site matches"),
      h("nav", { class: "pages", "aria-label": "Pages of sites" },
        cursors.length > 0 && turn("Previous sites", () => cursors.pop()), next && turn("Next sites", () => cursors.at(-1) === next || cursors.push(next))));
  }
  const refresh = poll({
    url: () => `${url}?${new URLSearchParams({ q: search.value, cursor: cursors.at(-1) ?? "", limit: sitesShown })}`, tenant, everyMs: 3000, signal,
    fail: (problem) => render(list, failure(problem)),
    show(latest) {
      page = latest;
      draw();
    },
  });
  const element = h("section", { class: "stack sites", "aria-label": "Sites" }, h("div", { class: "heading" }, title, h("div", { class: "actions" }, finder, tools)), alert, list);
  return [element, (latest) => {
    collection = latest;
    draw();
  }];
}

// A crawl may reach its collection's index a moment after it has ended.
const lookAgainMs = 15_000;

// savedPages returns a function that gives the crawl and the time of a site's last capture: null if it has none, and undefined until that is known.
// A run that single pages share is good if it has saved any of them. So unless it has finished without a warning, the archive is asked.
function savedPages(place, arrived) {
  const known = new Map();
  return ({ url, scope, last_crawl, last_good_crawl, last_good_at, state, problems, shared_crawl }) => {
    if (!last_good_at) return null;
    const isSure = last_crawl === last_good_crawl ? !shared_crawl || (state === "finished" && problems.length === 0) : scope.kind !== "page";
    if (isSure) return { crawl: last_good_crawl, at: last_good_at };
    const entry = known.get(url) ?? known.set(url, { asked: -Infinity }).get(url);
    if (performance.now() - entry.asked > lookAgainMs) {
      entry.asked = performance.now();
      lastServed(place, url).then((capture) => {
        entry.saved = capture ? { crawl: capture.crawl, at: capture.timestamp.replace(/(....)(..)(..)(..)(..)(..).*/, "$1-$2-$3T$4:$5:$6Z") } : null;
        arrived();
      }, () => {});
    }
    return entry.saved;
  };
}

// lastCapture has the date of the last capture, and what there is to say about the latest crawl.
function lastCapture({ last_crawl, last_good_crawl, last_run, state, pages, problems, shared_crawl }, saved, missingOf) {
  const isGood = last_crawl === last_good_crawl;
  const missing = last_good_crawl && isGood && !shared_crawl && missingOf(last_good_crawl);
  return [
    saved ? crawlLink(saved.crawl, format.day(saved.at)) : saved === null && "None yet",
    last_crawl && (isGood ? !shared_crawl && h("small", {}, format.plural(pages, "URL"))
      : h("div", {}, crawlLink(last_crawl, stateBadge({ state, seed_saved: false, progress: { saved: pages } })))),
    missing?.total > 0 && h("small", {}, crawlLink(missing.id, h("span", { class: "short" }, format.plural(missing.total, "missing file")))),
    problems.length > 0 && h("small", { class: "warned", title: problems.map(format.warning).join("\n") }, crawlLink(last_crawl, format.plural(problems.length, "warning")), shared_crawl && ", shared"),
    last_run && last_run.outcome !== "made" && h("small", { class: "warned", title: inWords(last_run.detail) }, `last run ${last_run.outcome}`),
  ];
}

const isOfSite = ({ path }) => /^(scope|limits|politeness)\./.test(path);

function everyFields(every) {
  const choice = select("every_choice", { ...frequencies, "": "Another time" }, every in frequencies ? every : "");
  const text = h("input", { name: "every", value: every, required: true, spellcheck: "false" });
  const other = Object.assign(field("That time", text, "Such as 15m or 6h, or a cron line in UTC."), { hidden: choice.value !== "" });
  choice.oninput = () => {
    other.hidden = choice.value !== "";
    text.value = choice.value || text.value;
  };
  return [field("How often", choice), other];
}

// editSite adds a site if it is given none.
async function editSite(site, me, { url, tenant, changed }) {
  const owner = await call("GET", "/v1/me", { tenant }); // Its limits bound the fields.
  const metadata = metadataFields(site?.metadata, { titled: true });
  const settings = settingFields(site ?? {}, { me: owner, tenant, edits: Boolean(site) }, isOfSite);
  const check = (label, name, checked, hint) => field(label, h("input", { type: "checkbox", name, checked }), hint);
  async function submit(read) {
    const own = read.changes((each) => ({ url: each.text("url"), every: each.text("every"), listed: each.checked("listed"), paused: each.checked("paused") }));
    const { metadata_was, ...described } = metadata.changes();
    const body = await settings.changes({ ...own, ...described });
    const was = site && { metadata_was, include_was: body.scope?.include && (site.scope.include ?? []), exclude_was: body.scope?.exclude && (site.scope.exclude ?? []) };
    await (site ? order("PATCH", url + path`/${site.id}`, { body: { ...body, ...was }, tenant }) : create(url, { body, tenant }));
    changed();
  }
  dialog({ title: site ? "Edit this site" : "Add a site", verb: site ? "Save" : "Add the site", submit },
    field("Its address", h("input", { name: "url", value: site?.url, required: true, placeholder: "https://example.org/", spellcheck: "false", autocapitalize: "off" })),
    row(everyFields(site?.every ?? "never"), settings.fields("scope.kind")),
    metadata.fields,
    check("List it on the public pages", "listed", site?.listed ?? true, "With its address and its description, once the collection is published. Its captures are public either way."),
    check("Pause its crawls", "paused", site?.paused ?? false),
    settings.others());
}

const removeSite = (site, { url, tenant, changed }) => dialog(
  { title: "Remove this site?", verb: "Remove the site", danger: true, submit: () => order("DELETE", url + path`/${site.id}`, { tenant }).then(changed) },
  h("p", {}, `${titleOf(site)} is crawled no more, and its description and settings are deleted. Its captures stay in the collection.`));
