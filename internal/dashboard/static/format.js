// Numbers, times and the API's codes, as people read them.

const whole = new Intl.NumberFormat(undefined, { maximumFractionDigits: 0 });
const tenths = new Intl.NumberFormat(undefined, { maximumFractionDigits: 1 });
const small = new Intl.NumberFormat(undefined, { maximumSignificantDigits: 2 });

export const count = (n) => whole.format(n);
export const decimal = (n) => (n >= 100 ? whole : n >= 1 ? tenths : small).format(n);
export const roughly = (n) => small.format(n);
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
export const date = (time) => new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });

export function bytes(n) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), units.length - 1);
  return `${decimal(n / 1024 ** power)} ${units[power]}`;
}

export function duration(seconds) {
  if (seconds < 10) return `${tenths.format(Math.max(seconds, 0))} s`;
  if (seconds < 90) return `${count(seconds)} s`;
  if (seconds < 90 * 60) return `${count(seconds / 60)} min`;
  if (seconds < 48 * 3600) return `${decimal(seconds / 3600)} h`;
  return plural(Math.round(seconds / 86400), "day");
}

export const wait = (seconds) => (seconds < 1 ? `${count(seconds * 1000)} ms` : duration(seconds));

export function ago(time) {
  const seconds = (Date.now() - new Date(time)) / 1000;
  return seconds < 60 ? "just now" : `${duration(Math.max(seconds, 90))} ago`;
}

export const scopes = {
  page: "Only these pages",
  prefix: "Everything under these paths",
  host: "Everything on these hosts",
  domain: "These hosts and their subdomains",
  any: "Any host",
};

export const limit = (code) => (code === "recovery" ? "recovering" : code ? `limited by ${code.replace("_", " ")}` : "not limited");

const skips = {
  out_of_scope: "Links out of scope",
  excluded: "Links that you excluded",
  too_deep: "Links beyond the depth limit",
  trap_url_length: "Trap: URL too long",
  trap_path_segments: "Trap: path too deep",
  trap_repeated_segment: "Trap: path repeats itself",
  trap_redirects_and_embeds: "Trap: endless redirects or embeds",
  too_many_links_on_page: "Links beyond a page’s allowance",
  robots: "Failed: forbidden by robots.txt",
  excluded_while_queued: "Failed: excluded while queued",
  address_refused: "Failed: private address refused",
  fetch_failed: "Failed: no response",
};

export const skip = (code) => skips[code] ?? code.replaceAll("_", " ");
