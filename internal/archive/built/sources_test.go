package built

import (
	"strings"
	"testing"
)

func TestSourcesAreJoinedUntilTheyOverflow(t *testing.T) {
	half := Sources(strings.Repeat("x", MaxSourceBytes/2))
	for i, c := range [][3]Sources{
		{"", "", ""}, {"", "a", "a"}, {"a\nc", "b\nc", "a\nb\nc"},
		{half, half + "y", AnySource}, {AnySource, "a", AnySource}, {"a", AnySource, AnySource},
	} {
		if got := c[0].With(c[1]); got != c[2] {
			t.Errorf("case %d: %.40q", i, got)
		}
	}
}
