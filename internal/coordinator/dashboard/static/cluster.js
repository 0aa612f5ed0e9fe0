// The cluster's page: its workers, and how it has lately kept its promises.

import { poll } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { card, chart, empty, failure, heading, lines, shareSeries, speedSeries, stats, table } from "./widgets.js";

const orders = { share: "Largest shares", shortfall: "Furthest behind" };
// Beyond this many, a worker is a small square with its figures in a tooltip.
const namedWorkers = 60;
const naturally = new Intl.Collator(undefined, { numeric: true }).compare;

export function clusterPage(main, { query, signal }) {
  let order = Object.hasOwn(orders, query.get("order")) ? query.get("order") : "share";
  const [top, promises, racks] = [h("div", { class: "stack" }), h("div", { class: "stack" }), h("div", { class: "columns" })];
  render(main, heading("Cluster"), top, promises, racks);
  poll({
    url: () => "/v1/cluster",
    everyMs: 2000,
    signal,
    fail: (problem) => render(top, failure(problem)),
    show(cluster) {
      const workers = cluster.workers.toSorted((a, b) => naturally(a.rack, b.rack) || naturally(a.name, b.name));
      render(top, totals(cluster),
        workers.length === 0 && empty("No worker is live", h("p", {}, "Crawls wait until one joins. Start one with “fairshare worker”.")));
      render(racks, [...Map.groupBy(workers, (worker) => worker.rack)].map(([rack, members]) => rackCard(rack, members, workers.length > namedWorkers)),
        cluster.renderers.length > 0 && rendererCard(cluster.renderers));
    },
  });
  // The order is not a link, because going to one would scroll back to the top.
  const chooser = () => h("div", { class: "filters" }, Object.entries(orders).map(([key, label]) =>
    h("button", { "aria-pressed": String(key === order), onclick() {
      order = key;
      history.replaceState(null, "", `#/cluster?order=${key}`);
      refresh();
    } }, label)));
  const refresh = poll({
    url: () => `/v1/cluster/promises?order=${order}`,
    everyMs: 2000,
    signal,
    fail: () => render(promises),
    show: (body) => render(promises,
      h("div", {}, warnings(body)),
      h("div", { class: "columns" },
        card("Slots", chart(body.history, shareSeries("live"), "slots")),
        card("Speed", chart(body.history, speedSeries, "URLs/s"))),
      h("div", { class: "stack" }, body.shares.length > 0 && [chooser(), shareTable(body.shares)]),
      h("div", { class: "columns" },
        timingCard("Start times", body.starts, "From admission to the first request.", "on"),
        timingCard("Recoveries", body.recoveries, "From a worker’s last sign of life to a crawl’s next saved page.", "lost"))),
  });
}

function totals(cluster) {
  const count = (state) => h("a", { class: "plain", href: `#/?state=${state}` }, format.count(cluster[state]));
  const failing = cluster.workers.filter((worker) => worker.store_failing).length;
  return h("section", { class: "card", "aria-label": "Totals" },
    stats(
      ["Workers", format.count(cluster.workers.length)],
      ["Slots", format.count(cluster.slots)],
      ["Renderers", format.count(cluster.renderers.length)],
      ["Crawls running", count("running")],
      ["Queued", count("queued")],
      ["Most crawls at once", format.count(cluster.max_running)],
      ["Leader", cluster.leader || "none"]),
    failing > 0 && h("p", { class: "notice" }, `${format.plural(failing, "worker")} cannot upload to the store.`));
}

const warnings = ({ recovering, short }) => recovering + short > 0 && h("p", { class: "notice" },
  recovering > 0 && `${format.plural(recovering, "crawl")} lost a worker and saved no page since. `,
  short > 0 && `${format.plural(short, "crawl")} got less than 90% of a share over five minutes.`);

function shareTable(shares) {
  // A crawl that gets all it asks for is owed only an estimate of that, so a ratio would mislead.
  const got = (c) => (!["share", "total_weight"].includes(c.limit) || c.share === 0 ? h("span", { class: "hint" }, format.limit(c.limit))
    : h("span", { class: c.contended && c.slots_in_use < 0.9 * c.share && "short" }, `${format.count(100 * c.slots_in_use / c.share)}% of its share`));
  return table([
    { label: "Crawl", class: "lead", cell: (c) => [h("a", { href: `#/crawls/${c.crawl}` }, c.title), h("small", {}, c.tenant)] },
    { label: "Owed and in use", class: "spark chart", cell: (c) => lines(c.history, shareSeries("owed")) },
    { label: "Weight", class: "number", cell: (c) => format.count(c.weight) },
    { label: "Slots owed", class: "number", cell: (c) => format.decimal(c.share) },
    { label: "Used", class: "number", cell: (c) => format.decimal(c.slots_in_use) },
    { label: "Over five minutes", class: "verdict", cell: got },
  ], shares, (c) => c.crawl);
}

function timingCard(title, timings, meaning, relation) {
  if (timings.count === 0) return card(title, h("p", { class: "hint" }, meaning, " None since this coordinator started."));
  return card([title, h("small", {}, `the latest ${format.count(timings.count)}`)],
    stats(["Median", format.wait(timings.median_seconds)], ["99th percentile", format.wait(timings.p99_seconds)], ["Longest", format.wait(timings.max_seconds)]),
    h("p", { class: "hint" }, meaning),
    h("ul", { class: "patterns" }, timings.latest.map((t) => h("li", {},
      h("a", { href: `#/crawls/${t.crawl}` }, h("code", {}, t.crawl)),
      h("small", { class: "grow" }, `${relation} ${t.worker}, ${format.ago(t.at)}`),
      h("span", { class: "number" }, format.wait(t.seconds))))));
}

function rackCard(rack, workers, many) {
  const sum = (key) => workers.reduce((total, worker) => total + worker[key], 0);
  const summary = `${format.plural(workers.length, "worker")}, ${format.plural(sum("slots"), "slot")}, ${format.count(sum("slots_in_use"))} in use`;
  return card([rack || "No rack", h("small", {}, summary)], h("ul", { class: many ? "workers many" : "workers" }, workers.map((worker) => {
    const trouble = worker.store_failing ? "no store" : worker.web_failing ? "no web" : worker.draining ? "draining" : null;
    const doing = trouble ?? `${format.plural(worker.partitions, "crawl")}, CPU ${format.count(100 * worker.cpu_load)}%`;
    const slots = `${format.count(worker.slots_in_use)} of ${worker.slots} slots`;
    const tone = worker.store_failing || worker.web_failing ? "failing" : worker.draining ? "draining" : `load-${Math.min(4, Math.ceil(4 * worker.slots_in_use / worker.slots))}`;
    return many && !trouble
      ? h("li", { class: tone, title: `${worker.name}: ${slots}, ${doing}` })
      : h("li", { class: tone }, h("strong", {}, worker.name), !many && h("small", {}, slots), h("small", {}, doing));
  })));
}

const rendererCard = (renderers) => card("Renderers", h("ul", { class: "workers" }, renderers.map((r) =>
  h("li", { class: `load-${Math.ceil(4 * r.busy / r.browsers)}` }, h("strong", {}, r.name),
    h("small", {}, `${r.busy} of ${format.plural(r.browsers, "browser")}`),
    h("small", {}, `${format.plural(r.waiting, "page")} waiting`)))));
