package search

import (
	"encoding/base64"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/search/query"
	"github.com/harborlight/fairshare/internal/search/segment"
)

// Params are a search as a user has written it. They are those of api.SearchQuery.
type Params struct {
	Words, Site, From, To, Type, Sort string
	Limit                             int
	Cursor                            string
}

// A ParamError says what is wrong with one of them.
type ParamError struct{ Name, Message string }

func (e *ParamError) Error() string { return e.Name + ": " + e.Message }

// A Request is a search that has been checked.
type Request struct {
	words       *query.Query
	site        index.Site
	from, until int64  // in Unix milliseconds; until is not included
	typeName    string // empty for all
	order       order
	limit       int
	after       cursor
}

type order int

const (
	byRelevance order = iota
	newestFirst
	oldestFirst
)

// A cursor names the last hit that a user has seen. If that has gone, the search goes on after so many hits.
type cursor struct {
	seen int
	id   uint64
}

func (c cursor) String() string {
	return base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, "%d %x", c.seen, c.id))
}

// Request fails with a *ParamError.
func (p Params) Request() (r Request, err error) {
	r.limit = p.Limit
	if r.words, err = query.Parse(p.Words); err != nil {
		return r, &ParamError{"q", err.Error()}
	}
	extent, err := ExtentOf(p.Site, p.From, p.To)
	if err != nil {
		return r, err
	}
	r.site, r.from, r.until = extent.Site, extent.From, extent.Until
	var known bool
	types := map[string]string{"": "", "html": "html", "text/html": "html", "pdf": "pdf", "application/pdf": "pdf", "text": "text", "text/plain": "text"}
	if r.typeName, known = types[strings.ToLower(p.Type)]; !known {
		return r, &ParamError{"type", "not html, pdf or text"}
	}
	if r.order, known = map[string]order{"": byRelevance, "relevance": byRelevance, "newest": newestFirst, "oldest": oldestFirst}[p.Sort]; !known {
		return r, &ParamError{"sort", "not relevance, newest or oldest"}
	}
	if p.Cursor != "" {
		text, _ := base64.RawURLEncoding.DecodeString(p.Cursor)
		if _, _ = fmt.Sscanf(string(text), "%d %x", &r.after.seen, &r.after.id); r.after.String() != p.Cursor || r.after.seen < 1 || r.after.seen > math.MaxInt32 {
			return r, &ParamError{"cursor", "not the next of an earlier search"}
		}
	}
	return r, nil
}

// ExtentOf reads the parameters site, from and to. It fails with a *ParamError.
func ExtentOf(site, from, to string) (x index.Extent, err error) {
	if x.Site, err = index.ParseSite(site); err != nil {
		return x, &ParamError{"site", notASite}
	}
	if x.From, _, err = periodOf(from); err != nil {
		return x, &ParamError{"from", err.Error()}
	}
	if _, x.Until, err = periodOf(to); err != nil {
		return x, &ParamError{"to", err.Error()}
	} else if x.Until <= x.From {
		return x, &ParamError{"to", "it lies before from"}
	}
	return x, nil
}

// typeName returns what users call a kind.
func typeName(kind segment.Kind) string {
	switch kind {
	case segment.HTML:
		return "html"
	case segment.PDF:
		return "pdf"
	}
	return "text"
}

const notASite = "not a domain such as example.org, nor the start of a URL"

// periodOf returns when the year, month, day or second that a text names begins, and when the next does.
func periodOf(text string) (from, until int64, _ error) {
	stamp, err := index.Stamp(text)
	if err != nil || stamp == "" {
		return math.MinInt64, math.MaxInt64, err
	}
	start := cdx.StartOf(stamp)
	ends := []time.Time{start.AddDate(1, 0, 0), start.AddDate(0, 1, 0), start.AddDate(0, 0, 1), start.Add(time.Hour), start.Add(time.Minute), start.Add(time.Second)}
	return start.UnixMilli(), ends[len(stamp)/2-2].UnixMilli(), nil
}
