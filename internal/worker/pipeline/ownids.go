package pipeline

// A site may keep a search, a language or a pass under the ids that its seed has given out. So a request that must go without
// those first asks for the seed itself, and goes with the ids that it gets there. Each step takes a turn, and is not saved.

import (
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// stepToIDs returns the request to make in a task's place, or nil. A seed that has come to fail does not cost the task its last try.
func stepToIDs(task *wire.Task) *wire.Task {
	details := crawl.Details(task.Details)
	url, _, _ := strings.Cut(details.Get(crawl.WayToIDs), " ")
	if url == "" || details.Get(crawl.Withheld) == "" || task.Head || task.LastTry {
		return nil
	}
	return &wire.Task{Id: task.Id, Url: url, Seed: task.Seed, Cookie: []byte(withOwnIDs(task)), Retry: task.Retry, TimeoutNs: task.TimeoutNs}
}

// afterStep returns the task's outcome, given the answer to its stepToIDs.
func afterStep(task *wire.Task, r *response) *wire.Result {
	details := crawl.Details(task.Details)
	_, rest, _ := strings.Cut(details.Get(crawl.WayToIDs), " ")
	set := slices.DeleteFunc(cookies.List(nil).Merged(r.cookies).Pairs(r.Began, task.Url), func(c cookies.Pair) bool { return !c.IsID() })
	details = details.With(crawl.WayToIDs, rest).With(crawl.OwnIDs, ";"+append(ownIDs(task).Without(set), set...).String())
	return &wire.Result{Task: task.Id, Outcome: wire.Outcome_ASK_AGAIN, Details: []byte(details)}
}

// ownIDs returns none once a task goes with the seed's after all.
func ownIDs(task *wire.Task) cookies.Pairs {
	if details := crawl.Details(task.Details); details.Get(crawl.Withheld) != "" {
		return cookies.ParsePairs(details.Get(crawl.OwnIDs))
	}
	return nil
}

// withOwnIDs returns a task's Cookie header.
func withOwnIDs(task *wire.Task) string {
	own := ownIDs(task)
	if len(own) == 0 {
		return string(task.Cookie)
	}
	return append(cookies.ParsePairs(string(task.Cookie)).Without(own), own...).String()
}
