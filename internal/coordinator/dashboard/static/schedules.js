// Schedules: their list, and the page of one, with its seeds and its runs.

import { create, lookups, may, mayAddTo, order, ownerOf, path, poll } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { dialog } from "./forms.js";
import { latestCrawls } from "./list.js";
import { cronInWords, editSchedule, storesChanges, watchNews } from "./repeat.js";
import { inWords } from "./settings.js";
import { seedCard, settingFacts } from "./summary.js";
import { card, collectionLink, crawlLink, directory, empty, facts, failure, hasEnded, outcome, titleOf } from "./widgets.js";

// inZone writes a time as the schedule's own clock shows it, if the browser knows that zone.
function inZone(time, zone) {
  try {
    return format.date(time, zone);
  } catch {
    return time;
  }
}

const pausedBadge = () => h("span", { class: "badge suspended" }, "paused");
const nextRun = (s) => (s.paused ? pausedBadge() : inZone(s.next_run_at, s.timezone));
const manner = (s) => (s.crawl.only_new ? "fetches only what is new" : storesChanges(s) ? "stores only what has changed" : "stores everything each time");
const missedRun = ({ last_run: run, timezone }) =>
  run && run.outcome !== "made" && `The run of ${inZone(run.due_at, timezone)} was ${run.outcome}: ${inWords(run.detail.replace("refused for now: ", ""))}`;

export function schedulesPage(main, { me, query, signal }) {
  const crawlAt = lookups({ signal, arrived: () => refresh.show(), isFinal: hasEnded });
  function lastRun(s) {
    const crawl = s.last_crawl && crawlAt(path`/v1/crawls/${s.last_crawl}`);
    return [
      !s.last_run && "none yet",
      missedRun(s) && h("small", { class: "warned" }, missedRun(s)),
      crawl && [crawlLink(crawl.id, inZone(crawl.created_at, s.timezone)), h("div", {}, outcome(crawl))],
    ];
  }
  const refresh = directory(main, {
    title: "Schedules",
    add: may(me, "curator") && { label: "Watch the news", open: () => watchNews({ me }) },
    url: "/v1/schedules", query, signal,
    rowsOf: (body) => body.schedules,
    nameOf: (s) => `${titleOf(s.crawl)} ${s.crawl.seeds[0]} ${s.crawl.collection ?? ""} ${s.id}`,
    whenEmpty: () => empty("No schedules yet",
      h("p", {}, "To archive a site again and again, crawl it once, and then choose “Schedule” on that crawl’s page. To save each new article of an outlet, watch the news.")),
    columns: [
      { label: "Crawl", class: "lead", cell: (s) => [
        h("a", { href: `#${path`/schedules/${s.id}`}` }, titleOf(s.crawl)),
        h("small", {}, [format.seeds({ ...s.crawl, seed_count: s.seed_count }), manner(s)].filter(Boolean).join(" · ")),
      ] },
      me.operator && { label: "Tenant", class: "tenant", cell: (s) => s.tenant },
      { label: "Repeats", class: "wraps", cell: (s) => [cronInWords(s.cron), h("small", {}, s.timezone)] },
      { label: "Next run", cell: nextRun },
      { label: "Last run", class: "wraps", cell: lastRun },
    ],
  });
}

export function schedulePage(main, { me, id, signal }) {
  const url = path`/v1/schedules/${id}`;
  const top = h("div", { class: "stack" });
  const alert = h("p", { class: "error", role: "alert" });
  const collectionAt = lookups({ signal, arrived: () => refresh() });
  const pause = (paused) => () => order("PATCH", url, { body: { paused } }).then(() => "", (problem) => problem.message)
    .then((text) => { alert.textContent = text; }).then(refresh);
  let starting;
  function runNow() {
    starting ??= create(`${url}/run`).then((run) => { if (!signal.aborted) location.hash = path`/crawls/${run.id}`; }, (problem) => { alert.textContent = format.capital(inWords(problem.message)); })
      .finally(() => { starting = null; });
  }
  let opening;
  const change = (s) => { opening ??= editSchedule(s, me, !s.keep_days || may(me, "admin"), refresh).finally(() => { opening = null; }); };
  const remove = () => dialog({ title: "Stop repeating this crawl?", verb: "Delete schedule", danger: true, submit: () => order("DELETE", url).then(() => { location.hash = "/schedules"; }) },
    h("p", {}, "The crawls that it has made stay."));
  const button = (label, onclick, attributes) => h("button", { "data-key": label, onclick, ...attributes }, label);

  const refresh = poll({
    url: () => url, everyMs: 3000, signal,
    fail: (problem) => main.replaceChildren(failure(problem)),
    show(s) {
      const collection = s.crawl.collection ? collectionAt(path`/v1/collections/${s.crawl.collection}`, ownerOf(s, me)) : null;
      if (collection === undefined) return;
      if (!top.isConnected) main.replaceChildren(alert, top, latestCrawls("Runs", { schedule: id }, me, signal));
      document.title = `${titleOf(s.crawl)} · fairshare`;
      render(top,
        h("div", { class: "heading" },
          h("div", {}, h("h1", {}, titleOf(s.crawl)),
            h("p", { class: "byline" }, s.paused && pausedBadge(), h("span", {}, `A schedule that ${manner(s)}`), me.operator && h("span", {}, s.tenant))),
          h("div", { class: "actions" },
            may(me, "curator") && [
              s.paused ? mayAddTo(collection, me) && (!s.keep_days || may(me, "admin")) && button("Resume", pause(false), { class: "primary" }) : button("Pause", pause(true)),
              mayAddTo(collection, me) && [button("Run now", runNow), !s.site && button("Change", () => change(s))],
            ],
            may(me, "admin") && !s.site && button("Delete", remove, { class: "danger" }))),
        s.site && h("p", { class: "hint" }, `It makes the runs of ${s.site === "pages" ? "single pages among the sites" : "a site"} of its collection. To change or end it, edit ${s.site === "pages" ? "those sites" : "that site"} there.`),
        s.advice && h("p", { class: "notice" }, s.advice),
        missedRun(s) && h("p", { class: "notice" }, missedRun(s)),
        h("div", { class: "columns" },
          h("div", { class: "stack" },
            card("Schedule", facts(
              ["Repeats", `${cronInWords(s.cron)} (${s.timezone})`],
              ["Next run", nextRun(s)],
              ["Runs are kept", s.keep_days ? `for ${format.plural(s.keep_days, "day")}` : "for good"],
              collection && ["Collection", collectionLink({ ...s.crawl, tenant: s.tenant }, me, collection.title)],
              ["Created", `${format.date(s.created_at)} by ${s.created_by}`])),
            seedCard({ ...s.crawl, seed_count: s.seed_count }, Infinity)),
          card("Settings", facts(...settingFacts(s.crawl)),
            h("p", { class: "hint" }, "The next run gets these. They are within the limits that the operator has set."))));
    },
  });
}
