package warc

import (
	"bytes"
	"compress/gzip"
	"crypto/sha1"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"
	"time"
)

type splicer struct {
	bytes.Buffer
	at      int
	spliced *io.SectionReader
}

func (s *splicer) Splice(r *io.SectionReader) { s.at, s.spliced = s.Len(), r }

func TestAStoredBodyReadsAsACompressedOneDoes(t *testing.T) {
	const head = "HTTP/1.1 200 OK\r\n\r\n"
	w, id, random := NewWriter(nil), NewID(), rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{0, 1, 65_535, 65_536, 2 * 65_535, 300_000} {
		body := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(body)
		block := append([]byte(head), body...)
		record := func(write func(*Header)) []byte {
			var member splicer
			var h Header
			h.Begin(TypeResponse, id, time.Unix(0, 0))
			w.Reset(&member)
			if write(&h); w.Flush() != nil || w.Size() != int64(member.Len()) {
				t.Fatalf("%d bytes: it counts %d of %d: %v", size, w.Size(), member.Len(), w.Flush())
			}
			if r := member.spliced; r != nil {
				if err := iotest.TestReader(r, member.Bytes()[member.at:][:r.Size()]); err != nil {
					t.Fatalf("%d bytes: what is spliced is not what was written: %.200v", size, err)
				}
			}
			z, err := gzip.NewReader(&member)
			if err != nil {
				t.Fatal(err)
			}
			z.Multistream(false)
			plain, err := io.ReadAll(z)
			if err != nil || member.Len() > 0 {
				t.Fatalf("%d bytes: %d are left after the member: %v", size, member.Len(), err)
			}
			return plain
		}
		stored := record(func(h *Header) {
			w.Store(h, sha1.Sum(block), head, Body{io.NewSectionReader(bytes.NewReader(body), 0, int64(size)), func(see func([]byte)) error {
				for piece := range slices.Chunk(body, 1+random.IntN(100_000)) {
					see(piece)
				}
				return nil
			}})
		})
		if !bytes.Equal(stored, record(func(h *Header) { w.Write(h, block) })) {
			t.Errorf("%d bytes: the records differ", size)
		}
	}
}
