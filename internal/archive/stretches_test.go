package archive

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func wantArchive(t *testing.T, s store.Store, m Manifest, want []byte) {
	t.Helper()
	r, err := Open(t.Context(), s, m.source)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, append(m.info(), want...)) {
		t.Errorf("the archive has %d bytes, which are not its %d: %v", len(got), m.Size(), err)
	}
}

// Some records take several spans and several stretches, and some stretches take several files.
func TestStretchesMeetExactlyWhereverTheyAreCut(t *testing.T) {
	s := storetest.New()
	head, want := commitRuns(t, s, 10, 9<<20, 5, 300_000, 200_000, 5<<20, 700, 100_000, 400_000, 90)
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		sealed := Manifest{Crawl: "c", Head: &wire.Head{Position: head.Position}}
		for from := int64(0); from < int64(len(want)); {
			job := &wire.Job{Crawl: "c", Head: head, FileBytes: 150_000, From: from, To: from + 1 + random.Int64N(3<<20)}
			if random.IntN(2) == 0 && sealed.Head.SealedBytes <= from { // It was given out later.
				job.Head = sealed.Head
			}
			requests, err := plainSealer(s).SealAll(t.Context(), job)
			if from = job.To; err != nil {
				t.Fatal(err)
			}
			for _, request := range requests {
				if request.File.Start != sealed.Head.SealedBytes {
					t.Fatalf("a file begins at %d, and the one before ends at %d", request.File.Start, sealed.Head.SealedBytes)
				}
				sealed.Head.SealedBytes, sealed.Files = fileEnd(request.File), append(sealed.Files, request.File)
			}
		}
		if wantArchive(t, s, sealed, want); !pack.AllSealed(sealed.Head) {
			t.Errorf("only %d bytes are sealed", sealed.Head.SealedBytes)
		}
	}
}

// hashingStore reads an object twice, as a bucket does. It counts the bytes that are read from packs.
type hashingStore struct {
	store.Store
	read *atomic.Int64
}

func (s hashingStore) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if strings.HasPrefix(name, pack.Prefix) {
		s.read.Add(length)
	}
	return s.Store.Get(ctx, name, offset, length)
}

func (s hashingStore) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	if _, err := io.Copy(io.Discard, io.NewSectionReader(data, 0, size)); err != nil {
		return err
	}
	return s.Store.Put(ctx, name, data, size)
}

func TestADividedCrawlsSpansAreReadOnceHoweverLargeItsFile(t *testing.T) {
	objects := storetest.New()
	s := hashingStore{objects, new(atomic.Int64)}
	head, want := commitRuns(t, s, slices.Concat(slices.Repeat([]int{700_000}, 20), []int{9 << 20}, slices.Repeat([]int{900_000}, 15))...)
	head.Divided = true
	before := len(objects.Objects())
	request, err := plainSealer(s).Seal(t.Context(), &wire.Job{Crawl: "c", Head: head, FileBytes: 1 << 30})
	if err != nil {
		t.Fatal(err)
	}
	if read := s.read.Load() - head.Position.Log[0].Length; read != int64(len(want)) {
		t.Errorf("it has read %d bytes for a file of %d", read, len(want))
	}
	m := Manifest{Crawl: "c", Head: &wire.Head{Position: head.Position, SealedBytes: int64(len(want))}, Files: []*wire.SealedFile{request.File}}
	s.read.Store(0)
	if wantArchive(t, s, m, want); s.read.Load() > 0 {
		t.Error("the file still needs packs")
	}
	checked, err := Item(m.Files).Objects(func(p Piece) ([]byte, error) { return pack.Read(t.Context(), s, p.Ref) })
	isOpenEnded := func(o Object) bool { return !o[len(o)-1].Last }
	if stored := len(objects.Objects()) - before; err != nil || len(checked) != stored || slices.ContainsFunc(checked, isOpenEnded) {
		t.Errorf("fixity would not check all of %d objects whole, but %v: %v", stored, checked, err)
	}
	if err := plainSealer(s).Discard(t.Context(), request.File); err != nil || len(objects.Objects()) != before {
		t.Errorf("discarding it leaves %v: %v", objects.Objects()[before:], err)
	}
}
