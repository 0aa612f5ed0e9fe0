// Looking into an archive: finding a URL's captures, replaying one, and citing it.

import { call, ownerOf, path } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { copyField, dialog, field, form } from "./forms.js";
import { card } from "./widgets.js";

const capturesShown = 20;

// People paste "example.org" and mean a URL.
export const withScheme = (url) => (/^[a-z][a-z\d+.-]*:(?!\d)|^\*\./i.test(url) ? url : `https://${url}`);

// viewerFor returns an address of the viewer at an origin that no other link has, if the cluster can give one. Archived scripts can read all at theirs.
function viewerFor(me) {
  const name = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const canReadUs = isSecureContext || !me.public_url?.startsWith("https:");
  return new URL(replaysCollections(me) && canReadUs ? `${me.public_url}/.view/${name}/` : me.replay_url);
}

// replayLink leads to a crawl in ReplayWeb.page, at a capture or else at its list of pages.
async function replayLink(me, id, { url, timestamp } = {}) {
  const viewer = viewerFor(me);
  if (viewer.protocol === "https:" && !isSecureContext) {
    throw new Error(`Your browser would not let ${viewer.host} read from a cluster without HTTPS. Download the WACZ, and open it there.`);
  }
  const link = await call("POST", path`/v1/crawls/${id}/replay-link`);
  viewer.searchParams.set("source", new URL(link.url, location));
  viewer.hash = url ? new URLSearchParams({ url, ...(timestamp && { ts: timestamp }) }) : "";
  return { ...link, url: viewer.href };
}

// Archived pages get no handle on this tab.
const openElsewhere = (url) => open(url, "_blank", "noopener,noreferrer");

export const view = async (me, id, capture) => openElsewhere((await replayLink(me, id, capture)).url);

// addressOf is what follows a collection's address in the link to exactly one capture. A POST is found under the URL that pywb gives it.
function addressOf({ exact_timestamp, url, method, requestBody }) {
  if (method) url += `${url.includes("?") ? "&" : "?"}__wb_method=${method}${requestBody ? `&${requestBody}` : ""}`;
  return `${exact_timestamp}/${url.replace(/^[^?]*/, (start) => start.replace(/%(?![\da-f]{2})/gi, "%25"))}`;
}

const citation = ({ public_url }, capture) => `${public_url}/${addressOf(capture)}`;

// The viewer needs a host name with HTTPS, or this very machine.
export const replaysCollections = ({ public_url, replay_url }) => Boolean(replay_url && public_url)
  && /^https:\/\/(?![\d.]+(:|$)|\[)|^https?:\/\/(127\.[\d.]+|\[::1\]|([\w.-]+\.)?localhost)(:|$)/.test(URL.parse(public_url).origin);

// viewCollection opens any collection as its public pages would be, but with its withheld crawls.
export const viewCollection = (me, collection, capture) => openSignedIn(me, collection, capture ? addressOf(capture) : "");

// viewLatest opens the latest capture of a URL.
export const viewLatest = (me, collection, url) => openSignedIn(me, collection, withScheme(url));

async function openSignedIn(me, collection, address) {
  const link = await call("POST", path`/v1/collections/${collection.name}/replay-link?signed_in=true`, { tenant: ownerOf(collection, me) });
  openElsewhere(`${link.signed_in_url}/${address}`);
}

export const showFailure = (problem) => dialog({ title: "That did not work", verb: "Close" }, h("p", {}, problem.message));

// openLink returns the attributes of an anchor for a link that the API gave. A replay link is made anew
// at the click, since that one may have expired, and shows withheld crawls only to a browser that is signed in.
export function openLink(me, { collection, tenant }, href) {
  const [, address] = /^[^/]*\/\/[^/]*\/\.link\/[^/]*\/(.*)/.exec(href) ?? [];
  function renew(event) {
    event.preventDefault();
    openSignedIn(me, { name: collection, tenant }, address).catch(showFailure);
  }
  return { href, target: "_blank", rel: "noopener noreferrer", onclick: address ? renew : null };
}

const citationField = (collection, capture) => copyField("Link to cite", citation(collection, capture), "Anyone can open it, for as long as the collection is published and the page is not blocked.");

const siteOf = (url) => `.${URL.parse(withScheme(url.replace(/^\*\.|\*$/g, "")))?.hostname.replace(/^www\d*\.|\.$/g, "")}`;

// blocksNear lists those at a URL's host, or at a domain above or below it, if there are any. Only the cluster knows exactly what one covers.
export function blocksNear(url, blocks) {
  const site = siteOf(url);
  const near = blocks.filter((block) => site.endsWith(siteOf(block.url)) || siteOf(block.url).endsWith(site));
  return near.length > 0 && h("ul", { class: "patterns scrolls" }, near.map((block) => h("li", {}, h("code", {}, block.url), h("small", {}, block.match))));
}

async function blockNotice({ tenant }, { url }) {
  const { blocks } = await call("GET", "/v1/blocks");
  const near = blocksNear(url, blocks.filter((block) => block.tenant === tenant));
  return near && [h("p", { class: "notice" }, "This site has blocks. If one covers the capture, the link says that it was taken down, so try it first."), near];
}

// captureActions views a capture, and cites it if its collection is published.
export function captureActions(me, collection, capture) {
  const button = (label, action) => h("button", {
    type: "button", class: "quiet", "aria-label": `${label}: ${capture.url} of ${format.captured(capture.timestamp)}`,
    onclick: () => action().catch(showFailure),
  }, label);
  const crawl = () => call("GET", path`/v1/crawls/${capture.crawl}`).catch((problem) => (problem.status === 404 ? { deleted: true } : Promise.reject(problem)));
  async function show() {
    const { withheld, deleted } = await crawl();
    if (collection?.public_url && !withheld) return openElsewhere(citation(collection, capture));
    if (collection && replaysCollections(me)) return viewCollection(me, collection, capture);
    if (deleted) throw new Error("Its crawl has been deleted. The capture is kept, and can be viewed once the collection is unlisted or public.");
    await view(me, capture.crawl, capture);
  }
  const cite = async () => dialog({ title: "Cite this capture", verb: "Done" },
    (await crawl()).withheld && h("p", { class: "notice" }, "Its crawl was signed in, so the link shows this capture only once an admin has released that."),
    await blockNotice(collection, capture), citationField(collection, capture));
  return [me.replay_url && button("View page", show), collection?.public_url && button("Cite…", cite)];
}

async function lookUp(index, tenant, query) {
  const lines = await call("GET", `${index}&${new URLSearchParams({ limit: capturesShown, ...query })}`, { tenant });
  return lines.split("\n").filter(Boolean).map((line) => {
    const capture = JSON.parse(line.slice(line.indexOf(" {")));
    return { ...capture, timestamp: line.split(" ")[1], crawl: capture.filename.split(".")[0] };
  });
}

// lastServed returns a collection's latest capture of a URL that is no error.
export async function lastServed({ name, tenant }, url) {
  return (await lookUp(path`/v1/collections/${name}/cdx?sort=reverse`, tenant, { url: withScheme(url), matchType: "exact", filter: "!~status:[45]", limit: 1 }))[0];
}

export const indexOfCrawl = (id) => path`/v1/crawls/${id}/cdx?originals=true&exact=true`;

// findCard looks URLs up in the index of a crawl or of a collection. It returns an element, and a function that looks one up.
export function findCard({ index, tenant, actionsOf, lacks }) {
  const results = h("div", { role: "status" });
  const input = h("input", { name: "url", required: true, placeholder: "example.org/news", spellcheck: "false", autocapitalize: "off" });
  const until = h("input", { type: "date", name: "to" });
  const entry = (capture) => h("li", {},
    h("div", { class: "wide" }, h("code", { title: capture.url }, capture.url),
      h("small", {}, `${capture.mime === "warc/revisit" ? "unchanged" : capture.status} · ${format.captured(capture.timestamp)}`)),
    h("div", { class: "tools" }, actionsOf(capture)));

  async function find(url, limit) {
    const period = until.value && { to: format.timestamp(new Date(`${until.value}T23:59:59`)) };
    const exact = await lookUp(index, tenant, { url, sort: "reverse", limit: limit + 1, ...period });
    const captures = exact.length > 0 || url.includes("*") ? exact : await lookUp(index, tenant, { url, matchType: "prefix", limit: limit + 1, ...period });
    const showMore = () => find(url, 5 * limit).catch((problem) => render(results, h("p", { class: "error" }, problem.message)));
    render(results,
      exact.length === 0 && h("p", { class: "hint" }, captures.length > 0 ? "There is no capture of that URL. These are the first that begin with it." : lacks),
      h("ul", { class: "patterns entries" }, captures.slice(0, limit).map(entry)),
      captures.length > limit && (limit < 1000 ? h("button", { type: "button", onclick: showMore }, "Show more") : h("p", { class: "hint" }, "Give a day, or more of the URL, to see the others.")));
  }
  const element = form((read) => (render(results), find(withScheme(read.text("url")), capturesShown)),
    h("div", { class: "inline" }, field("A URL, or the start of one", input), field("Up to", until), h("button", {}, "Find")), results);
  return [card("Find a URL", element), (url) => {
    input.value = url;
    input.focus();
    element.requestSubmit();
  }];
}

// captureOfSeed prefers the seed's own URL to the variants that share its place in the index. A bare name may have only http.
async function captureOfSeed(id, seed) {
  const captures = await lookUp(indexOfCrawl(id), undefined, { url: withScheme(seed), matchType: "exact", sort: "reverse", limit: 1000 });
  const at = (url) => captures.find((capture) => capture.url === URL.parse(url)?.href.split("#")[0]);
  return at(withScheme(seed)) ?? at(withScheme(seed).replace(/^https/, "http")) ?? captures[0];
}

// frontPage is where a replay begins, if a crawl has only one such place.
export async function frontPage({ id, retry, seeds, seed_count, seed_saved, files }) {
  const seed = retry ? retry.seeds?.length === 1 && retry.seeds[0] : !files && seed_saved && seed_count === 1 && seeds[0];
  if (!seed || seed === withScheme(seed)) return seed;
  return (await captureOfSeed(id, seed))?.url;
}

function whyNoCitation(crawl, collection) {
  if (!collection) return "For a link that lasts, an admin can put this crawl into a published collection, under “Describe…”.";
  if (collection.access === "private") return `For a link that lasts, an admin can publish the collection ${collection.title || collection.name}.`;
  if (!collection.public_url) return "This cluster serves no public links. Ask its operator for --public-listen.";
  if (crawl.withheld) return "This crawl was signed in, so it has no link to cite until an admin releases it.";
  return !crawl.finished_at && "There will be a link to cite once the crawl has ended.";
}

export async function share(me, crawl, collection) {
  const why = whyNoCitation(crawl, collection);
  const seed = !why && !crawl.import && await captureOfSeed(crawl.id, (crawl.retry?.seeds ?? crawl.seeds)[0]);
  const replay = me.replay_url && await replayLink(me, crawl.id, { url: await frontPage(crawl) }).catch(() => null);
  const passing = replay || await call("POST", path`/v1/crawls/${crawl.id}/download-link?format=wacz&originals=true`);
  dialog({ title: "Share this crawl", verb: "Done" },
    why ? h("p", {}, why) : [seed && [await blockNotice(collection, seed), citationField(collection, seed)], h("p", { class: "hint" }, "“Find a URL” has such a link for each of its pages.")],
    copyField(replay ? "Link to its replay" : "Link to its WACZ", new URL(passing.url, location).href,
      `Anyone who has it can read all of this crawl until ${format.date(passing.expires_at)}.`));
}
