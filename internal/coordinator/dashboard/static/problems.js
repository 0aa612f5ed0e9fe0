// The files that a crawl's pages lack, and retrying them.

import { call, create, path } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { card, crawlLink, hasEnded } from "./widgets.js";

// The coordinator reads the crawl again for the list. For a crawl of more URLs, that waits for a click.
const listedAtOnce = 20_000;
const patienceMs = 600_000;

const roles = { style: "Style sheet", script: "Script", picture: "Picture", font: "Font", frame: "Frame", media: "Sound or film", other: "File" };
const whys = { truncated: "It was cut short", bot_filter: "A bot filter answered", not_the_file: "A page came in its place" };
const whyOf = (why) => (/^\d+$/.test(why) ? `The site answered ${why}` : whys[why] ?? format.skip(why));

// A list asks only about small crawls, and about one at a time.
const countedInLists = 2000;

// missingCounts returns a function that gives the id of an ended crawl's last retry, or its own, and the number of files that that lacks.
// It gives nothing until those have arrived, or if the crawl is large.
export function missingCounts(arrived, signal) {
  const known = new Map();
  let queue = Promise.resolve();
  async function count(id) {
    const crawl = await call("GET", path`/v1/crawls/${id}`, { signal });
    if (crawl.progress.saved > countedInLists || !hasEnded(crawl)) return null;
    if (crawl.retries) return count(crawl.retries.at(-1));
    return { id, total: (await call("GET", path`/v1/crawls/${id}/problems?limit=1`, { signal, timeoutMs: patienceMs })).total };
  }
  return (id) => {
    if (!known.has(id)) {
      known.set(id, null);
      queue = queue.then(() => count(id)).catch(() => null).then((found) => { if (known.set(id, found) && found?.total) arrived(); });
    }
    return known.get(id);
  };
}

// problemCard returns an element, and a function that shows a crawl's problems in it. Act runs a button's action.
export function problemCard(act, signal) {
  const element = h("div");
  let crawl, mayRetry, list, failure, asked = 0;

  function ask(limit) {
    [asked, failure] = [limit, null];
    call("GET", path`/v1/crawls/${crawl.id}/problems?limit=${limit}`, { signal, timeoutMs: patienceMs })
      .then((answer) => { list = answer; }, (problem) => { failure = problem; }).then(draw);
    draw();
  }
  let chosen;
  const send = act(async () => {
    const retry = await create(path`/v1/crawls/${crawl.id}/retry`, { body: { urls: chosen }, timeoutMs: patienceMs });
    if (!signal.aborted) location.hash = path`/crawls/${retry.id}`;
  });
  const retryButton = (label, name, files) => mayRetry && !crawl.retries && h("button", {
    "aria-label": name, onclick: () => { chosen = files.map(({ url }) => url); send(); },
  }, label);

  const entry = (file) => h("li", { "data-key": file.url },
    h("div", { class: "wide" },
      h("strong", {}, `${roles[file.role]} of ${list.sampled ? "at least " : ""}${format.plural(file.pages, "page")}`),
      h("code", { title: file.url }, file.url),
      h("small", {}, `${whyOf(file.why)}. Needed by ${file.examples[0]}${file.pages > 1 ? " and others" : ""}`)),
    h("div", { class: "tools" }, retryButton("Retry", `Retry ${file.url}`, [file])));

  function content() {
    if (failure) return [h("p", { class: "error" }, failure.message), h("div", { class: "actions" }, h("button", { onclick: () => ask(asked) }, "Try again"))];
    if (!asked) return h("div", { class: "actions" }, h("button", { onclick: () => ask(10) }, "Look for missing files"));
    if (!list) return crawl.progress.saved > listedAtOnce && h("p", { class: "hint" }, "Its pages are being read. That can take some minutes.");
    const { problems, total } = list;
    if (total === 0) return (crawl.retry || crawl.progress.saved > listedAtOnce) && h("p", {}, `No file that was asked for is missing from a page${list.sampled ? " that was read" : ""}.`);
    return [
      h("p", { class: "hint" }, crawl.retries ? ["This crawl lacks these. ", crawlLink(crawl.retries.at(-1), "Its retry"), " lists those that are still missing."]
        : "Pages replay without these. Once the site serves one, a retry adds it to the archive."),
      h("ul", { class: "patterns entries scrolls" }, problems.map(entry)),
      total > 1 && h("div", { class: "actions" },
        retryButton(`Retry these ${format.count(problems.length)}`, null, problems),
        total > problems.length && asked < 1000 && h("button", { onclick: () => ask(10 * asked) }, `Show more of the ${format.count(total)}`)),
    ];
  }
  function draw() {
    const parts = content();
    render(element, parts && card("Missing files", parts));
  }
  return [element, (latest, may) => {
    [crawl, mayRetry] = [latest, may];
    if (!hasEnded(crawl) || crawl.import) return;
    if (!asked && crawl.progress.saved <= listedAtOnce) ask(10);
    else draw();
  }];
}
