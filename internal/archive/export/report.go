package export

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
)

// A Report is a crawl's totals.
type Report struct {
	ReportHead
	Seeds     []SeedRow `json:"seeds"`
	MIMETypes []Row     `json:"mime_types"`
	Hosts     []Row     `json:"hosts"`
	Domains   []Row     `json:"domains" doc:"Registered domains, each with all its hosts."`
}

// ReportHead is the part of a report whose size is bounded.
type ReportHead struct {
	Crawl       string               `json:"crawl"`
	Skips       map[crawl.Skip]int64 `json:"skips" doc:"Links not followed and URLs given up, by reason, as of now or of as_of."`
	LeftOut     []leftout.HostLinks  `json:"left_out,omitempty" doc:"The links that were not followed, by host and reason: up to 32 rows, the largest first. Without ?top=, only once the crawl has ended."`
	Total       index.Counts         `json:"total" doc:"URLs excluded while queued leave no record, so they count as failed here and in no table. Unlike a crawl's progress, it does not count a seed that was saved by http as failed by https."`
	Version     int64                `json:"version" doc:"The length of the WARC that is reported on."`
	ReadBytes   int64                `json:"read_bytes" doc:"How much of that is counted. It can be less only with ?top=, while an archive from an older release is being indexed."`
	Approximate bool                 `json:"approximate" doc:"Only with ?top=: there are thousands of seeds, hosts, domains or types, and their counts may be too low."`
	Statuses    []Row                `json:"statuses"`
	Errors      []Entry              `json:"latest_errors"`
}

// A Row is the counts of one host, domain, status or MIME type.
type Row struct {
	Name string `json:"name"`
	index.Counts
}

// A SeedRow counts all that was reached from a seed.
type SeedRow struct {
	Row
	Status   int64  `json:"status" doc:"Of the seed itself; 0 until it has been tried."`
	Redirect string `json:"redirect,omitempty"`
	ByHTTP   bool   `json:"by_http,omitzero" doc:"The seed was given without a scheme, and https got no answer. So this row is about its URL with http."`
}

// endedWithLeftOut ends a Crawl.Now. A whole report must have the same bytes whenever it is asked for as of the same moment, and
// LeftOut is too long to be spelt out here. So a whole report has LeftOut only once the crawl has ended.
const endedWithLeftOut = ".ended"

// Now describes what a report shows that the archive does not say, and that changes without a new version:
// the number of seeds, and the skips. It is like "3.out_of_scope.40".
func (c Crawl) Now() string {
	text := strconv.Itoa(len(c.Seeds))
	for _, why := range slices.Sorted(maps.Keys(c.Skips)) {
		text += fmt.Sprintf(".%s.%d", why, c.Skips[why])
	}
	if c.Ended && len(c.LeftOut) > 0 {
		text += endedWithLeftOut
	}
	return text
}

// AsOf returns c as it was when one of its reports had this Output.AsOf. It reports false if that cannot have been.
func (c Crawl) AsOf(text string) (_ Crawl, ok bool) {
	text, ended := strings.CutSuffix(text, endedWithLeftOut)
	fields := strings.Split(text, ".")
	seeds, err := strconv.ParseUint(fields[0], 10, 31)
	if err != nil || int(seeds) > len(c.Seeds) || len(fields)%2 == 0 {
		return c, false
	}
	then := c
	then.Ended = c.Ended && ended
	then.Seeds, then.Skips = c.Seeds[:seeds], map[crawl.Skip]int64{}
	for pair := range slices.Chunk(fields[1:], 2) {
		n, err := strconv.ParseUint(pair[1], 10, 63)
		if _, known := c.Skips[crawl.Skip(pair[0])]; err != nil || !known {
			return c, false
		}
		then.Skips[crawl.Skip(pair[0])] = int64(n)
	}
	return then, true
}

func first[T any](list []T, n int) []T { return list[:min(len(list), n)] }

func rowsOf(totals []index.Keyed) []Row {
	rows := make([]Row, len(totals))
	for i, t := range totals {
		rows[i] = Row{t.Key[1:], t.Counts}
	}
	return rows
}

func (c Crawl) seedRow(t index.Keyed) SeedRow {
	number := index.Number(t.Key)
	name := c.seedName(number)
	if number >= int64(len(c.Seeds)) {
		name = cmp.Or(t.URL, name)
	}
	if t.Twin == "" && index.AreTwins(name, t.Redirect) { // An index from before format 12 takes every twin for a redirect.
		t.Twin, t.Redirect = t.Redirect, ""
	}
	row := SeedRow{Row: Row{name, t.Counts}, Status: t.Status, Redirect: t.Redirect}
	switch {
	case t.Twin == "":
	case t.Status/100 == 3:
		row.Redirect = cmp.Or(t.Redirect, t.Twin)
	case t.Status == 0, t.Status < 0 && t.Saved > 0:
		row.Name, row.Status, row.Redirect, row.ByHTTP = t.Twin, t.TwinStatus, t.SecondRedirect, true
	}
	return row
}

// emptySeeds returns a row without counts for each of the first n seeds, so that those that have led nowhere yet are listed too.
func (c Crawl) emptySeeds(prefix string, n int) (rows []index.Row) {
	listed := map[string]bool{}
	for number, seed := range first(c.Seeds, n) {
		if normal, _ := crawl.ParseSeed(seed); !listed[cmp.Or(normal, seed)] { // the first of its spellings has the counts
			listed[cmp.Or(normal, seed)] = true
			rows = append(rows, index.Row{Key: prefix + index.NumberKey(index.Seeds, int64(number))})
		}
	}
	return rows
}

// rank takes rows of totals whose keys have a prefix.
func rank(rows index.Rows, prefix string) (index.Ranking, error) {
	ranking := index.Ranking{}
	for row, err := range index.Each(rows) {
		if err != nil {
			return nil, err
		}
		ranking.Add(index.Keyed{Key: row.Key[len(prefix):], Total: index.DecodeTotal(row.Value)})
	}
	return ranking, nil
}

// latestErrors returns them newest first.
func (j job) latestErrors(n int) ([]Entry, error) {
	entries := []Entry{}
	for row, err := range index.Each(j.view.Rows(j.ctx, index.Errors)) {
		if err != nil || len(entries) == min(n, index.KeptErrors) {
			return entries, err
		}
		entries = append(entries, j.entry(row))
	}
	return entries, nil
}

func (j job) reportHead(ranking index.Ranking, top int) (head ReportHead, err error) {
	var total index.Counts
	for _, sum := range ranking[index.Sum] { // at most one
		total = sum.Counts
	}
	total.Failed = max(0, total.Failed-j.crawl.Skips[crawl.FailScheme]) + j.crawl.Skips[crawl.FailExcluded]
	head = ReportHead{
		Crawl: j.crawl.ID, Skips: j.crawl.Skips, Total: total, Version: j.view.Version, ReadBytes: j.view.Version,
		Statuses: rowsOf(ranking.Top(index.Statuses, top)),
	}
	if j.crawl.Ended {
		head.LeftOut = j.crawl.LeftOut
	}
	if head.Skips == nil {
		head.Skips = map[crawl.Skip]int64{}
	}
	head.Errors, err = j.latestErrors(top)
	return head, err
}

// Summary returns a report with only the busiest rows of each table. Its cost does not depend
// on the size of the crawl, so it can be polled. It waits for an old archive to be indexed until giveUp delivers.
func (e *Exporter) Summary(ctx context.Context, c Crawl, top int, giveUp <-chan time.Time) (r Report, _ error) {
	j, err := e.latestJob(ctx, c, giveUp)
	if err != nil {
		return r, err
	}
	seeds := index.From(c.emptySeeds(index.Busiest, top), index.Busiest)
	ranking, err := rank(index.Merge(seeds, j.view.Rows(ctx, index.Busiest)), index.Busiest)
	if err != nil {
		return r, err
	}
	r.ReportHead, err = j.reportHead(ranking, top)
	r.LeftOut = j.crawl.LeftOut
	r.Version = c.Version
	for _, kept := range ranking {
		r.Approximate = r.Approximate || len(kept) >= index.BusiestRows && !j.view.IsOneStretch()
	}
	r.Seeds, r.MIMETypes, r.Hosts = []SeedRow{}, rowsOf(ranking.Top(index.Types, top)), rowsOf(ranking.Top(index.Hosts, top))
	r.Domains = rowsOf(ranking.Top(index.Domains, top))
	if domains := ranking[index.Domains]; len(domains) < index.BusiestRows { // Those of an old index have only its busiest hosts.
		missing := r.Total.Saved
		for _, t := range domains {
			missing -= t.Saved
		}
		r.Approximate = r.Approximate || missing > 0
	}
	for _, t := range ranking.Top(index.Seeds, top) {
		r.Seeds = append(r.Seeds, c.seedRow(t))
	}
	return r, err
}

// openReport returns the start of a whole report's JSON.
func (j job) openReport() ([]byte, error) {
	ranking, err := rank(index.Merge(j.view.Rows(j.ctx, index.Sum), j.view.Rows(j.ctx, index.Statuses)), "")
	if err != nil {
		return nil, err
	}
	head, err := j.reportHead(ranking, index.BusiestRows)
	if err != nil {
		return nil, err
	}
	opening, err := json.Marshal(head)
	if err != nil {
		return nil, err
	}
	return opening[:len(opening)-1], nil
}

// reportTexts lists exact totals, with one row to a line: the seeds in the crawl's order, and the others by name.
func reportTexts(opening []byte) []text {
	seeds := func(j job, from string) index.Rows {
		return index.Merge(index.From(j.crawl.emptySeeds("", len(j.crawl.Seeds)), from), j.view.Rows(j.ctx, from))
	}
	return []text{
		literal(opening),
		literal([]byte(",\n\"seeds\":[")), listing{from: index.Seeds, rows: seeds, render: renderTotals}.chunks,
		literal([]byte("],\n\"mime_types\":[")), listing{from: index.Types, render: renderTotals}.chunks,
		literal([]byte("],\n\"hosts\":[")), listing{from: index.Hosts, render: renderTotals}.chunks,
		literal([]byte("],\n\"domains\":[")), listing{from: index.Domains, render: renderTotals}.chunks,
		literal([]byte("]}\n")),
	}
}

// renderTotals writes what encoding/json would, several times as fast.
func renderTotals(j job, c *chunk, rows []index.Row) {
	number := func(name string, n int64) { c.data = strconv.AppendInt(append(c.data, name...), n, 10) }
	for i, stored := range rows {
		t, isSeed := index.Keyed{Key: stored.Key, Total: index.DecodeTotal(stored.Value)}, stored.Key[:1] == index.Seeds
		seed := SeedRow{Row: Row{Name: t.Key[1:]}}
		if isSeed {
			seed = j.crawl.seedRow(t)
		}
		if i > 0 || c.key != "" {
			c.data = append(c.data, ',')
		}
		c.data = appendQuoted(append(c.data, "\n{\"name\":"...), seed.Name)
		number(`,"saved":`, t.Saved)
		number(`,"errors":`, t.Errors)
		number(`,"failed":`, t.Failed)
		number(`,"robots":`, t.Robots)
		number(`,"bytes":`, t.Bytes)
		if t.Revisits > 0 {
			number(`,"revisits":`, t.Revisits)
		}
		if isSeed {
			number(`,"status":`, seed.Status)
		}
		if seed.Redirect != "" {
			c.data = appendQuoted(append(c.data, `,"redirect":`...), seed.Redirect)
		}
		if seed.ByHTTP {
			c.data = append(c.data, `,"by_http":true`...)
		}
		c.data = append(c.data, '}')
	}
}

// activeEntries is how many of the latest entries tell which hosts are busy.
const activeEntries = 500

// Activity is what a crawl has done lately.
type Activity struct {
	Entries []Entry `json:"entries" doc:"The latest lines of the log, newest first."`
	Errors  []Entry `json:"errors" doc:"The latest failures, and statuses of 400 or more."`
	Hosts   []Row   `json:"hosts" doc:"The busiest among the latest 500 entries."`
}

// Activity returns up to limit of each kind of news. Like Summary, it can be polled.
func (e *Exporter) Activity(ctx context.Context, c Crawl, limit int, giveUp <-chan time.Time) (a Activity, _ error) {
	j, err := e.latestJob(ctx, c, giveUp)
	if err != nil {
		return a, err
	}
	// Rows can be read only forwards, so it begins where there should be twice as many as it needs.
	start := max(0, j.view.Version-2*activeEntries*(c.Version/max(1, c.URLs)))
	var latest []index.Row
	for rows, err := range j.view.Rows(ctx, index.NumberKey(index.ByOffset, start)) {
		if err != nil {
			return a, err
		}
		latest = append(latest[max(0, len(latest)-activeEntries):], rows...)
	}
	slices.Reverse(latest)
	tally := index.Tally{}
	a.Entries = []Entry{}
	for _, row := range first(latest, activeEntries) {
		entry := j.entry(row)
		tally.Count(&entry.Entry)
		if len(a.Entries) < limit {
			a.Entries = append(a.Entries, entry)
		}
	}
	a.Hosts = rowsOf(tally.Ranking().Top(index.Hosts, limit))
	a.Errors, err = j.latestErrors(limit)
	return a, err
}
