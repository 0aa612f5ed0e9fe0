package export

// A collection's WACZ is made by the same code as a crawl's. To that code it is a crawl with no records but a warcinfo,
// which has borrowed each capture as embeds.go does. So the records lie in the order of the index by URL, and every
// list is one pass through the collection's index. plan.go first finds what the chosen captures need besides.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Selection is the captures of a collection that one download is asked for.
type Selection struct {
	Record   *wire.CollectionRecord
	Captures *collection.Reader // that nobody has used yet
	Archives func(crawl string) archive.Source
	index.Extent
	Edition string // empty for the latest: see edition.go

	// Shows says whether a capture may be in the download at all. Hiding differs whenever its answers may.
	Shows  func(context.Context, *collection.Capture) (bool, error)
	Hiding string
	// Search finds what the response from a URL embeds or redirects to, the files that it links to, and whether it has scripts.
	Search func(url string, response []byte, limit int) (embeds, files []string, hasScripts bool)
}

// selected is a Selection of the crawls of one edition.
type selected struct {
	Selection
	members map[string]*wire.Member
	numbers map[string]uint64 // by member: see numberOf
	plan    *plan
	info    []byte // the first record
}

// OpenCollection returns the WACZ of a selection. It fails with *Pending if giveUp delivers first. The Output is bound to ctx.
func (e *Exporter) OpenCollection(ctx context.Context, s Selection, giveUp <-chan time.Time) (*Output, error) {
	ed, err := e.freeze(ctx, s.Captures, s.Edition, s.Hiding)
	if err != nil {
		return nil, err
	}
	own := selected{Selection: s, members: ed.members, numbers: map[string]uint64{}}
	for id := range ed.members {
		sum := sha256.Sum256([]byte(id))
		own.numbers[id] = binary.BigEndian.Uint64(sum[:])
	}
	state := fmt.Sprintf("%#v %d %d %s", s.Site, s.From, s.Until, ed)
	j := job{Exporter: e, ctx: ctx, edition: ed.String(), crawl: Crawl{Tenant: s.Record.Tenant, Created: time.Unix(0, s.Record.Created), Originals: s.Archives}}
	b, release, err := e.build(layoutKey{s.Record.Id, "plan", state}, j, own.makePlan)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := b.await(ctx, giveUp, 0); err != nil {
		return nil, naming(j.edition, err)
	}
	// The tag goes by the captures, so that a download can be continued although other sites have been crawled since.
	planned := own
	planned.plan = b.pieces[0].plan
	tag := fmt.Sprintf("%x-%08x", planned.plan.digest, e.release)
	j.selected, j.crawl.ID = &planned, fmt.Sprintf("%s-%.4x", s.Record.Name, planned.plan.digest)
	planned.info = warc.SelectionInfo(s.Record.Name, warcName(j.crawl), j.crawl.Created, planned.plan.signedIn)
	j.parts = []crawlPart{{Crawl: j.crawl, view: &archive.View{Version: int64(len(planned.info))}}}
	return &Output{Tag: tag, AsOf: j.edition, job: j, format: FormatWACZ, stop: func() {}, release: func() {}}, nil
}

// numberOf names a record. The crawls' numbers are random, and so lie much further apart than any offsets.
func (s *selected) numberOf(c *collection.Capture) uint64 {
	return s.numbers[c.Crawl] + uint64(c.Offset)
}

// shown is the filter of every lookup.
func (s *selected) shown(ctx context.Context) collection.Filter {
	return func(c *collection.Capture) (bool, error) {
		if s.members[c.Crawl] == nil {
			return false, nil
		}
		return s.Shows(ctx, c)
	}
}

func (s *selected) isChosen(c *collection.Capture) bool {
	return s.HasTime(c.Time) && s.Site.Has(c.URL)
}

// each calls see with those of some captures that are wanted and shown, until see reports false.
func (s *selected) each(ctx context.Context, captures iter.Seq2[collection.Capture, error], wanted func(*collection.Capture) bool, see func(*collection.Capture) (bool, error)) error {
	shown := s.shown(ctx)
	for c, err := range captures {
		more := err == nil && wanted(&c)
		if more {
			more, err = shown(&c)
		}
		if !more && err == nil {
			continue
		} else if err == nil {
			more, err = see(&c)
		}
		if !more || err != nil {
			return err
		}
	}
	if s.Captures.HasPassedOver() {
		return collection.ErrPassedOver
	}
	return nil
}

// scan yields the captures whose keys have one of some beginnings, from a key on.
func (s *selected) scan(ctx context.Context, beginnings []string, from string) iter.Seq2[collection.Capture, error] {
	return func(yield func(collection.Capture, error) bool) {
		from := from
		for _, beginning := range slices.Sorted(slices.Values(beginnings)) {
			until := beginning + "\xff"
			if until <= from {
				continue
			}
			for c, err := range s.Captures.Scan(ctx, max(from, beginning), until, false) {
				if !yield(c, err) || err != nil {
					return
				}
			}
			from = until
		}
	}
}

// rows is job.rows. Those of the kind ByOffset are only the pages, newest first.
func (s *selected) rows(j job, from string) index.Rows {
	return func(yield func([]index.Row, error) bool) {
		list := s.eachPage
		if from[:1] == index.ByURL {
			list = s.eachURL
		}
		wanted := true
		err := list(j, from, func(rows []index.Row) bool {
			wanted = yield(rows, nil)
			return wanted
		})
		if err != nil && wanted {
			yield(nil, err)
		}
	}
}

func (s *selected) eachPage(j job, from string, see func([]index.Row) bool) error {
	return s.each(j.ctx, s.Captures.ScanPages(j.ctx, from[len(index.ByOffset):]), s.isChosen, func(c *collection.Capture) (bool, error) {
		c.Offset = int64(s.numberOf(c) & math.MaxInt64) // It is the page's id.
		return see([]index.Row{{Key: index.ByOffset + c.Key, Value: string(c.Append(nil))}}), nil
	})
}

// urlOf returns the key of the kind ByURL without its timestamp.
func urlOf(key string) string { return key[:strings.IndexByte(key, ' ')+1] }

// eachURL shows the rows of one URL at a time, since their originals come before them and must come only once.
func (s *selected) eachURL(j job, from string, see func([]index.Row) bool) error {
	start := cmp.Or(urlOf(from), from)
	unlisted := s.plan.unlisted[sort.Search(len(s.plan.unlisted), func(i int) bool { return s.plan.unlisted[i].Key >= start }):]
	var same []collection.Capture
	held, heldBytes, wanted := j.newHolding(), 0, true
	defer held.release()
	flush := func() {
		rows := slices.DeleteFunc(borrowAll(same), func(row index.Row) bool { return row.Key < from })
		same, heldBytes, wanted = same[:0], 0, wanted && (len(rows) == 0 || see(rows))
	}
	add := func(c *collection.Capture) {
		if len(same) > 0 && urlOf(same[0].Key) != urlOf(c.Key) {
			flush()
		}
		same, heldBytes = append(same, *c), heldBytes+captureBytes(c)
	}
	isTaken := func(c *collection.Capture) bool {
		_, isNeeded := slices.BinarySearch(s.plan.needed, s.numberOf(c))
		return isNeeded || s.isChosen(c)
	}
	err := s.each(j.ctx, s.scan(j.ctx, s.plan.beginnings, start), isTaken, func(c *collection.Capture) (bool, error) {
		for ; len(unlisted) > 0 && unlisted[0].Key <= c.Key; unlisted = unlisted[1:] {
			add(&unlisted[0])
		}
		add(c)
		return wanted, held.set(heldBytes)
	})
	if err != nil {
		return err
	}
	for i := 0; wanted && i < len(unlisted); i++ {
		add(&unlisted[i])
	}
	flush()
	return nil
}

// captureBytes is about what a capture holds, together with its rows.
func captureBytes(c *collection.Capture) int { return 800 + 3*len(c.Key) }

// isBad reports whether replay would rather show a better capture, as it does for a style sheet that a retry has saved.
func isBad(e *index.Entry) bool { return e.NeedsRetry() || e.IsError() && mayBeEmbedded(e) }

// borrowAll returns the sorted rows of one URL's captures and of their originals, with each record once.
// A replay tool takes the capture that is nearest in time, so a bad capture gets no line in the index where our own replay would show a good one.
func borrowAll(captures []collection.Capture) []index.Row {
	if len(captures) == 1 && !captures[0].IsRevisit() {
		return []index.Row{borrow(captures[0].Key, captures[0].Entry, captures[0].Place(captures[0].Crawl))}
	}
	type record struct {
		crawl  string
		offset int64
	}
	rows, lastGood := map[record]index.Row{}, map[string]time.Time{}
	for _, c := range captures {
		if p := c.Payload(c.Crawl); c.IsRevisit() {
			original := originalOf(c.Entry)
			row := borrow(urlOf(c.Key)+p.Time.Format(index.TimeLayout), original, p)
			if other, repeated := rows[record{p.Crawl, p.Offset}]; !repeated || row.Value < other.Value { // The captures of one second come in any order.
				rows[record{p.Crawl, p.Offset}] = row
			}
		}
		if !isBad(&c.Entry) && c.Time.After(lastGood[c.Name()]) {
			lastGood[c.Name()] = c.Time
		}
	}
	for _, c := range captures {
		own := record{c.Crawl, c.Offset}
		good, hasGood := lastGood[c.Name()]
		if _, isOriginal := rows[own]; !isOriginal && isBad(&c.Entry) && (good.After(c.Time) || hasGood && c.NeedsRetry()) {
			c.Failure = "replaced"
		}
		rows[own] = borrow(c.Key, c.Entry, c.Place(c.Crawl))
	}
	return slices.SortedFunc(maps.Values(rows), compareRows)
}

// borrow returns the row that has a record put among the originals, and listed as an entry describes it.
func borrow(key string, e index.Entry, record index.Place) index.Row {
	if e.IsRevisit() {
		e.Kind = index.KindRevisit
	}
	e.Offset, e.Length, e.Trailing, e.Original = 0, 0, 0, record.String()
	return index.Row{Key: key, Value: string(e.Append(make([]byte, 0, 256)))}
}
