// Excluding a trap, with a look at what the pattern would take from the queue.

import { call, order } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { field, form } from "./forms.js";
import { fromPattern, toPattern } from "./patterns.js";
import { card } from "./widgets.js";

const typingPauseMs = 400;

// exclusionCard returns an element, and a function that shows a crawl in it.
export function exclusionCard(url, changed, signal) {
  const list = h("div");
  const alert = h("p", { class: "error", role: "alert" });
  const preview = h("div", { class: "preview", role: "status" });
  const pattern = h("input", {
    name: "scope.exclude", required: true, placeholder: "/calendar/", spellcheck: "false", autocapitalize: "off", autocomplete: "off", oninput: typed,
  });

  // The list is read afresh, and named in the change, so as not to undo what someone else has just added.
  async function edit(change) {
    const { scope } = await call("GET", url);
    await order("PATCH", url, { body: { scope: { exclude: change(scope.exclude), exclude_was: scope.exclude } } });
    changed();
  }
  const remove = (gone) => () => edit((all) => all.filter((each) => each !== gone))
    .then(() => "", (problem) => problem.message).then((text) => { alert.textContent = text; });

  let typing = new AbortController();
  function typed() {
    typing.abort();
    typing = new AbortController();
    const [text, stale] = [pattern.value.trim(), AbortSignal.any([typing.signal, signal])];
    document.getElementById(`${pattern.id}-error`).textContent = "";
    pattern.ariaInvalid = null;
    render(preview, text && h("p", { class: "hint" }, "Looking at the queue…"));
    if (text) setTimeout(async () => {
      if (stale.aborted) return;
      const outcome = await (async () => call("POST", `${url}/exclusion-preview`, { body: { pattern: toPattern(text) }, signal: stale }))()
        .then(describe, (problem) => h("p", { class: "hint" }, `No preview: ${problem.fields?.[0]?.message ?? problem.message}`));
      if (!stale.aborted) render(preview, outcome);
    }, typingPauseMs);
  }

  const excludeForm = form(async (read) => {
    const entered = toPattern(read.text("scope.exclude")); // now, since the typing may go on while the list is read
    await edit((all) => [...new Set([...all, entered])]);
    pattern.value = "";
    typed();
  }, h("div", { class: "inline" },
    field("Leave out URLs that contain", pattern, "A word or a URL; * stands for anything. Put re: before a regular expression. Queued URLs that match do not come back."),
    h("button", {}, "Exclude")), preview);

  function show(crawl, mayChange) {
    excludeForm.hidden = !mayChange;
    render(list, crawl.scope.exclude.length === 0
      ? h("p", { class: "hint" }, "Nothing is excluded.")
      : h("ul", { class: "patterns" }, crawl.scope.exclude.map((each) => h("li", { "data-key": each },
        h("code", {}, fromPattern(each)),
        mayChange && h("button", { class: "quiet", "aria-label": `Stop excluding ${each}`, onclick: remove(each) }, "Remove")))));
  }
  return [card("Exclusions", list, alert, excludeForm), show];
}

function describe({ pending, examined, matching, at_least: least, at_most: most, examples }) {
  const queued = format.plural(pending, "queued URL");
  const sampled = examined < pending;
  let verdict = `It would remove ${sampled ? `about ${format.roughly(matching)}` : format.count(matching)} of ${queued}.`;
  if (pending === 0) verdict = "Nothing is queued yet.";
  else if (sampled && matching === 0) verdict = `It matches nothing in a sample of ${queued}.`;
  else if (matching === pending) verdict = `It would remove ${sampled ? "about " : ""}all ${queued}, and so end the crawl.`;
  return [
    h("p", { class: matching > 0 && matching === pending && "notice" }, h("strong", {}, verdict)),
    sampled && h("p", { class: "hint" },
      `This is estimated from ${format.count(examined)} of them. The true number is probably between ${format.roughly(least)} and ${format.roughly(most)}.`),
    h("ul", { class: "patterns entries" }, examples.map((example) => h("li", {}, h("code", { title: example }, example)))),
  ];
}
