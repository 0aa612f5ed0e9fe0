package segment

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/archive/index"
)

func TestAMergeUnitesTheSourcesOfAVersionsCopies(t *testing.T) {
	row := func(version int64, value string) index.Row {
		return index.Row{Key: index.NumberKey(sourceRows, version), Value: value}
	}
	first, second := []index.Row{row(1, "a"), row(2, "b"), row(4, "d")}, []index.Row{row(2, "c"), row(4, "*")}
	var got []index.Row
	for r, err := range index.Each(unitedSources(index.Merge(index.From(first, sourceRows), index.From(second, sourceRows)))) {
		if got = append(got, r); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(got, []index.Row{row(1, "a"), row(2, "b\nc"), row(4, "*")}) {
		t.Errorf("%q", got)
	}
}
