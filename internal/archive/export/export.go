// Package export puts together from a crawl's index what archivists and their tools
// want besides the WARC: a crawl log, a CDXJ index, a WACZ package and a report.
//
// An archive only grows, so its length names a version, and an output is a pure function
// of that version. Any coordinator therefore serves the same bytes for it. No output is
// kept: its text is made from the index's rows as it is sent, a chunk at a time (text.go).
//
// To serve a range one must know where each chunk lies. That is an output's layout, which
// takes one pass to find, and is small enough to be cached. A large output is sent
// from its beginning without one (output.go).
//
// The ledger lives in the same process. Processor time and memory are
// bounded, and tenants take turns at them (pace.go).
package export

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/fair"
	"github.com/harborlight/fairshare/internal/sys/lru"
)

// ErrBusy refuses an output.
var ErrBusy = errors.New("this tenant has too many outputs in preparation")

const (
	indexCacheBytes  = 128 << 20
	layoutCacheBytes = 32 << 20

	maxBuilds    = 64          // of one tenant, running or waiting
	abandonAfter = time.Minute // a build that nobody asks for any more
)

// A Crawl is what the ledger says of one at a moment.
type Crawl struct {
	ID, Tenant string
	Created    time.Time
	Seeds      []string
	Skips      map[crawl.Skip]int64
	LeftOut    []leftout.HostLinks
	Ended      bool
	URLs       int64          // saved or given up
	Version    int64          // the length of its WARC
	Source     archive.Source // gives that version or a later one

	Retry crawl.Retry

	Retried      bool          // its CDXJ, also in a WACZ, leaves out the records that a retry replaces
	Exact        bool          // the lines of its lookups have their exact timestamps
	Deduplicated bool          // it may have revisits
	OnlyNew      bool          // it may leave embeds to other crawls
	Needs        archive.Needs // what it has left to them so far: see embeds.go
	// Originals, unless it is nil, locates the crawls that have those embeds, and the originals of its revisits.
	// Its WARC, WACZ and CDXJ then have those records too: see originals.go.
	Originals func(crawl string) archive.Source
	// Earlier are the crawls that it retries, oldest first, if those three are to have their records too: see parts.go.
	Earlier []Crawl
	// Collection is nil but for an import, whose revisits have their originals there: see imported.go. It returns nil if it is in none.
	Collection func(context.Context) (*collection.Reader, error)
	// Edition names the crawls of that collection which count, or is empty for all: see edition.go.
	Edition string
	// Streams says that a large output will only be streamed. Resumes is the tag of a download that is being continued, if any.
	Streams bool
	Resumes string
	// Text is needed for FormatText. Unless it is nil, the pages of a WACZ have their text too.
	Text *Text
}

// HasMore reports whether its WARC, WACZ and CDXJ have more than its own records.
func (c Crawl) HasMore() bool { return c.Originals != nil || len(c.Earlier) > 0 }

// Borrows reports whether it may need the records of other crawls to be replayed.
func (c Crawl) Borrows() bool { return c.Deduplicated || c.OnlyNew }

// A Format is a kind of output.
type Format string

// The formats that Open makes.
const (
	FormatWARC   Format = "warc" // only if Crawl.HasMore
	FormatLog    Format = "log"
	FormatCDXJ   Format = "cdxj"
	FormatWACZ   Format = "wacz"
	FormatText   Format = "text"
	FormatReport Format = "report"
)

// An Exporter is safe for concurrent use.
type Exporter struct {
	store    store.Store
	index    *archive.Index
	views    *views
	layouts  *lru.Cache
	pacer    *pacer
	building *fair.Limit
	hashing  *fair.Limit // of whole files
	sizes    sizes
	release  uint32 // a digest of the program, since another may render or compress otherwise

	mu       sync.Mutex
	builds   map[layoutKey]*build
	byTenant map[string]int // how many
}

// sizes are fixed but for tests, which shrink them to reach every path with little data.
type sizes struct {
	chunkBytes int   // of rows, rendered in one turn. A WACZ's index has a block for each
	keptBytes  int   // of a text, up to which its layout holds it whole
	mainPages  int   // in a WACZ's first list of pages
	largeURLs  int64 // an output of more is large,
	largeBytes int64 // unless it is a WACZ, which goes by these

	reviewPages int64 // are read at most for a list of problems
	reviewBytes int   // of memory for its missing files, again for the others, and again for their references
}

// New returns an Exporter.
func New(s store.Store) *Exporter {
	program, _ := debug.ReadBuildInfo()
	return &Exporter{
		store: s, index: archive.NewIndex(s, indexCacheBytes), views: newViews(indexCacheBytes), layouts: lru.New(layoutCacheBytes),
		pacer: newPacer(runtime.GOMAXPROCS(0)), building: fair.NewLimit(3, 12).WithFirsts(), release: crc32.ChecksumIEEE(fmt.Append(nil, program)),
		sizes:   sizes{chunkBytes: 256 << 10, keptBytes: 4 << 20, mainPages: 10_000, largeURLs: 100_000, largeBytes: 256 << 20, reviewPages: 20_000, reviewBytes: 16 << 20},
		hashing: fair.NewLimit(4, 12).WithFirsts(), builds: map[layoutKey]*build{}, byTenant: map[string]int{},
	}
}

// Pending is the error of an output that is still being prepared. The work goes on
// for as long as somebody asks again within a minute.
type Pending struct {
	Version   int64  `json:"version" doc:"Ask again with this as ?version=. A collection has none."`
	AsOf      string `json:"as_of,omitempty" doc:"Ask again with this as ?as_of=, or each crawl that ends in the collection would begin the work anew."`
	ReadBytes int64  `json:"read_bytes" doc:"How much of the archive is indexed. That is all of it, unless it is from an older release."`
}

func (p *Pending) Error() string {
	return fmt.Sprintf("the output is being prepared: %d of %d bytes indexed", p.ReadBytes, p.Version)
}

// A job is one goroutine's work on one version of a crawl.
type job struct {
	*Exporter
	ctx   context.Context
	crawl Crawl
	view  *archive.View // of its own records, which are the last part
	parts []crawlPart
	apart bool // Each part is a file of its own, whose digests are known without reading it.

	embeds   *resolved // nil unless its output has embeds of other crawls
	selected *selected // nil unless it is a collection's
	edition  string    // empty unless the output rests on a collection

	// These are nil but for an import whose output needs its originals.
	collection *collection.Reader
	imported   *collection.Originals
	resolved   *resolved
	state      string // the digest of the edition
	resolving  *build
}

func (e *Exporter) newJob(ctx context.Context, c Crawl, version int64, giveUp <-chan time.Time) (job, error) {
	j := job{Exporter: e, ctx: ctx, crawl: c}
	parts, err := j.openParts(version, giveUp)
	if old, ok := errors.AsType[*archive.Unindexed](err); ok {
		err = &Pending{Version: version, ReadBytes: min(old.Version, version)}
	} else if err == nil {
		j.parts, j.view = parts, parts[len(parts)-1].view
	}
	return j, err
}

// latestJob is for the latest version that is indexed by the time that giveUp delivers.
func (e *Exporter) latestJob(ctx context.Context, c Crawl, giveUp <-chan time.Time) (job, error) {
	j, err := e.newJob(ctx, c, c.Version, giveUp)
	if pending, ok := errors.AsType[*Pending](err); ok {
		return e.newJob(ctx, c, pending.ReadBytes, nil)
	}
	return j, err
}

func (j job) compute(work func()) error { return j.pacer.compute(j.ctx, j.crawl.Tenant, work) }

type layoutKey struct {
	crawl  string
	format Format
	tag    string
}

// A build finds a layout. Its pieces and err may be read once done is closed.
type build struct {
	done   chan struct{}
	pieces []piece
	err    error

	users   int
	abandon *time.Timer // runs while it has no users
}

// await fails with *Pending if giveUp delivers first.
func (b *build) await(ctx context.Context, giveUp <-chan time.Time, version int64) error {
	select {
	case <-b.done:
		return b.err
	case <-giveUp:
		return &Pending{Version: version, ReadBytes: version}
	case <-ctx.Done():
		return ctx.Err()
	}
}

// build returns the layout under a key, or the work on it, which it begins if nobody has. That goes on until a while after release.
func (e *Exporter) build(key layoutKey, j job, layOut func(job) ([]piece, error)) (_ *build, release func(), _ error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if b, ok := e.layouts.Get(key).(*build); ok {
		return b, func() {}, nil
	}
	b := e.builds[key]
	if b == nil {
		if e.byTenant[j.crawl.Tenant] == maxBuilds {
			return nil, nil, ErrBusy
		}
		var cancel context.CancelFunc
		j.ctx, cancel = context.WithCancel(context.WithoutCancel(j.ctx))
		b = &build{done: make(chan struct{}), abandon: time.AfterFunc(abandonAfter, cancel)}
		e.builds[key] = b
		e.byTenant[j.crawl.Tenant]++
		for _, p := range j.parts {
			e.views.hold(j.ctx, j.crawl.Tenant, p.view)
		}
		contain.Go(func() {
			defer cancel()
			e.run(key, b, j, layOut)
		})
	}
	b.users++
	b.abandon.Stop()
	return b, func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		b.users--
		if b.users == 0 && e.builds[key] == b {
			b.abandon.Reset(abandonAfter)
		}
	}, nil
}

func (e *Exporter) run(key layoutKey, b *build, j job, layOut func(job) ([]piece, error)) {
	defer func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.builds, key)
		e.byTenant[j.crawl.Tenant]--
		if b.err == nil {
			e.layouts.Put(key, b, memoryOf(b.pieces))
		}
		close(b.done)
	}()
	b.err = e.building.Do(j.ctx, j.crawl.Tenant, func() (err error) {
		b.pieces, err = contain.Value(func() ([]piece, error) { return layOut(j) })
		return err
	})
}
