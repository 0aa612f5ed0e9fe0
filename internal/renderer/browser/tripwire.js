// This runs in every frame before the page's own scripts. It reports that the page wants what is in a tripwire (tripwire.go).
({ wrap }) => {
  const [send, later] = [fetch.bind(window), setTimeout.bind(window)];
  const isWire = (mark) => typeof mark === "string" && mark.startsWith("fairsharedecoy-");
  const urls = new Map(); // by mark. The page's content security policy may allow no other.
  const parsed = new Set();
  const trip = (mark) => send(urls.get(mark), { method: "POST", mode: "no-cors", body: mark }).catch(() => {});

  // A POST's receipt says no more than that all went well, and a new count. Whoever asks for anything else fails, as without an answer.
  const receipt = /^(ok|success|message|msg|count|total|views|hits|likes|liked|votes|voted|saved)$/i;
  const absent = /^(__|\$|@|(then|errors?)$)/;
  const arm = (mark) => {
    const want = () => {
      trip(mark);
      throw new TypeError("Failed to fetch");
    };
    const get = (plain, key) => {
      if (key === Symbol.iterator || key === Symbol.toPrimitive) return want();
      return typeof key === "symbol" || key === "constructor" || absent.test(key) ? plain[key] : (mark.includes("POST") && receipt.test(key)) || want();
    };
    parsed.add(mark);
    return new Proxy({}, { get, has: want, ownKeys: want });
  };
  wrap(JSON, "parse", (value) => (isWire(value) ? arm(value) : value));

  // Libraries take the text of every answer, and parse it.
  const reading = (value, { statusText: mark, url, responseURL }) => {
    if (isWire(mark)) urls.set(mark, url ?? responseURL), later(() => parsed.has(mark) || trip(mark), 100);
    return value;
  };
  for (const name of ["text", "arrayBuffer", "blob", "bytes", "body", "formData"]) wrap(Response.prototype, name, reading);
  for (const name of ["responseText", "responseXML"]) wrap(XMLHttpRequest.prototype, name, reading);
  wrap(Response.prototype, "json", (promise, answer) => (isWire(answer.statusText) ? reading(promise.then(arm), answer) : promise));
  wrap(XMLHttpRequest.prototype, "response", (value, request) => reading(isWire(value) ? arm(value) : value, request));
}
