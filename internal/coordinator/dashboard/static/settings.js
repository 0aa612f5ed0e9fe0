// A crawl's settings, in the user's words and units. Forms, summaries, advice and errors all come from
// this one table, so none of them can name a field that another lacks.

import * as format from "./format.js";

const [milliseconds, minutes, hours, mebibytes] = [[1000, "s"], [60, "min"], [3600, "h"], [2 ** 20, "MiB"]].map(([size, name]) => ({ size, name }));

const number = (more) => ({ kind: "number", min: 1, ...more });
const limit = (unit, more) => number({ unit, none: "no limit", live: true, ...more });
const rest = (usual) => number({ unit: milliseconds, usual, min: 0, floor: "min_delay_ms", live: true });
const check = (usual, more) => ({ kind: "check", on: true, off: false, usual, ...more });
// The first option is the usual one. Those in bold need the tenant's limit that leave names.
const choice = (options, more) => ({ kind: "choice", options, usual: Object.keys(options)[0], ...more });

// A running crawl can change those that are live. Absent is the value of a crawl from before the field.
export const settings = Object.fromEntries([
  ["name", "Name", { kind: "text", none: "optional", live: true }],
  ["collection", "Collection", { kind: "collection" }],
  ["scope.kind", "What to archive", choice({
    page: "Only these pages", prefix: "Everything under these paths", host: "Everything on these hosts", domain: "These hosts and their subdomains", any: "Any host",
  }, { usual: "host" })],
  ["scope.max_depth", "Most links away from a seed", limit(null, { min: 0 })],
  ["scope.exclude", "Leave out URLs that contain", { kind: "patterns" }, "A word or a URL on each line; * stands for anything. Put re: before a regular expression."],
  ["scope.include", "Also follow URLs that contain", { kind: "patterns" }, "These widen the scope. Leaving out wins."],
  ["scope.try_sitemap", "Look for /sitemap.xml, even if nothing links to it", check(false)],
  ["scope.www", "Take names with and without www for one site", check("together", { on: "together", off: "apart" })],
  ["scope.skip_traps", "Stop at traps, such as empty calendars", check(true, { absent: false })],
  ["scope.embeds", "Fetch images, styles and scripts from any host", check(true)],
  ["scope.linked_files", "Fetch linked documents, pictures, sounds and films from any host", check("any_host", { on: "any_host", off: "in_scope" }),
    "Many sites keep their own files on another host. The links in those files are not followed."],
  ["only_new", "Fetch only what the collection lacks", check(null, { on: {}, off: null }), "Seeds, sitemaps and feeds are always fetched."],
  ["only_new.pages_s", "Hours until a page is fetched again", number({ unit: hours, min: 0, none: "never" })],
  ["only_new.embeds_s", "Hours until an image or a script is", number({ unit: hours, min: 0, none: "never", usual: 86_400 })],
  ["dedup_against", "Store only what has changed since", { kind: "text", none: "the id of an earlier crawl" },
    "Or the word collection. If you delete an earlier crawl, the pages that this one needs stay."],

  ["politeness.delay_ms", "Seconds between pages", rest(1000)],
  ["politeness.embed_delay_ms", "Shortest rest, in seconds", rest(30), "After a quick image or script. It is at most the seconds between pages."],
  ["politeness.connections", "Connections to each host", number({ usual: 1, max: 64, ceiling: "max_connections", live: true })],
  ["politeness.robots", "robots.txt", choice({ obey: "Obey it", links: "Obey it, except for images, styles and scripts", ignore: "Ignore it" },
    { bold: ["links", "ignore"], leave: "may_ignore_robots", live: true })],
  ["politeness.nofollow", "When a page says nofollow", choice({ obey: "Obey it", ignore: "Follow its links" }, { bold: ["ignore"], leave: "may_ignore_robots", live: true })],

  ["render", "Run pages’ scripts", choice({ auto: "Where that may find something", all: "On every page", off: "Never" }, { absent: "off" }),
    "A browser finds what they load, if the cluster has a renderer."],
  ["ads", "Save advertising", choice({ sample: "Of the seeds and each site’s first three pages", all: "Of every page", none: "None" }, { absent: "all" })],
  ["clicks", "Click buttons and tabs", choice({ safe: "Those that show content", all: "All, which may change the site", none: "None" },
    { absent: "none", bold: ["all"], leave: "may_send_changes" })],
  ["posts", "Send scripts’ POSTs", choice({ reads: "Those that only read", all: "All, which may change the site", none: "None" },
    { absent: "none", bold: ["all"], leave: "may_send_changes" })],
  ["session", "Session file", { kind: "session", secret: true },
    "To crawl signed in. Run “npx playwright open --save-storage=session.json URL”, sign in, and close the window. A cookies.txt will do too."],
  ["session.secret", "Hide these of its values from pages", { kind: "names", secret: true }, "The name of a cookie, an item of localStorage or a key on each line. Give the file too."],
  ["session.public", "These of its values are no secrets", { kind: "names", secret: true }, "Likewise, such as the id of a workspace that is part of its addresses."],
  ["headers", "Secret headers", { kind: "headers", secret: true }, "“Name: value” on each line. They go only to the seeds’ hosts."],
  ["verify_tls", "Send secrets only to sites with valid certificates", check(true, { live: true }), "Otherwise, whoever intercepts the traffic can read them."],
  ["keep_alive", "Send several requests on one connection", check(true, { live: true }), "Turn this off for a site that answers requests twice."],
  ["cookies", "Cookies that a page gets", choice({ seed: "Those of its seed and its redirects", all: "All that any page has set" }, { absent: "all" })],
  ["user_agent", "User agent", { kind: "text", none: "fairshare" }],

  ["limits.max_pages", "Most pages", limit()],
  ["limits.max_bytes", "Most MiB", limit(mebibytes), "Then it follows no more links."],
  ["limits.max_seconds", "Most hours", limit(hours), "Saved pages still get their images."],
  ["limits.max_pages_per_host", "Most pages of each host", limit()],
  ["limits.max_bytes_per_host", "Most MiB of each host", limit(mebibytes)],
  ["limits.max_pages_per_domain", "Most pages of each domain", limit(), "Such as example.co.uk, with all its subdomains."],
  ["limits.max_bytes_per_domain", "Most MiB of each domain", limit(mebibytes)],
  ["limits.max_linked_files", "Most linked files from other hosts", limit(null, { min: 0, none: "automatic", automatic: (seeds) => Math.max(10_000, 100 * seeds) }), "By default 10,000, or 100 for each seed if that is more."],
  ["limits.max_body_bytes", "Most MiB of one file", number({ unit: mebibytes, usual: 2 ** 30, live: true })],
  ["limits.fetch_timeout_ms", "Most seconds for one file", limit(milliseconds)],
  ["limits.host_patience_s", "Minutes to wait for a failing host", number({ unit: minutes, usual: 3600, live: true })],
  ["limits.embed_wait_s", "Minutes to wait for other sites’ files", limit(minutes, { min: 0, usual: 600 })],
  ["weight", "Weight", number({ usual: 1, max: 1000, ceiling: "max_weight", live: true }), "Its claim on a busy cluster."],
  ["limits.max_frontier", "Most URLs pending", limit(), "Beyond this it pauses."],
  ["limits.max_slots", "Most requests at once", limit()],
].map(([path, label, rules, hint]) => [path, { path, label, hint, ...rules }]));

// valueOf returns what a crawl has, which is the usual value if it does not say. A crawl shows what an automatic limit has come to, but a copy with more seeds must get more.
export function valueOf(crawl, { path, absent, usual, min, automatic }) {
  const value = path.split(".").reduce((part, name) => part?.[name], crawl);
  if (automatic && value === automatic(crawl.seed_count ?? 1)) return null;
  return value === undefined || value === "" || (value === 0 && min > 0) ? (crawl.weight ? absent : null) ?? usual ?? null : value;
}

// scaled gives a number in its setting's unit, with no more digits than it takes to get the same number back.
export function scaled(value, { unit }) {
  const size = unit?.size ?? 1;
  for (let digits = 1; digits < 17; digits++) {
    const short = Number((value / size).toPrecision(digits));
    if (Math.round(short * size) === value) return short;
  }
  return value / size;
}

export const optionInWords = ({ options, off }, value) => (options ? options[value] ?? value : String(value) === String(off) ? "No" : "Yes");

const named = (name) => settings[name] ?? Object.values(settings).find(({ path }) => path.endsWith(`.${name}`));
const otherNames = {
  "your max_bytes": "your limit of storage", "its max_bytes": "its limit of storage, in bytes,", "tenant's max_bytes": "tenant's limit of storage",
  total_weight: "total weight", outside_hosts: "“Hosts out of scope”", skip_damaged: "only the “Sound records”",
};

// inWords replaces the API's names in a sentence of the API's by the labels of their fields.
export const inWords = (text) => text
  .replace(/\bset ([a-z_.]+) to (\w+)|\b([a-z_.]+) set to (\w+)/g, (all, first, firstValue, second, secondValue) => {
    const setting = named(first ?? second);
    if (!setting || !["choice", "check"].includes(setting.kind)) return all;
    const option = optionInWords(setting, firstValue ?? secondValue);
    if (setting.kind === "check") return first ? `${option === "No" ? "untick" : "tick"} “${setting.label}”` : `“${setting.label}” ${option === "No" ? "unticked" : "ticked"}`;
    return first ? `set “${setting.label}” to “${option}”` : `“${setting.label}” set to “${option}”`;
  })
  .replace(/, or remove them with \{\} and null/, "")
  .replace(/(?:your|its|tenant's) max_bytes|(?<=^|\s)[a-z]+(?:[._][a-z]+)+\b/g, (name) => otherNames[name] ?? (named(name) ? `“${named(name).label}”` : name));

// complaintAbout puts the API's complaint about a field into that field's words, and into its unit.
export function complaintAbout(path, text) {
  const { unit, kind } = settings[path] ?? {};
  if (unit?.size > 1) text = text.replace(/expected number >= 1$/, "expected number > 0"); // That is one byte, or one millisecond.
  if (kind === "number") text = text.replace(/\b(\d[\d.]*(?:e\+\d+)?)\b(?: ms)?/g, (_, n) => `${format.exactly(n / (unit?.size ?? 1))}${unit ? ` ${unit.name}` : ""}`);
  return inWords(text).replace("expected number <=", "it can be at most").replace("expected number >=", "it must be at least").replace("expected number >", "it must be above");
}
