// Shows the replayed page, and follows it as the reader moves on. Archived scripts can send any message, so none is trusted.
const frame = document.querySelector("iframe");
const { loader, plain, home } = frame.dataset;
let alive = false;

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
  history.replaceState(null, "", link);
  document.title = title || url;
  document.querySelector("#url").textContent = url;
  document.querySelector("time").textContent = `${time.slice(0, 3).join("-")} ${time.slice(3).join(":")} UTC`;
  document.querySelector("#dates").href = `${home}/*/${url}`;
}

if (loader && isSecureContext) {
  onmessage = ({ source, data }) => {
    if (source !== frame.contentWindow) return;
    alive = true;
    if (data?.failed) showPlain();
    if (data?.url) follow(data);
  };
  frame.src = loader + location.hash;
  frame.onload = () => setTimeout(() => alive || showPlain(), 2000); // An error's page loads too.
} else {
  showPlain();
}
