// Dublin Core's elements, which describe crawls and collections.

import { h } from "./dom.js";
import { capital } from "./format.js";
import { field, more, row, textarea } from "./forms.js";

const common = ["description", "subject", "creator", "rights"];
const elements = [...common, "title", "contributor", "publisher", "coverage", "date", "language", "type", "format", "identifier", "source", "relation"];
const labelOf = (name, titled) => (name === "title" && !titled ? "Other titles" : capital(name));
export const textsOf = (value) => [value ?? []].flat();

export const metadataFacts = (metadata) => elements.filter((name) => textsOf(metadata?.[name]).length > 0)
  .map((name) => [labelOf(name), textsOf(metadata[name]).map((text) => h("p", { dir: "auto" }, text))]);

// metadataFields begins with the title for a thing that is titled by its metadata.
export function metadataFields(metadata, { titled } = {}) {
  const controls = elements.map((name) => textarea(`metadata.${name}`, name === "description" ? 3 : name === "title" && titled ? 1 : 2, textsOf(metadata?.[name]).join("\n"), { class: "prose" }));
  const [description, ...others] = controls.map((control, i) => field(labelOf(elements[i], titled), control));
  const title = titled && others.splice(common.length - 1, 1);

  // changes returns the part of a request that replaces the metadata, if that was edited.
  function changes() {
    const edited = { ...metadata };
    for (const [i, { value, defaultValue }] of controls.entries()) {
      if (value === defaultValue) continue;
      edited[elements[i]] = (i === 0 ? [value] : value.split("\n")).map((text) => text.trim()).filter(Boolean);
      if (edited[elements[i]].length === 0) delete edited[elements[i]];
    }
    return controls.some(({ value, defaultValue }) => value !== defaultValue) ? { metadata: edited, metadata_was: metadata ?? {} } : {};
  }
  const hint = h("p", { class: "hint" }, "Put each subject or name on a line of its own.");
  return { fields: [title, description, row(others.splice(0, common.length - 1)), hint, more("More of Dublin Core", row(others))], changes };
}
