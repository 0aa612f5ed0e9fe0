// Runs in the service worker before ReplayWeb.page, so that this gets each capture as it would from a WACZ.
{
  const prefix = "x-archive-orig-";
  // Ours describe the body as it is sent, keep it out of caches, or tell the viewer something.
  const ours = /^(content-|transfer-encoding$|cache-control$|set-cookie$|memento-|x-(redirect|orig|proxy|wabac)-)/;
  const fetchAsIs = self.fetch.bind(self);

  // jQuery names its callback anew at each visit. The viewer puts that name into an answer only at its start, and before a list or an object.
  const withCallback = async (response, url) => {
    const [, name] = url.match(/=(jQuery\d+_\d{13})(&|$)/) ?? [];
    if (!name || response.status !== 200) return response;
    const body = await response.clone().blob();
    const start = new TextDecoder("latin1").decode(await body.slice(0, 200).arrayBuffer());
    const [saved] = start.match(/^(\/\*\*\/)?\s*(typeof \w+ === 'function' && )?jQuery\d+_\d{13}\s*(?=\()/) ?? [];
    return saved ? new Response(new Blob([name, body.slice(saved.length)]), response) : response;
  };

  // Under a replay link this origin may read no capture. A loader hands the request on to its frame, which may.
  const fetchByFrame = async (resource, { method, headers, body } = {}) => {
    const windows = await self.clients.matchAll({ type: "window", includeUncontrolled: true });
    const loaders = windows.filter(({ url }) => new URL(url).pathname.startsWith("/.loader/"));
    const loader = loaders.find(({ visibilityState }) => visibilityState === "visible") ?? loaders[0];
    if (!loader) return new Response(null, { status: 401 });
    const { port1, port2 } = new MessageChannel();
    const path = resource.replace(/^.*?\/\.relayed\/[^/]+\//, "");
    loader.postMessage({ wanted: { path, method, headers: [...new Headers(headers)], body } }, [port2]);
    const { data } = await new Promise((resolve) => { port1.onmessage = resolve; });
    port1.close();
    return new Response([204, 205, 304].includes(data.status) ? null : data.body, data);
  };

  self.fetch = async (resource, options) => {
    const [, start, way, slugAndStamp, url] = String(resource).match(/^([^/]*\/\/[^/]+\/\.(captures|relayed)\/([^/]+\/\d*)id_\/)(.*)/) ?? [];
    if (!start) return fetchAsIs(resource, options);
    // Servers and proxies refuse a path with a stray percent sign.
    const stray = /^[^?]*%(?![0-9a-f]{2})/i.test(url);
    const response = await (way === "relayed" ? fetchByFrame : fetchAsIs)(stray ? start + encodeURIComponent(url) : resource, options);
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
    return Object.defineProperty(await withCallback(response, url), "headers", { value: headers });
  };
}
