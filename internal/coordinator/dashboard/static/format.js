// Numbers, times and the API's codes, as people read them.

const whole = new Intl.NumberFormat(undefined, { maximumFractionDigits: 0 });
const tenths = new Intl.NumberFormat(undefined, { maximumFractionDigits: 1 });
const small = new Intl.NumberFormat(undefined, { maximumSignificantDigits: 2 });

export const count = (n) => whole.format(n);
export const decimal = (n) => (n >= 100 ? whole : n >= 1 ? tenths : small).format(n);
export const roughly = (n) => small.format(n);
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
export const date = (time, timeZone) => new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short", timeZone });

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

export const cookies = { seed: "Those of its seed and its redirects", all: "All that any page has set" };

export const renders = { auto: "Where that may find something", all: "On every page", off: "Never" };

export const scopes = {
  page: "Only these pages",
  prefix: "Everything under these paths",
  host: "Everything on these hosts",
  domain: "These hosts and their subdomains",
  any: "Any host",
};

const limits = { recovery: "recovering", host: "waiting for a host", total_weight: "limited by its tenant’s total weight" };

export const limit = (code) => limits[code] ?? (code ? `limited by ${code.replace("_", " ")}` : "not limited");

const skips = {
  out_of_scope: "Links out of scope",
  excluded: "Links that you excluded",
  too_deep: "Links beyond the depth limit",
  nofollow: "Links on pages that say nofollow",
  known_trap: "Trap: a wiki’s diff or form, or a reply link",
  action: "Links that sign out or change something",
  alias: "Saved as other names of pages, without a request",
  trap_nothing_new: "Trap: pages that bring nothing new",
  trap_url_length: "Trap: URL too long",
  trap_path_segments: "Trap: path too deep",
  trap_repeated_segment: "Trap: path repeats itself",
  trap_redirects_and_embeds: "Trap: endless redirects or embeds",
  too_many_links_on_page: "Links beyond a page’s allowance",
  cookie_check: "Checks of cookies, which led back to their pages",
  in_retried_crawl: "Links to what the retried crawl has",
  robots: "Failed: forbidden by robots.txt",
  excluded_while_queued: "Failed: excluded while queued",
  address_refused: "Failed: private address refused",
  headers_not_sent: "Pages fetched without your headers",
  certificate_invalid: "URLs whose certificate is not valid",
  fetch_failed: "Failed: no response",
  max_pages_per_host: "Failed: its host had reached the limit of pages",
  max_bytes_per_host: "Failed: its host had reached the limit of size",
  max_pages_per_domain: "Failed: its domain had reached the limit of pages",
  max_bytes_per_domain: "Failed: its domain had reached the limit of size",
  max_bytes: "Left: the crawl had reached its limit of size",
  max_seconds: "Left: the crawl had reached its limit of time",
  host_given_up: "Failed: its host stayed in trouble",
  embeds_given_up: "Failed: embeds that took too long to wait for",
};

export const skip = (code) => skips[code] ?? code.replaceAll("_", " ");

const warnings = {
  needs_browser: "Pages that need a browser",
  not_rendered: "Pages whose scripts were not run",
  render_incomplete: "Pages whose scripts did not finish",
  not_captured: "Pages with requests that cannot be archived",
  seed_nofollow: "Seeds that say nofollow",
  seed_leads_nowhere: "Seeds that link only to other sites",
  nofollow: "Pages that say nofollow",
  redirect_loop: "Pages behind a check of cookies",
  cookies_forgotten: "Sites whose cookies were forgotten",
  search_cut_short: "Files not wholly searched for links",
  live_stream: "Live streams, of which samples were saved",
  seed_failed: "Seeds that failed",
  seed_blocked: "Seeds that the site refused",
  url_failed: "URLs that failed",
  url_blocked: "URLs that the site refused",
  address_refused: "Private addresses",
  truncated: "Responses cut short",
  trap_suspected: "Links that look like a trap",
  bot_filter: "URLs that a bot filter answered",
  same_answer: "URLs that all got one short answer",
  action_not_followed: "Links that sign out or change something",
  seed_moved_to_folder: "Seeds that moved to a folder on another host",
  host_limit_reached: "Links beyond a limit for each host",
  domain_limit_reached: "Links beyond a limit for each domain",
  depth_limit_reached: "Links beyond the limit of depth",
  crawl_limit_reached: "Links beyond the crawl's limit",
  host_given_up: "URLs of hosts that stayed down",
  embeds_given_up: "Embeds given up",
  damaged: "Damaged parts of the archive",
};

export const warning = (code) => warnings[code] ?? code.replaceAll("_", " ");
