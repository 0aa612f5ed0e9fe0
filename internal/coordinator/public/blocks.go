package public

// A block is compared with the URL and the time of a capture, and never only with what a reader has asked for. So
// it holds however the capture was found. Both URLs are first reduced to a spelling, which all their variants share.

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/search"
	"github.com/harborlight/fairshare/internal/search/words"
	"github.com/harborlight/fairshare/internal/wire"
)

// stampLayout is that of the timestamps in links.
const stampLayout = "20060102150405"

func stampOf(t time.Time) string { return t.UTC().Format(stampLayout) }

// A spelling is a URL's key in the index, in parts that a block may end after: "org,example," ")" ":8080/path" "?" "a=1&b=2".
type spelling struct{ domain, path, query string }

// A form writes a space as a plus, and a key does not tell that from an escaped one.
var plusAsSpace = strings.NewReplacer("+", "%20", "%2B", "%20", "%2b", "%20", "%252B", "%20", "%252b", "%20")

func spell(url string) spelling {
	if page, query, has := strings.Cut(url, "?"); has {
		url = page + "?" + plusAsSpace.Replace(query)
	}
	authority, rest, _ := strings.Cut(strings.TrimSuffix(index.URLPrefix(index.KeepingIDs(url)), " "), ")/")
	port := ""
	if i := strings.LastIndexByte(authority, ':'); i >= 0 && hasPort(url) {
		authority, port = authority[:i], authority[i:]
	}
	path, query, _ := strings.Cut(rest, "?")
	query = strings.Join(strings.FieldsFunc(query, func(c rune) bool { return c == '&' }), "&") // A key has an empty parameter where a session's id was.
	return spelling{authority + ",", authority + ",)" + port + "/" + path, query}
}

// hasPort tells a port from the end of an IPv6 address, which a key does not.
func hasPort(url string) bool {
	_, rest, _ := strings.Cut(url, "://")
	authority, _, _ := strings.Cut(rest, "/")
	return !strings.HasSuffix(authority, "]")
}

func (s spelling) String() string { return s.path + "?" + s.query + " " }

// A rule is a block, apart from the start of the spellings that it covers.
type rule struct {
	index.Period
	parameters []string // of a prefix: the URL must have them in any order, and the last may go on
}

func (r rule) fits(s spelling) bool {
	for i, wanted := range r.parameters {
		if i < len(r.parameters)-1 && wanted != "" { // A spelling has no empty parameters.
			wanted += "&"
		}
		if !strings.Contains("&"+s.query+"&", "&"+wanted) {
			return false
		}
	}
	return true
}

// A blockList is one tenant's blocks, in a form that takes no longer for more of them.
type blockList struct {
	source  []*wire.Block
	byStart map[string][]rule
	lengths []int // of those starts

	forSearch *search.Blocks // nil if there are none
}

func newBlockList(blocks []*wire.Block) *blockList {
	l, lengths := &blockList{source: blocks, byStart: map[string][]rule{}}, map[int]bool{}
	var hosts []string
	for _, b := range blocks {
		for _, url := range withFolded(urlwords.Barest(b.Url)) {
			starts, r := reach(url, b.Match)
			host, _, _ := strings.Cut(starts[0], ")")
			hosts = append(hosts, strings.TrimSuffix(host, ","))
			r.Period = index.PeriodOf(b.From, b.To)
			for _, start := range starts {
				l.byStart[start], lengths[len(start)] = append(l.byStart[start], r), true
			}
		}
	}
	l.lengths = slices.Sorted(maps.Keys(lengths))
	if len(blocks) > 0 {
		l.forSearch = search.NewBlocks(hosts, l.sightOf)
	}
	return l
}

func reach(url, match string) (starts []string, r rule) {
	s := spell(url)
	page, query, hasQuery := strings.Cut(url, "?")
	switch {
	case match == "domain":
		return []string{s.domain}, r
	case match == "host":
		return []string{s.domain + ")"}, r
	case match == "exact":
		return []string{s.String()}, r
	case hasQuery:
		for parameter := range strings.SplitSeq(query, "&") {
			r.parameters = append(r.parameters, spell(page+"?"+parameter).query)
		}
		return []string{s.path + "?"}, r
	case strings.HasSuffix(page, "/") && !strings.HasSuffix(s.path, "/"): // A key has no slash at its end.
		return []string{s.path + "/", s.path + "?"}, r
	}
	return []string{s.path}, r
}

// isOf reports whether the list was made of these. The ledger replaces its list, or appends to it, whenever a block comes or goes.
func (l *blockList) isOf(blocks []*wire.Block) bool {
	return len(blocks) == len(l.source) && (len(blocks) == 0 || &blocks[0] == &l.source[0])
}

// covers reports whether a capture of a normalised URL is blocked.
func (l *blockList) covers(url string, captured time.Time) bool {
	return l.hasRule(url, func(r rule) bool { return r.Has(captured) })
}

// names reports whether a normalised URL is blocked for any time.
func (l *blockList) names(url string) bool { return l.hasRule(url, func(rule) bool { return true }) }

// sightOf says whether a normalised URL is blocked for all times, for some, or for none.
func (l *blockList) sightOf(url string) words.Sight {
	sight := words.Shown
	if l.hasRule(url, func(r rule) bool { sight = words.Doubtful; return r.Period == index.Period{} }) {
		return words.Hidden
	}
	return sight
}

func (l *blockList) hasRule(url string, applies func(rule) bool) bool {
	if len(l.source) == 0 {
		return false
	}
	barest := urlwords.Barest(url)
	for _, variant := range withFolded(slices.Compact([]string{url, barest, urlwords.Without(barest, mayBeSession)})...) {
		s := spell(variant)
		whole := s.String()
		for _, n := range l.lengths {
			if n > len(whole) {
				break
			}
			if slices.ContainsFunc(l.byStart[whole[:n]], func(r rule) bool { return r.fits(s) && applies(r) }) {
				return true
			}
		}
	}
	return false
}

// mayBeSession is true of a parameter such as XTCsid, of whose name a key keeps the start.
func mayBeSession(p urlwords.Parameter) bool {
	const idBytes = 32
	return strings.HasSuffix(p.Name, "sid") && len(p.Value) == idBytes && index.LostIDs("?"+p.Name+"="+p.Value) == nil
}

// coversEntry also covers a revisit whose original is blocked, since it would show the same page.
func (l *blockList) coversEntry(e *index.Entry) bool {
	return l.covers(e.URL, e.Time) || e.IsRevisit() && l.covers(e.URL, e.Payload("").Time)
}
