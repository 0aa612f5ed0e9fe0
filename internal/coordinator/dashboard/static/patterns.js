// The API takes regular expressions. People type a word or paste a URL, and mean the URLs that contain it.

const anySite = "^https?://(?:www\\.)?";
const quote = (text) => text.split(/\*+/).filter(Boolean).map((part) => part.replace(/[\\^$.|?+()[\]{}]/g, "\\$&")).join(".*");

export function toPattern(text) {
  if (text.startsWith("re:") && text.slice(3).trim()) return text.slice(3).trim();
  const url = /^https?:\/\/[^\\]*$/i.test(text) && URL.canParse(text) && new URL(text);
  if ((url ? /\.\*|\$$/ : /[\\^]|\.[*+]|\$$|\(.*\|.*\)|\[.-.*\]/).test(text)) throw new Error(`${text} looks like a regular expression. If it is one, put re: before it.`);
  if (/^(\*+|re:)$/.test(text)) throw new Error("Every URL contains that.");
  // The crawl has its URLs as a browser would send them.
  if (url) return anySite + (/^(\*|%2A)/i.test(url.host) ? ".*" : "") + quote(url.host.replace(/%2A/gi, "*").replace(/^www\./, "") + url.pathname + url.search);
  return quote(text.replace(/^www\./, "").replace(/[^!-~]+|["<>]/g, encodeURI));
}

// fromPattern returns a text that toPattern turns into the pattern.
export function fromPattern(pattern) {
  const text = pattern.replace(anySite, "https://").replace(/\\(.)|\.\*/g, (_, quoted) => quoted ?? "*");
  try {
    if (toPattern(text) === pattern) return text;
  } catch { /* It is a regular expression. */ }
  return `re:${pattern}`;
}
