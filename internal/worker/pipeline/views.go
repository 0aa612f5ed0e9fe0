package pipeline

// Before a link that may switch is saved, two visitors ask for its witness (cookies/view.go). Each request takes a turn, and none is saved.
// In a plain crawl they are the seed's visitor and the second one, which shows whether that may stand in.
// In one that is signed in they are a stranger who has followed the link and one who has not, which shows whether the site remembers it.

import (
	"io"
	"mime"
	"net/http"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxViewBytes is how much of a witness is fetched and compared.
const maxViewBytes = 256 << 10

// stepToVerdict returns the request to make in a task's place, or nil.
func (v *visit) stepToVerdict(task *wire.Task) *wire.Task {
	details := crawl.Details(task.Details)
	witness := details.Get(crawl.Witness)
	if witness == "" || task.Head || task.LastTry {
		return nil
	}
	step := &wire.Task{
		Id: task.Id, Url: witness, Via: task.Via, Path: task.Path, Depth: task.Depth, Seed: task.Seed, Retry: task.Retry, TimeoutNs: task.TimeoutNs,
		Details: []byte(crawl.Details("").With(crawl.Witness, witness)),
	}
	switch isFirst := cookies.Comparison(details.Get(crawl.Comparison)).IsFirstsTurn(); {
	case v.terms.Session.SignsIn() && isFirst:
		step.Cookies = decodeIDs(details)
	case v.terms.Session.SignsIn():
	case isFirst:
		step.Cookie = []byte(cookies.List(task.Cookies).Header(time.Now(), witness))
	default:
		step.Cookie = []byte(withOwnIDs(time.Now(), task))
	}
	return step
}

func isView(task *wire.Task) bool { return crawl.Details(task.Details).Get(crawl.Witness) == task.Url }

// afterView returns a task's details after its stepToVerdict. The response is nil if there was none.
func (v *visit) afterView(task *wire.Task, r *response) crawl.Details {
	details := crawl.Details(task.Details)
	comparison := cookies.Comparison(details.Get(crawl.Comparison))
	if r == nil || crawl.IsTrouble(r.Status) || r.NeedsWindow() || comparison.IsFirstsTurn() && r.Status != http.StatusOK {
		return details.WithVerdict(string(cookies.Unseen))
	}
	if !comparison.IsFirstsTurn() && !v.terms.Session.SignsIn() {
		details = withIDs(details, ownIDs(task).Then(r.Began, r.cookies))
	}
	comparison, verdict := comparison.After(r.view())
	if verdict != "" {
		return details.WithVerdict(string(verdict))
	}
	return details.With(crawl.Comparison, string(comparison))
}

func (r *response) view() cookies.View {
	var content []byte
	r.ReadContent(maxViewBytes, func(from io.Reader) { content, _ = io.ReadAll(from) }) // What breaks off is compared as far as it goes.
	kind, _, _ := mime.ParseMediaType(r.Header("Content-Type"))                         // Without a type, it is compared byte for byte.
	return cookies.ViewOf(r.Status, kind, content)
}
