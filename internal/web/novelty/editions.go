package novelty

// A site may have editions side by side, one for each language or version, which repeat most of each other's pages.
// The few that differ may lie only behind such copies. A trap never has more of those than its site has real pages.

import (
	"strings"

	"github.com/zeebo/xxh3"
)

// editionLevels are those of a URL that may name an edition: its host, and its first folders.
const editionLevels = 4

// editionOf remembers a fresh page. If the page is a copy of one whose URL differs only in the name of an
// edition, it returns what all the URLs of its own edition begin with.
func (t *Tracker) editionOf(p *page) (prefix string) {
	if p.flags != 0 || p.Rendered || p.isErrorPage() || p.at.tokens != 0 {
		return ""
	}
	url := p.Entry.URL
	_, rest, _ := strings.Cut(url, "//")
	for range editionLevels {
		before := url[:len(url)-len(rest)]
		var isFolder bool
		if _, rest, isFolder = strings.Cut(rest, "/"); !isFolder {
			break
		}
		key := p.key(editionKey, mix(mix(xxh3.HashString(before), xxh3.HashString(rest)), uint64(p.source)))
		if p.own.grade == fresh {
			t.marks.keep(key)
		} else if t.marks.has(key) {
			t.marks.keep(key) // It must last as long as the marks of its text, which each copy renews.
			return url[:len(url)-len(rest)]
		}
	}
	return ""
}

// isInEdition is false for a URL with a query, which may be a filter's.
func isInEdition(url []byte, prefix string) bool {
	if prefix == "" {
		return false
	}
	rest, ok := strings.CutPrefix(string(url), prefix)
	return ok && !strings.Contains(rest, "?")
}

// isTwin reports whether a link on a copy leads to the same page in another edition, as one on its original did.
func isTwin(link []byte, page, prefix string) bool {
	return prefix != "" && strings.HasSuffix(string(link), page[len(prefix)-len("/"):]) && strings.Count(string(link), "/") == strings.Count(page, "/")
}
