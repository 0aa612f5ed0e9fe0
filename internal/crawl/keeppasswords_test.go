package crawl

import (
	"testing"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

func TestAPasswordChangesOnlyWithItsSeed(t *testing.T) {
	const first, second, plain = "https://me:first@a.test/", "https://me:second@a.test/", "https://a.test/"
	old := Spec{Seeds: []string{first}}
	if err := old.HidePassword(); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		seed    string
		headers Headers
		want    string
	}{
		{second, old.Headers, second}, {plain, old.Headers, first}, {plain, Headers{"Accept-Language": "de"}, first},
		{plain, Headers{}, plain}, {"https://b.test/", old.Headers, plain},
	} {
		s := Spec{Seeds: []string{c.seed}, Headers: c.headers}
		kept := s.KeepPasswords(old.Headers)
		if err := s.HidePassword(); err != nil || kept != (c.want == first) || s.Headers.At("a.test")["Authorization"] != weburl.Authorization(c.want) {
			t.Errorf("%+v: got %v, %v, %v", c, s.Headers, kept, err)
		}
	}
}
