// Package cdx answers the queries of pywb's CDX server. It knows lines of CDXJ, and nothing of where they come from:
// its caller passes the lines in a Query's range of keys to a Selection, which filters, orders and formats them.
package cdx

import (
	"cmp"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// One Selection has at most maxLines, and usualLines if the client has named no limit.
const maxLines, usualLines = 10_000, 1000

// Params are a query as its client sends it.
type Params struct {
	URL      string   `query:"url" maxLength:"8192" doc:"Required. URLs that a replay tool takes for the same match too, such as those with www. or another scheme."`
	Match    string   `query:"matchType" enum:"exact,prefix,host,domain" doc:"The default is domain for a url that begins with *., prefix for one that ends with *, and otherwise exact."`
	From     string   `query:"from" doc:"A time such as 20270131120000, or the start of one. Earlier captures are left out."`
	To       string   `query:"to" doc:"Later captures are left out. So 2027 takes in all of that year."`
	Closest  string   `query:"closest" doc:"The captures that are nearest to this time come first."`
	Sort     string   `query:"sort" enum:"closest,reverse" doc:"Without closest, reverse gives the last lines first."`
	Filters  []string `query:"filter,explode" maxItems:"16" doc:"FIELD:TEXT keeps the lines whose field contains the text, =FIELD:TEXT those where it is the text, and ~FIELD:PATTERN those where it begins with a match. A ! in front keeps the others."`
	Collapse string   `query:"collapse" maxLength:"40" doc:"A field such as digest, or the start of one such as timestamp:8. A line is left out if the line before it has the same value. For a crawl, only the first 10,000 lines are looked at."`
	Fields   string   `query:"fl" maxLength:"200" doc:"Only these fields, separated by commas."`
	Output   string   `query:"output" enum:"cdxj,json" doc:"With json, each line is one object."`
	Limit    int      `query:"limit" minimum:"1" doc:"A collection gives all lines by default. For a crawl, or with closest, the default is 1,000, and the most is 10,000 or about 4 MiB."`
}

// WithRequest mends a raw query of the form request=REQUEST?url=URL&..., in which a POST's REQUEST takes the place of its URL.
// pywb tells a remote index only the URL of a POST. An address that ends in ?request={alt_url} has it add the body, without escapes.
func WithRequest(query string) string {
	end := strings.LastIndex(query, "?url=")
	request, ok := strings.CutPrefix(query[:max(end, 0)], "request=")
	if !ok {
		return query
	}
	params, err := url.ParseQuery(query[end+1:])
	if err != nil || !strings.Contains(request, "__wb_method=POST") {
		return query[end+1:]
	}
	params.Set("url", request)
	return params.Encode()
}

// A ParamError blames one of the parameters.
type ParamError struct{ Name, Message string }

func (e *ParamError) Error() string { return e.Name + ": " + e.Message }

func blame(name, format string, args ...any) error {
	return &ParamError{name, fmt.Sprintf(format, args...)}
}

// A Query is parameters that have been checked.
type Query struct {
	URL   string // normalised
	match string

	from, to string    // the starts of timestamps, or empty
	closest  time.Time // or zero
	reverse  bool
	filters  []filter
	fields   []string // nil for all
	asJSON   bool
	limit    int // of one Selection
	collapser

	// These are for an answer in several parts: see walks.go.
	wanted int     // lines, in this part and the later ones
	resume string  // the key at which this part begins, unless it is the first
	after  Capture // the last one of that key which earlier parts have had, if any
}

// Query checks what the tags cannot. It fails with a *ParamError.
func (p Params) Query() (Query, error) {
	q := Query{from: p.From, to: p.To, reverse: p.Sort == "reverse", asJSON: p.Output == "json"}
	q.limit, q.wanted = min(cmp.Or(p.Limit, usualLines), maxLines), cmp.Or(p.Limit, math.MaxInt)
	if p.URL == "" {
		return q, blame("url", "say which URL to look up")
	}
	q.URL, q.match = target(p.URL, p.Match)
	for _, param := range [][2]string{{"from", p.From}, {"to", p.To}, {"closest", p.Closest}} {
		if strings.Trim(param[1], "0123456789") != "" {
			return q, blame(param[0], "not a time such as 20270131120000, or the start of one")
		}
	}
	if p.Closest != "" {
		q.closest, q.reverse = StartOf(p.Closest), false
	}
	for _, text := range p.Filters {
		f, err := parseFilter(text)
		if err != nil {
			return q, blame("filter", "%v", err)
		}
		q.filters = append(q.filters, f)
	}
	if p.Collapse != "" {
		var err error
		if q.collapser, err = newCollapser(p.Collapse, q.wanted); err != nil {
			return q, blame("collapse", "%v", err)
		} else if p.Closest != "" {
			return q, blame("collapse", "it compares lines in the order of their times, so it cannot be had with closest")
		}
		q.limit, q.wanted = maxLines, math.MaxInt // The client's limit counts only the lines that are left.
	}
	for name := range strings.FieldsFuncSeq(p.Fields, func(r rune) bool { return r == ',' }) {
		field, err := fieldNamed(name)
		if err != nil {
			return q, blame("fl", "%v", err)
		}
		q.fields = append(q.fields, field)
	}
	return q, nil
}

// target returns the normal form of a query's URL, and the kind of match.
func target(url, match string) (string, string) {
	if domain, ok := strings.CutPrefix(url, "*."); ok && match == "" {
		url, match = domain, "domain"
	} else if prefix, ok := strings.CutSuffix(url, "*"); ok && match == "" {
		url, match = prefix, "prefix"
	}
	if scheme, _, ok := strings.Cut(url, "://"); !ok || strings.ContainsAny(scheme, "/?") {
		url = "http://" + url
	}
	normal, _ := weburl.Normalize(url) // What is no URL matches nothing.
	return cmp.Or(normal, url), cmp.Or(match, "exact")
}

// StartOf returns the first moment of a timestamp, which may be cut short anywhere, or go on with milliseconds.
func StartOf(digits string) time.Time {
	digits += "00000000000000000"
	part := func(from, to int) int {
		n, _ := strconv.Atoi(digits[from:to])
		return n
	}
	month, day := time.Month(max(part(4, 6), 1)), max(part(6, 8), 1)
	return time.Date(part(0, 4), month, day, part(8, 10), part(10, 12), part(12, 14), part(14, 17)*1e6, time.UTC)
}

// IsExact reports whether the query asks for the captures of one URL.
func (q Query) IsExact() bool { return q.match == "exact" }

// HasFilters reports whether the client has chosen what each line costs.
func (q Query) HasFilters() bool { return len(q.filters) > 0 }

// HasPatterns reports whether a line may take milliseconds.
func (q Query) HasPatterns() bool {
	return slices.ContainsFunc(q.filters, func(f filter) bool { return f.isPattern })
}

// Keys returns the range of an index's keys that the query covers. A key is like "org,example,news)/path".
func (q Query) Keys() (from, until string) {
	key := strings.TrimSuffix(index.URLPrefix(q.URL), " ")
	host, _, _ := strings.Cut(key, ")")
	switch {
	case q.IsExact():
		return key + " ", key + "!"
	case q.match == "host":
		return host + ")", host + "*"
	case q.match == "domain":
		return host + ")", host + "-" // That takes in those which go on with a comma.
	case strings.HasSuffix(q.URL, "/") && !strings.HasSuffix(key, "/"):
		key += "/"
	case strings.HasSuffix(q.URL, "?") && !strings.Contains(key, "?"):
		key += "?"
	}
	return key, key + "\x7f"
}
