// This runs in every frame before the page's own scripts. It is called with the second of capture.
(seed) => {
  const captured = seed * 1000;

  // Chance is the same in every round. It is also what pywb gives the page in replay, so URLs that contain it are found there.
  const random = () => (seed = (seed * 9301 + 49297) % 233280) / 233280;
  Math.random = random;
  Crypto.prototype.getRandomValues = (array) => {
    const cast = typeof array[0] === "bigint" ? BigInt : Number;
    array.forEach((_, i) => (array[i] = cast(Math.floor(random() * 2 ** 32))));
    return array;
  };
  if (crypto.randomUUID) {
    Crypto.prototype.randomUUID = () => "xxxxxxxx-xxxx-4xxx-8xxx-xxxxxxxxxxxx".replace(/x/g, () => Math.floor(random() * 16).toString(16));
  }

  // A window's clock cannot be set back for its next page. So a page has its own, which starts when it is first read.
  const clock = Date.now;
  let began;
  const age = () => clock() - (began ??= clock());
  const now = () => captured + age();
  Date.now = new Proxy(clock, { apply: now });
  Date.prototype.constructor = window.Date = new Proxy(Date, {
    construct: (Date, args, kind) => Reflect.construct(Date, args.length ? args : [now()], kind),
    apply: (Date) => String(new Date(now())),
  });
  Performance.prototype.now = age; // Chromium's is blurred at random.
  Object.defineProperty(Performance.prototype, "timeOrigin", { get: () => captured });

  // Chromium sees that it has no network. Some applications then ask for nothing.
  Object.defineProperty(Navigator.prototype, "onLine", { get: () => true });

  // What scripts look for tells which other pages are worth rendering. Proxies still pass for native code.
  const sought = new Set();
  const note = { apply: (find, self, args) => (sought.size < 2000 && typeof args[0] === "string" && sought.add(args[0].slice(0, 500)), Reflect.apply(find, self, args)) };
  for (const { prototype } of [Document, DocumentFragment, Element, DOMTokenList]) {
    for (const name of ["querySelector", "querySelectorAll", "getElementById", "getElementsByClassName", "matches", "closest", "contains"]) {
      if (Object.hasOwn(prototype, name)) prototype[name] = new Proxy(prototype[name], note);
    }
  }

  const elements = (root) => [...root.querySelectorAll("*")].flatMap((e) => (e.shadowRoot ? [e, ...elements(e.shadowRoot)] : e));
  const scrollDown = (e) => {
    const before = e.scrollTop;
    e.scrollBy({ top: Math.min(e.clientHeight, innerHeight), behavior: "instant" });
    return e.scrollTop > before;
  };
  const isPane = (e) => e.clientHeight > innerHeight / 2 && e.scrollHeight > e.clientHeight && /auto|scroll/.test(getComputedStyle(e).overflowY);

  const describe = (doc) => {
    const all = elements(doc);
    const html = [doc.documentElement?.outerHTML, ...all.map((e) => e.shadowRoot?.innerHTML)].join("");
    const own = {
      url: doc.URL.startsWith("http") ? doc.URL : doc.baseURI,
      // Styles that scripts inject name many images that nothing shows. Those in use were requested.
      html: html.replace(/<style[^]*?<\/style>/g, ""),
      routes: [doc.URL, ...all.filter((e) => e.localName === "a").map((a) => a.href)].filter((url) => /^[^#]*#[!/]/.test(url)),
    };
    return [own, ...all.flatMap((e) => (e.contentDocument ? describe(e.contentDocument) : []))];
  };

  // Frames and CSS animations keep to real time, of which a render has little.
  const nextFrame = requestAnimationFrame.bind(window);
  window.requestAnimationFrame = (callback) => nextFrame(() => callback(performance.now()));
  let framesLeft = 0;
  const count = () => --framesLeft > 0 && nextFrame(count);
  const draw = () => {
    framesLeft = 2; // Observers hear of what one frame has laid out before the next.
    nextFrame(count);
    for (const animation of document.getAnimations()) {
      if (animation.playState === "running" && Number.isFinite(animation.effect?.getComputedTiming().endTime)) animation.finish();
    }
  };

  performance.setResourceTimingBufferSize(2000);

  // What tab.go calls.
  Object.defineProperty(window, "__fairshare", {
    value: {
      // Many applications keep the window still, and scroll a pane in it.
      scroll: () => (document.scrollingElement && scrollDown(document.scrollingElement)) || elements(document).filter(isPane).filter(scrollDown).length > 0,
      draw,
      drawn: () => framesLeft <= 0,
      documents: () => describe(document),
      scripts: () => performance.getEntriesByType("resource").filter((e) => e.initiatorType === "script").map((e) => e.name),
      sought: () => [...sought].join(" "),
    },
  });
}
