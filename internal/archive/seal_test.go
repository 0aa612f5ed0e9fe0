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
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/store"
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
	log, err := proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{entry}})
	w := pack.NewWriter(pack.Name(1, "log"))
	position := &wire.Position{Sequence: 1, ArchiveBytes: int64(len(all)), Log: []*wire.Ref{w.Section(log)}}
	if err = errors.Join(err, w.Upload(t.Context(), s)); err != nil {
		t.Fatal(err)
	}
	return &wire.Head{Position: position}, all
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

func TestDamagedSpanIsNeverSealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		head, _ := commitRuns(t, s, 100, 100)
		s.Corrupt(pack.Name(1, "1"), 50)
		before := len(s.Objects())
		if _, err := plainSealer(s).Seal(t.Context(), &wire.Job{Crawl: "c", Head: head, FileBytes: 1000}); !errors.Is(err, pack.ErrDamaged) || len(s.Objects()) != before {
			t.Errorf("got %v, and %v", err, s.Objects())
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
