package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/index/indextest"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestWhatFormat14HasMergedFromATallTableIsNotBelieved(t *testing.T) {
	const pages = 20
	s, ctx := storetest.New(), t.Context()
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	m := Manifest{Crawl: "crawl", Head: &wire.Head{SealedBytes: 2 * pages, Position: &wire.Position{ArchiveBytes: 2 * pages}}}
	var parts []*wire.SealedFile
	for part, height := range []int{1, 300} {
		file := &wire.SealedFile{Object: fmt.Sprint(Folder(m.Crawl), part), Start: int64(part) * pages, Length: pages}
		var entries []byte
		for i := range pages {
			e := index.Entry{URL: fmt.Sprint("http://news.test/", part*pages+i), Title: "kept", Time: time.Unix(1, 0), Status: 200, Length: 1}
			entries = e.Append(entries)
		}
		start := int64(len(m.info())) + file.Start
		batch := index.NewBatch(start)
		check(batch.Add(start, start+pages, entries))
		var rows [][2]string
		for _, kind := range batch.AllRows() {
			for row := range index.Each(kind) {
				rows = append(rows, [2]string{row.Key, row.Value})
			}
		}
		var err error
		file.Index, err = indextest.WriteTall(ctx, s, file.Object+".table", rows, height)
		check(err)
		parts = append(parts, file)
	}
	merged, err := plainSealer(s).merge(ctx, &wire.Job{Crawl: m.Crawl, Merge: parts})
	check(err)
	misread := merged.File
	misread.Index, misread.ReadWhole, m.Files = parts[0].Index, false, []*wire.SealedFile{misread} // It lacks the second part's rows.

	v, err := NewIndex(s, 1<<20).Latest(ctx, m.source)
	check(err)
	var before int
	for range 2 {
		before = s.Stats().Gets
		for i := range 2 * pages {
			if e, found, err := v.FindLogged(ctx, fmt.Sprint("http://news.test/", i)); !found || e.Title != "kept" {
				t.Fatalf("page %d: found %v, %v", i, e, err)
			}
		}
	}
	if gets := s.Stats().Gets - before; gets > 2*pages {
		t.Errorf("the second round took %d reads, so the tall table has not been made again", gets)
	}
}
