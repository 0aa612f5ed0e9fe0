package frontier

import (
	"cmp"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// Refused are unchecked links that no seed has turned out to cover.
type Refused struct {
	Count  int64
	ByHost leftout.Tally
	File   string // one of them that leads to a file, if any does
}

func (r *Refused) note(scope *crawl.Scope, l link) {
	reason := scope.ReasonToList(*l.from, l.Link, crawl.SkipScope)
	r.Count++
	r.ByHost.Count(weburl.HostBytes(l.URL), reason, 1)
	if reason == crawl.LeftOutFile && r.File == "" {
		r.File = string(l.URL)
	}
}

func (r *Refused) add(more Refused) {
	r.Count, r.File = r.Count+more.Count, cmp.Or(r.File, more.File)
	for _, row := range more.ByHost {
		r.ByHost.Count([]byte(row.Host), row.Reason, row.Links)
	}
}
