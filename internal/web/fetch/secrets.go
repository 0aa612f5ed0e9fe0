package fetch

// A request with secrets has two forms: the one that is sent, and the one that is archived.

import (
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

func (r Request) revealed() Request {
	if r.Reveal == nil {
		return r
	}
	uri := weburl.RequestURI(r.URL)
	r.URL, r.Cookie = strings.TrimSuffix(r.URL, uri)+r.Reveal(uri), r.Reveal(r.Cookie)
	r.Script = r.Script.WithValues(func(_, value string) string { return r.Reveal(value) }).With(crawl.Body, r.Reveal(r.Script.Get(crawl.Body)))
	return r
}

func (r Request) redacted() Request {
	if r.Headers = r.Headers.Redacted(); !r.SignedIn {
		return r
	}
	if r.Cookie != "" {
		r.Cookie = crawl.Redacted
	}
	// A credential can go by any name.
	r.Script = r.Script.WithValues(func(name, value string) string {
		if slices.Contains([]string{"Accept", "Accept-Language", "Content-Type", "Origin", "X-Requested-With"}, name) {
			return value
		}
		return crawl.Redacted
	})
	return r
}
