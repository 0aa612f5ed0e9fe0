// One crawl: how it is going, and what its owner can do about it.

import { create, order, path, poll } from "./api.js";
import { findCard, outsideCard, view } from "./archive.js";
import { h, render } from "./dom.js";
import { exclusionCard } from "./exclusions.js";
import * as format from "./format.js";
import { activityCards, chooseDownload, download, skipCard } from "./outputs.js";
import { scheduleCrawl } from "./schedules.js";
import { editCrawl } from "./settings.js";
import { card, chart, dialog, facts, failure, goal, hasEnded, progressBar, shareSeries, speedSeries, stateBadge, stats, titleOf } from "./widgets.js";

// Counts move in steps, one for each commit, so a rate needs several of them.
const rateWindowMs = 20_000;
const seedsShown = 10;

export function crawlPage(main, { me, id, signal }) {
  const url = path`/v1/crawls/${id}`;
  const [head, top, charts, details] = [h("div"), h("div", { class: "stack" }), h("div", { class: "columns" }), h("div", { class: "stack" })];
  const alert = h("p", { class: "error", role: "alert" });
  const leftOut = h("div", { class: "stack" });
  const [exclusions, showExclusions] = exclusionCard(url, () => refresh(), signal);
  const showOutside = outsideCard();
  let history = [];
  let crawl;

  // act runs what a button asks for, unless that is still running, and shows its outcome.
  const act = (action, busy = false) => async () => {
    if (busy) return;
    busy = true;
    alert.textContent = "";
    await action().catch((problem) => { alert.textContent = problem.message; });
    busy = false;
    refresh();
  };
  const actions = {
    suspend: act(() => order("POST", `${url}/suspend`)),
    resume: act(() => order("POST", `${url}/resume`)),
    download: act(() => download(id, "warc")),
    view: act(() => view(me, id, frontPage(crawl))),
    edit: () => editCrawl(crawl, me, refresh),
    retry() {
      const unchecked = h("input", { type: "checkbox", name: "verify_tls" });
      const submit = () => create(`${url}/retry`, { body: unchecked.checked ? { verify_tls: false } : {}, timeoutMs: 600_000 })
        .then((made) => { location.hash = `/crawls/${made.id}`; });
      dialog({ title: "Retry what went wrong?", verb: "Start the retry", submit },
        h("p", {}, "A new crawl with the same settings fetches the URLs that failed, were cut short, or met a server that was failing or too busy, and the pages that only they link to."),
        crawl.warnings.some(({ code }) => code === "certificate_invalid") &&
          field("Send its secret headers although a certificate is not valid", unchecked, "Whoever intercepts the traffic can then read them."));
    },
    cancel: () => dialog(
      { title: "Cancel this crawl?", verb: "Cancel the crawl", danger: true, submit: () => order("POST", `${url}/cancel`).then(refresh) },
      h("p", {}, "What it has saved stays, but it can never be resumed. To stop it only for a while, suspend it.")),
    remove: () => dialog(
      { title: "Delete this crawl?", verb: "Delete for good", danger: true, submit: () => order("DELETE", url).then(() => { location.hash = "/"; }) },
      h("p", {}, whatGoes(crawl))),
  };

  const layout = [head, alert, top, charts, activityCards(id, signal),
    h("div", { class: "columns" }, h("div", { class: "stack" }, findCard(me, id), leftOut, exclusions), details)];

  const refresh = poll({
    url: () => url,
    everyMs: 1000,
    signal,
    fail: (problem) => main.replaceChildren(failure(problem)),
    show(latest) {
      if (!crawl) main.replaceChildren(...layout);
      crawl = latest;
      document.title = `${titleOf(crawl)} · fairshare`;
      render(head, header(crawl, me, actions));
      render(top, overview(crawl, pace(history), actions), retryNotice(crawl), retriedNotice(crawl), warningCard(crawl, actions));
      render(charts, crawl.state === "running" && chartCards(history));
      showExclusions(crawl);
      render(leftOut, showOutside(crawl), skipCard(crawl));
      render(details, settingsCard(crawl, actions), seedCard(crawl));
    },
  });
  poll({ url: () => `${url}/history`, everyMs: 2000, signal, fail() {}, show({ points }) { history = points; } });
}

function whatGoes({ progress, retry, retries }) {
  const pages = format.plural(progress.saved, "page");
  if (retries) return `Its archive of ${pages} stays as a part of its retry’s, and takes room until you delete that too.`;
  return `Its archive of ${pages} is deleted too${retry ? ", with those of earlier crawls that were kept only for this retry" : ""}, once no later crawl needs its pages. Download it first if you need it.`;
}

// frontPage is where a replay begins, if a crawl has only one such place.
function frontPage({ retry, seeds, seed_count, seed_saved }) {
  return retry ? retry.seeds?.length === 1 && retry.seeds[0] : seed_saved && seed_count === 1 && seeds[0];
}

// pace returns the URLs done and found in a second, lately.
function pace(history) {
  const recent = history.filter((point) => Date.parse(history.at(-1).at) - Date.parse(point.at) < rateWindowMs);
  const mean = (key) => recent.reduce((sum, point) => sum + point[key], 0) / recent.length;
  return recent.length > 0 ? { done: mean("done_per_second"), found: mean("found_per_second") } : {};
}

const isStopped = ({ state }) => state === "suspended" || state === "paused";

function header(crawl, me, actions) {
  const button = (key, label, onclick, attributes) => h("button", { "data-key": key, onclick, ...attributes }, label);
  return h("div", { class: "heading" },
    h("div", {},
      h("h1", {}, titleOf(crawl)),
      h("p", { class: "byline" }, stateBadge(crawl), h("code", {}, crawl.id), me.operator && h("span", {}, crawl.tenant),
        crawl.schedule && h("a", { href: "#/schedules" }, "made by a schedule"))),
    h("div", { class: "actions" },
      !hasEnded(crawl) && !isStopped(crawl) && button("suspend", "Suspend", actions.suspend),
      me.replay_url && crawl.progress.saved > 0 && button("view", "View", actions.view, { class: hasEnded(crawl) && "primary" }),
      button("download", "Download WARC", actions.download),
      button("formats", "Other formats…", () => chooseDownload(crawl.id, crawl.dedup_against || crawl.retry)),
      h("a", { "data-key": "report", class: "button", href: `#${path`/crawls/${crawl.id}/report`}` }, "Report"),
      !crawl.retry && button("schedule", "Schedule", () => scheduleCrawl(crawl, me)),
      hasEnded(crawl) ? button("delete", "Delete", actions.remove, { class: "danger" }) : button("cancel", "Cancel", actions.cancel, { class: "danger" })));
}

// timeLeft is a lower bound, since pending pages will find more. While they find more
// than are fetched, even that would mislead, unless a limit of pages sets the end.
function timeLeft(crawl, { done, found }) {
  if (!(done > 0)) return "–";
  const { saved, failed, discovered } = crawl.progress;
  const left = format.duration(Math.ceil((goal(crawl) - saved - failed) / done));
  if (goal(crawl) < discovered || found === 0) return `≈ ${left}`;
  return found > done ? "growing" : `≥ ${left}`;
}

function overview(crawl, rates, actions) {
  const { saved, failed, bytes } = crawl.progress;
  const running = crawl.state === "running";
  const took = crawl.started_at && crawl.finished_at && (new Date(crawl.finished_at) - new Date(crawl.started_at)) / 1000;
  return h("section", { class: "card", "aria-label": "Progress" },
    stats(
      ["Saved", format.count(saved)],
      ["Failed", format.count(failed)],
      [hasEnded(crawl) ? "Not fetched" : "Pending", format.count(crawl.pending)],
      ["Size", format.bytes(bytes)],
      running && ["Pages a second", rates.done == null ? "–" : format.decimal(rates.done)],
      running && ["Time left", timeLeft(crawl, rates)],
      took != null && ["Took", format.duration(took)]),
    progressBar(crawl),
    h("p", { class: crawl.state === "paused" || (hasEnded(crawl) && !crawl.seed_saved) ? "notice" : "verdict" },
      running && h("strong", {}, "What limits it now: "), crawl.limited_by || ending(crawl)),
    // It is far from Suspend, so that no second click or key that was meant for one reaches the other.
    isStopped(crawl) && h("div", { class: "actions" }, h("button", { class: "primary", onclick: actions.resume }, "Resume")));
}

function ending(crawl) {
  if (crawl.state === "cancelled") return "It was cancelled. What it had saved is in the archive.";
  if (!crawl.seed_saved) return "It could not save any of its seeds. The warnings below say why.";
  if (crawl.reason === "max_pages") return "It finished on reaching its limit of pages.";
  if (crawl.reason === "max_bytes") return "It finished on reaching its limit of size.";
  if (crawl.reason === "max_seconds") return "It finished on reaching its limit of time.";
  return crawl.warnings.length > 0 ? "It finished, but the archive lacks what the warnings below describe." : "It finished, with no warnings.";
}

const retryNotice = ({ retry }) => retry && h("p", { class: "notice" },
  "This crawl fetches what ", h("a", { href: `#${path`/crawls/${retry.of.at(-1)}`}` }, "an earlier one"), " missed, and counts only that. ",
  "View and the downloads have the pages of both, even if the earlier one is deleted.");

const retriedNotice = ({ retries }) => retries && h("p", { class: "notice" },
  "This crawl has been retried. For all the pages, view or download ",
  retries.length > 1 ? "one of its retries: " : "its retry: ", retries.map((id, i) => [i > 0 && ", ", crawlLink(id)]), ".");

const warningCard = (crawl, actions) => crawl.warnings.length > 0 && card("Warnings",
  h("ul", { class: "warnings" }, crawl.warnings.map(({ code, count, example, advice }) => h("li", { "data-key": code },
    h("strong", {}, `${format.warning(code)}: ${format.count(count)}`),
    h("code", {}, example),
    h("p", { class: "hint" }, advice)))),
  hasEnded(crawl) && h("div", { class: "actions" }, h("button", { onclick: actions.retry }, "Retry…")));

const chartCards = (history) => [
  card("Speed", chart(history, speedSeries, "URLs/s")),
  card("Share of the cluster", chart(history, shareSeries("owed"), "slots")),
];

const crawlLink = (id) => h("a", { href: `#${path`/crawls/${id}`}` }, id);

function settingsCard(crawl, actions) {
  const { scope, limits, politeness } = crawl;
  return card("Settings",
    facts(
      crawl.dedup_against && ["Stores only changes since", crawlLink(crawl.dedup_against)],
      ["Scope", format.scopes[scope.kind]],
      scope.include.length > 0 && ["Also follows", scope.include.map((pattern) => h("code", {}, pattern))],
      ["Depth", `${scope.max_depth == null ? "No limit" : format.plural(scope.max_depth, "link")}, ${scope.embeds ? "with" : "without"} embeds`],
      ["Politeness", `${format.plural(politeness.connections, "connection")}, ${politeness.delay_ms / 1000} s between pages, rests from ${politeness.embed_delay_ms / 1000} s`],
      ["robots.txt", { obey: "obeyed", links: "obeyed, except for embeds", ignore: "ignored" }[politeness.robots]],
      scope.try_sitemap && ["Also tries", "/sitemap.xml"],
      politeness.nofollow === "ignore" && ["nofollow", "ignored"],
      ["Cookies", format.cookies[crawl.cookies ?? "all"]],
      ["Scripts are run", format.renders[crawl.render ?? "off"]],
      ["Weight", format.count(crawl.weight)],
      limits.max_pages != null && ["Most pages", format.count(limits.max_pages)],
      limits.max_bytes != null && ["Largest size", format.bytes(limits.max_bytes)],
      limits.max_seconds != null && ["Longest time", format.duration(limits.max_seconds)],
      limits.max_pages_per_host != null && ["Most pages of each host", format.count(limits.max_pages_per_host)],
      limits.max_bytes_per_host != null && ["Largest size of each host", format.bytes(limits.max_bytes_per_host)],
      limits.max_pages_per_domain != null && ["Most pages of each domain", format.count(limits.max_pages_per_domain)],
      limits.max_bytes_per_domain != null && ["Largest size of each domain", format.bytes(limits.max_bytes_per_domain)],
      limits.max_frontier != null && ["Most URLs pending", format.count(limits.max_frontier)],
      limits.max_slots != null && ["Most requests at once", format.count(limits.max_slots)],
      limits.host_patience_s > 0 && ["Patience with a failing host", format.duration(limits.host_patience_s)],
      limits.embed_wait_s != null && ["Longest wait for embeds", format.duration(limits.embed_wait_s)],
      limits.fetch_timeout_ms != null && ["Longest fetch", format.duration(limits.fetch_timeout_ms / 1000)],
      ["Created", format.date(crawl.created_at)],
      crawl.finished_at && ["Ended", format.date(crawl.finished_at)]),
    !hasEnded(crawl) && h("div", { class: "actions" }, h("button", { onclick: actions.edit }, "Change settings")));
}

// Seeds are text, not links: a link would lend a stranger's address our authority.
const seedCard = ({ seeds, seed_count }) => card(format.plural(seed_count, "seed"),
  h("ul", { class: "patterns" }, seeds.slice(0, seedsShown).map((seed) => h("li", {}, h("code", {}, seed)))),
  seed_count > Math.min(seeds.length, seedsShown) &&
    h("p", { class: "hint" }, `and ${format.count(seed_count - Math.min(seeds.length, seedsShown))} more`));
