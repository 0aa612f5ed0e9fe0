// One crawl: how it is going, and what its owner can do about it.

import { lookups, may, mayAddTo, order, ownerOf, path, poll } from "./api.js";
import { captureActions, findCard, frontPage, indexOfCrawl, share, view } from "./captures.js";
import { linkTo } from "./changes.js";
import { h, render } from "./dom.js";
import { exclusionCard } from "./exclusions.js";
import * as format from "./format.js";
import { dialog } from "./forms.js";
import { filesDone, filesOf } from "./imports.js";
import { metadataFacts } from "./metadata.js";
import { activityCards, chooseDownload, download, skipCard } from "./outputs.js";
import { outsideCard } from "./outside.js";
import { problemCard } from "./problems.js";
import { scheduleCrawl } from "./repeat.js";
import { inWords } from "./settings.js";
import { describeCrawl, editCrawl, retryCrawl } from "./submit.js";
import { seedCard, settingFacts } from "./summary.js";
import {
  card, chart, collectionLink, crawlLink, excluded, facts, failure, failures, goal, hasEnded, progressBar, shareSeries, speedSeries, stateBadge, stats, titleOf,
} from "./widgets.js";

// Counts move in steps, one for each commit, so a rate needs several of them.
const rateWindowMs = 20_000;

export function crawlPage(main, { me, id, signal }) {
  const url = path`/v1/crawls/${id}`;
  const [head, top, charts, details] = [h("div"), h("div", { class: "stack" }), h("div", { class: "columns" }), h("div", { class: "stack" })];
  const alert = h("p", { class: "error", role: "alert" });
  const leftOut = h("div", { class: "stack" });
  const [exclusions, showExclusions] = exclusionCard(url, () => refresh(), signal);
  const showOutside = outsideCard();
  let history = [];
  let crawl, collection;
  const collectionAt = lookups({ signal, arrived: draw });
  const reportAt = lookups({ signal, arrived: draw, isFinal: (report) => report.read_bytes === report.version });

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
    verify: act(() => order("POST", `${url}/verify`)),
    download: act(() => download(id, "warc")),
    view: act(async () => view(me, id, { url: await frontPage(crawl) })),
    share: act(() => share(me, crawl, collection)),
    schedule: act(() => scheduleCrawl(crawl, me)),
    edit: () => editCrawl(crawl, me, refresh),
    describe: () => describeCrawl(crawl, me, mayAddTo(collection, me), refresh),
    retry: () => retryCrawl(crawl, me),
    release: () => dialog(
      { title: "Release this crawl?", verb: "Release it", danger: true, submit: () => order("POST", `${url}/release`).then(refresh) },
      h("p", {}, "In a published collection, anyone can then read what it saw while signed in. That may include the account’s name, and pages that others pay for. Look at its replay first.")),
    withhold: act(() => order("DELETE", `${url}/release`)),
    cancel: () => dialog(
      { title: "Cancel this crawl?", verb: "Cancel the crawl", danger: true, submit: () => order("POST", `${url}/cancel`).then(refresh) },
      h("p", {}, "What it has saved stays, but it can never be resumed. To stop it only for a while, suspend it.")),
    remove: () => dialog(
      { title: "Delete this crawl?", verb: "Delete for good", danger: true, submit: () => order("DELETE", crawl.import ? path`/v1/imports/${id}` : url).then(() => { location.hash = "/"; }) },
      h("p", {}, whatGoes(crawl), collection && collection.access !== "private" && ` ${citedLinksEnd}`)),
  };

  const [find] = findCard({
    index: indexOfCrawl(id), lacks: "This crawl has not saved that URL. The crawl log names the URLs that failed.",
    actionsOf: (capture) => captureActions(me, hasEnded(crawl) ? collection : null, { ...capture, crawl: id }),
  });
  const [problems, showProblems] = problemCard(act, signal);
  const layout = [head, alert, top, problems, charts, activityCards(id, signal), h("div", { class: "columns" }, h("div", { class: "stack" }, find, leftOut, exclusions), details)];

  // offered has the actions that suit the crawl's state, and that the token's role allows.
  function offered() {
    const [ended, curates, admin, adds] = [hasEnded(crawl), may(me, "curator"), may(me, "admin"), mayAddTo(collection, me)];
    const hasPages = crawl.progress.saved > 0 || crawl.retry;
    const conditions = {
      suspend: curates && !ended && !isStopped(crawl), resume: adds && isStopped(crawl), cancel: adds && !ended, remove: admin && ended,
      download: true, view: me.replay_url && hasPages, share: hasPages, verify: curates && crawl.progress.saved > 0 && !crawl.fixity.verifying,
      schedule: curates, describe: curates, edit: adds && !ended, retry: adds && ended && needsRetry(crawl, () => reportAt(`${url}/report?top=100`)),
      release: admin && crawl.withheld, withhold: admin && !crawl.withheld && wasSignedIn(crawl),
    };
    if (crawl.import) Object.assign(conditions, { remove: admin, schedule: false, edit: false, retry: false });
    return Object.fromEntries(Object.entries(actions).filter(([name]) => conditions[name]));
  }

  function draw() {
    collection = crawl.collection ? collectionAt(path`/v1/collections/${crawl.collection}`, ownerOf(crawl, me)) : null;
    if (collection === undefined) return;
    if (!head.isConnected) main.replaceChildren(...(crawl.import ? [head, alert, top, filesOf(id, act, signal), h("div", { class: "columns" }, find, details)] : layout));
    const can = offered();
    document.title = `${titleOf(crawl)} · fairshare`;
    render(head, header(crawl, me, can));
    render(top, overview(crawl, pace(history), can), retryNotice(crawl), retriedNotice(crawl), warningCard(crawl, can));
    render(charts, crawl.state === "running" && chartCards(history));
    showProblems(crawl, mayAddTo(collection, me));
    showExclusions(crawl, Boolean(can.edit));
    render(leftOut, showOutside(crawl, mayAddTo(collection, me)), skipCard(crawl));
    render(details, aboutCard(crawl, collection, me, can), crawl.import ? card("Source", h("code", {}, crawl.seeds[0])) : [settingsCard(crawl, can), seedCard(crawl)]);
  }

  const refresh = poll({
    url: () => url,
    everyMs: 1000,
    signal,
    fail: (problem) => main.replaceChildren(failure(problem)),
    show(latest) {
      crawl = latest;
      draw();
    },
  });
  poll({ url: () => `${url}/history`, everyMs: 2000, signal, fail() {}, show({ points }) { history = points; } });
}

const citedLinksEnd = "Links to its pages that anyone has cited stop working, or lead to a capture of another date.";

function whatGoes({ progress, retry, retries, files }) {
  if (files) return "Its files and captures are deleted too. Revisits in other imports then no longer replay, if only this one has their originals. Download the files first if you need them.";
  const pages = format.plural(progress.saved, "page");
  if (retries) return `Its archive of ${pages} stays as a part of its retry’s, and takes room until you delete that too.`;
  if (retry) return `Besides its own ${pages}, it holds all those of the crawls that it retries. If they have been deleted, this is the only copy, and it goes too. Download it first if you need it.`;
  return `Its archive of ${pages} is deleted too, once no later crawl needs its pages. Download it first if you need it.`;
}

// needsRetry reports whether a retry would have a URL to fetch. Only the report has the statuses that may pass.
function needsRetry(crawl, report) {
  if (failures(crawl) > 0 || crawl.warnings.some(({ code }) => code === "truncated")) return true;
  return crawl.warnings.length > 0 && report()?.statuses.some(({ name, saved }) => saved > 0 && /^(403|408|425|429|5\d\d)$/.test(name));
}

// pace returns the URLs done and found in a second, lately.
function pace(history) {
  const recent = history.filter((point) => Date.parse(history.at(-1).at) - Date.parse(point.at) < rateWindowMs);
  const mean = (key) => recent.reduce((sum, point) => sum + point[key], 0) / recent.length;
  return recent.length > 0 ? { done: mean("done_per_second"), found: mean("found_per_second") } : {};
}

const isStopped = ({ state }) => state === "suspended" || state === "paused";

const button = (label, onclick, attributes) => onclick && h("button", { "data-key": label, onclick, ...attributes }, label);
const linkButton = (label, to) => h("a", { "data-key": label, class: "button", href: `#${to}` }, label);
const buttons = (...all) => all.some(Boolean) && h("div", { class: "actions" }, all);
const crawlAgain = (crawl, can) => hasEnded(crawl) && can.schedule && linkButton("Crawl again…", path`/new?like=${crawl.id}`);

function header(crawl, me, can) {
  const damaged = crawl.warnings.some(({ code }) => code === "damaged");
  return h("div", { class: "heading" },
    h("div", {},
      h("h1", {}, titleOf(crawl)),
      h("p", { class: "byline" }, stateBadge(crawl), h("code", {}, crawl.id), me.operator && h("span", {}, crawl.tenant),
        crawl.schedule && h("a", { href: `#${path`/schedules/${crawl.schedule}`}` }, "made by a schedule"))),
    buttons(
      button("Suspend", can.suspend),
      button("View", can.view, { class: hasEnded(crawl) && "primary" }),
      button("Share", can.share),
      button("Download WARC", can.download),
      button("Other formats…", () => chooseDownload(crawl.id, crawl.dedup_against || crawl.only_new || crawl.retry, damaged)),
      linkButton("Report", path`/crawls/${crawl.id}/report`),
      button("Schedule", can.schedule),
      button("Delete", can.remove, { class: "danger" }),
      button("Cancel", can.cancel, { class: "danger" })));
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

function overview(crawl, rates, can) {
  const { saved, bytes } = crawl.progress;
  const running = crawl.state === "running";
  const took = crawl.started_at && crawl.finished_at && (new Date(crawl.finished_at) - new Date(crawl.started_at)) / 1000;
  return h("section", { class: "card", "aria-label": "Progress" },
    crawl.files ? stats(["Files", filesDone(crawl)], ["Captures", format.count(saved)], ["Size", format.bytes(crawl.files.bytes)]) : stats(
      ["Saved", format.count(saved)],
      ["Failed", format.count(failures(crawl))],
      excluded(crawl) > 0 && ["Excluded", format.count(excluded(crawl))],
      [hasEnded(crawl) ? "Not fetched" : "Pending", format.count(crawl.pending)],
      ["Size", format.bytes(bytes)],
      running && ["Pages a second", rates.done == null ? "–" : format.decimal(rates.done)],
      running && ["Time left", timeLeft(crawl, rates)],
      took != null && ["Took", format.duration(took)]),
    progressBar(crawl),
    h("p", { class: crawl.state === "paused" || (hasEnded(crawl) && !crawl.seed_saved) ? "notice" : "verdict" },
      running && h("strong", {}, "What limits it now: "), inWords(crawl.limited_by) || ending(crawl)),
    // It is far from Suspend, so that no second click or key that was meant for one reaches the other.
    buttons(button("Resume", can.resume, { class: "primary" }), crawl.warnings.length === 0 && button("Retry…", can.retry)));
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
  "This crawl fetches what ", crawlLink(retry.of.at(-1), "an earlier one"), " missed, and counts only that. ",
  "View and the downloads have the pages of both, even if the earlier one is deleted.");

const retriedNotice = ({ retries }) => retries && h("p", { class: "notice" },
  "This crawl has been retried. For all the pages, view or download ",
  retries.length > 1 ? "one of its retries: " : "its retry: ", retries.map((id, i) => [i > 0 && ", ", crawlLink(id)]), ".");

const warningCard = (crawl, can) => crawl.warnings.length > 0 && card("Warnings",
  h("ul", { class: "warnings" }, crawl.warnings.map(({ code, count, example, advice, exclude }) => h("li", { "data-key": code },
    h("strong", {}, `${format.warning(code)}: ${format.count(count)}`),
    h("code", {}, example),
    h("p", { class: "hint" }, inWords(advice).replace(`: ${exclude}`, () => `: re:${exclude}`))))),
  buttons(button("Retry…", can.retry), crawlAgain(crawl, can), button("Change settings", can.edit)));

const chartCards = (history) => [
  card("Speed", chart(history, speedSeries, "URLs/s")),
  card("Share of the cluster", chart(history, shareSeries("owed"), "slots")),
];

function lastCheck({ checked_at: at, verifying, verified }) {
  if (verifying) return "They are being checked now";
  if (!at) return "Not yet";
  if (verified?.at !== at) return format.date(at);
  return `${format.date(at)}: ${format.plural(verified.objects, "object")}, ${format.count(verified.damaged)} damaged, ${format.count(verified.restored)} restored` +
    (verified.cold ? `, ${format.count(verified.cold)} in cold storage` : "");
}

const wasSignedIn = (crawl) => (crawl.import ? crawl.files?.signed_in : crawl.session || crawl.headers);

const aboutCard = (crawl, collection, me, can) => card("About",
  facts(
    ["Collection", collection ? [collectionLink(crawl, me, collection.title), ` (${collection.access})`] : "None"],
    collection && hasEnded(crawl) && ["Changes", h("a", { href: linkTo({ name: collection.name, tenant: ownerOf(crawl, me) }, "changes", { crawl: crawl.id }) }, "Those that this crawl found")],
    wasSignedIn(crawl) && [crawl.import ? "Its files were made signed in" : "It was signed in", crawl.withheld ? "Kept from the public until an admin releases it" : "Released to the public"],
    crawl.session_in_clear && ["Values of the session that pages’ scripts can read", crawl.session_in_clear.join(", ")],
    ...metadataFacts(crawl.metadata),
    ["Created", `${format.date(crawl.created_at)} by ${crawl.created_by}`],
    crawl.finished_at && ["Ended", format.date(crawl.finished_at)],
    ["Files checked", lastCheck(crawl.fixity)]),
  buttons(button("Describe…", can.describe), button("Check files", can.verify), button("Release…", can.release), button("Withhold", can.withhold)));

const settingsCard = (crawl, can) =>
  card("Settings", facts(...settingFacts(crawl, "scope.exclude")), buttons(button("Change settings", can.edit), crawlAgain(crawl, can)));
