// This runs in every frame before the page's own scripts. It tells what a page has newly shown, and costs nothing until it is first asked.
(tools) => {
  const { elements, real, shadow } = tools;
  const told = new Set();
  let fresh = [];
  let added, observer, unreported;
  const scans = [];
  let asked = 0;
  let length = 0; // of the page's text

  const note = (text) => {
    let digest = 0;
    for (let i = 0; i < text.length; i++) digest = (digest * 31 + text.charCodeAt(i)) | 0;
    if (!told.has(digest)) told.add(digest), fresh.push(digest);
  };
  const noteText = (node) => node.nodeType === 3 && !/^(script|style)$/.test(node.parentNode?.localName) && note(node.data.slice(0, 200).replace(/\p{Nd}+/gu, ""));
  const noteElement = (e) => {
    if (e.localName === "a" || e.localName === "img") note(e.getAttribute("href") ?? e.getAttribute("data-src") ?? e.getAttribute("src") ?? "");
    if (shadow(e)) observe(shadow(e));
    real(e, "childNodes").forEach(noteText);
  };
  const lengthOf = (nodes) => [...nodes].reduce((sum, node) => sum + (real(node, "textContent")?.length ?? 0), 0);
  const take = (records) => {
    for (const record of records) {
      length += lengthOf(record.addedNodes) - lengthOf(record.removedNodes);
      for (const node of record.type === "childList" ? record.addedNodes : [record.target]) added.add(node), node instanceof Element && unreported?.add(node);
      for (const node of record.addedNodes) if (node instanceof Element) scans.forEach((scan) => scan.added.add(node));
    }
  };
  const observe = (root) => observer.observe(root, { subtree: true, childList: true, characterData: true, attributeFilter: ["href", "src"] });

  // takeShown returns digests of what the page shows for the first time.
  tools.takeShown = (most) => {
    if (!observer) {
      [added, observer] = [new Set([real(document, "documentElement")]), new MutationObserver(take)];
      observe(document);
    }
    asked++;
    take(observer.takeRecords());
    for (const node of added) {
      if (node instanceof Element) [node, ...elements(node)].forEach(noteElement);
      else if (node) noteText(node);
    }
    added.clear();
    note(Math.max(0, length >> 10) + " KiB");
    return [fresh.slice(-most), (fresh = [])][0];
  };

  // newScan returns a function that lists the elements worth a look: all of them, unless the page is a long list. Then they are
  // those that the caller has kept, and those that were added since. All are listed only as often as keeps the time linear.
  const [LONG_BATCHES, LONG_ELEMENTS, ELEMENTS_PER_LOOK] = [30, 2000, 100];
  tools.newScan = (root) => {
    const scan = { added: new Set() };
    let [size, credit] = [0, 0];
    scans.push(scan);
    return (kept, needsAll) => {
      if (observer) take(observer.takeRecords());
      const parts = [...scan.added].filter((e) => real(e, "isConnected"));
      scan.added.clear();
      if (!needsAll && asked > LONG_BATCHES && size > LONG_ELEMENTS && (credit += ELEMENTS_PER_LOOK) < size) {
        return { all: [...new Set([...kept.filter((e) => real(e, "isConnected")), ...parts.flatMap((e) => [e, ...elements(e)])])], isPart: true };
      }
      const all = elements(root());
      [size, credit] = [all.length, 0];
      return { all };
    };
  };

  // takeNewParts returns the elements that a long list has added or changed since the last call, or nothing if all must be described.
  tools.takeNewParts = () => {
    if (asked <= LONG_BATCHES) return;
    take(observer.takeRecords());
    const parts = unreported;
    unreported = new Set();
    const isInner = (e) => {
      while ((e = real(e, "parentElement"))) if (parts.has(e)) return true;
    };
    return parts && [...parts].filter((e) => !isInner(e));
  };

  tools.outerLinks = (each) => {
    const links = [...real(document, "links")];
    return [...links.slice(0, each), ...links.slice(each).slice(-each)].map((a) => a.href.slice(0, 2048));
  };
}
