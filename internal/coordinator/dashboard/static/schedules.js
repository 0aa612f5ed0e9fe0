// Schedules: their list, and the dialog that makes one of a crawl.

import { create, order, path } from "./api.js";
import { h } from "./dom.js";
import * as format from "./format.js";
import { dialog, directory, empty, field, rowAction, select, titleOf } from "./widgets.js";

const weekdays = ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

// The last three fields of a cron line, and what they mean.
const repeats = {
  "* * *": "Every day",
  ...Object.fromEntries(weekdays.map((day) => [`* * ${day.slice(0, 3).toUpperCase()}`, `Every ${day}`])),
  "1 * *": "On the first of each month",
};

function inWords(cron) {
  const [, minute, hour, days] = /^(\d+) (\d+) (.*)$/.exec(cron) ?? [];
  return repeats[days] ? `${repeats[days]} at ${hour.padStart(2, "0")}:${minute.padStart(2, "0")}` : cron;
}

// inZone writes a time as the schedule's own clock shows it, if the browser knows that zone.
function inZone(time, zone) {
  try {
    return format.date(time, zone);
  } catch {
    return time;
  }
}

function lastRun({ last_run: run, last_crawl, timezone }) {
  if (!run) return "none yet";
  return [
    run.outcome !== "made" && h("small", { class: "warned" }, `${inZone(run.due_at, timezone)} was ${run.outcome}: ${run.detail.replace("refused for now: ", "")}`),
    last_crawl && h("a", { href: `#/crawls/${last_crawl}` }, run.outcome === "made" ? inZone(run.due_at, timezone) : "The run before"),
  ];
}

export function schedulesPage(main, { me, query, signal }) {
  const older = h("nav", { class: "pages", "aria-label": "Pages" });
  const refresh = directory(main, {
    title: "Schedules",
    url: `/v1/schedules?${new URLSearchParams({ limit: 1000, cursor: query.get("cursor") ?? "" })}`,
    rowsOf({ schedules, next }) {
      older.replaceChildren(next ? h("a", { class: "button", href: `#/schedules?cursor=${next}` }, "Older") : "");
      return schedules;
    },
    nameOf: (s) => `${titleOf(s.crawl)} ${s.id}`,
    signal,
    whenEmpty: () => empty("No schedules yet",
      h("p", {}, "To archive a site again and again, crawl it once, and then choose “Schedule” on that crawl’s page.")),
    columns: [
      { label: "Crawl", class: "lead", cell: (s) => [
        h("a", { href: `#/?schedule=${s.id}` }, titleOf(s.crawl)),
        h("small", {}, s.dedup ? "stores only what has changed" : "stores everything each time"),
      ] },
      me.operator && { label: "Tenant", class: "tenant", cell: (s) => s.tenant },
      { label: "Repeats", class: "wraps", cell: (s) => [inWords(s.cron), h("small", {}, s.timezone)] },
      { label: "Next run", cell: (s) => inZone(s.next_run_at, s.timezone) },
      { label: "Last run", class: "wraps", cell: lastRun },
      { label: "Actions", class: "tools", cell: (s) => rowAction("Delete", titleOf(s.crawl), () => deleteSchedule(s, refresh)) },
    ],
  });
  main.append(older);
}

function deleteSchedule({ id, crawl }, changed) {
  const submit = () => order("DELETE", path`/v1/schedules/${id}`).then(changed);
  dialog({ title: `Stop repeating ${titleOf(crawl)}?`, verb: "Delete schedule", danger: true, submit }, h("p", {}, "The crawls that it has made stay."));
}

export function scheduleCrawl(crawl, me) {
  const title = "Repeat this crawl";
  if (crawl.headers || crawl.seed_count > crawl.seeds.length) {
    return dialog({ title, verb: "Close" },
      h("p", {}, "It has secret headers or a list of seeds, which the dashboard cannot read. Give them to “fairshare schedule create”."));
  }
  const { name, seeds, weight, scope, limits, politeness, render, user_agent } = crawl;
  async function submit(read) {
    const dedup = read.checked("dedup");
    const dedup_against = dedup && crawl.tenant === me.tenant ? crawl.id : undefined;
    const body = {
      cron: read.text("cron"), timezone: read.text("timezone"), dedup,
      crawl: { name, seeds, weight, scope, limits, politeness, render, user_agent, dedup_against },
    };
    await create("/v1/schedules", { body });
    location.hash = "/schedules";
  }
  const every = select("every", repeats, "* * MON");
  const time = h("input", { type: "time", name: "time", value: "03:00", required: true });
  const cron = h("input", { name: "cron", required: true, spellcheck: "false" });
  every.oninput = time.oninput = () => {
    const [hour, minute = 0] = time.value.split(":").map(Number);
    cron.value = `${minute} ${hour} ${every.value}`;
  };
  every.oninput();
  dialog({ title, verb: "Make schedule", submit },
    h("div", { class: "row" }, field("When", every), field("At", time)),
    h("div", { class: "row" },
      field("Time zone", h("input", { name: "timezone", required: true, value: Intl.DateTimeFormat().resolvedOptions().timeZone })),
      field("As a cron line", cron, "Change this for any other rhythm.")),
    field("Store only what has changed", h("input", { type: "checkbox", name: "dedup", checked: true }),
      "If you delete a run, the pages that later ones need stay."));
}
