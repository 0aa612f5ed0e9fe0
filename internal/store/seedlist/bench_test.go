package seedlist

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/harborlight/fairshare/internal/store"
)

type forgetfulStore struct{ store.Store }

func (forgetfulStore) Put(context.Context, string, io.ReaderAt, int64) error { return nil }

// BenchmarkWrite reads a registry's gzipped list, of URLs or of bare names.
func BenchmarkWrite(b *testing.B) {
	const seeds = 5_000_000
	for name, form := range map[string]string{"urls": "http://www.site-%x-of-the-national-registry-%d.test/\n", "names": "site-%x-%d.test\n"} {
		b.Run(name, func(b *testing.B) {
			var text bytes.Buffer
			packer, random := gzip.NewWriter(&text), rand.New(rand.NewPCG(1, 1))
			for i := range seeds {
				fmt.Fprintf(packer, form, random.Uint32(), i)
			}
			packer.Close()
			for b.Loop() {
				if _, err := Write(b.Context(), forgetfulStore{}, "list", bytes.NewReader(text.Bytes()), time.Minute, nil); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*seeds), "ns/seed")
		})
	}
}
