// One crawl: how it is going, and what its owner can do about it.

import { call, path, poll } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { activityCards, chooseDownload, download, skipCard } from "./outputs.js";
import { editCrawl } from "./settings.js";
import { card, chart, dialog, facts, failure, field, form, goal, hasEnded, progressBar, stateBadge, stats, titleOf } from "./widgets.js";

const historyMs = 5 * 60_000;
// Counts move in steps, one for each commit, so a rate needs several of them.
const rateWindowMs = 20_000;
const seedsShown = 10;

export function crawlPage(main, { me, id, signal }) {
  const url = path`/v1/crawls/${id}`;
  const [top, charts, details, exclusions] = [h("div"), h("div", { class: "columns" }), h("div", { class: "stack" }), h("div")];
  const alert = h("p", { class: "error", role: "alert" });
  const leftOut = h("div");
  const history = [];
  let crawl;

  // act runs what a button asks for, and shows its outcome.
  const act = (action) => async () => {
    alert.textContent = "";
    await action().catch((problem) => { alert.textContent = problem.message; });
    refresh();
  };
  // The list is read afresh, so as not to undo what someone else has just added.
  const exclude = async (edit) => {
    const { scope } = await call("GET", url);
    await call("PATCH", url, { body: { scope: { exclude: edit(scope.exclude) } } });
  };
  const actions = {
    suspend: act(() => call("POST", `${url}/suspend`)),
    resume: act(() => call("POST", `${url}/resume`)),
    download: act(() => download(id, "warc")),
    edit: () => editCrawl(crawl, me, refresh),
    cancel: () => dialog(
      { title: "Cancel this crawl?", verb: "Cancel the crawl", danger: true, submit: () => call("POST", `${url}/cancel`).then(refresh) },
      h("p", {}, "What it has saved stays, but it can never be resumed. To stop it only for a while, suspend it.")),
    remove: () => dialog(
      { title: "Delete this crawl?", verb: "Delete for good", danger: true, submit: () => call("DELETE", url).then(() => { location.hash = "/"; }) },
      h("p", {}, `Its archive of ${format.plural(crawl.progress.saved, "page")} is deleted too. Download it first if you need it.`)),
    unexclude: (pattern) => act(() => exclude((list) => list.filter((each) => each !== pattern))),
  };

  const pattern = h("input", { name: "scope.exclude", required: true, placeholder: "/calendar/", spellcheck: "false", autocapitalize: "off" });
  const excludeForm = form(async (read) => {
    await exclude((list) => [...new Set([...list, read.text("scope.exclude")])]);
    pattern.value = "";
    refresh();
  }, h("div", { class: "inline" },
    field("Leave out URLs that match", pattern, "A regular expression (RE2). Queued URLs that match count as failed."),
    h("button", {}, "Exclude")));
  const layout = [top, alert, charts, activityCards(id, signal),
    h("div", { class: "columns" }, h("div", { class: "stack" }, card("Exclusions", exclusions, excludeForm), leftOut), details)];

  const refresh = poll({
    url: () => url,
    everyMs: 1000,
    signal,
    fail: (problem) => main.replaceChildren(failure(problem)),
    show(latest) {
      if (!crawl) main.replaceChildren(...layout);
      crawl = latest;
      record(history, crawl, Date.now());
      document.title = `${titleOf(crawl)} · fairshare`;
      excludeForm.hidden = hasEnded(crawl);
      render(top, header(crawl, me, actions), overview(crawl, history.at(-1)));
      render(charts, crawl.state === "running" && chartCards(history));
      render(exclusions, exclusionList(crawl, actions));
      render(leftOut, skipCard(crawl));
      render(details, settingsCard(crawl, actions), seedCard(crawl));
    },
  });
}

function record(history, crawl, at) {
  const done = crawl.progress.saved + crawl.progress.failed;
  const base = history.findLast((sample) => at - sample.at >= rateWindowMs) ?? history[0];
  const rate = base && at - base.at >= 900 ? (1000 * (done - base.done)) / (at - base.at) : null;
  const left = goal(crawl) - done;
  history.push({ at, done, left, rate, growing: left > base?.left, ...crawl.standing });
  while (at - history[0].at > historyMs) history.shift();
}

function header(crawl, me, actions) {
  const stopped = crawl.state === "suspended" || crawl.state === "paused";
  const button = (key, label, onclick, attributes) => h("button", { "data-key": key, onclick, ...attributes }, label);
  return h("div", { class: "heading" },
    h("div", {},
      h("h1", {}, titleOf(crawl)),
      h("p", { class: "byline" }, stateBadge(crawl), h("code", {}, crawl.id), me.operator && h("span", {}, crawl.tenant))),
    h("div", { class: "actions" },
      !hasEnded(crawl) && (stopped ? button("run", "Resume", actions.resume, { class: "primary" }) : button("run", "Suspend", actions.suspend)),
      button("download", "Download WARC", actions.download, { class: hasEnded(crawl) && "primary" }),
      button("formats", "Other formats…", () => chooseDownload(crawl.id)),
      h("a", { "data-key": "report", class: "button", href: `#${path`/crawls/${crawl.id}/report`}` }, "Report"),
      hasEnded(crawl) ? button("delete", "Delete", actions.remove, { class: "danger" }) : button("cancel", "Cancel", actions.cancel, { class: "danger" })));
}

// timeLeft is a lower bound, since pending pages will find more. While they find more
// than are fetched, even that would mislead.
function timeLeft({ left, rate, growing }) {
  if (!(rate > 0)) return "–";
  return growing ? "growing" : `≥ ${format.duration(Math.ceil(left / rate))}`;
}

function overview(crawl, latest) {
  const { saved, failed, bytes } = crawl.progress;
  const running = crawl.state === "running";
  const took = crawl.started_at && crawl.finished_at && (new Date(crawl.finished_at) - new Date(crawl.started_at)) / 1000;
  return h("section", { class: "card", "aria-label": "Progress" },
    stats(
      ["Saved", format.count(saved)],
      ["Failed", format.count(failed)],
      [hasEnded(crawl) ? "Not fetched" : "Pending", format.count(crawl.pending)],
      ["Size", format.bytes(bytes)],
      running && ["Pages a second", latest.rate == null ? "–" : format.decimal(latest.rate)],
      running && ["Time left", timeLeft(latest)],
      took != null && ["Took", format.duration(took)]),
    progressBar(crawl),
    h("p", { class: crawl.state === "paused" || (hasEnded(crawl) && saved === 0) ? "notice" : "verdict" },
      running && h("strong", {}, "What limits it now: "), crawl.limited_by || ending(crawl)));
}

function ending(crawl) {
  if (crawl.state === "cancelled") return "It was cancelled. What it had saved is in the archive.";
  if (crawl.progress.saved === 0) return "It saved nothing. “Left out”, below, says why.";
  if (crawl.reason === "max_pages") return "It finished on reaching its limit of pages.";
  return "It finished: every URL in scope was saved or has failed.";
}

const chartCards = (history) => [
  card("Speed", chart(history.filter((s) => s.rate != null), [{ label: "pages a second", class: "first", value: (s) => s.rate }], "pages/s")),
  card("Share of the cluster", chart(history, [
    { label: "slots owed", class: "second", value: (s) => s.share },
    { label: "in use", class: "first", value: (s) => s.slots_in_use },
  ], "slots")),
];

function exclusionList(crawl, actions) {
  if (crawl.scope.exclude.length === 0) return h("p", { class: "hint" }, "Nothing is excluded.");
  return h("ul", { class: "patterns" }, crawl.scope.exclude.map((pattern) => h("li", {},
    h("code", {}, pattern),
    !hasEnded(crawl) && h("button", { class: "quiet", "aria-label": `Stop excluding ${pattern}`, onclick: actions.unexclude(pattern) }, "Remove"))));
}

function settingsCard(crawl, actions) {
  const { scope, limits, politeness } = crawl;
  return card("Settings",
    facts(
      ["Scope", format.scopes[scope.kind]],
      scope.include.length > 0 && ["Also follows", scope.include.map((pattern) => h("code", {}, pattern))],
      ["Depth", `${format.plural(scope.max_depth, "link")}, ${scope.embeds ? "with" : "without"} embeds`],
      ["Politeness", `${format.plural(politeness.connections, "connection")}, ${politeness.delay_ms / 1000} s of rest`],
      ["robots.txt", politeness.robots === "obey" ? "obeyed" : "ignored"],
      ["Weight", format.count(crawl.weight)],
      limits.max_pages != null && ["Most pages", format.count(limits.max_pages)],
      limits.max_frontier != null && ["Most URLs pending", format.count(limits.max_frontier)],
      limits.max_slots != null && ["Most requests at once", format.count(limits.max_slots)],
      ["Created", format.date(crawl.created_at)],
      crawl.finished_at && ["Ended", format.date(crawl.finished_at)]),
    !hasEnded(crawl) && h("div", { class: "actions" }, h("button", { onclick: actions.edit }, "Change settings")));
}

// Seeds are text, not links: a link would lend a stranger's address our authority.
const seedCard = ({ seeds }) => card(format.plural(seeds.length, "seed"),
  h("ul", { class: "patterns" }, seeds.slice(0, seedsShown).map((seed) => h("li", {}, h("code", {}, seed)))),
  seeds.length > seedsShown && h("p", { class: "hint" }, `and ${format.count(seeds.length - seedsShown)} more`));
