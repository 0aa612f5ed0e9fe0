package archive

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha1"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// commitRuns stores runs of these sizes, each in an object of its own, and
// returns a head that names them and their bytes.
func commitRuns(t testing.TB, s store.Store, sizes ...int) (*wire.Head, []byte) {
	var all []byte
	entry, random := &wire.LogEntry{Sequence: 1}, rand.NewChaCha8([32]byte{})
	for i, size := range sizes {
		name, run, sums := pack.Name(1, fmt.Sprint(i)), make([]byte, size), pack.Splitter{}
		random.Read(run)
		sums.Write(run)
		if err := s.Put(t.Context(), name, bytes.NewReader(run), int64(size)); err != nil {
			t.Fatal(err)
		}
		for _, span := range pack.Split(name, 0, int64(size), sums.Checksums()) {
			span.Start += int64(len(all))
			entry.Spans = append(entry.Spans, span)
		}
		all = append(all, run...)
	}
	return commitLog(t, s, entry, len(all)), all
}

func commitLog(t testing.TB, s store.Store, entry *wire.LogEntry, archiveBytes int) *wire.Head {
	log, err := proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{entry}})
	w := pack.NewWriter(pack.Name(1, "log"))
	position := &wire.Position{Sequence: 1, ArchiveBytes: int64(archiveBytes), Log: []*wire.Ref{w.Section(log)}}
	if err = errors.Join(err, w.Upload(t.Context(), s)); err != nil {
		t.Fatal(err)
	}
	return &wire.Head{Position: position}
}

func plainSealer(s store.Store) Sealer {
	return Sealer{Store: s, Compute: func(work func()) { work() }}
}

// fickleStore reads an object in pieces and out of order before it takes it.
type fickleStore struct{ store.Store }

func (s fickleStore) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	for _, offset := range []int64{size / 2, 0, 3, 90_000, size - 1} {
		data.ReadAt(make([]byte, 100_000), offset)
	}
	return s.Store.Put(ctx, name, data, size)
}

func TestSealedFilesEndBetweenRecordsAndMatchTheirDigests(t *testing.T) {
	s := storetest.New()
	head, want := commitRuns(t, s, 10, 17<<20, 5, 3<<20, 2<<20, 700)
	manifest := Manifest{Crawl: "c", Head: head}
	for _, length := range []int64{10 + 17<<20, 5 + 5<<20, 700} {
		request, err := plainSealer(fickleStore{s}).Seal(t.Context(), &wire.Job{Crawl: "c", Head: head, FileBytes: 4 << 20})
		if err != nil || request.File.Length != length {
			t.Fatalf("want a run of %d bytes, got %v, %v", length, request, err)
		}
		file := request.File
		body, err := s.Get(t.Context(), file.Object, 0, -1)
		if err != nil {
			t.Fatal(err)
		}
		stored, _ := io.ReadAll(body)
		if md5.Sum(stored) != [md5.Size]byte(file.Md5) || sha1.Sum(stored) != [sha1.Size]byte(file.Sha1) {
			t.Errorf("%s does not match its digests", file.Object)
		}
		head.SealedBytes, manifest.Files = head.SealedBytes+length, append(manifest.Files, file)
	}
	reader, err := Open(t.Context(), s, func(context.Context) (Manifest, error) { return manifest, nil })
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	if got, err := io.ReadAll(reader); err != nil || !bytes.HasSuffix(got, want) {
		t.Errorf("the sealed archive differs: %v", err)
	}
}

func TestSealingPassesOverAnyNumberOfGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const places = 3 * namedGaps
		s := storetest.New()
		head, data := commitRuns(t, s, slices.Repeat([]int{10}, 2*places)...)
		for i := range places {
			s.Corrupt(pack.Name(1, fmt.Sprint(2*i)), 0)
		}
		manifest := Manifest{Crawl: "c", Head: head}
		for head.SealedBytes < head.Position.ArchiveBytes {
			request, err := plainSealer(s).Seal(t.Context(), &wire.Job{Crawl: "c", Head: head, FileBytes: 10})
			if err != nil {
				t.Fatalf("it stopped at %d gaps: %v", len(head.Gaps), err)
			}
			if head.SealedBytes += request.File.GetLength() + request.Gap.GetLength(); request.Gap != nil {
				head.Gaps = append(head.Gaps, request.Gap)
			} else {
				manifest.Files = append(manifest.Files, request.File)
			}
		}
		if further := proto.Size(&wire.Head{Gaps: head.Gaps[namedGaps:]}); len(head.Gaps) != places || len(manifest.Files) != places || further > 13*(places-namedGaps) {
			t.Fatalf("%d files and %d gaps, of which the further ones take %d bytes", len(manifest.Files), len(head.Gaps), further)
		}

		var sound bytes.Buffer
		began := time.Now()
		err := (&Index{store: s}).Salvage(t.Context(), func(context.Context) (Manifest, error) { return manifest, nil }, &sound)
		if err != nil || time.Since(began) > places*10*time.Second { // a read rereads for 2.5 s
			t.Fatalf("skipping the damage took %v: %v", time.Since(began), err)
		}
		for i := range places {
			if !bytes.Contains(sound.Bytes(), data[20*i+10:][:10]) {
				t.Fatalf("the run after gap %d is missing", i)
			}
		}
	})
}

func TestAJobEndsOnlyIfItStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		head, _ := commitRuns(t, s, slices.Repeat([]int{100}, 700)...)
		for delay, seals := range map[time.Duration]bool{10 * time.Second: true, time.Hour: false} {
			slow := s.View(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: delay} })
			ctx, sealer, cancel := plainSealer(slow).WhileProgressing(t.Context(), time.Minute)
			if _, err := sealer.Seal(ctx, &wire.Job{Crawl: "c", Head: head, FileBytes: 1 << 30}); (err == nil) != seals {
				t.Errorf("with reads of %v: %v", delay, err)
			}
			cancel()
		}
	})
}

func TestASafeFileDoesNotJoinManyReadsToALargeRecord(t *testing.T) {
	s := storetest.New()
	head, _ := commitRuns(t, s, 10, 20, 30, 17<<20)
	request, err := plainSealer(s).Seal(t.Context(), &wire.Job{Crawl: "c", Head: head, FileBytes: SafeFileBytes})
	if err != nil || request.File.Length != 60 {
		t.Errorf("got %d bytes, %v", request.GetFile().GetLength(), err)
	}
}

func TestDamagedRecordsAreNeverSealedAndTheOthersAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const large = 2*pack.SpanBytes + 1
		s := storetest.New()
		head, _ := commitRuns(t, s, 100, large, 200, 300)
		s.Corrupt(pack.Name(1, "1"), pack.SpanBytes) // in the middle of a record
		s.Corrupt(pack.Name(1, "2"), 50)
		for _, want := range []struct{ file, gap int64 }{{file: 100}, {gap: large + 200}, {file: 300}} {
			request, err := plainSealer(s).Seal(t.Context(), &wire.Job{Crawl: "c", Head: head, FileBytes: 1 << 30})
			if err != nil || request.File.GetLength() != want.file || request.Gap.GetLength() != want.gap {
				t.Fatalf("want %+v, got %v, %v", want, request, err)
			}
			if head.SealedBytes += want.file + want.gap; request.Gap != nil {
				head.Gaps = append(head.Gaps, request.Gap)
			}
		}
		before := len(s.Objects())
		_, err := plainSealer(s).Seal(t.Context(), &wire.Job{Crawl: "c", Head: head, Gap: head.Gaps[0]})
		if !errors.Is(err, pack.ErrDamaged) || len(s.Objects()) != before || before != 7 {
			t.Errorf("sealing the gap gave %v, and the store has %v", err, s.Objects())
		}
	})
}

func BenchmarkSeal(b *testing.B) {
	s, err := store.Open(b.Context(), "file://"+b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	sizes := make([]int, 128)
	for i := range sizes {
		sizes[i] = 1 << 20
	}
	head, all := commitRuns(b, s, sizes...)
	b.SetBytes(int64(len(all)))
	b.ReportAllocs()
	for b.Loop() {
		request, err := plainSealer(s).Seal(b.Context(), &wire.Job{Crawl: "c", Head: head, FileBytes: 1 << 30})
		if err = errors.Join(err, s.Delete(b.Context(), request.GetFile().GetObject())); err != nil {
			b.Fatal(err)
		}
	}
}

// commitPages stores spans of one size, so many side by side in each object.
func commitPages(t testing.TB, s store.Store, objects, spans, size int) (*wire.Head, []byte) {
	all, entry := make([]byte, objects*spans*size), &wire.LogEntry{Sequence: 1}
	rand.NewChaCha8([32]byte{}).Read(all)
	for object := range objects {
		w := pack.NewWriter(pack.Name(1, fmt.Sprint(object)))
		for range spans {
			start := len(entry.Spans) * size
			entry.Spans = append(entry.Spans, &wire.Span{Start: int64(start), Ref: w.Section(all[start : start+size])})
		}
		if err := w.Upload(t.Context(), s); err != nil {
			t.Fatal(err)
		}
	}
	return commitLog(t, s, entry, len(all)), all
}

// A distantStore takes a while over each read.
type distantStore struct {
	store.Store
	latency time.Duration
	reads   atomic.Int64
}

func (s *distantStore) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	s.reads.Add(1)
	time.Sleep(s.latency)
	return s.Store.Get(ctx, name, offset, length)
}

func TestSpansThatLieSideBySideCostOneRead(t *testing.T) {
	s := &distantStore{Store: storetest.New()}
	head, want := commitPages(t, s, 3, 30, 200_001) // each object is too large for one read
	reader, err := Open(t.Context(), s, func(context.Context) (Manifest, error) { return Manifest{Head: head}, nil })
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	if got, err := io.ReadAll(reader); err != nil || !bytes.HasSuffix(got, want) || s.reads.Swap(0) != 1+6 {
		t.Errorf("the download differs, or took too many reads: %v", err)
	}
	request, err := plainSealer(s).Seal(t.Context(), &wire.Job{Crawl: "c", Head: head, FileBytes: 1 << 30})
	if err != nil || request.Spans != 90 || request.File.Crcs[0] != pack.Checksum(0, want[:pack.SpanBytes]) || s.reads.Load() != 1+6 {
		t.Errorf("after %d reads: %v, %v", s.reads.Load(), request, err)
	}
}

// refusingStore fails every read of a run, and counts even those whose context has ended.
type refusingStore struct {
	store.Store
	reads atomic.Int64
}

func (s *refusingStore) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if name == pack.Name(1, "log") {
		return s.Store.Get(ctx, name, offset, length)
	}
	s.reads.Add(1)
	return nil, storetest.ErrInjected
}

func TestASealStopsReadingOnceAReadHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &refusingStore{Store: storetest.New()}
		head, _ := commitRuns(t, s, slices.Repeat([]int{100}, 20*parallelReads)...)
		_, err := plainSealer(s).Seal(t.Context(), &wire.Job{Crawl: "c", Head: head, FileBytes: 1 << 30})
		if reads := s.reads.Load(); !errors.Is(err, storetest.ErrInjected) || reads > 2*parallelReads {
			t.Errorf("after %d reads: %v", reads, err)
		}
	})
}

// BenchmarkSealGiant seals sections of 200 KB, each from a pack of its own, with
// 15 ms added to every read. It needs Ceph: see scripts/ceph.sh.
func BenchmarkSealGiant(b *testing.B) {
	location := os.Getenv("FAIRSHARE_TEST_S3")
	if location == "" {
		b.Skip("set FAIRSHARE_TEST_S3")
	}
	s, err := store.Open(b.Context(), location)
	if err != nil {
		b.Fatal(err)
	}
	head, all := commitPages(b, s, 1000, 1, 200_000)
	distant := &distantStore{Store: s, latency: 15 * time.Millisecond}
	sealer := plainSealer(&store.Yielding{Store: distant})
	b.SetBytes(int64(len(all)))
	for b.Loop() {
		request, err := sealer.Seal(b.Context(), &wire.Job{Crawl: "c", Head: head, FileBytes: 1 << 30})
		if err = errors.Join(err, s.Delete(b.Context(), request.GetFile().GetObject())); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(distant.reads.Load())/float64(b.N), "reads/op")
}
