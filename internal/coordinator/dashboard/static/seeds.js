// The seeds of a new crawl, typed or in a file. The coordinator reads them, as it does for every other client.

import { call, path } from "./api.js";
import { h } from "./dom.js";
import * as format from "./format.js";
import { field, select, textarea, wrong } from "./forms.js";

// Under one key the same text gives the same list, so a request that is sent again is the same request.
const headers = { "Idempotency-Key": "dashboard" };

// ask blames a complaint about the text on the form's field.
const ask = (url, text, tenant) => call("POST", url, { body: new Blob([text]), headers, tenant, timeoutMs: 3_600_000 }).catch((problem) => {
  for (const complaint of problem.fields ?? []) Object.assign(complaint, {
    location: text instanceof File ? "seed_file" : "seeds",
    message: complaint.message.replace(/name the format, .*/, "choose which under “Format”"),
  });
  throw problem;
});

// upload takes another key if the list that this one made has been deleted.
const upload = (text, query, tenant) => ask(`/v1/seed-lists${query}`, text, tenant).catch((problem) => {
  if (problem.status !== 404) throw problem;
  headers["Idempotency-Key"] = `dashboard-${Date.now()}`;
  return ask(`/v1/seed-lists${query}`, text, tenant);
});

// A form has room for so many seeds. It keeps a longer list out of sight.
const mostRecovered = 50_000;

// seedsOf returns a crawl's seeds, and how many it cannot tell. The crawl shows only those of its request.
// If they are too many for a form, it returns them as seedsOfSchedule does.
export async function seedsOf(crawl) {
  if (crawl.retry) return { urls: crawl.retry.seeds ?? [], lacking: 0 };
  if (crawl.seed_count <= crawl.seeds.length) return { urls: crawl.seeds, lacking: 0 };
  const lines = (await call("GET", path`/v1/crawls/${crawl.id}/seeds`, { timeoutMs: 3_600_000 })).split("\t\n").slice(0, -1);
  const urls = [...new Set(lines)], lacking = Math.max(crawl.seed_count - lines.length, 0);
  return urls.length > mostRecovered ? { lacking, kept: { count: urls.length, read: async () => ({ urls }) } } : { urls, lacking };
}

async function readSeeds(schedule, tenant) {
  const pages = [];
  for (let cursor = ""; cursor !== null; cursor = pages.at(-1).next) pages.push(await call("GET", path`/v1/schedules/${schedule.id}/seeds?cursor=${cursor}`, { tenant }));
  return { urls: pages.flatMap((page) => page.seeds), version: pages[0].seeds_version };
}

// seedsOfSchedule returns all of a schedule's seeds, so that a form can edit them. If they are too many or cannot be read just now,
// it returns their number and a way to read them later, and the form adds to them.
export async function seedsOfSchedule(schedule, tenant) {
  const { crawl: { seeds: urls }, seed_count: count, seeds_version: version } = schedule;
  if (count === urls.length) return { urls, version };
  const unread = { version, kept: { count, read: () => readSeeds(schedule, tenant) } };
  return count > mostRecovered ? unread : readSeeds(schedule, tenant).catch(() => unread);
}

// In quotes, a seed's own commas cannot be taken for those of a table.
const asLine = (url) => (/^[^"]*[,;|][^"]*$/.test(url) ? `"${url}"` : url);

export function seedFields({ urls = [], lacking = 0, kept, version } = {}, { tenant }, added = []) {
  const typed = textarea("seeds", 4, [...urls, ...added].map(asLine).join("\n"), { required: !kept, placeholder: "https://example.org/" });
  const file = h("input", { type: "file", name: "seed_file" });
  const kind = select("seed_format", { "": "Not chosen", list: "A list: commas, semicolons and bars belong to the URLs", table: "A table: they part its columns" }, "");
  const kindField = Object.assign(field("Format", kind), { hidden: true });
  const notes = h("span", { role: "status" });
  const source = () => file.files[0] ?? typed.value;
  const query = () => kind.value && `?format=${kind.value}`;
  const preview = (from) => ask(`/v1/seed-lists/preview${query()}`, from, tenant).catch((problem) => {
    if (problem.message.includes("name the format")) kindField.hidden = false;
    throw problem;
  });

  async function describe() {
    const [from, as] = [source(), query()];
    const found = await preview(from).catch(() => null); // Submitting shows the problem.
    if (from !== source() || as !== query()) return;
    notes.textContent = found ? [format.plural(found.count, "seed"), ...found.notes].join("; ") : "";
  }
  let pause;
  typed.oninput = () => {
    clearTimeout(pause);
    pause = setTimeout(() => typed.isConnected && describe(), 400);
  };
  file.onchange = () => {
    typed.disabled = file.files.length > 0;
    describe();
  };
  kind.onchange = describe;

  async function addToKept() {
    const { seeds, count } = typed.value.trim() ? await preview(typed.value) : { seeds: [], count: 0 };
    if (count > seeds.length) throw wrong("seeds", `Add at most ${format.count(seeds.length)} at a time here.`);
    const old = await kept.read();
    version = old.version;
    return { seed_list: (await upload(new Blob([...new Set([...old.urls, ...seeds])].map((seed) => `${seed}\t\n`)), "", tenant)).id };
  }

  // A long list is not uploaded again when another field had to be corrected.
  let last = {};
  async function request() {
    const [from, as] = [source(), query()];
    if (kept && !file.files[0]) return addToKept();
    if (last.from !== from || last.as !== as) {
      const { seeds, count } = await preview(from);
      last = { from, as, part: count === seeds.length ? { seeds } : { seed_list: (await upload(from, as, tenant)).id } };
    }
    return last.part;
  }

  const fields = [
    lacking > 0 && h("p", { class: "notice" },
      `This lacks ${format.count(lacking)} of the seeds that the crawl was given. Those are repeats, or the crawl never came to them and their list has been deleted.`),
    kept ? field("Seeds to add", typed, `Its ${format.plural(kept.count, "seed")} cannot be shown here. They stay.`)
      : field("Seeds", typed, "The addresses to start from, one on each line, or a table pasted from a spreadsheet."),
    field(kept ? "Or a file that replaces them all" : "Or a file of them", file, ["Text or CSV. ", notes]),
    kindField,
  ];
  return { fields, request, focus: () => typed.focus(), changed: () => source() !== typed.defaultValue, version: () => version };
}
