// Numbers, times and the API's codes, as people read them.

const whole = new Intl.NumberFormat(undefined, { maximumFractionDigits: 0 });
const tenths = new Intl.NumberFormat(undefined, { maximumFractionDigits: 1 });
const small = new Intl.NumberFormat(undefined, { maximumSignificantDigits: 2 });

export const count = (n) => whole.format(n);
export const decimal = (n) => (n >= 100 ? whole : n >= 1 ? tenths : small).format(n);
export const roughly = (n) => small.format(n);
export const exactly = (n) => n.toLocaleString(undefined, { maximumSignificantDigits: 15 });
export const plural = (n, noun) => `${exactly(n)} ${noun}${n === 1 ? "" : "s"}`;
export const capital = (text) => text.replace(/^./, (first) => first.toUpperCase());
export const date = (time, timeZone) => new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short", timeZone });
export const day = (time) => new Date(time).toLocaleDateString(undefined, { dateStyle: "medium" });

// A timestamp is a time as indexes and links write it: 14 digits, in UTC.
export const timestamp = (time) => time.toISOString().replace(/\D/g, "").slice(0, 14);
export const captured = (digits) =>
  new Date(digits.replace(/^(....)(..)(..)(..)(..)(..).*/, "$1-$2-$3T$4:$5:$6Z")).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });

// seeds says where a crawl starts, as far as its title does not.
export const seeds = ({ name, seeds, seed_count }) => [name && seeds[0], seed_count > 1 && `and ${plural(seed_count - 1, "more seed")}`].filter(Boolean).join(" ");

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

const limits = { recovery: "recovering", host: "waiting for a host", total_weight: "limited by its tenant’s total weight" };

export const limit = (code) => limits[code] ?? (code ? `limited by ${code.replace("_", " ")}` : "not limited");

const skips = {
  out_of_scope: "Links out of scope",
  excluded: "Links that you excluded",
  too_deep: "Links beyond the depth limit",
  nofollow: "Links on pages that say nofollow",
  known_trap: "Trap: a wiki’s diff or form, or a reply link",
  action: "Links that sign out or change something",
  language_switch: "Links that might switch the language of all later pages",
  alias: "Saved as other names of pages, without a request",
  trap_nothing_new: "Trap: pages that bring nothing new",
  trap_url_length: "Trap: URL too long",
  trap_path_segments: "Trap: path too deep",
  trap_repeated_segment: "Trap: path repeats itself",
  trap_redirects_and_embeds: "Trap: endless redirects or embeds",
  too_many_links_on_page: "Links beyond a page’s allowance",
  look_alike_not_rendered: "Saved, and not rendered because pages like them loaded nothing new",
  advertising: "Requests to advertising servers",
  cookie_check: "Checks of cookies, which led back to their pages",
  in_retried_crawl: "Links to what the retried crawl has",
  in_collection: "Links to what the collection has",
  left_to_next_run: "URLs of the backlog that are left to the next run",
  robots: "Failed: forbidden by robots.txt",
  excluded_while_queued: "URLs that you excluded while queued",
  address_refused: "Failed: private address refused",
  headers_not_sent: "Pages fetched without your headers",
  session_not_sent: "Pages fetched without your session",
  certificate_invalid: "URLs whose certificate is not valid",
  answer_in_doubt: "Saved, but may have another URL’s content",
  other_scheme: "Not needed: the site answers by the other of http and https",
  fetch_failed: "Failed: no response",
  max_pages_per_host: "Failed: its host had reached the limit of pages",
  max_bytes_per_host: "Failed: its host had reached the limit of size",
  max_pages_per_domain: "Failed: its domain had reached the limit of pages",
  max_bytes_per_domain: "Failed: its domain had reached the limit of size",
  max_linked_files: "Failed: the crawl had reached its limit of linked files",
  tiles_limit: "Tiles of pictures that a limit has stopped",
  unsupported_scheme: "Links by ftp or another scheme that the crawler does not speak",
  file_out_of_scope: "Files out of scope",
  max_bytes: "Left: the crawl had reached its limit of size",
  max_seconds: "Left: the crawl had reached its limit of time",
  host_given_up: "Failed: its host stayed in trouble",
  embeds_given_up: "Failed: embeds that took too long to wait for",
};

export const skip = (code) => skips[code] ?? capital(code.replaceAll("_", " "));

const warnings = {
  needs_browser: "Pages that need a browser",
  not_rendered: "Pages whose scripts were not run",
  scripts_sampled: "Pages whose scripts were only sampled",
  consent_wall: "Pages behind a notice that asks for consent",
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
  backlog_full: "URLs for which the collection’s backlog had no room",
  backlog_incomplete: "Seeds whose backlog may lack URLs",
  depth_limit_reached: "Links beyond the limit of depth",
  excluded_for_good: "URLs that a lifted exclusion has not brought back",
  crawl_limit_reached: "Links beyond the crawl's limit",
  host_given_up: "URLs of hosts that stayed down",
  embeds_given_up: "Embeds given up",
  embeds_not_fetched: "Embeds that the crawl had not come to when it ended",
  certificate_invalid: "URLs whose certificate is not valid",
  headers_not_sent: "Pages fetched without your headers",
  session_not_sent: "Pages fetched without your session",
  session_ended: "Pages fetched after the session had ended",
  tunnel_refused: "URLs that the proxy refuses",
  proxy_error: "URLs with an error that may be the proxy’s",
  surplus_answer: "URLs that may have another’s content",
  end_unknown: "Responses that may be cut short",
  film_protected: "Films that are protected",
  click_not_followed: "Pages with buttons that might change something",
  ads_left_out: "Advertising that was left out",
  linked_files_left_out: "Linked files outside the scope",
  linked_files_limit_reached: "Linked files beyond their limit",
  link_expired: "Links that had expired",
  tiles_left_out: "Pictures with too many tiles",
  tiles_limit_reached: "Tiles beyond a limit",
  linked_file_is_page: "Linked files that turned out to be pages",
  unsupported_scheme: "Links by ftp or the like",
  file_in_parts: "Captures with only a part of their file",
  file_broken: "Files that are broken",
  file_unlisted: "Files that the list counts and does not name",
  file_missing: "Files that could not be fetched",
  damaged: "Damaged parts of the archive",
};

export const warning = (code) => warnings[code] ?? capital(code.replaceAll("_", " "));
