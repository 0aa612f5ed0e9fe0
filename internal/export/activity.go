package export

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/harborlight/fairshare/internal/weburl"
)

const (
	keptEntries = 500
	// tailInterval bounds what watching a crawl costs, however many watch it.
	tailInterval = 2 * time.Second
	// maxTailWorkBytes may be copied and inflated before a tail is given up.
	maxTailWorkBytes = 64 << 20
)

// Activity is what a crawl has done lately. It comes from the end of the archive
// alone, so of a fast crawl it is a sample.
type Activity struct {
	Entries []Entry `json:"entries" doc:"The latest lines of the log, newest first."`
	Errors  []Entry `json:"errors" doc:"The latest failures, and statuses of 400 or more."`
	Hosts   []Row   `json:"hosts" doc:"The busiest among the latest 500 entries."`
}

// A tail remembers what has been seen at the end of an archive.
type tail struct {
	lock            chan struct{}
	offset          int64
	read            time.Time
	entries, errors []Entry // oldest first
}

// Activity returns up to limit of each kind of news. Its cost does not depend on
// the size of the crawl.
func (e *Exporter) Activity(ctx context.Context, c Crawl, limit int) (Activity, error) {
	it := e.cache.hold(key{crawl: c.ID, kind: "tail"}, c.Tenant, func(*fileSet) any { return &tail{lock: make(chan struct{}, 1)} })
	defer e.cache.release(it)
	t := it.value.(*tail)
	if err := take(ctx, t.lock); err != nil {
		return Activity{}, err
	}
	defer func() { <-t.lock }()
	if t.offset < c.Version && (c.Ended || time.Since(t.read) >= tailInterval) {
		j := e.newJob(ctx, c)
		if err := j.behind(e.tails, func() error { return t.update(j) }); err != nil {
			return Activity{}, err
		}
	}
	hosts := table{}
	for _, entry := range t.entries {
		if !entry.isRobots() {
			hosts.add(weburl.Host(entry.URL), countsOf(&entry))
		}
	}
	return Activity{newestFirst(t.entries, limit), newestFirst(t.errors, limit), first(hosts.busiestFirst(), limit)}, nil
}

func (t *tail) update(j *job) error {
	from, to := max(t.offset, j.crawl.Version-j.sizes.tailBytes), j.crawl.Version
	source, err := openSource(j, from, to)
	if err != nil {
		return err
	}
	defer source.Close()
	data := make([]byte, to-from)
	if _, err := io.ReadFull(source, data); err != nil {
		return err
	}
	entries := lastRecords(j, data, from)
	if err := j.ctx.Err(); err != nil {
		return err
	}
	for _, e := range entries {
		if t.entries = appendLatest(t.entries, e, keptEntries); e.isError() {
			t.errors = appendLatest(t.errors, e, keptErrors)
		}
	}
	t.offset, t.read = to, time.Now()
	return nil
}

// lastRecords returns the entries in data, which ends with a record but may begin
// inside one. A body that does not compress lies in the archive as it is, and may
// be a WARC itself, so only an unbroken chain of records up to the end is believed.
// A forged one cannot join the true one: the checksum between covers a random id.
func lastRecords(j *job, data []byte, offset int64) (chain []Entry) {
	var s *scanner
	var tries int64 // each fills the scanner's buffer
	spent := func() bool { return s.plain.n+tries*int64(s.input.Size()) > maxTailWorkBytes }
	s = newScanner(j.crawl.Seeds, func() error {
		if spent() {
			return errors.New("too much work")
		}
		return j.yield()
	})
	for at := 0; !spent() && j.ctx.Err() == nil; at++ {
		skip := bytes.Index(data[at:], []byte("\x1f\x8b\x08"))
		if skip < 0 {
			break
		}
		at, tries = at+skip, tries+1
		s.reset(bytes.NewReader(data[at:]), offset+int64(at))
		for chain = chain[:0]; at < len(data); at = int(s.offset() - offset) {
			e, err := s.next()
			if err != nil {
				break
			}
			if e != nil {
				chain = append(chain, *e)
			}
		}
		if at == len(data) {
			return chain
		}
	}
	return nil
}
