package pipeline

// This file measures the two answers that the holder compares: see partition/teasers.go.

import (
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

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
		text, lead := pagetext.Prose(content)
		result.Held = &wire.Held{Prose: int64(utf8.RuneCountInString(text)), Lead: lead}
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

// unwanted takes the outcome of a task's own request. It returns nil unless that was a known visitor's, and the newcomer's answer stands.
// A teaser is a part of its page. A longer answer without the newcomer's text may be a notice, as of a link that has been used.
func unwanted(task *wire.Task, r *response, err error) *wire.Result {
	if task.ProseToBeat == 0 {
		return nil
	}
	result := &wire.Result{Task: task.Id, GainsNothing: true}
	if err != nil || !r.isWholePage() {
		return result
	}
	content, isSmall := r.SmallContent()
	text, leads := pagetext.Prose(content)
	isLacking := func(lead string) bool {
		return lead == "" || !strings.Contains(text, lead) && !strings.Contains(leads, lead)
	}
	if isSmall && int64(utf8.RuneCountInString(text)) <= task.ProseToBeat {
		return result
	} else if result.ShowsOther = !isSmall || slices.ContainsFunc(strings.Split(task.Lead, "\n"), isLacking); result.ShowsOther {
		return result
	}
	return nil
}

// hasWalkedInVain is true of a known visitor who has got no ids, and so would ask in the seed's session.
func hasWalkedInVain(task *wire.Task) bool {
	return task.ProseToBeat > 0 && stepToIDs(task) == nil && len(ownIDs(task)) == 0
}
