// Runs in the service worker before ReplayWeb.page, so that this gets each capture as it would from a WACZ.
{
  const prefix = "x-archive-orig-";
  // Ours describe the body as it is sent, keep it out of caches, or tell the viewer something.
  const ours = /^(content-|transfer-encoding$|cache-control$|set-cookie$|memento-|x-(redirect|orig|proxy|wabac)-)/;
  const fetchAsIs = self.fetch.bind(self);

  self.fetch = async (resource, options) => {
    const [, start, slugAndStamp, url] = String(resource).match(/^([^/]*\/\/[^/]+\/\.captures\/([^/]+\/\d*)id_\/)(.*)/) ?? [];
    if (!start) return fetchAsIs(resource, options);
    // Servers and proxies refuse a path with a stray percent sign.
    const stray = /^[^?]*%(?![0-9a-f]{2})/i.test(url);
    const response = await fetchAsIs(stray ? start + encodeURIComponent(url) : resource, options);
    if (stray) Object.defineProperty(response, "url", { value: "" }); // or the viewer would take that for a redirect

    // On the wire a site's fields are renamed, since they would act on our origin and on proxies. Here they only reach the viewer.
    const headers = new Headers(response.headers);
    headers.delete("link");
    for (const [renamed, value] of response.headers) {
      const name = renamed.slice(prefix.length);
      if (renamed.startsWith(prefix) && name && !ours.test(name)) headers.set(name, value);
    }
    const [, delay, target] = headers.get("refresh")?.match(/^([\d.]+)[\s;,]*(?:url\s*=\s*)?["']?(.*?)["']?$/i) ?? [];
    headers.delete("refresh"); // The viewer does not rewrite it, so it could lead to the live web.
    if (delay && URL.canParse(target, url)) headers.set("refresh", `${delay};url=/.w/${slugAndStamp}mp_/${new URL(target, url)}`);
    return Object.defineProperty(response, "headers", { value: headers });
  };
}
