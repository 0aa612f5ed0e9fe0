// Forms and dialogs.

import { h, render } from "./dom.js";
import { complaintAbout, inWords } from "./settings.js";

let fieldsMade = 0;

// field labels a control. Its name is the path of its value in a request, which
// is how the server's complaints find their way back to it.
export function field(label, control, hint) {
  const id = `field-${++fieldsMade}`;
  control.id = id;
  control.setAttribute("aria-describedby", `${id}-hint ${id}-error`);
  const parts = [h("label", { for: id }, label), control];
  return h("div", { class: control.type === "checkbox" ? "field check" : "field" },
    control.type === "checkbox" ? parts.reverse() : parts,
    h("p", { class: "hint", id: `${id}-hint` }, hint),
    h("p", { class: "error", id: `${id}-error` }));
}

export const row = (...fields) => h("div", { class: "row" }, fields);

export const more = (title, ...children) => h("details", {}, h("summary", {}, title), children);

// textarea ends lines as its value will, so that this equals its defaultValue until someone edits it.
export const textarea = (name, rows, text, attributes) =>
  h("textarea", { name, rows, spellcheck: "false", autocapitalize: "off", ...attributes }, text?.replace(/\r\n?/g, "\n"));

// copyField shows a link or a secret. The clipboard's own API exists only under HTTPS.
export function copyField(label, value, hint) {
  const input = h("input", { name: label.toLowerCase(), value, readonly: true, onfocus: () => input.select() });
  function copy({ target }) {
    input.select();
    if (document.execCommand("copy")) target.textContent = "Copied";
  }
  return h("div", { class: "inline" }, field(label, input, hint), h("button", { type: "button", "aria-label": `Copy: ${label}`, onclick: copy }, "Copy"));
}

export const numberInput = (name, value, attributes) => h("input", { type: "number", name, value, ...attributes });

export const select = (name, options, value) =>
  h("select", { name }, Object.entries(options).map(([key, label]) => h("option", { value: key, selected: key === value }, label)));

function readersOf(form) {
  const control = (name) => form.elements.namedItem(name);
  return {
    text: (name) => control(name).value.trim(),
    exactly: (name) => control(name).value,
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
  element.addEventListener("invalid", ({ target }) => {
    unfold(target);
    if (!target.checkVisibility()) alert.textContent = `${target.labels[0]?.textContent}: ${target.validationMessage}`; // The browser would say nothing.
  }, true);
  element.onsubmit = async (event) => {
    event.preventDefault();
    if (element.ariaBusy === "true") return;
    element.ariaBusy = "true";
    for (const error of element.querySelectorAll(".error")) error.textContent = "";
    for (const each of element.elements) each.ariaInvalid = null;
    try {
      await submit(read);
    } catch (problem) {
      if (!blame(control, problem.fields?.[0])) Object.assign(alert, { textContent: inWords(problem.message) }).scrollIntoView({ block: "nearest" });
    } finally {
      element.ariaBusy = null;
    }
  };
  return element;
}

// wrong returns an error that a form shows at one of its fields, like those of the API.
export const wrong = (name, message) => Object.assign(new Error(message), { fields: [{ location: `body.${name}`, message }] });

function blame(control, complaint) {
  const blamed = control(complaint?.location.replace(/^\w+\.(crawl\.)?|\[\d+\]$/g, "") ?? "");
  if (!blamed || blamed.closest("[hidden]")) return false;
  document.getElementById(`${blamed.id}-error`).textContent = complaintAbout(blamed.name, complaint.message);
  blamed.ariaInvalid = "true";
  unfold(blamed);
  blamed.focus();
  return true;
}

function unfold(element) {
  const folded = element.closest("details:not([open])");
  if (!folded) return;
  folded.open = true;
  unfold(folded);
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
