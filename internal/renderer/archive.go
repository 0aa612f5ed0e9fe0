package renderer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// A crawlArchive is what one crawl had committed when a task got its latest job. It is browser.Archive.
type crawlArchive struct {
	*Renderer
	job        *wire.RenderJob
	collection *borrowed  // nil unless the crawl has OnlyNew
	passed     *oldCrawls // nil unless a retry only passes through the page

	reading   sync.Mutex
	reader    *archive.Reader
	originals *archive.Records
	readBytes int64        // since that job
	size      atomic.Int64 // of the reader

	locating sync.Mutex
	least    int64 // bytes that the job has promised
	manifest archive.Manifest
	located  time.Time
}

func (r *Renderer) openArchive(ctx context.Context, job *wire.RenderJob) (a *crawlArchive, err error) {
	a = &crawlArchive{Renderer: r, job: job, originals: archive.NewRecords(ctx, r.parts.Store, r.coordinators.Archive)}
	return a, a.catchUp(ctx, job.ArchiveBytes)
}

// catchUp has the archive show at least so many bytes.
func (a *crawlArchive) catchUp(ctx context.Context, bytes int64) error {
	a.reading.Lock()
	defer a.reading.Unlock()
	if a.readBytes = 0; a.reader != nil && a.least >= bytes {
		return nil
	}
	a.locating.Lock()
	a.least, a.located = bytes, time.Time{}
	a.locating.Unlock()
	reader, err := archive.Open(ctx, a.parts.Store, a.locate)
	if err != nil {
		return err
	}
	a.close()
	a.reader = reader
	a.size.Store(reader.Size())
	return nil
}

func (a *crawlArchive) close() {
	if a.reader != nil {
		a.reader.Close()
	}
}

// locate is an archive.Source that spares the coordinators a call for each URL. Readers
// that find a pack collected go on asking for longer than it keeps an answer.
func (a *crawlArchive) locate(ctx context.Context) (archive.Manifest, error) {
	a.locating.Lock()
	defer a.locating.Unlock()
	for began := time.Now(); time.Since(a.located) > timing.SilentAfter; {
		m, err := a.coordinators.Archive(a.job.Crawl)(ctx)
		switch {
		case err != nil:
			return a.manifest, err
		case m.Head.GetPosition().GetArchiveBytes() >= a.least:
			a.manifest, a.located = m, time.Now()
		case time.Since(began) > timing.SilentAfter || !wait.Sleep(ctx, timing.ClockMargin/3):
			return a.manifest, errors.New("the store has not witnessed the crawl's latest commit")
		}
	}
	return a.manifest, nil
}

// find returns the entry of a response, or else browser.ErrMissing or browser.ErrRefused.
func (a *crawlArchive) find(ctx context.Context, name string) (c collection.Capture, err error) {
	var found bool
	c.Crawl = a.job.Crawl
	if c.Entry, found, err = a.index.Find(ctx, a.locate, name); err == nil && (!found || c.End() > a.size.Load()) {
		if c, err = a.passed.findSaved(ctx, name); errors.Is(err, browser.ErrMissing) {
			c, err = a.collection.find(ctx, name)
		}
	}
	if err == nil && c.Failure != "" {
		err = browser.ErrRefused
	} else if err == nil && c.Payload(c.Crawl).Length > browser.MaxRecordBytes { // It is most likely a video.
		err = browser.ErrTooLarge
	}
	return c, err
}

// lacking returns those of the URLs that are neither saved nor given up.
func (a *crawlArchive) lacking(ctx context.Context, urls []string) (missing []string, _ error) {
	for _, url := range urls {
		if _, err := a.find(ctx, url); errors.Is(err, browser.ErrMissing) {
			missing = append(missing, url)
		} else if err != nil && !errors.Is(err, browser.ErrRefused) {
			return nil, err
		}
	}
	return missing, nil
}

// wrong returns those of the URLs that have been tried, and have gone wrong.
func (a *crawlArchive) wrong(ctx context.Context, urls []string) (wrong []string, _ error) {
	for _, url := range urls {
		switch e, err := a.find(ctx, url); {
		case errors.Is(err, browser.ErrMissing):
		case err != nil && !errors.Is(err, browser.ErrRefused):
			return nil, err
		case e.NeedsRetry():
			wrong = append(wrong, url)
		}
	}
	return wrong, nil
}

// A record is a response as it is stored. A crawl has only one for each URL, so it can be cached.
type record struct {
	data     []byte
	original []byte // if it is a revisit
	captured time.Time
}

type recordKey struct{ crawl, url string }

func (r record) response() (io.Reader, error) {
	if r.original == nil {
		return warc.Block(bytes.NewReader(r.data))
	}
	return warc.Revisited(bytes.NewReader(r.data), bytes.NewReader(r.original))
}

func (a *crawlArchive) record(ctx context.Context, url string) (record, error) {
	key := recordKey{a.job.Crawl, url}
	if r, ok := a.records.Get(key).(record); ok {
		return r, nil
	}
	e, err := a.find(ctx, url)
	if err != nil {
		return record{}, err
	}
	if e.Crawl != a.job.Crawl { // Whether the collection's will do differs between pages, and each must note what it needs.
		key = recordKey{e.Crawl, url}
		if r, ok := a.records.Get(key).(record); ok {
			return r, nil
		}
	}
	a.reading.Lock()
	defer a.reading.Unlock()
	// A page may name thousands of large files, and the browser takes no more than this of them anyway.
	if a.readBytes > 2*cacheBytes {
		return record{}, browser.ErrTooLarge
	}
	a.readBytes += e.Payload(a.job.Crawl).Length
	r := record{data: make([]byte, e.Length), captured: e.Time}
	if e.Crawl != a.job.Crawl {
		err = a.originals.Read(r.data, e.Place(e.Crawl), 0)
	} else if _, err = a.reader.Seek(e.Offset, io.SeekStart); err == nil {
		_, err = io.ReadFull(a.reader, r.data)
	}
	if original := e.Payload(a.job.Crawl); err == nil && e.IsRevisit() {
		r.original = make([]byte, original.Length)
		err = a.originals.Read(r.original, original, 0)
	}
	if errors.Is(err, store.ErrNotFound) { // The reader has asked for seconds where it lies now, so it is lost.
		err = fmt.Errorf("%w: %w", pack.ErrDamaged, err)
	}
	if err != nil {
		return record{}, fmt.Errorf("read %s: %w", url, err)
	}
	a.records.Put(key, r, int64(len(r.data)+len(r.original)+len(url)))
	return r, nil
}

// Open returns the HTTP response in a URL's record.
func (a *crawlArchive) Open(ctx context.Context, url string) (io.ReadCloser, error) {
	r, err := a.record(ctx, url)
	if err != nil {
		return nil, err
	}
	response, err := r.response()
	return io.NopCloser(response), err
}
