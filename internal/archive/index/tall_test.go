package index

import (
	"testing"

	"github.com/harborlight/fairshare/internal/archive/index/indextest"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/lru"
)

func TestATallTableOfFormat14IsReadWhole(t *testing.T) {
	rows := []Row{{"b1", "one"}, {"b2", ""}, {"b3", "three"}, {"b3", "again"}, {"b5", "five"}, {"b6", "six"}}
	var pairs [][2]string
	for _, row := range rows {
		pairs = append(pairs, [2]string{row.Key, row.Value})
	}
	for _, height := range []int{0, 1, 255, 256, 257, 300, 512, 600} {
		s := storetest.New()
		root, err := indextest.WriteTall(t.Context(), s, "table", pairs, height)
		if err != nil {
			t.Fatal(err)
		}
		checkReading(t, s, root, rows)
		if got, err := NewReader(s, lru.New(0)).Height(t.Context(), root); got != height {
			t.Errorf("a height of %d is taken for %d: %v", height, got, err)
		}
	}
}
