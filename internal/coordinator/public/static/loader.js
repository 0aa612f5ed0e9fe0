// Starts ReplayWeb.page's service worker, tells it where the captures are, and opens the page that the fragment names.
const { slug, captures, home } = document.body.dataset;
const page = document.querySelector("iframe");
const tell = (news) => parent.postMessage(news, "*");

async function start() {
  const workers = navigator.serviceWorker;
  await workers.register("/.sw.js?replayPrefix=.w", { scope: "/" });
  const { active } = await workers.ready;
  await new Promise((resolve, reject) => {
    workers.onmessage = ({ data }) => (data.msg_type === "collAdded" ? resolve() : data.error && reject(data.error));
    active.postMessage({
      msg_type: "addColl", name: slug, type: "live", skipExisting: true, file: { sourceUrl: "proxy:" + location.origin },
      extraConfig: { prefix: location.origin, archivePrefix: captures, isLive: false, noPostToGet: true, baseUrl: home, baseUrlAppendReplay: true },
    });
  });
  const [, stamp, url] = location.hash.match(/^#(\d+)\/(.*)/);
  tell({ started: true });
  page.contentWindow.location.replace(`/.w/${slug}/${stamp}mp_/${url}`);
}

addEventListener("message", ({ source, data }) => {
  if (source === page.contentWindow && data?.wb_type === "load") {
    tell({ url: data.url, stamp: data.ts, title: data.title });
  }
});
// What the viewer has not rewritten, such as its own word for a blocked page, does not report itself.
page.addEventListener("load", () => {
  const [, stamp, url] = page.contentDocument?.URL.match(/\/\.w\/[^/]+\/(\d{14})\w*\/(.*)/) ?? [];
  if (url && !page.contentWindow.wbinfo) tell({ url, stamp });
});
navigator.serviceWorker?.addEventListener("message", ({ data, ports }) => data.wanted && parent.postMessage(data, "*", [...ports]));
tell({ alive: true });
start().catch((error) => {
  console.error(error);
  tell({ failed: true });
});
