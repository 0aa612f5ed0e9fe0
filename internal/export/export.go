// Package export derives from a crawl's archive what archivists and their tools
// want besides: a crawl log, a CDXJ index, a WACZ package and a report.
//
// Nothing is prepared while a crawl runs, so a page costs no more to save. The
// first request reads the archive once and writes the crawl log to this node's
// disk; later ones read only what has been added (catalog.go). Each line of the
// log says where its record lies, so everything else is made from the log, with
// an external sort where order matters.
//
// An archive only grows, so its length names a version, and an output is a pure
// function of that version. Any coordinator therefore serves the same bytes for
// it, and all that is kept here is a cache that may vanish at any time (cache.go).
//
// The ledger lives in the same process. Processor time, memory and disk are
// bounded, and tenants take turns at them (pace.go).
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// Errors that callers act on.
var (
	ErrNoVersion = errors.New("the archive has no such version")
	ErrBusy      = errors.New("this tenant has too many outputs in preparation")
	ErrNoRoom    = errors.New("this coordinator has no disk to spare for the output; its operator can raise --export-disk")
)

// DefaultDiskBytes lets one tenant export 60 million URLs, which take about 11 GiB, with room to spare.
const DefaultDiskBytes = 48 << 30

// Config bounds an Exporter.
type Config struct {
	Dir       string // for files without names, which a crash cannot leave behind; empty: the system's
	DiskBytes int64  // zero: DefaultDiskBytes. One tenant may use half
}

// A Crawl is what the ledger says of one at a moment.
type Crawl struct {
	ID, Tenant string
	Created    time.Time
	Ended      bool
	Seeds      []string
	Skips      map[crawl.Skip]int64
	Version    int64 // the length of what Open yields
	// Open returns the archive at this version or a later one.
	Open func(context.Context) (io.ReadSeekCloser, error)
}

// A Format is a kind of output.
type Format string

// The formats that Open makes.
const (
	FormatLog    Format = "log"
	FormatCDXJ   Format = "cdxj"
	FormatWACZ   Format = "wacz"
	FormatReport Format = "report"
)

// An Exporter is safe for concurrent use.
type Exporter struct {
	cache  *cache
	pacer  *pacer
	builds *doors
	tails  *doors
	sizes  sizes
}

// sizes are fixed but for tests, which shrink them to reach every path with little data.
type sizes struct {
	stepBytes int64 // of the archive, read before others get a turn
	sortBytes int   // sorted in memory
	fanIn     int   // sorted runs merged at once
	tableRows int   // hosts, and MIME types, counted in memory
	mainPages int   // in a WACZ's first list of pages, besides the seeds
	tailBytes int64 // at the archive's end, read for a crawl's activity
}

// New returns an Exporter, which must be closed.
func New(cfg Config) *Exporter {
	return &Exporter{
		cache: newCache(cfg.Dir, cmp.Or(cfg.DiskBytes, DefaultDiskBytes)),
		pacer: newPacer(runtime.GOMAXPROCS(0)),
		// A build holds up to about 30 MiB, and a tail 10.
		builds: newDoors(3, 12),
		tails:  newDoors(2, 8),
		sizes:  sizes{stepBytes: 128 << 20, sortBytes: 16 << 20, fanIn: 48, tableRows: 4096, mainPages: 10_000, tailBytes: 2 << 20},
	}
}

// Close stops all work and frees the disk.
func (e *Exporter) Close() { e.cache.close() }

// Pending is the error of an output that is still being made. The work goes on
// for as long as somebody asks again within a minute.
type Pending struct {
	Version   int64 `json:"version" doc:"Ask again with this as ?version=."`
	ReadBytes int64 `json:"read_bytes" doc:"How much of the archive has been read. Once that is as much as the version, sorting remains."`
}

func (p *Pending) Error() string {
	return fmt.Sprintf("the output is being prepared: %d of %d bytes read", p.ReadBytes, p.Version)
}

// Open returns an output of c as it was at a version. It fails with *Pending if
// giveUp delivers first. The Output is bound to ctx.
func (e *Exporter) Open(ctx context.Context, c Crawl, format Format, version int64, giveUp <-chan time.Time) (*Output, error) {
	if version <= 0 || version > c.Version {
		return nil, ErrNoVersion
	}
	cat, release := e.catalog(c)
	k := key{c.ID, string(format), version}
	if format == FormatLog && cat.position().offset < version {
		// A log's bytes are the catalog's. One that is ready has outlived its own.
		e.cache.dropIf(func(it *item) bool { return it.key == k && it.abandon == nil })
	}
	made, err := e.cache.build(k, c.Tenant, func(ctx context.Context, files *fileSet) (any, error) {
		return e.make(ctx, c, format, version, files)
	})
	if err != nil {
		release()
		return nil, err
	}
	out := &Output{release: func() { e.cache.release(made); release() }}
	select {
	case <-made.done:
		err = made.err
	case <-giveUp:
		err = &Pending{Version: version, ReadBytes: min(version, cat.position().offset)}
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err == nil {
		err = out.assemble(ctx, c, cat, made.value.(*product))
	}
	if err != nil {
		out.Close()
		return nil, err
	}
	return out, nil
}

// catalog returns c's catalog, which stays until it is released.
func (e *Exporter) catalog(c Crawl) (_ *catalog, release func()) {
	it := e.cache.hold(key{crawl: c.ID, kind: "catalog"}, c.Tenant, func(files *fileSet) any { return newCatalog(files, e.sizes) })
	return it.value.(*catalog), func() { e.cache.release(it) }
}

func (e *Exporter) newJob(ctx context.Context, c Crawl) *job {
	return &job{ctx: ctx, crawl: c, pacer: e.pacer, sizes: e.sizes}
}

func (e *Exporter) make(ctx context.Context, c Crawl, format Format, version int64, files *fileSet) (*product, error) {
	cat, release := e.catalog(c)
	defer release()
	j := e.newJob(ctx, c)
	at, err := cat.reach(j, e.builds, version)
	if err != nil {
		return nil, err
	}
	p := &product{format: format, at: at, sum: at.logSum}
	if format == FormatLog {
		return p, nil
	}
	return p, j.behind(e.builds, func() error {
		switch entries := cat.entries(j, at); format {
		case FormatCDXJ:
			return p.makeCDXJ(j, entries, files)
		case FormatWACZ:
			return p.makeWACZ(j, entries, files)
		default:
			return p.makeReport(j, entries, files)
		}
	})
}

// Forget drops what is kept of a crawl that has been deleted.
func (e *Exporter) Forget(id string) { e.cache.forget(id) }
