package index

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// What the Wayback Machine takes for a session's id. A replay tool strips these
// from the URL that it looks up, so a key that kept them would never be found.
var (
	pathSessions = []*regexp.Regexp{
		regexp.MustCompile(`^(.*/)\((?:[a-z]\([0-9a-z]{24}\))+\)/([^?]+\.aspx.*)$`),
		regexp.MustCompile(`^(.*/)\([0-9a-z]{24}\)/([^?]+\.aspx.*)$`),
	}
	querySessions = []*regexp.Regexp{
		sessionParameter(`jsessionid=[0-9a-z]{32}`),
		sessionParameter(`phpsessid=[0-9a-z]{32}`),
		sessionParameter(`sid=[0-9a-z]{32}`),
		sessionParameter(`aspsessionid[a-z]{8}=[a-z]{24}`),
		sessionParameter(`cfid=[^&]+&cftoken=[^&]+`),
	}
)

func sessionParameter(pattern string) *regexp.Regexp {
	return regexp.MustCompile(`^(.*)` + pattern + `(?:&(.*))?$`)
}

// surt returns the key under which pywb and cdxj-indexer file a normalised URL:
// http://www.Example.org/A/?b=1&a=2 has the key org,example)/a?a=2&b=1.
func surt(url string) string {
	_, rest, _ := strings.Cut(url, "://")
	rest, query, _ := strings.Cut(rest, "?")
	authority, path, _ := strings.Cut(rest, "/")
	key := surtHost(authority[strings.LastIndexByte(authority, '@')+1:]) + ")" + surtPath(path)
	if query = surtQuery(query); query != "" {
		key += "?" + query
	}
	return key
}

// thingsID leaves out the names that may be a session's, as XTCsid is, since links and blocks must hold under every one of those.
const thingsID = `(news|press|class|process|business|address|goods|series|thesis|(article|doc|document|event|file|item|job|post|product)s)id=`

var (
	idsName    = regexp.MustCompile(thingsID)
	namesThing = regexp.MustCompile(thingsID + `[0-9a-z]{32}$`).MatchString
)

// KeepingIDs returns a URL whose key has any LostIDs too. It is only good for comparing with others of its kind.
func KeepingIDs(url string) string {
	page, query, hasQuery := strings.Cut(url, "?")
	if !hasQuery {
		return url
	}
	return page + "?" + idsName.ReplaceAllString(escapeLower(UnescapeFully(query)), "$0=")
}

// LostIDs returns a normalised URL's parameters that its key may lack only because their names end in "sid", as newsid does.
// They are spelt and sorted as in a key.
func LostIDs(url string) (ids []string) {
	_, query, _ := strings.Cut(url, "?")
	for parameter := range strings.SplitSeq(escapeLower(UnescapeFully(query)), "&") {
		if strings.Contains(parameter, "sid=") && namesThing(parameter) {
			ids = append(ids, parameter)
		}
	}
	slices.Sort(ids)
	return ids
}

// ViewerKey returns the key by which ReplayWeb.page looks for a normalised URL. Unlike
// pywb's, it keeps escapes, empty segments and session ids.
func ViewerKey(url string) string {
	_, rest, _ := strings.Cut(strings.ToLower(url), "://")
	if label, after, _ := strings.Cut(rest, "."); isWWW(label) {
		rest = after
	}
	rest, query, _ := strings.Cut(rest, "?")
	authority, path, _ := strings.Cut(rest, "/")
	host, port := splitPort(authority[strings.LastIndexByte(authority, '@')+1:])
	labels := strings.Split(host, ".")
	slices.Reverse(labels)
	key := strings.Join(labels, ",") + port + ")/" + path
	if query != "" {
		key += "?" + strings.Join(slices.Sorted(strings.SplitSeq(query, "&")), "&")
	}
	return key
}

func isWWW(label string) bool { return strings.TrimRight(label, "0123456789") == "www" }

// splitPort leaves the colon with the port.
func splitPort(authority string) (host, port string) {
	if i := strings.LastIndexByte(authority, ':'); i > strings.LastIndexByte(authority, ']') {
		return authority[:i], authority[i:]
	}
	return authority, ""
}

func surtHost(authority string) string {
	host, port := splitPort(authority)
	if port == ":0" {
		port = ""
	}
	host = strings.Trim(strings.ReplaceAll(strings.Trim(host, "[]"), "..", "."), ".")
	labels := strings.Split(host, ".")
	if len(labels) > 1 && isWWW(labels[0]) {
		labels = labels[1:]
	}
	slices.Reverse(labels)
	return strings.Join(labels, ",") + port
}

func surtPath(path string) string {
	var kept []string
	for segment := range strings.SplitSeq(UnescapeFully(path), "/") {
		if segment == ".." && len(kept) > 0 {
			kept = kept[:len(kept)-1]
		} else if segment != "." {
			kept = append(kept, segment)
		}
	}
	kept = slices.DeleteFunc(kept, func(segment string) bool { return segment == "" })
	path = "/" + escapeLower(strings.Join(kept, "/"))
	if strings.Contains(path, ")/") {
		path = withoutSessions(path, pathSessions)
	}
	return path
}

func surtQuery(query string) string {
	query = escapeLower(UnescapeFully(query))
	if strings.Contains(query, "id=") || strings.Contains(query, "aspsessionid") {
		query = withoutSessions(query, querySessions)
	}
	if !strings.Contains(query, "&") {
		return query
	}
	// By name first, so "a=2" comes before "a.b=1" although '.' is less than '='.
	parameters := strings.Split(query, "&")
	slices.SortFunc(parameters, func(a, b string) int {
		decisive := min(len(a), len(b)) + 1 // One long parameter is compared with many short ones.
		nameA, _, _ := strings.Cut(a[:min(len(a), decisive)], "=")
		nameB, _, _ := strings.Cut(b[:min(len(b), decisive)], "=")
		if nameA != nameB {
			return strings.Compare(nameA, nameB)
		}
		return strings.Compare(a, b)
	})
	return strings.Join(parameters, "&")
}

func withoutSessions(text string, sessions []*regexp.Regexp) string {
	for _, session := range sessions {
		text = session.ReplaceAllString(text, "$1$2")
	}
	return text
}

func escapeLower(text string) string { return strings.ToLower(Printable(text, "#%")) }

// UnescapeFully decodes escapes until none is left, in one pass: whatever an
// escape yields may complete another.
func UnescapeFully(text string) string {
	if !strings.Contains(text, "%") {
		return text
	}
	plain := make([]byte, 0, len(text))
	for _, c := range []byte(text) {
		for plain = append(plain, c); len(plain) >= 3 && plain[len(plain)-3] == '%'; {
			value, err := strconv.ParseUint(string(plain[len(plain)-2:]), 16, 8)
			if err != nil {
				break
			}
			plain = append(plain[:len(plain)-3], byte(value))
		}
	}
	return string(plain)
}
