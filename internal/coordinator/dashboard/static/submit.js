// The forms that start a crawl, retry it, and change it.

import { call, create, mayAddTo, order, ownerOf, path } from "./api.js";
import { h, render } from "./dom.js";
import { copyOf, settingFields } from "./fields.js";
import { dialog, form } from "./forms.js";
import { metadataFields } from "./metadata.js";
import { seedFields, seedsOf } from "./seeds.js";
import { failure, heading } from "./widgets.js";

const goTo = ({ id }) => { location.hash = path`/crawls/${id}`; };

// like returns what a form needs in order to make a crawl like this one, for the same tenant.
export async function like(shown, me) {
  const tenant = ownerOf(shown, me);
  let crawl = shown.retry ? await call("GET", path`/v1/crawls/${shown.retry.of[0]}`).catch(() => shown) : shown;
  const [seeds, owner, collection] = await Promise.all([
    seedsOf(crawl), call("GET", "/v1/me", { tenant }), crawl.collection && call("GET", path`/v1/collections/${crawl.collection}`, { tenant }),
  ]);
  if (!mayAddTo(collection, me)) crawl = { ...crawl, collection: "", only_new: null, dedup_against: "" };
  const notices = [
    crawl.tenant !== me.tenant && h("p", { class: "hint" }, `It will belong to ${crawl.tenant}.`),
    (crawl.headers || crawl.session) && h("p", { class: "notice" }, "Sessions and secret headers are never shown. Give them again, under “Scripts and signing in”."),
    !mayAddTo(collection, me) && h("p", { class: "notice" }, `It will not be in ${collection.title || collection.name}, since only an admin may publish.`),
  ];
  return { crawl, seeds, context: { me: owner, tenant }, notices };
}

export async function newCrawlPage(main, { me, query, signal }) {
  let start = { crawl: { collection: query.get("collection") }, context: { me, tenant: (me.operator && query.get("tenant")) || undefined } };
  try {
    if (query.has("like")) start = await like(await call("GET", path`/v1/crawls/${query.get("like")}`), me);
    else start.context.me = await call("GET", "/v1/me", { tenant: start.context.tenant }); // Its limits may have changed.
  } catch (problem) {
    return signal.aborted || render(main, failure(problem));
  }
  if (signal.aborted) return;
  const { crawl } = start;
  const seeds = seedFields(start.seeds, start.context, query.getAll("add"));
  const { fields, others, changes } = settingFields(crawl, start.context);
  async function submit() {
    const body = { ...(await seeds.request()), ...(await changes(crawl.id ? copyOf(crawl) : { collection: crawl.collection ?? undefined })) };
    goTo(await create("/v1/crawls", { body, tenant: start.context.tenant }));
  }
  render(main, h("div", { class: "narrow" }, heading(crawl.id ? "Crawl again" : "New crawl"), h("div", { class: "card" }, form(submit,
    start.notices, seeds.fields, fields("name", "collection"), others(),
    h("div", { class: "actions" }, h("button", { class: "primary" }, "Start crawl"))))));
  seeds.focus();
}

const isLive = ({ live }) => live;

export function editCrawl(crawl, me, changed) {
  const { fields, others, changes } = settingFields(crawl, { me, edits: true }, isLive);
  const submit = async () => changed(await order("PATCH", path`/v1/crawls/${crawl.id}`, { body: await changes() }));
  dialog({ title: "Change settings", verb: "Save", submit }, fields("name"), others());
}

export function retryCrawl(crawl, me) {
  const { others, changes } = settingFields(crawl, { me }, isLive);
  const submit = async () => goTo(await create(path`/v1/crawls/${crawl.id}/retry`, { body: await changes(), timeoutMs: 600_000 }));
  dialog({ title: "Retry what went wrong?", verb: "Start the retry", submit },
    h("p", {}, "A new crawl with these settings fetches the URLs that failed, were cut short, or met a server that was failing or too busy, and the pages that only they link to."),
    others());
}

// describeCrawl changes what even an ended crawl can change.
export function describeCrawl(crawl, me, mayMove, changed) {
  const { fields, changes } = settingFields(crawl, { me, tenant: ownerOf(crawl, me), edits: true }, ({ path }) => mayMove || path !== "collection");
  const metadata = metadataFields(crawl.metadata);
  const submit = async () => changed(await order("PATCH", path`/v1/crawls/${crawl.id}`, { body: await changes(metadata.changes()) }));
  dialog({ title: "Describe this crawl", verb: "Save", submit }, fields("name", "collection"), metadata.fields);
}
