package pack

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestSectionsReadBackAsWritten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sections := rapid.SliceOf(rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 50), 1, 5)).Draw(t, "sections")
		s, w := storetest.New(), NewWriter(Name(7, "x"))
		var refs []*wire.Ref
		for _, chunks := range sections {
			refs = append(refs, w.Section(chunks...))
		}
		if err := w.Upload(t.Context(), s); err != nil {
			t.Fatal(err)
		}
		for i, ref := range refs {
			if got, err := Read(t.Context(), s, ref); err != nil || !bytes.Equal(got, slices.Concat(sections[i]...)) || Generation(ref.Object) != 7 {
				t.Fatalf("section %d at %v: %x, %v", i, ref, got, err)
			}
		}
	})
}

func TestDamageStopsAtItsSection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, w := storetest.New(), NewWriter("p")
		broken, intact := w.Section([]byte("one crawl")), w.Section([]byte("another"))
		if err := w.Upload(t.Context(), s); err != nil {
			t.Fatal(err)
		}
		s.Corrupt("p", 3)
		if _, err := Read(t.Context(), s, broken); !errors.Is(err, ErrDamaged) {
			t.Errorf("the broken section: %v", err)
		}
		if _, err := Read(t.Context(), s, intact); err != nil {
			t.Errorf("its neighbour: %v", err)
		}
	})
}

func TestSplitSpansCoverALongRun(t *testing.T) {
	run := bytes.Repeat([]byte("0123456"), SpanBytes/3)
	var sums Splitter
	for chunk := range slices.Chunk(run, 100_003) {
		sums.Write(chunk)
	}
	s := storetest.New()
	if err := s.Put(t.Context(), "big", bytes.NewReader(append([]byte("xx"), run...)), sums.Size()+2); err != nil {
		t.Fatal(err)
	}
	var got []byte
	for i, span := range Split("big", 2, sums.Size(), sums.Checksums()) {
		data, err := Read(t.Context(), s, span.Ref)
		if err != nil || span.Start != int64(len(got)) || span.Continued != (i < 2) {
			t.Fatalf("span %v: %v", span, err)
		}
		got = append(got, data...)
	}
	if !bytes.Equal(got, run) {
		t.Error("the spans do not add up to the run")
	}
}

func FuzzLog(f *testing.F) {
	valid, _ := proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{
		{Sequence: 4, Spans: []*wire.Span{{Start: 10, Ref: &wire.Ref{Length: 5}}}},
		{Sequence: 5, Spans: []*wire.Span{{Start: 15, Ref: &wire.Ref{Length: 5}}}},
	}})
	f.Add(valid, []byte{})
	f.Add(valid, valid)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		log, err := decodeLog([][]byte{first, second}, &wire.Position{Sequence: 5, ArchiveBytes: 20})
		if err != nil {
			if !errors.Is(err, ErrDamaged) {
				t.Fatal(err)
			}
			return
		}
		end := int64(20)
		for _, span := range slices.Backward(log.Unsealed(nil)) {
			if span.Start+span.Ref.Length != end {
				t.Fatalf("accepted a gap: %v", log.Entries)
			}
			end = span.Start
		}
	})
}

// garbler spoils another byte of each read.
type garbler struct {
	store.Store
	reads int
}

func (g *garbler) Get(_ context.Context, _ string, _, length int64) (io.ReadCloser, error) {
	data := make([]byte, length)
	data[g.reads] = 1
	g.reads++
	return io.NopCloser(bytes.NewReader(data)), nil
}

func TestReadsThatAreGarbledOnTheWayAreNotDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ref := NewWriter("zeros").Section(make([]byte, 100))
		if _, err := Read(t.Context(), &garbler{}, ref); err == nil || errors.Is(err, ErrDamaged) {
			t.Errorf("got %v", err)
		}
	})
}
