package pipeline

// Some requests go without the ids that their seed got: see cookies/sessions.go. Those may be what opens the site, and
// ownids.go cannot always get others. So a stranger's answer stands only if it shows that it is as good as the seed's visitor's would be.

import (
	"net/http"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// isCounted reports whether a page may be cut short because the seed's visitor has read others before it.
func (r *response) isCounted() bool {
	e := partition.EntryOf(r.task)
	isAskedOnce := e.Details.Get(crawl.Counted)+e.Details.Get(crawl.Withheld)+e.Details.Get(crawl.NeedsIDs) == ""
	return isAskedOnce && len(r.task.Cookie) > 0 && !r.task.Robots && !e.IsSeed() && !e.IsEmbed() && cookies.MayBeCounted(r.Status, r.text)
}

// page returns nothing for a response that is no success.
func (r *response) page() []byte {
	if r.Status != http.StatusOK {
		return nil
	}
	return r.text()
}

// needsIDs reports whether a request that went without its seed's ids is to be made with them after all.
func (r *response) needsIDs() bool {
	e := partition.EntryOf(r.task)
	withheld := strings.Fields(e.Details.Get(crawl.Withheld))
	if len(withheld) == 0 || showsTrouble(r.Exchange, r.task, r.terms.Spec.Limits) {
		return false
	}
	if counted := e.Details.Get(crawl.Counted); counted != "" {
		page := r.page()
		return !cookies.HasGist(page, counted) || cookies.IsUsedUp(page) || len(page) == 0 && r.Status/100 != 3
	}
	if e.Details.Get(crawl.Compared) != "" {
		return r.Status/100 == 4
	}
	// A site that gives any stranger the same kinds of id has given the seed's visitor nothing more.
	isLacking := func(name string) bool {
		return !slices.ContainsFunc(r.cookies, func(c *wire.Cookie) bool { return c.Name == name })
	}
	return r.Status/100 == 4 || r.Status/100 == 2 && !cookies.OnlySwitches(e.URL, e.Via) && slices.ContainsFunc(withheld, isLacking)
}
