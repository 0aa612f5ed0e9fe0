package collection

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index/indextest"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestOnlyACrawlWithATableOf256LevelsCountsAsMisread(t *testing.T) {
	s, gone, files := storetest.New(), errors.New("gone"), map[string]*wire.SealedFile{}
	var rows [][2]string
	for i := range 100 {
		rows = append(rows, [2]string{fmt.Sprint("b", 100+i), "value"})
	}
	for id, height := range map[string]int{"tall": 255, "misread": 256} {
		root, err := indextest.WriteTall(t.Context(), s, id, rows, height)
		if files[id] = (&wire.SealedFile{Index: root}); err != nil {
			t.Fatal(err)
		}
	}
	g := Merger{Store: s, Index: archive.NewIndex(s, 1<<20), Compute: func(work func()) { work() }, Archives: func(id string) archive.Source {
		return func(context.Context) (archive.Manifest, error) {
			if files[id] == nil {
				return archive.Manifest{}, gone
			}
			return archive.Manifest{Files: []*wire.SealedFile{files[id]}}, nil
		}
	}}
	for last, want := range map[string]bool{"tall": false, "misread": true} {
		if got, err := g.WereMisread(t.Context(), []string{"deleted", last}, func(err error) bool { return err == gone }); got != want || err != nil {
			t.Errorf("the %s crawl gives %v, %v", last, got, err)
		}
	}
}
