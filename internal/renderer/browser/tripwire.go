package browser

// A pager and a counter of views may both post {"page": 3}, but only the pager wants the answer. So while the archive
// lacks a POST that only seems to read, the page gets a tripwire for it: an answer that tells us if it is used (tripwire.js).
// So it does for a GET whose name speaks of a change.
// Unlike a decoy it gives the page nothing to go on with, so it can be had while the page is loading.

import (
	_ "embed"
	"fmt"
	"hash/crc32"
	"net/http"
	"regexp"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/post"
)

//go:embed tripwire.js
var tripwireScript string

// seemsToRead reports whether a request is sent only if the page uses its answer.
func (p Page) seemsToRead(q request, url string) bool {
	if p.Posts == "" || !q.isCall() {
		return false
	}
	call := p.call(q, url)
	if q.Request.Method != http.MethodPost {
		return call.NamesAChange() && !routerData.MatchString(url) && !p.mayChange(call)
	}
	call.Body, _ = q.body()
	return call.Judge() == post.SeemsToRead && !p.mayChange(call)
}

// wireOf returns a request's mark. Those that differ only in their numbers share one.
func wireOf(url string, details crawl.Details) string {
	return fmt.Sprint(decoyMark, "-", details.Get(crawl.Method), crc32.ChecksumIEEE([]byte(names.ReplaceAllString(url+" "+details.Get(crawl.Body), "*"))))
}

var base64Text = regexp.MustCompile(`[A-Za-z0-9+/%]{16,}=*`)

// kindOfPost is wireOf for a POST whose body may have a cursor in base64, which can lack digits between its signs.
func kindOfPost(call Miss) string {
	return wireOf(call.URL, call.Details.With(crawl.Body, base64Text.ReplaceAllString(call.Details.Get(crawl.Body), "0")))
}

// tripwire fails for all but the first of a mark, or a list that takes any text for a page would ask for page after page.
func (r *requests) tripwire(mark string) response {
	if _, laid := r.tripped[mark]; laid {
		return response{}
	}
	r.tripped[mark] = false
	// The escape keeps libraries from parsing it themselves.
	body := []byte(`"` + strings.Replace(mark, "-", `\u002d`, 1) + `"`)
	return response{status: http.StatusOK, phrase: mark, header: http.Header{"Content-Type": {"application/json"}}, body: body}
}

// trip takes the body of a request that the page has made up.
func (r *requests) trip(mark string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, laid := r.tripped[mark]; laid {
		r.tripped[mark] = true
	}
}
