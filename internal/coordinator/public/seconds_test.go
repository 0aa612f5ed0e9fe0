package public_test

import (
	"errors"
	"regexp"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestEachOfTwoCapturesInOneSecondHasALink(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	l.imported("news",
		[5]string{"response", "http://a.test/", "01-01", "200 OK", "the first"},
		[5]string{"response", "http://a.test/", "01-01", "200 OK", "the second"})
	bodies := map[string]bool{}
	for _, stamp := range regexp.MustCompile(`\b2020\d{10,}`).FindAllString(get(t, 200, p+"/cdx?url=http://a.test/").body, -1) {
		bodies[get(t, 200, p+"/"+stamp+"id_/http://a.test/").body] = true
	}
	var breach error
	if len(bodies) == 1 {
		breach = errors.New("both timestamps lead to one capture")
	}
	knownbug.Shows(t, "161", breach)
}
