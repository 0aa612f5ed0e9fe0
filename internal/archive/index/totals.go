package index

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// Counts add up entries. Like a crawl's progress, they leave out robots.txt.
type Counts struct {
	Saved  int64 `json:"saved"`
	Errors int64 `json:"errors" doc:"Of those saved, how many have a status of 400 or more."`
	Failed int64 `json:"failed"`
	Robots int64 `json:"robots" doc:"Of those failed, how many robots.txt forbade."`
	Bytes  int64 `json:"bytes" doc:"Of the bodies, as they came over the wire."`

	Revisits int64 `json:"revisits,omitzero" doc:"Of those saved, how many were stored without their bodies, as an earlier crawl has those."`
}

func countsOf(e *Entry) Counts {
	switch {
	case e.Failure == string(crawl.FailRobots):
		return Counts{Failed: 1, Robots: 1}
	case e.Failure != "":
		return Counts{Failed: 1}
	}
	counts := Counts{Saved: 1, Bytes: e.Bytes}
	if e.IsError() {
		counts.Errors = 1
	}
	if e.IsRevisit() {
		counts.Revisits = 1
	}
	return counts
}

// A Total is the counts under one key. That of a seed also says what became of the seed itself.
type Total struct {
	Counts
	Status        int64
	URL, Redirect string

	// The twin is the seed's URL with http in place of https. It is asked for if the seed redirects to it, or was a bare name and got no answer.
	TwinStatus           int64
	Twin, SecondRedirect string
}

// AreTwins reports whether plain is the URL secure, with http in place of https.
func AreTwins(secure, plain string) bool {
	return strings.HasPrefix(secure, "https:") && strings.HasPrefix(plain, "http:") && secure[len("https"):] == plain[len("http"):]
}

func (t *Total) add(later Total) {
	c, d := t.Counts, later.Counts
	t.Counts = Counts{c.Saved + d.Saved, c.Errors + d.Errors, c.Failed + d.Failed, c.Robots + d.Robots, c.Bytes + d.Bytes, c.Revisits + d.Revisits}
	t.Status, t.URL, t.Redirect = cmp.Or(later.Status, t.Status), cmp.Or(later.URL, t.URL), cmp.Or(later.Redirect, t.Redirect)
	t.TwinStatus, t.Twin, t.SecondRedirect = cmp.Or(later.TwinStatus, t.TwinStatus), cmp.Or(later.Twin, t.Twin), cmp.Or(later.SecondRedirect, t.SecondRedirect)
}

func (t *Total) fields() ([8]*int64, [4]*string) {
	return [...]*int64{&t.Saved, &t.Errors, &t.Failed, &t.Robots, &t.Bytes, &t.Status, &t.Revisits, &t.TwinStatus}, [...]*string{&t.URL, &t.Redirect, &t.Twin, &t.SecondRedirect}
}

func (t *Total) encode() string {
	numbers, texts := t.fields()
	if t.Twin+t.SecondRedirect == "" {
		return string(appendFields(make([]byte, 0, 64), numbers[:7], texts[:2]))
	}
	return string(appendFields(make([]byte, 0, 64), numbers[:], texts[:]))
}

// DecodeTotal reads the value of a row. An empty one is zero.
func DecodeTotal(value string) (t Total) {
	d := decoder(value)
	numbers, texts := t.fields()
	d.fields(numbers[:], texts[:])
	return t
}

// NoMIME stands for the type of a response that names none.
const NoMIME = "unknown"

// A Tally is totals in memory, by their keys.
type Tally map[string]*Total

// Count adds an entry to each of its totals.
func (t Tally) Count(e *Entry) {
	if e.IsRobots() || e.Kind == KindBuilt || e.Failure == string(crawl.FailExcluded) { // Most excluded URLs have no entry, so reports count them by the skips.
		return
	}
	total := Total{Counts: countsOf(e)}
	if t.add(Sum, "", total); e.Failure == string(crawl.FailScheme) {
		return // Its twin stands in for it.
	}
	t.add(Hosts, weburl.Host(e.URL), total)
	t.add(Domains, crawl.RegisteredDomain(weburl.Host(e.URL)), total)
	if e.Failure == "" {
		t.add(Statuses, strconv.FormatInt(e.Status, 10), total)
		t.add(Types, strings.ToLower(cmp.Or(e.MIME, NoMIME)), total)
	}
	switch redirect := string(crawl.HopRedirect); {
	case e.Hops == "":
		total.Status, total.URL = e.Status, e.URL
	case e.Hops == redirect && AreTwins(e.Via, e.URL):
		total.TwinStatus, total.Twin = e.Status, e.URL
	case e.Hops == redirect:
		total.Redirect = e.URL
	case e.Hops == redirect+redirect && strings.HasPrefix(e.Via, "http:"):
		total.SecondRedirect = e.URL
	}
	t.add(NumberKey(Seeds, e.Seed), "", total)
}

// add takes its key in two parts, since joining them for a lookup allocates nothing.
func (t Tally) add(kind, name string, total Total) {
	if sum := t[kind+name]; sum != nil {
		sum.add(total)
	} else {
		t[kind+name] = new(total)
	}
}

func (t Tally) rows() []Row {
	rows := make([]Row, 0, len(t))
	for key, total := range t {
		rows = append(rows, Row{key, total.encode()})
	}
	return sortRows(rows)
}

// BusiestRows is how many totals of each kind a table repeats under Busiest, so that
// a summary of a million hosts need not read them all.
const BusiestRows = 1000

// A Keyed is a total and its key.
type Keyed struct {
	Key string
	Total
}

func busier(a, b Keyed) int {
	if order := cmp.Compare(b.Saved+b.Failed, a.Saved+a.Failed); order != 0 {
		return order
	}
	return strings.Compare(a.Key, b.Key)
}

// A Ranking keeps the BusiestRows of each kind among the totals that it is given.
type Ranking map[string][]Keyed

// Add takes a total whose key it has not been given before.
func (r Ranking) Add(k Keyed) {
	kind := k.Key[:1]
	kept := r[kind]
	if len(kept) >= BusiestRows && busier(k, kept[BusiestRows-1]) > 0 {
		return
	}
	r[kind] = append(kept, k)
	if len(r[kind])%BusiestRows == 0 {
		r[kind] = r.Top(kind, BusiestRows)
	}
}

// Top returns the n busiest totals of a kind, busiest first.
func (r Ranking) Top(kind string, n int) []Keyed {
	slices.SortFunc(r[kind], busier)
	return r[kind][:min(n, len(r[kind]))]
}

// Ranking ranks the tally's totals.
func (t Tally) Ranking() Ranking {
	r := Ranking{}
	for key, total := range t {
		r.Add(Keyed{key, *total})
	}
	return r
}

// Rows returns what is kept, as rows of the kind Busiest.
func (r Ranking) Rows() (rows []Row) {
	for kind := range r {
		for _, k := range r.Top(kind, BusiestRows) {
			rows = append(rows, Row{Busiest + k.Key, k.encode()})
		}
	}
	return sortRows(rows)
}
