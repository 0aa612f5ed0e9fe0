// The forms that start a crawl and change one.

import { create, order, path } from "./api.js";
import { h, render } from "./dom.js";
import * as format from "./format.js";
import { seedFields } from "./seeds.js";
import { dialog, field, form, heading, numberInput, select } from "./widgets.js";

const row = (...fields) => h("div", { class: "row" }, fields);
const textarea = (name, rows, attributes) => h("textarea", { name, rows, spellcheck: "false", autocapitalize: "off", ...attributes });
const optionalLimit = (name, value) => numberInput(name, value, { min: 1, placeholder: "no limit" });
const depthField = (value) => field("Most links away from a seed", numberInput("scope.max_depth", value, { min: 0, placeholder: "no limit" }));

const seconds = (bounds) => ({ min: (bounds.min_delay_ms ?? 0) / 1000, step: 0.001 });

// It is empty until the user chooses, since a delay that is sent alone sets both.
const embedDelayField = ({ embed_delay_ms }, bounds) => field("Shortest rest, in seconds",
  numberInput("politeness.embed_delay_ms", null, { ...seconds(bounds), placeholder: embed_delay_ms / 1000 }),
  "After a quick image or script. If you change only the seconds between pages, those apply here too.");

function politenessFields({ delay_ms, connections }, bounds) {
  return [
    field("Seconds between pages", numberInput("politeness.delay_ms", delay_ms / 1000, { ...seconds(bounds), required: true })),
    field("Connections to each host",
      numberInput("politeness.connections", connections, { min: 1, max: bounds.max_connections ?? 64, required: true })),
  ];
}

function shareFields({ weight, limits }, bounds) {
  return row(
    field("Weight", numberInput("weight", weight, { min: 1, max: bounds.max_weight ?? 1000, required: true }), "Its claim on a busy cluster."),
    field("Most URLs pending", optionalLimit("limits.max_frontier", limits.max_frontier), "Beyond this it pauses."),
    field("Most requests at once", optionalLimit("limits.max_slots", limits.max_slots)));
}

// Sizes are shown in MiB, and times in hours.
const [mebibyte, hour] = [2 ** 20, 3600];
const scaledLimit = (name, value, unit) => numberInput(name, value == null ? null : value / unit, { min: 0, step: "any", placeholder: "no limit" });
const readScaled = (read, name, unit) => (read.number(name) == null ? null : Math.round(read.number(name) * unit));

function linkLimitFields(limits) {
  return [
    row(
      field("Most MiB", scaledLimit("limits.max_bytes", limits.max_bytes, mebibyte), "Then it follows no more links."),
      field("Most hours", scaledLimit("limits.max_seconds", limits.max_seconds, hour), "Saved pages still get their images.")),
    row(
      field("Most pages of each host", optionalLimit("limits.max_pages_per_host", limits.max_pages_per_host)),
      field("Most MiB of each host", scaledLimit("limits.max_bytes_per_host", limits.max_bytes_per_host, mebibyte))),
    row(
      field("Most pages of each domain", optionalLimit("limits.max_pages_per_domain", limits.max_pages_per_domain), "Such as example.co.uk, with all its subdomains."),
      field("Most MiB of each domain", scaledLimit("limits.max_bytes_per_domain", limits.max_bytes_per_domain, mebibyte))),
  ];
}

// readPace reads the settings that a running crawl can change too.
const readPace = (read) => ({
  name: read.text("name"),
  weight: read.number("weight"),
  scope: { max_depth: read.number("scope.max_depth") },
  limits: {
    max_pages: read.number("limits.max_pages"),
    max_frontier: read.number("limits.max_frontier"),
    max_slots: read.number("limits.max_slots"),
    max_bytes: readScaled(read, "limits.max_bytes", mebibyte),
    max_seconds: readScaled(read, "limits.max_seconds", hour),
    max_pages_per_host: read.number("limits.max_pages_per_host"),
    max_bytes_per_host: readScaled(read, "limits.max_bytes_per_host", mebibyte),
    max_pages_per_domain: read.number("limits.max_pages_per_domain"),
    max_bytes_per_domain: readScaled(read, "limits.max_bytes_per_domain", mebibyte),
  },
  politeness: {
    delay_ms: Math.round(read.number("politeness.delay_ms") * 1000),
    embed_delay_ms: readScaled(read, "politeness.embed_delay_ms", 1000),
    connections: read.number("politeness.connections"),
  },
});

// People paste "example.org" and mean a URL.
export const withScheme = (seed) => (/^[a-z][a-z\d+.-]*:(?!\d)/i.test(seed) ? seed : `https://${seed}`);

export function newCrawlPage(main, { me }) {
  const seeds = seedFields();
  async function submit(read) {
    const body = { ...readPace(read), politeness: read.changes(readPace).politeness };
    Object.assign(body, await seeds.request());
    body.politeness.robots = read.text("politeness.robots");
    body.politeness.nofollow = read.text("politeness.nofollow");
    body.cookies = read.text("cookies");
    body.render = read.text("render");
    body.dedup_against = read.text("dedup_against");
    body.scope = {
      ...body.scope,
      kind: read.text("scope.kind"),
      include: read.lines("scope.include"),
      exclude: read.lines("scope.exclude"),
      embeds: read.checked("scope.embeds"),
      skip_traps: read.checked("scope.skip_traps"),
      www: read.checked("scope.www") ? "together" : "apart",
      try_sitemap: read.checked("scope.try_sitemap"),
    };
    const crawl = await create("/v1/crawls", { body });
    location.hash = `/crawls/${crawl.id}`;
  }

  const robots = { obey: "Obey it", ...(me.limits.may_ignore_robots && { links: "Obey it, except for images, styles and scripts", ignore: "Ignore it" }) };
  render(main, h("div", { class: "narrow" }, heading("New crawl"), h("div", { class: "card" }, form(submit,
    seeds.fields,
    row(
      field("Name", h("input", { name: "name", maxlength: 1000, placeholder: "optional" })),
      field("What to archive", select("scope.kind", format.scopes, "host"))),
    row(
      politenessFields({ delay_ms: Math.max(1000, me.limits.min_delay_ms), connections: 1 }, me.limits),
      field("Most pages", optionalLimit("limits.max_pages"))),
    h("details", {}, h("summary", {}, "More settings"),
      row(
        field("Leave out", textarea("scope.exclude", 3, { placeholder: "/calendar/" }), "Regular expressions (RE2), one on each line."),
        field("Also follow", textarea("scope.include", 3), "These widen the scope. Leaving out wins.")),
      row(
        depthField(),
        field("robots.txt", select("politeness.robots", robots, "obey"))),
      row(
        field("When a page says nofollow", select("politeness.nofollow", { obey: "Obey it", ...(me.limits.may_ignore_robots && { ignore: "Follow its links" }) }, "obey")),
        field("Cookies that a page gets", select("cookies", format.cookies, "seed"))),
      embedDelayField({ embed_delay_ms: Math.max(30, me.limits.min_delay_ms) }, me.limits),
      field("Run pages’ scripts", select("render", format.renders, "auto"), "A browser finds what they load, if the cluster has a renderer."),
      field("Store only what has changed since", h("input", { name: "dedup_against", placeholder: "the id of an earlier crawl", spellcheck: "false" }),
        "That crawl keeps the unchanged pages. If you delete it, those stay."),
      linkLimitFields({}),
      shareFields({ weight: 1, limits: {} }, me.limits),
      field("Look for /sitemap.xml, even if nothing links to it", h("input", { type: "checkbox", name: "scope.try_sitemap" })),
      field("Take names with and without www for one site", h("input", { type: "checkbox", name: "scope.www", checked: true })),
      field("Stop at traps, such as empty calendars", h("input", { type: "checkbox", name: "scope.skip_traps", checked: true })),
      field("Fetch images, styles and scripts from any host", h("input", { type: "checkbox", name: "scope.embeds", checked: true }))),
    h("div", { class: "actions" }, h("button", { class: "primary" }, "Start crawl"))))));
  seeds.focus();
}

export function editCrawl(crawl, me, changed) {
  dialog({
    title: "Change settings",
    verb: "Save",
    submit: (read) => order("PATCH", path`/v1/crawls/${crawl.id}`, { body: read.changes(readPace) }).then(changed),
  },
  row(
    field("Name", h("input", { name: "name", value: crawl.name, maxlength: 1000 })),
    field("Most pages", optionalLimit("limits.max_pages", crawl.limits.max_pages))),
  row(politenessFields(crawl.politeness, me.limits)),
  embedDelayField(crawl.politeness, me.limits),
  linkLimitFields(crawl.limits),
  depthField(crawl.scope.max_depth),
  shareFields(crawl, me.limits));
}
