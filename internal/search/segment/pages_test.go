package segment

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestASegmentOfFormat13HasTheSamePages(t *testing.T) {
	var versions []index.Row
	var want Pages
	for version := range cardsPerStretch + 100 {
		url := fmt.Sprint("http://example.org/", version/3)
		versions = append(versions, index.Row{Key: index.NumberKey(versionRows, int64(version)), Value: encode(&wire.PageVersion{Url: url})})
		want = append(want, Page{PageID(url), version})
	}
	objects := storetest.New().View(func(storetest.Call) storetest.Fault { return storetest.Fault{} })
	for format, rows := range []index.Rows{want.rows, index.From(versions, versionRows)} {
		name := fmt.Sprint("search/", 14-format)
		root, err := index.NewWriter(t.Context(), objects, name, func(work func()) { work() }).Write(rows)
		if err != nil {
			t.Fatal(err)
		}
		r := Reader{&wire.Segment{Name: name, Root: root, Versions: int64(len(versions))}, index.NewReader(objects, lru.New(0)), lru.New(0)}
		if got, err := r.Pages(t.Context()); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s has %d other pages: %v", name, len(got), err)
		}
	}
}
