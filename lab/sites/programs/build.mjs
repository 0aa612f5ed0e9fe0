// Builds one site with a real program: node build.mjs SITE ARTICLES. scripts/sites.sh runs it for each.
//
// A site's files go to hosts/HOST, and the pages that a reader would visit to pages/SITE.json.
// That list is made from the content, so it owes nothing to any crawler.
import {execFileSync} from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import {buildSync} from "esbuild";
import {articles, markdown, picture} from "./content.mjs";

const [site, count] = process.argv.slice(2);
const all = articles(Number(count));
const modules = fs.realpathSync("node_modules");
const [source, host] = [path.resolve("source", site), path.resolve("hosts", `${site}.test`)];

function write(name, data) {
  fs.mkdirSync(path.dirname(name), {recursive: true});
  fs.writeFileSync(name, typeof data === "string" || Buffer.isBuffer(data) ? data : JSON.stringify(data));
}
const copy = (from, to) => fs.cpSync(`${modules}/${from}`, to, {recursive: true});
const pictures = folder => all.flatMap(a => a.pictures).forEach(name => write(`${folder}/${name}`, picture(name)));
const run = (program, ...args) => execFileSync(program, args, {cwd: source, stdio: ["ignore", "inherit", "inherit"]});
const html = (title, head, body) => `<!doctype html><html lang="en"><head><meta charset="utf-8"><title>${title}</title>${head}</head><body>${body}</body></html>`;
const pages = url => all.map(a => [url(a), a.sentence]);
const places = [...new Set(all.map(a => a.place))];

const programs = {
  // Hexo with its default theme, a feed and a sitemap.
  blog() {
    write(`${source}/package.json`, fs.readFileSync("package.json"));
    fs.symlinkSync(modules, `${source}/node_modules`);
    write(`${source}/_config.yml`, {
      title: "Shore notes", url: "http://blog.test", permalink: ":title/", theme: "landscape", public_dir: host,
    });
    const head = `${modules}/hexo-theme-landscape/layout/_partial/head.ejs`; // It takes two fonts from the web.
    write(head, fs.readFileSync(head, "utf8").replace(/<%- css\('https:.*/g, ""));
    for (const a of all) {
      const date = new Date(Date.UTC(2024, 0, 3 * a.id, 12)).toISOString();
      write(`${source}/source/_posts/sighting-${a.id}.md`, `---\ntitle: ${a.title}\ndate: ${date}\ntags: [${a.place}]\n---\n${markdown(a, "/pictures")}`);
    }
    pictures(`${source}/source/pictures`);
    run(`${modules}/.bin/hexo`, "generate", "--bail");
    return [["/", all.at(-1).sentence], ["/archives/", all.at(-1).title], ...places.map(p => [`/tags/${p}/`, "Sighting"]), ...pages(a => `/sighting-${a.id}/`)];
  },

  // MediaWiki, which runs when the site is served. It has histories, diffs, edit forms and special pages.
  wiki() {
    const root = path.resolve("mediawiki");
    write(`${source}/pages/Main Page`, "Notes from the shore.\n" + all.map(a => `* [[${a.title}]]\n`).join(""));
    places.forEach(place => write(`${source}/pages/Category:${place}`, `Sightings by the ${place}.`));
    pictures(`${source}/pictures`);
    const maintain = (script, ...args) => run("php", `${root}/maintenance/${script}.php`, ...args);
    const edit = () => maintain("importTextFiles", "--overwrite", ...fs.readdirSync(`${source}/pages`).map(name => `pages/${name}`));
    maintain("install", "--dbtype=sqlite", `--dbpath=${root}/data`, "--server=http://wiki.test", "--scriptpath=", "--skins=Vector",
      "--pass=only-for-this-test", "Shore wiki", "Keeper");
    // Nothing is cached while pages are imported, or the first would go on linking to the later ones as if they did not exist.
    fs.appendFileSync(`${root}/LocalSettings.php`, `
      if (PHP_SAPI === "cli") $wgParserCacheType = CACHE_NONE;
      $wgEnableUploads = true; $wgUseImageMagick = false; $wgJobRunRate = 0; $wgCacheDirectory = "$IP/cache";
      $wgPingback = false;`);
    maintain("importImages", "pictures");
    for (const draft of [true, false]) { // so that each page has a history
      for (const a of all) {
        // Sortable and collapsible parts make a page load modules that the others do not.
        const table = a.id % 5 === 0 ? `{| class="wikitable sortable"\n! Hour !! Birds\n|-\n| 1 || 9\n|-\n| 2 || 4\n|}` : "";
        const folded = a.id % 11 === 0 ? `<div class="mw-collapsible">The wind was westerly.</div>` : "";
        write(`${source}/pages/${a.title}`, draft ? "To be written." : [`${a.sentence}. See also [[Sighting ${a.next}]].`,
          `[[File:${a.pictures[0]}|thumb]]`, table, folded, ...a.paragraphs, `[[File:${a.pictures[1]}|thumb]]`, `[[Category:${a.place}]]`].join("\n\n"));
      }
      edit();
    }
    maintain("runJobs");
    return [["/", "Notes from the shore"], ["/index.php/File:Top-1.png", "File history"], ...pages(a => `/index.php/Sighting_${a.id}`),
      ...places.map(p => [`/index.php/Category:${p[0].toUpperCase()}${p.slice(1)}`, `Sightings by the ${p}`])];
  },

  // VitePress: HTML that Vue takes over, and that prefetches the pages it links to.
  generator() {
    write(`${source}/.vitepress/config.mjs`, "export default " + JSON.stringify({
      title: "Shore guide", outDir: host,
      themeConfig: {search: {provider: "local"}, sidebar: all.map(a => ({text: a.title, link: `/sighting-${a.id}`}))},
    }));
    write(`${source}/index.md`, "# Notes from the shore\n");
    all.forEach(a => write(`${source}/sighting-${a.id}.md`, `# ${a.title}\n\n${markdown(a, "/pictures")}`));
    pictures(`${source}/public/pictures`);
    run(`${modules}/.bin/vitepress`, "build");
    return [["/", "Notes from the shore"], ...pages(a => `/sighting-${a.id}.html`)];
  },

  // docsify: one empty page, routes after the #, and its scripts on another host.
  manual() {
    copy("docsify/lib/docsify.min.js", "hosts/cdn.test/docsify.min.js");
    copy("docsify/lib/themes/pure.css", "hosts/cdn.test/pure.css");
    write(`${host}/index.html`, html("Shore manual", `<link rel="stylesheet" href="//cdn.test/pure.css">`,
      `<div id="app"></div><script>window.$docsify = {loadSidebar: true}</script><script src="//cdn.test/docsify.min.js"></script>`));
    write(`${host}/README.md`, "# Notes from the shore\n");
    write(`${host}/_sidebar.md`, all.map(a => `- [${a.title}](sighting-${a.id}.md)\n`).join(""));
    all.forEach(a => write(`${host}/sighting-${a.id}.md`, `# ${a.title}\n\n${markdown(a, "pictures")}`));
    pictures(`${host}/pictures`);
    return [["/", "Notes from the shore"], ...pages(a => `/#/sighting-${a.id}`)];
  },

  // React and its router: the same empty page at every path, chunks on demand, and data from another host.
  app() {
    buildSync({entryPoints: ["app/main.jsx"], outdir: `${host}/assets`, bundle: true, splitting: true, minify: true, format: "esm", jsx: "automatic"});
    write(`${host}/fallback.html`, html("Shore app", `<script type="module" src="/assets/main.js"></script>`, `<div id="root"></div>`));
    write("hosts/data.test/sightings.json", all.map(({id, title}) => ({id, title})));
    all.forEach(a => write(`hosts/data.test/sightings/${a.id}.json`, a));
    pictures(`${host}/pictures`);
    return [["/", all[0].title], ...pages(a => `/sightings/${a.id}`)];
  },

  // A static export of Next.js. Each article fetches its own comment, and each page prefetches its links under a hash of its own.
  news() {
    fs.cpSync("news", `${source}/app`, {recursive: true});
    write(`${source}/app/articles.json`, all);
    write(`${source}/next.config.js`, "module.exports = " + JSON.stringify({output: "export", trailingSlash: true, experimental: {cpus: 2}}));
    process.env.NEXT_TELEMETRY_DISABLED = "1";
    run(`${modules}/.bin/next`, "build", "--no-lint");
    fs.cpSync(`${source}/out`, host, {recursive: true});
    all.forEach(a => write(`${host}/comments/${a.id}.json`, {text: `A comment on walk ${a.id}.`}));
    pictures(`${host}/pictures`);
    return [["/", "Notes from the shore"], ...pages(a => `/${a.id}/`)];
  },

  // Swagger UI: a single-page application that we did not write.
  reference() {
    for (const name of ["swagger-ui.css", "swagger-ui-bundle.js"]) copy(`swagger-ui-dist/${name}`, `${host}/${name}`);
    write(`${host}/index.html`, html("Shore API", `<link rel="stylesheet" href="swagger-ui.css">`,
      `<div id="ui"></div><script src="swagger-ui-bundle.js"></script><script>SwaggerUIBundle({url: "/openapi.json", dom_id: "#ui"})</script>`));
    write(`${host}/openapi.json`, {
      openapi: "3.0.3", info: {title: "Shore API", version: "1", description: "![top](/pictures/top-1.png)"},
      paths: Object.fromEntries(all.map(a => [`/sightings/${a.id}`, {get: {summary: a.sentence, responses: {200: {description: a.title}}}}])),
    });
    write(`${host}/pictures/top-1.png`, picture("top-1.png"));
    return [["/", all.at(-1).sentence]];
  },

  // Leaflet: a page for each place, whose tiles come from another host.
  map() {
    copy("leaflet/dist", `${host}/leaflet`);
    const zoom = 6;
    for (let x = 0; x < 2 ** zoom; x++) {
      for (let y = 16; y < 40; y++) write(`hosts/tiles.test/${zoom}/${x}/${y}.png`, picture(`${x}/${y}`, 16, 16));
    }
    write(`${host}/index.html`, html("Shore maps", "", `<h1>Notes from the shore</h1>` + all.map(a => `<p><a href="sighting-${a.id}.html">${a.title}</a>`).join("")));
    write(`${host}/show.js`, `fetch(location.pathname.replace(".html", ".json")).then(answer => answer.json()).then(({at, sentence}) => {
      const map = L.map("map").setView(at, ${zoom});
      L.tileLayer("//tiles.test/{z}/{x}/{y}.png").addTo(map);
      L.marker(at).addTo(map).bindTooltip(sentence, {permanent: true});
    });`);
    for (const a of all) {
      write(`${host}/sighting-${a.id}.json`, {at: [a.id * 13 % 60 - 10, a.id * 47 % 280 - 140], sentence: a.sentence});
      write(`${host}/sighting-${a.id}.html`, html(a.title, `<link rel="stylesheet" href="leaflet/leaflet.css">`,
        `<h1>${a.title}</h1><a href="/">All maps</a><div id="map" style="max-width: 900px; height: 400px"></div><script src="leaflet/leaflet.js"></script><script src="show.js"></script>`));
    }
    return [["/", "Notes from the shore"], ...pages(a => `/sighting-${a.id}.html`)];
  },
};

fs.mkdirSync(source, {recursive: true});
write(`pages/${site}.json`, programs[site]().map(([page, text]) => ({url: `http://${site}.test${page}`, text})));
