// Webhooks: where changes of crawls' states, and of pages, are posted.

import { create, order, path } from "./api.js";
import { h } from "./dom.js";
import * as format from "./format.js";
import { copyField, dialog, field } from "./forms.js";
import { directory, empty, rowAction } from "./widgets.js";

const states = ["queued", "running", "suspended", "paused", "finished", "cancelled"];

const deliveries = ({ pending, dropped, last_error }) => [
  pending > 0 ? `${format.count(pending)} waiting` : "none waiting",
  last_error && h("small", { class: "warned" }, `The last try failed: ${last_error}`),
  dropped > 0 && h("small", { class: "warned" }, `${format.plural(dropped, "event")} dropped`),
];

export function webhooksPage(main, { me, signal }) {
  const refresh = directory(main, {
    title: "Webhooks",
    add: { label: "Add webhook", open: () => addWebhook(refresh) },
    url: "/v1/webhooks",
    rowsOf: (body) => body.webhooks,
    nameOf: (hook) => `${hook.url} ${hook.id}`,
    signal,
    whenEmpty: () => empty("No webhooks yet", h("p", {}, "A webhook tells another system, such as your catalogue, when one of your crawls has finished or needs you, or when pages have changed.")),
    columns: [
      { label: "Receiver", class: "lead", cell: (hook) => [hook.url, h("small", {}, hook.events.join(", ") || "every change of state")] },
      me.operator && { label: "Tenant", class: "tenant", cell: (hook) => hook.tenant },
      { label: "Events", class: "wraps", cell: deliveries },
      { label: "Actions", class: "tools", cell: (hook) => rowAction("Delete", hook.url, () => deleteWebhook(hook, refresh)) },
    ],
  });
}

function addWebhook(changed) {
  async function submit(read) {
    const events = states.filter(read.checked).map((state) => `crawl.${state}`);
    if (read.checked("page.changed")) events.push("page.changed");
    if (events.length === 0) throw new Error("Choose at least one event.");
    const { secret } = await create("/v1/webhooks", { body: { url: read.text("url"), events } });
    changed();
    dialog({ title: "The webhook’s secret", verb: "Done" },
      copyField("Secret", secret, "The receiver needs it to check signatures. Copy it now: it cannot be shown again."));
  }
  dialog({ title: "Add a webhook", verb: "Save", submit },
    field("URL", h("input", { name: "url", required: true, placeholder: "https://example.org/hook" })),
    h("p", {}, "Tell it when a crawl becomes:"),
    states.map((state) => field(state, h("input", { type: "checkbox", name: state, checked: state === "paused" || state === "finished" }))),
    field("Also tell it when a crawl has found changed pages", h("input", { type: "checkbox", name: "page.changed" })));
}

function deleteWebhook({ id }, changed) {
  const submit = () => order("DELETE", path`/v1/webhooks/${id}`).then(changed);
  dialog({ title: "Delete this webhook?", verb: "Delete webhook", danger: true, submit }, h("p", {}, "Events that it has not received are lost."));
}
