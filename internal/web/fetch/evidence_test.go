package fetch

import (
	"strings"
	"testing"
)

func TestAHeadEndsWithItsHeaderEvenIfABodyFollows(t *testing.T) {
	for _, body := range []string{"", "hello"} {
		s := saying("HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n" + body)
		client := newClient(t, Config{Dial: s.dial})
		for range 2 {
			x := mustFetch(t, client, Request{URL: "http://a.test/b", HeadOnly: true})
			if request := string(x.Request); !strings.HasPrefix(request, "HEAD /b ") || !strings.Contains(request, "Cache-Control: no-cache") {
				t.Errorf("it sent %q", request)
			}
			if x.Status != 200 || x.Truncated != "" || x.BodySize() != 0 {
				t.Errorf("status %d, %d bytes, truncated: %q", x.Status, x.BodySize(), x.Truncated)
			}
		}
		if s.opened.Load() != 2 {
			t.Error("a connection was used again after a HEAD")
		}
	}
}

func TestAnswersThatACacheMayHaveGivenAreKnown(t *testing.T) {
	const date = "Date: Fri, 01 Jan 2027 00:00:00 GMT\r\n"
	for fields, want := range map[string]bool{
		"Server: Apache":                                false,
		"Age: 12":                                       true,
		"age: 0":                                        true,
		"Age: 0\r\nX-Cache: MISS":                       false,
		"Age: 7\r\nX-Cache: MISS":                       true,
		"X-Cache: MISS, HIT":                            true,
		"cf-cache-status: DYNAMIC":                      false,
		"CF-Cache-Status: STALE":                        true,
		"Cache-Status: Edge; fwd=uri-miss":              false,
		"Cache-Status: Edge; hit":                       true,
		"Via: 1.1 varnish":                              true,
		"Cache-Control: public, max-age=600":            true,
		"Cache-Control: max-age=0":                      false,
		"Cache-Control: max-age=0, s-maxage=60":         true,
		"Cache-Control: max-age=600, private":           false,
		"Cache-Control: max-age=9\r\nX-Cache: miss":     false,
		"Expires: 0":                                    false,
		date + "Expires: Fri, 01 Jan 2027 01:00:00 GMT": true,
		date + "Expires: Thu, 19 Nov 1981 08:52:00 GMT": false,
	} {
		if got := mustParse(t, "HTTP/1.1 200 OK\r\n"+fields+"\r\nContent-Length: 0\r\n\r\n").MayBeCached(); got != want {
			t.Errorf("%q may be cached: %v", fields, got)
		}
	}
}

func TestABodyThatBreaksOffKnowsWhatItLacks(t *testing.T) {
	for rest, want := range map[string]int64{
		"Content-Length: 8\r\n\r\nhello":               3,
		"Transfer-Encoding: chunked\r\n\r\n9\r\nhello": 0,
		"\r\nhello": 0,
	} {
		if got := mustParse(t, "HTTP/1.1 200 OK\r\n"+rest).Missing(); got != want {
			t.Errorf("%q lacks %d bytes", rest, got)
		}
	}
}
