package index

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/lru"
)

func TestAScanOfLongKeysLeavesOthersTheCache(t *testing.T) {
	var rows []Row
	for i := range 2000 {
		rows = append(rows, Row{fmt.Sprintf("%s%04d%s", ByURL, i, strings.Repeat("x", 7000)), ""})
	}
	s, cache := storetest.New(), lru.New(1<<20)
	root, err := NewWriter(t.Context(), s, "table", func(work func()) { work() }).Write(From(rows, ByURL))
	if err != nil {
		t.Fatal(err)
	}
	cache.Put("another's", true, 1)
	read := 0
	for _, err := range Each(NewReader(s, cache).Rows(t.Context(), root, ByURL)) {
		if read++; err != nil {
			t.Fatal(err)
		}
	}
	if read != len(rows) || cache.Get("another's") == nil {
		t.Errorf("it read %d rows, and left %v", read, cache.Get("another's"))
	}
}
