package public_test

import (
	"errors"
	"regexp"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestEachOfTwoCapturesInOneSecondHasALink(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	l.imported("news",
		[5]string{"response", "http://a.test/", "01-01", "200 OK", "the first"},
		[5]string{"response", "http://a.test/", "01-01", "200 OK", "the second"},
		[5]string{"response", "http://a.test/", "01-01", "200 OK", "the first"},
		[5]string{"response", "http://a.test/embed", "01-02", "200 OK", "an embed"})
	stampsIn := func(list string) (stamps, bodies []string) {
		stamps = regexp.MustCompile(`\b2020\d{10,}`).FindAllString(get(t, 200, p+list+"http://a.test/").body, -1)
		for _, stamp := range stamps {
			bodies = append(bodies, get(t, 200, p+"/"+stamp+"id_/http://a.test/").body)
		}
		return stamps, bodies
	}
	var later string
	for _, list := range []string{"/timemap/link/", "/*/"} {
		stamps, bodies := stampsIn(list)
		if !slices.Equal(bodies, []string{"the first", "the second"}) || len(stamps[0]) != 14 {
			t.Fatalf("%s leads by %q to %q", list, stamps, bodies)
		}
		later = stamps[1]
	}
	get(t, 200, p+"/"+later+"/http://a.test/").says("the second", 1)
	get(t, 200, p+"/"+later+"id_/http://a.test/embed").says("an embed", 1)

	var breach error
	if _, bodies := stampsIn("/cdx?url="); !slices.Contains(bodies, "the second") {
		breach = errors.New("all timestamps of /cdx lead to one capture")
	}
	must(l.CreateBlock(t.Context(), api.BlockRequest{URL: "http://a.test/"}))
	get(t, 451, p+"/"+later+"id_/http://a.test/")
	knownbug.Shows(t, "161", breach)
}
