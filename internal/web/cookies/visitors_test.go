package cookies

import (
	"slices"
	"testing"
	"time"
)

func TestEachVisitorKeepsItsCookiesAtANewHolder(t *testing.T) {
	now := time.Unix(1e9, 0)
	for _, visitor := range []Visitor{Everyone, Robot, Member, Inner, Consenting, FromSeed(7)} {
		var old, restored Jar
		old.Add(now, visitor, "a.test", Parse(now, "http://a.test/", slices.Values([]string{"agreed=1"})))
		restored.Restore(old.Take(false))
		if got := restored.For(visitor, "a.test").Header(now, "http://a.test/"); got != "agreed=1" {
			t.Errorf("visitor %d sends %q", visitor, got)
		}
	}
}
