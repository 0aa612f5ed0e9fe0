package public

import (
	"context"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
)

// maxAfterNotice is how many of a URL's later captures are looked at for the page behind a notice.
const maxAfterNotice = 100

// behindNotice returns what a capture's crawl got at the same URL once it had agreed to the site's notice, or else the capture.
func (r *request) behindNotice(ctx context.Context, chosen *collection.Capture, filter collection.Filter) (*collection.Capture, error) {
	if chosen.Name() != chosen.URL || !chosen.IsHTML() && chosen.Status/100 != 3 {
		return chosen, nil
	}
	prefix, seen := index.URLPrefix(chosen.URL), 0
	for c, err := range r.captures.Scan(ctx, prefix+stampOf(chosen.Time), prefix+"~", false) {
		if seen++; err != nil || seen > maxAfterNotice {
			return chosen, err
		} else if c.Crawl != chosen.Crawl || !c.IsBehindNotice() || c.URL != chosen.URL || c.IsError() {
			continue
		} else if keep, err := filter(&c); keep || err != nil {
			return &c, err
		}
	}
	return chosen, nil
}
