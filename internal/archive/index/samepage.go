package index

import (
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/urlwords"
)

// SamePage reports whether two normalised URLs are spellings of one. They may differ in their scheme, a leading www., a slash at the
// end of the path, their escapes, the order of their parameters, and a session's id under a well-known name. A key takes more URLs
// for the same, such as /watch?v=AbC and /watch?v=abc, so a URL that only shares a key may be another page.
func SamePage(a, b string) bool { return a == b || PageOf(a) == PageOf(b) }

// PageOf returns the text that all spellings of a URL share. It has the form of a key, but keeps upper case and every other parameter.
func PageOf(url string) string {
	_, rest, _ := strings.Cut(urlwords.WithoutSessionIDs(url), "://")
	rest, query, _ := strings.Cut(rest, "?")
	authority, path, _ := strings.Cut(rest, "/")
	path = "/" + strings.TrimSuffix(UnescapeFully(path), "/")
	if lower := strings.ToLower(path); strings.Contains(path, ")/") && withoutSessions(lower, pathSessions) != lower {
		path = withoutSessions(lower, pathSessions)
	}
	var parameters []string
	for parameter := range strings.SplitSeq(query, "&") {
		if parameter != "" && !isSid(parameter) {
			parameter = strings.ReplaceAll(parameter, "+", " ") // A search for c++ is written c%2B%2B.
			parameters = append(parameters, Printable(UnescapeFully(parameter), "%&"))
		}
	}
	slices.SortStableFunc(parameters, func(a, b string) int { return strings.Compare(nameOf(a), nameOf(b)) }) // The order of one name's values may matter.
	host := authority[strings.LastIndexByte(authority, '@')+1:]
	if first, _, _ := strings.Cut(host, "."); first != "www" && isWWW(first) {
		host = "www." + host // A key drops www2 as well, which is often another server with other pages.
	}
	page := surtHost(host) + ")" + Printable(path, "%?")
	if len(parameters) > 0 {
		page += "?" + strings.Join(parameters, "&")
	}
	return page
}

func nameOf(parameter string) string {
	name, _, _ := strings.Cut(parameter, "=")
	return name
}

// isSid is true of the id that every replay tool drops, but only under that very name.
func isSid(parameter string) bool {
	const idBytes = 32
	return len(parameter) == len("sid=")+idBytes && strings.EqualFold(parameter[:len("sid=")], "sid=") && surtQuery(parameter) == ""
}
