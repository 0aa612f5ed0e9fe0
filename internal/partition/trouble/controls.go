package trouble

import (
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// These bound a crawl's controls to about 150 KiB, in memory and in a checkpoint.
const (
	maxOrigins      = 512
	maxControlBytes = 300
)

// Controls has one URL that each of a crawl's first origins has served, for a HEAD to ask for. That is the latest page, since
// a front page is often static while the others are not. Until there is one, it is a file. The zero value is empty.
type Controls struct {
	byOrigin map[string]*wire.Control
}

// Vouches reports whether such an answer shows that the site of a failed URL is well.
// Only a page does for a page, since files are often served while pages fail.
func Vouches(answer wire.Answer, failed crawl.Entry) bool {
	return answer == wire.Answer_PAGE || answer == wire.Answer_FILE && failed.IsEmbed()
}

// Offer notes an answer. It returns a control that the crawl's next holder must know, or nil.
func (c *Controls) Offer(e crawl.Entry, answer wire.Answer) *wire.Control {
	isPage := answer == wire.Answer_PAGE
	if !isPage && answer != wire.Answer_FILE {
		return nil
	}
	if len(e.URL) > maxControlBytes || e.Key() != e.URL {
		return nil
	}
	old := c.byOrigin[weburl.Origin(e.URL)]
	if old == nil && len(c.byOrigin) >= maxOrigins || old != nil && !isPage {
		return nil
	}
	control := &wire.Control{Url: strings.Clone(e.URL), Page: isPage}
	c.Restore(control)
	if old.GetPage() {
		return nil
	}
	return control
}

// Restore takes in a control that Offer or All has returned.
func (c *Controls) Restore(control *wire.Control) {
	if c.byOrigin == nil {
		c.byOrigin = map[string]*wire.Control{}
	}
	c.byOrigin[weburl.Origin(control.Url)] = control
}

// All returns the controls for a checkpoint.
func (c *Controls) All() []*wire.Control { return slices.Collect(maps.Values(c.byOrigin)) }

// For returns the control for a URL that has failed, or "" if there is none.
// An origin for which there was no room has the page that led to the URL.
func (c *Controls) For(failed crawl.Entry) string {
	origin := weburl.Origin(failed.URL)
	control := c.byOrigin[origin]
	switch {
	case control != nil && (control.Page || failed.IsEmbed()):
		return control.Url
	case control != nil, len(c.byOrigin) < maxOrigins:
		return ""
	case failed.Via != "" && weburl.Origin(failed.Via) == origin:
		return failed.Via
	}
	return ""
}

// Len is the number of origins that have a control.
func (c *Controls) Len() int { return len(c.byOrigin) }
