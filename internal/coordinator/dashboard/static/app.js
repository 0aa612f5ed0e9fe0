// Signing in, and choosing the page. A page is a function that fills an element,
// and stops whatever it started when its signal aborts.

import { call, reportOutage, session } from "./api.js";
import { h, render } from "./dom.js";
import { clusterPage } from "./cluster.js";
import { crawlPage } from "./crawl.js";
import { listPage } from "./list.js";
import { newCrawlPage } from "./settings.js";
import { hostsPage, tenantsPage } from "./operator.js";
import { reportPage } from "./outputs.js";
import { schedulesPage } from "./schedules.js";
import { webhooksPage } from "./webhooks.js";
import { failure, field, form } from "./widgets.js";

const routes = [
  { pattern: /^\/$/, page: listPage, title: "Crawls", tab: "/" },
  { pattern: /^\/new$/, page: newCrawlPage, title: "New crawl" },
  { pattern: /^\/crawls\/([^/]+)$/, page: crawlPage, title: "Crawl" },
  { pattern: /^\/crawls\/([^/]+)\/report$/, page: reportPage, title: "Report" },
  { pattern: /^\/schedules$/, page: schedulesPage, title: "Schedules", tab: "/schedules" },
  { pattern: /^\/webhooks$/, page: webhooksPage, title: "Webhooks", tab: "/webhooks" },
  { pattern: /^\/cluster$/, page: clusterPage, title: "Cluster", tab: "/cluster", operator: true },
  { pattern: /^\/tenants$/, page: tenantsPage, title: "Tenants", tab: "/tenants", operator: true },
  { pattern: /^\/hosts$/, page: hostsPage, title: "Hosts", tab: "/hosts", operator: true },
];

const main = document.getElementById("main");
let me = null;
let leaving = new AbortController();

function navigate(notice) {
  leaving.abort();
  leaving = new AbortController();
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  reportOutage(null);
  main.replaceChildren();

  const [path, query] = (location.hash.slice(1) || "/").split("?");
  const allowed = routes.filter((route) => me && (me.operator || !route.operator));
  const route = allowed.find((route) => route.pattern.test(path));
  showHeader(allowed, route);
  document.title = `${me ? route?.title ?? "Not found" : "Sign in"} · fairshare`;
  if (!me) return signInPage(notice);
  if (!route) return render(main, failure({ status: 404, message: "The dashboard has no such page." }));
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
  route.page(main, { me, id: route.pattern.exec(path)[1], query: new URLSearchParams(query), signal: leaving.signal });
}

function showHeader(allowed, current) {
  render(document.getElementById("nav"), allowed.filter((route) => route.tab).map((route) =>
    h("a", { href: `#${route.tab}`, "aria-current": route === current && "page" }, route.title)));
  render(document.getElementById("account"), me && [
    h("span", { class: "who" }, me.tenant),
    h("button", { class: "quiet", onclick: () => signOut() }, "Sign out"),
  ]);
}

function signInPage(notice) {
  const token = h("input", { type: "password", name: "token", required: true, autocomplete: "current-password", pattern: "[ -~]+" });
  render(main, h("div", { class: "card sign-in" },
    h("h1", {}, "Sign in"),
    notice && h("p", { class: "notice" }, notice),
    form(async (read) => {
      const entered = read.text("token"); // now, since the typing may go on while it is checked
      me = await call("GET", "/v1/me", { token: entered }).catch((problem) => {
        throw problem.status === 401 ? new Error("That token is not valid. Check that you copied all of it.") : problem;
      });
      session.token = entered;
      navigate();
    },
    field("Token", token, "The cluster’s operator gives you one. After “fairshare up”, the operator’s own is in cluster.json."),
    h("button", { class: "primary" }, "Sign in"))));
  token.focus();
}

function signOut(notice) {
  me = session.token = null;
  navigate(notice);
}

// start waits out an outage, so that reloading during one does not sign anyone out.
async function start() {
  try {
    if (session.token) me = await call("GET", "/v1/me");
    navigate();
  } catch (problem) {
    if (problem.status === 401) return;
    reportOutage(problem);
    setTimeout(start, 2000);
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
addEventListener("token-refused", () => signOut("Your token is no longer valid."));
start();
