package warc

import (
	"bytes"
	"compress/gzip"
	"crypto/sha1"
	"io"
	"math/rand/v2"
	"testing"
	"time"
)

func TestAStoredBodyReadsAsACompressedOneDoes(t *testing.T) {
	const head = "HTTP/1.1 200 OK\r\n\r\n"
	w, id := NewWriter(nil), NewID()
	for _, size := range []int{0, 1, 65_535, 65_536, 300_000} {
		body := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(body)
		block := append([]byte(head), body...)
		record := func(write func(*Header)) []byte {
			var member bytes.Buffer
			var h Header
			h.Begin(TypeResponse, id, time.Unix(0, 0))
			w.Reset(&member)
			if write(&h); w.Flush() != nil || w.Size() != int64(member.Len()) {
				t.Fatalf("%d bytes: it counts %d of %d: %v", size, w.Size(), member.Len(), w.Flush())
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
			w.Store(h, int64(len(block)), sha1.Sum(block), head, func(to io.Writer) error { _, err := to.Write(body); return err })
		})
		if !bytes.Equal(stored, record(func(h *Header) { w.Write(h, block) })) {
			t.Errorf("%d bytes: the records differ", size)
		}
	}
}
