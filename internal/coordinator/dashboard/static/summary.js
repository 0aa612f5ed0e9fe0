// What a crawl, or each run of a schedule, was asked to do.

import { h } from "./dom.js";
import * as format from "./format.js";
import { fromPattern } from "./patterns.js";
import { optionInWords, scaled, settings, valueOf } from "./settings.js";
import { card, crawlLink } from "./widgets.js";

const seedsShown = 10;
const always = ["scope.kind", "politeness.delay_ms", "politeness.connections", "politeness.robots", "render"];

function shown(setting, value) {
  if (setting.secret) return setting.kind === "headers" ? Object.keys(value).join(", ") : "Given";
  if (setting.kind === "number") return value === null ? format.capital(setting.none) : format.exactly(scaled(value, setting));
  if (setting.kind === "patterns") return value.map((pattern) => h("code", {}, fromPattern(pattern)));
  if (setting.path === "dedup_against") return value === "collection" ? "Its collection’s captures" : crawlLink(value);
  return setting.kind === "text" ? value : optionInWords(setting, value);
}

// settingFacts has the main settings, and all that are not as usual.
export const settingFacts = (crawl, ...shownElsewhere) => Object.values(settings).map((setting) => {
  const value = valueOf(crawl, setting);
  const unusual = value !== (setting.usual ?? null) && value?.length !== 0;
  return !["name", "collection", ...shownElsewhere].includes(setting.path) && (unusual || always.includes(setting.path)) && [setting.label, shown(setting, value)];
});

// Seeds are text, not links: a link would lend a stranger's address our authority.
export function seedCard({ seeds, seed_count = seeds.length }, most = seedsShown) {
  const others = seed_count - Math.min(seeds.length, most);
  return card(format.plural(seed_count, "seed"),
    h("ul", { class: "patterns scrolls" }, seeds.slice(0, most).map((seed) => h("li", {}, h("code", {}, seed)))),
    others > 0 && h("p", { class: "hint" }, `and ${format.count(others)} more`));
}
