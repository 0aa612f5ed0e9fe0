package export

import (
	"bytes"
	"context"
	"crypto/sha1"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/capture"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/warc"
)

// A fixture is an archive that a test writes, and what it knows to be in it.
type fixture struct {
	id, tenant string
	data       bytes.Buffer
	writer     *warc.Writer
	versions   []int64
	hosts      map[string]Counts
	now        time.Time
	readBytes  atomic.Int64
	gate       func(context.Context) error // called before each read
}

func newFixture(id string) *fixture {
	f := &fixture{id: id, tenant: "library", hosts: map[string]Counts{}, now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}
	f.writer = warc.NewWriter(&f.data)
	f.data.Write(warc.Info(id, id+".warc.gz", f.now))
	f.commit()
	return f
}

func (f *fixture) commit() { f.versions = append(f.versions, int64(f.data.Len())) }

func (f *fixture) respond(url, hops, head string, body []byte) {
	f.now = f.now.Add(7 * time.Millisecond)
	var h warc.Header
	h.Begin(warc.TypeRequest, warc.NewID(), f.now)
	h.Add("WARC-Target-URI", url)
	f.writer.Write(&h, []byte("GET / HTTP/1.1\r\n\r\n"))
	h.Begin(warc.TypeResponse, warc.NewID(), f.now)
	h.Add("WARC-Target-URI", url)
	h.AddDigest("WARC-Payload-Digest", sha1.Sum(body))
	h.Add(warc.FieldLease, "p/3")
	h.Add(warc.FieldHops, hops)
	h.AddInt(warc.FieldSeed, 0)
	h.AddInt(warc.FieldDuration, 45)
	f.writer.Write(&h, append([]byte(head), body...))
	check(f.writer.Flush())
	f.commit()
}

func (f *fixture) fail(url string, why crawl.Skip, detail string) {
	from := capture.Provenance{Entry: crawl.Entry{URL: url, Path: "L", Via: "http://seed.test/"}, Lease: "p/3"}
	check(capture.Failure(&f.data, from, why, detail, f.now))
	f.commit()
}

const htmlHead = "HTTP/1.1 200 OK\r\nContent-Type: text/html; charset=utf-8\r\n\r\n"

// grow adds URLs of many hosts, half of them on h0.test. One in ten fails.
func (f *fixture) grow(random *rand.Rand, urls, hosts int) {
	for range urls {
		host := fmt.Sprintf("h%d.test", random.IntN(hosts)*random.IntN(2))
		url, counts := fmt.Sprintf("http://%s/%x", host, random.Uint64()), f.hosts[host]
		if random.IntN(10) == 0 {
			f.fail(url, crawl.FailRobots, "")
			counts.Failed, counts.Robots = counts.Failed+1, counts.Robots+1
		} else {
			body := noise(random, random.IntN(600))
			f.respond(url, "L", htmlHead, body)
			counts.Saved, counts.Bytes = counts.Saved+1, counts.Bytes+int64(len(body))
		}
		f.hosts[host] = counts
	}
}

func noise(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return data
}

// crawl is what the ledger would say now.
func (f *fixture) crawl() Crawl {
	data := f.data.Bytes()
	return Crawl{
		ID: f.id, Tenant: f.tenant, Created: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), Ended: true,
		Seeds: []string{"http://seed.test/"}, Skips: map[crawl.Skip]int64{crawl.SkipScope: 4}, Version: int64(len(data)),
		Open: func(ctx context.Context) (io.ReadSeekCloser, error) {
			return fixtureReader{bytes.NewReader(data), ctx, f}, nil
		},
	}
}

type fixtureReader struct {
	io.ReadSeeker
	ctx context.Context
	*fixture
}

func (r fixtureReader) Read(p []byte) (int, error) {
	if r.gate != nil {
		if err := r.gate(r.ctx); err != nil {
			return 0, err
		}
	}
	n, err := r.ReadSeeker.Read(p)
	r.readBytes.Add(int64(n))
	return n, err
}

func (fixtureReader) Close() error { return nil }

// roomy returns an Exporter with the sizes of production, which never rests.
func roomy(t testing.TB) *Exporter {
	e := New(Config{Dir: t.TempDir()})
	e.pacer = newPacer(4)
	t.Cleanup(e.Close)
	return e
}

// cramped returns an Exporter for which a few thousand URLs are a giant crawl.
func cramped(t testing.TB) *Exporter {
	e := roomy(t)
	e.sizes.stepBytes, e.sizes.sortBytes, e.sizes.fanIn, e.sizes.tableRows = 100<<10, 4<<10, 3, 16
	return e
}

func read(t testing.TB, e *Exporter, c Crawl, format Format, version int64) (data []byte, tag string) {
	t.Helper()
	out, err := e.Open(t.Context(), c, format, version, nil)
	if err != nil {
		t.Fatalf("%s at %d: %v", format, version, err)
	}
	defer out.Close()
	if data, err = io.ReadAll(out); err != nil || int64(len(data)) != out.Size {
		t.Fatalf("%s at %d: read %d of %d bytes: %v", format, version, len(data), out.Size, err)
	}
	return data, out.Tag
}

func latest(t testing.TB, e *Exporter, c Crawl, format Format) []byte {
	t.Helper()
	data, _ := read(t, e, c, format, c.Version)
	return data
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
