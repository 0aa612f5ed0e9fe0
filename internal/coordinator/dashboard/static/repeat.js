// The dialog that makes or changes a schedule.

import { call, create, may, order, ownerOf, path } from "./api.js";
import { h } from "./dom.js";
import { copyOf, settingFields } from "./fields.js";
import { dialog, field, more, numberInput, row, select, wrong } from "./forms.js";
import { seedFields, seedsOfSchedule } from "./seeds.js";
import { like } from "./submit.js";

const weekdays = ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

// Whole cron lines, or their last three fields, and what they mean.
const rhythms = {
  ...Object.fromEntries([5, 15, 30].map((n) => [`*/${n} * * * *`, `Every ${n} minutes`])),
  "0 * * * *": "Every hour",
  "0 */6 * * *": "Every 6 hours",
  "* * *": "Every day",
  ...Object.fromEntries(weekdays.map((day) => [`* * ${day.slice(0, 3).toUpperCase()}`, `Every ${day}`])),
  "1 * *": "On the first of each month",
  "1 */3 *": "On the first of each quarter",
};
const isWhole = (rhythm) => rhythm.split(" ").length === 5;

const shorthands = {
  "@HOURLY": "0 * * * *", "@DAILY": "0 0 * * *", "@MIDNIGHT": "0 0 * * *", "@WEEKLY": "0 0 * * SUN", "@MONTHLY": "0 0 1 * *", "@QUARTERLY": "0 0 1 */3 *",
  "@YEARLY": "0 0 1 1 *", "@ANNUALLY": "0 0 1 1 *",
};

// parse returns a line's rhythm if that is one of ours, and its time of day if it has only one.
function parse(line) {
  const plain = line.trim().toUpperCase().replace(/\s+/g, " ");
  const cron = shorthands[plain] ?? plain.replace(/(?<= )[0-6]$/, (day) => weekdays[day].slice(0, 3).toUpperCase());
  const [, minute, hour, rhythm = cron] = /^(\d+) (\d+) (.*)$/.exec(cron) ?? [];
  return { rhythm: rhythms[rhythm] && rhythm, time: hour && `${hour.padStart(2, "0")}:${minute.padStart(2, "0")}` };
}

export function cronInWords(cron) {
  const { rhythm, time } = parse(cron);
  return rhythm && time ? `${rhythms[rhythm]} at ${time}` : rhythms[rhythm] ?? cron;
}

function timeFields({ cron: line, timezone = Intl.DateTimeFormat().resolvedOptions().timeZone }) {
  const { rhythm = "", time: at = "03:00" } = parse(line);
  const every = select("every", { ...rhythms, "": "As the cron line says" }, rhythm);
  const time = h("input", { type: "time", name: "time", value: at, required: true });
  const cron = h("input", { name: "cron", value: line, required: true, spellcheck: "false" });
  const enable = () => { time.disabled = !every.value || isWhole(every.value); };
  every.oninput = time.oninput = () => {
    const [hour, minute = 0] = time.value.split(":").map(Number);
    if (every.value) cron.value = isWhole(every.value) ? every.value : `${minute} ${hour} ${every.value}`;
    enable();
  };
  cron.oninput = () => {
    ({ rhythm: every.value = "", time: time.value = at } = parse(cron.value));
    enable();
  };
  enable();
  return [
    row(field("When", every), field("At", time)),
    row(field("Time zone", h("input", { name: "timezone", required: true, value: timezone })), field("As a cron line", cron, "Change this for any other rhythm.")),
  ];
}

export const storesChanges = ({ dedup, crawl }) => dedup || Boolean(crawl.dedup_against);

// scheduleDialog makes the schedule that it is given, or changes it if it has an id. Layout places its fields.
function scheduleDialog({ title, schedule, base, seeds: known, context, layout, done = ({ id }) => { location.hash = path`/schedules/${id}`; } }) {
  const { me, tenant } = context;
  const seeds = seedFields(known, context);
  const crawlFields = settingFields(schedule.crawl, context, ({ path }) => path !== "dedup_against");
  const readOwn = (read) => ({
    cron: read.text("cron"), timezone: read.text("timezone"), dedup: read.checked("dedup"), ...(may(me, "admin") && { keep_days: read.number("keep_days") }),
  });

  async function submit(read) {
    if (read.checked("only_new") && !read.text("collection")) throw wrong("collection", "Choose one, in which each run can see what is new.");
    done(await (schedule.id ? change(read) : make(read)));
  }

  async function make(read) {
    const [body, collection] = [readOwn(read), read.text("collection")];
    const crawl = { ...(await seeds.request()), ...(await crawlFields.changes(structuredClone(schedule.crawl))) };
    crawl.dedup_against = body.dedup ? (collection ? "collection" : base ?? "") : "";
    return create("/v1/schedules", { body: { ...body, dedup: body.dedup && !collection, crawl }, tenant });
  }

  // change sends only what the user has changed. With each value that replaces a whole, it says what that was, so it undoes no colleague's change.
  async function change(read) {
    const url = path`/v1/schedules/${schedule.id}`;
    const body = read.changes(readOwn);
    const crawl = { ...(seeds.changed() && await seeds.request()), ...(await crawlFields.changes()) };
    const changesAges = crawl.only_new && schedule.crawl.only_new;
    if (changesAges || crawl.collection === "") { // What these two mean depends on other settings, as they are by now.
      const now = (await call("GET", url, { tenant })).crawl;
      if (changesAges && !now.only_new) throw wrong("only_new", "Someone else has turned this off meanwhile, so nothing was saved. Go back, and look at the schedule again.");
      if (crawl.collection === "" && now.dedup_against === "collection") body.dedup ??= true;
    }
    if (body.cron) body.cron_was = schedule.cron;
    if (Object.keys(crawl).length > 0) {
      const { scope } = schedule.crawl;
      body.crawl = crawl;
      body.crawl_was = { seeds_version: seeds.changed() ? seeds.version() : undefined, include: crawl.scope?.include && scope.include, exclude: crawl.scope?.exclude && scope.exclude };
    }
    return order("PATCH", url, { body, tenant });
  }

  const keeping = row(
    may(me, "admin") && field("Delete runs after so many days", numberInput("keep_days", schedule.keep_days, { min: 0, step: "any", placeholder: "never" }),
      "In a collection they only leave the list, and all their captures stay. To save room there, store only what has changed."),
    field("Store only what has changed", h("input", { type: "checkbox", name: "dedup", checked: storesChanges(schedule) }),
      "If you delete a run, the pages that later ones need stay."));
  dialog({ title, verb: schedule.id ? "Save" : "Make schedule", submit }, layout({ ...crawlFields, times: timeFields(schedule), keeping, start: seeds.fields }));
}

export async function scheduleCrawl(shown, me) {
  const { crawl, seeds, context, notices } = await like(shown, me);
  scheduleDialog({
    title: "Repeat this crawl", schedule: { cron: "0 3 * * MON", dedup: true, crawl: copyOf(crawl) }, base: crawl.id, seeds, context,
    layout: ({ times, keeping, start, fields, others }) =>
      [notices, seeds.lacking > 0 && start, times, keeping, more("Seeds and settings", !seeds.lacking && start, fields("name", "collection"), others())],
  });
}

// A run of a watch follows no more links once the next is due, or after a quarter of an hour if that is later. `fairshare watch` has the same rules.
const hoursOfARun = (rhythm) => (isWhole(rhythm) ? { "0 * * * *": 1, "0 */6 * * *": 6 }[rhythm] ?? 0.25 : 24);

export function watchNews(context, collection) {
  function followRhythm({ target }) {
    const limit = target.form.elements["limits.max_seconds"];
    if (target.name === "every" && target.value && limit.value === (limit.dataset.suggested ?? limit.defaultValue)) limit.dataset.suggested = limit.value = hoursOfARun(target.value);
  }
  const crawl = { collection, only_new: {}, scope: { max_depth: 2 }, limits: { max_seconds: 900 } };
  scheduleDialog({
    title: "Watch the news", schedule: { cron: "*/15 * * * *", dedup: true, crawl }, context,
    layout: ({ times, keeping, start, fields, others }) => [
      h("p", {}, "Give an outlet’s front page, its sections and its feeds. Each run saves those, and the articles on them that the collection lacks."),
      start, fields("name", "collection"), h("div", { class: "stack", onchange: followRhythm }, times), keeping, more("More settings", others()),
    ],
  });
}

// A curator may change only the times of a schedule that publishes or deletes.
export async function editSchedule(schedule, me, mayChangeCrawl, done) {
  const tenant = ownerOf(schedule, me);
  scheduleDialog({
    title: "Change this schedule", schedule, seeds: await seedsOfSchedule(schedule, tenant), context: { me, tenant, edits: true }, done,
    layout: ({ times, keeping, start, fields, others }) => [
      times,
      h(mayChangeCrawl ? "div" : "fieldset", mayChangeCrawl ? { class: "stack" } : { hidden: true, disabled: true },
        keeping, more("Seeds and settings", start, fields("name", "collection"), others())),
      !mayChangeCrawl && h("p", { class: "hint" }, "Only an admin may change its seeds and settings, since it deletes old runs."),
    ],
  });
}
