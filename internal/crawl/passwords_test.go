package crawl

import (
	"strings"
	"testing"
)

func TestAPasswordLeavesTheSeedsAndReachesNoOtherHost(t *testing.T) {
	for seeds, want := range map[string]string{
		"https://me:se%73ame@a.test/x#/r a.test/y":               "https://a.test/x#/r a.test/y",
		"https://me:sesame@a.test http://me:sesame@b.test:81/?@": "https://a.test/ http://b.test:81/?@",
		"https://me:sesame@a.test https://c.test/":               "https://a.test/ https://c.test/",
		"https://me:sesame@a.test https://you:sesame@a.test/b":   "",
	} {
		spec := Spec{Seeds: strings.Fields(seeds), Headers: Headers{"A": "b"}}
		switch err := spec.HidePassword(); {
		case want == "" && err != nil && !strings.Contains(err.Error(), "sesame"):
		case err != nil, strings.Join(spec.Seeds, " ") != want, spec.Headers.At("a.test")["Authorization"] != "Basic bWU6c2VzYW1l", len(spec.Headers.At("c.test")) != 1:
			t.Errorf("%s: got %v, %v: %v", seeds, spec.Seeds, spec.Headers, err)
		}
	}
}
