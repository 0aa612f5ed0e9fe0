// The fields for a crawl's settings, from which every form that makes or changes a crawl is put together.

import { call, create, digest, mayAddTo } from "./api.js";
import { h } from "./dom.js";
import { field, more, row, select, textarea, wrong } from "./forms.js";
import { fromPattern, toPattern } from "./patterns.js";
import { scaled, settings, valueOf } from "./settings.js";

const linesOf = (control) => control.value.split("\n").map((line) => line.trim()).filter(Boolean);

// nameFor suggests the name that a collection's links will contain. A digest stands for the letters that a name cannot have.
export function nameFor(title) {
  const plain = title.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase();
  const lost = plain.match(/(?![a-z\d])[\p{L}\p{N}]/gu)?.join("");
  return [plain.match(/[a-z\d]+/g)?.join("-").slice(0, 90).replace(/-$/, ""), lost && digest(lost).toString(36)].filter(Boolean).join("-");
}

// startValue returns what a field first shows. A form for a new crawl brings numbers within the tenant's limits. A form that edits
// shows what the API has said, and leaves the limits to the API: they may have changed since this page has read them.
function startValue(crawl, setting, { me: { limits }, edits }) {
  const value = valueOf(crawl, setting);
  if (edits || typeof value !== "number") return value;
  return Math.min(Math.max(value, limits[setting.floor] ?? 0), limits[setting.ceiling] ?? Infinity);
}

// Each kind of setting makes a control that shows a value, and reads one from it.
const kinds = {
  text: {
    control: ({ path, none }, value) => h("input", { name: path, value, placeholder: none }),
    read: (control) => control.value.trim(),
  },
  number: {
    control(setting, value) {
      const { path, unit, none, min, max } = setting;
      const shown = value === null ? null : scaled(value, setting);
      return h("input", { type: "number", name: path, value: shown, placeholder: none, required: !none, min: unit ? 0 : min, max, step: unit && "any" });
    },
    read: (control, { unit }) => (control.value === "" ? null : Math.round(control.valueAsNumber * (unit?.size ?? 1))),
  },
  check: {
    control: ({ path, off }, value) => h("input", { type: "checkbox", name: path, checked: value !== off }),
    read: (control, { on, off }) => structuredClone(control.checked ? on : off),
  },
  choice: {
    control: ({ path, options, bold = [], leave }, value, { me }) =>
      select(path, Object.fromEntries(Object.entries(options).filter(([key]) => key === value || me.limits[leave] || !bold.includes(key))), value),
    read: (control) => control.value,
  },
  patterns: {
    control: ({ path }, value) => textarea(path, 3, value?.map(fromPattern).join("\n")),
    read: (control) => linesOf(control).map(toPattern),
  },
  session: {
    control: ({ path }) => h("input", { type: "file", name: path }),
    read: ({ files: [file] }) => (file.size < 2 ** 20 ? file.text().then((text) => ({ file: text })) : Promise.reject(new Error("That file is too large for a session."))),
  },
  names: { control: ({ path }) => textarea(path, 2), read: (control) => linesOf(control) },
  headers: {
    control: ({ path }, value, { edits }) =>
      textarea(path, 2, "", { placeholder: edits && value && `It has ${Object.keys(value).join(", ")}. What you type here replaces them all.` }),
    read: (control) => Object.fromEntries(linesOf(control).map((line, i) => {
      if (!line.includes(":")) throw new Error(`Line ${i + 1} is not like “Name: value”.`);
      return /(.*?)\s*:\s*(.*)/.exec(line).slice(1);
    })),
  },
  collection: { control: collectionControl, read: readCollection },
};

const aNewOne = " new"; // no collection's name

function collectionControl({ path }, value, { me, tenant }) {
  const control = select(path, { "": "None", ...(value && { [value]: value }), [aNewOne]: "A new one…" }, value ?? "");
  const title = h("input", { name: "collection_title", required: true, disabled: true, maxlength: 100 });
  control.companion = Object.assign(field("Title of the new collection", title, "It is private until an admin publishes it."), { hidden: true });
  control.onchange = () => { control.companion.hidden = title.disabled = control.value !== aNewOne; };
  async function offer(cursor) {
    const { collections, next } = await call("GET", `/v1/collections?${new URLSearchParams({ limit: 1000, cursor, tenant: tenant ?? me.tenant })}`, { tenant });
    for (const { name, title, access } of collections) {
      const option = [...control.options].find((each) => name === value && each.value === name) ?? control.insertBefore(h("option", { value: name }), control.lastChild);
      option.textContent = `${title || name}${access === "private" ? "" : ` (${access})`}`;
      option.disabled = !mayAddTo({ access }, me);
    }
    if (next) await offer(next);
  }
  offer("").catch(() => control.append(h("option", { disabled: true }, "The others could not be listed")));
  return control;
}

async function readCollection(control, _, { tenant }) {
  if (control.value !== aNewOne) return control.value;
  const title = control.form.elements.collection_title.value.trim();
  const { name } = await create("/v1/collections", { tenant, body: { name: nameFor(title) || Date.now().toString(36), title } });
  control.insertBefore(h("option", { value: name }, title), control.lastChild).selected = true; // Another field may be refused.
  control.onchange();
  return name;
}

function put(body, path, value) {
  const [outer, inner] = path.split(".");
  if (!inner) body[outer] = value;
  else if (body[outer] !== null) body[outer] = { ...body[outer], [inner]: value };
}

// copyOf returns a request for a crawl with the same settings, apart from its seeds and its secrets.
export function copyOf(crawl) {
  const body = { metadata: crawl.metadata };
  for (const setting of Object.values(settings)) {
    const value = valueOf(crawl, setting);
    if (!setting.secret && (value !== (setting.usual ?? null) || "absent" in setting || ["number", "check"].includes(setting.kind))) put(body, setting.path, value);
  }
  return body;
}

// Rows of fields, by the heading under which they are folded away.
const groups = {
  "Scope and politeness": [["scope.exclude", "scope.include"], ["scope.max_depth", "politeness.embed_delay_ms"], ["politeness.robots", "politeness.nofollow"],
    ["scope.try_sitemap"], ["scope.www"], ["scope.skip_traps"], ["scope.embeds"], ["scope.linked_files"]],
  "Scripts and signing in": [["render", "ads"], ["clicks", "posts"], ["session", "headers"], ["session.secret", "session.public"], ["verify_tls", "keep_alive"], ["cookies", "user_agent"]],
  "Only what is new": [["only_new"], ["only_new.pages_s", "only_new.embeds_s"], ["dedup_against"]],
  "More limits": [["limits.max_bytes", "limits.max_seconds"], ["limits.max_pages_per_host", "limits.max_bytes_per_host"],
    ["limits.max_pages_per_domain", "limits.max_bytes_per_domain"], ["limits.max_linked_files"], ["limits.max_body_bytes", "limits.fetch_timeout_ms"],
    ["limits.host_patience_s", "limits.embed_wait_s"], ["weight", "limits.max_frontier", "limits.max_slots"]],
};

// settingFields shows a crawl's settings, or those that it offers. Each field appears where it is first asked for.
export function settingFields(crawl, context, offers = () => true) {
  const shown = new Map();
  const stateOf = (control) => (control.type === "checkbox" ? control.checked : control.value);

  function fields(...paths) {
    const made = paths.map((path) => settings[path]).filter((setting) => offers(setting) && !shown.has(setting)).map((setting) => {
      const control = kinds[setting.kind].control(setting, startValue(crawl, setting, context), context);
      shown.set(setting, { control, first: stateOf(control) });
      return [field(setting.label, control, setting.hint), control.companion];
    });
    return made.length > 0 && row(made);
  }

  const others = () => [
    fields("scope.kind", "limits.max_pages"),
    fields("politeness.delay_ms", "politeness.connections"),
    h("div", { class: "folds" }, Object.entries(groups).map(([title, rows]) => {
      const made = rows.map((paths) => fields(...paths));
      return made.some(Boolean) && more(title, made);
    })),
  ];

  // changes lays what the user has changed over a request. The rest is the API's to choose, or someone else may have set it meanwhile.
  // A new crawl also gets the numbers that the tenant's limits have changed.
  async function changes(body = {}) {
    for (const setting of Object.values(settings)) {
      const { control, first } = shown.get(setting) ?? {};
      if (!control || (stateOf(control) === first && startValue(crawl, setting, context) === valueOf(crawl, setting))) continue;
      if (setting.path.startsWith("only_new.") && !control.form.elements.only_new.checked) continue;
      try {
        put(body, setting.path, await kinds[setting.kind].read(control, setting, context));
      } catch (problem) {
        throw wrong(setting.path, problem.message);
      }
    }
    if (body.session && !body.session.file) throw wrong("session", "Give the file too, since the names belong to its values.");
    const rest = settings["politeness.embed_delay_ms"];
    const { control, first } = shown.get(rest) ?? {};
    if (control && control.value === first && body.politeness?.delay_ms !== undefined) { // A delay that is sent alone would set both.
      if (context.edits) body.politeness.keep_embed_delay = true;
      else put(body, rest.path, Math.min(kinds.number.read(control, rest), body.politeness.delay_ms));
    }
    return body;
  }
  return { fields, others, changes };
}
