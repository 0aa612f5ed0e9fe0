package crawl

import (
	"fmt"
	"slices"
	"testing"
)

func TestMergedNamesInTheClearStayBoundedAndKeepTheirCount(t *testing.T) {
	var names []string
	for i := range 2000 {
		names = append(names, fmt.Sprintf("item%04d", i))
	}
	few, all := MergeInClear(names[:1000], nil), MergeInClear(names, nil)
	if last := len(all) - 1; last > 1000 || all[last] != fmt.Sprintf("and %d more", len(names)-last) || !slices.Equal(MergeInClear(few, all), all) {
		t.Errorf("it lists %d names, and ends with %q", last, all[last])
	}
}
