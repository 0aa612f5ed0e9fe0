package export

import (
	"context"
	"errors"
	"slices"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/archive/index"
)

// A Namer gives the filename by which a lookup's client can ask for a record of some crawl.
type Namer func(crawl string, record *index.Entry) string

// WARCName is the Namer of the CDXJ.
func WARCName(crawl string, _ *index.Entry) string { return warcName(Crawl{ID: crawl}) }

// A lookup is one query of a crawl's index.
type lookup struct {
	cdx.Selection
	name  Namer
	exact bool // its lines have their exact timestamps
}

// Lookup returns the lines of a crawl's latest CDXJ that a query asks for, and of those of its Earlier crawls.
// If the crawl has Originals, the embeds that it has left to other crawls are among them.
// After an exact match that is a revisit comes the line of its original, from the CDXJ of the crawl that has that.
func (e *Exporter) Lookup(ctx context.Context, c Crawl, q cdx.Query, name Namer) ([]byte, error) {
	l := &lookup{cdx.Selection{Query: q}, name, c.Exact}
	if c.Originals != nil {
		if err := (job{Exporter: e, ctx: ctx, crawl: c}).lookUpEmbeds(l); err != nil {
			return nil, err
		}
		c.Originals = nil
	}
	if q.IsExact() && len(c.Earlier) == 0 {
		err := e.lookUpExactly(ctx, c, l)
		return l.Text(), err
	}
	j, err := e.newJob(ctx, c, c.Version, nil)
	if err == nil {
		err = j.scan(l)
	}
	return l.Text(), err
}

// lookUpEmbeds adds the lines of the embeds that a crawl has left to others. Each names the crawl that has its record.
func (j job) lookUpEmbeds(l *lookup) error {
	embeds, err := j.borrowEmbeds(j.crawl.Needs, j.crawl.Version, nil)
	if embeds == nil {
		return err
	}
	from, until := l.Query.Keys()
	for row := range index.Each(index.From(embeds.borrowed, from)) {
		if row.Key >= until {
			break
		}
		e := index.Decode(row.Value)
		original := originalOf(e)
		if err := j.compute(func() {
			l.Keep(cdx.Capture{Line: l.line(e.Payload("").Crawl, original), Time: original.Time, Offset: original.Offset})
		}); err != nil {
			return err
		}
	}
	return nil
}

// lookUpExactly need not sort the unsealed entries of a running crawl, unless the URL has very many.
func (e *Exporter) lookUpExactly(ctx context.Context, c Crawl, l *lookup) error {
	view, err := e.views.open(ctx, c.Tenant, func() (*archive.View, error) { return e.index.Latest(ctx, c.Source) })
	if err != nil {
		return err
	}
	doubts, err := view.Doubts(ctx)
	if err != nil {
		return err
	}
	entries, err := view.Lookup(ctx, l.Query.URL)
	if errors.Is(err, archive.ErrCommonKey) || l.Query.HasFilters() { // Either can take long.
		return job{Exporter: e, ctx: ctx, crawl: c, view: view, parts: []crawlPart{{Crawl: c, view: view, doubts: doubts}}}.scan(l)
	}
	for _, entry := range entries {
		if !doubts.Cover(&entry) {
			l.add(c.ID, entry)
		}
	}
	return err
}

// rowsPerTurn is small, since a client's filters can make each row take milliseconds.
const rowsPerTurn = 8

// scan goes through the rows that a query covers, in the tenant's turns.
func (j job) scan(l *lookup) error {
	from, until := l.Query.Keys()
	more := true
	take := func(rows []index.Row) {
		for i := 0; more && i < len(rows); i++ {
			e := index.Decode(rows[i].Value)
			more = rows[i].Key < until && (j.isInDoubt(&e) || l.add(j.unshift(e)))
		}
	}
	for rows, err := range j.rows(from) {
		if err != nil {
			return err
		}
		for some := range slices.Chunk(rows, rowsPerTurn) {
			if err := j.compute(func() { take(some) }); err != nil || !more {
				return err
			}
		}
	}
	return nil
}

// add reports whether later entries may be in the answer too.
func (l *lookup) add(crawl string, e index.Entry) bool {
	if e.Failure != "" {
		return true
	}
	c := cdx.Capture{Line: l.line(crawl, e), Time: e.Time, Offset: e.Offset}
	if e.IsRevisit() && l.Query.IsExact() { // A replay tool asks in this way for the original.
		c.Original = l.line(e.Payload(crawl).Crawl, originalOf(e))
	}
	return l.Add(c)
}

func (l *lookup) line(crawl string, e index.Entry) string {
	if l.exact {
		return CDXJLine(e.URLKey(), &e, l.name(crawl, &e))
	}
	return string(appendCDXJ(nil, e.URLKey(), &e, l.name(crawl, &e)))
}
