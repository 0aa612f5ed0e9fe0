package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// A mixed archive lies partly in packs and partly in extents. It is also its store, and counts the bytes that are read from extents.
type mixed struct {
	*storetest.Store
	Manifest
	t       *testing.T
	data    []byte
	records []index.Place
	objects []string // of each record
	read    atomic.Int64
}

func (m *mixed) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if pack.IsExtent(name) {
		m.read.Add(length)
	}
	return m.Store.Get(ctx, name, offset, length)
}

func (m *mixed) check(err error) {
	if m.t.Helper(); err != nil {
		m.t.Fatal(err)
	}
}

// newMixed makes each commit in a generation of its own. The first has an extent.
func newMixed(t *testing.T, seed uint64, commits, maxBytes int) *mixed {
	m, random := &mixed{Store: storetest.New(), Manifest: Manifest{Crawl: "c", Created: time.Unix(0, 0)}, t: t}, rand.New(rand.NewPCG(seed, 0))
	entry, writer := &wire.LogEntry{Sequence: 1}, warc.NewWriter(nil)
	for generation := range int64(commits) {
		w, extent := pack.NewWriter(pack.Name(generation+1, "p")), pack.NewWriter(pack.ExtentName("c", generation+1, "x"))
		inExtent, start := generation == 0 || random.IntN(2) == 0, int64(len(m.data))
		var runs []pack.Run
		for range 1 + random.IntN(4) {
			var record bytes.Buffer
			var h warc.Header
			block := make([]byte, random.IntN(maxBytes))
			rand.NewChaCha8([32]byte{byte(len(m.records))}).Read(block)
			h.Begin(warc.TypeMetadata, warc.NewID(), m.Created)
			h.Add("WARC-Target-URI", fmt.Sprint("http://a.test/", len(m.records)))
			writer.Reset(&record)
			writer.Write(&h, block)
			e := index.Entry{Time: m.Created, URL: fmt.Sprint("http://a.test/", len(m.records)), Status: 200, Length: writer.Size()}
			m.records = append(m.records, index.Place{Crawl: "c", Offset: int64(len(m.info()) + len(m.data)), Length: e.Length, Time: e.Time, URL: e.URL})
			m.objects = append(m.objects, map[bool]*pack.Writer{true: extent, false: w}[inExtent].Section().Object)
			m.data, runs = append(m.data, record.Bytes()...), append(runs, pack.Run{Records: record.Bytes(), Entries: e.Append(nil)})
		}
		var spans []*wire.Span
		if inExtent {
			spans = w.Place(extent.Extent(runs))
		} else {
			spans = w.Records(runs)
		}
		for _, span := range spans {
			span.Start, start, entry.Spans = start, start+span.Ref.Length, append(entry.Spans, span)
		}
		m.check(w.Upload(t.Context(), m))
		m.check(extent.Upload(t.Context(), m))
	}
	m.Head = commitLog(t, m, entry, len(m.data))
	return m
}

func (m *mixed) sealNext(fileBytes int64) {
	request, err := plainSealer(fickleStore{m}).Seal(m.t.Context(), &wire.Job{Crawl: "c", Head: m.Head, FileBytes: fileBytes})
	m.check(err)
	m.Head.SealedBytes, m.Files = fileEnd(request.File), append(m.Files, request.File)
}

// seal also does the collector's work.
func (m *mixed) seal(fileBytes int64) {
	for !pack.AllSealed(m.Head) {
		m.sealNext(fileBytes)
	}
	m.keepOnly(func(name string) bool { return !strings.HasPrefix(name, pack.Prefix) })
}

func (m *mixed) names() (names []string) {
	for _, object := range m.Objects() {
		names = append(names, object.Name)
	}
	return names
}

func (m *mixed) keepOnly(keep func(name string) bool) {
	for _, name := range slices.DeleteFunc(m.names(), keep) {
		m.check(m.Delete(m.t.Context(), name))
	}
}

func (m *mixed) bytesOf(record index.Place) []byte {
	return m.data[record.Offset-int64(len(m.info())):][:record.Length]
}

func (m *mixed) wantRecords(places []index.Place) {
	m.t.Helper()
	records := NewRecords(m.t.Context(), m, func(string) Source { return m.source })
	for _, place := range places {
		got := make([]byte, place.Length)
		if m.check(records.Read(got, place, 0)); !bytes.Equal(got, m.bytesOf(place)) {
			m.t.Fatalf("the record %v differs", place)
		}
	}
}

func forMixes(t *testing.T, test func(t *testing.T, m *mixed)) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, newMixed(t, seed, 30, 3000)) })
		})
	}
}

func TestExtentsAreSealedUnreadAndEveryWayOfReadingFindsThem(t *testing.T) {
	forMixes(t, func(t *testing.T, m *mixed) {
		if m.seal(20_000); m.read.Load() > 0 {
			t.Errorf("sealing read %d bytes of extents", m.read.Load())
		}
		m.Corrupt(m.Files[0].Layout.Spans.Object, 3) // It has a twin.
		var filed []byte
		for _, file := range m.Files {
			r, err := OpenFile(t.Context(), m, file, nil)
			m.check(err)
			data, err := io.ReadAll(r)
			if m.check(err); !warc.UnpacksFrom(bytes.NewReader(data), true, nil) {
				t.Errorf("%s is no WARC", file.Object)
			}
			filed = append(filed, data[file.HeaderBytes:]...)
		}
		if !bytes.Equal(filed, m.data) {
			t.Error("the files do not make the archive")
		}
		m.wantRecords(m.records)
		for i, want := range m.records {
			got, _, err := NewIndex(m, 1<<20).Find(t.Context(), m.source, fmt.Sprint("http://a.test/", i))
			if m.check(err); got.Offset != want.Offset {
				t.Fatalf("record %d is found at %d, and lies at %d", i, got.Offset, want.Offset)
			}
		}
	})
}

func TestTheWARCsInACrawlsFolderHoldEachRecordOnce(t *testing.T) {
	forMixes(t, func(t *testing.T, m *mixed) {
		m.seal(20_000)
		m.keepOnly(func(name string) bool { return strings.HasSuffix(name, ".warc.gz") })
		var all []byte
		for _, name := range m.names() {
			data, err := store.Read(t.Context(), m, name)
			if all = append(all, data...); err != nil || !warc.UnpacksFrom(bytes.NewReader(data), true, nil) {
				t.Errorf("%s is no WARC: %v", name, err)
			}
		}
		for _, record := range m.records {
			if n := bytes.Count(all, m.bytesOf(record)); n != 1 {
				t.Fatalf("%v is there %d times", record, n)
			}
		}
	})
}

func TestALostExtentCostsOnlyItsOwnRecords(t *testing.T) {
	forMixes(t, func(t *testing.T, m *mixed) {
		m.seal(1 << 30)
		m.check(m.Delete(t.Context(), m.objects[0]))
		var sound bytes.Buffer
		m.check(NewIndex(m, 1<<20).Salvage(t.Context(), m.source, &sound))
		for i, record := range m.records {
			if has := bytes.Contains(sound.Bytes(), m.bytesOf(record)); has == (m.objects[i] == m.objects[0]) {
				t.Errorf("record %d lay in %s, and is there: %v", i, m.objects[i], has)
			}
		}
	})
}

func TestAFileThatIsDiscardedLeavesTheStoreAsItWas(t *testing.T) {
	forMixes(t, func(t *testing.T, m *mixed) {
		for sealer := plainSealer(m); !pack.AllSealed(m.Head); m.sealNext(5000) {
			before := m.names()
			request, err := sealer.Seal(t.Context(), &wire.Job{Crawl: "c", Head: m.Head, FileBytes: 5000})
			m.check(err)
			if m.check(sealer.Discard(t.Context(), request.File)); !slices.Equal(m.names(), before) {
				t.Fatalf("the store has %v, and had %v", m.names(), before)
			}
		}
	})
}

func TestFilesThatAreSealedAheadMeetExactlyOrAreOrphans(t *testing.T) {
	forMixes(t, func(t *testing.T, m *mixed) {
		ahead := func(files, fileBytes int64) *wire.SealedFile {
			job := &wire.Job{Crawl: "c", Head: m.Head, FileBytes: fileBytes, From: files * fileBytes, To: (files + 1) * fileBytes}
			request, err := plainSealer(m).Seal(t.Context(), job)
			m.check(err)
			return request.GetFile()
		}
		var lost *wire.SealedFile
		for fileBytes := int64(1); lost == nil; fileBytes *= 2 { // No record begins in the first few.
			lost = ahead(1, fileBytes)
		}
		third, second := ahead(2, 20_000), ahead(1, 20_000)
		if m.sealNext(20_000); third == nil || second.Start != m.Head.SealedBytes || third.Start != fileEnd(second) {
			t.Fatalf("the first file ends at %d, and the next are %v and %v", m.Head.SealedBytes, second, third)
		}
		m.Head.SealedBytes, m.Files = fileEnd(third), append(m.Files, second, third)
		if file := ahead(1000, 20_000); file != nil {
			t.Errorf("far beyond the end it has made %v", file)
		}
		m.seal(20_000)
		orphans, err := Orphans(t.Context(), m, "c", m.Files, m.names())
		want := slices.DeleteFunc(m.names(), func(name string) bool { return !strings.HasPrefix(name, lost.Object) })
		if err != nil || len(want) == 0 || !slices.Equal(orphans, want) {
			t.Errorf("the orphans are %v, want %v: %v", orphans, want, err)
		}
		m.keepOnly(func(name string) bool { return !slices.Contains(orphans, name) })
		var whole bytes.Buffer
		m.check(NewIndex(m, 1<<20).Salvage(t.Context(), m.source, &whole))
		for i, record := range m.records {
			if !bytes.HasPrefix(whole.Bytes()[record.Offset:], m.bytesOf(record)) {
				t.Errorf("record %d is not in its place", i)
			}
		}
	})
}

func TestOnlyExtentsThatNoCommitCanNameAreOrphans(t *testing.T) {
	forMixes(t, func(t *testing.T, m *mixed) {
		old, recent := pack.ExtentName("c", 3, "lost"), pack.ExtentName("c", 25, "on-its-way")
		m.check(store.Write(t.Context(), m, old, []byte("?")))
		m.check(store.Write(t.Context(), m, recent, []byte("?")))
		for ; !pack.AllSealed(m.Head); m.sealNext(20_000) {
			if got, err := Uncommitted(t.Context(), m, m.Manifest, 25, m.names()); err != nil || !slices.Equal(got, []string{old}) {
				t.Fatalf("with %d files, these can go: %v, %v", len(m.Files), got, err)
			}
		}
		for some := range slices.Chunk(m.names(), 7) {
			want := slices.DeleteFunc(slices.Clone(some), func(name string) bool { return name != old && name != recent })
			if got, err := Orphans(t.Context(), m, "c", m.Files, some); err != nil || !slices.Equal(got, want) {
				t.Fatalf("of %v, these can go: %v, %v", some, got, err)
			}
		}
		m.keepOnly(func(name string) bool { return !strings.HasPrefix(name, m.Files[0].Layout.Spans.Object) })
		if got, err := Orphans(t.Context(), m, "c", m.Files, m.names()); err != nil || len(got) > 0 {
			t.Errorf("with a layout lost, these can go: %v, %v", got, err)
		}
	})
}

func TestThinnedFilesNeedNoObjectsButThoseThatTheyList(t *testing.T) {
	forMixes(t, func(t *testing.T, m *mixed) {
		m.seal(20_000)
		var runs Runs
		var needed []index.Place
		for i, record := range m.records { // The first file stays whole.
			if i%7 == 0 || record.Offset < int64(len(m.info()))+m.Files[0].Length {
				runs.Add(record)
				needed = append(needed, record)
			}
		}
		files, _, err := Thin(t.Context(), m, m.Manifest, &runs)
		m.check(err)
		var objects []string
		for _, file := range files {
			names, err := Objects(t.Context(), m, file)
			m.check(err)
			objects = append(objects, names...)
		}
		m.Files = files
		m.keepOnly(func(name string) bool { return slices.Contains(objects, name) })
		m.wantRecords(needed)
	})
}

func TestExtentsAreReadForTheDigestsByOneNodeOnly(t *testing.T) {
	m := newMixed(t, 1, 12, 3<<20)
	m.seal(noteBytes)
	whole := slices.Concat(m.info(), m.data)
	for node := range 2 {
		v, err := NewIndex(m, 1<<20).View(t.Context(), m.source, m.Size(), nil, nil)
		m.check(err)
		m.read.Store(0)
		sum, crc, err := v.Digests(t.Context(), v.compute)
		if m.check(err); [sha256.Size]byte(sum) != sha256.Sum256(whole) || crc != crc32.ChecksumIEEE(whole) {
			t.Errorf("node %d got other digests", node)
		}
		if read := m.read.Load(); node == 1 && read > int64(len(m.data))-noteBytes {
			t.Errorf("the second node read %d of %d bytes", read, len(m.data))
		}
	}
}

func TestSkippingFromRecordToRecordReadsNoSpanAgainAndAgain(t *testing.T) {
	forMixes(t, func(t *testing.T, m *mixed) {
		m.seal(1 << 20)
		r, err := Open(t.Context(), m, m.source)
		m.check(err)
		defer r.Close()
		before := m.Stats().GetBytes
		for at, got := 0, make([]byte, 10); at+len(got) <= len(m.data); at += 50 {
			_, err := r.Seek(int64(len(m.info())+at), io.SeekStart)
			m.check(err)
			_, err = io.ReadFull(r, got)
			if m.check(err); !bytes.Equal(got, m.data[at:][:len(got)]) {
				t.Fatalf("the bytes at %d differ", at)
			}
		}
		// Some spans are read ahead in vain.
		if read := m.Stats().GetBytes - before; read > 10*int64(len(m.data)) {
			t.Errorf("%d bytes were read from the store, for an archive of %d", read, len(m.data))
		}
	})
}
