package archive

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// The spans that were fetched beyond one that failed must not be taken for it.
func TestReadAfterAFailureFailsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		head, _ := commitRuns(t, s, 100, 100, 100)
		s.Corrupt(pack.Name(1, "1"), 50)
		manifest := Manifest{Crawl: "c", Head: head}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		reader, err := Open(ctx, s, func(context.Context) (Manifest, error) { return manifest, nil })
		if err != nil {
			t.Fatal(err)
		}
		defer reader.Close()
		if _, err := io.CopyN(io.Discard, reader, manifest.Size()-200); err != nil {
			t.Fatal(err)
		}
		go func() {
			synctest.Wait() // until the third span is at hand, and the second is being read again
			cancel()
		}()
		for range 2 {
			if n, err := reader.Read(make([]byte, 100)); n != 0 || !errors.Is(err, context.Canceled) {
				t.Errorf("read %d bytes: %v", n, err)
			}
		}
	})
}
