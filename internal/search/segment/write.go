package segment

import (
	"context"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/web/pagetext"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Maker does one wire.SearchJob. What it returns counts only once the ledger has taken it.
type Maker struct {
	Store    store.Store
	Index    *archive.Index
	Archives func(crawl string) archive.Source

	// Compute runs a piece of work for the CPU when its turn has come. It is called from several goroutines.
	// Work that may take long calls pause every few milliseconds, which lets others have their turns.
	Compute func(work func(pause func()))
	// Hold is told how much memory the job holds, and reports whether the job may take more.
	Hold func(bytes int64) bool

	// Text finds that of a page in its HTTP response. It may panic.
	Text func(response io.Reader) string
	// Title does the same for an imported revisit, whose entry has none.
	Title func(url string, response io.Reader) string
	// Apart, unless it is nil, finds both for any page of a careful job, as PDF does. So no page can end this process.
	Apart func(ctx context.Context, response io.Reader) (pagetext.Page, error)
	// PDF finds both for a PDF. It waits for another process, so it is called outside Compute. Its error is not the PDF's fault.
	PDF func(ctx context.Context, response io.Reader) (pagetext.Page, error)
	// Announce is for a careful job. It is called with each page's offset before the page is read, and with -1 after the last.
	Announce func(offset int64) error
}

// Do stores the segment that a job asks for. It returns nil for a merge that leaves nothing.
func (m Maker) Do(ctx context.Context, job *wire.SearchJob) (*wire.Segment, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if job.Portion == nil {
		return m.merge(ctx, job)
	}
	return m.makeAroundDamage(ctx, job)
}

func (m Maker) briefly(work func()) { m.Compute(func(func()) { work() }) }

// contents are the rows of a segment, apart from its cards and pages. Each kind is read once, in the order of the fields.
type contents struct {
	portions                                         []*wire.Portion
	keys, versions, captures, texts, places, sources index.Rows
	words                                            []index.Rows
}

func (m Maker) write(ctx context.Context, job *wire.SearchJob, c contents) (*wire.Segment, error) {
	var portions []index.Row
	for number, portion := range c.portions {
		portions = append(portions, index.Row{Key: index.NumberKey(portionRows, int64(number)), Value: encode(portion)})
	}
	cards, pages := new(Cards), Pages{}
	versions := convert(c.versions, func(row index.Row) (index.Row, bool) {
		v := decode[wire.PageVersion](row.Value)
		pages = append(pages, Page{PageID(v.Url), len(pages)})
		cards.addVersion(v.Id, Kind(v.Kind))
		return row, true
	})
	captures := convert(c.captures, func(row index.Row) (index.Row, bool) {
		cards.addCapture(int(index.Number(row.Key)), numberIn(row.Value), millisIn(row.Key))
		return row, true
	})
	objects := &countingStore{Store: m.Store}
	sources := append([]index.Rows{index.From(portions, portionRows), c.keys, versions, captures, cards.rows, c.texts, c.places, c.sources, pages.rows}, c.words...)
	root, err := index.NewWriter(ctx, objects, job.Name, m.briefly).Write(sources...)
	if err != nil {
		return nil, err
	}
	return &wire.Segment{
		Name: job.Name, Root: root, Tenant: job.Tenant, Bytes: objects.bytes,
		Versions: int64(len(cards.IDs)), Captures: int64(len(cards.millis)), Made: time.Now().UnixNano(),
		ReadWhole: !slices.ContainsFunc(job.Merge, func(in *wire.SearchJob_Input) bool { return !in.Segment.ReadWhole }),
	}, nil
}

// encode takes messages whose strings are valid UTF-8.
func encode(m proto.Message) string {
	data, _ := proto.Marshal(m)
	return string(data)
}

// convert passes each row through a function, which may drop it.
func convert(rows index.Rows, change func(index.Row) (_ index.Row, keep bool)) index.Rows {
	return func(yield func([]index.Row, error) bool) {
		for some, err := range rows {
			kept := make([]index.Row, 0, len(some))
			for _, row := range some {
				if row, keep := change(row); keep {
					kept = append(kept, row)
				}
			}
			if !yield(kept, err) {
				return
			}
		}
	}
}

// A countingStore adds up what one goroutine has stored.
type countingStore struct {
	store.Store
	bytes int64
}

func (s *countingStore) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	err := s.Store.Put(ctx, name, data, size)
	if err == nil {
		s.bytes += size
	}
	return err
}
