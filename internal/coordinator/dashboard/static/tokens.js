// Named tokens, one for each person or program.

import { create, order, path } from "./api.js";
import { h } from "./dom.js";
import * as format from "./format.js";
import { copyField, dialog, field, select } from "./forms.js";
import { signInCard } from "./signin.js";
import { directory, empty, rowAction } from "./widgets.js";

const roles = {
  reader: "Reader: looks and downloads",
  curator: "Curator: also makes crawls and schedules",
  admin: "Admin: also deletes, publishes and gives tokens",
};

const expiry = ({ expires_at: at }) => (!at ? "never" : new Date(at) > Date.now() ? format.date(at) : h("span", { class: "badge paused" }, "expired"));

export function tokensPage(main, { me, signal }) {
  const refresh = directory(main, {
    title: "Tokens",
    add: { label: "Add token", open: () => addToken(refresh) },
    url: "/v1/tokens", signal,
    rowsOf: (body) => body.tokens.reverse(),
    nameOf: (token) => `${token.name} ${token.role} ${token.id}`,
    whenEmpty: () => empty("No named tokens yet", h("p", {}, "Give each person a token of their own, which can do only what they need, and which you can take back.")),
    columns: [
      { label: "Name", class: "lead", cell: (token) => [token.name, h("small", {}, `made by ${token.created_by}, ${format.day(token.created_at)}`)] },
      { label: "Role", cell: (token) => h("span", { class: "badge" }, token.role) },
      { label: "Expires", class: "number", cell: expiry },
      { label: "Actions", class: "tools", cell: (token) => rowAction("Revoke", token.name, () => revoke(token, refresh)) },
    ],
  });
  if (me.tenant !== "operator") main.append(signInCard(me, signal, refresh));
}

function addToken(changed) {
  async function submit(read) {
    const lastDay = read.text("expires_at");
    showToken(await create("/v1/tokens", { body: { name: read.text("name"), role: read.text("role"), expires_at: lastDay ? new Date(`${lastDay}T23:59:59`) : null } }));
    changed();
  }
  dialog({ title: "Add a token", verb: "Make token", submit },
    field("Name", h("input", { name: "name", required: true, maxlength: 100 }), "Whose it is. Crawls show who made them."),
    field("Role", select("role", roles, "reader")),
    field("Last day", h("input", { type: "date", name: "expires_at", max: "9998-12-31" }), "Leave it empty for a token that lasts."));
}

export const showToken = ({ name, token }) =>
  dialog({ title: `The token of ${name}`, verb: "Done" }, copyField("Token", token, "Copy it now: it cannot be shown again."));

function revoke({ id, name }, changed) {
  dialog({ title: `Revoke the token of ${name}?`, verb: "Revoke token", danger: true, submit: () => order("DELETE", path`/v1/tokens/${id}`).then(changed) },
    h("p", {}, "It stops working at once, and so do its download links. Its crawls and schedules carry on, and any tokens that it has made stay."));
}
