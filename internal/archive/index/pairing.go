package index

// This file pairs the requests that other programs have saved with their responses, which may come before them or after.

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/crawl/post"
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
	number           int // among the records that have been read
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
	var e Entry
	method, _, _ := strings.Cut(head, " ")
	switch method {
	case http.MethodPost, http.MethodPut, http.MethodPatch:
		e.SetPost(fieldsOf(head).get("Content-Type"), string(body[:min(len(body), post.MaxKeyedBytes)]))
	case http.MethodHead, http.MethodOptions, http.MethodDelete:
	default:
		return &e
	}
	e.Method = strings.Clone(method)
	return &e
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
	f.unpaired = slices.DeleteFunc(f.unpaired, func(p exchangePart) bool { return p.number < f.read-PairedWithin })
	if i := slices.IndexFunc(f.unpaired, func(p exchangePart) bool { return p.belongsWith(next) }); i >= 0 {
		capture, request := cmp.Or(f.unpaired[i].capture, next.capture), cmp.Or(f.unpaired[i].request, next.request)
		if request.Method != "" {
			capture.Method, capture.BodyDigest, capture.Query, capture.OddQuery = request.Method, request.BodyDigest, request.Query, request.OddQuery
		}
		if request.Method == http.MethodHead && capture.Truncated == TruncatedPart { // Its head only says how long a GET's body is.
			capture.Truncated = ""
		}
		f.unpaired = slices.Delete(f.unpaired, i, i+1)
	} else if next.capture != nil || next.request != nil {
		f.unpaired = append(f.unpaired, next)
	}
}

// IsSettled reports whether no request or capture waits for its other half, apart from the record that was read last.
func (f *Foreign) IsSettled() bool { return len(f.unpaired) == 0 || f.unpaired[0].number == f.read }
