// This runs in every frame before the page's own scripts. It finds what a reader could click, says what each
// is, and presses it. control.go judges them, and clicks.go chooses among them.
(tools) => {
  const { elements, real } = tools;
  const body = () => real(document, "body");
  const native = (method) => (self, ...args) => Reflect.apply(method, self, args); // page.js does not note these.
  const [is, within, first] = ["matches", "closest", "querySelector"].map((name) => native(Element.prototype[name]));
  const listen = native(EventTarget.prototype.addEventListener);
  const parent = (e) => e.parentElement ?? e.parentNode?.host;
  const lineage = (e, most) => (e && most > 0 && e !== body() ? [e, ...lineage(parent(e), most - 1)] : []);
  const visible = (e) => e.checkVisibility({ visibilityProperty: true });
  const text = (e, most) => e.textContent.slice(0, 10 * most).replace(/\s+/g, " ").trim().slice(0, most);

  const presses = ["pointerover", "mouseover", "pointermove", "pointerdown", "mousedown", "pointerup", "mouseup", "click"];
  const listening = new WeakSet();
  const roots = new WeakSet(); // React listens for everything there.
  let followsHash = false;
  EventTarget.prototype.addEventListener = new Proxy(EventTarget.prototype.addEventListener, {
    apply(add, self, args) {
      if (presses.includes(args[0], 3) && self instanceof Element) listening.add(self);
      if (args[0] === "compositionupdate" && self instanceof Element) roots.add(self);
      followsHash ||= args[0] === "hashchange";
      return Reflect.apply(add, self, args);
    },
  });

  // Many sites hold their scripts back until the mouse first moves.
  listen(window, "load", () => setTimeout(() => body()?.dispatchEvent(new MouseEvent("mousemove", { bubbles: true }))));

  // A listener for the whole document asks whether what was clicked matches a selector. A click on nothing shows which.
  const delegated = () => {
    const selectors = [];
    const bait = body().appendChild(real(document, "createElement").call(document, "span"));
    bait.closest = bait.matches = (selector) => (Element.prototype.matches.call(bait, selector), selectors.push(selector), null);
    bait.classList.contains = (name) => (selectors.push("." + CSS.escape(name)), false);
    bait.getAttribute = bait.hasAttribute = (name) => (name.startsWith("data-") && selectors.push(`[${CSS.escape(name)}]`), null);
    const dataset = new Proxy({}, { get: (_, name) => void bait.getAttribute("data-" + String(name).replace(/[A-Z]/g, "-$&")) });
    Object.defineProperty(bait, "dataset", { value: dataset });
    bait.click();
    bait.remove();
    return selectors.filter((selector) => /[.#[]/.test(selector)).slice(0, 100);
  };
  const marked = "a,button,summary,select,input:is([type=button],[type=submit],[type=image],[type=radio],[type=checkbox],[type=range])," +
    "[role=button],[role=tab],[role=option],[role^=menuitem],[role=radio],[role=switch],[role=link],[role=treeitem],[aria-expanded]";
  let selector, robots;

  const pointing = new WeakMap();
  const points = (e) => (pointing.has(e) || pointing.set(e, getComputedStyle(e).cursor.match(/pointer|zoom-in/)), pointing.get(e));
  const listens = (e) => !roots.has(e) && (listening.has(e) || e.onclick || e.__click || e.$$click); // Svelte and Solid keep theirs so.
  const scan = tools.newScan(body);
  let isLong = false;
  let candidates = []; // A long list's buttons, which may be hidden for now.
  const find = () => {
    const looked = scan(candidates);
    isLong = looked.isPart;
    const all = isLong ? looked.all.filter((e) => !within(e, "head")) : looked.all;
    const found = new Set(all.filter((e) => is(e, selector) || (points(e) && (listens(e) || !points(parent(e))) && !within(e, "label"))));
    const around = new Set([...found].flatMap((e) => lineage(parent(e), 30)));
    for (const e of all.filter((e) => !found.has(e) && listens(e))) {
      // One listener may serve a row of items, none of which looks like a control.
      const row = e.localName !== "tr" && real(e, "children").length > 1 && [...real(e, "children")].every((child) => child.localName === e.firstElementChild.localName);
      if (!around.has(e)) (row ? [...real(e, "children")] : [e]).forEach((item) => found.add(item));
    }
    candidates = all.filter((e) => found.has(e) && (!address(e) || e === pressed)).slice(-200);
    return all.filter((e) => found.has(e) && isUsable(e)).flatMap((e) => (e.localName === "select" ? [...e.options].filter((o) => !o.disabled) : e));
  };
  const isUsable = (e) => {
    if (is(e, ":disabled,[aria-disabled=true]")) return false;
    return address(e) || visible(e) || [...(e.labels ?? [])].some(visible); // A menu may show its links only under the mouse.
  };

  // A link that leads nowhere is a button.
  const address = (e) => (e instanceof HTMLAnchorElement && /^http/.test(e.href) && !/^(#(?![!/].)|$)/.test(e.getAttribute("href")) ? e.href : "");
  const script = (e) => (e instanceof HTMLAnchorElement && e.protocol === "javascript:" ? e.href.slice(11, 200) : "");
  const label = (e) => e.ariaLabel || text(e.labels?.[0] ?? e, 80) || e.title || (e.type !== "range" && e.value) || text(e.getRootNode().host ?? e, 80);
  const state = /active|selected|current|open|checked|focus|hover|show|collapsed|loading|visible|^is-|^on$/i;
  const sort = (e) => (e.localName + "." + ([...e.classList].find((name) => !state.test(name)) ?? "")).replace(/\d+/g, "");
  const dataset = Object.getOwnPropertyDescriptor(HTMLElement.prototype, "dataset").get; // page.js would take our look for the page's.
  const dataOf = (e) => (e instanceof HTMLElement ? dataset.call(e) : (e.dataset ?? {}));
  const family = (e) => e.localName + lineage(parent(e), 3).map(sort) + Object.keys(dataOf(e)).filter((name) => dataOf(e)[name] && !state.test(name)) + (menu(e)?.name || menu(e)?.id || (e.type === "radio" ? e.name : ""));
  const areAlike = (a, b) => !a.classList.length || !b.classList.length || [...a.classList].some((name) => [...b.classList].includes(name));
  const menu = (e) => (e.localName === "option" ? within(e, "select") : null);
  // The methods that a handler calls, such as classList.add, say nothing of its purpose. Nor does a title among its data.
  const code = ({ name, value }) => name + " " + (/^data-/.test(name) && / /.test(value) ? "" : value.slice(0, 100).replace(/\.\w+\(/g, " "));
  const names = (e) => [e.localName, ...[...real(e, "attributes")].filter((a) => /^(id|class|rel|name|data-|on|@|x-on)/.test(a.name)).map(code)].join(" ");
  const isLarge = (e) => e && e.getBoundingClientRect().width >= 60 && e.getBoundingClientRect().height >= 40;
  const picture = (e) => (is(e, "img") ? e : first(e, "img"));

  const overlayOf = (e) => lineage(e, 12).findLast((a) => is(a, "dialog,[role$=dialog]") || getComputedStyle(a).position === "fixed");

  const [FEW_LINKS, LITTLE_TEXT] = [10, 2000];
  let smallPage = ""; // The text of a page that shows so little that all of it may be a notice.

  // A pager shows where the reader is, by leaving that number out or by marking it. A scale offers all its numbers alike.
  const isScale = (peers) => {
    const numbers = new Set(peers.slice(0, 200).map((peer) => String(label(peer)).trim()).filter((n) => /^\d+$/.test(n)).map(Number));
    const [least, most] = [Math.min(...numbers), Math.max(...numbers)];
    return least <= 1 && numbers.size === most - least + 1 && !peers.some((peer) => within(peer, "[aria-current],[class*=pager i],[class*=pagina i]"));
  };

  const describe = (e, peers) => {
    const overlay = overlayOf(e);
    const group = lineage(e, 4).find((a) => peers.length > 1 && peers.every((peer) => a.contains(peer)));
    const asks = (a) => a.textContent.length < 400 && /[?？؟]/.test(peers.reduce((rest, peer) => rest.replace(peer.textContent, ""), a.textContent));
    const notice = overlay ?? (window === top ? lineage(e, 3).findLast((a) => a.textContent.length < 600) : body());
    return {
      label: String(label(e)).slice(0, 80),
      names: menu(e) ? names(menu(e)).replace(/submit/gi, "") : names(e),
      around: lineage(parent(menu(e) ?? e), 3).map(names).join(" "),
      notice: (notice ? names(notice) + " " + text(notice, 300) : "") + (overlay ? "" : smallPage),
      link: address(e).slice(0, 4096),
      script: script(e),
      fills: e.type === "submit" && !!e.form && !!first(e.form, "textarea,input:read-write"),
      isField: e.type === "checkbox" && !!e.form && !!first(e.form, "textarea"),
      nofollow: /nofollow|none/i.test(e.rel + robots),
      peers: peers.length,
      scale: /^\d+$/.test(label(e)) && isScale(peers),
      opens: is(e, "summary,[role=tab],[role=treeitem],[aria-expanded],[aria-controls],[aria-haspopup],[aria-selected],[popovertarget],[commandfor],[role=tablist] *"),
      unfolds: is(e, "[aria-expanded],[aria-haspopup]") && !!within(e, "nav,[role=navigation]") && !within(e, "main,article,[role=main]") && !!e.nextElementSibling && !!first(e.nextElementSibling, "a[href]:not([href^='#'])"),
      besideMenu: !menu(e) && !address(e) && lineage(parent(e), 3).concat(parent(e) === body() ? [body()] : []).some((a) => first(a, "select")),
      selects: !!menu(e) && menu(e).form?.method !== "post",
      pictured: !!isLarge(picture(e)) || (!address(e) && lineage(e, 3).some((a) => a.textContent.length < 200 && first(a, "video,audio"))),
      overlaid: !!overlay,
      answers: lineage(e, 3).some((a) => !is(e, "input") && first(a, "[type=radio]") && asks(a)) || !!group && new Set(peers.map(label)).size === peers.length && lineage(group, 2).some(asks),
    };
  };

  // What changes is kept until it is asked for, since the next click may take it away again.
  let changed = new Set();
  let stale = true;
  let counters = new WeakMap(); // the short texts that the last press has replaced
  tools.isCount = (e, mark) => counters.get(e)?.replace(/\p{Nd}[\p{Nd}.,]*/u, mark) === e.textContent.replaceAll('"', "").trim();
  let grown = [];
  let replacedContent = false;
  let showsMore = false;
  const texts = new Set();
  const isNewText = (node) => { // A counter, a clock or a month's name is too short, or differs only in its digits.
    const words = /^(script|style)$/.test(node.localName) ? "" : (real(node, "textContent") ?? "").slice(0, 2000).replace(/[\p{Nd}\s]+/gu, "");
    return words.length >= 12 && texts.size < 20_000 && texts.size < texts.add(words.slice(0, 200) + words.length).size;
  };
  const note = (records) => {
    for (const record of records) {
      stale = true;
      const [holder, was] = record.type === "characterData" ? [record.target.parentNode, record.oldValue] : [record.target, record.removedNodes[0]?.nodeValue];
      if (holder && was?.length < 80 && !counters.has(holder)) counters.set(holder, was.trim());
      if (/^(href|src|srcset|poster|data-src)$/.test(record.attributeName)) changed.add(record.target);
      replacedContent ||= [...record.removedNodes].some((node) => node instanceof Element && (node.textContent.length > 300 || is(node, "a,img") || first(node, "a,img")));
      for (const node of record.addedNodes) if (node instanceof Element) changed.add(node), grown.push(node);
      for (const node of record.type === "characterData" ? [record.target] : record.addedNodes) showsMore = isNewText(node) || showsMore;
    }
  };
  const observer = new MutationObserver(note);
  const observe = (root) => observer.observe(root, { subtree: true, childList: true, attributes: true, characterDataOldValue: true });

  // Chromium blocks every new window, and tab.go hears of each. A script may open an empty one first, and lead it on later.
  const openWindow = window.open.bind(window);
  const openStandIn = (url, target) => {
    const existing = target && target !== "_blank" && (!url || URL.parse(url, real(document, "baseURI"))) ? openWindow(url, target) : undefined;
    if (existing) return existing; // the window itself, or a frame
    const go = (url) => void (url && URL.parse(url, real(document, "baseURI")) && openWindow(url, "_blank"));
    const nothing = () => {};
    const write = (html) => go(/<(?:iframe|embed|object|img)\b[^>]*?\s(?:src|data)\s*=\s*["']?([^"'\s>]+)/i.exec(html)?.[1].replaceAll("&amp;", "&"));
    const place = { assign: go, replace: go, set href(url) { go(url) } };
    const shown = { get location() { return place }, set location(url) { go(url) } };
    const written = Object.assign(Object.create(shown), { write, writeln: write, open: nothing, close: nothing, body: { style: {} } });
    return existing === undefined && go(url), Object.assign(Object.create(shown), { document: written, closed: false, focus: nothing, blur: nothing, close: nothing, postMessage: nothing });
  };

  // Each row of a list may have a button with the same label. The row's own text tells it from those of the list's other pages.
  // Two such buttons are no list, but a pager above and below one. A row becomes another only by a press of another control.
  const FEW_ROWS = 3;
  const rowsByName = new Map(); // each row has its key, its words and numbers, and by their places the first steps of those that tick
  const listsOfPressed = new Set(); // the names whose rows hold the control that was pressed last
  const rowElements = new Map(); // by name
  let pressedName, isNewPress;
  const isNumber = (word) => /^\p{Nd}/u.test(word);
  const readRows = (name, namesakes) => {
    const holds = new Map(); // by element: how many of them
    for (const a of namesakes.flatMap((e) => lineage(e, 6))) holds.set(a, (holds.get(a) ?? 0) + 1);
    rowElements.set(name, namesakes.map((e) => lineage(e, 6).findLast((a) => holds.get(a) === 1) ?? e));
    return rowElements.get(name).map((e) => {
      const all = text(e, 200);
      const words = (all.match(/\p{Nd}+([:.,]\p{Nd}+)*|[^\p{Nd}\s]+/gu) ?? []).slice(0, 16);
      return { key: all.slice(0, 60), words, ticks: new Map(), latest: words, seenAt: performance.now() };
    });
  };
  // A row that has only grown, as by the details that its button shows, has no changes.
  const changesOf = (old, row) => old.words.map((_, at) => at).filter((at) => !old.ticks.has(at) && old.words[at] !== row.words[at]);
  // A word ticks, as a countdown does, if it changes before the first press. A number also ticks if it changes at the press of a button in the same rows.
  // In both cases the row must keep a word that its neighbour lacks, or else the list may have been filled anew.
  const noteTicks = (name, old, row, neighbour) => {
    const changes = changesOf(old, row);
    const mayTick = (at) => pressedName === undefined || (listsOfPressed.has(name) && isNumber(old.words[at]) && isNumber(row.words[at]));
    const keepsOwn = old.words.some((word, at) => word === row.words[at] && word !== neighbour.words[at]);
    if (keepsOwn && changes.every(mayTick)) changes.forEach((at) => old.ticks.set(at, stepOf(old, row, at)));
  };
  const stepOf = (old, row, at) => Math.abs(row.words[at] - old.latest[at]); // NaN for words, and for times such as 12:30
  // A number that ticks may still be all that tells a list's pages apart. It then moves further than the time explains.
  const jumps = (old, row) => [...old.ticks].some(([at, step]) => stepOf(old, row, at) > Math.max(step, 1) * (2 + (row.seenAt - old.seenAt) / 500));
  const rowKeys = (name, namesakes) => {
    if (namesakes.length < FEW_ROWS) return [];
    const known = rowsByName.get(name) ?? [];
    const rows = readRows(name, namesakes);
    if (rows.length === known.length) rows.forEach((row, i) => noteTicks(name, known[i], row, rows.at(i - 1)));
    if (known.length < rows.length || (isNewPress && pressedName !== name)) {
      const onlyTicks = (old, row) => old.ticks.size > 0 && changesOf(old, row).length === 0 && (listsOfPressed.has(name) || !jumps(old, row));
      const isSame = (old, row) => old && (row.key.startsWith(old.key) || onlyTicks(old, row));
      rowsByName.set(name, rows.map((row, i) => (isSame(known[i], row) ? known[i] : row)));
    }
    rows.forEach((row, i) => Object.assign(rowsByName.get(name)[i], { latest: row.words, seenAt: row.seenAt }));
    return rowsByName.get(name).map((row) => row.key);
  };
  tools.hasRows = () => rowsByName.size > 0;
  const nameOf = new WeakMap();

  const home = window === top ? "" : location.pathname;
  const numbers = new Map(); // by a control's key, which is the same after the page has drawn it anew
  let present = new Map(); // elements by number
  let pressed, itsFamily, endsList;

  // controls describes each only once.
  tools.controls = () => {
    if (!body()) return { present: [] };
    if (!selector) {
      selector = [marked, ...delegated()].join();
      [document, ...elements(document).map(tools.shadow).filter(Boolean)].forEach(observe);
      tools.onShadow = observe;
      window.open = openStandIn;
      robots = first(real(document, "documentElement"), "meta[name=robots i]")?.outerHTML ?? "";
    }
    if (!stale) return { same: true };
    stale = false;
    present = new Map();
    const fresh = [];
    let more = false;
    const repeats = new Map();
    let usable = find();
    if (usable.length > 2000) { // A long list's button lies behind all its links, and behind its items' own buttons.
      const buttons = usable.filter((e) => !address(e));
      const kept = new Set([...buttons.slice(-1000), ...usable.slice(-200)]);
      for (const e of usable) if (kept.size < 2000) kept.add(e);
      more = buttons.some((e) => !kept.has(e));
      usable = usable.filter((e) => kept.has(e));
    }
    const all = usable.map((e) => [e, family(e)]);
    const shown = !isLong && all.filter(([e]) => address(e)).length < FEW_LINKS ? body().innerText : "";
    smallPage = shown.length < LITTLE_TEXT ? " " + shown : "";
    const titleOf = (e) => (is(e, "[role=combobox],[aria-haspopup]:not(a)") ? "" : address(e) || label(e)); // A menu's button names what was chosen last.
    const named = all.map(([e, kin]) => [e, [home, kin, titleOf(e), script(e), picture(e)?.getAttribute("src")].join(" ").slice(0, 500), kin]);
    const buttons = Map.groupBy(named.filter(([e]) => !address(e) && !menu(e)), ([, name]) => name);
    const rows = new Map([...buttons].map(([name, group]) => [name, rowKeys(name, group.map(([e]) => e))]));
    isNewPress = false;
    for (const [e, name, kin] of named) {
      const place = repeats.set(name, (repeats.get(name) ?? 0) + 1).get(name);
      const key = name + (rows.get(name)?.[place - 1] ?? "") + place;
      nameOf.set(e, name);
      if (!numbers.has(key)) {
        numbers.set(key, numbers.size + 1);
        const near = lineage(e, 3)[2] ?? body();
        const peers = address(e) && e.role !== "tab" ? [] : all.filter(([other, its]) => its === kin && (near === body() || lineage(other, 3)[2] === near) && areAlike(e, other)).map(([other]) => other);
        fresh.push({ number: numbers.size, key, family: kin, ...describe(e, peers) });
      }
      present.set(numbers.get(key), e);
    }
    return { fresh, present: [...present.keys()], more };
  };

  const isItem = (e) => e && !is(e, "p,br,button,input,:has(input),a:not([class])") && e.previousElementSibling && sort(e.previousElementSibling) === sort(e) && !first(e, ":scope > button:only-child");
  const followsList = ({ previousElementSibling: e }) => e && !is(e, "nav,header") && (isItem(e) || isItem(e.lastElementChild));
  const bringIntoView = (e) => {
    const { y } = e.getBoundingClientRect();
    e.scrollIntoViewIfNeeded();
    if (y !== e.getBoundingClientRect().y || is(e, "input,[popovertarget],[commandfor]")) tools.touch(), (stale = true); // These change no element.
  };

  // press reports whether a script may have done something. A plain link is not followed.
  tools.press = (number) => {
    const e = (pressed = present.get(number));
    if (!e?.isConnected) return false;
    [counters, showsMore, pressedName, isNewPress] = [new WeakMap(), false, nameOf.get(e), true];
    listsOfPressed.clear();
    for (const [name, rows] of rowElements) if (rows.some((row) => row.contains(e))) listsOfPressed.add(name);
    [grown, replacedContent, itsFamily, endsList] = [[], false, family(e), lineage(e, 3).some(followsList)];
    if (!address(e)) bringIntoView(menu(e) ?? e);
    if (menu(e) || e.type === "range") {
      const { value } = e;
      if (menu(e)) e.selected = true;
      else if ((e.stepUp(), e.value === value)) e.value = e.min;
      for (const type of ["input", "change"]) (menu(e) ?? e).dispatchEvent(new Event(type, { bubbles: true, composed: true }));
      return true;
    }
    let taken = true;
    const stay = (event) => {
      taken = event.defaultPrevented || !address(e);
      const link = within(e, "a");
      if (link && (address(link) || (/^http/.test(link.href) && !followsHash && !window.onhashchange))) event.preventDefault();
    };
    listen(window, "click", stay);
    const target = is(e, marked) ? e : (picture(e) ?? e);
    const { x, y, width, height } = target.getBoundingClientRect();
    const how = { bubbles: true, cancelable: true, composed: true, view: window, detail: 1, isPrimary: true, pointerId: 1, pointerType: "mouse", clientX: x + width / 2, clientY: y + height / 2 };
    for (const type of presses) target.dispatchEvent(new (type.startsWith("mouse") ? MouseEvent : PointerEvent)(type, how));
    removeEventListener("click", stay);
    return taken;
  };

  // reveal scrolls by a screen if the last press has added something further down.
  tools.reveal = () => tools.scrollToward(grown);

  tools.effect = () => {
    const isOuter = (e) => e.isConnected && !lineage(parent(e), 50).some((a) => changed.has(a));
    const html = [...changed].filter(isOuter).map(tools.markup).join("");
    const shows = showsMore;
    [changed, showsMore] = [new Set(), false];
    return { shows, url: real(document, "URL"), base: real(document, "baseURI"), html: html && robots + html, gone: !pressed?.isConnected, changed: stale };
  };

  // usedUp reports whether a choice has given way to its answer, as a ballot does. For a lone control, it reports
  // whether its answer stands apart: it neither goes on with a list nor takes the place of content.
  tools.usedUp = (isChoice) => {
    const remains = () => (pressed.isConnected ? isUsable(pressed) : find().some((e) => family(e) === itsFamily && grown.some((part) => part.contains(e))));
    return !replacedContent && !(isChoice ? remains() : endsList);
  };

  // beside counts the links and characters that the page shows outside the box in which a control lies.
  tools.beside = (number) => {
    const e = present.get(number);
    const box = e && (overlayOf(e) ?? lineage(e, 3).at(-1));
    if (isLong) return { links: FEW_LINKS, text: 0 };
    const links = elements(body()).filter((a) => address(a) && !box?.contains(a)).length;
    return { links, text: links < FEW_LINKS ? body().innerText.length - (box?.innerText?.length ?? 0) : 0 };
  };
  tools.asksPassword = () => elements(document).some((e) => is(e, "input[type=password]") && visible(e));

  // isInSight is false of a control that is transparent, or has been moved out of the window. It takes a transition as ended.
  tools.isInSight = (number) => {
    const e = present.get(number);
    if (!e?.isConnected) return false;
    for (const motion of lineage(e, 12).flatMap((a) => a.getAnimations())) if (motion.playbackRate && motion.effect.getComputedTiming().endTime < Infinity) motion.finish();
    const { top, right, bottom, left } = e.getBoundingClientRect();
    return e.checkVisibility({ visibilityProperty: true, opacityProperty: true }) && bottom > 0 && right > 0 && top < innerHeight && left < innerWidth;
  };

  // shows reports whether a reader can see an image or a frame with this URL.
  tools.shows = (url) => elements(document).some((e) => (e.currentSrc || e.src)?.split?.("#")[0] === url && isLarge(e));
}
