// Looking into a crawl's archive: replaying it, finding a URL in it, and the hosts that it lacks.

import { call, create, path } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { withScheme } from "./settings.js";
import { card, dialog, field, form, hasEnded } from "./widgets.js";

const matchesShown = 10;

// view opens a crawl in ReplayWeb.page, at a URL or else at its list of pages.
export async function view(me, id, url) {
  const viewer = new URL(me.replay_url);
  if (viewer.origin === location.origin) {
    throw new Error("Archived pages could read your token there. Ask the operator to give ReplayWeb.page a host of its own.");
  }
  if (viewer.protocol === "https:" && !isSecureContext) {
    throw new Error(`Your browser would not let ${viewer.host} read from a cluster without HTTPS. Download the WACZ, and open it there.`);
  }
  const link = await call("POST", path`/v1/crawls/${id}/replay-link`);
  viewer.searchParams.set("source", new URL(link.url, location));
  viewer.hash = url ? new URLSearchParams({ url }) : "";
  open(viewer, "_blank", "noopener,noreferrer");
}

export function findCard(me, id) {
  const results = h("div", { role: "status" });
  const lookUp = async (url, matchType) => {
    const lines = await call("GET", `${path`/v1/crawls/${id}/cdx`}?${new URLSearchParams({ url, matchType, limit: matchesShown, originals: true })}`);
    const records = lines.split("\n").filter(Boolean).map((line) => JSON.parse(line.slice(line.indexOf(" {"))));
    const revisits = records.filter(({ mime }) => mime === "warc/revisit"); // The answer has their originals too.
    return [...new Map([...records, ...revisits].map((record) => [record.url, record])).values()];
  };
  const match = ({ url, status, mime }) => h("li", {},
    h("code", { class: "wide", title: url }, url),
    h("span", {}, mime === "warc/revisit" ? "unchanged" : status),
    me.replay_url && h("button", {
      type: "button", class: "quiet", "aria-label": `View ${url}`,
      onclick: () => view(me, id, url).catch((problem) => render(results, h("p", { class: "error" }, problem.message))),
    }, "View page"));

  return card("Find a URL", form(async (read) => {
    render(results);
    const url = withScheme(read.text("url"));
    const exact = await lookUp(url, "exact");
    const matches = exact.length > 0 ? exact : await lookUp(url, "prefix");
    render(results,
      exact.length === 0 && h("p", { class: "hint" }, "This crawl has not saved that URL",
        matches.length > 0 ? ". These are the first that begin with it." : ". The crawl log names the URLs that failed."),
      h("ul", { class: "patterns entries" }, matches.map(match)));
  }, h("div", { class: "inline" },
    field("A URL, or the start of one", h("input", { name: "url", required: true, placeholder: "example.org/news", spellcheck: "false", autocapitalize: "off" })),
    h("button", {}, "Find")), results));
}

// outsideCard returns a function that lists the hosts which a crawl has left out.
export function outsideCard() {
  const added = new Set(); // The crawl keeps them in its list, since the links that it has left out stay so.
  return (crawl) => crawl.outside_hosts && card("Hosts out of scope",
    h("p", { class: "hint" }, "Saved pages link to these hosts, and the crawl did not follow."),
    h("ul", { class: "patterns entries" }, crawl.outside_hosts.map(({ url, pages }) => h("li", { "data-key": url },
      h("code", { class: "wide" }, hostOf(url)),
      h("span", {}, `from ${format.plural(pages, "page")}`),
      added.has(url) ? h("span", {}, "added") : h("button", {
        class: "quiet", "aria-label": `Add ${hostOf(url)}`, onclick: () => (hasEnded(crawl) ? crawlAnew(crawl, url) : addSeed(crawl, url, added)),
      }, "Add…")))));
}

const hostOf = (url) => url.split("/")[2];

function addSeed(crawl, url, added) {
  const submit = () => create(path`/v1/crawls/${crawl.id}/seeds`, { body: { seeds: [url] } }).then(() => added.add(url));
  dialog({ title: `Add ${hostOf(url)} to this crawl?`, verb: "Add it", submit },
    h("p", {}, `${url} becomes a seed, with the scope “${format.scopes[crawl.scope.kind]}”. A seed cannot be taken back.`));
}

function crawlAnew(crawl, url) {
  const { name, weight, scope, limits, politeness, render, user_agent } = crawl;
  const alone = crawl.headers || crawl.retry || crawl.seed_count > crawl.seeds.length; // the dashboard cannot repeat those
  const body = { name: alone ? "" : name, seeds: alone ? [url] : [...crawl.seeds, url], weight, scope, limits, politeness, render, user_agent };
  const submit = () => create("/v1/crawls", { body }).then((made) => { location.hash = `/crawls/${made.id}`; });
  dialog({ title: `Crawl ${alone ? "" : "again, with "}${hostOf(url)}?`, verb: "Start crawl", submit },
    h("p", {}, `This crawl has ended. A new one with the same settings starts from ${alone ? "" : "its seeds and "}${url}`));
}
