package api_test

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
)

func TestBlocksKeepEveryRowAndFoldOnlyThoseFarFromAChange(t *testing.T) {
	for _, c := range []struct {
		rows    string
		context int
		want    string
	}{
		{"", 1, ""}, {"sss", 1, "(sss)"}, {"c", 1, "c"}, {"ssscsss", 1, "(ss)scs(ss)"}, {"csscssscs", 1, "csscs(s)scs"},
		{"scs", 0, "(s)c(s)"}, {"ssscsss", 2, "(s)sscss(s)"}, {"ssscsss", 7, "ssscsss"},
	} {
		var diff api.Diff
		for _, kind := range c.rows {
			diff.Rows = append(diff.Rows, api.DiffRow{Kind: map[rune]string{'s': api.RowSame, 'c': api.RowChanged}[kind]})
		}
		var got strings.Builder
		for _, block := range diff.Blocks(c.context) {
			kinds := ""
			for _, row := range block.Rows {
				kinds += row.Kind[:1]
			}
			if block.Folded {
				kinds = "(" + kinds + ")"
			}
			got.WriteString(kinds)
		}
		if got.String() != c.want {
			t.Errorf("%s with a context of %d gives %s, want %s", c.rows, c.context, &got, c.want)
		}
	}
}
