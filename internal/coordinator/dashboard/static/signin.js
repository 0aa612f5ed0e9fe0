// Single sign-on: signing in at a tenant's provider, and choosing that provider.

import { call, order, path, poll, Problem } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { copyField, dialog, field, form, more, numberInput, textarea } from "./forms.js";
import { session } from "./session.js";
import { card, facts } from "./widgets.js";

// beginSignIn leaves for the provider. Only this tab keeps the attempt, so only this tab can use the answer.
export async function beginSignIn(tenant) {
  const { url, attempt } = await call("GET", path`/v1/tenants/${tenant}/sign-in/attempt`, { token: "none", tenant: null });
  sessionStorage.setItem("attempt", attempt);
  const address = new URL(url);
  if (session.providerKnowsLastUser) address.searchParams.set("prompt", "login"); // or it would sign the next user in as the last
  location.assign(address);
}

// endToken ends the token of a sign-in at the server. It goes on if the tab is closed meanwhile.
export async function endToken(token) {
  await order("POST", "/v1/sign-out", { token, tenant: null, keepalive: true }).catch((problem) => {
    if (problem.status !== 401) throw problem; // An earlier try has ended it.
  });
}

export function takeAttempt() {
  const attempt = sessionStorage.getItem("attempt");
  sessionStorage.removeItem("attempt");
  return attempt;
}

// finishSignIn asks only once, unlike call, since an answer works only once.
export async function finishSignIn(attempt, answer) {
  const response = await fetch("/v1/sign-in", { method: "POST", body: JSON.stringify({ attempt, answer }), signal: AbortSignal.timeout(30_000) })
    .catch(() => Promise.reject(new Error("The coordinator does not answer.")));
  const body = await response.json().catch(() => ({}));
  if (response.ok || body.result) return body.result ?? body; // A token that the store lacks so far works all the same.
  throw new Problem(response.status, body);
}

export const institutionForm = () => more("Sign in with your institution’s account",
  form((read) => beginSignIn(read.text("institution")),
    field("Institution", h("input", { name: "institution", required: true, maxlength: 128, autocapitalize: "off" }), "Its name on this cluster, such as city-library."),
    h("button", {}, "Continue")));

const roles = { reader: "Groups of readers", curator: "Groups of curators", admin: "Groups of admins" };
const groupsOf = (signIn, role) => Object.keys(signIn?.roles ?? {}).filter((group) => signIn.roles[group] === role);
const pageOf = (tenant) => location.origin + path`/sign-in/${tenant}`.replace(/[!'()*]/g, (c) => `%${c.charCodeAt(0).toString(16).toUpperCase()}`);

// signInCard shows the provider of the admin's own tenant.
export function signInCard({ tenant }, signal, changed) {
  const element = h("div");
  const url = path`/v1/tenants/${tenant}/sign-in`;
  const show = (signIn) => render(element, card("Single sign-on",
    signIn ? facts(
      ["Provider", signIn.issuer], ["People sign in at", pageOf(tenant)], ["Their tokens last", format.plural(signIn.token_hours, "hour")],
      ...Object.entries(roles).map(([role, label]) => [label, groupsOf(signIn, role).join(", ") || "none"]),
    ) : h("p", {}, "Let people sign in with their institution’s account, by OpenID Connect."),
    h("div", { class: "actions" },
      h("button", { onclick: () => editSignIn(url, tenant, signIn, done) }, signIn ? "Change single sign-on" : "Set up single sign-on"),
      signIn && h("button", { class: "danger", onclick: () => endSignIn(url, done) }, "End single sign-on"))));
  const refresh = poll({ url: () => url, everyMs: 30_000, signal, show, fail: () => show(null) });
  const done = () => [refresh(), changed()];
  return element;
}

function editSignIn(url, tenant, signIn, changed) {
  async function submit(read) {
    await order("PUT", url, { body: {
      issuer: read.text("issuer"), client_id: read.text("client_id"), client_secret: read.text("client_secret") || undefined,
      roles: Object.fromEntries(Object.keys(roles).flatMap((role) => read.lines(role).map((group) => [group, role]))),
      groups_claim: read.text("groups_claim") || undefined, token_hours: read.number("token_hours") ?? undefined,
      scopes: read.text("scopes") ? read.text("scopes").split(/\s+/) : undefined,
    } });
    changed();
  }
  dialog({ title: "Single sign-on", verb: "Save", submit },
    copyField("Redirect URI", pageOf(tenant), "Register this with your provider. Saving signs out everyone who has signed in there."),
    field("Issuer", h("input", { type: "url", name: "issuer", required: true, value: signIn?.issuer, placeholder: "https://login.example.org" })),
    field("Client ID", h("input", { name: "client_id", required: true, value: signIn?.client_id })),
    field("Client secret", h("input", { type: "password", name: "client_secret", autocomplete: "new-password" }),
      signIn?.has_client_secret ? "Leave it empty to keep it, unless you change the issuer or the client." : "It is never shown again."),
    Object.entries(roles).map(([role, label]) => field(label, textarea(role, 2, groupsOf(signIn, role).join("\n")), role === "reader" && "One to a line.")),
    more("More settings",
      field("Hours that a sign-in lasts", numberInput("token_hours", signIn?.token_hours, { min: 1, max: 720, placeholder: 12 })),
      field("Claim with the groups", h("input", { name: "groups_claim", value: signIn?.groups_claim, placeholder: "groups" })),
      field("Scopes", h("input", { name: "scopes", value: signIn?.scopes.join(" "), placeholder: "email profile groups" }))));
}

function endSignIn(url, changed) {
  dialog({ title: "End single sign-on?", verb: "End it", danger: true, submit: () => order("DELETE", url).then(changed) },
    h("p", {}, "Everyone who has signed in at your provider is signed out, and the tokens that they have made end. Other tokens stay."));
}
