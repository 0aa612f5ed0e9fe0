package cookies

import (
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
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

func TestAValueOfPlainWordsIsNoID(t *testing.T) {
	for header, want := range map[string]bool{
		"visit=f00d4711": true, "sid=7": true, "v=kqzvhwnbxtrmplsd": true, "v=aKqZvHwN": true, "v=3f2b8c1e-7a4d": true,
		"lang=en-GB": false, "edition=international": false, "region=north-america": false, "l=zh-Hant-TW": false, "city=Zürich": false, "culture=c%3Den-GB%7Cuic%3Den-GB": false, "v=s%3AaKqZvHwN": true, "city=Z\xfcrich": false,
	} {
		set := Parse(time.Unix(1e9, 0), "http://a.test/", slices.Values([]string{header}))
		if IsID(set[0]) != want || IsID(set.AsSettings()[0]) {
			t.Errorf("%q is an id: %t", header, !want)
		}
	}
}

func TestAJarOfFormat11LosesOnlyItsChoices(t *testing.T) {
	var jar Jar
	list := List{{Name: "lang", Value: "cy"}}
	jar.Restore([]*wire.SiteCookies{{Site: "a.test", Visitor: int64(Inner - FromSeed(0)), Cookies: list}, {Site: "a.test", Visitor: int64(FromSeed(0)), Cookies: list}})
	if taken := jar.Take(true); len(taken) != 1 || len(jar.For(FromSeed(0), "a.test")) != 1 {
		t.Errorf("it keeps %v", taken)
	}
}
