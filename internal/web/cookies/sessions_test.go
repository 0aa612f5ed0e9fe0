package cookies

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestASwitchInUnknownWordsGoesWithoutTheSeedsSession(t *testing.T) {
	var breach error
	if !MaySwitch("http://a.test/prefs.php?set=2") {
		breach = errors.New("it gets the seed's ids")
	}
	knownbug.Shows(t, "502", breach)
}

func TestASwitchThatOnlyItsValueShowsGoesWithoutTheSeedsSession(t *testing.T) {
	var breach error
	if !MaySwitch("http://a.test/?l=cy") {
		breach = errors.New("it gets the seed's ids")
	}
	knownbug.Shows(t, "502", breach)
}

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
