package pipeline

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

func TestAHeadHasNoResultAndSaysWhatItShowed(t *testing.T) {
	const page = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: 9\r\n"
	for response, want := range map[string][]wire.Answer{
		page + "\r\n":           {wire.Answer_PAGE},
		page + "Age: 3\r\n\r\n": {wire.Answer_CACHED_PAGE},
		"HTTP/1.1 200 OK\r\nContent-Type: image/png\r\n\r\n": {wire.Answer_FILE},
		"HTTP/1.1 501 Not Implemented\r\n\r\n":               {wire.Answer_OTHER},
		"HTTP/1.1 500 Oops\r\n\r\n":                          nil,
	} {
		withRig(t, ample(t), nil, func(t *testing.T, r *rig) {
			r.verbatim = response
			p := r.crawl("c")
			p.Start(t.Context(), &wire.Visit{Tasks: []*wire.Task{{Url: "http://a.test/", Head: true}}}, p.terms)
			pages, ends := p.finish()
			if len(pages)+int(ends[0].Tried) > 0 || !slices.Equal(ends[0].Answers, want) || (ends[0].Failure != nil) != (want == nil) {
				t.Errorf("%q gave %d pages, and the end %v", response, len(pages), ends[0])
			}
		})
	}
}

func TestAFreshHeadShowsTheSiteUnlessACacheOrARefusalAnswers(t *testing.T) {
	for head, want := range map[string]wire.Answer{
		"200 OK\r\nCache-Control: max-age=600\r\nVia: 1.1 gateway": wire.Answer_PAGE,
		"301 Moved\r\nLocation: /a":                                wire.Answer_OTHER,
		"404 Not Found":                                            wire.Answer_PAGE,
		"200 OK\r\nAge: 3":                                         wire.Answer_CACHED,
		"200 OK\r\nX-Cache: STALE":                                 wire.Answer_CACHED,
		"403 Forbidden":                                            wire.Answer_OTHER,
		"405 Method Not Allowed":                                   wire.Answer_OTHER,
	} {
		withRig(t, ample(t), nil, func(t *testing.T, r *rig) {
			r.verbatim = "HTTP/1.1 " + head + "\r\n\r\n"
			p := r.crawl("c")
			p.Start(t.Context(), &wire.Visit{Tasks: []*wire.Task{{Url: "http://a.test/a?new", Head: true, Fresh: true}}}, p.terms)
			if _, ends := p.finish(); !slices.Equal(ends[0].Answers, []wire.Answer{want}) {
				t.Errorf("%q gave %v", head, ends[0])
			}
		})
	}
}

func TestOnlyAnAnswerBeyondOurBoundsIsUnreadable(t *testing.T) {
	for response, want := range map[string]bool{strings.Repeat("HTTP/1.1 100 Continue\r\n\r\n", 100): true, "No database\r\n\r\n": false, "HTTP/1.1 200 OK\r\nContent-Le": false} {
		withRig(t, ample(t), nil, func(t *testing.T, r *rig) {
			r.verbatim = response
			p := r.crawl("c")
			p.Start(t.Context(), &wire.Visit{Tasks: []*wire.Task{{Url: "http://a.test/"}}}, p.terms)
			if _, ends := p.finish(); ends[0].Failure == nil || ends[0].Failure.Unreadable != want {
				t.Errorf("%q gave %v", response, ends[0])
			}
		})
	}
}

func TestWhichBrokenResponsesAreTheSitesAnswer(t *testing.T) {
	const short = "HTTP/1.0 200 OK\r\nContent-Type: text/html\r\nContent-Length: 16\r\n\r\n<a href=\"/b\">"
	const unended = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nTransfer-Encoding: chunked\r\n\r\nb\r\n<a href=/b>\r\n"
	for name, c := range map[string]struct {
		response      string
		before        *wire.Break
		robots, saved bool
	}{
		"the first break":             {response: short},
		"at another place":            {response: short, before: &wire.Break{Got: 9, Missing: 7}},
		"after as many bytes":         {response: short, before: &wire.Break{Got: 13}, saved: true},
		"as far from its end":         {response: short, before: &wire.Break{Got: 15, Missing: 3}, saved: true},
		"in another chunk":            {response: unended, before: &wire.Break{Got: 30}},
		"after its last tag":          {response: unended + "7\r\n</HTML>\r\n", before: &wire.Break{Got: 30}, saved: true},
		"a redirect":                  {response: "HTTP/1.0 302 Found\r\nLocation: /b\r\nContent-Length: 9\r\n\r\n", saved: true},
		"a time-out":                  {response: "HTTP/1.0 408 Request Timeout\r\n\r\n"},
		"no rule can be missing":      {response: "HTTP/1.0 200 OK\r\nContent-Length: 17\r\n\r\nUser-agent: *\n", robots: true, saved: true},
		"one may be":                  {response: "HTTP/1.0 200 OK\r\nContent-Length: 24\r\n\r\nUser-agent: *\n", robots: true},
		"the last one may lack a bit": {response: "HTTP/1.0 200 OK\r\nContent-Length: 25\r\n\r\nUser-agent: *\nDisallow: ", robots: true},
	} {
		withRig(t, ample(t), nil, func(t *testing.T, r *rig) {
			r.verbatim = c.response
			p := r.crawl("c")
			p.Start(t.Context(), &wire.Visit{Tasks: []*wire.Task{{Url: "http://a.test/", Broke: c.before, Robots: c.robots}}}, p.terms)
			pages, ends := p.finish()
			if (len(pages) == 1) != c.saved || (ends[0].Failure == nil) != c.saved {
				t.Fatalf("%s: %d pages, and the end %v", name, len(pages), ends[0])
			}
			if c.saved && !c.robots && (!pages[0].Result.Truncated || len(pages[0].Result.Links) == 0) {
				t.Errorf("%s lacks its mark or its link: %v", name, pages[0].Result)
			}
		})
	}
}

func TestAForbiddenPageIsSavedAndEndsItsVisit(t *testing.T) {
	for _, status := range []int{http.StatusForbidden, http.StatusNotAcceptable, 430} {
		wantForbidden(t, status)
	}
}

func wantForbidden(t *testing.T, status int) {
	withRig(t, ample(t), func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }, func(t *testing.T, r *rig) {
		p := r.crawl("c")
		p.visit(t.Context(), 0, "/1", "/2")
		if pages, ends := p.finish(); len(pages) != 1 || !slices.Equal(ends[0].Answers, []wire.Answer{wire.Answer_FORBIDDEN}) {
			t.Errorf("%d pages, and the end %v", len(pages), ends[0])
		}
	})
}
