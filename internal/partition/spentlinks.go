package partition

// A redirect may be a refusal, after which a visitor walks to the page and asks again (visitors.go). It may also be the
// answer of a link that works only once, such as /get?ticket=7. The second answer of such a link says "expired", and must not be saved.
//
// So the redirect is first asked for once more, exactly as before. If no redirect comes, the link is spent, and its first answer is saved.
// If the same redirect comes, that is a refusal. One to another place may be either, since a refusal's target may have an id in it.
// A visitor then walks, but a further redirect does not replace the first.

import (
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/web/cookies"
)

// maxFirstAnswerBytes bounds what a task keeps while its request is repeated. The crawl's own memory pays.
const maxFirstAnswerBytes = 8 << 10

// askAfterRedirect queues a task again whose redirect may be a refusal. It reports false if the redirect is to be saved.
func (p *chains) askAfterRedirect(now time.Time, t *task, r *heldRedirect) bool {
	redirect := r.result.Redirect
	if r.stands || len(redirect.Records) == 0 {
		return false
	}
	isMove := capture.IsPermanent(int(r.result.Status))
	if isMove && (keepsPath(t.item.URL, redirect.Target) || len(p.jars.lackedIDs(now, t)) == 0 || t.host.futileMoves >= maxFutile && !t.host.hasRelented) {
		return false
	}
	isPlainRefusal := cookies.LeadsBack(t.item.Via, redirect.Target) || cookies.Returns(redirect.Target, t.item.URL)
	if isPlainRefusal || !p.jars.hasOwnVisitor(t) || len(redirect.Records) > maxFirstAnswerBytes {
		return p.jars.askWithInnerCookies(now, t, redirect.Target)
	}
	if p.jars.nextCookies(now, t, redirect.Target) == "" {
		return false
	}
	t.firstAnswer, t.item.Details = r, t.item.Details.WithFlag(crawl.Repeated)
	p.queue.putBack(t)
	return true
}

// keepsPath is true of a move to another scheme, host or folder, or to the same path with a slash. No notice has its page's name.
func keepsPath(url, target string) bool {
	split := func(url string) (path, query string) {
		path, query, _ = strings.Cut(weburl.RequestURI(url), "?")
		return strings.ToLower(strings.TrimSuffix(path, "/")), query
	}
	path, query := split(url)
	newPath, newQuery := split(target)
	return query == newQuery && (path == newPath || path != "" && strings.HasSuffix(newPath, path))
}

// judgeLaterAnswer takes the target of a later answer to a task that keeps its first. The target is empty if the answer is no redirect.
func (p *chains) judgeLaterAnswer(now time.Time, t *task, target string) {
	first, hasWalked := t.firstAnswer, wasTurnedAway(t)
	t.firstAnswer, t.item.Details = nil, first.item.Details
	firstTarget := first.result.Redirect.Target
	if target == "" || hasWalked || !p.jars.askWithInnerCookies(now, t, firstTarget) {
		first.stands, first.seenBefore = true, false
		p.saveRedirect(now, t, first)
	} else if target != firstTarget {
		t.firstAnswer = first
	}
}
