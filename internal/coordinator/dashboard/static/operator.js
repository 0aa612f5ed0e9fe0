// The operator's pages: tenants and hosts.

import { create, order, path } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { dialog, field, numberInput, wrong } from "./forms.js";
import { session } from "./session.js";
import { showToken } from "./tokens.js";
import { directory, empty, outOf, rowAction } from "./widgets.js";

// actFor makes the operator an admin of a tenant, in this tab.
export function actFor(tenant) {
  session.actingFor = tenant;
  history.pushState(null, "", tenant ? "#/" : "#/tenants");
  dispatchEvent(new Event("session-changed"));
}

export function tenantsPage(main, { signal }) {
  const deleting = h("div");
  const refresh = directory(main, {
    title: "Tenants",
    add: { label: "Add tenant", open: () => editTenant(null, refresh) },
    url: "/v1/tenants",
    rowsOf(body) {
      render(deleting, body.deleting?.map((t) => h("p", { class: "hint" }, `${t.name} is being deleted, and still has ${format.bytes(t.bytes)}.`)));
      return body.tenants;
    },
    nameOf: (tenant) => tenant.name,
    signal,
    whenEmpty: () => empty("No tenants yet", h("p", {}, "Give each institution a token of its own. It sees only its own crawls.")),
    columns: [
      { label: "Tenant", class: "lead", cell: (t) => [
        h("a", { href: `#/?${new URLSearchParams({ tenant: t.name })}` }, t.name),
        h("small", {}, t.revoked ? "token revoked" : bounds(t)),
      ] },
      { label: "Running", class: "number", cell: (t) => outOf(t.running, t.max_running) },
      { label: "Queued", class: "number", cell: (t) => outOf(t.queued, t.max_queued) },
      { label: "Stored", class: "number", cell: (t) => outOf(t.bytes, t.max_bytes, format.bytes) },
      { label: "Total weight", class: "number", cell: (t) => (t.total_weight ? format.count(t.total_weight) : "no limit") },
      { label: "Actions", class: "tools", cell: (t) => [
        rowAction("Act for them", t.name, () => actFor(t.name)),
        rowAction("Limits", t.name, () => editTenant(t, refresh)),
        rowAction("New token", t.name, () => rotateToken(t, refresh)),
        !t.revoked && rowAction("Revoke", t.name, () => revokeToken(t, refresh)),
        rowAction("Delete", t.name, () => deleteTenant(t, refresh)),
      ] },
    ],
  });
  main.append(deleting);
}

const bounds = (tenant) => [
  tenant.max_weight && `weights up to ${format.count(tenant.max_weight)}`,
  tenant.min_delay_ms && `rests at least ${format.count(tenant.min_delay_ms)} ms`,
  tenant.max_connections && `at most ${format.plural(tenant.max_connections, "connection")}`,
  !tenant.may_ignore_robots && "must obey robots.txt",
  tenant.may_send_changes && "may send changes to sites",
].filter(Boolean).join(" · ");

const tenantLimits = [
  ["max_running", "Most crawls running", { min: 0 }],
  ["max_queued", "Most crawls queued", { min: 0 }],
  ["max_weight", "Most weight", { min: 1, max: 1000 }],
  ["total_weight", "Total weight", { min: 1 }],
  ["max_bytes", "Most bytes stored", { min: 0 }],
  ["min_delay_ms", "Least rest, in ms", { min: 0 }],
  ["max_connections", "Most connections to a host", { min: 1, max: 64 }],
];

const readLimits = (read) => ({
  ...Object.fromEntries(tenantLimits.map(([name]) => [name, read.number(name)])),
  may_ignore_robots: read.checked("may_ignore_robots"),
  may_send_changes: read.checked("may_send_changes"),
});

function editTenant(tenant, changed) {
  async function submit(read) {
    const body = read.changes(readLimits); // A new tenant gets the API's defaults for the rest.
    if (tenant) await order("PATCH", path`/v1/tenants/${tenant.name}`, { body });
    else showToken(await create("/v1/tenants", { body: { name: read.text("name"), ...body } }));
    changed();
  }
  dialog({ title: tenant ? `Limits of ${tenant.name}` : "Add a tenant", verb: tenant ? "Save" : "Add", submit },
    !tenant && field("Name", h("input", { name: "name", required: true, maxlength: 128 })),
    h("div", { class: "row" }, tenantLimits.map(([name, label, range]) =>
      field(label, numberInput(name, tenant?.[name], { placeholder: tenant ? "no limit" : "default", ...range })))),
    field("May ignore robots.txt", h("input", { type: "checkbox", name: "may_ignore_robots", checked: tenant?.may_ignore_robots ?? true })),
    field("May send any click or POST", h("input", { type: "checkbox", name: "may_send_changes", checked: tenant?.may_send_changes }), "That could change the sites that it crawls."));
}

function rotateToken({ name }, changed) {
  // A 409 says that a try took effect, and that its answer, with the token, was lost.
  const rotate = () => order("POST", path`/v1/tenants/${name}/token`).catch((problem) => (problem.status === 409 ? rotate() : Promise.reject(problem)));
  const submit = () => rotate().then(showToken).then(changed);
  dialog({ title: `Give ${name} a new token?`, verb: "Make a new token", submit }, h("p", {}, "The old one stops working, and so do all of the tenant’s named tokens, and any single sign-on that it has set up itself. Crawls carry on."));
}

function revokeToken({ name }, changed) {
  const submit = () => order("DELETE", path`/v1/tenants/${name}/token`).then(changed);
  dialog({ title: `Revoke the token of ${name}?`, verb: "Revoke", danger: true, submit },
    h("p", {}, "Nobody can sign in as this tenant until you make a new token. Crawls carry on."));
}

function deleteTenant({ name, bytes }, changed) {
  function submit(read) {
    if (read.exactly("confirm") !== name) throw wrong("confirm", "That is not this tenant’s name.");
    return order("DELETE", path`/v1/tenants/${name}?confirm=${name}`).then(changed);
  }
  dialog({ title: `Delete ${name} for good?`, verb: "Delete tenant", danger: true, submit },
    h("p", {}, `All its crawls and collections are deleted, which take ${format.bytes(bytes)}. Its public links stop working. This cannot be undone, and the name can never be used again.`),
    field("Type the tenant’s name", h("input", { name: "confirm", required: true, autocomplete: "off", autocapitalize: "off" })));
}

export function hostsPage(main, { signal }) {
  const refresh = directory(main, {
    title: "Hosts",
    add: { label: "Add host", open: () => editHost(null, refresh) },
    url: "/v1/hosts",
    rowsOf: (body) => body.hosts,
    nameOf: (policy) => policy.host,
    signal,
    whenEmpty: () => empty("No host has a politeness of its own",
      h("p", {}, "If a site’s owner asks for less traffic, set here the most that all crawls together may ask of it.")),
    columns: [
      { label: "Host", class: "lead", cell: (p) => p.host },
      { label: "Connections", class: "number", cell: (p) => [format.count(p.connections), p.widen && h("small", {}, "widened")] },
      { label: "Rest", class: "number", cell: (p) => `${format.count(p.delay_ms)} ms` },
      { label: "Actions", class: "tools", cell: (p) => [
        rowAction("Change", p.host, () => editHost(p, refresh)),
        rowAction("Remove", p.host, () => removeHost(p, refresh)),
      ] },
    ],
  });
}

const readHost = (read) => ({ delay_ms: read.number("delay_ms"), connections: read.number("connections"), widen: read.checked("widen") });

function editHost(policy, changed) {
  async function submit(read) {
    if (policy) await order("PATCH", path`/v1/hosts/${policy.host}`, { body: read.changes(readHost) });
    else await order("PUT", path`/v1/hosts/${read.text("host")}`, { body: readHost(read), headers: { "If-None-Match": "*" } });
    changed();
  }
  dialog({ title: policy ? `Politeness at ${policy.host}` : "Add a host", verb: "Save", submit },
    !policy && field("Host", h("input", { name: "host", required: true, placeholder: "example.org" }), "Only that very name: www.example.org is another host."),
    h("div", { class: "row" },
      field("Connections", numberInput("connections", policy?.connections ?? 1, { min: 1, max: 4096, required: true })),
      field("Rest between requests, in ms", numberInput("delay_ms", policy?.delay_ms ?? 5000, { min: 0, required: true }))),
    field("Widen", h("input", { type: "checkbox", name: "widen", checked: policy?.widen }),
      "Use that many connections while the host answers well, even if no crawl asks for as many."));
}

function removeHost({ host }, changed) {
  dialog({ title: `Remove the politeness of ${host}?`, verb: "Remove", danger: true, submit: () => order("DELETE", path`/v1/hosts/${host}`).then(changed) },
    h("p", {}, "Crawls will again be as bold there as their own settings allow."));
}
