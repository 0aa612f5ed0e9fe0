package index

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/post"
)

// SetPost makes the entry that of a POST.
func (e *Entry) SetPost(contentType, body string) {
	digest := sha256.Sum256([]byte(body))
	e.Method, e.BodyDigest, e.Query = http.MethodPost, hex.EncodeToString(digest[:]), Printable(post.Query(contentType, body), "")
	if viewers := Printable(post.ViewerQuery(contentType, body), ""); viewers != e.Query && len(body) <= post.MaxBodyBytes {
		e.OddQuery = "&" + viewers
	}
}

// SetRequest gives the entry the method and the body of a request.
func (e *Entry) SetRequest(d crawl.Details) {
	if saved := d.Get(crawl.SavedBody); saved != "" {
		e.parsePost(d.Get(crawl.Method) + " " + saved)
	} else if d.Get(crawl.Method) != "" {
		e.SetPost(d.Header("Content-Type"), d.Get(crawl.Body))
	} else if kind := d.Get(crawl.Apart); kind != "" {
		e.BodyDigest = kind
	}
}

// IsApart reports whether the entry is that of a script's GET, beside which its crawl may have a visitor's.
// Its BodyDigest is then its crawl.Apart. Replay tools find it by its URL, like a visitor's.
func (e *Entry) IsApart() bool { return strings.HasPrefix(e.BodyDigest, crawl.ByScript) }

// IsBehindNotice reports whether the entry is that of a page which was asked for again, with consent to its site's notice.
func (e *Entry) IsBehindNotice() bool { return e.BodyDigest == crawl.BehindNotice }

// Name tells the requests of a crawl apart, and is all that a lookup needs. That of a plain GET is its URL,
// and every other begins with the URL and a space. It has at most a few KiB.
func (e *Entry) Name() string {
	if e.Method == "" && !e.IsApart() {
		return e.URL
	}
	return e.URL + " " + e.Post()
}

// Post is what the Name has beyond its URL.
func (e *Entry) Post() string {
	return strings.TrimSpace(e.Method + " " + e.BodyDigest + " " + e.Query)
}

func (e *Entry) parsePost(text string) {
	if strings.HasPrefix(text, crawl.ByScript) {
		e.BodyDigest = text
		return
	}
	e.Method, text, _ = strings.Cut(text, " ")
	e.BodyDigest, e.Query, _ = strings.Cut(text, " ")
}

// Named returns an entry that has only a Name, which may be any normalised URL.
func Named(name string) *Entry {
	url, rest, _ := strings.Cut(name, " ")
	e := &Entry{URL: Printable(url, "")}
	e.parsePost(rest)
	return e
}

// NameOf returns the name by which a request's entry is found.
func NameOf(r crawl.Request) string {
	e := Entry{URL: r.URL}
	e.SetRequest(r.Details)
	return e.Name()
}

// ReplayURL is the URL whose key the entry has. For a POST, pywb adds the method and the body to the query.
func (e *Entry) ReplayURL() string {
	if e.Query == "" {
		return WithMethod(e.URL, e.Method)
	}
	query, _, _ := strings.Cut(e.Query, "#") // It takes the rest of a form for a fragment.
	return WithMethod(e.URL, e.Method) + "&" + query
}

// WithMethod marks a URL as replay tools do, unless the method is empty.
func WithMethod(url, method string) string {
	switch {
	case method == "":
		return url
	case strings.Contains(url, "?"):
		return url + "&__wb_method=" + method
	}
	return url + "?__wb_method=" + method
}

// RequestBody is the field of that name in a POST's line of a CDXJ, by which ReplayWeb.page knows it.
func (e *Entry) RequestBody() string {
	if e.OddQuery != "" {
		return e.OddQuery[1:]
	}
	return e.Query
}
