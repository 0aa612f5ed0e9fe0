// This runs in every frame before the page's own scripts. It moves whatever a reader could scroll, one screen for each call.
//
// A box is the window, or an element that scrolls. A walk takes one box along one axis to its end, and then back from
// where it began if a part is still unseen, as in a chat. A box moves only when no box that it shows has anything left,
// since a virtualised list takes its rows away as they pass.
(tools) => {
  const { elements, real, shadow } = tools;
  const root = () => real(document, "scrollingElement");
  const parent = (e) => real(e, "assignedSlot") ?? real(e, "parentElement") ?? real(e, "parentNode")?.host;
  const above = (e, all = []) => {
    while ((e = parent(e))) all.push(e);
    return all;
  };
  const X = { at: "scrollLeft", whole: "scrollWidth", shown: "clientWidth", side: "left", overflow: "overflowX", most: 1280 };
  const Y = { at: "scrollTop", whole: "scrollHeight", shown: "clientHeight", side: "top", overflow: "overflowY", most: 800 };

  // We note who would learn that a box has moved.
  const [listening, capturing, observed] = [new WeakSet(), new WeakSet(), new WeakSet()];
  EventTarget.prototype.addEventListener = new Proxy(EventTarget.prototype.addEventListener, {
    apply(add, self, args) {
      if (["scroll", "scrollend", "wheel"].includes(args[0])) (args[2] === true || args[2]?.capture ? capturing : listening).add(self ?? window);
      return Reflect.apply(add, self, args);
    },
  });
  IntersectionObserver.prototype.observe = new Proxy(IntersectionObserver.prototype.observe, {
    apply: (observe, self, args) => (Reflect.apply(observe, self, args), void observed.add(args[0])),
  });
  const listens = (e) => listening.has(e) || e.onscroll || e.onwheel;
  const isWatched = (box) =>
    box === root() || listens(box) || [box, ...above(box), document, window].some((e) => capturing.has(e)) ||
    [...elements(box), ...(shadow(box) ? elements(shadow(box)) : [])].some((e) => observed.has(e) || e.loading === "lazy" || /^(slot|iframe)$/.test(e.localName));

  const range = (box, axis) => real(box, axis.whole) - real(box, axis.shown);
  const screen = (box, axis) => Math.min(Math.max(real(box, axis.shown), 16), axis.most);
  // A script that draws a scroll bar of its own hides the overflow, and listens to the wheel.
  const scrolls = (e, axis) =>
    range(e, axis) > 1 && real(e, axis.shown) > 0 && (e === root() || (listens(e) ? /auto|scroll|hidden/ : /auto|scroll/).test(getComputedStyle(e)[axis.overflow]));
  const moveTo = (box, axis, to) => {
    const from = real(box, axis.at);
    real(box, "scrollTo").call(box, { [axis.side]: to, behavior: "instant" });
    if (real(box, axis.at) !== from) tools.touch();
    return Math.abs(real(box, axis.at) - from);
  };
  const moveBy = (box, axis, sign) => moveTo(box, axis, real(box, axis.at) + sign * screen(box, axis));

  let walks = new WeakMap();
  const newWalk = (box, axis) => ({ box, axis, start: real(box, axis.at), sign: 1, travelled: 0, idle: 0, endedWith: -1 });
  const walkOf = (box, axis) => {
    if (!walks.has(box)) walks.set(box, new Map());
    return walks.get(box).get(axis) ?? walks.get(box).set(axis, newWalk(box, axis)).get(axis);
  };
  const hasMore = (w) => !w.abandoned && w.endedWith !== range(w.box, w.axis); // A box that has grown goes on.

  const PATIENCE = 4; // the screens that may bring nothing, in a box that nobody seems to watch, before we look at its end
  let cutShort = false;

  // step reports whether the box has moved. Otherwise its walk has ended.
  const step = (w, maxIdle) => {
    const { box, axis } = w;
    if (w.leftAt !== undefined) { // The last step was a look at the end.
      if ((w.abandoned = !w.fruitful)) {
        cutShort ||= w.isWatched; // Its script may load something in the part that we have skipped.
        return false;
      }
      moveTo(box, axis, w.leftAt);
      [w.leftAt, w.travelled] = [undefined, w.travelled + screen(box, axis)];
      return true;
    }
    // A script that puts the box back, as a map's does, does not want it scrolled.
    const place = [real(box, axis.at), range(box, axis), w.sign].join();
    if ((w.abandoned = place === w.place)) return false;
    w.place = place;
    const loops = w.travelled > 2 * range(box, axis) + screen(box, axis); // as a carousel does
    let moved = loops ? 0 : moveBy(box, axis, w.sign);
    if (!moved && w.sign > 0 && w.travelled < range(box, axis) - 1) {
      const end = real(box, axis.at);
      moveTo(box, axis, w.start);
      if ((moved = moveBy(box, axis, -1))) w.sign = -1;
      else moveTo(box, axis, end);
    }
    if (moved && ++w.idle > PATIENCE && (w.idle > maxIdle || !(w.fruitful || isWatched(box)))) {
      if (box !== root() && !w.fruitful) { // It may be a long text. A look at its end shows whether it loads anything.
        w.leftAt = real(box, axis.at);
        w.isWatched = isWatched(box) && range(box, axis) - w.travelled > moved + screen(box, axis);
        moveTo(box, axis, w.leftAt + w.sign * range(box, axis));
        return true;
      }
      cutShort = w.abandoned = true;
      return false;
    }
    if (!moved) {
      [w.endedWith, w.place] = [range(box, axis), ""];
      if (axis === X && scrolls(box, Y)) moveTo(box, X, w.start);
      return false;
    }
    w.travelled += moved;
    if (axis === Y && walks.get(box).get(X)?.fruitful) walks.get(box).set(X, { ...newWalk(box, X), fruitful: true }); // A grid is crossed in each of its rows.
    return true;
  };

  const edges = (e) => (e === root() ? { left: 0, top: 0, right: innerWidth, bottom: innerHeight } : real(e, "getBoundingClientRect").call(e));
  const overlaps = (a, b) => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
  const fitsIn = (a, b) => a.left > b.left - 1 && a.right < b.right + 1 && a.top > b.top - 1 && a.bottom < b.bottom + 1;
  const lies = (how, box) => above(box).every((outer) => (outer !== root() && !walks.has(outer)) || how(edges(box), edges(outer)));

  // choose returns the walks that are next, of which the first may have to be brought into view.
  const choose = (open) => {
    const shown = open.filter((w) => w.box !== root() && lies(overlaps, w.box));
    const around = new Set(shown.flatMap((w) => above(w.box)));
    const innermost = shown.filter((w, i) => !around.has(w.box) && w.box !== shown[i - 1]?.box);
    return innermost.length ? innermost : [open.find((w) => w.box === root()) ?? open[0]];
  };

  // bringIntoView reports whether the box has come to another place. It says so once between steps, since a script may put the box back.
  const bringIntoView = (w) => {
    if (w.box === root()) return false;
    const before = edges(w.box);
    real(w.box, "scrollIntoView").call(w.box, { block: "nearest", inline: "nearest", behavior: "instant" });
    const { left, top } = edges(w.box);
    if ((w.brought = !w.brought && (left !== before.left || top !== before.top))) tools.touch();
    return w.brought;
  };

  // The links that were in the page at any screen.
  const passed = new Map();
  const escape = (text) => text.replace(/[&"<]/g, (c) => `&#${c.charCodeAt(0)};`);
  const links = (all) => all.filter((e) => e.localName === "a" && /^http/.test(e.href));
  const noteLinks = (all) => {
    const before = passed.size;
    for (const a of links(all)) {
      if (passed.size < 100000 && !passed.has(a.href)) passed.set(a.href, `<a href="${escape(a.href)}" rel="${escape(a.rel)}">${escape(a.textContent.slice(0, 200))}</a>`);
    }
    return passed.size > before;
  };

  let last = [];
  let boxes = [];
  const scan = tools.newScan(() => document);

  // look returns the walks that have more, and the elements that may be new. Only a look at all elements ends the window's walk.
  const look = (withWindow, needsAll) => {
    const { all, isPart } = scan(boxes, needsAll);
    boxes = all.filter((e) => e === root() || scrolls(e, X) || scrolls(e, Y));
    const open = boxes.filter((e) => withWindow || e !== root()).flatMap((e) => [X, Y].filter((axis) => scrolls(e, axis)).map((axis) => walkOf(e, axis))).filter(hasMore);
    if (isPart) isLinked = noteLinks(all) || isLinked;
    return isPart && withWindow && !open.length && !last.length ? look(true, true) : { all, open };
  };
  let isLinked = false; // A look has found a new link since the last screen.

  Object.assign(tools, {
    mayScroll: () => look(true).open.length > 0,

    // scroll is told whether the last screen has made the page ask for something new.
    scroll(withWindow, asked, maxIdle) {
      let { all, open } = look(withWindow);
      if ((open.length || last.length) && (noteLinks(all) || isLinked || asked)) for (const w of last) [w.idle, w.fruitful] = [0, true];
      isLinked = false;
      for (last = []; open.length && !last.length; open = open.filter(hasMore)) {
        const [first, ...others] = choose(open);
        if (bringIntoView(first)) return { moved: true, cutShort }; // Its present screen has yet to be seen.
        last = [first, ...others.filter((w) => lies(fitsIn, w.box))].filter((w) => step(w, maxIdle));
      }
      return { moved: last.length > 0, cutShort, heard: last.some((w) => w.box !== root() && listens(w.box)) };
    },

    // scrollToward moves the nearest box in which the end of one of these elements lies further down.
    scrollToward: (parts) =>
      parts.some((e) => e.isConnected && above(e).some((box) => scrolls(box, Y) && !walkOf(box, Y).abandoned && edges(e).bottom > edges(box).bottom + 1 && (noteLinks(look(false).all), moveBy(box, Y, 1)))),

    scrollAnew() {
      walks = new WeakMap();
      if (root()) moveTo(root(), Y, 0);
    },

    // passed returns the markup of the links that are gone.
    passed() {
      const present = new Set(passed.size ? links(elements(document)).map((a) => a.href) : []);
      return [...passed].filter(([url]) => !present.has(url)).map(([, html]) => html).join("");
    },
  });
}
