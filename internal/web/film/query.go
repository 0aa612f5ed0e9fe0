package film

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A queryInfo gives a query to the files below its level (ISO/IEC 23009-1, annex I).
type queryInfo struct {
	Template   string `xml:"queryTemplate,attr"`
	Own        string `xml:"queryString,attr"`
	Inherits   string `xml:"useMPDUrlQuery,attr"`
	Requests   string `xml:"includeInRequests,attr"`
	SameOrigin string `xml:"sameOriginOnly,attr"`
	Remote     string `xml:"href,attr"`
}

var queryIdentifier = regexp.MustCompile(`\$(|querypart|query:[^$]*)\$`)

// queries are what the levels above a file add to its URL, the outermost first.
type queries struct{ atHome, elsewhere string }

func (l *lister) addQuery(q queries, info *queryInfo) queries {
	if info == nil || !slices.ContainsFunc(strings.Fields(cmp.Or(info.Requests, "segment")), func(kind string) bool { return kind == "segment" || kind == "*" }) {
		return q
	}
	l.summary.CutShort = l.summary.CutShort || info.Remote != ""
	var inherited string
	if isTrue(info.Inherits) {
		_, inherited, _ = strings.Cut(l.URL, "?")
	}
	initial := joinQueries(inherited, info.Own)
	final := l.substitute(queryIdentifier, cmp.Or(info.Template, "$querypart$"), func(match string) (value string) {
		switch match {
		case "$$":
			return "$"
		case "$querypart$":
			return initial
		}
		if !l.step(len(initial)) {
			return ""
		}
		for parameter := range strings.SplitSeq(initial, "&") {
			if name, its, _ := strings.Cut(parameter, "="); name == match[len("$query:"):len(match)-1] {
				value = its // The last counts.
			}
		}
		return value
	})
	if q.atHome = joinQueries(q.atHome, final); !isTrue(info.SameOrigin) {
		q.elsewhere = joinQueries(q.elsewhere, final)
	}
	return q
}

func isTrue(value string) bool { return value == "true" || value == "1" }

func joinQueries(a, b string) string {
	if a != "" && b != "" {
		a += "&"
	}
	return (a + b)[:min(len(a)+len(b), maxRefBytes)]
}

// withQuery returns the reference to one of a track's files as a player asks for it.
func (l *lister) withQuery(t *track, ref string) string {
	ref, query := ref[:min(len(ref), maxRefBytes)], t.atHome
	if query != t.elsewhere {
		if url, _ := weburl.Resolve(t.base, ref); url == "" || weburl.Origin(url) != weburl.Origin(l.URL) {
			query = t.elsewhere
		}
	}
	switch ref, _, _ = strings.Cut(ref, "#"); {
	case query == "":
		return ref
	case strings.Contains(ref, "?"):
		return ref + "&" + query
	}
	return ref + "?" + query
}
