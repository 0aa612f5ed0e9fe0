package worddiff_test

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/search/worddiff"
)

func TestAnEditedLineStandsBesideItsOldSelf(t *testing.T) {
	joined := func(spans []worddiff.Span) (line string) {
		for _, span := range spans {
			line += span.Text
		}
		return line
	}
	for _, c := range [][3]string{
		{"Updated at 9", "Dogs on leads\nUpdated at 10", "|Dogs on leads, Updated at 9|Updated at 10"},
		{"Gone\nA berth costs ten", "A berth costs twelve\nNew", "Gone|, A berth costs ten|A berth costs twelve, |New"},
		{"one\ntwo", "three", "one|three, two|"},
		{"a b c d", "a\nb c d", "|a, a b c d|b c d"},
	} {
		var rows []string
		for _, row := range worddiff.Compare(c[0], c[1]).Rows {
			rows = append(rows, joined(row.Before)+"|"+joined(row.After))
		}
		if got := strings.Join(rows, ", "); got != c[2] {
			t.Errorf("%q and %q give %q, want %q", c[0], c[1], got, c[2])
		}
	}
}
