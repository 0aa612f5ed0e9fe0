// Signing in, and choosing the page. A page is a function that fills an element,
// and stops whatever it started when its signal aborts.

import { call, may, reportOutage } from "./api.js";
import { auditPage } from "./audit.js";
import { blocksPage } from "./blocks.js";
import { changesPage } from "./changes.js";
import { clusterPage } from "./cluster.js";
import { collectionPage, collectionsPage } from "./collections.js";
import { crawlPage } from "./crawl.js";
import { diffPage } from "./diff.js";
import { h, render } from "./dom.js";
import { field, form } from "./forms.js";
import { listPage } from "./list.js";
import { actFor, hostsPage, tenantsPage } from "./operator.js";
import { reportPage } from "./outputs.js";
import { schedulePage, schedulesPage } from "./schedules.js";
import { searchPage } from "./search.js";
import { session } from "./session.js";
import { endToken, institutionForm } from "./signin.js";
import { newCrawlPage } from "./submit.js";
import { tokensPage } from "./tokens.js";
import { usagePage } from "./usage.js";
import { webhooksPage } from "./webhooks.js";
import { failure } from "./widgets.js";

const tab = (path, page, title, role = "reader") => ({ pattern: new RegExp(`^${path}$`), page, title, role, tab: path });
const routes = [
  tab("/", listPage, "Crawls"),
  tab("/collections", collectionsPage, "Collections"),
  tab("/search", searchPage, "Search"),
  tab("/schedules", schedulesPage, "Schedules"),
  tab("/blocks", blocksPage, "Blocks"),
  tab("/webhooks", webhooksPage, "Webhooks", "admin"),
  tab("/tokens", tokensPage, "Tokens", "admin"),
  tab("/usage", usagePage, "Usage"),
  tab("/audit", auditPage, "Audit", "admin"),
  tab("/cluster", clusterPage, "Cluster", "operator"),
  tab("/tenants", tenantsPage, "Tenants", "operator"),
  tab("/hosts", hostsPage, "Hosts", "operator"),
  { pattern: /^\/new$/, page: newCrawlPage, title: "New crawl", role: "curator" },
  { pattern: /^\/crawls\/(\w+)$/, page: crawlPage, title: "Crawl", role: "reader" },
  { pattern: /^\/crawls\/(\w+)\/report$/, page: reportPage, title: "Report", role: "reader" },
  { pattern: /^\/collections\/(\w[\w.-]*)$/, page: collectionPage, title: "Collection", role: "reader" },
  { pattern: /^\/collections\/(\w[\w.-]*)\/changes$/, page: changesPage, title: "Changes", role: "reader" },
  { pattern: /^\/collections\/(\w[\w.-]*)\/diff$/, page: diffPage, title: "A change", role: "reader" },
  { pattern: /^\/schedules\/(\w+)$/, page: schedulePage, title: "Schedule", role: "reader" },
];

const main = document.getElementById("main");
const sessionNow = () => `${session.token} ${session.actingFor}`;
let me = null;
let signedIn; // the session that me describes
let leaving = new AbortController();

function leave() {
  leaving.abort();
  leaving = new AbortController();
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  reportOutage(null);
  main.replaceChildren();
}

function navigate(notice) {
  leave();
  const [path, query] = (location.hash.slice(1) || "/").split("?");
  const allowed = routes.filter((route) => me && may(me, route.role));
  const route = allowed.find((route) => route.pattern.test(path));
  showHeader(allowed, route);
  document.title = `${me ? route?.title ?? "Not found" : "Sign in"} · fairshare`;
  if (!me) return signInPage(notice);
  if (!route) return render(main, failure({ status: 404, message: "The dashboard has no such page for your role." }));
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
  route.page(main, { me, id: route.pattern.exec(path)[1], query: new URLSearchParams(query), signal: leaving.signal });
}

function showHeader(allowed, current) {
  render(document.getElementById("nav"), allowed.filter((route) => route.tab).map((route) =>
    h("a", { href: `#${route.tab}`, "aria-current": route === current && "page" }, route.title)));
  render(document.getElementById("account"), me && [
    h("span", { class: "who", title: `${me.name}: ${me.role} of ${me.tenant}` }, me.name === me.tenant ? me.tenant : `${me.name} · ${me.tenant}`),
    session.actingFor
      ? h("button", { "data-key": "back", class: "quiet", onclick: () => actFor(null) }, "Stop acting for them")
      : h("button", { class: "quiet", onclick: signOut }, "Sign out"),
  ]);
}

function signInPage(notice) {
  const token = h("input", { type: "password", name: "token", required: true, autocomplete: "current-password", pattern: "[ -~]+" });
  render(main, h("div", { class: "card sign-in" },
    h("h1", {}, "Sign in"),
    notice && h("p", { class: "notice" }, notice),
    form(async (read) => {
      const entered = read.text("token"); // now, since the typing may go on while it is checked
      me = await identify(entered).catch((problem) => {
        throw problem.status === 401 ? new Error("That token is not valid. Check that you copied all of it.") : problem;
      });
      session.begin(entered, read.checked("stay"));
      signedIn = sessionNow();
      navigate();
    },
    field("Token", token, "Your admin or the cluster’s operator gives you one. After “fairshare up”, the operator’s own is in cluster.json."),
    field("Stay signed in on this computer", h("input", { type: "checkbox", name: "stay" })),
    h("button", { class: "primary" }, "Sign in")),
    institutionForm()));
  token.focus();
}

// identify refuses a cluster that replays archived pages at the dashboard's own origin, where they could read the token.
async function identify(token) {
  const identity = await call("GET", "/v1/me", { token });
  if ([identity.replay_url, identity.public_url].some((url) => url && new URL(url).origin === location.origin)) {
    throw new Error("Archived pages could read your token here. Ask the operator to give --replay-url and --public-url a host or a port of their own.");
  }
  return identity;
}

// forget leaves no tab of this browser signed in.
function forget(notice) {
  me = null;
  session.end();
  signedIn = sessionNow();
  navigate(notice);
}

// signOut forgets the token first, since its user may walk away while the server does not answer.
function signOut() {
  const token = me.signed_in && session.token;
  if (token) session.providerKnowsLastUser = true;
  forget();
  if (token) endToken(token).catch(() => me || navigate("This browser has forgotten your token, but the cluster could not end it. Its links work until it expires, or an admin deletes it."));
}

// start waits out an outage, so that reloading during one does not sign anyone out.
async function start() {
  const asked = signedIn = sessionNow();
  const isCurrent = () => asked === sessionNow();
  if (me) { // The page is the last user's.
    leave();
    me = null;
    showHeader([]);
  }
  try {
    const found = session.token && await identify(session.token);
    if (!isCurrent()) return;
    me = found;
    navigate();
  } catch (problem) {
    if (problem.status === 401 || !isCurrent()) return;
    if (!problem.passing) return forget(problem.message);
    reportOutage(problem);
    setTimeout(() => isCurrent() && start(), 2000);
  }
}

// The second click of a double click, like a key that is held, would act on whatever the first has put in its place.
function ignoreRepeat(event) {
  const repeats = event.type === "click" ? event.detail > 1 && event.target.closest("button, a") : event.repeat && event.key === "Enter";
  if (!repeats || event.target.closest("textarea")) return;
  event.preventDefault();
  event.stopPropagation();
}

addEventListener("click", ignoreRepeat, true);
addEventListener("keydown", ignoreRepeat, true);
addEventListener("hashchange", () => navigate());
addEventListener("session-changed", () => signedIn === sessionNow() || start());
addEventListener("token-refused", () => forget("Your token is no longer valid."));
start();
