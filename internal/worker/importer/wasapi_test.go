package importer

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

type echo struct{}

func (echo) RoundTrip(r *http.Request) (*http.Response, error) {
	return &http.Response{Header: r.Header}, nil
}

func TestAListsPasswordGoesToNoStranger(t *testing.T) {
	s := &source{list: "https://partner.example.org/webdata", headers: crawl.Headers{"Authorization": "secret"}, transport: echo{}}
	for url, want := range map[string]string{
		"https://partner.example.org/a": "secret", "https://warcs.example.org/a": "secret",
		"http://partner.example.org/a": "", "https://partner.example.org:8443/a": "", "https://partner.example.org.test/a": "",
	} {
		request := must(http.NewRequest(http.MethodGet, url, nil))
		request.Header.Set("Authorization", "from before a redirect")
		if got := must(s.RoundTrip(request)).Header.Get("Authorization"); got != want {
			t.Errorf("%s gets %q", url, got)
		}
	}
}

func TestChecksumsAreReadInEachOfTheirSpellings(t *testing.T) {
	const md5, sha1 = "d41d8cd98f00b204e9800998ecf8427e", "3I42H3S6NNFQ2MSVX7XZKYAYSCX5QBYJ"
	for _, format := range []string{`{"md5": "%s", "SHA-1": "%s", "sha256": null}`, `"md5:%s; sha1:%s"`, `["md5:%s", "sha1:%s"]`} {
		if got := checksumsOf(fmt.Sprintf(format, md5, sha1)); len(got) != 2 || got["md5"] != md5 || got["sha1"] != sha1 {
			t.Errorf("%s gives %v", format, got)
		}
	}
}
