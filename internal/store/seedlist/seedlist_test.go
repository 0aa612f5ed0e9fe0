package seedlist

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestALongListHasLargerPartsAndIsReadWhole(t *testing.T) {
	var seeds, read []string
	for n := range 24_000 {
		seeds = append(seeds, fmt.Sprintf("http://site.test/%01000d", n))
	}
	objects := storetest.New()
	if _, err := Write(t.Context(), objects, "list", strings.NewReader(strings.Join(seeds, "\n")), time.Hour, nil); err != nil {
		t.Fatal(err)
	}
	var sizes []int
	for len(read) < len(seeds) {
		part, err := Read(t.Context(), objects, "list", int64(len(read)))
		if err != nil {
			t.Fatal(err)
		}
		urls, err := Decode(part)
		if err != nil {
			t.Fatal(err)
		}
		read, sizes = append(read, urls...), append(sizes, len(urls))
	}
	if !slices.Equal(read, seeds) || slices.Max(sizes) < 2*sizes[0] {
		t.Errorf("read %d seeds, in parts of %v", len(read), sizes)
	}
}

type slowStore struct{ store.Store }

func (slowStore) Put(context.Context, string, io.ReaderAt, int64) error {
	time.Sleep(time.Second)
	return nil
}

func TestThePacerHearsOfEachWaitForTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waited time.Duration
		began, pacer := time.Now(), &Pacer{Waited: func(d time.Duration) { waited += d }}
		text := strings.Repeat("http://site.test/"+strings.Repeat("x", 1000)+"\n", 4000)
		if _, err := Write(t.Context(), slowStore{}, "list", strings.NewReader(text), time.Hour, pacer); err != nil {
			t.Fatal(err)
		}
		if whileReading := time.Since(began) - time.Second; waited == 0 || waited != whileReading {
			t.Errorf("it heard of %v, want %v", waited, whileReading)
		}
	})
}
