// Shows the replayed page, and follows it as the reader moves on. Archived scripts can send any message, so none is trusted.
const frame = document.querySelector("iframe");
const { loader, plain, home, captures, booth } = frame.dataset;

function showPlain() {
  document.querySelector("#plain").hidden = false;
  frame.onload = onmessage = null;
  frame.contentWindow.location.replace(plain);
}

function follow({ url, stamp, title }) {
  const [, ...time] = /^(\d{4})(\d\d)(\d\d)(\d\d)(\d\d)(\d\d)/.exec(stamp) ?? [];
  const start = `${home}/${time.join("")}/`;
  const link = new URL(start + url, location);
  if (!time.length || !/^https?:\/\//.test(url) || !link.pathname.startsWith(start + "http")) return;
  // More digits name one capture of that second exactly.
  if (location.href.replace(/(\/\d{14})\d{9}\//, "$1/") !== link.href) history.replaceState(null, "", link);
  document.title = title || url;
  document.querySelector("#url").textContent = url;
  document.querySelector("time").textContent = `${time.slice(0, 3).join("-")} ${time.slice(3).join(":")} UTC`;
  document.querySelector("#dates").href = `${home}/*/${url}`;
  check(new URL(location));
}

// moveOn loads a frame for a page whose scripts must not run beside these. After a reload, Back would bring the old loader into the new frame.
let shown = new URL(location);
function moveOn(link) {
  if (shown.href.split("#")[0] === link.href.split("#")[0]) return location.reload();
  history.replaceState(null, "", shown);
  location.replace(link);
}

// The viewer reports a page with some date even if there is no capture of it, or if that is blocked.
let latest;
async function check(link) {
  latest = link;
  const answer = await fetch(link, { method: "HEAD", headers: { Accept: "text/html" } }).catch(() => null);
  if (latest !== link) return;
  const captured = answer?.headers.get("Memento-Datetime");
  if (captured && (answer.headers.get("Fairshare-Booth") ?? booth) !== booth) return moveOn(link);
  shown = link;
  if (captured && answer.redirected) document.querySelector("time").textContent = new Date(captured).toISOString().replace(/T(.{8}).*/, " $1 UTC");
  frame.style.visibility = !captured && answer?.status === 451 ? "hidden" : "";
  const lacking = !captured && { 401: "cannot be shown, since this link has ended", 404: "is not in this collection", 451: "has been taken down" }[answer?.status];
  document.querySelector("#archived").style.display = lacking ? "none" : "";
  Object.assign(document.querySelector("#lacking"), { textContent: lacking || "", hidden: !lacking });
}

// Under a replay link only this frame knows the secret, so it fetches the captures for the service worker, and nothing else.
async function relay({ path, method, headers, body }, port) {
  try {
    const url = new URL(captures + path, location);
    if (!captures || !url.pathname.startsWith(captures)) throw new Error("not a capture");
    headers = new Headers(headers);
    headers.set("Fairshare-Booth", booth);
    const response = await fetch(url, { method, headers, body, redirect: "error" });
    if (!response.headers.has("Fairshare-Relayable")) return port.postMessage({ status: response.ok ? 502 : response.status });
    const head = { status: response.status, headers: [...response.headers] };
    try {
      port.postMessage({ ...head, body: response.body }, response.body ? [response.body] : []);
    } catch { // Safari cannot hand a stream on.
      port.postMessage({ ...head, body: await response.blob() });
    }
  } catch {
    port.postMessage({ status: 502 });
  }
}

// Names below one domain share cookies. A frame that is apart has a jar of its own, which ends with it.
function start(apart) {
  let alive = false, started = false;
  onmessage = ({ source, origin: sender, data, ports }) => {
    if (source !== frame.contentWindow || sender !== new URL(loader).origin) return; // A script can lead the frame to a live site.
    alive = true;
    started ||= data?.started;
    if (data?.wanted && ports[0]) relay(data.wanted, ports[0]);
    if (data?.url) follow(data);
    if (data?.failed && !started) apart ? start(false) : showPlain(); // Some settings deny such a frame its service worker.
  };
  frame.credentialless = apart;
  frame.onload = () => setTimeout(() => alive || showPlain(), 2000); // An error's page loads too.
  frame.contentWindow.location.replace(loader.replace("#", apart ? "?apart#" : "#") + location.hash);
}

if (loader && isSecureContext) start("credentialless" in frame && !loader.startsWith(origin + "/"));
else showPlain();
