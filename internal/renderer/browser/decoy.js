// This runs in every frame before the page's own scripts. It sees what the page does with a decoy, which is
// an answer that we have made up (doubts.go). Each has a mark, which is its status text and is in its body.
(tools) => {
  const marks = /fairsharedecoy\d+x/;
  const uses = new Map(); // by mark: "read" or "listed"
  const data = new Set(); // the marks of those that were taken for JSON
  const read = (mark) => uses.has(mark) || uses.set(mark, "read");

  // As JSON it is whatever the page takes it for: a list of one item, an object with any field, or a text.
  const receipt = /^(ok|success|status|code|message|msg|count|total|score|likes?|liked|votes?|voted|saved)$/i;
  const prose = /te(x|ks)t|html|body|conten|t[ií]t(le|el|re|ul|ol)|caption|descri|summary|answer|transcript|detail|note/i;
  const texts = new Set(); // the marks of those of which such a field was read, or any of an item's
  const absent = /^(_|\$|@|(then|nodeType|nodeName|jquery|window|errors?)$)/;
  const decoys = new WeakMap();
  const anything = (mark, depth, isItem) => {
    if (depth === 4) return mark;
    const list = Object.setPrototypeOf([anything(mark, depth + 1, true)], Object.create(Array.prototype)); // Frameworks would copy a plain one.
    const field = anything(mark, depth + 1);
    const value = new Proxy(list, {
      has: (_, key) => key in list || (typeof key === "string" && !absent.test(key)),
      get(_, key) {
        if (key === Symbol.toPrimitive) return (hint) => (read(mark), hint === "number" ? 1 : mark);
        if (typeof key === "symbol" || key === "constructor") return list[key];
        if (absent.test(key)) return undefined;
        if (receipt.test(key) && depth < 2) return key === "status" ? "ok" : key === "code" ? 0 : 1;
        if (key === "map" || key === "forEach") uses.set(mark, "listed");
        if (prose.test(key)) texts.add(mark);
        read(mark);
        if (key === "toString" || key === "toJSON") return () => mark;
        if (key in list && !/^(entries|values)$/.test(key)) return list[key];
        if (key in String.prototype && key !== "link") return mark[key].bind(mark);
        if (isItem && !/^(key|ref|type|props)$/.test(key)) texts.add(mark); // Preact asks any child for those.
        return /html/i.test(key) ? `<p>${mark}</p>` : field;
      },
    });
    return decoys.set(value, mark), value;
  };
  const revive = (value) => {
    const mark = typeof value === "string" && value.length < 50 && value.match(marks)?.[0];
    return mark ? (uses.delete(mark), data.add(mark), anything(mark, 0)) : value; // Libraries parse whatever comes.
  };

  const wrap = (owner, name, after) => {
    const property = Object.getOwnPropertyDescriptor(owner, name);
    const part = property?.get ? "get" : "value";
    if (property) Object.defineProperty(owner, name, { [part]: new Proxy(property[part], { apply: (f, self, args) => after(Reflect.apply(f, self, args), self) }) });
  };
  tools.wrap = wrap;
  const reading = (value, { statusText }) => (marks.test(statusText) && read(statusText), value);
  wrap(JSON, "parse", revive);
  wrap(Response.prototype, "json", (promise, { statusText }) => (marks.test(statusText) ? promise.then(revive) : promise));
  for (const name of ["text", "arrayBuffer", "blob", "bytes", "body"]) wrap(Response.prototype, name, reading);
  for (const name of ["responseText", "responseXML"]) wrap(XMLHttpRequest.prototype, name, reading);
  const parsed = new WeakMap();
  wrap(XMLHttpRequest.prototype, "response", (value, request) => {
    if (request.responseType !== "json" || typeof value !== "string") return reading(value, request);
    return parsed.get(request) ?? parsed.set(request, revive(value)).get(request);
  });

  // Libraries take what is no string for a node.
  tools.expectDecoys = () => {
    tools.expectDecoys = () => {};
    const asNode = (value) => (decoys.has(value) ? new Text(decoys.get(value)) : value);
    Node.prototype.appendChild = new Proxy(Node.prototype.appendChild, { apply: (f, self, args) => Reflect.apply(f, self, args.map(asNode)) });
  };

  // use says what has become of a decoy. A word in a button or within a line is no content, nor is a new count.
  const { closest } = Element.prototype;
  tools.use = (mark) => {
    const has = (e) => [...e.childNodes].some((node) => node.nodeValue?.includes(mark)) || (e.getAttribute("src") ?? e.getAttribute("href"))?.includes(mark);
    const holders = tools.elements(document).filter(has);
    const isContent = (e) => !tools.isCount(e, mark) && !closest.call(e, "button,output,[role=button],[role=status],[role=alert]") && !/^(span|b|i|em|strong|small|sup)$/.test((e.localName === "p" ? (e.parentElement ?? e) : e).localName);
    if (holders.length === 1 && tools.isCount(holders[0], mark)) return "counted";
    if (holders.length === 1 && isContent(holders[0]) && data.has(mark) && !texts.has(mark) && uses.get(mark) === "read" && !closest.call(holders[0], "a,li,td,[src]")) return "quoted";
    if (!holders.length && uses.has(mark) && !data.has(mark)) return "taken";
    return holders.some(isContent) || uses.get(mark) === "listed" ? (data.has(mark) ? "shown" : "pasted") : (uses.get(mark) ?? "");
  };
}
