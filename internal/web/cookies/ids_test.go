package cookies

import (
	"slices"
	"testing"
	"time"
)

func TestTheWayToAVisitorsIDsOutlivesItsHolder(t *testing.T) {
	const seed = "http://a.test/search?q=harbour"
	var old, next Jar
	now := time.Unix(1e9, 0)
	old.Add(now, FromSeed(0), "a.test", Parse(now, seed, slices.Values([]string{"id=f00d4711"})))
	old.NoteWay(FromSeed(0), seed)
	old.Add(now, FromSeed(0), "a.test", Parse(now, seed, slices.Values([]string{"agreed=yes"})))
	if next.Restore(old.Take(false)); !slices.Equal(next.Way(FromSeed(0), "a.test"), []string{seed}) || next.Size() != old.Size() {
		t.Errorf("the way is %q", next.Way(FromSeed(0), "a.test"))
	}
}
