package partition

// A held redirect cannot wait for a target that belongs to another partition of a divided crawl. If such a redirect may be a check
// of cookies, its partition sends a forerunner: a request that follows the chain without saving anything. If the chain comes back with
// new cookies, the page is asked for again. Otherwise the redirect is saved, and its target goes into the mail.

import (
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
)

const (
	// forerunnerWait is how long a forerunner waits for a host that is getting no nearer. The partition that has the host will wait for that anyway.
	forerunnerWait = time.Minute
	// maxForerun bounds redirects.forerun. Forgetting them costs a request for each.
	maxForerun = 2048
)

// needsForerunner reports whether a redirect to another partition shows how its visitor might find the way back: by a cookie, or by
// its own domain in the target's query. Any other target is asked for only once, since its address may serve only once. If such a chain
// comes back after all, the crawl warns.
func (p *chains) needsForerunner(t *task, r *heldRedirect, link crawl.Link) bool {
	if p.redirects.forerun[r.awaits] || link.Unchecked && !t.item.IsSeed() && !p.spec.Scope.Embeds { // The crawl may not be allowed there.
		return false
	}
	if link.Details.Get(crawl.Method) != "" { // A POST is sent once.
		return false
	}
	_, query, _ := strings.Cut(string(link.URL), "?")
	return len(chainOf(crawl.Entry{Details: link.Details}).Cookies) > 0 || strings.Contains(query, crawl.RegisteredDomain(t.host.name))
}

// noteForerun takes a redirect that is being saved. Other redirects to its target need no forerunners of their own.
func (s *redirects) noteForerun(r *heldRedirect) {
	if !r.hasForerunner {
		return
	}
	if s.forerun == nil || len(s.forerun) == maxForerun {
		s.forerun = map[uint64]bool{}
	}
	s.forerun[digest(r.result.Redirect.Target)] = true
}

// checkForerunner is check for a forerunner, which is in no count and so under no limit.
func (p *permits) checkForerunner(now time.Time, t *task, turn *gate.Turn) verdict {
	if !p.redirects.isAwaited(t.checkKey) {
		p.chains.settle(t)
		return givenUp
	}
	if turn.EmbedsOnly && t.isPage() {
		return postponed
	}
	if v := p.checkExcluded(now, t); v != allowed {
		return v
	}
	return p.checkPoliteness(now, t, turn)
}
