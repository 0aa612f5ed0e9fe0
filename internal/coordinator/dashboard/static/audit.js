// Who has changed what.

import { poll } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { empty, failure, heading, table } from "./widgets.js";

export function auditPage(main, { me, query, signal }) {
  const filters = Object.fromEntries(["who", "tenant", "since"].map((name) => [name, query.get(name)]));
  const asQuery = (change) => new URLSearchParams(Object.entries({ ...filters, ...change }).filter(([, value]) => value));
  const link = (change, text, attributes) => h("a", { href: `#/audit?${asQuery(change)}`, ...attributes }, text);
  const who = h("input", { type: "search", value: filters.who, placeholder: "Who, exactly", "aria-label": "Who", onchange: () => (location.hash = `#/audit?${asQuery({ who: who.value })}`) });
  const periods = Object.entries({ "": "All", "1d": "Day", "7d": "Week", "31d": "Month" });
  const columns = [
    { label: "Change", class: "lead", cell: (event) => [h("code", {}, `${event.method} ${event.path}`), h("small", {}, about(event))] },
    { label: "Who", cell: (event) => link({ who: event.who }, event.who, { title: event.token_id && `token ${event.token_id}` }) },
    me.operator && { label: "Tenant", cell: (event) => link({ tenant: event.tenant }, event.tenant) },
    { label: "When", class: "number", cell: (event) => h("time", { datetime: event.at, title: event.at }, format.date(event.at)) },
  ];
  const results = h("div", { class: "stack" });
  render(main, heading(me.operator && filters.tenant ? `Audit trail of ${filters.tenant}` : "Audit trail", who),
    h("nav", { class: "filters", "aria-label": "Period" }, periods.map(([since, label]) => link({ since }, label, { "aria-current": since === (filters.since ?? "") && "true" }))),
    results);
  poll({
    url: () => `/v1/audit?${asQuery({ cursor: query.get("cursor"), limit: 100 })}`, everyMs: 30_000, signal,
    fail: (problem) => render(results, failure(problem)),
    show: ({ events, next, damaged }) => render(results,
      damaged && h("p", { class: "notice" }, "Some changes may be missing here, since a part of the trail is damaged. Tell the operator."),
      events.length > 0 ? table(columns, events, (event) => event.id) : empty(next ? "No such changes in this part of the trail" : "No such changes"),
      next && h("nav", { class: "pages", "aria-label": "Pages" }, link({ cursor: next }, "Older changes", { class: "button" }))),
  });
}

const about = ({ path, subject, fields = [] }) => [subject && !path.includes(`/${subject}`) && subject, ...fields].filter(Boolean).join(", ");
