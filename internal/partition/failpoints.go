package partition

// This file has bugs that tests plant. No ordinary build runs them.

import (
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

// lateLinks are those that a failpoint has kept out of their page's commit.
type lateLinks []func()

func (l *lateLinks) follow() {
	for _, add := range *l {
		add()
	}
	*l = nil
}

// plantLateLinks reports whether a failpoint has taken the page's links.
func (p *intake) plantLateLinks(t *task, result *wire.Result) bool {
	// In the lab's workload, only the first 24 pages have new links, and later pages link back, which hides the loss of all but the last.
	// So the links of all pages after the first 20 wait until the queue is empty, which takes longer than the workers live.
	if failpoint.On("links-in-next-commit") || failpoint.On("links-at-the-end") && p.counts.Saved >= 20 {
		p.lateLinks = append(p.lateLinks, func() { p.budget.chargeLimits(t, result, p.follow(t.item.Entry, result)) })
		return true
	}
	return false
}
