package export

import (
	"bytes"
	"context"
	"crypto/sha1"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/wire"
)

// A fixture is an archive that a test writes, and what it knows to be in it.
type fixture struct {
	id, tenant string
	store      store.Store
	old        bool   // it commits no entries, like an older release
	title      string // of the next pages
	head       *wire.Head
	files      []*wire.SealedFile
	spans      []*wire.Span

	data     bytes.Buffer
	writer   *warc.Writer
	versions []int64
	hosts    map[string]index.Counts
	now      time.Time
}

func created() time.Time { return time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC) }

func newFixture(s store.Store, id string) *fixture {
	f := &fixture{id: id, tenant: "library", store: s, hosts: map[string]index.Counts{}, now: created(), head: &wire.Head{Position: &wire.Position{}}}
	f.writer = warc.NewWriter(&f.data)
	f.data.Write(warc.Info(id, id+".warc.gz", f.now, nil))
	f.versions = []int64{int64(f.data.Len())}
	return f
}

// commit stores what has been written as a span.
func (f *fixture) commit() {
	run := pack.Run{Records: f.data.Bytes()[f.versions[len(f.versions)-1]:]}
	if !f.old {
		run.Entries = must(index.Scan(bytes.NewReader(run.Records)))
	}
	f.add(run)
	f.versions = append(f.versions, int64(f.data.Len()))
}

func (f *fixture) add(runs ...pack.Run) {
	w := pack.NewWriter(pack.Name(1, fmt.Sprint(f.id, "-", f.head.Position.ArchiveBytes)))
	position := &wire.Position{ArchiveBytes: f.head.Position.ArchiveBytes, Sequence: f.head.Position.Sequence + 1, Saved: f.head.Position.Saved + int64(len(runs))}
	for _, span := range w.Records(runs) {
		span.Start = position.ArchiveBytes
		f.spans, position.ArchiveBytes = append(f.spans, span), span.Start+span.Ref.Length
	}
	check(w.Upload(context.Background(), f.store))
	f.head = &wire.Head{SealedBytes: f.head.SealedBytes, Position: position}
}

func (f *fixture) manifest() archive.Manifest {
	if position := f.head.Position; position.Log == nil && len(f.spans) > 0 {
		w := pack.NewWriter(pack.Name(1, fmt.Sprint(f.id, "-log-", position.Sequence)))
		position.Log = []*wire.Ref{w.Section(must(proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{{Sequence: position.Sequence, Spans: f.spans}}})))}
		check(w.Upload(context.Background(), f.store))
	}
	return archive.Manifest{Crawl: f.id, Created: created(), Head: f.head, Files: f.files}
}

// seal makes files of about a size, merges those that are due, and deletes the packs.
func (f *fixture) seal(fileBytes int64, complete bool) {
	sealer := archive.Sealer{Store: f.store, Compute: func(work func()) { work() }}
	for {
		job := &wire.Job{Crawl: f.id, Head: f.manifest().Head, FileBytes: fileBytes, Created: created().UnixNano()}
		job.Merge = archive.NextMerge(f.files, complete && pack.AllSealed(f.head))
		if archive.BytesToSeal(job) == 0 {
			break
		}
		at := len(f.files)
		if job.Merge != nil {
			at = slices.Index(f.files, job.Merge[0])
		} else if at > 0 {
			job.Digests = f.files[at-1].Digests
		}
		file := must(sealer.Seal(context.Background(), job)).File
		f.files = slices.Replace(slices.Clone(f.files), at, at+len(job.Merge), file)
		f.head = &wire.Head{SealedBytes: max(f.head.SealedBytes, file.Start+file.Length), Position: f.head.Position}
	}
	for _, span := range f.spans {
		check(f.store.Delete(context.Background(), span.Ref.Object))
	}
	f.spans = nil
}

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
	h.Add(warc.FieldTitle, f.title)
	h.AddInt(warc.FieldSeed, 0)
	h.AddInt(warc.FieldDuration, 45)
	f.writer.Write(&h, append([]byte(head), body...))
	check(f.writer.Flush())
	f.commit()
}

func (f *fixture) fail(url string, why crawl.Skip, detail string) {
	from := capture.Provenance{Entry: crawl.Entry{URL: url, Path: "L", Via: "http://seed.test/"}, Lease: "p/3"}
	must(capture.Failure(&f.data, from, why, detail, f.now))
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
	m := f.manifest()
	return Crawl{
		ID: f.id, Tenant: f.tenant, Created: created(), URLs: m.Head.Position.Saved,
		Seeds: []string{"http://seed.test/"}, Skips: map[crawl.Skip]int64{crawl.SkipScope: 4}, Version: m.Size(),
		Source: func(context.Context) (archive.Manifest, error) { return m, nil },
	}
}

// roomy returns an Exporter with the sizes of production, which never rests.
func (f *fixture) roomy() *Exporter {
	e := New(f.store)
	e.pacer = newPacer(4)
	return e
}

// cramped returns an Exporter for which a few thousand URLs are a giant crawl.
func (f *fixture) cramped() *Exporter {
	e := f.roomy()
	e.sizes.chunkBytes, e.sizes.keptBytes, e.sizes.largeURLs, e.sizes.mainPages = 8<<10, 1<<10, 1000, 11
	e.sizes.largeBytes = 1 << 20
	return e
}

func read(t testing.TB, e *Exporter, c Crawl, format Format, version int64) (data []byte, tag string) {
	t.Helper()
	out, err := e.Open(t.Context(), c, format, version, nil)
	if err != nil {
		t.Fatalf("%s at %d: %v", format, version, err)
	}
	defer out.Close()
	if err := out.LayOut(nil); err != nil {
		t.Fatalf("%s at %d: %v", format, version, err)
	}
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
