package export

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A Report is a crawl's totals.
type Report struct {
	ReportHead
	ReportTotals
	MIMETypes []Row `json:"mime_types"`
	Hosts     []Row `json:"hosts"`
}

// ReportHead is the part of a report that needs the ledger.
type ReportHead struct {
	Crawl string               `json:"crawl"`
	Skips map[crawl.Skip]int64 `json:"skips" doc:"Links not followed and URLs given up, by reason, as of now."`
	Total Counts               `json:"total" doc:"URLs excluded while queued leave no record, so they count as failed here and in no table."`
}

// ReportTotals is the part of a report whose size is bounded.
type ReportTotals struct {
	Version     int64     `json:"version" doc:"The length of the WARC that is reported on."`
	ReadBytes   int64     `json:"read_bytes" doc:"How much of that is counted. Only with ?top= can it be less; ask again for more."`
	Approximate bool      `json:"approximate" doc:"Only with ?top=: there are thousands of hosts or types, and their counts may be too low."`
	Seeds       []SeedRow `json:"seeds"`
	Statuses    []Row     `json:"statuses"`
	Errors      []Entry   `json:"latest_errors"`
}

func headOf(c Crawl, total Counts) ReportHead {
	if c.Skips == nil {
		c.Skips = map[crawl.Skip]int64{}
	}
	total.Failed += c.Skips[crawl.FailExcluded]
	return ReportHead{c.ID, c.Skips, total}
}

func (t *tally) totals(c Crawl, version, read int64) ReportTotals {
	return ReportTotals{
		Version: version, ReadBytes: read, Approximate: t.pruned,
		Seeds: t.seedRows(c.Seeds), Statuses: t.statuses.busiestFirst(), Errors: newestFirst(t.errors, keptErrors),
	}
}

// Summary returns a report with only the busiest rows of each table. It costs no
// more than reading what the archive has gained, so it can be polled. If giveUp
// delivers first, it returns what has been counted, and the reading goes on.
func (e *Exporter) Summary(ctx context.Context, c Crawl, top int, giveUp <-chan time.Time) (Report, error) {
	cat, release := e.catalog(c)
	defer release()
	for waiting := true; waiting && cat.position().offset < c.Version; {
		reading, err := e.cache.build(key{crawl: c.ID, kind: "reading"}, c.Tenant, func(ctx context.Context, _ *fileSet) (any, error) {
			cat, release := e.catalog(c)
			defer release()
			return nil, cat.advance(e.newJob(ctx, c), e.builds, c.Version)
		})
		if err != nil {
			return Report{}, err
		}
		select {
		case <-reading.done:
			err = reading.err
		case <-giveUp:
			waiting = false
		case <-ctx.Done():
			err = ctx.Err()
		}
		if e.cache.release(reading); err != nil {
			return Report{}, err
		}
	}
	cat.mu.Lock()
	defer cat.mu.Unlock()
	t, read := cat.tally, cat.head.offset
	r := Report{headOf(c, t.total), t.totals(c, max(c.Version, read), read), first(t.types.busiestFirst(), top), first(t.hosts.busiestFirst(), top)}
	slices.SortStableFunc(r.Seeds, func(a, b SeedRow) int { return busier(a.Row, b.Row) })
	r.Seeds, r.Statuses, r.Errors = first(r.Seeds, top), first(r.Statuses, top), first(r.Errors, top)
	return r, nil
}

func first[T any](list []T, n int) []T { return list[:min(len(list), n)] }

// openReport returns the start of a whole report's JSON, which makeReport continues.
func openReport(c Crawl, total Counts) ([]byte, error) {
	head, err := json.Marshal(headOf(c, total))
	if err != nil {
		return nil, err
	}
	return append(head[:len(head)-1], ','), nil
}

// makeReport writes exact totals, with hosts and types by name. Whenever either
// table fills, its rows go to a sorter, which brings each name's together again.
func (p *product) makeReport(j *job, entries iter.Seq2[*Entry, error], files *fileSet) error {
	t := newTally(j.sizes.tableRows)
	types, hosts := &sorter{job: j, files: files}, &sorter{job: j, files: files}
	spillBeyond := func(rows int) error {
		if err := spillRows(t.types, rows, types); err != nil {
			return err
		}
		return spillRows(t.hosts, rows, hosts)
	}
	for e, err := range entries {
		if err == nil {
			t.add(e)
			err = spillBeyond(t.maxRows)
		}
		if err != nil {
			return err
		}
	}
	if err := spillBeyond(0); err != nil {
		return err
	}
	totals, err := json.Marshal(t.totals(j.crawl, p.at.offset, p.at.offset))
	if err != nil {
		return err
	}
	out := &spill{files: files}
	w := bufio.NewWriter(out) // Its errors stick.
	w.Write(totals[1 : len(totals)-1])
	if err := writeRows(w, "mime_types", types); err != nil {
		return err
	}
	if err := writeRows(w, "hosts", hosts); err != nil {
		return err
	}
	w.WriteString("}\n")
	err = w.Flush()
	p.body, p.sum, p.total = []piece{out.piece(out.size)}, out.sum, t.total
	return err
}

func spillRows(t table, beyond int, to *sorter) error {
	if len(t) <= beyond {
		return nil
	}
	var line []byte
	for name, c := range t {
		line = fmt.Appendf(line[:0], "%s %d %d %d %d %d", name, c.Saved, c.Errors, c.Failed, c.Robots, c.Bytes)
		if err := to.add(line); err != nil {
			return err
		}
	}
	clear(t)
	return nil
}

func parseRow(line string) Row {
	f := strings.Split(line, " ")
	return Row{f[0], Counts{number(f[1]), number(f[2]), number(f[3]), number(f[4]), number(f[5])}}
}

// writeRows writes a member of a JSON object, with one row to a line.
func writeRows(w *bufio.Writer, name string, sorted *sorter) error {
	fmt.Fprintf(w, ",\n%q:[", name)
	var sum *Row
	write := func(after string) error {
		row, err := json.Marshal(sum)
		if err == nil {
			_, err = fmt.Fprintf(w, "\n%s%s", row, after)
		}
		return err
	}
	err := sorted.each(func(line []byte) (err error) {
		row := parseRow(string(line))
		if sum != nil && sum.Name == row.Name {
			sum.add(row.Counts)
			return nil
		}
		if sum != nil {
			err = write(",")
		}
		sum = &row
		return err
	})
	if err == nil && sum != nil {
		err = write("")
	}
	w.WriteByte(']')
	return err
}
