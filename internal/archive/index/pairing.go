package index

// This file pairs the requests that other programs have saved with their responses, which may come before them or after.

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/crawl/post"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

const (
	// PairedWithin is how many records may lie from a request to its response.
	PairedWithin  = 64
	maxConcurrent = 16
)

// An exchangePart is a capture, a request, or neither.
type exchangePart struct {
	id               string
	concurrent       []string
	capture, request *Entry
	label            *Entry // the request of the next record
	number           int    // among the records that have been read
}

func concurrentTo(header string) (ids []string) {
	for line := range strings.Lines(warc.Unfold(header)) {
		if name, id, _ := strings.Cut(line, ":"); strings.EqualFold(strings.TrimSpace(name), "WARC-Concurrent-To") && len(ids) < maxConcurrent {
			ids = append(ids, word(strings.TrimSpace(id)))
		}
	}
	return ids
}

// requestOf gives a GET no method. The answer to any other request, such as a browser's OPTIONS, must not pass for the page.
func requestOf(head string, body []byte) *Entry {
	fields := fieldsOf(head)
	e := Entry{Via: viaOf(fields.get("Referer"))}
	method, _, _ := strings.Cut(head, " ")
	if hasBody(method) {
		e.SetPost(fields.get("Content-Type"), string(body[:min(len(body), post.MaxKeyedBytes)]))
	}
	if isKeyedMethod(method) {
		e.Method = strings.Clone(method)
	}
	return &e
}

func hasBody(method string) bool {
	return method == http.MethodPost || method == http.MethodPut || method == http.MethodPatch
}

func isKeyedMethod(method string) bool {
	return hasBody(method) || method == http.MethodHead || method == http.MethodOptions || method == http.MethodDelete
}

// viaOf is empty unless a field names a page, without a password.
func viaOf(field string) string {
	if url, _ := targetOf(field); url != "" && weburl.Userinfo(url) == "" {
		return url
	}
	return ""
}

// answer gives a capture what its request says.
func (e *Entry) answer(request *Entry) {
	if e.Via = cmp.Or(e.Via, request.Via); request.Method != "" {
		e.Method, e.BodyDigest, e.Query, e.OddQuery = request.Method, request.BodyDigest, request.Query, request.OddQuery
	}
	if request.Method == http.MethodHead && e.Truncated == TruncatedPart { // Its head only says how long a GET's body is.
		e.Truncated = ""
	}
}

// belongsWith goes by the order of records only if they have no ids.
func (p exchangePart) belongsWith(later exchangePart) bool {
	if cmp.Or(p.capture, later.capture) == nil || cmp.Or(p.request, later.request) == nil {
		return false
	} else if p.id == "" || later.id == "" {
		return later.number == p.number+1
	}
	return slices.Contains(p.concurrent, later.id) || slices.Contains(later.concurrent, p.id)
}

func (f *Foreign) pair(next exchangePart) {
	f.read++
	next.number = f.read
	if f.label != nil && next.capture != nil && next.capture.URL == f.label.URL {
		next.capture.answer(f.label)
	}
	f.label = next.label
	f.unpaired = slices.DeleteFunc(f.unpaired, func(p exchangePart) bool { return p.number < f.read-PairedWithin })
	if i := slices.IndexFunc(f.unpaired, func(p exchangePart) bool { return p.belongsWith(next) }); i >= 0 {
		cmp.Or(f.unpaired[i].capture, next.capture).answer(cmp.Or(f.unpaired[i].request, next.request))
		f.unpaired = slices.Delete(f.unpaired, i, i+1)
	} else if next.capture != nil || next.request != nil {
		f.unpaired = append(f.unpaired, next)
	}
}

// IsSettled reports whether no request or capture waits for its other half, apart from the record that was read last.
func (f *Foreign) IsSettled() bool { return len(f.unpaired) == 0 || f.unpaired[0].number == f.read }
