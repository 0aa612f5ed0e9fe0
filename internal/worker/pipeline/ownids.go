package pipeline

// A site may keep a search, a language or a pass under the ids that its seed has given out. So a request that must go without those is made
// by a second visitor, who has come the same way and got other ids. Its steps are HEADs, since no saved page is fetched again. Each takes a turn.

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
)

// wayBegunAgain is the crawl.BrokenWay of a task that has had its second chance.
const wayBegunAgain = "again"

// stepToIDs returns the request to make in a task's place, or nil. The task's last try is its own.
func stepToIDs(task *wire.Task) *wire.Task {
	url, _, _ := strings.Cut(crawl.Details(task.Details).Get(crawl.WayToIDs), " ")
	if url == "" || task.Head || task.LastTry {
		return nil
	}
	return &wire.Task{Id: task.Id, Url: url, Seed: task.Seed, Head: true, Cookie: []byte(ownIDs(task).Header(time.Now(), url)), Retry: task.Retry, TimeoutNs: task.TimeoutNs}
}

// afterStep takes the outcome of a request that was made in a task's place. A seed that has come to fail must not hold the task up, so
// the task's own request finds out whether the host is in trouble. It reports false if the task is to wait all the same.
func (p *Pipeline) afterStep(v *visit, task, step *wire.Task, r *response, err error) bool {
	if err != nil && fetch.CauseOf(err) == fetch.Local || err == nil && r.Status == http.StatusTooManyRequests {
		return false
	}
	after := afterStepToIDs
	if isView(step) {
		after = v.afterView
	}
	details := after(task, r)
	v.end.Tried++
	if isView(step) && err == nil && r.Status == http.StatusOK {
		v.end.Answers = append(v.end.Answers, answerOf(r.Exchange))
	} else {
		v.end.Failure = &wire.Failure{Kind: wire.Failure_LOCAL, HasResult: true} // It neither begins the host's trouble, nor ends it.
	}
	switch {
	case err != nil:
	case crawl.IsTrouble(r.Status):
		p.badResponse(v, r) // for its Retry-After
	default:
		r.Close()
		r.disk.Release()
	}
	p.report(&wire.Result{Task: task.Id, Outcome: wire.Outcome_ASK_AGAIN, Details: []byte(details)})
	return true
}

// afterStepToIDs returns a task's new details. The response is nil if there was none.
func afterStepToIDs(task *wire.Task, r *response) crawl.Details {
	details, own, rest := crawl.Details(task.Details), cookies.List(nil), ""
	if r == nil || crawl.IsTrouble(r.Status) {
		details = details.With(crawl.BrokenWay, cmp.Or(details.Get(crawl.BrokenWay), "1"))
	} else if r.Status < http.StatusBadRequest {
		own = ownIDs(task).Then(r.Began, r.cookies)
		_, rest, _ = strings.Cut(details.Get(crawl.WayToIDs), " ")
	}
	return withIDs(details.With(crawl.WayToIDs, rest), own)
}

// ownIDs returns the cookies that a task's visitor has got on its way. It has none once it goes with the seed's after all.
func ownIDs(task *wire.Task) cookies.List {
	details := crawl.Details(task.Details)
	if details.Get(crawl.Withheld) == "" {
		return nil
	}
	return decodeIDs(details)
}

func withIDs(details crawl.Details, own cookies.List) crawl.Details {
	encoded, _ := proto.Marshal(&wire.Chain{Cookies: own}) // Cookies are UTF-8.
	return details.With(crawl.OwnIDs, crawl.NoOwnIDs+string(encoded))
}

func decodeIDs(details crawl.Details) cookies.List {
	own := new(wire.Chain)
	_ = proto.Unmarshal([]byte(strings.TrimPrefix(details.Get(crawl.OwnIDs), crawl.NoOwnIDs)), own) // Only withIDs writes it.
	return own.Cookies
}

// withOwnIDs returns a task's Cookie header.
func withOwnIDs(now time.Time, task *wire.Task) string {
	own := ownIDs(task).Pairs(now, task.Url)
	if len(own) == 0 {
		return string(task.Cookie)
	}
	return append(cookies.ParsePairs(string(task.Cookie)).Without(own), own...).String()
}

// deservesNewWay reports whether trouble had broken the way of a request which then found its host well.
func (r *response) deservesNewWay() bool {
	broken := crawl.Details(r.task.Details).Get(crawl.BrokenWay)
	return broken != "" && broken != wayBegunAgain && !r.task.LastTry && !crawl.IsTrouble(r.Status)
}

// isStrangers reports whether a page was served to a visitor who has neither the seed's session nor one that is known to be like it.
func (r *response) isStrangers() bool {
	details := crawl.Details(r.task.Details)
	withheld := strings.Fields(details.Get(crawl.Withheld))
	return r.Status/100 == 2 && slices.ContainsFunc(withheld, cookies.MayHoldState) && details.Get(crawl.Compared) == "" &&
		(len(ownIDs(r.task)) == 0 || details.Get(crawl.Witness) != "")
}
