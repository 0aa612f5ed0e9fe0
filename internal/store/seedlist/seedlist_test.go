package seedlist

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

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
