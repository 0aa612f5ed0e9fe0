package pipeline

// This file measures the two answers that the holder compares: see partition/teasers.go.

import (
	"net/http"
	"strings"

	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/pagetext"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxHeldBytes bounds the content of a newcomer's answer that is compared. So one that is too large to measure has twice as much.
const maxHeldBytes = fetch.MemoryBytes / 2

func (r *response) isWholePage() bool {
	return r.Status == http.StatusOK && r.Truncated == "" && strings.Contains(strings.ToLower(r.Header("Content-Type")), "html")
}

// measure notes a newcomer's answer in its result, if the holder has asked for that.
func (r *response) measure(result *wire.Result) {
	if r.task.HoldBelow == 0 || !r.isWholePage() {
		return
	}
	content := r.page()
	if result.PageBytes = int64(len(content)); len(content) > 0 && result.PageBytes < min(r.task.HoldBelow, maxHeldBytes) {
		result.Held = &wire.Held{Prose: pagetext.ProseLetters(content)}
	}
}

// endsWithComparison reports whether a response is one of the two. How the host's next pages are asked for depends on
// those, so the visit makes no further request, and ends once the response has been delivered.
func (v *visit) endsWithComparison(r *response) bool {
	if r.task.ProseToBeat == 0 && r.task.HoldBelow != partition.HoldAny || !r.isWholePage() {
		return false
	}
	if r.processed == nil {
		r.processed = make(chan struct{})
		v.awaited = append(v.awaited, r.processed)
	}
	return true
}

// gainsNothing takes the outcome of a task's own request. It is true if that was a known visitor's, and the newcomer's answer stands.
func gainsNothing(task *wire.Task, r *response, err error) bool {
	if task.ProseToBeat == 0 {
		return false
	} else if err != nil || !r.isWholePage() {
		return true
	}
	content, isSmall := r.SmallContent()
	return isSmall && pagetext.ProseLetters(content) <= task.ProseToBeat
}
