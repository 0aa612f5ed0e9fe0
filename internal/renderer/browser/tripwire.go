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

// wireOf returns a call's mark. Only calls with the same words share one, and they differ in numbers alone.
func wireOf(call Miss) string {
	sum := crc32.NewIEEE()
	for _, word := range wordsOf(call) {
		fmt.Fprintln(sum, word)
	}
	return fmt.Sprint(decoyMark, "-", call.Details.Get(crawl.Method), sum.Sum32())
}

var base64Text = regexp.MustCompile(`[A-Za-z0-9+/%]{16,}=*`)

// kindOfPost is the same for the POSTs that may be one list's. A cursor has a digit, or is in base64, which can lack digits between its signs.
func kindOfPost(call Miss) uint32 {
	return crc32.ChecksumIEEE([]byte(names.ReplaceAllString(call.Details.Get(crawl.Method)+call.URL+" "+base64Text.ReplaceAllString(call.Details.Get(crawl.Body), "0"), "*")))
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
