package export

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/weburl"
)

// Counts add up entries of the log. Like a crawl's progress, they leave out robots.txt.
type Counts struct {
	Saved  int64 `json:"saved"`
	Errors int64 `json:"errors" doc:"Of those saved, how many have a status of 400 or more."`
	Failed int64 `json:"failed"`
	Robots int64 `json:"robots" doc:"Of those failed, how many robots.txt forbade."`
	Bytes  int64 `json:"bytes" doc:"Of the bodies, as they came over the wire."`
}

func countsOf(e *Entry) Counts {
	switch {
	case e.Failure == crawl.FailRobots:
		return Counts{Failed: 1, Robots: 1}
	case e.Failure != "":
		return Counts{Failed: 1}
	case e.isError():
		return Counts{Saved: 1, Errors: 1, Bytes: e.Bytes}
	}
	return Counts{Saved: 1, Bytes: e.Bytes}
}

func (c *Counts) add(d Counts) {
	*c = Counts{c.Saved + d.Saved, c.Errors + d.Errors, c.Failed + d.Failed, c.Robots + d.Robots, c.Bytes + d.Bytes}
}

// A Row is the counts of one host, status or MIME type.
type Row struct {
	Name string `json:"name"`
	Counts
}

// A SeedRow counts all that was reached from a seed.
type SeedRow struct {
	Row
	Status   int    `json:"status" doc:"Of the seed itself; 0 until it has been tried."`
	Redirect string `json:"redirect,omitempty"`
}

// A table counts by name.
type table map[string]*Counts

func (t table) add(name string, c Counts) {
	row := t[name]
	if row == nil {
		row = new(Counts)
		t[strings.Clone(name)] = row // It may be part of a long line.
	}
	row.add(c)
}

func busier(a, b Row) int {
	return cmp.Or(cmp.Compare(b.Saved+b.Failed, a.Saved+a.Failed), strings.Compare(a.Name, b.Name))
}

func (t table) busiestFirst() []Row {
	rows := make([]Row, 0, len(t))
	for name, c := range t {
		rows = append(rows, Row{name, *c})
	}
	slices.SortFunc(rows, busier)
	return rows
}

const keptErrors = 50

// A tally adds up a log in memory. Its owner keeps hosts and types within bounds.
type tally struct {
	total        Counts
	seeds        map[string]*SeedRow
	statuses     table
	hosts, types table
	errors       []Entry // the latest, oldest first
	maxRows      int
	pruned       bool
}

func newTally(maxRows int) *tally {
	return &tally{seeds: map[string]*SeedRow{}, statuses: table{}, hosts: table{}, types: table{}, maxRows: maxRows}
}

func (t *tally) add(e *Entry) {
	if e.isRobots() {
		return
	}
	c := countsOf(e)
	t.total.add(c)
	t.addToSeed(e, c)
	t.hosts.add(weburl.Host(e.URL), c)
	if e.Failure == "" {
		t.statuses.add(strconv.Itoa(e.Status), c)
		t.types.add(strings.ToLower(cmp.Or(e.MIME, noMIME)), c)
	}
	if e.isError() {
		t.errors = appendLatest(t.errors, *e, keptErrors)
	}
}

func appendLatest(list []Entry, e Entry, keep int) []Entry {
	list = append(list, e)
	return list[max(0, len(list)-keep):]
}

func (t *tally) addToSeed(e *Entry, c Counts) {
	seed := t.seeds[e.Seed]
	if seed == nil {
		seed = &SeedRow{Row: Row{Name: strings.Clone(e.Seed)}}
		t.seeds[seed.Name] = seed
	}
	seed.add(c)
	switch e.Hops {
	case "":
		seed.Status = e.Status
	case string(crawl.HopRedirect):
		seed.Redirect = strings.Clone(e.URL)
	}
}

// prune forgets the quieter half of a table that is full. The counts of a name
// that comes back start again, so from then on they are lower bounds.
func (t *tally) prune() {
	for _, table := range [...]table{t.hosts, t.types} {
		if len(table) > t.maxRows {
			t.pruned = true
			for _, row := range table.busiestFirst()[t.maxRows/2:] {
				delete(table, row.Name)
			}
		}
	}
}

// seedRows returns a row for every seed, in the crawl's order.
func (t *tally) seedRows(seeds []string) []SeedRow {
	rows, listed := make([]SeedRow, 0, len(seeds)), map[string]bool{}
	for _, seed := range seeds {
		if name := seedName(seed); !listed[name] {
			listed[name] = true
			rows = append(rows, *cmp.Or(t.seeds[name], &SeedRow{Row: Row{Name: name}}))
		}
	}
	return rows
}

func newestFirst(entries []Entry, limit int) []Entry {
	latest := append([]Entry{}, entries[max(0, len(entries)-limit):]...)
	slices.Reverse(latest)
	return latest
}
