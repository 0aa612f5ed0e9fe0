// The parts that pages are made of.

import { poll } from "./api.js";
import { h, svg, render } from "./dom.js";
import * as format from "./format.js";

// A retry has the name of the crawl that it retries. Nobody must take it for a whole archive, and delete the other.
export const titleOf = ({ name, seeds, retry }) => `${name || (retry?.seeds ?? seeds)[0]}${retry ? " (retry)" : ""}`;
export const hasEnded = (crawl) => crawl.state === "finished" || crawl.state === "cancelled";

export const heading = (title, ...actions) =>
  h("div", { class: "heading" }, h("h1", {}, title), h("div", { class: "actions" }, actions));

export const card = (title, ...children) => h("section", { class: "card" }, h("h2", {}, title), children);

export const empty = (title, ...children) => h("div", { class: "card empty" }, h("h2", {}, title), children);

export const failure = (problem) =>
  empty(problem.status === 404 ? "There is nothing here" : "That did not work",
    h("p", {}, problem.message), h("a", { class: "button", href: "#/" }, "Show all crawls"));

export const stats = (...items) =>
  h("dl", { class: "stats" }, items.filter(Boolean).map(([label, value]) => h("div", {}, h("dt", {}, label), h("dd", {}, value))));

export const facts = (...items) =>
  h("dl", { class: "facts" }, items.filter(Boolean).map(([label, value]) => h("div", {}, h("dt", {}, label), h("dd", {}, value))));

export function stateBadge(crawl) {
  const text = crawl.queue_position ? `queued, no. ${format.count(crawl.queue_position)}` : crawl.state;
  return h("span", { class: `badge ${crawl.state}` }, text);
}

// goal is how many URLs will be dealt with, as far as anyone knows yet.
export function goal({ progress, limits }) {
  return Math.min(progress.discovered, (limits.max_pages ?? Infinity) + progress.failed);
}

export function progressBar(crawl) {
  const { saved, failed } = crawl.progress;
  const percent = (n) => `${(100 * n) / Math.max(goal(crawl), 1)}%`;
  const label = `${format.count(saved)} saved and ${format.count(failed)} failed of ${format.count(goal(crawl))}`;
  return svg("svg", { class: `bar ${crawl.state}`, role: "img", "aria-label": label },
    svg("rect", { class: "saved", width: percent(saved), height: "100%" }),
    svg("rect", { class: "failed", x: percent(saved), width: percent(failed), height: "100%" }));
}

// table lays out rows by columns of {label, cell, class}. On a narrow screen each
// row becomes a block, and shows the labels itself.
export function table(columns, rows, keyOf) {
  columns = columns.filter(Boolean);
  return h("div", { class: "card flush" }, h("table", {},
    h("thead", {}, h("tr", {}, columns.map((column) => h("th", { scope: "col", class: column.class }, column.label)))),
    h("tbody", {}, rows.map((row) => h("tr", { "data-key": keyOf(row) },
      columns.map((column) => h("td", { class: column.class, "data-label": column.label }, column.cell(row))))))));
}

export const speedSeries = [{ label: "URLs a second", class: "first", value: (point) => point.done_per_second }];
export const shareSeries = (owed) => [
  { label: `slots ${owed}`, class: "second", value: (point) => point.share },
  { label: "in use", class: "first", value: (point) => point.slots_in_use },
];

const spanOf = (points) => Math.max(points.length && Date.parse(points.at(-1).at) - Date.parse(points[0].at), 30_000);
const topOf = (points, series) => ceiling(Math.max(0, ...series.flatMap((s) => points.map(s.value))));
const latestOf = (points, s) => `${s.label}: ${points.length > 0 ? format.decimal(s.value(points.at(-1))) : "–"}`;

// lines draws series of {label, class, value} over the points of a history.
export function lines(points, series) {
  const [width, height, span, top] = [600, 120, spanOf(points), topOf(points, series)];
  const x = (point) => width * (1 - (Date.parse(points.at(-1).at) - Date.parse(point.at)) / span);
  const path = (s) => points.map((point) => `${x(point).toFixed(1)},${(height * (1 - s.value(point) / top)).toFixed(1)}`).join(" ");
  return svg("svg", { viewBox: `0 0 ${width} ${height}`, preserveAspectRatio: "none", role: "img", "aria-label": series.map((s) => latestOf(points, s)).join(", ") },
    series.map((s) => svg("polyline", { class: s.class, points: path(s) })));
}

// chart is lines with a scale and a key.
export const chart = (points, series, unit) => h("figure", { class: "chart" },
  h("span", { class: "axis" }, `${format.decimal(topOf(points, series))} ${unit}`),
  lines(points, series),
  h("figcaption", {},
    series.map((s) => h("span", { class: `key ${s.class}` }, latestOf(points, s))),
    h("span", { class: "axis" }, `last ${format.duration(spanOf(points) / 1000)}`)));

// ceiling returns a round number a little above a value, so that an axis seldom moves.
function ceiling(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 0.1)));
  return [1, 1.5, 2, 3, 4, 6, 8, 10, 15].map((step) => step * magnitude).find((top) => top >= value * 1.05);
}

// field labels a control. Its name is the path of its value in a request, which
// is how the server's complaints find their way back to it.
export function field(label, control, hint) {
  const id = `field-${control.name}`;
  control.id = id;
  control.setAttribute("aria-describedby", `${id}-hint ${id}-error`);
  const parts = [h("label", { for: id }, label), control];
  return h("div", { class: control.type === "checkbox" ? "field check" : "field" },
    control.type === "checkbox" ? parts.reverse() : parts,
    h("p", { class: "hint", id: `${id}-hint` }, hint),
    h("p", { class: "error", id: `${id}-error` }));
}

export const numberInput = (name, value, attributes) => h("input", { type: "number", name, value, ...attributes });

export const select = (name, options, value) =>
  h("select", { name }, Object.entries(options).map(([key, label]) => h("option", { value: key, selected: key === value }, label)));

function readersOf(form) {
  const control = (name) => form.elements.namedItem(name);
  return {
    text: (name) => control(name).value.trim(),
    lines: (name) => control(name).value.split("\n").map((line) => line.trim()).filter(Boolean),
    number: (name) => (control(name).value === "" ? null : control(name).valueAsNumber),
    checked: (name) => control(name).checked,
  };
}

const isObject = (value) => value?.constructor === Object;
const changesTo = (shown, wanted) => Object.fromEntries(Object.entries(wanted).flatMap(([name, value]) => {
  if (isObject(value) && isObject(shown[name])) return [[name, changesTo(shown[name], value)]];
  return JSON.stringify(value) === JSON.stringify(shown[name]) ? [] : [[name, value]];
}));

// form calls submit with readers of its controls, and shows what that throws. A form that edits something sends
// read.changes(bodyOf), which has only what the user has changed: someone else may have set the rest meanwhile.
export function form(submit, ...children) {
  const alert = h("p", { class: "error", role: "alert" });
  const element = h("form", {}, children, alert);
  const control = (name) => element.elements.namedItem(name);
  const read = readersOf(element);
  const shown = readersOf(element.cloneNode(true));
  read.changes = (bodyOf) => changesTo(bodyOf(shown), bodyOf(read));
  element.onsubmit = async (event) => {
    event.preventDefault();
    if (element.ariaBusy === "true") return;
    element.ariaBusy = "true";
    for (const error of element.querySelectorAll(".error")) error.textContent = "";
    for (const each of element.elements) each.ariaInvalid = null;
    try {
      await submit(read);
    } catch (problem) {
      if (!blame(control, problem.fields?.[0])) alert.textContent = problem.message;
    } finally {
      element.ariaBusy = null;
    }
  };
  return element;
}

function blame(control, complaint) {
  const blamed = control(complaint?.location.replace(/^\w+\.|\[\d+\]$/g, "") ?? "");
  if (!blamed) return false;
  document.getElementById(`${blamed.id}-error`).textContent = complaint.message;
  blamed.ariaInvalid = "true";
  blamed.closest("details")?.setAttribute("open", "");
  blamed.focus();
  return true;
}

// dialog asks for something in a modal form, which closes once submit has succeeded.
// Without submit it only tells.
export function dialog({ title, verb, danger, submit }, ...children) {
  const element = h("dialog", { "aria-label": title, onclose: () => element.remove() });
  render(element, h("h2", {}, title), form(async (read) => {
    if (!submit) return; // A second Enter must not dismiss a token that is shown only once.
    await submit(read);
    element.close();
  }, children, h("div", { class: "actions" },
    submit && h("button", { type: "button", onclick: () => element.close() }, "Go back"),
    h("button", { class: danger ? "danger solid" : "primary", ...(!submit && { type: "button", onclick: () => element.close() }) }, verb))));
  document.body.append(element);
  element.showModal();
}

export const outOf = (n, most, show = format.count) => [show(n), most != null && h("span", { class: "hint" }, ` of ${show(most)}`)];

const rowsShown = 100;

// directory is a page with a list that can be long, and a box to search it.
export function directory(main, { title, add, url, rowsOf, nameOf, columns, whenEmpty, signal }) {
  let rows = [];
  const results = h("div");
  const search = h("input", { type: "search", placeholder: "Search", "aria-label": `Search ${title.toLowerCase()}`, oninput: show });
  function show() {
    const found = rows.filter((row) => nameOf(row).toLowerCase().includes(search.value.toLowerCase()));
    render(results,
      found.length > 0 ? table(columns, found.slice(0, rowsShown), nameOf) : rows.length > 0 ? empty("Nothing matches") : whenEmpty(),
      found.length > rowsShown && h("p", { class: "hint" }, `Search to find the other ${format.count(found.length - rowsShown)}.`));
  }
  render(main, heading(title, search, add && h("button", { class: "primary", onclick: add.open }, add.label)), results);
  return poll({
    url: () => url,
    everyMs: 5000,
    signal,
    fail: (problem) => render(results, failure(problem)),
    show(body) {
      rows = rowsOf(body);
      show();
    },
  });
}

export const rowAction = (label, subject, onclick) => h("button", { class: "quiet", "aria-label": `${label}: ${subject}`, onclick }, label);
